"""Which waits end only with an operator's command, because ending them unasked could break another promise."""

import pytest

from tests.unit.registry.test_finish_evidence import LONG_WAIT, complete_run, start_sender
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series

pytestmark = pytest.mark.timeout(120)


def finish_with_crashed_partition(harness, admin, run):
    start_sender(harness, run, [1, 3], 4, Partition(1, 2))[0].disconnect()
    sender, session_id = start_sender(harness, run, [0, 2], 3, Partition(0, 2))
    sender.report_frames(session_id, is_final=True)
    admin.finish_run(run)
    harness.advance_time(LONG_WAIT)


def test_restarted_partition_can_save_frames_past_all_earlier_ones(harness, admin, run):
    finish_with_crashed_partition(harness, admin, run)
    sender, session_id = start_sender(harness, run, [5], 6, Partition(1, 2))
    sender.report_frames(session_id, is_final=True)
    harness.wait_until(lambda: admin.get_status(run).frame_count == 6)


def test_short_last_wedge_of_a_crashed_partition_is_granted_without_an_operator(harness, admin, run):
    finish_with_crashed_partition(harness, admin, run)
    assert isinstance(admin.claim_wedge(), control.Grant)


def finish_with_two_uncertain_domains(harness, admin, run, is_rolled_back):
    """With `is_rolled_back`, frame 5 was acknowledged. The registry gets the same messages either way."""
    sender, session_id = start_sender(harness, run, range(5), 5)
    harness.advance_time(1)
    harness.receivers[1].stop()
    harness.receivers[2].stop()
    if is_rolled_back:
        harness.store_frames(run, session_id, [5], holders=[2])
    harness.receivers[1].start()
    sender.disconnect()
    admin.send(control.FinishRun(run.run_id, None))
    harness.advance_time(LONG_WAIT)


def test_receiver_that_is_down_can_hold_the_last_copy_of_an_acknowledged_frame(harness, admin, run):
    finish_with_two_uncertain_domains(harness, admin, run, is_rolled_back=True)
    assert "`wedgeline drain receiver-2 --dead`" in admin.get_status(run).summary
    harness.receivers[2].start()
    harness.wait_until(lambda: admin.get_status(run).frame_count == 6)


def test_finish_is_refused_while_one_receiver_is_down_and_another_has_restarted(harness, admin, run):
    """A restart cannot be told from a disk that was rolled back, so `--force` leaves the count uncertain."""
    finish_with_two_uncertain_domains(harness, admin, run, is_rolled_back=False)
    status = admin.get_status(run)
    assert (status.is_finished, status.findings[0].title) == (False, "Cannot finish")
    admin.finish_run(run, force=True)
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.completed_frame_count, status.is_frame_count_provisional, status.is_complete) == (5, True, False)


def test_forced_finish_cuts_off_no_frame_of_a_receiver_that_returns(harness, admin, run):
    finish_with_two_uncertain_domains(harness, admin, run, is_rolled_back=True)
    admin.finish_run(run, force=True)
    admin.complete_wedges()
    harness.receivers[2].start()
    harness.wait_until(lambda: admin.get_status(run).saved_frame_count == 6)
    assert (admin.get_status(run).frame_count, admin.get_status(run).late_frame_count) == (6, 1)


def lose_result(harness, admin, run):
    complete_run(admin, run)
    for receiver in harness.receivers:
        receiver.rows.pop(Series(run.run_id, run.run_id >> 32), None)
    harness.wait_until(lambda: admin.get_status(run).lost_result_count)


def test_reprocessed_run_replaces_a_lost_result(harness, admin, run):
    lose_result(harness, admin, run)
    assert "`wedgeline run reprocess run NEW`" in admin.get_status(run).summary
    successor = admin.create_run("new", source=run)
    admin.complete_wedges()
    assert (admin.get_status(successor).is_complete, admin.get_status(run).is_complete) == (True, False)


def test_wedge_of_a_lost_result_is_not_granted_again(harness, admin, run):
    """A second computation could differ from the result that readers have seen."""
    lose_result(harness, admin, run)
    assert not isinstance(admin.claim_wedge(wait_seconds=30), control.Grant)
    assert not admin.get_status(run).is_complete
