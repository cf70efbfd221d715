"""Waits for the result of a run. It polls, so a waiting request holds neither a thread nor state in the registry."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

from wedgeline.api.backend import Backend, has_final_result
from wedgeline.errors import UnavailableError, WedgelineError
from wedgeline.protocol.limits import validate_name
from wedgeline.protocol.status import RunStatus

MIN_POLL_INTERVAL, MAX_POLL_INTERVAL = 0.02, 0.25
POLL_INTERVAL_SHARE = 0.02  # Within those limits, the interval is this share of the time that has passed.
# In an outage, each poll blocks a thread. The other calls have their own threads, so no `PUT` queues behind the polls.
_POLL_EXECUTOR = ThreadPoolExecutor(40, "wedgeline-wait")


class WaitTimeoutError(WedgelineError):
    """The run did not get its result within the `wait` of the request."""


def _is_wholly_processed(status: RunStatus) -> bool:
    """An exclusion lets a run complete, but a scan asks whether every selected frame was saved and processed."""
    has_exclusions = status.excluded_frame_count > status.non_hit_frame_count
    return status.is_complete and not (has_exclusions or status.missing_frame_count or status.late_frame_count)


async def wait_for_result(
    backend: Backend, name: str, timeout: float, is_disconnected: Callable[[], Awaitable[bool]]
) -> RunStatus:
    """Return the status once `has_final_result`. The wait goes on while the registry or the gateway is down."""
    validate_name("run name", name)
    start_time = time.monotonic()
    while True:
        try:
            status = await asyncio.get_running_loop().run_in_executor(_POLL_EXECUTOR, backend.find_run_status, name)
            if status and has_final_result(status):
                status.is_complete = all(map(_is_wholly_processed, [status, *status.stage_statuses]))
                return status
            cause = status.summary if status else "its series has not started, or the registry has yet to create it"
        except UnavailableError as error:
            cause = str(error)
        if backend.is_stopping:
            raise UnavailableError("the API is stopping; repeat the request when it has restarted")
        if (seconds := time.monotonic() - start_time) >= timeout or await is_disconnected():
            raise WaitTimeoutError(f"run {name} has no final result after {timeout:g} s: {cause}")
        await asyncio.sleep(min(max(seconds * POLL_INTERVAL_SHARE, MIN_POLL_INTERVAL), MAX_POLL_INTERVAL))
