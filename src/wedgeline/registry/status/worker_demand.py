"""The demand for the workers of one processor."""

from collections import defaultdict

from wedgeline.protocol.control import ClaimWedge
from wedgeline.protocol.demand import GetWorkerDemand, WorkerDemand
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.archived_records import find_unreachable_wedges
from wedgeline.registry.runs.code_identity import describe_claim_mismatch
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
    idle_claims = [claim for claim in state.parked.list_claims(processor) if claim.worker_id not in busy_ids]
    idle_ids = {claim.worker_id for claim in idle_claims}
    refused_ids = _find_refused_worker_ids(state, processor, idle_claims)
    slot_count = observer.measure_pool(processor).shared_load.estimate_worker_count(backlog_count)
    return WorkerDemand(
        slot_count, queued_count, sorted(busy_ids), sorted(idle_ids), observer.is_recovering, sorted(refused_ids)
    )


def _find_refused_worker_ids(state: State, processor: str, claims: list[ClaimWedge]) -> set[str]:
    """Return the workers of `claims` that a run with present or arriving wedges refuses."""
    claim_groups: dict[object, list[ClaimWedge]] = defaultdict(list)  # A run treats the claims of a group alike.
    for claim in claims:
        claim_groups[claim.fingerprint, claim.unreadable_run_ids, frozenset(claim.code_digests.items())].append(claim)
    worker_ids: set[str] = set()
    for run in state.run_index.list_undrained_runs(processor):
        refused_keys = [key for key, group in claim_groups.items() if _is_refused(run, group[0])]
        if refused_keys and _expects_workers(run):
            worker_ids.update(claim.worker_id for key in refused_keys for claim in claim_groups.pop(key))
    return worker_ids


def _is_refused(run: Run, claim: ClaimWedge) -> bool:
    return run.run_id in claim.unreadable_run_ids or describe_claim_mismatch(run.record, claim) is not None


def _expects_workers(run: Run) -> bool:
    has_work = run.backlog_wedge_count or run.frame_set.active_sessions or run.expects_parent_result
    return bool(has_work) and not run.record.is_paused
