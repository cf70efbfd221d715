"""Finishes the runs that a killed gateway left open, if their series ended before this gateway started.

An image that still arrives for such a run is not lost: it goes to a continuation run.
"""

import contextlib
import threading
from collections.abc import Callable, Collection

from wedgeline.client.client import Client
from wedgeline.errors import RunNotFoundError, UnavailableError
from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.runs import SOURCE, finish_run
from wedgeline.gateway.settings import GatewaySettings

POLL_INTERVAL = 1.0
ABANDONED_REASON = "the gateway was down when the series ended"


class AbandonedRunFinisher(threading.Thread):
    """Waits for a new series or for `silence_timeout`. `list_active_keys` names the series that are being saved."""

    def __init__(
        self, client: Client, settings: GatewaySettings, list_active_keys: Callable[[], Collection[SeriesKey]]
    ) -> None:
        super().__init__(name="wedgeline-abandoned-runs", daemon=True)
        self._client, self._settings, self._list_active_keys = client, settings, list_active_keys
        self.has_new_series, self.is_stopping = threading.Event(), threading.Event()

    def run(self) -> None:
        self.has_new_series.wait(self._settings.silence_timeout)
        while not self.is_stopping.wait(POLL_INTERVAL):
            with contextlib.suppress(UnavailableError, RunNotFoundError):
                if self._finish_runs():
                    return

    def _finish_runs(self) -> bool:
        """Return False if a run must be examined again, because it has a sender or can still be armed."""
        is_done = True
        for status in self._client.get_status().runs:
            if status.is_finished:
                continue
            run = self._client.get_run(status.name)
            match run.metadata:
                case {"source": source, "endpoints": list(endpoints)} if source == SOURCE:
                    key = SeriesKey(run.metadata.get("series_unique_id"), run.metadata.get("series_id"))
                    if endpoints != list(self._settings.endpoints) or key in self._list_active_keys():
                        continue
                    if status.sender_count or not (status.saved_frame_count or self.has_new_series.is_set()):
                        is_done = False
                    elif not run.get_status(0).is_finished:  # A writer can have ended since `status` was read.
                        finish_run(run, ABANDONED_REASON)
        return is_done
