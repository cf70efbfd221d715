"""Grants, leases and histories after a change of priority, an exclusion or a takeover."""

from collections import Counter

import pytest

from tests.unit.registry.test_slow_store import delay_transactions
from wedgeline.errors import StaleTokenError
from wedgeline.protocol import control
from wedgeline.registry import bitmaps


def count_grants(client, grant_count):
    return Counter(client.claim_wedge(duration=600).run_id for _ in range(grant_count))


def create_backlog(admin, name, is_finished):
    run = admin.create_run(name, wedge_size=1)
    admin.save_frames(run, range(600))
    if is_finished:
        admin.finish_run(run)
    return run


@pytest.mark.parametrize("is_finished", [False, True])
def test_lowered_priority_starves_no_run(admin, is_finished):
    urgent, other = [create_backlog(admin, name, is_finished) for name in ("urgent", "other")]
    admin.call(control.SetPriority(urgent.run_id, 1000))
    assert count_grants(admin, 400) == {urgent.run_id: 400}
    admin.call(control.SetPriority(urgent.run_id, 1))
    assert abs(count_grants(admin, 40)[other.run_id] - 20) <= 1


def test_credit_against_a_paused_run_starves_no_new_run(admin):
    urgent, _ = [create_backlog(admin, name, False) for name in ("urgent", "other")]
    admin.call(control.SetPriority(urgent.run_id, 1000))
    count_grants(admin, 400)
    admin.call(control.SetPaused(urgent.run_id, True))
    new_run = create_backlog(admin, "new", False)
    assert abs(count_grants(admin, 40)[new_run.run_id] - 20) <= 1


def test_finished_runs_get_grants_in_proportion_to_their_priorities(admin):
    priorities = {create_backlog(admin, f"run-{priority}", True).run_id: priority for priority in (1, 3, 6)}
    for run_id, priority in priorities.items():
        admin.call(control.SetPriority(run_id, priority))
    assert count_grants(admin, 100) == {run_id: 10 * priority for run_id, priority in priorities.items()}


def test_finished_runs_together_get_the_share_of_one_open_run(admin):
    runs = [create_backlog(admin, f"run-{index}", is_finished=index > 0) for index in range(3)]
    assert count_grants(admin, 60) == {run.run_id: count for run, count in zip(runs, (30, 15, 15), strict=True)}


def test_wedge_whose_frames_are_all_excluded_keeps_its_history_and_gets_no_grant(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    admin.release_lease(admin.claim_wedge(), "the indexer crashed")
    admin.claim_wedge(wait_seconds=5)
    admin.call(control.ExcludeFrames(run.run_id, bitmaps.serialize_bitmap(bitmaps.create_range(0, 10)), "ice"))
    for _ in range(2):
        events = admin.call(control.GetWedgeHistory(run.run_id, 0)).events
        assert [event.kind for event in events] == ["granted", "failed", "granted", "revoked"]
        assert isinstance(admin.claim_wedge(wait_seconds=1), control.NoWork)
        status = admin.get_status(run)
        assert (status.is_complete, status.watermark, status.failing_wedge_count) == (True, 1, 0)
        harness.restart_coordinator()


def test_takeover_revokes_only_the_lease_whose_holder_does_not_reconnect(harness, admin, run):
    admin.save_frames(run, range(20))
    dead_worker, live_worker = harness.create_client(), harness.create_client()
    dead_grant, live_grant = dead_worker.claim_wedge(duration=600), live_worker.claim_wedge(duration=600)
    harness.restart_coordinator()
    harness.advance_time(4)
    live_worker.connect()
    assert admin.claim_wedge(wait_seconds=30).wedge_index == dead_grant.wedge_index
    harness.advance_time(30)
    live_worker.commit_result(live_grant)
    with pytest.raises(StaleTokenError, match="disconnected"):
        dead_worker.commit_result(dead_grant)


def test_slow_store_does_not_keep_the_lease_of_a_disconnected_worker(harness, admin, run):
    admin.save_frames(run, range(10))
    worker = harness.create_client()
    worker.claim_wedge(duration=600)
    worker.disconnect()
    delay_transactions(harness, admin, lambda: None)
    assert admin.get_status(run).leased_wedge_count == 0
