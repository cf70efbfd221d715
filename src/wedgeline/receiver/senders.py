"""Which sender sessions a receiver has heard from, and how much disk space their batches take."""

import threading

from wedgeline.protocol import data
from wedgeline.storage import layout

MAX_SESSION_COUNT = 16_384
MAX_FRAME_SET_COUNT = 256


class SenderActivity:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._session_ids: dict[int, None] = {}  # The least recently heard session is first.
        # This maps a frame set id to a frame count and the overhead bytes of those frames. The least recently written
        # frame set is first.
        self._entry_overheads: dict[int, tuple[int, int]] = {}

    def record_message(self, message: data.WriteBatch | data.Heartbeat) -> None:
        if message.load is None:
            return
        session_id = message.series.origin if isinstance(message, data.WriteBatch) else message.session_id
        with self._lock:
            self._session_ids[session_id] = self._session_ids.pop(session_id, None)
            if len(self._session_ids) > MAX_SESSION_COUNT:
                del self._session_ids[next(iter(self._session_ids))]

    def record_entry(self, frame_set_id: int, table: bytes, frame_count: int, payload_size: int) -> None:
        overhead = layout.get_entry_size(frame_count, payload_size) + layout.get_extent_index_size(table) - payload_size
        with self._lock:
            total_count, total_overhead = self._entry_overheads.pop(frame_set_id, (0, 0))
            self._entry_overheads[frame_set_id] = (total_count + frame_count, total_overhead + overhead)
            if len(self._entry_overheads) > MAX_FRAME_SET_COUNT:
                del self._entry_overheads[next(iter(self._entry_overheads))]

    def get_entry_overheads(self) -> dict[int, tuple[int, int]]:
        with self._lock:
            return self._entry_overheads.copy()

    def take_session_ids(self) -> list[int]:
        """Return the sessions that have sent a batch or a heartbeat since the last call."""
        with self._lock:
            session_ids, self._session_ids = self._session_ids, {}
        return list(session_ids)
