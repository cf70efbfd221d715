"""Names the wedges whose accepted result has no reachable copy.

A result is lost with its object, or with the packed part that holds its pointer. Inventories name objects, so the
wedge records are searched for them, a few parts at a time.
"""

import contextlib
from collections.abc import Iterable
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import Clock
from wedgeline.registry.model.inventory import Locations
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.model.run import Run, wedge_decoder
from wedgeline.registry.schema import WedgeRecord

PARTS_PER_STEP = 4
# Status waits this long from the start of a search. After that, it lists what has been found so far.
STATUS_WAIT_SECONDS = 1.0
STALL_SECONDS = 3.0


@dataclass(slots=True)
class Search:
    lost_objects: Inventory  # The objects are results, attachments and parts.
    start_time: float
    step_time: float  # A part was last searched at this service time.
    wedge_indexes: BitMap = field(default_factory=BitMap)
    part_count: int = 0  # This many parts have been searched so far.


class LostResults:
    def __init__(self, clock: Clock, locations: Locations, runs: dict[int, Run]) -> None:
        self._clock = clock
        self._locations = locations
        self._runs = runs
        self._searches: dict[int, Search] = {}  # The searches are keyed by run id.

    def find_wedges(self, run: Run) -> tuple[int, BitMap]:
        """Return the number of lost results, and the wedges among them that are known so far."""
        search = self._get_search(run)
        if search is None:
            return 0, BitMap()
        metadata = self._locations.metadata
        object_count = sum(
            len(numbers - metadata.get(series, BitMap())) for series, numbers in search.lost_objects.items()
        )
        return max(object_count, len(search.wedge_indexes)), search.wedge_indexes

    def is_searching(self, run: Run) -> bool:
        """Whether the last `find_wedges` may have omitted some wedges."""
        search = self._searches.get(run.run_id)
        return search is not None and search.part_count < len(run.parts.entries)

    def is_awaited(self, run: Run) -> bool:
        """Whether a status call should wait for the search."""
        search = self._get_search(run)
        return bool(search and self.is_searching(run) and self._clock.service < search.start_time + STATUS_WAIT_SECONDS)

    def is_search_advancing(self, run: Run) -> bool:
        """Whether a call for the whole list should wait. A part that cannot be read stops the search."""
        search = self._get_search(run)
        return bool(search and self.is_searching(run) and self._clock.service < search.step_time + STALL_SECONDS)

    def advance_searches(self) -> None:
        for run_id, search in list(self._searches.items()):
            if run_id not in self._runs:
                del self._searches[run_id]
            elif self._search_parts(self._runs[run_id], search):
                return

    def _get_search(self, run: Run) -> Search | None:
        lost_objects = {}
        for series in self._locations.list_series(run.run_id):
            self._locations.assess_series(series)
            if series in self._locations.lost:
                lost_objects[series] = self._locations.lost[series].copy()
        search = self._searches.get(run.run_id)
        if not lost_objects:
            self._searches.pop(run.run_id, None)
            return None
        if search is None or search.lost_objects != lost_objects:
            search = self._searches[run.run_id] = Search(lost_objects, self._clock.service, self._clock.service)
            search.wedge_indexes = bitmaps.compute_union(
                numbers for part, numbers in run.parts.entries if self._has_object(search, part.pointer)
            )
            self._search_wedges(search, run.committed)
            self._search_parts(run, search)
        return search

    @staticmethod
    def _has_object(search: Search, pointer: ObjectPointer) -> bool:
        return pointer.row[0] in search.lost_objects.get(pointer.series, ())

    def _search_wedges(self, search: Search, wedges: Iterable[WedgeRecord]) -> None:
        for wedge in wedges:
            if wedge.result and self._has_object(search, wedge.result.pointer):
                search.wedge_indexes.add(wedge.wedge_index)
            else:
                search.wedge_indexes.discard(wedge.wedge_index)  # It was only within the bounds of a lost part.

    def _search_parts(self, run: Run, search: Search) -> bool:
        """Return whether any part was searched."""
        parts = [part for part, _ in run.parts.entries[search.part_count : search.part_count + PARTS_PER_STEP]]
        readable_parts = [part for part in parts if not self._has_object(search, part.pointer)]
        with contextlib.suppress(PartMissError, UnavailableError):
            run.part_cache.get_payloads(readable_parts, run.info.primaries)
            for part in readable_parts:
                self._search_wedges(search, map(wedge_decoder.decode, run.read_part(part).records))
            search.part_count += len(parts)
            search.step_time = self._clock.service
            return bool(parts)
        return False
