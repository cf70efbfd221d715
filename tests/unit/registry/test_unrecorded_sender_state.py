"""Senders whose state the registry has not recorded."""

import pytest

from tests.unit.registry.test_finish_evidence import LONG_WAIT, start_sender
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition

pytestmark = pytest.mark.timeout(60)
STALL_SECONDS = {  # Before and after the crash.
    "crash during an instantaneous etcd stall": (0, 0),
    "crash at the start of an etcd stall": (0.2, 2),
    "crash during a short etcd stall": (0.7, 0.1),
    "crash during an etcd stall": (1, 1),
}


def test_cancelled_session_is_no_lost_sender(harness, admin, run):
    admin.save_frames(run, range(10))
    request = admin.format_open(run)
    admin.wait_for_reply(request)
    admin.call(control.CancelClaim(request.request_key))
    harness.advance_time(LONG_WAIT)
    assert admin.get_status(run).lost_sender_count == 0


def cancel_session(client, run, partition=None):
    request = client.format_open(run, partition)
    client.wait_for_reply(request)
    client.call(control.CancelClaim(request.request_key))


def test_partition_of_a_cancelled_session_is_unstarted_after_a_takeover(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(0, 20, 2), 19, Partition(0, 2, 1))
    sender.report_frames(session_id, is_final=True)
    cancel_session(admin, run, Partition(1, 2, 1))
    harness.restart_coordinator()
    harness.advance_time(LONG_WAIT)
    assert list(harness.active_node.core.machine.sessions.records) == [session_id]
    admin.finish_run(run)
    status = admin.get_status(run)
    assert (status.lost_sender_count, status.frame_count) == (0, None)


@pytest.mark.parametrize("is_awaited", [False, True])
def test_cancelled_session_hides_no_crashed_sender(harness, admin, run, is_awaited):
    sender, _ = start_sender(harness, run, range(10), 20)
    if is_awaited:
        harness.advance_time(LONG_WAIT)
    sender.disconnect()
    cancel_session(admin, run)
    harness.advance_time(LONG_WAIT)
    assert admin.get_status(run).lost_sender_count == 1


@pytest.mark.parametrize(
    "fault",
    [
        "crash during an instantaneous etcd stall",
        "crash at the start of an etcd stall",
        "crash during a short etcd stall",
        "crash during an etcd stall",
        "crash during a pause",
        "finish after an abort",
    ],
)
def test_count_covers_an_unreported_extent_or_is_uncertain(harness, admin, run, fault):
    """The sender has accepted 20 frames, and reported 10."""
    sender, session_id = start_sender(harness, run, range(10), 10)
    if fault in STALL_SECONDS:
        node = harness.active_node
        node.is_store_reachable = False
        sender.send(control.ReportFrames(session_id, frame_extent=11))
        seconds_before, seconds_after = STALL_SECONDS[fault]
        harness.advance_time(seconds_before)
        sender.disconnect()
        harness.advance_time(seconds_after)
        node.is_store_reachable = True
    elif fault == "crash during a pause":
        node = harness.active_node
        node.is_paused = True
        harness.advance_time(2)
        node.is_paused = False
        harness.advance_time(0.1)
        sender.report_frames(session_id, frame_extent=11)
        sender.disconnect()
    else:
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next", 10))
    harness.advance_time(LONG_WAIT)
    admin.finish_run(run)
    if fault == "finish after an abort":
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next", 20))
    status = admin.get_status(run)
    assert status.frame_count == 20 or status.is_frame_count_uncertain
