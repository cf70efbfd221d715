"""Threads that end when they are idle.

`ThreadPoolExecutor` keeps every thread that any burst has needed, and uses them in turn. On free-threaded Python each
has a heap of its own, of about 1 MB, so the memory of a receiver would follow its highest concurrency ever.
"""

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

IDLE_TIMEOUT = 10.0

_Value = TypeVar("_Value")
_Inbox = queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]]]


class ElasticExecutor:
    """Thread-safe. The caller limits how many calls run at a time."""

    def __init__(self, thread_name: str) -> None:
        self._thread_name = thread_name
        self._lock = threading.Lock()
        # The thread that became idle last is used first, so that those of a burst reach their timeout.
        self._idle_inboxes: dict[_Inbox, None] = {}

    def start_call(self, call: Callable[[], _Value]) -> Future[_Value]:
        with self._lock:
            inbox = self._idle_inboxes.popitem()[0] if self._idle_inboxes else None
        if inbox is None:
            inbox = queue.SimpleQueue()
            threading.Thread(target=self._run_thread, args=(inbox,), name=self._thread_name, daemon=True).start()
        future: Future[_Value] = Future()
        future.set_running_or_notify_cancel()
        inbox.put((future, call))
        return future

    def _run_thread(self, inbox: _Inbox) -> None:
        while self._run_next_call(inbox):
            pass

    def _run_next_call(self, inbox: _Inbox) -> bool:
        """Return False once the thread has timed out, and no call can reach it."""
        try:
            future, call = inbox.get(timeout=IDLE_TIMEOUT)
        except queue.Empty:
            with self._lock:
                is_idle = inbox in self._idle_inboxes
                self._idle_inboxes.pop(inbox, None)
            return not is_idle
        try:
            finish_call = partial(future.set_result, call())
        except BaseException as error:
            finish_call = partial(future.set_exception, error)
        with self._lock:  # This precedes the result, or the caller's next call would start another thread.
            self._idle_inboxes[inbox] = None
        finish_call()
        del future, finish_call  # The traceback of an error refers to this frame.
        return True
