"""Finishes the runs that a killed gateway left open, if this gateway receives no message of their series.

A start message on every endpoint proves that the series has ended. Nothing shows that it stopped early, so the rest of
its armed count is a gap. Without that proof the frame count is uncertain, and the run still accepts images.
"""

import contextlib
import threading
from collections.abc import Callable

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RegistryResetError, RunNotFoundError, UnavailableError
from wedgeline.gateway.earlier_runs import list_gateway_runs, shares_endpoint
from wedgeline.gateway.runs import finish_run
from wedgeline.gateway.series import Finish, FrameCount
from wedgeline.gateway.settings import GatewaySettings

POLL_INTERVAL = 1.0
ABANDONED_FINISH = Finish(FrameCount.ARMED, "the gateway was down when the series ended")
SILENCE_FINISH = Finish(FrameCount.UNDECLARED, "no message of the series arrived after the gateway restarted")


class AbandonedRunFinisher(threading.Thread):
    """Waits for a new series or for `silence_timeout`. `is_in_use` tells whether a series may still write a run."""

    def __init__(self, client: Client, settings: GatewaySettings, is_in_use: Callable[[Run], bool]) -> None:
        super().__init__(name="wedgeline-abandoned-runs", daemon=True)
        self._client, self._settings, self._is_in_use = client, settings, is_in_use
        self.has_new_series, self.is_stopping = threading.Event(), threading.Event()
        self._unstarted_endpoints = set(settings.endpoints)

    def record_start(self, endpoint: str) -> None:
        """Call for each start message. Thread-safe."""
        self._unstarted_endpoints.discard(endpoint)
        self.has_new_series.set()

    def run(self) -> None:
        self.has_new_series.wait(self._settings.silence_timeout)
        runs: list[Run] | None = None
        with contextlib.suppress(RegistryResetError):  # The new registry has no run of an earlier gateway.
            while runs != [] and not self.is_stopping.wait(POLL_INTERVAL):
                with contextlib.suppress(UnavailableError):
                    runs = [run for run in runs or self._list_open_runs() if not self._finish_if_abandoned(run)]

    def _list_open_runs(self) -> list[Run]:
        finished_names = {status.name for status in self._client.get_status().runs if status.is_finished}
        runs = list_gateway_runs(self._client)
        return [run for run in runs if run.name not in finished_names and shares_endpoint(run, self._settings)]

    def _finish_if_abandoned(self, run: Run) -> bool:
        """Return False if `run` must be examined again, because it is in use or can still be armed."""
        if self._is_in_use(run):
            return False
        with contextlib.suppress(RunNotFoundError):
            status = run.get_status(0)
            if status.is_finished:
                return True
            if status.sender_count or not (status.saved_frame_count or self.has_new_series.is_set()):
                return False
            finish_run(run, SILENCE_FINISH if self._unstarted_endpoints else ABANDONED_FINISH)
        return True
