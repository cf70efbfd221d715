"""Frames that the receivers hold and a recovered registry has forgotten."""

from tests.unit.registry.harness import create_rows
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, decode_bitmap, pack_rows
from wedgeline.registry.recovery import create_recovery
from wedgeline.registry.schema import HEAD_KEY


def recover_from(harness, snapshot):
    harness.store.values = snapshot
    harness.store.execute(create_recovery(snapshot[HEAD_KEY], 50, "recovery")[0])
    harness.start_node(harness.nodes.pop().name)


def test_forgotten_reports_of_a_sender_that_is_still_open_are_adopted(harness, admin, run):
    session_id = admin.open_session(run)
    snapshot = dict(harness.store.values)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10))
    recover_from(harness, snapshot)
    admin.send(control.ReportFrames(session_id, is_final=True))
    admin.finish_run(run)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count) == (10, 10)


def test_finish_directly_after_a_recovery_covers_the_frames_of_a_forgotten_session(harness, admin, run):
    snapshot = dict(harness.store.values)
    admin.save_frames(run, range(10), holders=[0])
    recover_from(harness, snapshot)
    admin.finish_run(run)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count) == (10, 10)


def test_sender_that_opens_directly_after_a_recovery_is_told_of_the_forgotten_frames(harness, admin, run):
    snapshot = dict(harness.store.values)
    admin.save_frames(run, range(10))
    recover_from(harness, snapshot)
    assert list(decode_bitmap(admin.wait_for_reply(admin.format_open(run)).saved_frames)) == list(range(10))


def test_forgotten_runs_return_with_their_frames_and_attachments_and_can_be_deleted(harness, admin):
    snapshot = dict(harness.store.values)
    admin.save_frames(admin.create_run("plain"), range(3))
    reservation = admin.call(control.ReserveRun("run", 1))
    pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
    harness.store_object(pointer)
    run = admin.call(control.CreateRun(reservation.run_id, "run", "processor", 10, b"{}", {"geometry": pointer}))
    admin.save_frames(run, range(10))
    admin.complete_wedges()
    recover_from(harness, snapshot)
    harness.advance_time(70)
    harness.restart_coordinator()
    runs = admin.call(control.ListRuns()).runs
    assert [(info.name[:10], info.attachments) for info in runs] == [
        ("recovered-", {"attachment-1": pointer}),
        ("recovered-", {}),
    ]
    for info, frame_count in zip(runs, (10, 3), strict=True):
        table = admin.wait_for_reply(control.GetFrameTable(info.run_id, 0, 100)).table
        assert table == pack_rows(create_rows(range(frame_count)))
        admin.call(control.DeleteRun(info.run_id, force=True))
    harness.wait_until(lambda: not any(receiver.rows for receiver in harness.receivers))


def test_forgotten_result_is_not_an_orphan(harness, admin, run):
    admin.save_frames(run, range(10))
    snapshot = dict(harness.store.values)
    commit = admin.format_commit(admin.claim_wedge())
    admin.call(commit)
    recover_from(harness, snapshot)
    harness.advance_time(70)
    assert harness.list_holders(commit.result.series, commit.result.row[0]) == [0, 1]
