"""Workers that are killed, paused or stopped while their slots hold batches of fast wedges."""

import signal

import pytest

from tests.support.workers import WorkerPool, assert_results_are_correct


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_each_wedge_of_a_lost_batch_gets_one_result(shared_cluster, tmp_path, signal_number):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        run = pool.create_run(1000)
        worker = pool.start_worker("--slots", 2, "--lease-duration", "2s", PROCESSOR_ACTION="sleep_for 0.005")
        worker.wait_for_events("commit_accepted", 20)
        worker.send_signal(signal_number)
        successor = pool.start_worker("--slots", 2)
        assert_results_are_correct(run)
        worker.send_signal(signal.SIGCONT)
        retries = [event for event in successor.list_events("granted") if event["failure_count"]]
        if signal_number == signal.SIGTERM:
            assert worker.wait(60) == 0 and not retries
            ended = worker.list_events("commit_accepted") + worker.list_events("released")
            assert sorted(event["token"] for event in ended) == sorted(
                e["token"] for e in worker.list_events("granted")
            )
