"""A restore causes no transaction that etcd refuses, no denial of a saved frame, and no wait for a closed sender."""

import random

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, REPAIR_DELAY, MemoryStore, create_rows
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import list_held_frames
from tests.unit.registry.test_restored_runs import complete_adoption, forget_released_frames
from tests.unit.registry.test_retention import release_frames, restore_registry
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import pack_rows
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import HEAD_KEY, ExclusionRecord, encode_stored
from wedgeline.registry.store import Transaction


@pytest.mark.parametrize("seed", range(10))
def test_any_sequence_of_writes_gives_valid_transactions(seed):
    generator, batches, expected_values = random.Random(seed), BatchQueue(Position()), {}
    for step in range(60):
        record = ExclusionRecord(generator.randrange(2), generator.randrange(3), str(step), b"")
        operation = generator.choice(["put", "put", "put", "delete_key", "delete_prefix", "end_group"])
        if operation == "put":
            batches.put_record(record)
            expected_values[record.key] = encode_stored(record)
        elif operation == "delete_key":
            batches.delete_key(record.key)
            expected_values.pop(record.key, None)
        elif operation == "delete_prefix":
            batches.delete_prefix(prefix := ExclusionRecord.format_key(record.run_id))
            expected_values = {key: value for key, value in expected_values.items() if not key.startswith(prefix)}
        else:
            batches.end_group()
    store = MemoryStore()  # It asserts that no write is under a deleted prefix.
    while not batches.is_empty:
        batch = batches.take_batch()
        store.execute(Transaction(store.values.get(HEAD_KEY), b"head", batch.writes, batch.deleted_prefixes))
    assert store.values == expected_values | {HEAD_KEY: b"head"}


def test_read_waits_for_released_frames_that_a_restore_has_forgotten(harness, admin, run):
    ModelArchiver(harness)
    admin.save_frames(run, [9])
    archiver, _ = forget_released_frames(harness, admin, run, dict(harness.store.values), range(9))
    read = harness.create_client().send(control.GetFrameTable(run.run_id, 0, 9))
    harness.advance_time(70)
    assert read.reply is None
    assert [gap.is_pending for gap in admin.get_status(run).gaps] == [True]
    complete_adoption(harness, archiver)
    assert read.reply.table == pack_rows(create_rows(range(9)))
    assert admin.wait_for_reply(control.GetFrameTable(run.run_id, 10, 10)).table == b""


def test_frames_that_await_adoption_are_neither_called_unsaved_nor_excluded(harness, admin, run):
    ModelArchiver(harness)
    admin.save_frames(run, [9, 11])
    archiver, _ = forget_released_frames(harness, admin, run, dict(harness.store.values), range(9))
    operator = harness.create_client()
    status = operator.get_status(run)
    gaps = [*status.gaps, *status.blocking_frames, *operator.call(control.GetGaps(run.run_id, 0, 10)).gaps]
    assert gaps and all("awaits adoption" in gap.reason for gap in gaps)
    with pytest.raises(PreconditionError, match="may have forgotten that frames 3 "):
        operator.call(control.ExcludeFrames(run.run_id, BitMap([3, 11]).serialize(), "missing"))
    operator.call(control.ExcludeFrames(run.run_id, BitMap([11]).serialize(), "ice"))
    complete_adoption(harness, archiver)
    assert [(gap.first_frame, gap.reason) for gap in operator.get_status(run).gaps] == [(10, "no sender saved it")]
    operator.call(control.ExcludeFrames(run.run_id, BitMap([10]).serialize(), "missing"))
    assert operator.get_status(run).excluded_frame_count == 2


@pytest.mark.parametrize("is_archive_forgotten", [False, True])
def test_forced_deletion_keeps_the_frames_of_a_forgotten_run_in_the_archive(harness, admin, is_archive_forgotten):
    run = admin.create_run(processor=None)
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    if not is_archive_forgotten:
        ModelArchiver(harness)
    dump = dict(harness.store.values)
    second_run = admin.create_run("second", source=run, processor=None)
    archiver = release_frames(harness)
    harness.advance_time(1)
    restore_registry(harness, dump)
    operator, request = harness.create_client(), control.DeleteRun(run.run_id, force=True)
    with pytest.raises(UnavailableError, match="forgotten run that shares its frames"):
        operator.wait_for_reply(request)
    complete_adoption(harness, archiver)
    operator.wait_for_reply(request)
    assert operator.get_status(second_run).saved_frame_count == 10


def test_status_names_the_archive_as_the_cause_of_withheld_wedges(harness, admin, run):
    ModelArchiver(harness)
    dump = dict(harness.store.values)
    admin.save_frames(run, range(10))
    restore_registry(harness, dump)
    worker = harness.create_client()
    claim = worker.send(worker.format_claim(wait_seconds=60))
    harness.advance_time(40)
    [detail] = [finding.detail for finding in worker.get_status(run).findings if finding.title == "Not served"]
    assert claim.reply is None
    assert "`wedgeline archive`" in detail and "fingerprint" not in detail


def restore_deleted_run(harness, admin, is_reprocessed, has_result=True, delay=0):
    """Return a run with 10 frames that was deleted after the dump, and then returned with the restore."""
    run = admin.create_run()
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    if has_result:
        admin.complete_wedges()
    harness.advance_time(delay)
    dump = dict(harness.store.values)
    if is_reprocessed:
        admin.create_run("second", source=run, processor=None)
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(5)
    restore_registry(harness, dump)
    harness.advance_time(delay)
    return run


@pytest.mark.parametrize(
    ("has_result", "delay"),
    [(True, 0), (True, 10 * PACK_DELAY), (False, 0)],
    ids=["with a result", "with a packed result", "without objects"],
)
@pytest.mark.timeout(300)
def test_repeated_deletion_keeps_the_frames_of_a_forgotten_run(harness, admin, has_result, delay):
    run = restore_deleted_run(harness, admin, is_reprocessed=True, has_result=has_result, delay=delay)
    for _ in range(2):
        admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
        harness.restart_coordinator()
        harness.advance_time(REPAIR_DELAY)
    assert list_held_frames(harness) == list(range(10))
    (placeholder,) = admin.call(control.ListRuns()).runs
    assert placeholder.name.startswith("recovered-") and admin.get_status(placeholder).is_complete
    admin.wait_for_reply(control.DeleteRun(placeholder.run_id, force=True))
    harness.wait_until(lambda: not list_held_frames(harness))
    assert admin.call(control.ListRuns()).runs == []


@pytest.mark.parametrize(("archived_count", "is_archive_forgotten"), [(10, False), (10, True), (20, False), (20, True)])
@pytest.mark.timeout(300)
def test_repeated_deletion_keeps_the_frames_that_the_archive_lacks(
    harness, admin, run, archived_count, is_archive_forgotten
):
    archiver = ModelArchiver(harness, may_release=False)
    admin.save_frames(run, range(archived_count))
    archiver.complete_jobs()
    if archived_count < 20:
        admin.save_frames(run, range(archived_count, 20))
    admin.finish_run(run)
    admin.complete_wedges()
    assert admin.get_status(run).archived_frame_count == archived_count
    dump = dict(harness.store.values)
    admin.create_run("second", source=run, processor=None)
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(5)
    restore_registry(harness, dump)
    if is_archive_forgotten:
        admin.wait_for_reply(control.ForgetArchive(control.HostPath("host", b"/archive")))
    else:
        if archived_count == 20:  # The user has removed the directory of the deleted run.
            archiver.files.rows.clear()
        archiver = ModelArchiver(harness, may_release=False)
        job = archiver.claim_job()
        assert isinstance(job, control.ScanJob)
        archiver.commit_job(job)
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(REPAIR_DELAY)
    assert list_held_frames(harness) == list(range(20))
    (placeholder,) = admin.call(control.ListRuns()).runs
    admin.wait_for_reply(control.DeleteRun(placeholder.run_id, force=True))
    harness.wait_until(lambda: not list_held_frames(harness))


def test_repeated_deletion_keeps_the_frames_of_receivers_that_are_down(harness, admin):
    run = restore_deleted_run(harness, admin, is_reprocessed=True)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.advance_time(5)
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.advance_time(REPAIR_DELAY)
    assert list_held_frames(harness) == list(range(10))


@pytest.mark.parametrize("case", ["all receivers up", "other receivers down", "many later deletions"])
@pytest.mark.timeout(300)
def test_repeated_deletion_keeps_the_frames_if_a_receiver_missed_the_first(harness, admin, run, case):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    admin.complete_wedges()
    dump = dict(harness.store.values)
    admin.create_run("second", source=run, processor=None)
    harness.receivers[0].stop()
    admin.call(control.DeleteRun(run.run_id, force=True))
    for index in range(control.MAX_SUPERSEDED_RUN_COUNT if case == "many later deletions" else 0):
        later_run = admin.create_run(f"later-{index}")
        admin.create_run(f"later-{index}-second", source=later_run, processor=None)
        admin.call(control.DeleteRun(later_run.run_id, force=True))
    harness.restart_coordinator()  # Before any directive has the deletion.
    harness.advance_time(5)
    for receiver in harness.receivers[1:] if case == "other receivers down" else ():
        receiver.stop()
    restore_registry(harness, dump)
    harness.receivers[0].start()
    harness.advance_time(REPAIR_DELAY)
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(REPAIR_DELAY)
    assert list_held_frames(harness) == list(range(10))


def test_repeated_deletion_keeps_the_frames_before_the_inventories_are_assessed(harness, admin, monkeypatch):
    monkeypatch.setattr(control, "merge_superseded_run_ids", lambda *_: [])  # Version 0.3.1 stored none.
    run = restore_deleted_run(harness, admin, is_reprocessed=True)
    harness.receivers[0].stop()
    harness.restart_coordinator()
    harness.receivers[0].start()
    for receiver in harness.receivers:
        receiver.client.connect(harness.active_node)
        receiver.sync()
    for receiver in harness.receivers[1:]:
        receiver.sync()
    assert harness.active_node.core.machine.state.locations.unsettled
    assert harness.create_client().send(control.DeleteRun(run.run_id, force=True)).reply == control.Done()
    harness.advance_time(REPAIR_DELAY)
    assert list_held_frames(harness) == list(range(10))


def test_results_from_between_two_recoveries_rule_out_no_deletion(harness, admin):
    run = restore_deleted_run(harness, admin, is_reprocessed=True, has_result=False, delay=5)
    admin.complete_wedges()
    restore_registry(harness, dict(harness.store.values), epoch=2000)
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(REPAIR_DELAY)
    assert list_held_frames(harness) == list(range(10))


def test_first_deletion_of_a_restored_run_with_results_leaves_no_run(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.complete_wedges()
    restore_registry(harness, dict(harness.store.values))
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    assert admin.call(control.ListRuns()).runs == []


def test_repeated_deletion_of_a_run_whose_frames_were_removed_leaves_no_run(harness, admin):
    run = restore_deleted_run(harness, admin, is_reprocessed=False)
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    assert admin.call(control.ListRuns()).runs == []


def test_read_waits_for_two_absent_domains_that_may_hold_forgotten_frames(harness, admin, run):
    dump = dict(harness.store.values)
    admin.save_frames(run, range(10))
    for receiver in harness.receivers[:2]:
        receiver.stop()
    restore_registry(harness, dump)
    read = harness.create_client().send(control.GetFrameTable(run.run_id, 0, 10))
    harness.advance_time(70)
    assert read.reply is None
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.wait_until(lambda: read.reply)
    assert read.reply.table == pack_rows(create_rows(range(10)))


@pytest.mark.parametrize("is_restored", [True, False])
def test_finish_awaits_a_restored_sender_only_while_its_client_is_paused(harness, admin, run, is_restored):
    sender = harness.create_client("gateway")
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    sender.report_frames(session_id, range(5))
    if is_restored:
        dump = dict(harness.store.values)
        sender.report_frames(session_id, range(5, 10), is_final=True)
        restore_registry(harness, dump)
        sender = harness.create_client("gateway")
        sender.connect()
    harness.advance_time(REPAIR_DELAY + 60)
    finish = harness.create_client().send(control.FinishRun(run.run_id, None))
    sender.call(control.Ping())
    harness.advance_time(60)
    assert finish.reply is None
    for _ in range(6):
        sender.call(control.Ping())
        harness.advance_time(3)
    assert finish.reply == (control.Done() if is_restored else None)
    assert admin.get_status(run).frame_count == (10 if is_restored else None)


def test_adoption_completes_after_a_wedge_job_that_changes_no_file(harness, admin):
    run = admin.create_run("forgotten", processor=None)
    admin.save_frames(run, range(20))
    dump = dict(harness.store.values)
    archiver = release_frames(harness)
    admin.save_frames(run, range(20, 30))
    archiver.complete_jobs()
    restore_registry(harness, dump)
    harness.advance_time(2)
    complete_adoption(harness, archiver)
    assert admin.wait_for_reply(control.FinishRun(run.run_id, None)) == control.Done()
    assert admin.get_status(run).frame_count == 30
