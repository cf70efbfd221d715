"""One damaged copy of the membership, or of an archive's record, costs nothing."""

import copy

import msgspec
import pytest

from tests.unit.registry.test_internal_errors import RecoveringHarness, list_titles, reload_registry
from tests.unit.registry.test_retention import release_frames
from wedgeline.protocol import control
from wedgeline.registry import schema
from wedgeline.registry.dump import describe_corruption, encode_dump, load_dump, update_digest

RECORD_TYPES = [*schema.MIRROR_TYPES, *schema.MIRROR_TYPES.values()]
DAMAGES = {
    "empty": lambda value: b"",
    "truncated": lambda value: value[:-1],
    "flipped bit": lambda value: value[:5] + bytes([value[5] ^ 1]) + value[6:],
    "later version": lambda value: b"\xff" + value[1:],
}


@pytest.fixture
def harness():
    harness = RecoveringHarness()
    admin = harness.create_client()
    admin.save_frames(run := admin.create_run("released"), range(10))
    admin.finish_run(run)
    admin.complete_wedges()
    release_frames(harness)
    admin.wait_for_reply(control.DrainReceiver("receiver-2", is_dead=True))
    harness.advance_time(5)
    return harness


def find_key(harness, record_type):
    (key,) = (key for key in harness.store.values if key.startswith(record_type.format_key()))
    return key


def get_shared_state(state):
    receivers = state.locations.receivers.values()
    return copy.deepcopy((state.membership, [each.known_disks for each in receivers], state.copies.archives))


def get_state(harness):
    return harness.active_node.core.machine.state


@pytest.mark.parametrize("record_type", RECORD_TYPES)
@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("is_written_damaged", [False, True])
def test_damaged_copy_is_restored_from_the_other(harness, record_type, damage, is_written_damaged):
    expected_state, key = get_shared_state(get_state(harness)), find_key(harness, record_type)
    harness.store.values[key] = DAMAGES[damage](harness.store.values[key])
    if is_written_damaged:
        harness.store.values.update(update_digest(harness.store.values))
    reload_registry(harness)
    assert get_shared_state(get_state(harness)) == expected_state
    assert describe_corruption(harness.store.values) is None
    admin = harness.create_client()
    admin.save_frames(admin.create_run("later"), range(10))
    assert "Registry record damaged" not in list_titles(admin)
    assert harness.error_count == 0


@pytest.mark.parametrize("record_type", RECORD_TYPES)
@pytest.mark.parametrize("byte_index", [0, -2, -1], ids=["outside every prefix", "kind or id", "last byte"])
def test_copy_with_a_damaged_key_is_restored_from_the_other(harness, record_type, byte_index):
    expected_state, key = get_shared_state(get_state(harness)), find_key(harness, record_type)
    damaged_key = bytearray(key)
    damaged_key[byte_index] ^= 0x80
    harness.store.values[bytes(damaged_key)] = harness.store.values.pop(key)
    reload_registry(harness)
    assert get_shared_state(get_state(harness)) == expected_state
    assert find_key(harness, record_type) == key
    assert describe_corruption(harness.store.values) is None
    assert harness.error_count == 0


def test_digest_stays_right_while_another_record_is_damaged(harness):
    values, run_key = harness.store.values, find_key(harness, schema.RunRecord)
    intact_value, values[run_key] = values[run_key], b"\x03"
    values[schema.MembershipRecord.format_key()] = b"\x03"
    reload_registry(harness)
    assert "Registry record damaged" in list_titles(harness.create_client())
    harness.store.values[run_key] = intact_value
    assert describe_corruption(harness.store.values) is None


def test_outdated_mirror_does_not_replace_a_damaged_record(harness):
    values, key = harness.store.values, schema.MembershipRecord.format_key()
    outdated_record = msgspec.structs.replace(schema.decode_stored(values[key], schema.MembershipRecord), version=1)
    values[key], values[schema.MembershipMirrorRecord.format_key()] = b"\x03", schema.encode_stored(outdated_record)
    reload_registry(harness)
    assert harness.active_node is None


def test_first_takeover_adds_the_mirrors_to_a_registry_of_an_earlier_format(harness):
    mirror_values = {
        key: harness.store.values.pop(key) for key in [find_key(harness, each) for each in RECORD_TYPES[2:]]
    }
    harness.store.values.update(update_digest(harness.store.values))
    reload_registry(harness)
    assert mirror_values.keys() <= harness.store.values.keys()
    assert describe_corruption(harness.store.values) is None


@pytest.mark.parametrize("record_type", RECORD_TYPES)
def test_dump_loads_with_a_damaged_copy(harness, record_type, tmp_path):
    path = tmp_path / "registry.dump"
    path.write_bytes(encode_dump(harness.store.values | {find_key(harness, record_type): b"\x04"}))
    assert get_shared_state(load_dump(path)) == get_shared_state(get_state(harness))
