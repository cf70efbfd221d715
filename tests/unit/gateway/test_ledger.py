"""Which series ids a gateway reports as lost."""

from wedgeline.gateway.ledger import SeriesLedger, merge_ranges
from wedgeline.protocol.control import GatewayBacklog
from wedgeline.protocol.limits import MAX_SERIES_RANGE_COUNT


def add_series(ledger, series_id, *other_open_ids, has_start=True):
    ledger.record_series(series_id, has_start, [series_id, *other_open_ids])
    return ledger.take_lost_ids()


def test_only_a_skip_across_an_interruption_is_lost():
    ledger = SeriesLedger()
    assert add_series(ledger, 5) == add_series(ledger, 9) == []
    ledger.record_interruption()
    assert add_series(ledger, 2, has_start=False) == []
    assert add_series(ledger, 14, 13, 9) == [(10, 12)]
    assert add_series(ledger, 13) == add_series(ledger, 20) == []
    ledger.record_interruption()
    assert add_series(ledger, 1) == []


def test_skip_after_the_predecessor_is_lost_whichever_is_known_first():
    ledger, late_ledger = SeriesLedger(), SeriesLedger()
    ledger.record_predecessor(4)
    assert add_series(ledger, 6) == [(4, 5)]
    assert add_series(late_ledger, 6) == add_series(late_ledger, 7) == []
    late_ledger.record_predecessor(4)
    assert late_ledger.take_lost_ids() == [(4, 5)]


def test_backlog_is_lost_except_for_the_series_with_a_run():
    ledger = SeriesLedger()
    ledger.adopt_backlog(GatewayBacklog(None, [(10, 20), (30, 30)], 1, [(1, 2)]), [9, 10, 11, 15, 30])
    assert ledger.take_lost_ids() == [(1, 2), (12, 14), (16, 20)]


def test_last_range_covers_those_past_the_limit():
    ranges = merge_ranges((2 * index, 2 * index) for index in range(1000))
    assert len(ranges) == MAX_SERIES_RANGE_COUNT and ranges[-1] == (2 * MAX_SERIES_RANGE_COUNT - 2, 1998)


def test_next_number_follows_the_highest_of_series_that_arrive_out_of_order():
    ledger = SeriesLedger()
    add_series(ledger, 90, 89)
    add_series(ledger, 89, 90)
    assert ledger.get_next_number() == 91
