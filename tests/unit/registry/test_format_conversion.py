"""The records of registry format 3 are converted once, and what a restore by that version has left is kept."""

import msgspec
import pytest
import xxhash

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs
from tests.unit.registry.test_retention import overfill_receivers
from wedgeline.errors import InvalidRequestError, PreconditionError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import ID_COUNTER_BITS, Series
from wedgeline.registry import schema
from wedgeline.registry.dump import encode_dump, load_dump, update_digest
from wedgeline.registry.election import decode_head

RESTORE_EPOCH = 1001
FORGOTTEN_SESSION_ID = 5 << ID_COUNTER_BITS


def encode_format_3(*fields):
    body = msgspec.msgpack.encode(fields)
    return b"\x03" + body + xxhash.xxh3_64_digest(body)


def test_first_takeover_stores_the_converted_records(harness, admin, run):
    key = schema.FrameSetRecord.format_key(run.frame_set_id)
    expected_record = schema.decode_stored(harness.store.values[key], schema.FrameSetRecord)
    harness.store.values[key] = encode_format_3(
        run.frame_set_id, run.primaries, None, None, None, 0, None, False, False, 7
    )
    harness.store.values = update_digest(harness.store.values)
    harness.restart_coordinator()
    assert harness.store.values[key][0] == schema.FORMAT_VERSION
    assert schema.decode_stored(harness.store.values[key], schema.FrameSetRecord) == expected_record


def test_pin_without_a_result_is_cleared_by_the_conversion(harness, admin, run):
    admin.save_frames(run, range(60))
    worker, key = harness.create_client("worker"), schema.RunRecord.format_key(run.run_id)
    old_grant = worker.claim_wedge(fingerprint="mistyped")
    wedge_key = schema.WedgeRecord.format_key(run.run_id, 0)
    wedge = schema.decode_stored(harness.store.values[wedge_key], schema.WedgeRecord)
    wedge.lease = msgspec.structs.replace(wedge.lease, fingerprint=None)
    harness.store.values[wedge_key] = schema.encode_stored(wedge)
    harness.store.values[key] = encode_format_3(run.run_id, run, 0.0, 1, "mistyped")
    harness.store.values = update_digest(harness.store.values)
    harness.nodes.remove(node := harness.active_node)
    harness.start_node(node.name)
    assert schema.decode_stored(harness.store.values[key], schema.RunRecord).fingerprint is None
    assert schema.decode_stored(harness.store.values[wedge_key], schema.WedgeRecord).lease.fingerprint == "mistyped"
    worker.commit_result(worker.claim_wedge(fingerprint="v1"))
    with pytest.raises(StaleTokenError):
        worker.commit_result(old_grant)


@pytest.mark.parametrize(("recovery_epoch", "expected_epoch"), [(0, 1), (RESTORE_EPOCH, RESTORE_EPOCH)])
def test_head_of_format_3_is_of_no_reset(recovery_epoch, expected_epoch):
    head = decode_head(encode_format_3("id", Position(2, 5), 1, "writer", None, recovery_epoch, None, 9))
    assert (head.first_intact_epoch, head.digest, head.generation) == (expected_epoch, 9, 0)


@pytest.fixture
def conflicting_series(harness, admin, run):
    """Frames 0 to 9 are saved. A session that a restore has forgotten holds another frame 3, and frame 10."""
    admin.save_frames(run, range(10), holders=(1, 2))
    head = decode_head(harness.store.values[schema.HEAD_KEY])
    fields = head.registry_id, Position(RESTORE_EPOCH, 0), 0, "writer", None, RESTORE_EPOCH, None, head.digest
    harness.store.values[schema.HEAD_KEY] = encode_format_3(*fields)
    harness.restart_coordinator()
    harness.store_frames(run, FORGOTTEN_SESSION_ID, [3, 10], salt=1)
    harness.advance_time(60)
    return Series(run.frame_set_id, FORGOTTEN_SESSION_ID)


def test_leftover_frames_are_reported_until_their_run_is_deleted_by_force(harness, admin, run, conflicting_series):
    def list_titles():
        return [finding.title for finding in admin.get_cluster_status().findings]

    assert [harness.list_holders(conflicting_series, number) for number in (3, 10)] == [[0, 1]] * 2
    assert "Frames left by a restore" in list_titles()
    with pytest.raises(PreconditionError, match="copies of frames 3, 10 that no run has"):
        admin.wait_for_reply(control.DeleteRun(run.run_id, force=False))
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    harness.wait_until(lambda: "Frames left by a restore" not in list_titles())


def test_release_keeps_a_leftover_frame(harness, admin, run, conflicting_series):
    admin.finish_run(run, 10)
    admin.complete_wedges()
    overfill_receivers(harness)
    complete_all_jobs(harness, ModelArchiver(harness))
    harness.advance_time(60)
    assert admin.get_status(run).released_frame_count == 10
    assert harness.list_holders(conflicting_series, 3) == [0, 1]


def test_drain_copies_a_leftover_frame(harness, admin, conflicting_series):
    admin.wait_for_reply(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: admin.get_cluster_status().receivers[0].state == "retired", timeout=120)
    assert {1, 2} <= set(harness.list_holders(conflicting_series, 3))


def test_dump_loads_without_its_damaged_run_and_is_refused_without_its_membership(harness, admin, run, tmp_path):
    admin.save_frames(admin.create_run("intact"), range(3))
    path, run_key = tmp_path / "registry.dump", schema.RunRecord.format_key(run.run_id)
    path.write_bytes(encode_dump(harness.store.values | {run_key: b"\x04"}))
    state = load_dump(path)
    assert {name: list(each.frame_set.saved) for name, each in state.runs_by_name.items()} == {"intact": [0, 1, 2]}
    assert list(state.damaged_records.errors) == [run_key]
    membership_keys = schema.MembershipRecord.format_key(), schema.MembershipMirrorRecord.format_key()
    for content, message in (
        (encode_dump(harness.store.values | dict.fromkeys(membership_keys, b"\x04")), "membership"),
        (encode_dump({}), "its head"),
        (path.read_bytes()[:-1], "truncated"),
        (b"text", "not written by"),
    ):
        path.write_bytes(content)
        with pytest.raises(InvalidRequestError, match=message):
            load_dump(path)
