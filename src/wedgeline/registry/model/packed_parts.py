"""Packed parts, which the receivers store: an index and a bounded cache. The coordinator does the reads and writes."""

import bisect
import contextlib
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry import bitmaps
from wedgeline.registry.clock import Clock
from wedgeline.registry.model.inventory import Locations
from wedgeline.registry.parking import NotReadyError, Topic, TopicKind
from wedgeline.registry.schema import PackedPart

CACHE_SIZE = 24 << 20
PIN_SECONDS = 5.0  # A call that waits for some of its parts keeps the others cached for this long, past `CACHE_SIZE`.
READ_RETRY_DELAY = 1.0


@dataclass(frozen=True, slots=True)
class ReadPart:
    pointer: ObjectPointer
    primaries: list[str]


@dataclass(frozen=True, slots=True)
class WritePart:
    """Store `payload` on two receivers."""

    pointer: ObjectPointer
    primaries: list[str]
    payload: bytes


class PartMissError(NotReadyError):
    """Packed data is being fetched."""

    def __init__(self) -> None:
        super().__init__(Topic(TopicKind.PACKED_PART))


class IndexedPart(NamedTuple):
    part: PackedPart
    # These are the frames or wedges of the part. They are a superset for a part of version 0.1.0, which stored only its
    # bounds.
    numbers: BitMap


class PartIndex:
    """The parts of one collection, oldest first."""

    def __init__(self) -> None:
        self.entries: list[IndexedPart] = []
        self.entry_offsets = [0]  # The sum of `entry_count` before each part, then the total.
        # The next two lists are sorted, so that the cost of a lookup does not grow with the length of a run that
        # arrives in order.
        self._highest_numbers: list[int] = []  # Entry i is the highest number in part i and the parts before it.
        self._lowest_numbers: list[int] = []  # Entry i is the lowest number in part i and the parts after it.

    def add_parts(self, parts: list[PackedPart], numbers: BitMap) -> None:
        for part in parts:
            self.entries.append(IndexedPart(part, numbers & bitmaps.create_range(part.first, part.last + 1)))
            self.entry_offsets.append(self.entry_offsets[-1] + part.entry_count)
            self._highest_numbers.append(max([part.last, *self._highest_numbers[-1:]]))
            start = bisect.bisect_right(self._lowest_numbers, part.first)
            self._lowest_numbers[start:] = [part.first] * (len(self.entries) - start)

    def iter_parts(self, numbers: BitMap) -> Iterator[IndexedPart]:
        """Yield the parts that may hold some of `numbers`, newest first."""
        start = bisect.bisect_left(self._highest_numbers, numbers.min())
        for entry in reversed(self.entries[start : bisect.bisect_right(self._lowest_numbers, numbers.max())]):
            if entry.numbers.intersect(numbers):
                yield entry

    def find_dense_part(self, start: int, stop: int) -> PackedPart | None:
        """Return the only part that can hold a number from `start` up to `stop`, if it has them all and no gap."""
        index = bisect.bisect_left(self._highest_numbers, start)
        if bisect.bisect_left(self._lowest_numbers, stop) != index + 1:
            return None
        part, numbers = self.entries[index]
        is_dense = part.entry_count == part.last + 1 - part.first
        return part if is_dense and numbers.contains_range(start, stop) else None


class PartCache:
    def __init__(self, clock: Clock, locations: Locations) -> None:
        self._clock = clock
        self._locations = locations
        self._payloads: OrderedDict[ObjectPointer, bytes] = OrderedDict()
        self._byte_count = 0
        self._pin_deadlines: dict[ObjectPointer, float] = {}
        self._reading: set[ObjectPointer] = set()
        self._failures: dict[ObjectPointer, tuple[float, str]] = {}  # Each value holds the retry time and the error.
        self.requests: list[ReadPart | WritePart] = []

    def find_problem(self, pointer: ObjectPointer) -> str | None:
        """Return why the part cannot be read at present, or None."""
        if pointer in self._payloads:
            return None
        if self._locations.is_object_lost(pointer):
            return "no reachable receiver holds a copy"
        retry_time, error = self._failures.get(pointer, (self._clock.monotonic, ""))
        return error if self._clock.monotonic < retry_time else None

    def get_cached_payload(self, part: PackedPart) -> bytes | None:
        if part.payload is not None:
            return part.payload
        if (payload := self._payloads.get(part.pointer)) is not None:
            self._payloads.move_to_end(part.pointer)
        return payload

    def prefetch_parts(self, parts: Sequence[PackedPart], primaries: list[str]) -> None:
        with contextlib.suppress(PartMissError, UnavailableError):
            self.get_payloads(parts, primaries)

    def get_payloads(self, parts: Sequence[PackedPart], primaries: list[str]) -> list[bytes]:
        pointers = [part.pointer for part in parts if part.payload is None]
        missing_pointers = [pointer for pointer in pointers if pointer not in self._payloads]
        for pointer in missing_pointers:
            if problem := self.find_problem(pointer):
                raise UnavailableError(f"cannot read the packed records of this run: {problem}")
            if pointer not in self._reading:
                self._reading.add(pointer)
                self.requests.append(ReadPart(pointer, primaries))
        if missing_pointers:
            self._pin_deadlines.update(dict.fromkeys(pointers, self._clock.monotonic + PIN_SECONDS))
            raise PartMissError
        for pointer in pointers:
            self._payloads.move_to_end(pointer)
            self._pin_deadlines.pop(pointer, None)
        return [part.payload or self._payloads[part.pointer] for part in parts]

    def store_payload(self, pointer: ObjectPointer, payload: bytes) -> None:
        self._reading.discard(pointer)
        self._failures.pop(pointer, None)
        self._byte_count += len(payload) - len(self._payloads.pop(pointer, b""))
        now = self._clock.monotonic
        self._pin_deadlines = {pinned: deadline for pinned, deadline in self._pin_deadlines.items() if deadline > now}
        while self._byte_count > CACHE_SIZE:
            oldest = next((cached for cached in self._payloads if cached not in self._pin_deadlines), None)
            if oldest is None:
                break
            self._byte_count -= len(self._payloads.pop(oldest))
        self._payloads[pointer] = payload

    def forget_parts(self, parts: PartIndex) -> None:
        for part, _ in parts.entries:
            self._byte_count -= len(self._payloads.pop(part.pointer, b""))
            self._failures.pop(part.pointer, None)

    def record_failure(self, pointer: ObjectPointer, error: str) -> None:
        self._reading.discard(pointer)
        self._failures[pointer] = (self._clock.monotonic + READ_RETRY_DELAY, error)
