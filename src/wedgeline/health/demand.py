"""Whether the workers of a run keep up, and how many it needs."""

import math
from collections.abc import Sequence

from wedgeline.health.history import OVERLOAD_FACTOR, RECENT_SECONDS, RunHistory
from wedgeline.protocol.status import RunStatus, Trend

WORKER_HEADROOM = 1.1
BACKLOG_CLEARING_SECONDS = 120.0
READ_BOUND_SHARE = 0.5


def is_read_bound(run: RunStatus) -> bool:
    return run.read_share is not None and run.read_share >= READ_BOUND_SHARE


def estimate_demand(run: RunStatus, history: RunHistory, sharing_histories: Sequence[RunHistory]) -> None:
    """Set the trend and the worker counts of `run`. `sharing_histories` are of all runs that share its workers."""
    run.read_share = history.compute_read_share()
    run.is_cost_measured = history.is_cost_measured
    is_arriving = run.sender_count > 0 and run.ingest_frames_per_second > 0
    # The queue also shrinks when its wedges fail, but the backlog does not.
    is_completing = history.wedge_cost is not None and run.seconds_since_result < max(
        RECENT_SECONDS, history.wedge_cost
    )
    if history.latest_sample.ready_wedge_count and (is_arriving if history.trend == Trend.GROWING else is_completing):
        run.backlog_trend = history.trend
    costs = {other: other.wedge_cost or history.wedge_cost or 0.0 for other in sharing_histories}
    load, _ = _compute_load(costs)
    if history.wedge_cost is not None:
        run.needed_worker_count = math.ceil(load)
    run.is_at_capacity = load * OVERLOAD_FACTOR > run.worker_count and history.has_recent_queue()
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
        costs = {other: other.compute_processing_cost() or 0.0 for other in sharing_histories}
        insufficient_count = 0
    load, clearing_load = _compute_load(costs)
    run.needed_worker_count = max(math.ceil(load), insufficient_count + 1)
    if is_read_bound(run) and run.needed_worker_count <= run.busy_worker_count:
        return
    sufficient_count = max(load, insufficient_count) * WORKER_HEADROOM
    target_count = math.ceil(sufficient_count + min(clearing_load, sufficient_count))
    run.additional_worker_count = max(target_count - run.busy_worker_count, 0)


def _compute_load(costs: dict[RunHistory, float]) -> tuple[float, float]:
    """Return the workers that the arriving wedges occupy, and those that would clear the queues in time."""
    load = sum(history.latest_sample.wedge_rate * cost for history, cost in costs.items())
    queued_seconds = sum(history.latest_sample.ready_wedge_count * cost for history, cost in costs.items())
    return load, queued_seconds / BACKLOG_CLEARING_SECONDS
