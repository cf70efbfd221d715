"""The registry awaits a sender whose session it has sealed, so that sender always answers."""

import pytest
from pyroaring import BitMap

from tests.unit.sender.test_core import RECEIPT, SEALED, Harness, describe_session
from wedgeline import errors
from wedgeline.protocol import control
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.records import decode_bitmap, unpack_rows
from wedgeline.sender import events
from wedgeline.sender.core import State

UNAVAILABLE = Failure.create(errors.UnavailableError("sealing"))


def create_sealed_sender():
    harness = Harness()
    harness.advance_time(1)
    harness.answer_call(SEALED)
    return harness


def test_idle_sender_reopens_its_sealed_session():
    harness = create_sealed_sender()
    assert harness.answer_call(UNAVAILABLE).is_idle
    harness.advance_time(1)
    assert harness.answer_call(describe_session(2 << 32)).is_idle
    assert harness.core.state is State.OPEN


def test_frame_ends_the_idle_state_of_the_next_request():
    harness = create_sealed_sender()
    harness.send_frame(7)
    harness.answer_call(UNAVAILABLE)
    assert (harness.requests[0].is_idle, harness.requests[0].frame_extent) == (False, 8)


def test_close_of_a_sealed_sender_waits_for_the_registry():
    harness = create_sealed_sender()
    key = harness.answer_call(control.Done()).request_key
    harness.advance_time(1)
    assert harness.requests == []
    harness.handle_event(events.FlushRequested(None, is_final=True))
    assert harness.core.state is State.ENDING
    request = harness.answer_call(control.Done())
    assert (type(request), request.next_request_key, harness.core.state) == (control.CloseSender, key, State.CLOSED)


def test_abort_tells_the_registry_every_outcome():
    harness = Harness()
    harness.send_frame(0)
    harness.confirm_batches()
    harness.send_frame(5)
    harness.handle_event(events.Aborted(errors.UnavailableError("closed")))
    request = harness.requests[-1]
    assert (
        [row[0] for row in unpack_rows(request.unreported_table)]
        == list(decode_bitmap(request.unreported_frames))
        == [0]
    )
    assert (request.frame_extent, [list(decode_bitmap(gaps.frames)) for gaps in request.failures]) == (6, [[5]])


def test_refused_repeat_is_no_gap_while_its_original_is_in_flight():
    harness = Harness()
    harness.send_frame(4)
    harness.handle_event(events.FramesFailed(BitMap([4, 5]), errors.FrameRefusedError("the buffer is full")))
    harness.advance_time(1)
    assert [list(decode_bitmap(gaps.frames)) for gaps in harness.requests[0].failures] == [[5]]


def test_report_names_the_gaps_that_are_buffered_again():
    harness = Harness()
    harness.handle_event(events.GapsReported(BitMap([3, 4]), "late"))
    harness.advance_time(1)
    harness.answer_call(RECEIPT)
    harness.send_frame(4)
    harness.send_frame(5)
    harness.advance_time(1)
    assert list(decode_bitmap(harness.requests[0].retried_frames)) == [4]


@pytest.mark.parametrize("is_closing", [True, False])
def test_abort_may_have_a_successor_unless_the_sender_is_closing(is_closing):
    harness = Harness()
    harness.send_frame(0)
    if is_closing:
        harness.handle_event(events.FlushRequested(None, is_final=True))
    harness.handle_event(events.Aborted(errors.UnavailableError("closed")))
    assert harness.requests[-1].may_have_successor != is_closing
