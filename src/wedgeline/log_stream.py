"""A text stream that a blocked or closed log can neither stall nor fail.

A stopped terminal, a full pipe and a hung file system all block `write`, and `O_NONBLOCK` does not apply to a file.
Only a thread of the stream therefore writes to the descriptor.

Rules:
- A caller waits for its text to be written, so that SIGKILL loses no record of a working log.
- It waits at most `write_timeout`. After one such timeout nobody waits until the queue has been empty again, and for at
  least `WAIT_PAUSE_FACTOR` timeouts, so a log that blocks again and again costs a small share of the time.
- Text that exceeds `MAX_QUEUED_BYTES`, or whose write fails, is dropped and counted. The count is written when the log
  works again.
- The output of a child process gets half of the queue. It waits for space, unless the log is blocked.
"""

import io
import os
import select
import threading
import time
from collections import deque
from collections.abc import Callable

DEFAULT_WRITE_TIMEOUT = 0.1
WAIT_PAUSE_FACTOR = 20
MAX_QUEUED_BYTES = 8 << 20
BLOCKED_SECONDS = 1.0  # A write of one line that takes longer shows a blocked log.


class LogStream(io.TextIOBase):
    """Thread-safe. `describe_loss` returns the line that reports a count of dropped bytes."""

    encoding = "utf-8"

    def __init__(self, descriptor: int, describe_loss: Callable[[int], str], write_timeout: float) -> None:
        self._descriptor = descriptor
        self._describe_loss = describe_loss
        self._write_timeout = write_timeout
        self._condition = threading.Condition()  # Its lock is reentrant, so a signal handler may log.
        self._queue: deque[bytes] = deque()  # The queue includes the item that is being written.
        self._accepted_bytes = self._finished_bytes = self._dropped_bytes = 0
        self._progress_time = 0.0  # The current write began at this time.
        self._is_lagging = False
        self._wait_resume_time = 0.0
        self._is_at_line_start = True
        threading.Thread(target=self._write_queue, name="log writer", daemon=True).start()

    def fileno(self) -> int:
        return self._descriptor

    def writable(self) -> bool:
        return True

    def write(self, text: str) -> int:
        with self._condition:
            self._add_data(text.encode(errors="backslashreplace"), MAX_QUEUED_BYTES)
            may_wait = not self._is_lagging and time.monotonic() >= self._wait_resume_time
            if may_wait and not self.wait_until_written(self._write_timeout):
                self._is_lagging = True
                self._wait_resume_time = time.monotonic() + WAIT_PAUSE_FACTOR * self._write_timeout
        return len(text)

    def write_child_output(self, line: bytes) -> None:
        limit = MAX_QUEUED_BYTES // 2
        with self._condition:
            while self._queue and self._accepted_bytes - self._finished_bytes + len(line) > limit:
                if (timeout := self._progress_time + BLOCKED_SECONDS - time.monotonic()) <= 0:
                    break
                self._condition.wait(timeout)
            self._add_data(line, limit)

    def wait_until_written(self, timeout: float) -> bool:
        """Return whether the text that is queued now was written or dropped within `timeout`."""
        with self._condition:
            position = self._accepted_bytes
            return self._condition.wait_for(lambda: self._finished_bytes >= position, timeout)

    def _add_data(self, data: bytes, limit: int) -> None:
        if self._queue and self._accepted_bytes - self._finished_bytes + len(data) > limit:
            self._dropped_bytes += len(data)
        elif data:
            if not self._queue:
                self._progress_time = time.monotonic()
            self._queue.append(data)
            self._accepted_bytes += len(data)
            self._condition.notify_all()

    def _write_queue(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._queue)
                data = self._queue[0]
            unwritten_bytes = self._write_data(data)
            if not unwritten_bytes and self._is_at_line_start and len(self._queue) == 1:
                self._report_loss()
            with self._condition:
                self._queue.popleft()
                self._finished_bytes += len(data)
                self._dropped_bytes += unwritten_bytes
                self._progress_time = time.monotonic()
                self._is_lagging &= bool(self._queue)
                self._condition.notify_all()

    def _report_loss(self) -> None:
        if (byte_count := self._dropped_bytes) and not self._write_data(
            f"{self._describe_loss(byte_count)}\n".encode()
        ):
            with self._condition:
                self._dropped_bytes -= byte_count

    def _write_data(self, data: bytes) -> int:
        """Return the count of bytes that could not be written."""
        while data:
            try:
                size = os.write(self._descriptor, data)
            except BlockingIOError:  # Another process that shares the descriptor has set O_NONBLOCK.
                select.select([], [self._descriptor], [])
                continue
            except OSError:
                break
            self._is_at_line_start = data[:size].endswith(b"\n")
            data = data[size:]
        return len(data)
