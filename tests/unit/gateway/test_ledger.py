"""Which series ids a gateway reports as lost."""

import random

import pytest

from wedgeline.gateway.ledger import SeriesLedger, merge_ranges
from wedgeline.gateway.tracker import LAGGING_START_TIMEOUT
from wedgeline.protocol.control import GatewayBacklog
from wedgeline.protocol.limits import MAX_SERIES_RANGE_COUNT


def create_ledger(connection_count=1):
    ledger = SeriesLedger()
    for connection in range(connection_count):
        ledger.missing_series.open_connection(connection)
    return ledger


def apply_events(ledger, events):
    """Return the ids that `events` show to be lost.

    `0:s5`, `0:i5` and `0:e5` are the start, an image and the end of series 5 on connection 0. `0:!` interrupts that
    connection, and `0:x` removes it. `p5` is a predecessor that has ended before series 5, and `t` a timeout.
    """
    missing_series = ledger.missing_series
    for event in events.split():
        connection, _, (kind, *digits) = event.rpartition(":")
        number = int("".join(digits) or 0)
        if kind == "p":
            ledger.record_predecessor(number)
        elif kind == "t":
            missing_series.expire_timers(LAGGING_START_TIMEOUT)
        elif kind == "!":
            missing_series.record_interruption(int(connection))
        elif kind == "x":
            missing_series.close_connection(int(connection))
        else:
            missing_series.record_message(int(connection), number, kind == "s", kind == "e")
            if kind != "e":
                missing_series.record_arrival(int(connection), number)
    return ledger.take_lost_ids()


@pytest.mark.parametrize(
    ("events", "expected_ids"),
    [
        ("0:s5 0:s9", []),
        ("0:s5 0:s9 0:! 0:i2 0:i13 0:s14 0:s20", [(10, 12)]),
        ("0:s20 0:! 0:s1 0:s4", []),
        ("0:s20 0:! 0:s1 0:! 0:s4", [(2, 3)]),
        ("0:s1 0:e1 0:! 0:i2 0:e2 0:! 0:s4", [(3, 3)]),
        ("0:s1 0:e1 0:! 0:e2", [(2, 2)]),
        ("0:s1 0:! 0:i1 0:e1 0:s4", []),
        ("p4 0:s6", [(4, 5)]),
        ("0:s6 0:s7 p4", [(4, 5)]),
        ("0:e3 p4 0:s4", []),
        ("0:e4 p4 0:s5", [(4, 4)]),
        ("p4 0:i3 0:s6", []),
        ("p4 0:i1 0:s6", [(4, 5)]),
        ("0:i1 p4 0:s6", [(4, 5)]),
        ("p9 0:s1 0:! 0:s3", [(2, 2)]),
        ("0:s1 p9 0:! 0:s3", [(2, 2)]),
    ],
)
def test_only_a_skip_across_an_interruption_or_a_restart_is_lost(events, expected_ids):
    assert apply_events(create_ledger(), events) == expected_ids


@pytest.mark.parametrize(
    ("events", "expected_ids"),
    [
        ("0:s1 1:i1 0:e3 0:s4 0:s6 t 1:! 1:x", [(2, 3), (5, 5)]),
        ("0:s1 1:i1 1:! 1:x 0:s2 0:s4 t 0:s5 0:s9", [(3, 3)]),
        ("0:s1 1:i1 0:s4 1:i4 1:! 1:i5", []),
        ("p2 0:s5 1:s3 1:i5", [(2, 2), (4, 4)]),
        ("0:s5 1:s3 1:i5 p2", [(2, 2), (4, 4)]),
        ("p2 0:s5", []),
        ("p2 0:s5 t", [(2, 4)]),
        ("0:s50 1:i50 0:! 1:! 1:s2 0:s1 0:i3 1:i3 t", []),
    ],
)
def test_series_is_lost_once_no_connection_can_hold_it(events, expected_ids):
    assert apply_events(create_ledger(2), events) == expected_ids


@pytest.mark.parametrize(
    ("events", "expected_ids"),
    [
        ("0:s49 1:i49 0:s50 0:! 0:s1 0:! 1:i50 1:! 1:i1 t", []),
        ("0:s49 1:i49 0:! 0:s52 0:s1 1:s50 1:s51 1:i1", []),
        ("0:s49 1:i49 0:! 0:s52 0:s1 1:s50 1:i1", [(51, 51)]),
        ("0:s49 1:i49 0:! 0:s52 0:s1 t", [(50, 51)]),
        ("0:s49 1:i49 0:s52 0:s1 1:s50 1:! 1:x", [(51, 51)]),
        ("0:s49 1:i49 0:s1 1:i50 0:! 0:s4 1:s2 1:i4", [(3, 3)]),
        ("0:s9 0:s1 1:i1 0:! 1:s2 0:s4 1:i4", [(3, 3)]),
    ],
)
def test_lagging_connection_stays_in_the_earlier_count_when_the_detector_counts_anew(events, expected_ids):
    assert apply_events(create_ledger(2), events) == expected_ids


@pytest.mark.parametrize("connection_count", [1, 2, 4])
def test_exactly_the_series_without_a_start_or_an_image_are_lost(connection_count):
    """The messages are dealt out in turn. Each connection lags at random, and loses its queue when it breaks."""
    for seed in range(100):
        generator, queues = random.Random(seed), [[] for _ in range(connection_count)]
        events = ["p1"]
        messages = [f"{kind}{number}" for number in range(1, 50) for kind in "s" + "i" * generator.randrange(3) + "e"]
        for index, message in enumerate(messages):
            queues[index % connection_count].append(message)
            queue = queues[connection := generator.randrange(connection_count)]
            if generator.random() < 0.1 and index < 100:
                queue[:] = ["!"]
            if generator.random() < 0.3:
                events += [f"{connection}:{each}" for each in queue]
                queue.clear()
        events += [f"{connection}:{each}" for connection, queue in enumerate(queues) for each in [*queue, "i50"]]
        arrived_ids = {int(event[3:]) for event in events if event[2:3] in ("s", "i")}
        lost_ids = apply_events(create_ledger(connection_count), " ".join(events))
        assert lost_ids == merge_ranges((each, each) for each in set(range(1, 50)) - arrived_ids), f"seed {seed}"


def test_backlog_is_lost_except_for_the_series_with_a_run():
    ledger = SeriesLedger()
    ledger.adopt_backlog(GatewayBacklog(None, [(10, 20), (30, 30)], 1, [(1, 2)]), [9, 10, 11, 15, 30])
    assert ledger.take_lost_ids() == [(1, 2), (12, 14), (16, 20)]


def test_last_range_covers_those_past_the_limit():
    ranges = merge_ranges((2 * index, 2 * index) for index in range(1000))
    assert len(ranges) == MAX_SERIES_RANGE_COUNT and ranges[-1] == (2 * MAX_SERIES_RANGE_COUNT - 2, 1998)


def test_backlog_has_the_series_that_a_lagging_connection_may_hold():
    ledger = create_ledger(2)
    apply_events(ledger, "0:s87 1:i87 0:s90 1:s88")
    assert (ledger.missing_series.list_holes(), ledger.get_next_number()) == ([(89, 89)], 91)


@pytest.mark.parametrize(("next_number", "expected_ids"), [(11, [(11, 11), (13, 14)]), (None, [(13, 14)])])
def test_series_between_a_late_record_and_the_highest_run_are_lost(next_number, expected_ids):
    ledger = SeriesLedger()
    ledger.adopt_backlog(GatewayBacklog(next_number=next_number), saved_ids=[15, 12, 20], own_ids=[15, 12])
    assert ledger.take_lost_ids() == expected_ids
