"""A flag that wakes one background thread.

`threading.Event` takes its lock in Python code. A `KeyboardInterrupt` there leaves the lock held, and the next `set`
blocks for ever. Here each operation is one call into C.
"""

import contextlib
import threading


class Wakeup:
    def __init__(self) -> None:
        self._lock = threading.Lock()  # Held while the flag is clear.
        self._lock.acquire()

    def set_flag(self) -> None:
        if self._lock.locked():
            with contextlib.suppress(RuntimeError):  # Another thread has just set it.
                self._lock.release()

    def take_flag(self, timeout: float = -1) -> bool:
        """Wait until the flag is set, and clear it. Return False after `timeout`, if that is not negative."""
        return self._lock.acquire(timeout=timeout)
