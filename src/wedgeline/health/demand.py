"""Whether the workers of a run keep up, and how many it needs."""

import math
from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

from wedgeline.health.history import OVERLOAD_FACTOR, RECENT_SECONDS, RunHistory
from wedgeline.protocol.status import RunStatus, Trend

WORKER_HEADROOM = 1.1
BACKLOG_CLEARING_SECONDS = 120.0
READ_BOUND_SHARE = 0.5
CLAIM_INTERVAL_SECONDS = 2.0  # Between two claims, a worker is not counted.


def is_read_bound(run: RunStatus) -> bool:
    return run.read_share is not None and run.read_share >= READ_BOUND_SHARE


def has_no_worker(run: RunStatus) -> bool:
    is_between_claims = run.completed_wedge_count > 0 and run.seconds_since_result < CLAIM_INTERVAL_SECONDS
    return not run.worker_count and not is_between_claims


class Load(NamedTuple):
    arrival_load: float  # The workers that the arriving wedges occupy.
    clearing_load: float  # The workers that would clear the queues in time.

    def compute_worker_count(self, backlog_wedge_count: int) -> int:
        """Return the workers that keep up with the arriving wedges, and clear the queues as well.

        Without a measured cost this is 1, and the first worker's results will show how many more are needed.
        """
        return max(math.ceil(self.arrival_load * WORKER_HEADROOM + min(self.clearing_load, backlog_wedge_count)), 1)


class SharedLoad:
    """The load of all runs that share their workers. It is summed once, however many of them a status describes."""

    def __init__(self, histories: Iterable[RunHistory]) -> None:
        self._histories = list(histories)

    @cached_property
    def _measured_load(self) -> Load:
        return _compute_load({other: other.wedge_cost for other in self._histories if other.wedge_cost})

    @cached_property
    def _unmeasured_unit_load(self) -> Load:
        return _compute_load({other: 1.0 for other in self._histories if not other.wedge_cost})

    @cached_property
    def processing_load(self) -> Load:
        """The load without the time for reads."""
        return _compute_load({other: other.compute_processing_cost() or 0.0 for other in self._histories})

    def estimate_load(self, default_cost: float) -> Load:
        """`default_cost` is the worker-seconds for a wedge of a run whose own cost is unknown."""
        pairs = zip(self._measured_load, self._unmeasured_unit_load, strict=True)
        return Load(*(measured + unmeasured * default_cost for measured, unmeasured in pairs))

    def estimate_worker_count(self, backlog_wedge_count: int) -> int:
        """Return the workers that all the runs need together. `backlog_wedge_count` is their sum.

        A run without a result has the mean cost of the others. Before any result, the ages of the leases give a lower
        bound, so that slow wedges get further workers before the first one ends.
        """
        if not backlog_wedge_count and not any(other.latest_sample.wedge_rate for other in self._histories):
            return 0
        leased_histories = (other for other in self._histories if other.latest_sample.leased_wedge_count)
        if any((other.compute_read_share() or 0.0) >= READ_BOUND_SHARE for other in leased_histories):
            return self.processing_load.compute_worker_count(backlog_wedge_count)
        if costs := [other.wedge_cost for other in self._histories if other.wedge_cost]:
            default_cost = sum(costs) / len(costs)
        else:
            default_cost = max((other.min_wedge_cost for other in self._histories), default=0.0)
        return self.estimate_load(default_cost).compute_worker_count(backlog_wedge_count)


def estimate_demand(run: RunStatus, history: RunHistory, shared_load: SharedLoad) -> None:
    """Set the trend and the worker counts of `run`."""
    run.read_share = history.compute_read_share()
    run.is_cost_measured = history.is_cost_measured
    is_arriving = run.sender_count > 0 and run.ingest_frames_per_second > 0
    if run.parent:  # The wedges of a stage arrive with the results of its parent, also after the last frame.
        is_arriving = is_arriving or (run.awaiting_parent_wedge_count > 0 and history.latest_sample.wedge_rate > 0)
    # The queue also shrinks when its wedges fail, but the backlog does not.
    is_completing = history.wedge_cost is not None and run.seconds_since_result < max(
        RECENT_SECONDS, history.wedge_cost
    )
    if history.latest_sample.ready_wedge_count and (is_arriving if history.trend == Trend.GROWING else is_completing):
        run.backlog_trend = history.trend
    load, clearing_load = shared_load.estimate_load(history.wedge_cost or 0.0)
    if history.wedge_cost is not None:
        run.needed_worker_count = math.ceil(load)
    run.is_at_capacity = load * OVERLOAD_FACTOR > run.worker_count and history.has_recent_queue()
    if has_no_worker(run) and run.backlog_wedge_count > run.unreachable_wedge_count and not run.is_paused:
        run.additional_worker_count = Load(load, clearing_load).compute_worker_count(run.backlog_wedge_count)
        return
    if run.backlog_trend != Trend.GROWING:
        return
    # A growing queue proves that the workers of that time were too few, whatever the estimate of the load is.
    insufficient_count = history.insufficient_worker_count
    if run.busy_worker_count >= max(load, insufficient_count * WORKER_HEADROOM, 1):  # Enough have joined.
        run.backlog_trend = Trend.STEADY
        return
    if not is_completing:
        return
    if is_read_bound(run):
        # Each further worker would lengthen the reads of the others, so the time for reads is no demand for workers.
        load, clearing_load = shared_load.processing_load
        insufficient_count = 0
    run.needed_worker_count = max(math.ceil(load), insufficient_count + 1)
    if is_read_bound(run) and run.needed_worker_count <= run.busy_worker_count:
        return
    sufficient_count = max(load, insufficient_count) * WORKER_HEADROOM
    target_count = math.ceil(sufficient_count + min(clearing_load, sufficient_count))
    run.additional_worker_count = max(target_count - run.busy_worker_count, 0)


def _compute_load(costs: dict[RunHistory, float]) -> Load:
    load = sum(history.latest_sample.wedge_rate * cost for history, cost in costs.items())
    queued_seconds = sum(history.latest_sample.ready_wedge_count * cost for history, cost in costs.items())
    return Load(load, queued_seconds / BACKLOG_CLEARING_SECONDS)
