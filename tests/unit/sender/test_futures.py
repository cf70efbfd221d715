import asyncio
import contextlib
import itertools
import signal
import sys
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, as_completed, wait

import pytest

from tests.support import wait_until
from wedgeline.errors import FrameRefusedError
from wedgeline.rpc.futures import SIGNAL_CHECK_INTERVAL
from wedgeline.sender.futures import BatchOutcome, FrameFuture, FutureList


def create_futures(count):
    outcome = BatchOutcome()
    return outcome, [FrameFuture(outcome, index) for index in range(count)]


def resolve_later(outcome, indexes=None, error=None):
    threading.Timer(0.05, outcome.resolve_frames, (indexes, error)).start()


def test_resolving_one_future_does_not_wake_another():
    outcome, (first, second) = create_futures(2)
    resolve_later(outcome, [0])
    with pytest.raises(TimeoutError):
        second.result(0.2)
    assert (first.result(60), first.done(), second.done(), second.cancel()) == (None, True, False, False)


def test_standard_waiting_functions_work():
    outcome, futures = create_futures(4)
    resolve_later(outcome, [0], FrameRefusedError("full"))
    assert wait(futures, 60, FIRST_EXCEPTION).done == {futures[0]}
    with pytest.raises(FrameRefusedError, match="full"):
        futures[0].result()
    resolve_later(outcome, [1, 2, 3])
    assert set(as_completed(futures, 60)) == set(futures)


def test_callbacks_run_once_before_or_after_resolution():
    outcome, (future, _) = create_futures(2)
    calls = []
    future.add_done_callback(lambda _: 1 / 0)
    future.add_done_callback(calls.append)
    outcome.resolve_frames(None, None)
    future.add_done_callback(calls.append)
    assert calls == [future, future]


def test_future_can_be_awaited():
    async def await_future():
        outcome, (future,) = create_futures(1)
        resolve_later(outcome)
        return await asyncio.wrap_future(future)

    assert asyncio.run(await_future()) is None


def test_standard_waiting_functions_see_an_earlier_outcome():
    outcome, futures = create_futures(2)
    outcome.resolve_frames(None, FrameRefusedError("full"))
    assert wait(futures, 0).done == set(futures)
    assert "FrameRefusedError" in repr(futures[0])
    assert futures[0].exception() is futures[0].exception() is not futures[1].exception()


def test_future_list_behaves_as_a_list():
    _, (first, second, third) = create_futures(3)
    futures = FutureList()
    futures.parts += [iter([first]), [second]]
    assert futures == [first, second]
    assert [third] + futures[1:] + futures[:1] == [third, second, first]  # noqa: RUF005
    futures.append(third)
    assert (len(futures), futures[-1]) == (3, third)


def test_acknowledgment_while_wait_locks_the_futures_of_a_batch_does_not_deadlock():
    """`wait` holds the condition of the first future while it initializes the second."""
    outcome = BatchOutcome()
    resolver = threading.Thread(target=outcome.resolve_frames, args=(None, None), daemon=True)

    class RacingFuture(FrameFuture):
        def __getattr__(self, name):
            if outcome.initialized_futures and not outcome.is_resolved:
                resolver.start()
                wait_until(lambda: outcome.is_resolved)
            return super().__getattr__(name)

    futures, results = [RacingFuture(outcome, index) for index in range(2)], []
    waiter = threading.Thread(target=lambda: results.append(wait(futures)), daemon=True)
    waiter.start()
    waiter.join(20)
    assert results == [(set(futures), set())]


@pytest.mark.timeout(60)
def test_timeout_that_expires_as_the_wait_starts_is_not_infinite():
    future = FrameFuture(BatchOutcome(), 0)
    for index in range(100_000):
        with pytest.raises(TimeoutError):
            future.result(index % 5000 / 1e9)


@pytest.mark.timeout(60)
def test_timeout_expires_after_a_slow_signal_handler():
    future = FrameFuture(BatchOutcome(), 0)
    timer = threading.Timer(0.3, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1))
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: time.sleep(2 * SIGNAL_CHECK_INTERVAL))
    try:
        timer.start()
        with pytest.raises(TimeoutError):
            future.result(2)
    finally:
        timer.join()
        signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.parametrize(
    "call",
    [
        lambda futures: wait(futures, 0.001),
        lambda futures: next(as_completed(futures, 0.001)),
        lambda futures: futures[0].result(0.001),
        lambda futures: futures[0].add_done_callback(id),
    ],
    ids=["wait", "as_completed", "result", "add_done_callback"],
)
def test_resolver_is_not_blocked_by_a_signal_handler_at_any_step_of_a_call(call):
    """The profile function stands for a handler that calls `close`, which waits for the resolving thread."""

    def run_handler(*_):
        nonlocal remaining_count
        remaining_count -= 1
        if not remaining_count:
            resolver.start()
            resolver.join(20)
            blocked_steps.extend([step] * resolver.is_alive())

    blocked_steps = []
    for step in itertools.count(1):
        (outcome, futures), remaining_count, callback_calls = create_futures(2), step, []
        futures[1].add_done_callback(callback_calls.append)
        resolver = threading.Thread(target=outcome.resolve_frames, args=(None, None), daemon=True)
        with contextlib.suppress(TimeoutError):
            try:
                sys.setprofile(run_handler)
                call(futures)
            finally:
                sys.setprofile(None)
        assert blocked_steps == []
        if remaining_count > 0:
            break
        assert (wait(futures, 0).done, callback_calls, len(outcome.callbacks)) == (set(futures), [futures[1]], 0)
    assert step > 5


def test_lock_that_an_interrupted_wait_has_left_held_does_not_block_the_resolver():
    outcome, (future,) = create_futures(1)
    future._condition.acquire()
    resolver = threading.Thread(target=outcome.resolve_frames, args=(None, None), daemon=True)
    resolver.start()
    resolver.join(20)
    is_blocked = resolver.is_alive()
    future._condition.release()
    assert not is_blocked
