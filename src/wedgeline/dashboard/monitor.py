"""One poll of the registry that every viewer shares. The last answer outlives an outage, marked as stale."""

import functools
import logging
import shlex
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any, Self, cast

import msgspec

from wedgeline.client.client import Client
from wedgeline.client.status_lists import fetch_wedge_map
from wedgeline.dashboard import views
from wedgeline.dashboard.hit_profile import HitProfile, HitProfileView
from wedgeline.errors import InvalidRequestError, RunNotFoundError, UnavailableError, WedgelineError
from wedgeline.health.findings import LIST_LIMIT
from wedgeline.health.run_rules import select_current_run
from wedgeline.protocol import control
from wedgeline.protocol.labels import parse_labels
from wedgeline.protocol.limits import (
    MAX_FAULT_PAGE_SIZE,
    MAX_FRAME_COUNT,
    MAX_TEXT_LENGTH,
    validate_name,
    validate_range,
)
from wedgeline.protocol.status import ClusterStatus, Gap, RunStatus

POLL_INTERVAL = 1.0
STALE_SECONDS = 4.0
VIEW_EXPIRY_SECONDS = 10.0  # A run that no viewer has asked for in this time is no longer polled.
MAX_VIEWED_RUN_COUNT = 32
SAMPLE_COUNT = 300
RUN_PAGE_SIZE = 10

logger = logging.getLogger(__name__)


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    is_stale: bool
    age_seconds: float | None  # The age is None before the registry's first answer.
    error: str | None  # The error says why the latest poll failed.
    cluster: views.ClusterView | None
    run: views.RunView | None
    run_error: str | None  # This error says why `run` is None although a run was named.
    has_preview: bool = False


class PolledRun(msgspec.Struct, frozen=True):
    status: RunStatus | None = None
    view: views.RunView | None = None
    error: str | None = None  # The error says why the run cannot be shown.


def parse_search(text: str) -> tuple[str, dict[str, str]]:
    """Return the part of a run's name and the labels that `text` asks for. Its words are quoted as for a shell."""
    try:
        words = shlex.split(text)
    except ValueError as error:
        raise InvalidRequestError(f"the search is incomplete: {str(error).lower()}") from None
    name_words = [word for word in words if "=" not in word]
    if len(name_words) > 1:
        raise InvalidRequestError('the search has several words without "="; quote a value with spaces: KEY="A B"')
    return "".join(name_words), parse_labels("the search", (word for word in words if "=" in word))


class StatusMonitor:
    """Thread-safe. Polls while it is open as a context manager."""

    def __init__(self, client: Client, timeout: float) -> None:
        self._client = client
        self._timeout = timeout
        self._updated = threading.Condition()  # The condition guards the next six fields.
        self._view_times: dict[str, float] = {}
        self._cluster: ClusterStatus | None = None
        self._runs: dict[str, PolledRun] = {}
        self._current_run_name: str | None = None
        self._update_time: float | None = None
        self._error: str | None = None
        # The samples are keyed by the name and the creation time of the run.
        self._samples: dict[tuple[str, float], deque[views.Sample]] = {}
        # The update time is part of the key, so that an entry is used until the next poll.
        self._call_cached = functools.lru_cache(256)(lambda _update_time, fetch, *arguments: fetch(*arguments))
        self._get_hit_profile = functools.lru_cache(MAX_VIEWED_RUN_COUNT)(self._create_hit_profile)
        self._closed = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._poll_until_closed, name="wedgeline-monitor", daemon=True).start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._closed.set()

    def get_snapshot(self, run_name: str | None) -> Snapshot:
        """Return the latest state, with the named run or else the current one. Wait briefly for a first poll of it."""
        with self._updated:
            run = None
            try:
                if run_name is not None:
                    self._register_view(run_name)
            except WedgelineError as error:
                run = PolledRun(error=str(error))
            self._updated.wait_for(
                lambda: self._error or (self._cluster if run or run_name is None else run_name in self._runs),
                2 * POLL_INTERVAL,
            )
            age_seconds = None if self._update_time is None else time.monotonic() - self._update_time
            run = run or self._runs.get(run_name or self._current_run_name or "", PolledRun())
            return Snapshot(
                is_stale=self._error is not None or age_seconds is None or age_seconds > STALE_SECONDS,
                age_seconds=age_seconds,
                error=self._error,
                cluster=views.create_cluster_view(self._cluster, run.status) if self._cluster else None,
                run=run.view,
                run_error=run.error,
            )

    def get_history(self, run_name: str, wedge_index: int) -> object:
        validate_range("wedge", wedge_index, 0, MAX_FRAME_COUNT)
        return self._fetch_shared(self._fetch_history, run_name, wedge_index)

    def get_fault_page(self, run_name: str, first_frame: int) -> object:
        validate_range("first_frame", first_frame, 0, MAX_FRAME_COUNT)
        return self._fetch_shared(self._fetch_fault_page, run_name, first_frame)

    def get_run_page(self, text: str, is_sorted_by_hit_rate: bool, offset: int) -> object:
        validate_range("offset", offset, 0, MAX_FRAME_COUNT)
        return self._fetch_shared(self._fetch_run_page, text[:MAX_TEXT_LENGTH], is_sorted_by_hit_rate, offset)

    def get_hit_profile(self, run_name: str) -> object:
        return self._fetch_shared(self._fetch_hit_profile, run_name)

    def get_run_status(self, run_name: str) -> RunStatus:
        return cast(RunStatus, self._fetch_shared(self._fetch_run_status, run_name))

    def _fetch_shared(self, fetch: Callable[..., object], *arguments: Any) -> object:
        if error := self._error:
            raise UnavailableError(error)
        return self._call_cached(self._update_time, fetch, *arguments)

    def _fetch_run_page(self, text: str, is_sorted_by_hit_rate: bool, offset: int) -> views.RunPage:
        name_text, where = parse_search(text)
        request = control.SearchRuns(name_text, is_sorted_by_hit_rate, offset, RUN_PAGE_SIZE, where)
        return views.create_run_page(self._client.registry.call(request, control.RunSearchResult, self._timeout))

    def _create_hit_profile(self, run_id: int, wedge_size: int) -> HitProfile:
        return HitProfile(self._client.registry, run_id, wedge_size, self._timeout)

    def _fetch_hit_profile(self, run_name: str) -> HitProfileView:
        run = self._client.get_run(run_name, self._timeout)
        return self._get_hit_profile(run.info.run_id, run.wedge_size).update_view(run.get_status(0, self._timeout))

    def _fetch_faults(self, run_id: int, first_frame: int, limit: int) -> control.FaultList:
        request = control.ListFaults(run_id, first_frame, limit)
        return self._client.registry.call(request, control.FaultList, self._timeout)

    def _fetch_fault_page(self, run_name: str, first_frame: int) -> views.FaultPage:
        run = self._client.get_run(run_name, self._timeout)
        faults = self._fetch_faults(run.info.run_id, first_frame, views.FAULT_PAGE_SIZE + 1)
        return views.create_fault_page(faults, run.wedge_size)

    def _fetch_history(self, run_name: str, wedge_index: int) -> views.HistoryView:
        run = self._client.get_run(run_name, self._timeout)
        frames = range(wedge_index * run.wedge_size, (wedge_index + 1) * run.wedge_size)

        def create_faults(gaps: list[Gap], condition: str) -> list[views.Fault]:
            gaps = [msgspec.structs.replace(gap, last_frame=min(gap.last_frame, frames[-1])) for gap in gaps]
            return [views.create_gap_fault(gap, condition, run.wedge_size) for gap in gaps if gap.first_frame in frames]

        limit = min(run.wedge_size, MAX_FAULT_PAGE_SIZE)
        faults = self._fetch_faults(run.info.run_id, frames.start, limit)
        request = control.GetGaps(run.info.run_id, frames.start, limit, is_excluded=True)
        exclusions = self._client.registry.call(request, control.GapList, self._timeout).gaps
        return views.create_history_view(
            run.get_wedge_history(wedge_index, self._timeout),
            create_faults(faults.missing_frames, "missing") + create_faults(faults.lost_frames, "unreachable"),
            create_faults([gap for gap in exclusions if gap.reason != control.NON_HIT_REASON], "excluded")
            + create_faults([gap for gap in exclusions if gap.reason == control.NON_HIT_REASON], "skipped"),
        )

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
            self._cluster = cluster
            self._runs = runs
            self._current_run_name = current_run.name if current_run else None
            self._update_time = time.monotonic()
            self._error = None
            self._updated.notify_all()

    def _record_samples(self, cluster: ClusterStatus) -> None:
        previous_samples, self._samples = self._samples, {}
        for run in cluster.runs:
            key = (run.name, run.creation_time)
            samples = self._samples[key] = previous_samples.get(key, deque(maxlen=SAMPLE_COUNT))
            samples.append(views.create_sample(time.monotonic(), cluster, run))

    def _fetch_run_view(self, run_name: str) -> PolledRun:
        try:
            run = self._client.get_run(run_name, self._timeout)
            status = run.get_status(LIST_LIMIT + 1, self._timeout)
            wedge_map, skipped_wedges = fetch_wedge_map(
                lambda request: self._client.registry.call(request, control.WedgeMap, self._timeout), run.info.run_id
            )
        except (RunNotFoundError, InvalidRequestError) as error:
            return PolledRun(error=str(error))
        samples = self._samples.get((run_name, status.creation_time), ())
        return PolledRun(status, views.create_run_view(status, wedge_map, samples, skipped_wedges))

    def _fetch_run_status(self, run_name: str) -> RunStatus:
        return self._client.get_run(run_name, self._timeout).get_status(0, self._timeout)
