"""Which sender sessions a receiver has heard from."""

import threading

from wedgeline.protocol import data

MAX_SESSION_COUNT = 16_384


class SenderActivity:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._session_ids: dict[int, None] = {}  # Least recent first.

    def record_message(self, message: data.WriteBatch | data.Heartbeat) -> None:
        if message.load is None:
            return
        session_id = message.series.origin if isinstance(message, data.WriteBatch) else message.session_id
        with self._lock:
            self._session_ids[session_id] = self._session_ids.pop(session_id, None)
            if len(self._session_ids) > MAX_SESSION_COUNT:
                del self._session_ids[next(iter(self._session_ids))]

    def take_session_ids(self) -> list[int]:
        """Return the sessions that have sent a batch or a heartbeat since the last call."""
        with self._lock:
            session_ids, self._session_ids = self._session_ids, {}
        return list(session_ids)
