"""A `Future` that is cheap enough to create 100,000 times a second.

The standard one owns a `Condition` and two lists: ten objects for the garbage collector, and a notification each.
These share one condition and are resolved in bulk. `concurrent.futures.wait` and `as_completed` work on them, through
the attributes `_condition`, `_state` and `_waiters`.
"""

import functools
import logging
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from concurrent.futures._base import FINISHED, RUNNING
from typing import Any

from wedgeline.errors import WedgelineError

logger = logging.getLogger(__name__)

_LOCK = threading.RLock()


class FrameFuture(Future[None]):
    """Resolved at the acknowledgment of one frame. It cannot be cancelled."""

    wait_start_times: dict[int, float] = {}  # By thread id. A sender replaces it with one dict for all its futures.
    _condition = threading.Condition(_LOCK)
    _state = RUNNING
    _result = None
    _exception: BaseException | None = None
    _has_waiters = False
    _done_callbacks: tuple[Callable[[Future[None]], object], ...] = ()

    __init__ = object.__init__

    @functools.cached_property
    def _waiters(self) -> list[Any]:  # type: ignore[override]
        self._has_waiters = True
        return []

    def add_done_callback(self, fn: Callable[[Future[None]], object]) -> None:
        with _LOCK:
            if self._state is RUNNING:
                self._done_callbacks += (fn,)
                return
        super().add_done_callback(fn)

    def result(self, timeout: float | None = None) -> None:
        self.wait_until_done(time.monotonic(), timeout)
        return super().result(0)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self.wait_until_done(time.monotonic(), timeout)
        return self._exception

    def wait_until_done(self, start_time: float, timeout: float | None = None) -> None:
        """`start_time` is when the caller began to wait, for this future or an earlier one."""
        if self._state != FINISHED:
            try:
                self.wait_start_times[threading.get_ident()] = start_time
                with _LOCK:
                    if not self._condition.wait_for(lambda: self._state == FINISHED, timeout):
                        raise TimeoutError
            finally:
                self.wait_start_times.pop(threading.get_ident(), None)


def resolve_futures(futures: Sequence[FrameFuture], error: WedgelineError | None) -> None:
    with _LOCK:
        futures = [future for future in futures if future._state is RUNNING]  # An aborting sender may repeat one.
        for future in futures:
            if error is not None:
                future._exception = type(error)(*error.args)  # A shared instance would accumulate tracebacks.
            future._state = FINISHED
            if future._has_waiters:
                for waiter in future._waiters:
                    (waiter.add_result if error is None else waiter.add_exception)(future)
        FrameFuture._condition.notify_all()
    for future in futures:
        for callback in future._done_callbacks:
            try:
                callback(future)
            except BaseException:  # `SystemExit` too: it would end this thread, on which every other frame depends.
                logger.exception("the callback of a frame's future raised")
