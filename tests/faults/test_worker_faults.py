"""Real worker processes whose processor, supervisor or surroundings fail."""

import os
import signal
import time

import pytest

from tests.support import is_running, pause_process, wait_until
from tests.support.workers import WorkerPool, assert_results_are_correct, get_payload, list_event_kinds
from wedgeline.worker.settings import DEFAULT_SHUTDOWN_TIMEOUT

SKEWED_CLOCK_MODULE = """
import itertools, time
real_time_ns, offsets = time.time_ns, itertools.cycle([86400 * 10**9, -86400 * 10**9])
time.time_ns = lambda: real_time_ns() + next(offsets)
time.time = lambda: time.time_ns() / 1e9
"""


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def wait_until_dead(pids):
    wait_until(lambda: not any(map(is_running, pids)))


@pytest.mark.parametrize(
    ("action", "expected_reason"),
    [
        ("raise_error", "ValueError: bad geometry in wedge 1"),
        ("crash_process", "killed by signal 9"),
        ("hold_gil 600", "attempt timeout"),
    ],
)
def test_wedge_that_fails_every_processor_blocks_no_other(pool, action, expected_reason):
    run = pool.create_run(8, {1: action})
    pool.start_worker("--attempt-timeout", "1s" if "timeout" in expected_reason else "5min")

    wait_until(lambda: run.get_status().completed_wedge_count == 7)
    wait_until(lambda: list_event_kinds(run, 1).count("failed") >= 2)
    status = run.get_status()
    assert status.watermark == 1
    assert [wedge.wedge_index for wedge in status.failing_wedges] == [1]
    assert expected_reason in status.failing_wedges[0].reason

    pool.fix_processor()
    assert_results_are_correct(run)
    assert run.get_status().failing_wedges == []


def test_attempt_timeout_grows_until_a_slow_wedge_finishes(pool):
    run = pool.create_run(1, {0: "sleep_for 1"})
    worker = pool.start_worker("--attempt-timeout", "400ms")
    assert_results_are_correct(run)
    reasons = [event["reason"] for event in worker.list_events("failed")]
    assert reasons[0].endswith("timeout of 0.4 s") and reasons[1].endswith("timeout of 0.8 s")


def test_attempt_timeout_kills_the_programs_of_the_processor(pool):
    pool.create_run(1, {0: "wait_until_fixed"})
    pool.start_worker("--attempt-timeout", "1s")
    wait_until_dead(pool.wait_for_processor_pids())


def test_worker_that_fails_every_wedge_backs_off_next_to_a_healthy_one(pool):
    run = pool.create_run(60)
    broken_worker = pool.start_worker(PROCESSOR_ACTION="raise_error")
    grants = broken_worker.wait_for_events("granted", 5)
    assert grants[4]["monotonic_time"] - grants[0]["monotonic_time"] >= 0.75

    pool.start_worker()
    assert_results_are_correct(run)
    assert len(broken_worker.list_events("granted")) < 30
    assert broken_worker.poll() is None


def test_processor_that_holds_the_gil_outlasts_its_lease(pool):
    run = pool.create_run(1, {0: "hold_gil 5"})
    pool.start_worker("--lease-duration", "2s", "--slots", 2)
    assert_results_are_correct(run)
    assert list_event_kinds(run, 0) == ["granted", "committed"]


def test_skewed_wall_clock_changes_nothing(pool, tmp_path):
    (tmp_path / "clock").mkdir()
    (tmp_path / "clock" / "sitecustomize.py").write_text(SKEWED_CLOCK_MODULE)
    run = pool.create_run(2, {0: "sleep_for 3"})
    worker = pool.start_worker("--lease-duration", "2s", PYTHONPATH=str(tmp_path / "clock"))
    assert_results_are_correct(run)
    assert list_event_kinds(run, 0) == list_event_kinds(run, 1) == ["granted", "committed"]
    assert not worker.list_events("granted")[0]["timestamp"].startswith(time.strftime("%Y-%m-%d", time.gmtime()))


def test_lone_surviving_worker_completes_the_wedges_of_killed_and_paused_ones(pool):
    run = pool.create_run(12)
    workers = [
        pool.start_worker("--slots", 2, "--lease-duration", "2s", PROCESSOR_ACTION="sleep_for 600") for _ in range(3)
    ]
    for worker, signal_number in zip(workers, [signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP], strict=True):
        worker.wait_for_events("granted", 2)
        worker.send_signal(signal_number)

    pool.run_worker("--exit-when-idle", "--name", "survivor")
    assert_results_are_correct(run)
    assert {result.worker_id for result in run.iter_results()} == {"survivor/0"}


def test_paused_worker_has_its_commit_refused_and_carries_on(pool):
    run = pool.create_run(1, {0: "read_and_wait_until_fixed"})
    paused_worker = pool.start_worker("--lease-duration", "2s")
    pool.wait_for_processor_pids()
    pause_process(paused_worker.pid)
    pool.fix_processor()
    pool.run_worker("--exit-when-idle", "--name", "successor")
    paused_worker.send_signal(signal.SIGCONT)

    (refusal,) = paused_worker.wait_for_events("commit_refused")
    assert (refusal["run"], refusal["wedge"]) == (run.name, 0)
    assert run.get_result(0).worker_id == "successor/0" and run.get_result(0).token > refusal["token"]
    assert_results_are_correct(pool.create_run(2))


def test_fenced_attempt_is_killed(pool):
    run = pool.create_run(1, {0: "wait_until_fixed"})
    worker = pool.start_worker("--lease-duration", "2s")
    pids = pool.wait_for_processor_pids()
    run.delete(force=True)
    worker.wait_for_events("fenced")
    wait_until_dead(pids)
    assert_results_are_correct(pool.create_run(2))


def test_sigkill_kills_the_child_and_its_programs(pool):
    run = pool.create_run(1, {0: "wait_until_fixed"})
    worker = pool.start_worker("--slots", 2, "--lease-duration", "1h")
    pids = pool.wait_for_processor_pids() + worker.list_child_pids()
    worker.kill()
    wait_until_dead(pids)
    wait_until(lambda: list_event_kinds(run, 0) == ["granted", "disconnected"])


def test_sigterm_to_every_process_finishes_the_wedge_and_claims_no_other(pool):
    run = pool.create_run(3, {0: "wait_until_fixed"})
    worker = pool.start_worker("--shutdown-timeout", "5min")
    pids = pool.wait_for_processor_pids()
    for pid in [worker.pid, *pids]:
        os.kill(pid, signal.SIGTERM)
    worker.wait_for_events("stopping")
    pool.fix_processor()
    assert worker.wait(60) == 0
    assert [list_event_kinds(run, index) for index in range(3)] == [["granted", "committed"], [], []]
    wait_until_dead(pids)


@pytest.mark.parametrize(("shutdown_timeout", "second_signal"), [("100ms", None), ("5min", signal.SIGINT)])
def test_shutdown_timeout_or_second_signal_releases_without_a_failure(pool, shutdown_timeout, second_signal):
    run = pool.create_run(1, {0: "wait_until_fixed"})
    worker = pool.start_worker("--shutdown-timeout", shutdown_timeout, "--slots", 2)
    pids = pool.wait_for_processor_pids()
    worker.terminate()
    worker.wait_for_events("stopping")
    if second_signal:
        worker.send_signal(second_signal)
    assert worker.wait(60) == 0
    assert list_event_kinds(run, 0) == ["granted", "released"]
    assert run.get_status().failing_wedges == []
    wait_until_dead(pids)


def test_child_that_dies_while_idle_is_replaced_without_a_failure(pool):
    worker = pool.start_worker()
    worker.wait_for_events("no_work")
    (child_pid,) = worker.list_child_pids()
    os.kill(child_pid, signal.SIGKILL)
    wait_until_dead([child_pid])
    assert_results_are_correct(pool.create_run(2))
    assert worker.list_events("failed") == []


def test_worker_stops_if_a_restarted_child_has_another_version(pool):
    run = pool.create_run(1, {0: "wait_until_fixed"})
    worker = pool.start_worker()
    child_pid, _ = pool.wait_for_processor_pids()
    with (pool.directory / f"{pool.name}.py").open("a") as module:
        module.write("__version__ = '2'\n")
    os.kill(child_pid, signal.SIGKILL)
    assert worker.wait(60) == 1
    assert "the processor changed" in worker.log_path.read_text()
    assert run.get_result(0) is None


def test_worker_that_starts_before_its_cluster_says_so_and_waits(cluster, tmp_path):
    with WorkerPool(cluster, tmp_path) as pool:
        run = pool.create_run(2)
        cluster.stop()
        worker, stopped_worker, idle_worker = (
            pool.start_worker(),
            pool.start_worker(),
            pool.start_worker("--exit-when-idle"),
        )
        assert "Connection refused" in worker.wait_for_events("registry_unavailable")[0]["reason"]
        stopped_worker.wait_for_events("registry_unavailable")
        stopped_worker.terminate()
        assert (stopped_worker.wait(60), idle_worker.wait(120)) == (0, 1)
        cluster.start()
        assert_results_are_correct(run)


def test_registry_outage_longer_than_the_lease_abandons_nothing(cluster, tmp_path):
    members = [node.name for node in cluster.get_nodes() if node.role == "etcd"]
    with WorkerPool(cluster, tmp_path) as pool:
        run = pool.create_run(2, {0: "wait_until_fixed"})
        worker = pool.start_worker("--lease-duration", "3s")
        pool.wait_for_processor_pids()
        for name in members:
            cluster.signal_node(name, signal.SIGSTOP)
        pool.fix_processor()
        worker.wait_for_events("commit_started")
        time.sleep(5)
        assert worker.list_events("commit_accepted") == []
        for name in members:
            cluster.signal_node(name, signal.SIGCONT)
        assert_results_are_correct(run)
        assert list_event_kinds(run, 0) == ["granted", "committed"]


def test_slot_keeps_its_leases_but_takes_no_third_while_results_cannot_be_stored(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2)
    with WorkerPool(cluster, tmp_path) as pool:
        run = pool.create_run(5)
        cluster.signal_node("receiver-1", signal.SIGKILL)
        worker = pool.start_worker("--lease-duration", "2s", PROCESSOR_ACTION="return_large_result_slowly")
        worker.wait_for_events("granted", 2)
        time.sleep(4)
        assert [list_event_kinds(run, index) for index in range(3)] == [["granted"], ["granted"], []]
        cluster.start_node("receiver-1")
        run.wait_until_complete(timeout=120)
        for index in range(5):
            assert run.get_result(index).payload == (get_payload(2 * index) + get_payload(2 * index + 1)) * 100


def test_repeated_sigterm_during_the_exit_gives_status_0(pool):
    worker = pool.start_worker()
    worker.wait_for_events("no_work")
    wait_until(lambda: worker.terminate() or worker.poll() is not None, interval=0.001)
    assert worker.returncode == 0


def test_paused_receiver_prevents_neither_results_nor_the_exit(cluster, tmp_path):
    with WorkerPool(cluster, tmp_path) as pool:
        run = pool.create_run(6)
        cluster.signal_node("receiver-1", signal.SIGSTOP)
        worker = pool.start_worker("--slots", 2)
        worker.wait_for_events("commit_accepted", 6)
        worker.terminate()
        assert worker.wait(DEFAULT_SHUTDOWN_TIMEOUT) == 0
        cluster.signal_node("receiver-1", signal.SIGCONT)
        assert_results_are_correct(run)
