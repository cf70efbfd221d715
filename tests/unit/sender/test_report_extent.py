"""A finish can follow any request, so the `frame_extent` of each covers the gaps that it does not list."""

from pyroaring import BitMap

from tests.unit.sender.test_core import RECEIPT, SEALED, Harness
from wedgeline.sender import events
from wedgeline.sender.ledger import MAX_FAILURE_REASON_COUNT


def get_request_after_gaps(gaps, reply):
    """Record each of `gaps` under its own reason while a report is in flight, and answer that with `reply`."""
    harness = Harness()
    harness.advance_time(1)
    for index, numbers in enumerate(gaps):
        harness.handle_event(events.GapsReported(BitMap(numbers), f"reason {index}"))
    harness.answer_call(reply)
    harness.advance_time(1)
    return harness.requests[0]


def test_extent_covers_the_reasons_that_do_not_fit_in_a_report():
    report = get_request_after_gaps([[number] for number in range(40)], RECEIPT)
    assert (len(report.failures), report.frame_extent) == (MAX_FAILURE_REASON_COUNT, 40)


def test_extent_covers_a_bitmap_that_does_not_fit_in_a_report():
    assert get_request_after_gaps([range(1, 1 << 21, 2)], RECEIPT).frame_extent == 1 << 21


def test_request_for_the_next_session_covers_unreported_gaps():
    assert get_request_after_gaps([range(40)], SEALED).frame_extent == 40


def test_listed_gap_does_not_declare_lower_frames_as_buffered():
    assert get_request_after_gaps([[40]], RECEIPT).frame_extent == 0
