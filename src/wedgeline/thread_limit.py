"""Recognizes the error of a thread that cannot start. Python gives it no type of its own."""

import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator

RETRY_DELAY = 1.0
THREAD_LIMIT_REASON = (
    "cannot start a thread or a process, because a limit is reached; raise `ulimit -u` or the `TasksMax` of the "
    "service or job, or end other processes of this user, or free memory"
)

logger = logging.getLogger(__name__)


def is_thread_limit_error(error: BaseException) -> bool:
    return isinstance(error, RuntimeError) and str(error) == "can't start new thread"


@contextlib.contextmanager
def explain_failed_fork() -> Iterator[None]:
    """The kernel reports the limit as "Resource temporarily unavailable"."""
    try:
        yield
    except BlockingIOError as error:
        raise OSError(error.errno, THREAD_LIMIT_REASON) from None


async def retry_at_thread_limit(run_task: Callable[[], Awaitable[object]]) -> None:
    """Start `run_task` again each time that it fails to start a thread."""
    import asyncio  # Every command imports this module, and few need asyncio.

    while True:
        try:
            await run_task()
            return
        except RuntimeError as error:
            if not is_thread_limit_error(error):
                raise
        logger.warning("a periodic check is delayed", extra={"error": THREAD_LIMIT_REASON})
        await asyncio.sleep(RETRY_DELAY)
