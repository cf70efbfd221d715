"""Fast wedges share claims, reads and commits, and one of them turns out to be slow or to fail."""

import os
import signal
from collections import Counter

import pytest

from tests.support import wait_until
from tests.support.workers import WorkerPool, assert_results_are_correct, list_event_kinds

WEDGE_COUNT = 200


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def list_batches(worker):
    """Return the wedge indexes of each claim. The lines of one claim share their time."""
    batches = {}
    for event in worker.list_events("granted"):
        batches.setdefault(event["monotonic_time"], []).append(event["wedge"])
    return list(batches.values())


def start_batch_with_action(pool, action, *options):
    """Return the run, the worker, and the index of the one wedge that performs `action` in the middle of a batch."""
    run = pool.create_run(WEDGE_COUNT)
    worker = pool.start_worker(*options, PROCESSOR_ACTION=f"act_once_within_batch {action}")
    path = pool.directory / "acting-wedge"
    wait_until(lambda: path.exists() and path.read_text())
    return run, worker, int(path.read_text())


def test_fast_wedges_share_claims_and_keep_their_own_tokens(pool):
    run = pool.create_run(WEDGE_COUNT)
    worker = pool.start_worker("--exit-when-idle")
    assert worker.wait(120) == 0
    assert_results_are_correct(run)
    assert max(map(len, list_batches(worker))) > 2
    assert len({result.token for result in run.iter_results()}) == WEDGE_COUNT


def test_slow_wedges_are_claimed_one_at_a_time(pool):
    run = pool.create_run(8)
    worker = pool.start_worker("--exit-when-idle", PROCESSOR_ACTION="sleep_for 0.11")
    assert worker.wait(120) == 0
    assert_results_are_correct(run)
    assert list_batches(worker) == [[index] for index in range(8)]


def test_hung_wedge_delays_no_other_wedge_of_its_batch(pool):
    run, worker, hung_index = start_batch_with_action(pool, "wait_until_fixed", "--lease-duration", 600)
    wait_until(lambda: run.get_status().watermark == hung_index)
    wait_until(lambda: run.get_status().leased_wedge_count == 1)
    assert hung_index + 1 in {event["wedge"] for event in worker.list_events("released")}
    pool.start_worker()
    wait_until(lambda: run.get_status().completed_wedge_count == WEDGE_COUNT - 1)
    pool.fix_processor()
    assert_results_are_correct(run)
    assert not worker.list_events("failed") and not worker.list_events("commit_refused")
    assert list_event_kinds(run, hung_index)[-2:] == ["granted", "committed"]


@pytest.mark.parametrize("action", ["raise_error", "exit_process"])
def test_failure_within_a_batch_counts_only_for_its_wedge(pool, action):
    run, worker, failed_index = start_batch_with_action(pool, action)
    assert_results_are_correct(run)
    assert [event["wedge"] for event in worker.list_events("failed")] == [failed_index]
    retries = Counter(event["wedge"] for event in worker.list_events("granted") if event["failure_count"])
    assert retries == {failed_index: 1}


def test_signal_within_a_batch_discards_only_the_truncated_result(pool):
    run, worker, truncated_index = start_batch_with_action(pool, "truncate_at_signal SIGUSR1")
    (child_pid,) = pool.wait_for_processor_pids()
    os.kill(child_pid, signal.SIGUSR1)
    assert_results_are_correct(run)
    assert [event["wedge"] for event in worker.list_events("failed")] == [truncated_index]
