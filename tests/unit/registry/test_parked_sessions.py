"""Requests for a session that wait: their senders accept further frames, crash, or time out."""

import pytest

from tests.unit.registry.test_finish_evidence import LONG_WAIT, format_reopen, start_sender
from tests.unit.registry.test_forgotten_frames import recover_from
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control


@pytest.mark.parametrize("ending", ["crash", "crash during a takeover", "close", "resumption"])
def test_count_covers_the_buffer_of_a_waiting_sender_whose_session_a_restore_forgot(harness, admin, run, ending):
    snapshot = dict(harness.store.values)
    sender, session_id = start_sender(harness, run, range(10), 10)
    harness.receivers[1].stop()
    harness.receivers[2].accepts_repair = False
    recover_from(harness, snapshot)
    finish = admin.send(control.FinishRun(run.run_id, None))
    request = format_reopen(sender, run, session_id, frame_extent=20)
    reopening = sender.send(request)
    assert (finish.reply, reopening.reply) == (None, None)
    if ending == "close":
        sender.call(control.CloseSender(run.frame_set_id, session_id, request.request_key, 20))
    elif ending != "resumption":
        sender.disconnect()
    if ending == "crash during a takeover":
        harness.restart_coordinator()
        finish = admin.send(control.FinishRun(run.run_id, None))
    harness.receivers[1].start()
    if ending == "resumption":
        harness.wait_until(lambda: reopening.reply)
        sender.report_frames(reopening.get_reply().session_id)
    harness.wait_until(lambda: finish.reply)
    status = admin.get_status(run)
    assert (status.saved_frame_count, status.frame_count) == (10, 20)
    assert status.is_frame_count_uncertain == ending.startswith("crash")


def test_cancelled_request_opens_no_session(harness, admin, run):
    crashed_sender, _ = start_sender(harness, run, range(10), 10)
    crashed_sender.disconnect()
    client, successor = harness.create_client(), harness.create_client()
    request = client.format_open(run)
    cancelled, opening = client.send(request), successor.send(successor.format_open(run))
    assert (cancelled.reply, opening.reply) == (None, None)
    client.call(control.CancelClaim(request.request_key))
    harness.wait_until(lambda: opening.reply)
    assert isinstance(opening.get_reply(), control.SessionOpened)
    with pytest.raises(UnavailableError, match="cancelled"):
        cancelled.get_reply()


def test_cancelled_session_leaves_the_count_certain(harness, admin, run):
    admin.save_frames(run, range(10))
    request = admin.format_open(run)
    admin.wait_for_reply(request)
    admin.call(control.CancelClaim(request.request_key))
    harness.advance_time(LONG_WAIT)
    admin.finish_run(run)
    assert not admin.get_status(run).is_frame_count_uncertain


def test_late_cancellation_does_not_seal_the_session_of_a_sender(admin, run):
    request = admin.format_open(run)
    session_id = admin.wait_for_reply(request).session_id
    admin.report_frames(session_id)
    admin.call(control.CancelClaim(request.request_key))
    assert isinstance(admin.call(control.ReportFrames(session_id)), control.ReportReceipt)
