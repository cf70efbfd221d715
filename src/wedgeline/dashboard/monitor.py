"""One poll of the registry that every viewer shares. The last answer outlives an outage, marked as stale."""

import functools
import logging
import threading
import time
from collections import deque
from typing import Self

import msgspec

from wedgeline.client.client import Client
from wedgeline.dashboard import views
from wedgeline.dashboard.summary import select_current_run
from wedgeline.errors import InvalidRequestError, RunNotFoundError, UnavailableError, WedgelineError
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_name, validate_range
from wedgeline.protocol.status import ClusterStatus

POLL_INTERVAL = 1.0
STALE_SECONDS = 4.0
VIEW_EXPIRY_SECONDS = 10.0  # A run that no viewer has asked for in this time is no longer polled.
MAX_VIEWED_RUN_COUNT = 32
SAMPLE_COUNT = 300
LIST_LIMIT = 20

logger = logging.getLogger(__name__)


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    is_stale: bool
    age_seconds: float | None  # None before the registry's first answer.
    error: str | None  # Why the latest poll failed.
    cluster: views.ClusterView | None
    run: views.RunView | None
    run_error: str | None  # Why `run` is None although a run was named.


class StatusMonitor:
    """Thread-safe. Polls while it is open as a context manager."""

    def __init__(self, client: Client, timeout: float) -> None:
        self._client, self._timeout = client, timeout
        self._updated = threading.Condition()  # Guards the next six fields.
        self._view_times: dict[str, float] = {}
        self._cluster: views.ClusterView | None = None
        self._runs: dict[str, views.RunView | str] = {}  # A string says why the run cannot be shown.
        self._current_run_name: str | None = None
        self._update_time: float | None = None
        self._error: str | None = None
        self._samples: dict[tuple[str, float], deque[views.Sample]] = {}  # By name and creation time.
        self._get_cached_history = functools.lru_cache(256)(self._fetch_history)
        self._closed = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._poll_until_closed, name="wedgeline-monitor", daemon=True).start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._closed.set()

    def get_snapshot(self, run_name: str | None) -> Snapshot:
        """Return the latest state, with the named run or else the current one. Wait briefly for a first poll of it."""
        with self._updated:
            if run_name is not None:
                self._register_view(run_name)
            self._updated.wait_for(
                lambda: self._error or (self._cluster if run_name is None else run_name in self._runs),
                2 * POLL_INTERVAL,
            )
            age_seconds = None if self._update_time is None else time.monotonic() - self._update_time
            run = self._runs.get(run_name or self._current_run_name or "")
            return Snapshot(
                is_stale=self._error is not None or age_seconds is None or age_seconds > STALE_SECONDS,
                age_seconds=age_seconds,
                error=self._error,
                cluster=self._cluster,
                run=None if isinstance(run, str) else run,
                run_error=run if isinstance(run, str) else None,
            )

    def get_history(self, run_name: str, wedge_index: int) -> views.HistoryView:
        validate_range("wedge", wedge_index, 0, MAX_FRAME_COUNT)
        if error := self._error:
            raise UnavailableError(error)
        return self._get_cached_history(run_name, wedge_index, self._update_time)

    def _fetch_history(self, run_name: str, wedge_index: int, _update_time: float | None) -> views.HistoryView:
        """`_update_time` is part of the cache key, so that an entry is used until the next poll."""
        run = self._client.get_run(run_name, self._timeout)
        return views.create_history_view(run.get_wedge_history(wedge_index, self._timeout))

    def _register_view(self, run_name: str) -> None:
        validate_name("run name", run_name)
        if run_name not in self._view_times and len(self._view_times) >= MAX_VIEWED_RUN_COUNT:
            raise UnavailableError(f"{MAX_VIEWED_RUN_COUNT} other runs are being viewed; close one of their pages")
        self._view_times[run_name] = time.monotonic()

    def _poll_until_closed(self) -> None:
        while not self._closed.is_set():
            start_time = time.monotonic()
            try:
                self._poll_registry()
            except WedgelineError as error:
                if self._error is None and not self._closed.is_set():
                    logger.warning("the status is stale", extra={"error": str(error)})
                with self._updated:
                    self._error = str(error)
                    self._updated.notify_all()
            self._closed.wait(start_time + POLL_INTERVAL - time.monotonic())

    def _poll_registry(self) -> None:
        cluster = self._client.get_status(self._timeout)
        self._record_samples(cluster)
        current_run = select_current_run(cluster.runs)
        with self._updated:
            expiry_time = time.monotonic() - VIEW_EXPIRY_SECONDS
            self._view_times = {
                name: view_time for name, view_time in self._view_times.items() if view_time > expiry_time
            }
            run_names = {*self._view_times, *([current_run.name] if current_run else [])}
        runs = {name: self._fetch_run_view(name) for name in run_names}
        if self._error is not None:
            logger.info("the status is live again")
        with self._updated:
            self._cluster, self._runs = views.create_cluster_view(cluster), runs
            self._current_run_name = current_run.name if current_run else None
            self._update_time, self._error = time.monotonic(), None
            self._updated.notify_all()

    def _record_samples(self, cluster: ClusterStatus) -> None:
        previous_samples, self._samples = self._samples, {}
        for run in cluster.runs:
            key = (run.name, run.creation_time)
            samples = self._samples[key] = previous_samples.get(key, deque(maxlen=SAMPLE_COUNT))
            samples.append(views.create_sample(time.monotonic(), cluster, run))

    def _fetch_run_view(self, run_name: str) -> views.RunView | str:
        try:
            run = self._client.get_run(run_name, self._timeout)
            status = run.get_status(LIST_LIMIT, self._timeout)
            wedge_map = run.get_wedge_map(self._timeout)
        except (RunNotFoundError, InvalidRequestError) as error:
            return str(error)
        del status.failing_wedges[LIST_LIMIT:]
        return views.create_run_view(status, wedge_map, self._samples.get((run_name, status.creation_time), ()))
