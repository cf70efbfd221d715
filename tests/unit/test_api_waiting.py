"""The polls of `wait` block while the registry is down."""

import asyncio
import threading
from types import SimpleNamespace

from fastapi.concurrency import run_in_threadpool

from wedgeline.api.waiting import WaitTimeoutError, wait_for_result


def test_blocked_waits_do_not_delay_other_calls():
    is_registry_up = threading.Event()
    backend = SimpleNamespace(find_run_status=lambda _: is_registry_up.wait(60) and None, is_stopping=False)

    async def call_during_waits():
        waits = [asyncio.create_task(wait_for_result(backend, "run", 0, None)) for _ in range(150)]
        await asyncio.sleep(0)  # Each wait submits its first poll.
        done_count = await run_in_threadpool(lambda: sum(wait.done() for wait in waits))
        is_registry_up.set()
        return done_count, await asyncio.gather(*waits, return_exceptions=True)

    done_count, errors = asyncio.run(call_during_waits())
    assert done_count == 0 and {type(error) for error in errors} == {WaitTimeoutError}
