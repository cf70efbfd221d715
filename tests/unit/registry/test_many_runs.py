"""The coordinator's work must not depend on the number of runs. These tests count lines, and measure no time."""

import sys
from collections import Counter
from pathlib import Path
from unittest import mock

import pytest

from tests.unit.registry import harness as harness_module
from tests.unit.registry.harness import PACK_DELAY, REPAIR_DELAY, Harness, create_rows
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_retention import overfill_receivers
from wedgeline import registry
from wedgeline.protocol import control
from wedgeline.protocol.records import pack_rows
from wedgeline.protocol.status import RunRow
from wedgeline.registry import machine
from wedgeline.registry.archive import planning
from wedgeline.registry.clock import RATE_WINDOW
from wedgeline.registry.core import Phase
from wedgeline.registry.runs import claims
from wedgeline.registry.status import catalog, observer

REGISTRY_DIRECTORY = str(Path(registry.__file__).parent)
FEW_RUNS, MANY_RUNS = 20, 200


@pytest.fixture
def skip_invariants(monkeypatch):
    """Their cost is linear in the runs."""
    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)


def count_registry_lines(function):
    """Return how many lines of the registry's modules `function` executes. A loop counts once for each iteration."""
    line_count = 0

    def record_line(_frame, _event, _argument):
        nonlocal line_count
        line_count += 1
        return record_line

    sys.settrace(lambda frame, *_: record_line if frame.f_code.co_filename.startswith(REGISTRY_DIRECTORY) else None)
    try:
        function()
    finally:
        sys.settrace(None)
    return line_count


def create_short_run(admin, name, processor="processor"):
    run = admin.create_run(name, processor=processor)
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    return run


def create_cluster(run_count, processor):
    harness = Harness()
    admin = harness.create_client()
    for index in range(run_count):
        create_short_run(admin, f"scan-{index}", processor)
    return harness, admin


def list_rows(admin):
    rows = []
    while page := admin.wait_for_reply(control.ListRunRows(rows[-1].run_id if rows else 0)).rows:
        rows += page
    return rows


def count_lines_of_one_run(run_count):
    harness, admin = create_cluster(run_count, None)
    archiver = ModelArchiver(harness)
    harness.advance_time(1)
    archiver.complete_jobs()
    harness.advance_time(planning.RUN_JOB_INTERVAL + 1)  # Each run job leaves a pause until then.

    def serve_run():
        run = create_short_run(admin, "last")
        admin.complete_wedges()
        archiver.complete_jobs()
        assert admin.get_status(run).is_archived and admin.get_cluster_status().run_count == run_count + 1
        assert len(admin.call(control.SearchRuns("", True, 0, 5)).runs) == 5
        admin.call(control.DeleteRun(run.run_id, force=True))
        harness.advance_time(2)

    return count_registry_lines(serve_run)


def count_lines_of_archive_jobs(run_count, is_space_short=False):
    harness, _ = create_cluster(run_count, None)
    archiver = ModelArchiver(harness)
    if is_space_short:
        overfill_receivers(harness)
    harness.advance_time(3)
    return count_registry_lines(lambda: [archiver.commit_job(archiver.claim_job()) for _ in range(10)])


def count_lines_of_releases(run_count):
    return count_lines_of_archive_jobs(run_count, is_space_short=True)


def count_lines_of_claims(run_count):
    harness, admin = create_cluster(run_count, "processor")
    harness.advance_time(1)
    return count_registry_lines(lambda: [admin.commit_result(admin.claim_wedge()) for _ in range(3)])


def count_lines_beside_a_backlog(run_count):
    """No status is requested, because the load of all waiting runs is summed once a second for that."""
    harness, _ = create_cluster(run_count, "processor")
    harness.advance_time(13)  # The rates of all runs have fallen to zero.
    with mock.patch.object(observer, "MAX_SAMPLED_RUN_COUNT", 10):
        return count_registry_lines(lambda: harness.advance_time(2))


@pytest.mark.parametrize(
    "count_lines",
    [
        count_lines_of_one_run,
        count_lines_beside_a_backlog,
        count_lines_of_archive_jobs,
        count_lines_of_releases,
        count_lines_of_claims,
    ],
)
def test_work_does_not_grow_with_the_number_of_runs(skip_invariants, count_lines):
    assert count_lines(MANY_RUNS) < count_lines(FEW_RUNS) + MANY_RUNS - FEW_RUNS


def test_waiting_runs_take_turns_and_a_priority_applies_to_the_last_one(harness, admin, monkeypatch):
    monkeypatch.setattr(claims, "MAX_COMPETING_RUN_COUNT", 2)
    runs = [admin.create_run(f"run-{index}", wedge_size=1) for index in range(8)]
    for run in runs:
        admin.save_frames(run, range(20))
    assert {admin.claim_wedge().run_id for _ in range(12)} == {run.run_id for run in runs}
    admin.call(control.SetPriority(runs[-1].run_id, 100))
    assert Counter(admin.claim_wedge().run_id for _ in range(10))[runs[-1].run_id] >= 9


def test_claim_reaches_a_run_behind_more_unclaimable_runs_than_it_examines(harness, admin, monkeypatch):
    monkeypatch.setattr(claims, "MAX_EXAMINED_RUN_COUNT", 2)
    for index in range(5):
        admin.save_frames(admin.create_run(f"pinned-{index}"), range(20))
        admin.commit_result(admin.claim_wedge(fingerprint=f"pin-{index}", wait_seconds=1))
    admin.save_frames(run := admin.create_run("last"), range(10))
    assert admin.claim_wedge(fingerprint="v2", wait_seconds=1).run_id == run.run_id


def test_archive_counts_each_run_as_unarchived_until_a_successor_has_planned_it(harness, admin, monkeypatch):
    monkeypatch.setattr(planning, "PASS_STEP_SIZE", 1)
    runs = [create_short_run(admin, f"scan-{index}", None) for index in range(12)]
    archiver = ModelArchiver(harness)
    harness.restart_coordinator()
    assert admin.get_cluster_status().archive.unarchived_run_count == len(runs)
    archiver.complete_jobs()
    assert all(admin.get_status(run).is_archived for run in runs)


def test_rows_equal_the_statuses_through_changes_and_faults(harness, admin, monkeypatch):
    def check_rows(*expected_titles):
        statuses = [admin.get_status(run) for run in runs]
        assert list_rows(admin) == [RunRow.create(run.run_id, each) for run, each in zip(runs, statuses, strict=True)]
        assert [status.findings[0].title for status in statuses] == list(expected_titles)

    monkeypatch.setattr(catalog, "MAX_COMPUTED_STATUS_COUNT", 1)
    runs = [create_short_run(admin, "stored", None), create_short_run(admin, "processed"), admin.create_run("open")]
    admin.complete_wedges()
    harness.advance_time(PACK_DELAY + RATE_WINDOW + 2)
    assert len(harness.active_node.core.machine.catalog._statuses) == 2
    check_rows("Complete", "Complete", "Waiting for frames")
    admin.call(control.SetPriority(runs[0].run_id, 5))
    check_rows("Complete", "Complete", "Waiting for frames")
    harness.receivers[0].stop()
    assert [row.title for row in list_rows(admin)[:2]] == ["One copy"] * 2
    harness.advance_time(2 * REPAIR_DELAY)
    check_rows("Complete", "Complete", "Waiting for frames")
    ModelArchiver(harness).client.disconnect()
    harness.advance_time(60)
    check_rows(*["Archive stopped"] * 3)
    ModelArchiver(harness).complete_jobs()
    check_rows("Complete", "Complete", "Waiting for frames")


@pytest.mark.parametrize("gap_limit", [0, 10, 11])
def test_listing_computes_no_status_of_a_settled_run(harness, admin, monkeypatch, gap_limit):
    run = admin.call(admin.format_staged_run())
    admin.save_frames(run, [number for number in range(24) if number % 2])
    admin.wait_for_reply(control.FinishRun(run.run_id, 24))
    harness.advance_time(PACK_DELAY + RATE_WINDOW + 2)
    admin.send(admin.format_claim(wait_seconds=60))  # The worker count changes without a write.
    run_ids = [info.run_id for info in admin.call(control.ListRuns()).runs]
    expected = [admin.call(control.GetRunStatus(run_id, gap_limit)).status for run_id in run_ids]
    assert (expected[0].worker_count, len(expected[0].gaps)) == (1, gap_limit)
    if gap_limit <= catalog.CACHED_GAP_LIMIT:
        monkeypatch.delattr("wedgeline.registry.status.queries.RunQueries.describe_current_runs")
    assert admin.call(control.ListRunStatuses(0, gap_limit)).statuses == expected


def test_statuses_are_listed_in_pages(admin, monkeypatch):
    monkeypatch.setattr("wedgeline.registry.status.catalog.STATUS_PAGE_SIZE", 2)
    runs = [admin.create_run(name) for name in "abc"]
    first = admin.call(control.ListRunStatuses(0, 10))
    second = admin.call(control.ListRunStatuses(first.last_run_id, 10))
    assert [status.name for status in first.statuses + second.statuses] == [run.name for run in runs]
    assert not admin.call(control.ListRunStatuses(second.last_run_id, 10)).statuses


def test_stage_has_no_position_in_the_order_by_hit_rate(admin):
    run = admin.call(admin.format_staged_run())
    admin.save_frames(run, range(10))
    admin.commit_result(admin.claim_wedge(), counters={"hits": 1})
    grant = admin.wait_for_reply(control.ClaimWedge("key", "worker", "index", "v1", 10, 0))
    admin.commit_result(grant, counters={"hits": 10})
    assert [status.name for status in admin.call(control.SearchRuns("", True, 0, 5)).runs] == ["run", "run.index"]


def test_small_parts_stay_in_their_summaries_and_need_no_receiver():
    harness = Harness()
    admin = harness.create_client()
    short_run, long_run = create_short_run(admin, "short"), admin.create_run("long", processor=None)
    admin.save_frames(long_run, range(1000))
    admin.complete_wedges()
    results = admin.call(control.ListResults(short_run.run_id, 0, 0))
    harness.advance_time(PACK_DELAY + 1)
    assert admin.get_status(short_run).is_packed
    assert [pointer.collection_id for pointer in harness.archive_objects] == [long_run.frame_set_id]
    harness.restart_coordinator()
    harness.is_archive_reachable = False
    assert admin.call(control.ListResults(short_run.run_id, 0, 0)) == results
    assert admin.call(control.GetFrameTable(short_run.run_id, 0, 10, False)).table == pack_rows(create_rows(range(10)))
    assert admin.get_status(short_run).is_complete
    new_run = admin.create_run("again", source=short_run)
    grant = admin.claim_wedge()
    assert (grant.run_id, grant.table) == (new_run.run_id, pack_rows(create_rows(range(10))))


def test_load_of_many_runs_sends_heartbeats_and_writes_nothing_before_its_end(harness, admin, monkeypatch):
    """A standby would depose a coordinator without heartbeats, and its own load would be as long."""

    def write_and_restore(self, run):
        self.state.batches.put_record(run.record)
        self.state.batches.end_group()
        finish_run_restore(self, run)

    runs = [create_short_run(admin, f"scan-{index}") for index in range(20)]
    finish_run_restore = machine.StateMachine._finish_run_restore
    monkeypatch.setattr(machine.StateMachine, "_finish_run_restore", write_and_restore)
    monkeypatch.setattr(machine, "RESTORE_STEP_SIZE", 1)
    harness.nodes.clear()
    successor, standby = harness.start_node("coordinator-0"), harness.start_node("coordinator-1")
    transactions, execute = [], harness.store.execute
    monkeypatch.setattr(harness.store, "execute", lambda request: (transactions.append(request), execute(request))[1])
    harness.advance_time(2)
    assert (successor.core.phase, standby.core.phase) == (Phase.LOADING, Phase.STANDBY)
    assert not any(getattr(request, "writes", None) for request in transactions)
    harness.wait_until(lambda: successor.core.is_active)
    admin.complete_wedges()
    monkeypatch.undo()
    harness.restart_coordinator()  # The digest of the records and the clients' positions are valid.
    assert all(admin.get_status(run).is_complete for run in runs)
