"""Which sender sessions a receiver has heard from, and the load that they reported."""

import threading

from wedgeline.protocol import data

MAX_SESSION_COUNT = 16_384


class SenderActivity:
    """Thread-safe. Times are those of `time.monotonic`."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._reports: dict[int, tuple[float, data.SenderLoad]] = {}  # By session id, least recent first.

    def record_message(self, message: data.WriteBatch | data.Heartbeat, now: float) -> None:
        if message.load is None:
            return
        session_id = message.series.origin if isinstance(message, data.WriteBatch) else message.session_id
        with self._lock:
            self._reports.pop(session_id, None)
            self._reports[session_id] = now, message.load
            if len(self._reports) > MAX_SESSION_COUNT:
                del self._reports[next(iter(self._reports))]

    def get_loads(self, start_time: float) -> dict[int, data.SenderLoad]:
        """Return the latest load of each session that has sent a batch or a heartbeat since `start_time`."""
        loads = {}
        with self._lock:
            for session_id, (report_time, load) in reversed(self._reports.items()):
                if report_time < start_time:
                    break
                loads[session_id] = load
        return loads
