"""Signals to every process of a worker, whose processor answers them with a partial result and no error."""

import contextlib
import os
import shlex
import signal

import pytest

from tests.support import is_running, wait_until
from tests.support.workers import WorkerPool, assert_results_are_correct, list_event_kinds

SCRIPT = "trap 'echo partial; exit 0' TERM HUP USR1; echo $PPID $$ > new; mv new pids; while :; do sleep 0.02; done"
PROGRAM = shlex.join(["sh", "-c", SCRIPT])
LONG_COMMIT_DELAY_MODULE = "from wedgeline.worker import settings; settings.COMMIT_DELAY = 3600"


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def assert_nothing_is_committed(run, worker):
    worker.wait(60)
    wait_until(lambda: len(list_event_kinds(run, 0)) > 1)
    assert run.get_result(0) is None


@pytest.mark.parametrize("is_command", [True, False])
@pytest.mark.parametrize(
    ("order", "signal_number"),
    [
        ("supervisor slot program", signal.SIGTERM),
        ("supervisor program", signal.SIGTERM),
        ("slot program supervisor", signal.SIGTERM),
        ("program slot supervisor", signal.SIGTERM),
        ("program supervisor", signal.SIGUSR1),
    ],
)
def test_output_of_an_interrupted_program_is_not_committed(pool, is_command, order, signal_number):
    run = pool.create_run(1, {0: f"run_program {PROGRAM}"})
    worker = pool.start_worker(*(["--command", PROGRAM, "--scratch", pool.directory] if is_command else []))
    slot_pid, program_pid = pool.wait_for_processor_pids()
    for name in order.split():
        with contextlib.suppress(ProcessLookupError):
            os.kill({"supervisor": worker.pid, "slot": slot_pid, "program": program_pid}[name], signal_number)
        if name == "program":
            wait_until(lambda: not is_running(program_pid), interval=0.3)
    assert_nothing_is_committed(run, worker)


def test_program_that_alone_is_signalled_fails_and_its_retry_is_committed(pool):
    run = pool.create_run(1)
    command = shlex.join(["sh", "-c", f"if [ -e pids ]; then echo whole; else {SCRIPT}; fi"])
    worker = pool.start_worker("--command", command, "--scratch", pool.directory)
    os.kill(pool.wait_for_processor_pids()[1], signal.SIGTERM)
    run.wait_until_complete(120)
    assert bytes(run.get_result(0).payload) == b"whole\n"
    assert "received SIGTERM" in worker.wait_for_events("failed")[0]["reason"]


def test_program_has_no_tracer_on_request(pool):
    run = pool.create_run(1)
    command = "grep TracerPid /proc/self/status"
    pool.start_worker("--command", command, "--no-trace-signals", "--scratch", pool.directory)
    run.wait_until_complete(120)
    assert bytes(run.get_result(0).payload) == b"TracerPid:\t0\n"


@pytest.mark.parametrize("option", ["--trace-signals", "--no-trace-signals"])
@pytest.mark.parametrize("action", ["truncate_in_event_loop", "truncate_in_native_handler"])
def test_result_after_a_signal_that_the_slot_cannot_observe_is_not_committed(pool, action, option):
    run = pool.create_run(2, {0: action})
    worker = pool.start_worker(option)
    os.kill(*pool.wait_for_processor_pids(), signal.SIGTERM)
    worker.wait_for_events("granted", 2)
    worker.terminate()
    assert_nothing_is_committed(run, worker)


@pytest.mark.parametrize("name", ["SIGTERM", "SIGINT", "SIGUSR1"])
def test_python_handler_discards_the_result_and_the_process_without_a_signal_to_the_supervisor(pool, name):
    run = pool.create_run(1, {0: f"truncate_at_signal {name}"})
    worker = pool.start_worker()
    pids = pool.wait_for_processor_pids()
    os.kill(*pids, signal.Signals[name])
    assert f"received {name}" in worker.wait_for_events("failed")[0]["reason"]
    wait_until(lambda: pool.wait_for_processor_pids() != pids)
    pool.fix_processor()
    assert_results_are_correct(run)


def test_leases_outlast_the_commit_delay(pool):
    run = pool.create_run(3)
    pool.start_worker("--command", "echo whole", "--scratch", pool.directory, "--lease-duration", "3s")
    run.wait_until_complete(120)
    assert [list_event_kinds(run, index) for index in range(3)] == [["granted", "committed"]] * 3


def test_slot_processes_further_wedges_during_the_commit_delay(pool):
    """The delay outlasts the test, so the order of the events does not depend on the latency of the claims."""
    (hook_directory := pool.directory / "hook").mkdir()
    (hook_directory / "sitecustomize.py").write_text(LONG_COMMIT_DELAY_MODULE)
    pool.create_run(3)
    worker = pool.start_worker("--command", "echo whole", "--scratch", pool.directory, PYTHONPATH=str(hook_directory))
    wait_until(lambda: {event["wedge"] for event in worker.list_events("granted")} == {0, 1, 2})
    assert worker.list_events("commit_started") == []
