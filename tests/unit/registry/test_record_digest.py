"""A coordinator serves only records that match the digest in the head."""

import random

import msgspec
import pytest

from tests.unit.registry.harness import MemoryStore
from wedgeline.registry import schema
from wedgeline.registry.core import CoordinatorCore, Phase
from wedgeline.registry.damaged_records import LoadError
from wedgeline.registry.digest import RecordDigest, compute_digest
from wedgeline.registry.dump import describe_corruption
from wedgeline.registry.election import decode_head
from wedgeline.registry.state import Settings
from wedgeline.registry.store import ReadPage


def change_value(values, key):
    record = schema.decode_stored(values[key], schema.WedgeRecord)
    record.result = None
    values[key] = schema.encode_stored(record)  # An older revision has a valid checksum.


def flip_bit(values, key):
    values[key] = values[key][:11] + bytes([values[key][11] ^ 1]) + values[key][12:]


def rename_key(values, key):
    values[key.replace(b"wedge/", b"wedgd/")] = values.pop(key)


def corrupt_membership(values, _):
    values[schema.MembershipRecord.format_key()] = values[schema.MembershipMirrorRecord.format_key()] = b"\x03"


CORRUPTIONS = [change_value, flip_bit, rename_key, dict.pop, corrupt_membership]


@pytest.fixture
def store(harness):
    admin = harness.create_client()
    admin.save_frames(admin.create_run(), range(30))
    admin.complete_wedges()
    return harness.store


def load_watermarks(store, corrupt, member_states):
    """Take over from three members, each `intact`, `corrupt` or `down`. The first answers unless another is named."""
    core = CoordinatorCore(decode_head(store.values[schema.HEAD_KEY]).node_name, Settings([], 1, 60, b""), "seed", 9, 3)
    key = min(key for key in store.values if key.startswith(schema.WedgeRecord.format_key()))
    while core.phase != Phase.ACTIVE:
        for request in core.take_outputs():
            source, state = store, "intact"
            if isinstance(request, ReadPage):
                state = member_states[request.member_index or 0]
            if state == "corrupt":
                source = MemoryStore()
                source.values = dict(store.values)
                corrupt(source.values, key)
            core.finish_store_request(request, None if state == "down" else source.execute(request))
    assert not core.machine.state.damaged_records.errors
    return [run.watermark for run in core.machine.state.runs.values()]


@pytest.mark.parametrize("corrupt", CORRUPTIONS)
@pytest.mark.parametrize("second_state", ["corrupt", "down"])
def test_load_continues_from_the_intact_member(store, corrupt, second_state):
    assert load_watermarks(store, corrupt, ["corrupt", second_state, "intact"]) == [3]


@pytest.mark.parametrize("corrupt", CORRUPTIONS)
def test_load_fails_without_an_intact_member(store, corrupt):
    with pytest.raises(LoadError):
        load_watermarks(store, corrupt, ["corrupt", "corrupt", "down"])


def test_every_flipped_bit_of_a_dump_is_detected(store):
    assert describe_corruption(store.values) is None
    for key, value in store.values.items():
        for bit in range(8, 8 * len(value), 7):
            changed = bytearray(value)
            changed[bit // 8] ^= 1 << bit % 8
            assert describe_corruption(store.values | {key: bytes(changed)})
        for version in (0, 1, 2):
            assert describe_corruption(store.values | {key: bytes([version]) + value[1:]})


def test_registry_of_format_2_gets_a_digest_at_its_first_load(harness, store):
    head = msgspec.structs.astuple(decode_head(store.values[schema.HEAD_KEY]))[:5]
    store.values[schema.HEAD_KEY] = b"\x02" + msgspec.msgpack.encode(head)
    harness.restart_coordinator()
    harness.advance_time(1)
    assert decode_head(store.values[schema.HEAD_KEY]).digest == compute_digest(store.values)


def test_digest_follows_writes_and_deleted_prefixes():
    generator, digest, values = random.Random(1), RecordDigest(), {}
    for _ in range(2000):
        identifiers = [generator.randrange(3) for _ in range(3)]
        key, prefixes = schema.BitmapBlockRecord.format_key(*identifiers), []
        writes = {key: generator.choice([None, b"a", b"b"])}
        if generator.random() < 0.1:
            writes, prefixes = {}, [schema.BitmapBlockRecord.format_key(*identifiers[: generator.randint(1, 3)])]
        digest.apply_writes(writes, prefixes)
        values = {key: value for key, value in (values | writes).items() if value and not key.startswith((*prefixes,))}
        assert digest.value == compute_digest(values)
