"""Accounts for the series that get no run, and for the settings that a gateway's end has lost. No I/O but the log.

Rules:
- A gateway records its *backlog* in the registry: the series that have no descriptor yet, and the name of the settings
  that await their series. Its successor adopts that record. Whatever has no run by then is lost.
- The record can be late, and a series can be lost before it reaches the gateway. So after a start and after an
  interruption, the `series_id` values between the previous series and the next one are lost too. A detector counts
  them up. A skip without an interruption is a series that was not streamed.
- A JUNGFRAU counts frames instead. The numbers between the acquisitions of two gateways are lost.
- The backlog says where a gateway has ended, because its runs can be deleted, and are not created in order.
- The next run lists the lost ids in its metadata. Until then they stay in the backlog, for which status warns.
"""

import logging
import math
import threading
from collections.abc import Iterable, Sequence

from wedgeline.gateway.series import DetectorSeries
from wedgeline.protocol.control import GatewayBacklog
from wedgeline.protocol.limits import MAX_SERIES_RANGE_COUNT

logger = logging.getLogger(__name__)

IdRanges = list[tuple[int, int]]  # Each range has its first and its last id.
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


def _remove_ids(ranges: IdRanges, series_ids: Sequence[int]) -> IdRanges:
    remainder = []
    for first_id, last_id in ranges:
        for series_id in sorted({each for each in series_ids if first_id <= each <= last_id}):
            remainder.append((first_id, series_id - 1))
            first_id = series_id + 1
        remainder.append((first_id, last_id))
    return [(first_id, last_id) for first_id, last_id in remainder if first_id <= last_id]


class SeriesLedger:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.lost_ids: IdRanges = []  # No run lists these yet.
        self.lowest_run_id, self.highest_run_id = math.inf, 0  # These cover the runs that this gateway has created.
        self._previous_id: int | None = None
        self._first_ids: Sequence[int] | None = None  # These series were open when this gateway's first was ready.
        self._is_interrupted = False
        self._earlier_next_number: int | None = None  # This is the `next_number` of the gateway's predecessor.
        self._first_frame_number: int | None = None
        self._latest_acquisition: DetectorSeries | None = None

    def record_interruption(self) -> None:
        self._is_interrupted = True

    def record_series(self, series_id: int, has_start: bool, open_ids: Sequence[int]) -> None:
        """Call when a series is ready. `open_ids` include its id, and those that await their start message."""
        with self._lock:
            if self._first_ids is None:
                self._first_ids = open_ids
                self._record_first_skip()
            previous_id = self._previous_id
            if has_start or previous_id is None or series_id > previous_id:  # Any other series has late images.
                if self._is_interrupted:
                    self._record_skip(previous_id, open_ids)
                self._previous_id, self._is_interrupted = max(open_ids), False

    def record_acquisition(self, series: DetectorSeries) -> None:
        """Call for each acquisition of a JUNGFRAU, whose `series_id` is its first `frameNumber`."""
        if self._first_frame_number is None:
            self._first_frame_number = series.key.series_id
        self._latest_acquisition = series

    def record_predecessor(self, next_number: int) -> None:
        with self._lock:
            self._earlier_next_number = next_number
            self._record_first_skip()

    def get_next_number(self) -> int | None:
        """Return `GatewayBacklog.next_number`. The rest of an armed count is a gap of its own run."""
        number = self._earlier_next_number if self._previous_id is None else self._previous_id + 1
        if (series := self._latest_acquisition) and series.key.series_id is not None:
            armed_count = 0 if series.has_stopped_early else series.armed_count or 0
            skipped_extent = series.skipped_ids.max() + 1 if series.skipped_ids else 0
            number = series.key.series_id + max(series.extent, skipped_extent, armed_count)
        return next(iter(select_series_ids([number])), None)

    def adopt_backlog(self, backlog: GatewayBacklog, saved_ids: Sequence[int]) -> None:
        """`saved_ids` are the series of the runs after `backlog.earlier_run_id`."""
        lost_ids = _remove_ids(backlog.unsaved_series_ids, saved_ids)
        with self._lock:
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

    def _record_first_skip(self) -> None:
        if self._earlier_next_number is not None:
            self._record_skip(self._earlier_next_number - 1, self._first_ids or ())

    def _record_skip(self, previous_id: int | None, open_ids: Sequence[int]) -> None:
        if previous_id is not None:
            next_id = min((each for each in open_ids if each > previous_id), default=0)
            if next_id > previous_id + 1:
                self._add_lost_ids([(previous_id + 1, next_id - 1)])

    def _add_lost_ids(self, ranges: IdRanges) -> None:
        if ranges:
            self.lost_ids = merge_ranges([*self.lost_ids, *ranges])
            logger.error("these series have no run", extra={"event": "lost_series", "series_ids": ranges})
