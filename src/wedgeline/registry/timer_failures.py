"""Limits the effect of an exception in a periodic task: a timer, or a step of one receiver's synchronization.

The task may have made half of a change, so the machine is discarded and loaded again. The new one has the same state,
and would fail in the same way, as would that of each standby. The task is therefore suspended for a growing time, in
which every other task and call proceeds, and the cluster's health is critical. These records outlive the machine.
"""

from collections.abc import Callable
from typing import NamedTuple, TypeVar

from wedgeline.backoff import compute_backoff
from wedgeline.protocol.status import Finding, Health

INITIAL_SUSPENSION_SECONDS = 30.0
MAX_SUSPENSION_SECONDS = 600.0

_Result = TypeVar("_Result")


class TimerFailure(NamedTuple):
    error_text: str
    failure_count: int
    retry_time: float


class TimerFailures:
    def __init__(self) -> None:
        # A failure is kept under the name of its task until that task has succeeded.
        self._failures: dict[str, TimerFailure] = {}

    def run_task(
        self, name: str, task: Callable[[], _Result], now: float, refusals: tuple[type[Exception], ...] = ()
    ) -> _Result | None:
        """Return the result of `task`, or None if it is suspended. Any exception but `refusals` suspends it."""
        previous = self._failures.get(name)
        if previous and now < previous.retry_time:
            return None
        try:
            result = task()
        except refusals:
            raise
        except Exception as error:
            count = previous.failure_count + 1 if previous else 1
            seconds = compute_backoff(count, INITIAL_SUSPENSION_SECONDS, MAX_SUSPENSION_SECONDS)
            self._failures[name] = TimerFailure(f"{error!r:.200}", count, now + seconds)
            raise
        if previous:
            del self._failures[name]
        return result

    def list_findings(self) -> list[Finding]:
        return [
            Finding(
                Health.CRITICAL,
                "Registry task failing",
                f"{name} is suspended after {failure.error_text}; the coordinator's log has the traceback",
            )
            for name, failure in self._failures.items()
        ]
