"""The outcome of a batch, and the futures of its frames, which are views of it.

A standard `Future` owns a condition and two lists, and costs several microseconds. A `FrameFuture` answers its public
methods from the shared outcome. It initializes its base class only when something needs that state, as
`concurrent.futures.wait` and `as_completed` do, and is then completed with `set_result` or `set_exception`.

`wait` and `as_completed` hold the conditions of earlier futures while they initialize a later one, which takes the lock
of its outcome. The holder of that lock must therefore never take a condition that another thread can reach.

A thread waits on a `Waiter`, never on a `threading.Event`: that takes its lock in Python code, where a
`KeyboardInterrupt` leaves the lock held. `SimpleQueue.get` ignores a timeout that expires inside a signal handler.
"""

import itertools
import logging
import math
import threading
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


def _complete_future(future: Future[None], error: WedgelineError | None) -> None:
    if error:
        future.set_exception(error)
    else:
        future.set_result(None)


class BatchOutcome:
    """One outcome for all frames, unless the batch was split: then `partial_errors` has each frame's, by index."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.is_resolved = False
        self.error: WedgelineError | None = None
        self.partial_errors: dict[int, WedgelineError | None] = {}
        self.waiters: set[Waiter] = set()
        self.initialized_futures: list[FrameFuture] = []
        self.callbacks: list[tuple[FrameFuture, DoneCallback]] = []

    def resolve_frames(self, indexes: Sequence[int] | None, error: WedgelineError | None) -> None:
        """Resolve the frames at `indexes`, or all if that is None, and run their callbacks."""
        with self.lock:
            if indexes is None:
                self.error = error
                self.is_resolved = True
                callbacks, self.callbacks = self.callbacks, []
            else:
                self.partial_errors.update(dict.fromkeys(indexes, error))
                callbacks = [entry for entry in self.callbacks if entry[0].done()]
                self.callbacks = [entry for entry in self.callbacks if not entry[0].done()]
            done_futures = [future for future in self.initialized_futures if future.done()]
            self.initialized_futures = [future for future in self.initialized_futures if not future.done()]
            waiters, self.waiters = self.waiters, set()
        for future in done_futures:
            _complete_future(future, future.exception())
        for waiter in waiters:
            waiter.notify()
        for future, callback in callbacks:
            try:
                callback(future)
            except BaseException:  # `SystemExit` too: it would end this thread, on which every other frame depends.
                logger.exception("the callback of a frame's future raised")


class FrameFuture(Future[None]):
    """Resolved at the acknowledgment of one frame. It cannot be cancelled."""

    _is_base_initialized = False

    def __init__(self, outcome: BatchOutcome, index: int) -> None:
        self._outcome = outcome
        self._index = index

    def __getattr__(self, name: str) -> Any:
        with object.__getattribute__(self, "_outcome").lock:
            if not self._is_base_initialized:
                base: Future[None] = Future()
                base.set_running_or_notify_cancel()
                if is_done := self.done():
                    _complete_future(base, self.exception())
                vars(self).update(vars(base), _is_base_initialized=True)
                if not is_done:
                    self._outcome.initialized_futures.append(self)
        return object.__getattribute__(self, name)

    def cancel(self) -> bool:
        return False

    def cancelled(self) -> bool:
        return False

    def running(self) -> bool:
        return not self.done()

    def done(self) -> bool:
        return self._outcome.is_resolved or self._index in self._outcome.partial_errors

    def add_done_callback(self, fn: DoneCallback) -> None:
        outcome = self._outcome
        with outcome.lock:
            if not outcome.is_resolved and self._index not in outcome.partial_errors:
                outcome.callbacks.append((self, fn))
                return
        try:
            fn(self)
        except Exception:
            logger.exception("the callback of a frame's future raised")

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
        while True:
            with outcome.lock:
                outcome.waiters.discard(waiter)
                if self.done():
                    return
                if time.monotonic() >= deadline:
                    raise TimeoutError
                outcome.waiters.add(waiter)
            waiter.wait_for_notification(deadline)


class FutureList(UserList[Future[None]]):
    """The concatenation of `parts`, which are consumed when the list is first used."""

    def __init__(self, futures: Sequence[Future[None]] = ()) -> None:
        self.parts: list[Iterable[Future[None]]] = [list(futures)]

    def __iter__(self) -> Iterator[Future[None]]:
        return iter(self.data)  # The inherited method calls `__getitem__` for each future.

    @cached_property
    def data(self) -> list[Future[None]]:
        return list(itertools.chain.from_iterable(self.parts))
