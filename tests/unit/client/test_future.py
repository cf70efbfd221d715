import asyncio
import threading
from concurrent.futures import FIRST_EXCEPTION, as_completed, wait

import pytest

from wedgeline.client.future import FrameFuture, resolve_futures
from wedgeline.errors import FrameRefusedError


def resolve_later(futures, error=None):
    threading.Timer(0.05, resolve_futures, (futures, error)).start()


def test_resolving_one_future_does_not_wake_another():
    first, second = FrameFuture(), FrameFuture()
    resolve_later([first])
    with pytest.raises(TimeoutError):
        second.result(0.2)
    assert (first.result(60), first.done(), second.done(), second.cancel()) == (None, True, False, False)


def test_standard_waiting_functions_work():
    futures = [FrameFuture() for _ in range(4)]
    resolve_later(futures[:1], FrameRefusedError("full"))
    assert wait(futures, 60, FIRST_EXCEPTION).done == {futures[0]}
    with pytest.raises(FrameRefusedError, match="full"):
        futures[0].result()
    resolve_later(futures[1:])
    assert set(as_completed(futures, 60)) == set(futures)


def test_callbacks_run_once_before_or_after_resolution():
    future, other, calls = FrameFuture(), FrameFuture(), []
    future.add_done_callback(lambda _: 1 / 0)
    future.add_done_callback(calls.append)
    resolve_futures([future, other], None)
    future.add_done_callback(calls.append)
    assert calls == [future, future]


def test_future_can_be_awaited():
    async def await_future():
        resolve_later([future := FrameFuture()])
        return await asyncio.wrap_future(future)

    assert asyncio.run(await_future()) is None
