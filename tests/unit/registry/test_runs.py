import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import create_rows
from wedgeline.config import Role
from wedgeline.errors import (
    AuthenticationError,
    FrameConflictError,
    InvalidRequestError,
    PartitionHeldError,
    ProtocolError,
    RunExistsError,
    RunNotFoundError,
    StaleTokenError,
)
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import unpack_rows
from wedgeline.protocol.status import WedgeState


def list_gaps(status):
    return [(gap.first_frame, gap.last_frame, gap.is_pending) for gap in status.gaps]


@pytest.mark.parametrize("frame_count", [0, 1, 9, 10, 11, 61])
def test_finish_releases_the_short_last_wedge(harness, admin, run, frame_count):
    admin.save_frames(run, range(frame_count))
    assert admin.get_status(run).backlog_wedge_count == frame_count // 10
    waiter = admin.send(control.GetRunStatus(run.run_id, 0, wait_seconds=60))
    admin.finish_run(run)
    admin.complete_wedges()
    status = waiter.reply.status
    assert status.is_complete
    assert (status.watermark, status.completed_frame_count) == (-(-frame_count // 10), frame_count)
    harness.restart_coordinator()


def test_gaps_are_derived_and_a_later_session_fills_them(harness, admin, run):
    session_id = admin.open_session(run)
    failure = control.FailedFrames(BitMap([12, 13]).serialize(), "buffer full")
    harness.store_frames(run, session_id, set(range(30)) - {12, 13, 14})
    admin.report_frames(session_id, set(range(30)) - {12, 13, 14}, failures=[failure])
    read = admin.send(control.GetRunStatus(run.run_id, 100))
    admin.confirm_reports(session_id)
    assert list_gaps(read.reply.status) == [(12, 13, False), (14, 14, True)]
    admin.report_frames(session_id, is_final=True)
    admin.finish_run(run, 35)
    admin.complete_wedges()
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert list_gaps(status) == [(12, 13, False), (14, 14, False), (30, 34, False)]
    assert (status.gaps[0].reason, status.watermark, status.is_drained) == ("buffer full", 1, True)
    assert list(admin.call(control.GetWedgeMap(run.run_id)).states) == [WedgeState.DONE, WedgeState.GAP] * 2
    assert [gap.first_frame for gap in admin.call(control.GetGaps(run.run_id, 13, 2)).gaps] == [13, 14]
    admin.save_frames(run, [12, 13, 14, *range(30, 35)])
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.watermark, status.is_complete) == (4, True)


def test_finish_never_excludes_a_saved_frame_or_changes_the_count(admin, run):
    admin.save_frames(run, [5])
    with pytest.raises(InvalidRequestError, match="at least 6"):
        admin.finish_run(run, 5)
    assert admin.finish_run(run, 6) == admin.finish_run(run, 6) == admin.finish_run(run)
    with pytest.raises(InvalidRequestError, match="finished with 6"):
        admin.finish_run(run, 7)
    with pytest.raises(InvalidRequestError, match="frame number"):
        admin.report_frames(admin.open_session(run), [6])


def test_repeated_requests_get_their_first_answers(harness, admin, run):
    creation = control.CreateRun(run.run_id, "run", "processor", 10, b"{}", {})
    opening = admin.format_open(run)
    session_id = admin.call(opening).session_id
    admin.report_frames(session_id, range(5))
    harness.restart_coordinator()
    assert admin.call(creation) == run
    assert admin.call(opening).session_id == session_id
    for _ in range(2):
        admin.report_frames(session_id, range(5), is_final=True)
    assert admin.get_status(run).saved_bytes == 5000


def test_two_reservations_race_for_one_name(admin):
    run_ids = [admin.call(control.ReserveRun("name", 0)).run_id for _ in range(2)]
    admin.call(control.CreateRun(run_ids[0], "name", "processor", 10, b"{}", {}))
    with pytest.raises(RunExistsError):
        admin.call(control.CreateRun(run_ids[1], "name", "processor", 10, b"{}", {}))


def test_each_frame_number_has_one_writer(admin, run):
    even_id = admin.open_session(run, Partition(0, 2))
    admin.open_session(run, Partition(1, 4))
    with pytest.raises(PartitionHeldError):
        admin.open_session(run, Partition(2, 4))
    with pytest.raises(InvalidRequestError, match="outside partition"):
        admin.report_frames(even_id, [0, 1])
    admin.report_frames(even_id, [0, 2, 4], is_final=True)
    assert list_gaps(admin.get_status(run)) == [(1, 1, True), (3, 3, False)]


def test_conflicting_report_changes_nothing(admin, run):
    admin.save_frames(run, [1])
    with pytest.raises(FrameConflictError, match="frame 1 "):
        admin.report_frames(admin.open_session(run), [0, 1], salt=1)
    assert unpack_rows(admin.call(control.GetFrameTable(run.run_id, 0, 10, awaits_reports=False)).table) == create_rows(
        [1]
    )


def test_many_small_reports_are_merged_into_few_keys(harness, admin, run):
    session_ids = [admin.open_session(run, Partition(index, 2)) for index in range(2)]
    numbers = [number * 37 for number in range(1000)]
    for number in reversed(numbers):
        admin.report_frames(session_ids[number % 2], [number])
    assert len(harness.store.values) < 80
    harness.restart_coordinator()
    assert unpack_rows(admin.wait_for_reply(control.GetFrameTable(run.run_id, 0, 100_000)).table) == create_rows(
        numbers
    )


def test_reprocessing_shares_late_frames_and_the_finish(harness, admin, run):
    admin.save_frames(run, range(10))
    second = admin.create_run("second", wedge_size=4, source=run)
    admin.save_frames(run, range(10, 15))
    admin.finish_run(run)
    assert [admin.get_status(each).backlog_wedge_count for each in (run, second)] == [2, 4]
    admin.call(control.DeleteRun(run.run_id, force=False))
    harness.restart_coordinator()
    admin.complete_wedges()
    harness.advance_time(1)
    status = admin.get_status(second)
    assert (status.is_complete, status.lost_frame_count, status.under_replicated_frame_count) == (True, 0, 0)


def test_deletion_ends_leases_and_waiters_and_reaches_a_receiver_that_was_down(harness, admin, run):
    admin.save_frames(run, range(10))
    grant = admin.claim_wedge()
    follower = admin.send(control.ListResults(run.run_id, 0, wait_seconds=60))
    harness.receivers[0].stop()
    admin.call(control.DeleteRun(run.run_id, force=True))
    with pytest.raises(RunNotFoundError):
        follower.get_reply()
    with pytest.raises(StaleTokenError, match="deleted"):
        admin.renew_lease(grant)
    harness.restart_coordinator()
    harness.receivers[0].start()
    harness.wait_until(lambda: not any(receiver.rows for receiver in harness.receivers))
    assert admin.create_run("run").run_id > grant.token


def test_worker_credential_cannot_change_runs(harness, run):
    worker = harness.create_client(role=Role.WORKER)
    assert worker.call(control.GetRun("run")) == run
    for request in (control.FinishRun(run.run_id, 0), control.DeleteRun(run.run_id, True), worker.format_open(run)):
        with pytest.raises(AuthenticationError):
            worker.call(request)


def test_invalid_requests_are_refused_and_change_nothing(harness, admin, run):
    session_id = admin.open_session(run)
    reserved_id = admin.call(control.ReserveRun("new", 0)).run_id
    creation = control.CreateRun(reserved_id, "new", "processor", 10, b"{}", {})
    stored_keys = set(harness.store.values)
    for request in (
        {"type": "Unknown"},
        control.ReserveRun("../name", 0),
        control.ReserveRun("name", 10**9),
        msgspec.structs.replace(creation, wedge_size=0),
        msgspec.structs.replace(creation, run_id=run.frame_set_id),
        msgspec.structs.replace(creation, run_id=2**62),
        control.ReportFrames(session_id, b"short"),
        control.ReportFrames(session_id, b"\xff" * 16),
        control.ReportFrames(session_id, bytes(16), [control.FailedFrames(b"not a bitmap", "reason")]),
        control.FinishRun(run.run_id, 2**40),
        control.SetPriority(run.run_id, 0),
        control.GetFrameTable(run.run_id, 0, 2**40),
        control.DrainReceiver("unknown", True),
        admin.format_claim(duration=float("nan")),
    ):
        with pytest.raises((InvalidRequestError, ProtocolError)):
            admin.call(request)
    assert set(harness.store.values) == stored_keys
    harness.restart_coordinator()


def test_reads_far_past_the_end_are_empty(admin, run):
    admin.save_frames(run, range(10))
    index = 2**63 - 1
    assert admin.call(control.GetFrameTable(run.run_id, index, 10)).table == b""
    assert admin.call(control.GetGaps(run.run_id, index, 10)).gaps == []
    assert admin.call(control.GetResult(run.run_id, index)).results == []
    assert admin.call(control.ListResults(run.run_id, index)).results == []
    assert admin.call(control.GetWedgeHistory(run.run_id, index)).events == []


def test_page_of_gaps_is_full_however_long_their_reason(admin, run):
    failure = control.FailedFrames(BitMap(range(0, 200_000, 2)).serialize(), "é" * 4096)
    admin.report_frames(admin.open_session(run), failures=[failure])
    gaps = admin.wait_for_reply(control.GetGaps(run.run_id, 0, 100_000)).gaps
    assert (len(gaps), gaps[-1].last_frame) == (100_000, 99_999)
    assert admin.get_status(run).gaps[0].reason == failure.reason
