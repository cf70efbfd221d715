"""A bounded cache of packed parts, which the receivers store. The coordinator does the reads and writes."""

from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass

from wedgeline.errors import UnavailableError
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry.clock import Clock
from wedgeline.registry.schema import PackedPart

CACHE_SIZE = 128 << 20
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


class PartMissError(Exception):
    """A part is being read. A handler raises this before it changes anything, and runs again after the read."""


class PartCache:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._payloads: OrderedDict[ObjectPointer, bytes] = OrderedDict()
        self._byte_count = 0
        self._reading: set[ObjectPointer] = set()
        self._failures: dict[ObjectPointer, tuple[float, str]] = {}  # Retry time and error.
        self.requests: list[ReadPart | WritePart] = []

    def get_payloads(self, parts: Sequence[PackedPart], primaries: list[str]) -> list[bytes]:
        missing_pointers = []
        for part in parts:
            if part.pointer in self._payloads:
                self._payloads.move_to_end(part.pointer)
            else:
                missing_pointers.append(part.pointer)
        for pointer in missing_pointers:
            retry_time, error = self._failures.get(pointer, (self._clock.monotonic, ""))
            if self._clock.monotonic < retry_time:
                raise UnavailableError(f"cannot read the packed records of this run: {error}")
            if pointer not in self._reading:
                self._reading.add(pointer)
                self.requests.append(ReadPart(pointer, primaries))
        if missing_pointers:
            raise PartMissError
        return [self._payloads[part.pointer] for part in parts]

    def store_payload(self, pointer: ObjectPointer, payload: bytes) -> None:
        self._reading.discard(pointer)
        self._failures.pop(pointer, None)
        self._byte_count += len(payload) - len(self._payloads.get(pointer, b""))
        self._payloads[pointer] = payload
        while self._byte_count > CACHE_SIZE and len(self._payloads) > 1:
            self._byte_count -= len(self._payloads.popitem(last=False)[1])

    def record_failure(self, pointer: ObjectPointer, error: str) -> None:
        self._reading.discard(pointer)
        self._failures[pointer] = (self._clock.monotonic + READ_RETRY_DELAY, error)
