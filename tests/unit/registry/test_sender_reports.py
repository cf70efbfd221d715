"""What a sender's reports ask of the registry, beyond saving frames."""

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series, decode_bitmap


def open_session(admin, run, partition):
    return admin.call(control.OpenSession(f"key-{partition.index}", run.run_id, partition)).session_id


def test_frames_without_an_acknowledgment_are_adopted_before_the_finish(harness, admin, run):
    session_id = open_session(admin, run, Partition())
    harness.store_frames(run, session_id, [0, 1])
    admin.call(control.ReportFrames(session_id, is_final=True, needs_adoption=True))
    admin.wait_for_reply(control.FinishRun(run.run_id, None))
    assert admin.get_status(run).frame_count == 2


def test_adoption_after_a_final_report_does_not_wait_for_dead_receivers(harness, admin, run):
    session_id = open_session(admin, run, Partition())
    for receiver in harness.receivers:
        receiver.is_running = False
    admin.call(control.ReportFrames(session_id, is_final=True, needs_adoption=True))
    admin.wait_for_reply(control.FinishRun(run.run_id, None))
    assert admin.get_status(run).is_finished


def test_receipt_lists_the_failed_frames_of_other_partitions(admin, run):
    first, second = (open_session(admin, run, Partition(index, 2)) for index in range(2))
    admin.call(control.ReportFrames(first, failures=[control.FailedFrames(BitMap([4]).serialize(), "refused")]))
    assert list(decode_bitmap(admin.call(control.ReportFrames(second)).failed_frames)) == [4]


def test_live_sender_gets_its_next_session_once_its_acknowledged_frames_are_saved(harness, admin, run):
    outcomes = []
    for receiver in harness.receivers:
        receiver.is_running = False
    for partition, unreported_frames in ((Partition(0, 2), BitMap([0])), (Partition(1, 2), BitMap([1, 3]))):
        session_id = open_session(admin, run, partition)
        admin.report_frames(session_id, [partition.index])
        request = control.OpenSession(
            f"next-{session_id}", run.run_id, partition, session_id, unreported_frames.serialize()
        )
        outcomes.append(admin.send(request))
    harness.advance_time(5)
    assert [type(outcome.reply) for outcome in outcomes] == [control.SessionOpened, type(None)]


def test_frame_that_its_own_session_stores_again_is_not_lost_from_the_report_on(harness, admin, run):
    session_id = open_session(admin, run, Partition())
    for _ in range(2):
        harness.store_frames(run, session_id, [0])
        admin.report_frames(session_id, [0])
        assert admin.get_status(run).lost_frame_count == 0
        harness.advance_time(1)
        for receiver in harness.receivers:
            receiver.rows.get(Series(run.frame_set_id, session_id), {}).clear()
        harness.advance_time(2)
        assert admin.get_status(run).lost_frame_count == 1
