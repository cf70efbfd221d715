"""The outcome of a batch, and the futures of its frames, which are views of it.

A standard `Future` owns a condition and two lists, and costs several microseconds. A `FrameFuture` answers its public
methods from the shared outcome. It initializes its base class only when something needs that state, as
`concurrent.futures.wait` and `as_completed` do, and is then completed with `set_result` or `set_exception`.

The thread that resolves an outcome takes no lock of a future. A signal handler can interrupt the holder of such a lock
and then wait for that thread, as `close` does, and an exception that it raises inside `wait` leaves locks held. So an
outcome has no lock: the resolver stores the result and then reads the registrations, whereas a caller registers and
then reads the result, so at least one of the two sees the other. The locks of the base class belong to the standard
library, so a short-lived thread completes it. A caller that acquires its condition earlier completes it first.

A thread waits on a `Waiter`, never on a `threading.Event`: that takes its lock in Python code, where a
`KeyboardInterrupt` leaves the lock held. `SimpleQueue.get` ignores a timeout that expires inside a signal handler.
"""

import _thread
import itertools
import logging
import math
import time
from collections import UserList
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any

from wedgeline.errors import WedgelineError
from wedgeline.fork_safety import cached_property
from wedgeline.rpc.futures import Waiter as Waiter

logger = logging.getLogger(__name__)

DoneCallback = Callable[[Future[None]], object]


def _run_callback(callback: DoneCallback, future: Future[None], logged_type: type[BaseException]) -> None:
    try:
        callback(future)
    except logged_type:
        logger.exception("the callback of a frame's future raised")


def _complete_bases(futures: list["FrameFuture"]) -> None:
    for future in futures:
        future.complete_base()


class BatchOutcome:
    """One outcome for all frames, unless the batch was split: then `partial_errors` has each frame's, by index."""

    def __init__(self) -> None:
        self.is_resolved = False
        self.error: WedgelineError | None = None
        self.partial_errors: dict[int, WedgelineError | None] = {}
        self.waiters: set[Waiter] = set()
        self.initialized_futures: set[FrameFuture] = set()
        # Each entry has a key of its own. The thread that removes an entry runs its callback.
        self.callbacks: dict[object, tuple[FrameFuture, DoneCallback]] = {}

    def resolve_frames(self, indexes: Sequence[int] | None, error: WedgelineError | None) -> None:
        """Resolve the frames at `indexes`, or all if that is None, and run their callbacks."""
        if indexes is None:
            self.error = error
            self.is_resolved = True
        else:
            self.partial_errors.update(dict.fromkeys(indexes, error))
        for waiter in self.waiters.copy():
            waiter.notify()
        if done_futures := [future for future in self.initialized_futures.copy() if future.done()]:
            self.initialized_futures.difference_update(done_futures)
            try:
                _thread.start_new_thread(_complete_bases, (done_futures,))  # `Thread.start` would wait for it.
            except RuntimeError:  # The interpreter is exiting, or the process has its limit of threads.
                _complete_bases(done_futures)
        for key, (future, callback) in self.callbacks.copy().items():
            if future.done() and self.callbacks.pop(key, None) is not None:
                # `SystemExit` too would end this thread, on which every other frame depends.
                _run_callback(callback, future, BaseException)


class _BaseCondition(_thread.RLock):  # type: ignore[misc]
    """The condition of the base class of `future`. `wait` and `as_completed` acquire it before they read its state."""

    future: "FrameFuture"

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        self.future.complete_base()
        return bool(super().acquire(blocking, timeout))

    def notify_all(self) -> None:
        """No thread waits on it, because `FrameFuture` overrides `result` and `exception`."""


class FrameFuture(Future[None]):
    """Resolved at the acknowledgment of one frame. It cannot be cancelled."""

    _is_base_initialized = False

    def __init__(self, outcome: BatchOutcome, index: int) -> None:
        self._outcome = outcome
        self._index = index

    def __getattr__(self, name: str) -> Any:
        outcome = object.__getattribute__(self, "_outcome")
        if not self._is_base_initialized:
            base: Future[None] = Future()
            base.set_running_or_notify_cancel()
            condition = _BaseCondition()
            condition.future = self
            outcome.initialized_futures.add(self)
            for key, value in (vars(base) | {"_condition": condition}).items():
                vars(self).setdefault(key, value)  # Another thread may be here too.
            self._is_base_initialized = True
            if self.done():
                outcome.initialized_futures.discard(self)
                self.complete_base()
        return object.__getattribute__(self, name)

    def complete_base(self) -> None:
        """Give the base class the outcome, if there is one and it lacks it. That wakes `wait` and `as_completed`."""
        if not self.done():
            return
        with self._condition:
            if super().done():
                return
            if error := self.exception():
                self.set_exception(error)
            else:
                self.set_result(None)

    def cancel(self) -> bool:
        return False

    def cancelled(self) -> bool:
        return False

    def running(self) -> bool:
        return not self.done()

    def done(self) -> bool:
        return self._outcome.is_resolved or self._index in self._outcome.partial_errors

    def add_done_callback(self, fn: DoneCallback) -> None:
        callbacks, key = self._outcome.callbacks, object()
        if self.done():
            _run_callback(fn, self, Exception)
            return
        callbacks[key] = (self, fn)
        if self.done() and callbacks.pop(key, None) is not None:
            _run_callback(fn, self, Exception)

    def result(self, timeout: float | None = None) -> None:
        if error := self.exception(timeout):
            raise error

    def exception(self, timeout: float | None = None) -> WedgelineError | None:
        outcome = self._outcome
        if not outcome.is_resolved:
            self._wait_until_done(timeout)
        error = outcome.error if outcome.is_resolved else outcome.partial_errors[self._index]
        if error is None:
            return None
        # An instance that all frames share would accumulate their tracebacks.
        own_error: WedgelineError = self.__dict__.setdefault("_own_error", type(error)(*error.args))
        return own_error

    def _wait_until_done(self, timeout: float | None) -> None:
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        outcome, waiter = self._outcome, Waiter()
        try:
            outcome.waiters.add(waiter)
            while not self.done():
                if time.monotonic() >= deadline:
                    raise TimeoutError
                waiter.wait_for_notification(deadline)
        finally:
            outcome.waiters.discard(waiter)


class FutureList(UserList[Future[None]]):
    """The concatenation of `parts`, which are consumed when the list is first used."""

    def __init__(self, futures: Sequence[Future[None]] = ()) -> None:
        self.parts: list[Iterable[Future[None]]] = [list(futures)]

    def __iter__(self) -> Iterator[Future[None]]:
        return iter(self.data)  # The inherited method calls `__getitem__` for each future.

    @cached_property
    def data(self) -> list[Future[None]]:
        return list(itertools.chain.from_iterable(self.parts))
