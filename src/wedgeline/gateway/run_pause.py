"""Keeps the runs of a series paused while its tracker doubts their frames.

A reason that is known when a run is created goes into its metadata, and the registry creates the run paused, also if it
binds the grant by itself. A later reason is sent at once, even if the series is already saved. The writer awaits the
answer before it sends a further image, so no wedge with a doubtful frame is granted first. But frames must be saved
during an outage too, so it waits only once for each call. The client sends the call again as soon as it has a registry.
"""

import logging
import threading
from concurrent import futures

from wedgeline.client.run import Run
from wedgeline.protocol import control
from wedgeline.rpc.registry_waits import record_registry_wait

logger = logging.getLogger(__name__)

PAUSE_REASON_KEY = "initial_pause_reason"  # In the metadata of a run. `AcquisitionFacts` has the same name.


class RunPause:
    """Thread-safe. Only `wait_for_registry` blocks: the client repeats each call, in order, until it is answered."""

    def __init__(self) -> None:
        self.reason: str | None = None
        self._runs: list[Run] = []
        self._calls: list[futures.Future[control.Reply]] = []  # These calls pause a run, and nobody has awaited them.
        self._lock = threading.Lock()

    def set_reason(self, reason: str | None) -> None:
        """None resumes the runs that are still paused for the previous reason."""
        with self._lock:
            previous_reason, self.reason = self.reason, reason
            for run in self._runs:
                self._update_run(run, previous_reason)

    def add_run(self, run: Run, initial_reason: str | None) -> None:
        """`initial_reason` is the `reason` with which the caller has created `run`."""
        with self._lock:
            self._runs.append(run)
            self._update_run(run, initial_reason)

    def wait_for_registry(self, timeout: float) -> bool:
        """Return whether the registry has answered the new calls that pause a run, after at most `timeout` seconds."""
        with self._lock:
            calls, self._calls = self._calls, []
        if not calls:
            return True
        with record_registry_wait():
            return not futures.wait(calls, timeout).not_done

    def _update_run(self, run: Run, previous_reason: str | None) -> None:
        if self.reason != previous_reason:
            request = control.SetPaused(run.info.run_id, self.reason is not None, self.reason or previous_reason)
            call = run.registry.start_call(request)
            if request.is_paused:
                self._calls.append(call)
                logger.error(self.reason, extra={"event": "ambiguous_series", "run": run.name})
