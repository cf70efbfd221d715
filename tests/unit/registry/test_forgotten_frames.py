"""Frames that the receivers hold and a recovered registry has forgotten."""

import pytest

from tests.unit.registry.harness import REPAIR_DELAY, create_rows
from tests.unit.registry.test_retention import release_frames
from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, Series, decode_bitmap, pack_rows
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


@pytest.mark.parametrize("is_earlier_session_in_snapshot", [True, False])
@pytest.mark.parametrize("later_holders", [(0, 1), (0,)])
def test_later_session_has_precedence_over_unacknowledged_frames(
    harness, admin, run, is_earlier_session_in_snapshot, later_holders
):
    empty_snapshot = dict(harness.store.values)
    earlier_session_id = admin.open_session(run)
    snapshot = dict(harness.store.values) if is_earlier_session_in_snapshot else empty_snapshot
    admin.report_frames(earlier_session_id, is_final=True)
    admin.save_frames(run, range(5), holders=later_holders)
    harness.store_frames(run, earlier_session_id, range(10), salt=1)
    recover_from(harness, snapshot)
    admin.finish_run(run)
    table = admin.wait_for_reply(control.GetFrameTable(run.run_id, 0, 10)).table
    assert table == pack_rows(create_rows(range(5)) + create_rows(range(5, 10), salt=1))


def forget_two_sessions(harness, admin, run, is_later_session_in_snapshot=False):
    """Frame 3 was acknowledged in the first session. The second wrote other bytes for it, and the same for frame 4."""
    snapshot = dict(harness.store.values)
    first_series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    second_series = Series(run.frame_set_id, admin.save_frames(run, []))
    if is_later_session_in_snapshot:
        snapshot = dict(harness.store.values)
    harness.store_frames(run, second_series.origin, [3], holders=(0, 1), salt=1)
    harness.store_frames(run, second_series.origin, [4], holders=(0, 1))
    recover_from(harness, snapshot)
    harness.advance_time(REPAIR_DELAY + 5)
    return first_series, second_series


@pytest.mark.parametrize("event", ["nothing", "takeover", "release", "drain"])
def test_both_versions_of_a_frame_with_a_forgotten_acknowledgment_are_kept(harness, admin, run, event):
    first_series, _ = forget_two_sessions(harness, admin, run)
    admin.finish_run(run)
    status = admin.get_status(run)
    assert (status.frame_count, status.is_frame_count_uncertain) == (10, True)
    admin.finish_run(run, 10)
    admin.complete_wedges()
    if event == "takeover":
        harness.restart_coordinator()
    elif event == "release":
        release_frames(harness)
    elif event == "drain":
        admin.wait_for_reply(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(40)
    status = admin.get_status(run)
    assert status.released_frame_count == (10 if event == "release" else 0)
    assert harness.list_holders(first_series, 3)[-2:] == ([1, 2] if event == "drain" else [0, 1])
    assert not {1, 2}.intersection(harness.list_holders(first_series, 4)), "an identical copy was kept"
    assert [(gap.first_frame, gap.last_frame) for gap in status.conflicting_frames] == [(3, 3)]
    assert status.summary.startswith("Conflicting frames: frames 3 have two versions")
    assert "frames 3 have two versions" in str(admin.get_cluster_status().problems)
    assert admin.call(control.GetConflictingFrames(run.run_id, 0)).table == pack_rows(create_rows([3]))
    assert admin.call(control.GetConflictingFrames(run.run_id, 4)).table == b""
    with pytest.raises(PreconditionError, match="second version of frames 3;"):
        admin.wait_for_reply(control.PlanDeletion(run.run_id))


@pytest.mark.parametrize("is_released", [True, False])
@pytest.mark.parametrize(("salt", "expected_holders"), [(0, []), (2, [0, 1])], ids=["same bytes", "other bytes"])
def test_conflict_ends_only_if_another_run_has_saved_its_version(
    harness, admin, run, is_released, salt, expected_holders
):
    first_series, _ = forget_two_sessions(harness, admin, run)
    admin.finish_run(run)
    admin.complete_wedges()
    if is_released:
        release_frames(harness)
    copy_run = admin.create_run("copy", processor=None)
    session_id = admin.open_session(copy_run)
    harness.store_frames(copy_run, session_id, [3], salt=salt)
    admin.report_frames(session_id, [3], salt=salt, is_final=True)
    harness.restart_coordinator()
    harness.advance_time(REPAIR_DELAY + 5)
    admin.call(control.ResolveConflicts(run.run_id, copy_run.run_id))
    for _ in range(2):
        harness.advance_time(REPAIR_DELAY + 5)
        assert harness.list_holders(first_series, 3) == expected_holders
        assert bool(admin.get_status(run).conflicting_frames) == bool(expected_holders)
        harness.restart_coordinator()


def test_final_report_in_the_snapshot_shows_that_a_version_was_not_acknowledged(harness, admin, run):
    _, second_series = forget_two_sessions(harness, admin, run, is_later_session_in_snapshot=True)
    assert admin.wait_for_reply(control.GetFrameTable(run.run_id, 0, 10)).table == pack_rows(create_rows(range(10)))
    assert (admin.get_status(run).conflicting_frames, harness.list_holders(second_series, 3)) == ([], [])


def test_forgotten_runs_return_with_their_frames_and_attachments_and_can_be_deleted(harness, admin):
    snapshot = dict(harness.store.values)
    admin.save_frames(admin.create_run("plain"), range(3))
    reservation = admin.call(control.ReserveRun("run", 1, reserves_frame_set_id=True))
    pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
    harness.store_object(pointer)
    admin.create_run("concurrent")  # Takes the next ids.
    fields = {"attachments": {"geometry": pointer}, "reserved_frame_set_id": reservation.frame_set_id}
    run = admin.call(control.CreateRun(reservation.run_id, "run", "processor", 10, b"{}", **fields))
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
    harness.advance_time(70)
    assert admin.call(control.ListRuns()).runs == []
    # The attachment is stored under a guessed id, so it may be that of another run.
    assert {series for receiver in harness.receivers for series in receiver.rows} == {pointer.series}


@pytest.mark.parametrize("is_interleaved", [False, True])
@pytest.mark.parametrize("start_index", [None, 0])
def test_forgotten_run_does_not_get_the_attachment_of_another(harness, admin, run, is_interleaved, start_index):
    snapshot = dict(harness.store.values)
    run_id = is_interleaved and admin.call(control.ReserveRun("dark", 0)).run_id
    ids = admin.call(control.ReserveRun("corrected", 1, reserves_frame_set_id=True, start_attachment_index=start_index))
    pointer = ObjectPointer.create(ids.run_id, ids.object_ids[0], b"geometry")
    harness.store_object(pointer)
    fields = {"source_run_id": run.run_id, "reserved_frame_set_id": ids.frame_set_id}
    admin.call(control.CreateRun(ids.run_id, "corrected", "processor", 10, b"{}", {"geometry": pointer}, **fields))
    run_id = run_id or admin.call(control.ReserveRun("dark", 0)).run_id
    dark_run = admin.call(control.CreateRun(run_id, "dark", None, 10, b"{}", {}))
    admin.save_frames(dark_run, range(3))
    recover_from(harness, snapshot)
    harness.advance_time(70)
    runs = admin.call(control.ListRuns()).runs
    assert [info.attachments for info in runs if info.frame_set_id == dark_run.frame_set_id] == [{}]


def test_forgotten_result_is_not_an_orphan(harness, admin, run):
    admin.save_frames(run, range(10))
    snapshot = dict(harness.store.values)
    commit = admin.format_commit(admin.claim_wedge())
    admin.call(commit)
    recover_from(harness, snapshot)
    harness.advance_time(70)
    assert harness.list_holders(commit.result.series, commit.result.row[0]) == [0, 1]
