"""What the list of all runs and the cluster's status need to know about each run, kept up to date by its changes.

A status costs about 0.3 ms, so those of `run list` are cached. Apart from its worker count, the status of a run depends
only on the records of its frame set and on the archives' settings while all of this holds, and only then is a cached
status stored or used:

- Every run over the frame set is drained, its rates have fallen to 0, its groups are counted, and none has just lost
  frames.
- Each of its records is known to have two copies, no read of a receiver hangs, and the status has no defect.
- The run is archived, or status has no finding about the archive.
"""

import functools
import itertools
import math
from collections.abc import Callable

from msgspec.structs import replace

from wedgeline.health.findings import DEFECT_TITLE, StorageStatus
from wedgeline.health.hit_rate import count_known_hits
from wedgeline.health.space import ARCHIVE_TITLE, iter_archive_findings
from wedgeline.protocol import control
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.status import Finding, RunListName, RunRow, RunStatus
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.paging import take_page
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic
from wedgeline.registry.runs.group_tally import is_tally_current
from wedgeline.registry.runs.labels import iter_matching_runs
from wedgeline.registry.state import State
from wedgeline.registry.status.observer import Observer
from wedgeline.registry.status.queries import RunQueries
from wedgeline.registry.status.run_status import RunReporter

ROW_PAGE_SIZE = 5000
STATUS_PAGE_SIZE = 500
MAX_COMPUTED_STATUS_COUNT = 100  # One page has at most this many short runs whose status is not cached.
MAX_LISTED_GAP_COUNT = 100
CACHED_GAP_LIMIT = 10  # This is the `gap_limit` of `run list --json`.
TRANSIENT_TITLES = (ARCHIVE_TITLE, DEFECT_TITLE)
FIRST_STEP_DELAY = 1.0  # The first calls after a takeover precede the steps.
STEP_INTERVAL = 0.1
STEP_RUN_COUNT = 40  # One step caches the statuses of at most this many short runs.


def compute_hit_rate(run: Run) -> float:
    """Return -inf for a run whose row in the list has no rate. The hits of a stage are those of its parent."""
    hit_count = count_known_hits(run.counters, run.hit_frame_count, len(run.completed) - run.marked_wedge_count)
    if hit_count is None or not run.completed or run.has_selected_frames or run.parent:
        return -math.inf
    return hit_count / max(run.count_completed_frames() + run.count_omitted_non_hits(), 1)


class RunCatalog:
    def __init__(self, state: State, reporter: RunReporter, observer: Observer, queries: RunQueries) -> None:
        self._queries = queries
        self._state = state
        self._reporter = reporter
        self._observer = observer
        self._subscription = state.changes.create_subscription()
        self._archives = state.copies.describe_archives()
        self._step_time = state.clock.service + FIRST_STEP_DELAY
        self.hit_rates: dict[int, float] = {}  # The rates are keyed by run id.
        self._run_ids: dict[int, list[int]] = {}  # This maps a frame set id to its keys in `hit_rates`.
        self._statuses: dict[int, RunStatus] = {}  # The statuses are keyed by run id.
        self._uncached_ids: dict[int, None] = {}  # The next steps try to cache the statuses of these frame sets.
        self.damaged_frame_set_ids: set[int] = set()  # `FrameCopies.is_damaged` holds for these.
        # This maps a frame set id to those of its drained runs that lack a partition, if it has any.
        self.incomplete_run_ids: dict[int, list[int]] = {}

    def apply_changes(self, pass_limit: int | None = None) -> None:
        """Call before reading an attribute."""
        state = self._state
        if (archives := state.copies.describe_archives()) != self._archives:
            self._archives, self._statuses = archives, {}
            self._uncached_ids = dict.fromkeys(self._run_ids)
        for frame_set_id in self._subscription.take_changes(pass_limit):
            for run_id in self._run_ids.pop(frame_set_id, ()):
                del self.hit_rates[run_id]
                self._statuses.pop(run_id, None)
            self._uncached_ids.pop(frame_set_id, None)
            self.incomplete_run_ids.pop(frame_set_id, None)
            self.damaged_frame_set_ids.discard(frame_set_id)
            if frame_set := state.frame_sets.get(frame_set_id):
                self._index_frame_set(frame_set)

    def _index_frame_set(self, frame_set: FrameSet) -> None:
        frame_set_id, runs = frame_set.frame_set_id, self._state.list_runs(frame_set)
        self._run_ids[frame_set_id] = frame_set.run_ids.copy()
        self.hit_rates |= {run.run_id: compute_hit_rate(run) for run in runs}
        if self._state.copies.get_frame_copies(frame_set_id).is_damaged:
            self.damaged_frame_set_ids.add(frame_set_id)
        if run_ids := [run.run_id for run in runs if run.is_drained and self._observer.lacks_partition(run)]:
            self.incomplete_run_ids[frame_set_id] = run_ids
        if all(run.is_drained for run in runs):
            self._uncached_ids[frame_set_id] = None

    def advance_catalog(self) -> None:
        """Take one bounded step, so that a `run list` finds nearly every status cached."""
        state = self._state
        if state.clock.service < self._step_time:
            return
        self._step_time = state.clock.service + STEP_INTERVAL
        self.apply_changes()
        if not self._uncached_ids or not self._is_cache_valid(self._describe_storage()):
            return
        doubtful_ids = self._list_doubtful_ids()
        runs: list[Run] = []
        for frame_set_id in list(itertools.islice(self._uncached_ids, STEP_RUN_COUNT)):
            if sum(run.estimate_cost() for run in runs) >= STEP_RUN_COUNT:
                break
            del self._uncached_ids[frame_set_id]
            if self._is_settling(frame_set := state.frame_sets[frame_set_id], doubtful_ids):
                self._uncached_ids[frame_set_id] = None
            elif all(run.is_drained for run in state.list_runs(frame_set)):
                runs += state.list_runs(frame_set)
        self._compute_statuses(runs, doubtful_ids, may_cache=True)

    def _describe_storage(self) -> StorageStatus | None:
        """Return None if the status has a defect."""
        defects: list[Finding] = list(self._observer.defects)
        storage = self._observer.describe_storage(defects)
        return None if defects else storage

    def _is_cache_valid(self, storage: StorageStatus | None) -> bool:
        has_hung_reads = any(each.is_up and each.has_hung_reads for each in self._state.locations.receivers.values())
        return bool(storage and storage.is_confirmed and self._observer.has_counted_copies and not has_hung_reads)

    @staticmethod
    def _is_status_valid(status: RunStatus, storage: StorageStatus | None) -> bool:
        return status.is_archived or not (storage and any(iter_archive_findings(storage)))

    def _is_settling(self, frame_set: FrameSet, doubtful_ids: set[int]) -> bool:
        """Return whether the status of a run over `frame_set` will change without a write."""
        runs, now = self._state.list_runs(frame_set), self._state.clock.monotonic
        meters = [meter for run in runs for meter in (run.full_rate, run.completion_rate)]
        has_rates = any(meter.get_rate(now) for meter in (frame_set.frame_rate, *meters))
        return has_rates or not all(map(is_tally_current, runs)) or _is_doubtful(frame_set, doubtful_ids)

    def _compute_statuses(self, runs: list[Run], doubtful_ids: set[int], may_cache: bool) -> list[RunStatus]:
        statuses = self._reporter.describe_runs(runs, CACHED_GAP_LIMIT) if runs else []
        for run, status in zip(runs, statuses, strict=True) if may_cache else ():
            is_drained = all(other.is_drained for other in self._state.list_runs(run.frame_set))
            is_transient = status.is_losing_frames or any(each.title in TRANSIENT_TITLES for each in status.findings)
            if is_drained and not is_transient and not self._is_settling(run.frame_set, doubtful_ids):
                self._statuses[run.run_id] = status
        return statuses

    def _list_doubtful_ids(self) -> set[int]:
        locations = self._state.locations
        return locations.list_doubtful_collections().union(series.collection_id for series in locations.unsettled)

    def _select_page(self, after_run_id: int, where: dict[str, str], page_size: int) -> dict[Run, RunStatus | None]:
        """Return the runs of one page, each with its cached status if that is valid."""
        self.apply_changes()
        storage, doubtful_ids = self._describe_storage(), self._list_doubtful_ids()
        statuses = self._statuses if self._is_cache_valid(storage) else {}
        page: dict[Run, RunStatus | None] = {}
        uncached_count = 0
        for run in itertools.islice(iter_matching_runs(self._state, after_run_id, where), page_size):
            status = statuses.get(run.run_id)
            if not (status and self._is_status_valid(status, storage)) or _is_doubtful(run.frame_set, doubtful_ids):
                status, uncached_count = None, uncached_count + run.estimate_cost()
            if page and uncached_count > MAX_COMPUTED_STATUS_COUNT:
                break
            page[run] = status
        return page

    def list_run_rows(self, _: PendingCall, request: control.ListRunRows) -> control.Reply | Topic:
        if self._observer.is_counting_copies and not self._observer.has_counted_copies:
            return INVENTORY_TOPIC
        page = self._select_page(request.after_run_id, request.where, ROW_PAGE_SIZE)
        uncached_runs = [run for run, status in page.items() if status is None]
        may_cache = self._is_cache_valid(self._describe_storage())
        computed = iter(self._compute_statuses(uncached_runs, self._list_doubtful_ids(), may_cache))
        return control.RunRowList(
            take_page(RunRow.create(run.run_id, status or next(computed)) for run, status in page.items())
        )

    def list_run_statuses(self, call: PendingCall, request: control.ListRunStatuses) -> control.Reply:
        validate_range("gap_limit", request.gap_limit, 0, MAX_LISTED_GAP_COUNT)
        may_use_cache = request.gap_limit <= CACHED_GAP_LIMIT
        page_size = STATUS_PAGE_SIZE if may_use_cache else MAX_COMPUTED_STATUS_COUNT
        page = self._select_page(request.after_run_id, request.where, page_size)
        count_workers = functools.cache(lambda processor: self._observer.measure_pool(processor).worker_count)
        statuses = {
            run: _adapt_status(status, request.gap_limit, count_workers)
            for run, status in page.items()
            # The gaps of a run whose sender has not closed depend on that sender's next report.
            if status and may_use_cache and not (run.frame_set.active_sessions or run.frame_set.awaited_sessions)
        }
        if runs := [run for run in page if run not in statuses]:
            statuses |= zip(runs, self._queries.describe_current_runs(call, runs, request.gap_limit), strict=True)
        listed_statuses = take_page(statuses[run] for run in page)
        last_run_id = list(page)[len(listed_statuses) - 1].run_id if page else request.after_run_id
        return control.RunStatusList(listed_statuses, last_run_id)


def _adapt_status(status: RunStatus, gap_limit: int, count_workers: Callable[[str | None], int]) -> RunStatus:
    """Return a copy of a cached `status` with the present worker count, and lists of at most `gap_limit` items."""
    return replace(
        status,
        worker_count=count_workers(status.processor),
        truncated_lists=[
            name for name in RunListName if name in status.truncated_lists or len(getattr(status, name)) > gap_limit
        ],
        gaps=status.gaps[:gap_limit],
        lost_frames=status.lost_frames[:gap_limit],
        excluded_frames=status.excluded_frames[:gap_limit],
        late_frames=status.late_frames[:gap_limit],
        lost_result_wedges=status.lost_result_wedges[:gap_limit],
        stage_statuses=[_adapt_status(stage, gap_limit, count_workers) for stage in status.stage_statuses],
    )


def _is_doubtful(frame_set: FrameSet, doubtful_ids: set[int]) -> bool:
    return frame_set.frame_set_id in doubtful_ids or not doubtful_ids.isdisjoint(frame_set.run_ids)
