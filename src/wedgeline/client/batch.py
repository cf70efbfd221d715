"""Frames that travel together."""

import threading

from wedgeline.client.future import FrameFuture
from wedgeline.protocol.records import Payload, Row, compute_checksum


class FrameBatch:
    """`duplicates` holds (index, future) for repeated sends of a frame in this batch."""

    __slots__ = (
        "_rows",
        "_rows_lock",
        "duplicates",
        "futures",
        "is_settled",
        "numbers",
        "payloads",
        "size",
        "stripe_index",
    )

    def __init__(self, stripe_index: int) -> None:
        self.stripe_index = stripe_index
        self.numbers: list[int] = []
        self.payloads: list[Payload] = []
        self.futures: list[FrameFuture] = []
        self.duplicates: list[tuple[int, FrameFuture]] = []
        self.size = 0
        self.is_settled = False  # Its outcome is decided, though its futures may not be resolved yet.
        self._rows: list[Row] = []
        self._rows_lock = threading.Lock()

    def add_frame(self, number: int, payload: Payload, future: FrameFuture) -> None:
        self.numbers.append(number)
        self.payloads.append(payload)
        self.futures.append(future)
        self.size += len(payload)

    def discard_partial_frame(self) -> None:
        """Undo an `add_frame` that was interrupted."""
        del self.numbers[len(self.futures) :], self.payloads[len(self.futures) :]
        self.size = sum(map(len, self.payloads))

    def get_rows(self) -> list[Row]:
        """Compute each checksum once, so that every copy names the same one even if a zero-copy payload changes."""
        with self._rows_lock:
            start = len(self._rows)
            payloads = self.payloads[start:]
            self._rows += zip(self.numbers[start:], map(len, payloads), map(compute_checksum, payloads), strict=True)
            return self._rows

    def get_row(self, number: int) -> Row:
        return self.get_rows()[self.numbers.index(number)]

    def list_futures(self) -> list[FrameFuture]:
        return self.futures + [future for _, future in self.duplicates]
