"""The runs that are not drained, indexed for claims, status and repair. Each query first applies the changes."""

from collections import OrderedDict
from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeVar

from pyroaring import BitMap64

from wedgeline.registry.changes import ChangeFeed
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run

_Key = TypeVar("_Key")
RunQueue = OrderedDict[int, Run]  # The runs are keyed by id.


class RunClass(NamedTuple):
    """The runs of one processor and one class have equal shares of the grants."""

    is_finished: bool
    priority: int


def get_run_class(run: Run) -> RunClass | None:
    """Return None unless `run` has a wedge that a claim can get, now or after a backoff."""
    has_work = (run.ready or run.waiting) and not run.record.is_paused
    return RunClass(run.frame_set.is_finished, run.record.priority) if has_work else None


def is_incomplete(frame_set: FrameSet) -> bool:
    """Return whether a further frame can be saved."""
    return not frame_set.record.frame_count or len(frame_set.saved) != frame_set.record.frame_count


def _set_membership(groups: dict[_Key, RunQueue], key: _Key, run: Run, is_member: bool) -> None:
    """Keep `groups` free of empty entries. A run that stays a member keeps its position."""
    if is_member:
        if key not in groups:
            groups[key] = OrderedDict()
        groups[key][run.run_id] = run
    elif run.run_id in groups.get(key, ()):
        del groups[key][run.run_id]
        if not groups[key]:
            del groups[key]


class RunIndex:
    def __init__(self, feed: ChangeFeed, runs: Mapping[int, Run]) -> None:
        self._subscription = feed.create_subscription()
        self._frame_sets = feed.frame_sets
        self._runs = runs
        # `_undrained_runs`, `_busy_runs` and `_queues` are keyed by processor.
        self._undrained_runs: dict[str | None, RunQueue] = {}
        self._busy_runs: dict[str | None, RunQueue] = {}
        self._queues: dict[str | None, dict[RunClass, RunQueue]] = {}
        self._run_classes: dict[int, RunClass] = {}  # This maps the id of each run in `_queues` to its class.
        self._incomplete_runs: dict[int, Run] = {}
        # Call `apply_changes` before reading the following attributes.
        self.undrained_ids = BitMap64()
        self.active_ids = BitMap64()  # These undrained runs have a backlog or an active session.
        self.session_run_ids: set[int] = set()  # These runs have an active session.
        self.backlog_wedge_count = self.failing_wedge_count = 0
        self._wedge_counts: dict[int, tuple[int, int]] = {}  # This maps a run id to its terms in those two sums.

    def apply_changes(self, pass_limit: int | None = None) -> None:
        for frame_set_id in self._subscription.take_changes(pass_limit):
            if frame_set := self._frame_sets.get(frame_set_id):
                for run in map(self._runs.__getitem__, frame_set.run_ids):
                    self._index_run(run, not run.is_drained)

    def remove_run(self, run: Run) -> None:
        self._index_run(run, is_undrained=False)

    def _index_run(self, run: Run, is_undrained: bool) -> None:
        processor, run_id = run.info.processor, run.run_id
        run.was_drained |= not is_undrained
        _set_membership(self._undrained_runs, processor, run, is_undrained)
        is_busy = is_undrained and bool(run.lease_counts or run.activity.failures)
        _set_membership(self._busy_runs, processor, run, is_busy)
        if is_undrained and is_incomplete(run.frame_set):
            self._incomplete_runs[run_id] = run
        else:
            self._incomplete_runs.pop(run_id, None)
        self._count_wedges(run, is_undrained)
        has_session = is_undrained and bool(run.frame_set.active_sessions)
        (self.undrained_ids.add if is_undrained else self.undrained_ids.discard)(run_id)
        (self.session_run_ids.add if has_session else self.session_run_ids.discard)(run_id)
        (self.active_ids.add if has_session or run_id in self._wedge_counts else self.active_ids.discard)(run_id)
        self._queue_run(run, get_run_class(run) if is_undrained else None)

    def _count_wedges(self, run: Run, is_undrained: bool) -> None:
        backlog_count, failing_count = self._wedge_counts.pop(run.run_id, (0, 0))
        self.backlog_wedge_count -= backlog_count
        self.failing_wedge_count -= failing_count
        if is_undrained and (backlog_count := run.backlog_wedge_count):
            self._wedge_counts[run.run_id] = backlog_count, len(run.failing)
            self.backlog_wedge_count += backlog_count
            self.failing_wedge_count += len(run.failing)

    def _queue_run(self, run: Run, run_class: RunClass | None) -> None:
        processor, run_id = run.info.processor, run.run_id
        if run_class == self._run_classes.get(run_id):
            return
        queues = self._queues.setdefault(processor, {})
        if previous_class := self._run_classes.pop(run_id, None):
            _set_membership(queues, previous_class, run, False)
        if run_class:
            self._run_classes[run_id] = run_class
            _set_membership(queues, run_class, run, True)
        if not queues:
            del self._queues[processor]

    def list_undrained_runs(self, processor: str | None) -> Collection[Run]:
        self.apply_changes()
        return self._undrained_runs[processor].values() if processor in self._undrained_runs else ()

    def list_busy_runs(self, processor: str | None) -> list[Run]:
        """Return the runs that have a lease, or had a recent failure at their last change. None: of all processors."""
        self.apply_changes()
        return [run for key, runs in self._busy_runs.items() if processor in (None, key) for run in runs.values()]

    def list_incomplete_runs(self) -> list[Run]:
        """Return the undrained runs whose frame set `is_incomplete`."""
        self.apply_changes()
        return list(self._incomplete_runs.values())

    def get_queues(self, processor: str) -> Mapping[RunClass, RunQueue]:
        """Return the runs of `processor` by `get_run_class`. The caller may reorder a queue."""
        self.apply_changes()
        return self._queues.get(processor, {})
