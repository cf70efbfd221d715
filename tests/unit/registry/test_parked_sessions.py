"""Requests for a session that wait: their senders accept further frames, crash, or time out."""

import pytest

from tests.unit.registry.test_finish_evidence import LONG_WAIT, start_sender
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control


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
