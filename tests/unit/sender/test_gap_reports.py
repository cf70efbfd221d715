"""A frame that the sender has saved, or still holds, is no gap."""

import pytest
from pyroaring import BitMap

from tests.unit.sender.test_core import (
    LARGE_FRAME,
    RECEIPT,
    SEALED,
    Harness,
    create_sender_with_a_repeat,
    describe_session,
)
from wedgeline import errors
from wedgeline.protocol.records import decode_bitmap
from wedgeline.sender import events


def collect_reported_gaps(harness):
    harness.advance_time(1)
    gaps = set()
    while harness.requests:
        for failure in harness.answer_call(RECEIPT).failures:
            gaps.update(decode_bitmap(failure.frames))
    return gaps


@pytest.mark.parametrize("is_aborted", [False, True])
def test_failed_repeat_of_an_acknowledged_frame_is_no_gap(is_aborted):
    harness, repeat = create_sender_with_a_repeat()
    harness.advance_time(601)
    assert isinstance(repeat.exception(0), errors.UnavailableError)
    if is_aborted:
        harness.handle_event(events.Aborted(errors.UnavailableError("closed")))
    assert collect_reported_gaps(harness) == set()


def test_refused_duplicate_of_a_frame_in_the_intake_is_no_gap():
    harness = Harness(buffer_bytes=5)
    intake = harness.intake
    intake.add_frame(0, b"zero")
    for number in (0, 1):
        assert isinstance(intake.add_frame(number, b"zero").exception(0), errors.FrameRefusedError)
    for event in intake.take_events(creation_limit=0):
        harness.handle_event(event)
    assert collect_reported_gaps(harness) == {1}


def test_shed_duplicate_of_a_frame_in_flight_is_no_gap():
    harness = Harness()
    original = harness.send_frame(0)
    for name in "abc":
        harness.handle_event(events.StreamLost(name, "reset"))
    duplicate = harness.send_frame(0)
    harness.handle_event(events.GapsReported(BitMap([1]), "detector fault"))
    harness.handle_event(events.SpaceRequested(len(LARGE_FRAME), 1))
    assert (original.done(), type(duplicate.exception(0))) == (False, errors.FrameRefusedError)
    assert collect_reported_gaps(harness) == {1}


def test_sender_with_a_frame_in_the_intake_is_not_idle_after_a_finish():
    harness = Harness()
    intake = harness.intake
    harness.advance_time(1)
    intake.add_frame(0, b"zero")
    harness.requests.clear()
    harness.handle_event(events.RegistryAnswered(SEALED, intake.frame_extent, intake.has_frames))
    assert not harness.answer_call(describe_session(2 << 32, frame_count=1)).is_idle
    while harness.requests:
        harness.answer_call(RECEIPT)
    harness.now += 1
    harness.handle_event(events.Tick(intake.has_frames))
    assert not harness.answer_call(RECEIPT).is_final
    harness.drain_intake()
    assert not intake.has_frames
