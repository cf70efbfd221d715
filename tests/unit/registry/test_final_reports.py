"""What a sender's reports ask of the registry, beyond saving frames."""

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import decode_bitmap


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
