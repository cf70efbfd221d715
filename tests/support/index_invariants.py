"""Compares each incremental index of the state machine with a full recomputation. No check changes the machine.

A frame set whose change an index has yet to take is exempt, so a failure means that the change was never recorded.
"""

from wedgeline.registry.retention.plans import PlanIndex
from wedgeline.registry.run_index import get_run_class, is_incomplete
from wedgeline.registry.status.catalog import CACHED_GAP_LIMIT, _adapt_status, compute_hit_rate


def check_indexes(machine):
    state = machine.state
    assert list(state.run_ids) == sorted(state.runs), "`run_ids` has each run"
    assert list(state.change_times.values()) == sorted(state.change_times.values()), "the oldest change is first"
    for receiver in state.locations.receivers.values():
        indexed_series = [series for each in receiver.inventory.series_by_collection.values() for series in each]
        assert sorted(indexed_series) == sorted(receiver.inventory), "each series of an inventory is indexed"
    _check_run_index(state)
    _check_plans(state, machine._archive._planner)
    _check_catalog(state, machine.catalog)
    _check_packing(state, machine._packer)


def _list_indexed_frame_sets(state, subscription):
    changed_ids = {*subscription.changed_ids, *subscription.unvisited_ids, *state.changes.collection_ids}
    return [
        frame_set
        for frame_set_id, frame_set in state.frame_sets.items()
        if frame_set_id not in changed_ids and changed_ids.isdisjoint(frame_set.run_ids)
    ]


def _check_run_index(state):
    index = state.run_index
    queues = [queue for each in index._queues.values() for queue in each.values()]
    for runs in (*index._undrained_runs.values(), *index._busy_runs.values(), index._incomplete_runs, *queues):
        assert runs.keys() <= state.runs.keys(), "no deleted run is indexed"
    assert index.session_run_ids <= set(index.active_ids) <= set(index.undrained_ids) <= state.runs.keys()
    wedge_counts = [sum(counts[column] for counts in index._wedge_counts.values()) for column in (0, 1)]
    assert [index.backlog_wedge_count, index.failing_wedge_count] == wedge_counts, (
        "the sums of wedges match their terms"
    )
    for frame_set in _list_indexed_frame_sets(state, index._subscription):
        for run in state.list_runs(frame_set):
            processor, run_id, is_undrained = run.info.processor, run.run_id, not run.is_drained
            assert (run_id in index._undrained_runs.get(processor, ())) == is_undrained, "undrained runs are indexed"
            assert (run_id in index._incomplete_runs) == (is_undrained and is_incomplete(frame_set)), (
                "incomplete runs are indexed"
            )
            has_session, backlog_count = bool(frame_set.active_sessions), run.backlog_wedge_count
            memberships = [run_id in ids for ids in (index.undrained_ids, index.session_run_ids, index.active_ids)]
            assert memberships == [is_undrained, has_session, has_session or backlog_count > 0], "each set has its runs"
            assert index._wedge_counts.get(run_id, (0, 0)) == (backlog_count, len(run.failing)), "wedges are counted"
            assert not run.leased or run_id in index._busy_runs[processor], "busy runs are indexed"
            run_classes = [key for key, queue in index._queues.get(processor, {}).items() if run_id in queue]
            assert run_classes == list(filter(None, [get_run_class(run)])), "a run with work is in its queue"


def _check_plans(state, planner):
    archive, plans = state.copies.archive, planner.plans
    if archive is None or planner._archives != state.copies.describe_archives():
        return
    rebuilt = PlanIndex()
    for plan in plans.plans.values():
        rebuilt.add_plan(plan)
    assert vars(rebuilt) == vars(plans), "the index of the plans and their sums match the plans"
    assert plans.plans.keys() <= state.frame_sets.keys() | planner._subscription.changed_ids, "no plan is left over"
    for frame_set in _list_indexed_frame_sets(state, planner._subscription):
        frame_set_id, plan = frame_set.frame_set_id, planner.create_plan(frame_set, archive)
        is_stored = plan.list_work_kinds() or plan.unarchived_run_count
        assert plans.plans.get(frame_set_id) == (plan if is_stored else None), "each plan is current"
        assert (frame_set_id in planner._archived_frame_set_ids) == plan.has_archived_frames, (
            "the scrub finds each file"
        )


def _check_catalog(state, catalog):
    if catalog._archives != state.copies.describe_archives():
        return
    observer, reporter, doubtful_ids = catalog._observer, catalog._reporter, state.locations.list_doubtful_collections()
    cached_runs = []
    for frame_set in _list_indexed_frame_sets(state, catalog._subscription):
        frame_set_id, runs = frame_set.frame_set_id, state.list_runs(frame_set)
        assert all(catalog.hit_rates[run.run_id] == compute_hit_rate(run) for run in runs), "each hit rate is current"
        is_damaged = state.copies.get_frame_copies(frame_set_id).is_damaged
        assert (frame_set_id in catalog.damaged_frame_set_ids) == is_damaged, "damaged frame sets are indexed"
        run_ids = [run.run_id for run in runs if run.is_drained and observer.lacks_partition(run)]
        assert catalog.incomplete_run_ids.get(frame_set_id, []) == run_ids, "runs that lack a partition are indexed"
        if doubtful_ids.isdisjoint([frame_set_id, *frame_set.run_ids]):
            cached_runs += [run for run in runs if run.run_id in catalog._statuses]
    if cached_runs:
        _check_statuses(catalog, reporter, cached_runs)


def _check_statuses(catalog, reporter, runs):
    """A status makes the planner take its changes and stores the shared loads, so both are suspended here."""

    def count_workers(processor):
        return observer.measure_pool(processor).worker_count

    observer, planner = catalog._observer, catalog._observer._archive._planner
    shared_loads, planner.update_plans = observer._shared_loads.copy(), lambda: None
    try:
        storage = catalog._describe_storage()
        if catalog._is_cache_valid(storage):
            runs = [run for run in runs if catalog._is_status_valid(catalog._statuses[run.run_id], storage)]
            for run, status in zip(runs, reporter.describe_runs(runs, CACHED_GAP_LIMIT), strict=True):
                cached_status = _adapt_status(catalog._statuses[run.run_id], CACHED_GAP_LIMIT, count_workers)
                assert cached_status == status, "each cached status is current"
    finally:
        observer._shared_loads = shared_loads
        del planner.update_plans


def _check_packing(state, packer):
    for frame_set in _list_indexed_frame_sets(state, packer._subscription):
        for run in state.list_runs(frame_set):
            assert not run.committed or run.run_id in state.change_times, "each unpacked result is packed in time"
            is_due = len(run.committed) >= state.settings.part_wedge_count
            assert not is_due or run.run_id in packer._changed_ids or packer.has_job(run.run_id), (
                "a full part is packed"
            )
        assert not frame_set.log.sections or frame_set.frame_set_id in state.change_times, "each row is packed in time"
