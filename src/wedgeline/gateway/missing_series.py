"""Finds the Stream V2 series of which neither a start message nor an image has arrived. No I/O.

A detector counts `series_id` up, and each connection delivers its messages in that order. But a connection gets only
a share of the messages, and can lag any time behind the others.

Rules:
- A *hole* is a range of missing ids, up to the highest id that any message has had. An end message fills no hole.
- The *position* of a connection is the lowest id of which it can still deliver a message.
- A hole is *suspect* if a connection is interrupted before it has passed the hole, or if the hole appears before an
  interrupted connection has delivered again. So are the ids between the gateway's predecessor and its first message.
- Once every connection has passed a hole, its series are lost if it is suspect. Otherwise they were not streamed.
  A suspect hole waits for a lagging connection only for `LAGGING_START_TIMEOUT`. Any other hole waits without a limit.
- A start message below the position of its connection shows that the detector counts anew. Each other connection can
  still deliver series of the earlier count, until its id falls too, or the new count has reached its id.
"""

import copy
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from wedgeline.gateway.tracker import LAGGING_START_TIMEOUT

IdRanges = list[tuple[int, int]]  # Each range has its first and its last id.
MAX_HOLE_COUNT = 4096  # A hung connection holds fewer series than this. An idle one must not keep every skip.
PAST_EVERY_ID = 1 << 64  # This is the position of a connection that has gone on to a later count.
PREDECESSOR = -1  # This stands for the connections of the previous gateway.


def remove_ids(ranges: IdRanges, series_ids: Iterable[int]) -> IdRanges:
    remainder, sorted_ids = [], sorted(set(series_ids))
    for first_id, last_id in ranges:
        for series_id in [each for each in sorted_ids if first_id <= each <= last_id]:
            remainder.append((first_id, series_id - 1))
            first_id = series_id + 1
        remainder.append((first_id, last_id))
    return [(first_id, last_id) for first_id, last_id in remainder if first_id <= last_id]


class _Hole(NamedTuple):
    first_id: int
    last_id: int
    deadline: float = math.inf  # It is finite if the hole is suspect.


class MissingSeries:
    """The caller holds the gateway's lock. `on_lost` gets each lost id once."""

    def __init__(self, on_lost: Callable[[IdRanges], None]) -> None:
        self._on_lost = on_lost
        self.next_id: int | None = None  # This follows the highest id.
        self._first_id = 0  # The holes cover the missing ids from this one on.
        self._early_ids: set[int] = set()  # These series have arrived, and are below `_first_id`.
        self._has_start = False
        self._holes: list[_Hole] = []
        self._new_ids: set[int] = set()  # These series have filled a hole, so they continue no earlier run.
        self._positions: dict[int, int] = {}  # The keys are the connections that have a reader.
        # Each of these connections is interrupted until its next message, or until any message after the given time.
        self._interruptions: dict[int, float] = {}
        self._now = 0.0
        self._earlier_count: MissingSeries | None = None  # This has the ids from before the detector counted anew.

    def list_holes(self) -> IdRanges:
        """Return the series that are lost if the gateway ends now, unless they were not streamed."""
        earlier_holes = self._earlier_count.list_holes() if self._earlier_count else []
        return [*earlier_holes, *((hole.first_id, hole.last_id) for hole in self._holes)]

    def select_new_ids(self, series_ids: Iterable[int]) -> set[int]:
        """Return those of `series_ids` that have filled a hole, and forget all other such ids."""
        self._new_ids.intersection_update(series_ids)
        return set(self._new_ids)

    def open_connection(self, connection: int) -> None:
        self._positions[connection] = 0

    def close_connection(self, connection: int) -> None:
        """A lagging connection can still show the holes that an interrupted reader has left."""
        if earlier_count := self._find_earlier_count(connection):
            earlier_count.close_connection(connection)
        del self._positions[connection]
        if connection in self._interruptions:
            self._interruptions[connection] = self._now + LAGGING_START_TIMEOUT
        self._settle_holes()

    def record_interruption(self, connection: int) -> None:
        if earlier_count := self._find_earlier_count(connection):
            earlier_count.record_interruption(connection)
        self._interruptions[connection], deadline = math.inf, self._now + LAGGING_START_TIMEOUT
        self._holes = [
            hole._replace(deadline=min(hole.deadline, deadline))
            if hole.last_id >= self._positions[connection]
            else hole
            for hole in self._holes
        ]

    def record_message(self, connection: int, series_id: int, is_start: bool = False, is_end: bool = False) -> None:
        """Call for each message before the tracker gets it, so that the run of its series can list earlier losses."""
        if earlier_count := self._find_earlier_count(connection):
            if series_id >= earlier_count._positions[connection] and series_id > (self.next_id or 0):
                earlier_count.record_message(connection, series_id, is_start, is_end)
                return
            earlier_count._leave_count(connection)
        if series_id < (position := self._positions[connection]):
            if not is_start:
                return
            self._start_new_count(connection)
        self._has_start |= is_start
        if self.next_id is None:
            self.next_id = self._first_id = series_id + is_end
        if series_id >= self.next_id:
            deadline = self._now + LAGGING_START_TIMEOUT if self._interruptions else math.inf
            self._holes = [*self._holes[1 - MAX_HOLE_COUNT :], _Hole(self.next_id, series_id, deadline)]
            self.next_id = series_id + 1
        if self._interruptions:
            self._interruptions = {
                key: end_time
                for key, end_time in self._interruptions.items()
                if key != connection and end_time > self._now
            }
        self._positions[connection] = series_id + is_end
        if series_id + is_end != position:
            self._settle_holes()

    def record_arrival(self, connection: int, series_id: int) -> None:
        """Call when the tracker has accepted a start message or an image."""
        if earlier_count := self._find_earlier_count(connection):
            earlier_count.record_arrival(connection, series_id)
            return
        if series_id < self._first_id and len(self._early_ids) < MAX_HOLE_COUNT:
            self._early_ids.add(series_id)
        for index, (first_id, last_id, deadline) in enumerate(self._holes):
            if first_id <= series_id <= last_id:
                remainder = remove_ids([(first_id, last_id)], [series_id])
                self._holes[index : index + 1] = [_Hole(*each, deadline) for each in remainder]
                self._new_ids.add(series_id)
                break

    def record_predecessor(self, next_id: int) -> None:
        """The previous gateway accounts for the ids below `next_id`. Messages can have arrived before this call."""
        self._holes = [
            hole._replace(first_id=max(hole.first_id, next_id)) for hole in self._holes if hole.last_id >= next_id
        ]
        self._new_ids = {each for each in self._new_ids if each >= next_id}
        if self.next_id is None or (next_id > self.next_id and not self._has_start):
            self.next_id = self._first_id = next_id
            self._positions = dict.fromkeys(self._positions, next_id - 1)
            self._interruptions[PREDECESSOR] = -math.inf
        elif next_id < self._first_id:
            ranges = remove_ids([(next_id, self._first_id - 1)], self._early_ids)
            self._holes[:0] = [_Hole(*each, self._now + LAGGING_START_TIMEOUT) for each in ranges]
            self._first_id = next_id
            self._settle_holes()

    def expire_timers(self, now: float) -> None:
        self._now = now
        if self._earlier_count:
            self._earlier_count.expire_timers(now)
        if any(hole.deadline <= now for hole in self._holes):
            self._settle_holes()

    def _find_earlier_count(self, connection: int) -> "MissingSeries | None":
        """Return the earlier count if `connection` is still in it."""
        count = self._earlier_count
        return count if count and count._positions.get(connection, PAST_EVERY_ID) != PAST_EVERY_ID else None

    def _start_new_count(self, connection: int) -> None:
        """Only one earlier count is kept, so the suspect holes of the one before that are lost now."""
        if oldest_count := self._earlier_count:
            self._on_lost([(hole.first_id, hole.last_id) for hole in oldest_count._holes if hole.deadline < math.inf])
        self._earlier_count = copy.copy(self)
        self._earlier_count._earlier_count = None
        self._holes, self.next_id, self._positions = [], None, dict.fromkeys(self._positions, 0)
        self._interruptions, self._early_ids = dict(self._interruptions), set()
        self._earlier_count._leave_count(connection)

    def _leave_count(self, connection: int) -> None:
        self._positions[connection] = PAST_EVERY_ID
        self._settle_holes()

    def _settle_holes(self) -> None:
        holes, self._holes, lost_ids = self._holes, [], []
        position = min(self._positions.values(), default=0)
        for first_id, last_id, deadline in holes:
            stop_id = last_id + 1 if deadline <= self._now else min(max(position, first_id), last_id + 1)
            if stop_id > first_id and deadline < math.inf:
                lost_ids.append((first_id, stop_id - 1))
            if stop_id <= last_id:
                self._holes.append(_Hole(stop_id, last_id, deadline))
        self._on_lost(lost_ids)
