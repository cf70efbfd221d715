"""Finishes the runs that an earlier gateway left undeclared, if this gateway receives no message of their series.

A new series on every connection proves that the series has ended. Nothing shows that it stopped early, so the rest of
its armed count is a gap. Without that proof, `silence_timeout` gives an undeclared finish, and the run still accepts
images. A run whose finish has another cause than silence, such as an end message or a user, keeps its uncertain count.
"""

import contextlib
import threading
import time
from collections.abc import Callable

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RegistryResetError, RunNotFoundError, UnavailableError
from wedgeline.gateway.earlier_runs import find_armed_count, list_gateway_runs, shares_endpoint
from wedgeline.gateway.runs import finish_run, is_declared
from wedgeline.gateway.series import SILENCE_REASON_PREFIX, Finish, FrameCount
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.status import RunStatus

POLL_INTERVAL = 1.0
ABANDONED_FINISH = Finish(FrameCount.ARMED, "the gateway was down when the series ended")
SILENCE_FINISH = Finish(
    FrameCount.UNDECLARED, f"{SILENCE_REASON_PREFIX} of the series arrived after the gateway restarted"
)


def _is_settled(status: RunStatus) -> bool:
    is_finished_by_silence = (status.finish_reason or "").startswith(SILENCE_REASON_PREFIX)
    return is_declared(status) or (status.is_finished and not is_finished_by_silence)


class AbandonedRunFinisher(threading.Thread):
    """`is_in_use` tells whether a series may still write a run, and `has_new_series` whether the proof has arrived."""

    def __init__(
        self,
        client: Client,
        settings: GatewaySettings,
        is_in_use: Callable[[Run], bool],
        has_new_series: Callable[[], bool],
    ) -> None:
        super().__init__(name="wedgeline-abandoned-runs", daemon=True)
        self._client, self._settings = client, settings
        self._is_in_use, self._has_new_series = is_in_use, has_new_series
        self.is_stopping = threading.Event()

    def run(self) -> None:
        deadline = time.monotonic() + self._settings.silence_timeout
        runs: list[Run] | None = None
        with contextlib.suppress(RegistryResetError):  # The new registry has no run of an earlier gateway.
            while runs != [] and not self.is_stopping.wait(POLL_INTERVAL):
                if self._has_new_series() or time.monotonic() >= deadline:
                    with contextlib.suppress(UnavailableError):
                        runs = [run for run in runs or self._list_open_runs() if not self._finish_if_abandoned(run)]

    def _list_open_runs(self) -> list[Run]:
        settled_names = {status.name for status in self._client.get_status().runs if _is_settled(status)}
        runs = list_gateway_runs(self._client)
        return [run for run in runs if run.name not in settled_names and shares_endpoint(run, self._settings)]

    def _finish_if_abandoned(self, run: Run) -> bool:
        """Return False if `run` must be examined again, because it is in use or its series may continue."""
        # This is read first, because the messages that precede the new series can put a run in use.
        has_new_series = self._has_new_series()
        if self._is_in_use(run):
            return False
        with contextlib.suppress(RunNotFoundError):
            status = run.get_status(0)
            if _is_settled(status):
                return True
            if status.sender_count:
                return False
            if not has_new_series:
                if status.saved_frame_count and not status.is_finished:  # An armed detector can wait any time.
                    finish_run(run, SILENCE_FINISH, find_armed_count(self._client, run))
                return False
            finish_run(run, ABANDONED_FINISH, find_armed_count(self._client, run))
        return True
