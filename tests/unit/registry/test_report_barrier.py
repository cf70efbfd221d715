import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import create_rows
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import unpack_rows
from wedgeline.protocol.status import WedgeState

FAILURES = [control.FailedFrames(BitMap([1]).serialize(), "buffer full")]


@pytest.fixture
def sender(harness):
    return harness.create_client("sender")


def test_read_of_an_unreported_frame_waits_for_its_report(admin, run, sender):
    session_id = sender.open_session(run)
    read = admin.send(control.GetFrameTable(run.run_id, 0, 1))
    assert read.reply is None
    sender.report_frames(session_id, [0])
    assert unpack_rows(read.reply.table) == create_rows([0])


def test_frame_is_denied_only_after_a_report_that_was_built_after_the_read(admin, run, sender):
    session_id = sender.open_session(run)
    earlier_position = sender.report_frames(session_id).position
    read = admin.send(control.GetFrameTable(run.run_id, 0, 1))
    for _ in range(3):  # Repeats of one report.
        receipt = sender.report_frames(session_id, receipt_position=earlier_position)
        assert (read.reply, receipt.is_report_awaited) == (None, True)
    assert not sender.report_frames(session_id, receipt_position=receipt.position).is_report_awaited
    assert (read.reply.table, read.reply.has_all_reports) == (b"", True)


def test_read_waits_only_for_the_sender_of_its_partition(admin, run, sender):
    sender.open_session(run, Partition(1, 2))
    reply = admin.call(control.GetFrameTable(run.run_id, 0, 1))
    assert (reply.table, reply.has_all_reports) == (b"", False)


def test_reader_may_skip_to_the_next_saved_frame_only_if_no_frame_is_unreported(admin, run, sender):
    sender.report_frames(sender.open_session(run, Partition(1, 2)), [1, 900_001])
    assert admin.call(control.GetFrameTable(run.run_id, 0, 1)).next_frame is None
    for first_frame, next_frame in ((0, 1), (1, 900_001), (900_001, MAX_FRAME_COUNT)):
        assert admin.call(control.GetFrameTable(run.run_id, first_frame, 1, False)).next_frame == next_frame


def test_read_gets_the_frames_of_a_paused_sender_from_sealing(harness, admin, run, sender):
    harness.store_frames(run, sender.open_session(run), [0])
    assert unpack_rows(admin.wait_for_reply(control.GetFrameTable(run.run_id, 0, 2)).table) == create_rows([0])


def test_status_waits_for_the_report_of_a_failed_frame_that_was_sent_again(admin, run, sender):
    session_id = sender.open_session(run)
    sender.report_frames(session_id, [0, 2], failures=FAILURES)
    run_status, cluster_status = (
        admin.send(control.GetRunStatus(run.run_id, 10)),
        admin.send(control.GetClusterStatus()),
    )
    sender.report_frames(session_id, [1])
    assert run_status.reply.status.gaps == cluster_status.reply.status.runs[0].gaps == []


def test_failed_frame_is_a_final_gap_only_if_its_sender_confirms_it(admin, run, sender):
    session_id = sender.open_session(run)
    sender.report_frames(session_id, [0, 2], failures=FAILURES)
    gaps = admin.send(control.GetGaps(run.run_id, 0, 10))
    sender.confirm_reports(session_id)
    assert [(gap.reason, gap.is_pending) for gap in gaps.reply.gaps] == [("buffer full", False)]
    for status in (admin.get_status(run), admin.get_cluster_status().runs[0]):
        assert [(gap.reason, gap.is_pending) for gap in status.gaps] == [("buffer full", True)]
    assert list(admin.call(control.GetWedgeMap(run.run_id)).states) == [WedgeState.FILLING]
