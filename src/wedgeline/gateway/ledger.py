"""Accounts for the series that get no run, and for the settings that a gateway's end has lost. No I/O but the log.

Rules:
- A gateway records its *backlog* in the registry: the series that have no descriptor yet, those that a lagging
  connection may hold, and the name of the settings that await their series. Its successor adopts that record.
  Whatever has no run by then is lost.
- The record can be late. So each `series_id` between the record and the predecessor's highest run is lost too, unless
  it has a run.
- A series can be lost before it reaches the gateway. `missing_series.py` has the rules for that.
- A JUNGFRAU counts frames instead. The numbers between the acquisitions of two gateways are lost.
- The backlog says where a gateway has ended, because its runs can be deleted, and are not created in order.
- The next run lists the lost ids in its metadata. Until then they stay in the backlog, for which status warns.
"""

import logging
import math
import threading
from collections.abc import Iterable, Sequence

from wedgeline.gateway.missing_series import IdRanges, MissingSeries, remove_ids
from wedgeline.gateway.series import DetectorSeries
from wedgeline.protocol.control import GatewayBacklog
from wedgeline.protocol.limits import MAX_SERIES_RANGE_COUNT

logger = logging.getLogger(__name__)

SERIES_IDS = range(1 << 63)  # The registry cannot store other ids.


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> IdRanges:
    """Return the sorted union. Past `MAX_SERIES_RANGE_COUNT`, the last range covers all further ones."""
    merged: IdRanges = []
    for first_id, last_id in sorted(ranges):
        if merged and (first_id <= merged[-1][1] + 1 or len(merged) == MAX_SERIES_RANGE_COUNT):
            merged[-1] = merged[-1][0], max(merged[-1][1], last_id)
        else:
            merged.append((first_id, last_id))
    return merged


def select_series_ids(values: Iterable[object]) -> list[int]:
    return [value for value in values if isinstance(value, int) and value in SERIES_IDS]


class SeriesLedger:
    """Thread-safe, except that `missing_series` and `record_predecessor` need the gateway's lock."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.lost_ids: IdRanges = []  # No run lists these yet.
        self.lowest_run_id, self.highest_run_id = math.inf, 0  # These cover the runs that this gateway has created.
        self.missing_series = MissingSeries(self._add_lost_ids)
        self._earlier_next_number: int | None = None  # This is the `next_number` of the gateway's predecessor.
        self._first_frame_number: int | None = None
        self._latest_acquisition: DetectorSeries | None = None

    def record_acquisition(self, series: DetectorSeries) -> None:
        """Call for each acquisition of a JUNGFRAU, whose `series_id` is its first `frameNumber`."""
        if self._first_frame_number is None:
            self._first_frame_number = series.key.series_id
        self._latest_acquisition = series

    def record_predecessor(self, next_number: int) -> None:
        self._earlier_next_number = next_number
        self.missing_series.record_predecessor(next_number)

    def get_next_number(self) -> int | None:
        """Return `GatewayBacklog.next_number`. The rest of an armed count is a gap of its own run."""
        number = self.missing_series.next_id
        if (series := self._latest_acquisition) and series.key.series_id is not None:
            armed_count = 0 if series.has_stopped_early else series.armed_count or 0
            skipped_extent = series.skipped_ids.max() + 1 if series.skipped_ids else 0
            number = series.key.series_id + max(series.extent, skipped_extent, armed_count)
        return next(iter(select_series_ids([number])), None)

    def adopt_backlog(self, backlog: GatewayBacklog, saved_ids: Sequence[int], own_ids: Sequence[int] = ()) -> None:
        """`saved_ids` are the series of the runs after `backlog.earlier_run_id`. Its gateway has saved `own_ids`."""
        first_id = min(own_ids, default=0) if backlog.next_number is None else backlog.next_number
        unrecorded_ids = [(first_id, max(own_ids))] if own_ids else []
        lost_ids = remove_ids([*backlog.unsaved_series_ids, *unrecorded_ids], saved_ids)
        self._add_lost_ids([*backlog.lost_series_ids, *lost_ids])

    def find_skipped_frame_numbers(self, first_number: int | None) -> tuple[int, int] | None:
        """Return the first and the last number that no gateway has saved before the acquisition at `first_number`."""
        next_number = self._earlier_next_number
        if first_number is None or first_number != self._first_frame_number or next_number is None:
            return None
        return (next_number, first_number - 1) if first_number > next_number else None

    def take_lost_ids(self) -> IdRanges:
        """Return the ids that the caller's run must list."""
        with self._lock:
            lost_ids, self.lost_ids = self.lost_ids, []
        return lost_ids

    def record_run(self, run_id: int) -> None:
        with self._lock:
            self.lowest_run_id, self.highest_run_id = min(self.lowest_run_id, run_id), max(self.highest_run_id, run_id)

    def _add_lost_ids(self, ranges: IdRanges) -> None:
        if ranges:
            with self._lock:
                self.lost_ids = merge_ranges([*self.lost_ids, *ranges])
            logger.error("these series have no run", extra={"event": "lost_series", "series_ids": ranges})
