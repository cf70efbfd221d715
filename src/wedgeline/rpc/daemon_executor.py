"""An executor that works for as long as the process lives.

`ThreadPoolExecutor` refuses every task once the main thread has ended, although other threads may still use a client.
"""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Any, TypeVar

from wedgeline.rpc.futures import InterruptSafeFuture, start_thread

_Value = TypeVar("_Value")


class DaemonExecutor(Executor):
    def __init__(self, max_thread_count: int, thread_name: str) -> None:
        self._unstarted_thread_count = max_thread_count
        self._idle_thread_count = 0
        self._thread_name = thread_name
        self._condition = threading.Condition(lock := threading.Lock())
        self._lock = lock  # Unlike the condition, it is entered in C, so `KeyboardInterrupt` cannot leave it held.
        self._tasks: deque[tuple[InterruptSafeFuture[Any], Callable[[], Any]]] = deque()
        self._is_shut_down = False

    def submit(
        self, function: Callable[..., _Value], /, *arguments: Any, **options: Any
    ) -> InterruptSafeFuture[_Value]:
        future: InterruptSafeFuture[_Value] = InterruptSafeFuture()
        with self._lock:
            if self._is_shut_down:
                raise RuntimeError("the executor is shut down")
            if len(self._tasks) >= self._idle_thread_count and self._unstarted_thread_count:
                start_thread(threading.Thread(target=self._run_tasks, name=self._thread_name, daemon=True))
                self._unstarted_thread_count -= 1
            self._tasks.append((future, partial(function, *arguments, **options)))
            self._condition.notify()
        return future

    def shutdown(self, wait: bool = False, *, cancel_futures: bool = False) -> None:
        """Never waits for a running task."""
        with self._lock:
            self._is_shut_down = True
            while cancel_futures and self._tasks:
                self._tasks.pop()[0].cancel()
            self._condition.notify_all()

    def _run_tasks(self) -> None:
        while self._run_next_task():
            pass

    def _run_next_task(self) -> bool:
        """Return False after the shutdown. An idle thread keeps no reference to its last task."""
        with self._lock:
            self._idle_thread_count += 1
            self._condition.wait_for(lambda: self._tasks or self._is_shut_down)
            self._idle_thread_count -= 1
            if not self._tasks:
                return False
            future, function = self._tasks.popleft()
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)
        return True
