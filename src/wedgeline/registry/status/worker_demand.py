"""The demand for the workers of one processor."""

from wedgeline.protocol.demand import GetWorkerDemand, WorkerDemand
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.archived_records import find_unreachable_wedges
from wedgeline.registry.state import State
from wedgeline.registry.status.observer import Observer, list_busy_worker_ids


def get_worker_demand(state: State, observer: Observer, _: PendingCall, request: GetWorkerDemand) -> WorkerDemand:
    processor = request.processor
    backlog_count = queued_count = 0
    queued_runs = (run for queue in state.run_index.get_queues(processor).values() for run in queue.values())
    for run in {*queued_runs, *state.run_index.list_busy_runs(processor)}:
        if not run.record.is_paused:
            unreachable_wedges = find_unreachable_wedges(state, run)
            backlog_count += run.backlog_wedge_count - unreachable_wedges.difference_cardinality(run.awaiting_parent)
            queued_count += run.ready.difference_cardinality(unreachable_wedges)
    busy_ids = list_busy_worker_ids(state, processor)
    idle_ids = {claim.worker_id for claim in state.parked.list_claims(processor)} - busy_ids
    slot_count = observer.measure_pool(processor).shared_load.estimate_worker_count(backlog_count)
    return WorkerDemand(slot_count, queued_count, sorted(busy_ids), sorted(idle_ids), observer.is_recovering)
