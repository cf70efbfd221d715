"""What the list of all runs and the cluster's status need to know about each run, kept up to date by its changes.

A status costs about 0.3 ms, so the rows of `run list` are cached. The row of a run depends only on the records of its
frame set and on the archives' settings while all of this holds, and only then is a cached row stored or used:

- Every run over the frame set is drained, and none has just lost frames.
- Each of its records is known to have two copies, no read of a receiver hangs, and the status has no defect.
- The run is archived, or status has no finding about the archive.
"""

import itertools
import math

from wedgeline.health.findings import DEFECT_TITLE, StorageStatus
from wedgeline.health.space import ARCHIVE_TITLE, iter_archive_findings
from wedgeline.protocol import control
from wedgeline.protocol.status import Finding, RunRow
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic
from wedgeline.registry.runs.labels import iter_matching_runs
from wedgeline.registry.state import State
from wedgeline.registry.status.observer import Observer
from wedgeline.registry.status.run_status import RunReporter

ROW_PAGE_SIZE = 5000
MAX_COMPUTED_ROW_COUNT = 100  # One page has at most this many rows that are not cached.
TRANSIENT_TITLES = (ARCHIVE_TITLE, DEFECT_TITLE)
FIRST_STEP_DELAY = 1.0  # The first calls after a takeover precede the steps.
STEP_INTERVAL = 0.1
STEP_FRAME_SET_COUNT = 40  # One step caches the rows of at most this many frame sets.


def compute_hit_rate(run: Run) -> float:
    """Return -inf for a run that counts no hits. The hits of a stage are those of its parent, so it has no rate."""
    if "hits" not in run.counters or run.parent:
        return -math.inf
    return run.counters["hits"] / max(run.count_completed_frames() + run.count_omitted_non_hits(), 1)


class RunCatalog:
    def __init__(self, state: State, reporter: RunReporter, observer: Observer) -> None:
        self._state = state
        self._reporter = reporter
        self._observer = observer
        self._subscription = state.changes.create_subscription()
        self._archives = state.copies.describe_archives()
        self._step_time = state.clock.service + FIRST_STEP_DELAY
        self.hit_rates: dict[int, float] = {}  # The rates are keyed by run id.
        self._run_ids: dict[int, list[int]] = {}  # This maps a frame set id to its keys in `hit_rates`.
        self._rows: dict[int, RunRow] = {}  # The rows are keyed by run id.
        self._uncached_ids: dict[int, None] = {}  # The next steps try to cache the rows of these frame sets.
        self.damaged_frame_set_ids: set[int] = set()  # `FrameCopies.is_damaged` holds for these.
        # This maps a frame set id to those of its drained runs that lack a partition, if it has any.
        self.incomplete_run_ids: dict[int, list[int]] = {}

    def apply_changes(self, pass_limit: int | None = None) -> None:
        """Call before reading an attribute."""
        state = self._state
        if (archives := state.copies.describe_archives()) != self._archives:
            self._archives, self._rows = archives, {}
            self._uncached_ids = dict.fromkeys(self._run_ids)
        for frame_set_id in self._subscription.take_changes(pass_limit):
            for run_id in self._run_ids.pop(frame_set_id, ()):
                del self.hit_rates[run_id]
                self._rows.pop(run_id, None)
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
        """Take one bounded step, so that a `run list` finds nearly every row cached."""
        state = self._state
        if state.clock.service < self._step_time:
            return
        self._step_time = state.clock.service + STEP_INTERVAL
        self.apply_changes()
        if not self._uncached_ids or not self._is_cache_valid(self._describe_storage()):
            return
        doubtful_ids, runs = state.locations.list_doubtful_collections(), []
        for frame_set_id in list(itertools.islice(self._uncached_ids, STEP_FRAME_SET_COUNT)):
            del self._uncached_ids[frame_set_id]
            if _is_doubtful(frame_set := state.frame_sets[frame_set_id], doubtful_ids):
                self._uncached_ids[frame_set_id] = None
            elif all(run.is_drained for run in state.list_runs(frame_set)):
                runs += state.list_runs(frame_set)
        self._compute_rows(runs, doubtful_ids, may_cache=True)

    def _describe_storage(self) -> StorageStatus | None:
        """Return None if the status has a defect."""
        defects: list[Finding] = list(self._observer.defects)
        storage = self._observer.describe_storage(defects)
        return None if defects else storage

    def _is_cache_valid(self, storage: StorageStatus | None) -> bool:
        has_hung_reads = any(each.is_up and each.has_hung_reads for each in self._state.locations.receivers.values())
        return bool(storage and storage.is_confirmed and self._observer.has_counted_copies and not has_hung_reads)

    @staticmethod
    def _is_row_valid(row: RunRow, storage: StorageStatus | None) -> bool:
        return row.is_archived or not (storage and any(iter_archive_findings(storage)))

    def _compute_rows(self, runs: list[Run], doubtful_ids: set[int], may_cache: bool) -> dict[int, RunRow]:
        rows = {}
        for run, status in zip(runs, self._reporter.describe_runs(runs, 0) if runs else (), strict=True):
            row = rows[run.run_id] = RunRow.create(run.run_id, status)
            is_drained = all(other.is_drained for other in self._state.list_runs(run.frame_set))
            is_transient = status.is_losing_frames or any(each.title in TRANSIENT_TITLES for each in status.findings)
            if may_cache and is_drained and not is_transient and not _is_doubtful(run.frame_set, doubtful_ids):
                self._rows[run.run_id] = row
        return rows

    def list_run_rows(self, _: PendingCall, request: control.ListRunRows) -> control.Reply | Topic:
        state = self._state
        if self._observer.is_counting_copies and not self._observer.has_counted_copies:
            return INVENTORY_TOPIC
        self.apply_changes()
        storage, doubtful_ids = self._describe_storage(), state.locations.list_doubtful_collections()
        is_cache_valid = self._is_cache_valid(storage)
        rows: dict[int, RunRow] = {}
        uncached_runs: list[Run] = []
        for run in itertools.islice(iter_matching_runs(state, request.after_run_id, request.where), ROW_PAGE_SIZE):
            row = self._rows.get(run.run_id) if is_cache_valid else None
            if row and self._is_row_valid(row, storage) and not _is_doubtful(run.frame_set, doubtful_ids):
                rows[run.run_id] = row
            elif len(uncached_runs) < MAX_COMPUTED_ROW_COUNT:
                uncached_runs.append(run)
            else:
                break
        rows |= self._compute_rows(uncached_runs, doubtful_ids, is_cache_valid)
        return control.RunRowList([rows[run_id] for run_id in sorted(rows)])


def _is_doubtful(frame_set: FrameSet, doubtful_ids: set[int]) -> bool:
    return frame_set.frame_set_id in doubtful_ids or not doubtful_ids.isdisjoint(frame_set.run_ids)
