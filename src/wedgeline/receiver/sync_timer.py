"""When a receiver sends its next `SyncReceiver`."""

import threading
import time
from collections.abc import Callable, Iterable

from wedgeline.protocol.control import Copy, ReceiverDirective
from wedgeline.protocol.pacing import MIN_SYNC_INTERVAL


class SyncTimer:
    """Any thread may call `record_task_end`. Only the thread that syncs calls the other methods."""

    def __init__(self) -> None:
        self._interval = MIN_SYNC_INTERVAL
        self._copy_task_ids: set[int] = set()  # No message has reported the end of these `Copy` tasks.
        self._sync_requested = threading.Event()

    def start_message(self) -> None:
        """Call before the report of the tasks is taken, so that a task which ends later requests another message."""
        self._sync_requested.clear()

    def apply_directive(self, directive: ReceiverDirective, reported_task_ids: Iterable[int]) -> None:
        """Call before the tasks of `directive` start. Its request has listed `reported_task_ids` as running."""
        self._interval = directive.sync_interval
        new_task_ids = {task.task_id for task in directive.tasks if isinstance(task, Copy)}
        self._copy_task_ids = self._copy_task_ids.intersection(reported_task_ids) | new_task_ids

    def record_task_end(self) -> None:
        """Repair waits for the next `Copy`. The end of a `Verify` can wait if the coordinator has slowed the syncs."""
        if self._copy_task_ids or self._interval <= MIN_SYNC_INTERVAL:
            self._sync_requested.set()

    def wait_for_interval(self, elapsed_seconds: float, has_lost_copies: Callable[[], bool]) -> bool:
        """Return True once the rest of the interval has passed, or False if the next message is due sooner."""
        deadline = time.monotonic() + self._interval - elapsed_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            if self._sync_requested.wait(min(remaining_seconds, MIN_SYNC_INTERVAL)) or has_lost_copies():
                return False
        return True
