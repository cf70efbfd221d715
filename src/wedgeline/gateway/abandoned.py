"""Finishes the runs that an earlier gateway left undeclared, if this gateway receives no message of their series.

A new series on every connection proves that the series has ended. Nothing shows that it stopped early, so the rest of
its armed count is a gap. Without that proof, `silence_timeout` gives an undeclared finish, and the run still accepts
images. A run whose finish has another cause than silence, such as an end message or a user, keeps its uncertain count.

A Stream V2 run whose armed images are all saved needs no proof. It is declared after `reorder_timeout`, as its own
gateway would have done. A JUNGFRAU's acquisition can go on past its armed count, so it does need the proof.

The registry may create such a run only after this gateway has looked for it, and has put the rest of the series into
a run of its own. The series is then *split*, which the log and the reason of the finish report.
"""

import contextlib
import logging
import threading
import time
from collections.abc import Callable

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RegistryResetError, RunNotFoundError, UnavailableError
from wedgeline.gateway.earlier_runs import (
    EarlierRun,
    describe_earlier_run,
    find_armed_count,
    get_series_key,
    list_gateway_runs,
    shares_endpoint,
    wait_for_earlier_runs,
)
from wedgeline.gateway.grant_pool import GrantPool
from wedgeline.gateway.runs import finish_run, is_declared
from wedgeline.gateway.series import FIRST_RECEIVED_ID_KEY, SILENCE_REASON_PREFIX, Finish, FrameCount
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.tracker import ARMED_REASON
from wedgeline.protocol.status import RunStatus

logger = logging.getLogger(__name__)

POLL_INTERVAL = 1.0
ABANDONED_FINISH = Finish(FrameCount.ARMED, "the gateway stopped before it had recorded the end")
ARMED_FINISH = Finish(FrameCount.ARMED, ARMED_REASON)
SILENCE_FINISH = Finish(
    FrameCount.UNDECLARED, f"{SILENCE_REASON_PREFIX} of the series arrived after the gateway restarted"
)


def _is_settled(status: RunStatus) -> bool:
    """A stored finish has its reason in `status` before it takes effect."""
    is_finished_by_silence = (status.finish_reason or "").startswith(SILENCE_REASON_PREFIX)
    has_finish = status.is_finished or status.finish_reason is not None
    return is_declared(status) or (has_finish and not is_finished_by_silence)


def _has_armed_images(run: Run, status: RunStatus) -> bool:
    is_whole = 0 < status.saved_frame_count == run.info.expected_frame_count and not status.missing_frame_count
    return is_whole and run.metadata.get("source") == "stream-v2"


def _continues_acquisition(run: Run, earlier_run: EarlierRun | None) -> bool:
    """A JUNGFRAU sends no ids, so each of the two runs has the key that its gateway has generated."""
    first_image_id, fingerprint = run.metadata.get(FIRST_RECEIVED_ID_KEY), str(run.metadata.get("start_fingerprint"))
    if earlier_run is None or not isinstance(first_image_id, int):
        return False
    return earlier_run.is_continued_by(fingerprint, first_image_id)


class AbandonedRunFinisher(threading.Thread):
    """`is_in_use` tells whether a series may still write a run, and `has_new_series` whether the proof has arrived."""

    def __init__(
        self,
        client: Client,
        settings: GatewaySettings,
        grants: GrantPool,
        is_in_use: Callable[[Run], bool],
        has_new_series: Callable[[], bool],
    ) -> None:
        super().__init__(name="wedgeline-abandoned-runs", daemon=True)
        self._client, self._settings, self._grants = client, settings, grants
        self._is_in_use, self._has_new_series = is_in_use, has_new_series
        self.is_stopping = threading.Event()

    def run(self) -> None:
        start_time, settings = time.monotonic(), self._settings
        runs: list[Run] = []
        listed_state = None  # These were `is_due` and `has_predecessor` when `runs` were listed.
        with contextlib.suppress(RegistryResetError):  # The new registry has no run of an earlier gateway.
            while (runs or listed_state != (True, False)) and not self.is_stopping.wait(POLL_INTERVAL):
                seconds = time.monotonic() - start_time
                is_due = self._has_new_series() or seconds >= settings.silence_timeout
                if is_due or (settings.protocol == "stream-v2" and seconds >= settings.reorder_timeout):
                    with contextlib.suppress(UnavailableError):
                        if (state := (is_due, self._grants.has_predecessor)) != listed_state:
                            runs, listed_state = self._list_open_runs(), state
                        runs = [run for run in runs if not self._finish_if_abandoned(run, is_due)]

    def _list_open_runs(self) -> list[Run]:
        wait_for_earlier_runs(self._client)
        settled_names = {status.name for status in self._client.get_status().runs if _is_settled(status)}
        runs = list_gateway_runs(self._client)
        return [run for run in runs if run.name not in settled_names and shares_endpoint(run, self._settings)]

    def _finish_if_abandoned(self, run: Run, is_due: bool = True) -> bool:
        """Return False if `run` must be examined again, because it is in use or its series may continue.

        `is_due` means that the proof has arrived, or that `silence_timeout` has expired.
        """
        # This is read first, because the messages that precede the new series can put a run in use.
        has_new_series = self._has_new_series()
        # A stop ends the writers of series that continue, so `is_stopping` is read after `is_in_use`.
        if self._is_in_use(run) or self.is_stopping.is_set():
            return False
        with contextlib.suppress(RunNotFoundError):
            status = run.get_status(0)
            if _is_settled(status):
                return True
            if status.sender_count:
                return False
            if _has_armed_images(run, status):
                self._finish_run(run, status, ARMED_FINISH)
                return True
            if not has_new_series:
                # An armed detector can wait any time for its first trigger.
                if is_due and status.saved_frame_count and not status.is_finished:
                    self._finish_run(run, status, SILENCE_FINISH)
                return False
            self._finish_run(run, status, ABANDONED_FINISH)
        return True

    def _finish_run(self, run: Run, status: RunStatus, finish: Finish) -> None:
        if other := self._find_continuation(run, status):
            split = f"the series is split, and continues in run {other.name}"
            logger.error(split, extra={"event": "split_series", "run": run.name})
            finish = Finish(finish.frame_count, f"{finish.reason}; {split}")
        finish_run(run, finish, find_armed_count(self._client, run))

    def _find_continuation(self, run: Run, status: RunStatus) -> Run | None:
        """Return a later run of the series of `run`, whose gateway did not know of `run`."""
        earlier_run = describe_earlier_run(run, status)
        for other in list_gateway_runs(self._client) if "refused_by" not in run.metadata else ():
            is_later = other.info.frame_set_id > run.info.frame_set_id and shares_endpoint(other, self._settings)
            is_explained = "refused_by" in other.metadata or "are_ids_repeated" in other.metadata
            is_same_series = get_series_key(other) == get_series_key(run) or _continues_acquisition(other, earlier_run)
            if is_later and not is_explained and is_same_series:
                return other
        return None
