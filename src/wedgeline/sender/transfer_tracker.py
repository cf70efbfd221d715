"""Tells whether the oldest unanswered batch of one receiver still waits for this host or its link.

A receiver cannot answer a batch that has not reached it, so that time is no silence of the receiver. Only the oldest
batch counts, because the kernel of a hung receiver also acknowledges later messages, until its window is full.
"""

from collections import deque
from typing import NamedTuple

from wedgeline.transport.send_progress import SendProgress


class _SentBatch(NamedTuple):
    batch_id: int
    stream_index: int
    start_offset: int  # The offsets count the bytes of the stream's connection.
    end_offset: int


class TransferTracker:
    def __init__(self) -> None:
        self._written_bytes: dict[int, int] = {}  # This is keyed by the index of each connected stream.
        self._batches: deque[_SentBatch] = deque()  # These are unanswered, oldest first.
        self._polled_batch: _SentBatch | None = None
        self._polled_offset = 0

    @property
    def oldest_stream_index(self) -> int | None:
        """The stream of the oldest unanswered batch, if there is one."""
        return self._batches[0].stream_index if self._batches else None

    def add_stream(self, stream_index: int, progress: SendProgress) -> None:
        """The peer must have acknowledged every byte that was written to the connection so far."""
        self._written_bytes[stream_index] = progress.acknowledged_bytes

    def remove_stream(self, stream_index: int) -> None:
        self._batches = deque(batch for batch in self._batches if batch.stream_index != stream_index)

    def add_message(self, stream_index: int, size: int, batch_id: int | None) -> None:
        """`batch_id` is None for a message that gets no answer."""
        offset = self._written_bytes[stream_index]
        self._written_bytes[stream_index] = offset + size
        if batch_id is not None:
            self._batches.append(_SentBatch(batch_id, stream_index, offset, offset + size))

    def record_answer(self, stream_index: int, batch_id: int) -> None:
        for index, batch in enumerate(self._batches):
            if batch.batch_id == batch_id and batch.stream_index == stream_index:
                del self._batches[index]
                return

    def record_progress(self, progress: SendProgress) -> bool:
        """Return whether the oldest batch is in transit. `progress` is that of `oldest_stream_index`.

        The peer must have room for it, and must have acknowledged a further part of it, or all that the socket was
        given. Bytes that stay in the socket are no excuse, because this host may have no route to that peer.
        """
        batch, offset = self._batches[0], progress.acknowledged_bytes
        has_advanced = offset > (self._polled_offset if batch is self._polled_batch else batch.start_offset)
        self._polled_batch, self._polled_offset = batch, offset
        return offset < batch.end_offset and progress.has_window and (has_advanced or not progress.has_queued_bytes)
