"""Synchronization for a caller's thread, on which a signal handler can raise an exception at any step.

`threading.Condition`, and so `Event` and `Future`, acquires and releases its lock in Python code. A `KeyboardInterrupt`
there leaves the lock held, which blocks the thread that sets the result, or releases it twice, a `RuntimeError`.
"""

import _thread
import contextlib
import math
import sys
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future
from typing import TypeVar

_Value = TypeVar("_Value")
SIGNAL_CHECK_INTERVAL = 0.2


class Waiter:
    """A semaphore that one thread waits on, and that a signal handler or `KeyboardInterrupt` cannot block."""

    def __init__(self) -> None:
        self._notifications: list[None] = []
        self._lock = threading.Lock()  # `notify` releases it.
        self._lock.acquire()

    def notify(self) -> None:
        self._notifications.append(None)
        with contextlib.suppress(RuntimeError):  # An earlier call has released it.
            self._lock.release()

    def wait_for_notification(self, deadline: float = math.inf) -> bool:
        """Consume one notification, or return False at `deadline`.

        Each `acquire` is short, because a signal that arrives just before it blocks, or on another thread, is handled
        only when it returns.
        """
        while not self._notifications:
            timeout = min(deadline - time.monotonic(), SIGNAL_CHECK_INTERVAL)
            if timeout <= 0:
                return False
            self._lock.acquire(timeout=timeout)
        self._notifications.pop()
        return True


class _FutureLock(_thread.RLock):  # type: ignore[misc]
    """The condition of a `Future`, without `wait`. Its `__enter__` and `__exit__` are C functions."""

    def __init__(self) -> None:
        self.waiters: set[Waiter] = set()

    def notify_all(self) -> None:
        for waiter in self.waiters.copy():
            waiter.notify()


class InterruptSafeFuture(Future[_Value]):
    """Use `wait_for_any` instead of `concurrent.futures.wait`, which waits on an `Event`."""

    def __init__(self) -> None:
        super().__init__()
        lock = _FutureLock()
        self._condition = lock  # type: ignore[assignment]
        self.waiters = lock.waiters

    def result(self, timeout: float | None = None) -> _Value:
        self._wait_until_done(timeout)
        try:
            return super().result()
        finally:
            del self  # The traceback of the future's exception would form a reference cycle.

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._wait_until_done(timeout)
        return super().exception()

    def _wait_until_done(self, timeout: float | None) -> None:
        if not wait_for_any([self], math.inf if timeout is None else timeout):
            raise TimeoutError


def wait_for_any(futures: Collection[InterruptSafeFuture[_Value]], timeout: float) -> set[InterruptSafeFuture[_Value]]:
    """Return those of `futures` that are done, as soon as one is, or an empty set after `timeout` seconds."""
    waiter = Waiter()
    try:
        for future in futures:
            future.waiters.add(waiter)
        if not any(map(Future.done, futures)):
            waiter.wait_for_notification(time.monotonic() + timeout)
    finally:
        for future in futures:
            future.waiters.discard(waiter)
    return {future for future in futures if future.done()}


def start_thread(thread: threading.Thread) -> None:
    """`Thread.start` waits on an `Event`. Raise an interrupt of that wait, not the `RuntimeError` that it causes."""
    outer_error = sys.exception()
    try:
        thread.start()
    except RuntimeError as error:
        if error.__context__ is None or error.__context__ is outer_error:
            raise
        raise error.__context__ from None
