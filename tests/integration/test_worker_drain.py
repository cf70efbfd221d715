"""SIGURG makes a worker finish its wedges, claim no further one and exit."""

import shlex

import pytest

from tests.support import wait_until
from tests.support.workers import WorkerPool, list_event_kinds
from wedgeline.worker.slurm_job import DRAIN_SIGNAL

PROGRAM = shlex.join(["sh", "-c", "echo $$ > new; mv new pids; until [ -e fixed ]; do sleep 0.05; done; echo whole"])


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def test_program_finishes_its_wedge_and_no_other_is_claimed(pool):
    run = pool.create_run(2)
    options = "--command", PROGRAM, "--scratch", pool.directory, "--shutdown-timeout", 0, "--lease-duration", 300
    worker = pool.start_worker(*options)
    pool.wait_for_processor_pids()
    worker.send_signal(DRAIN_SIGNAL)
    worker.wait_for_events("draining")
    pool.fix_processor()
    assert worker.wait(120) == 0
    results = [run.get_result(index) for index in range(2)]
    assert [bytes(result.payload) for result in results if result is not None] == [b"whole\n"]
    # Unlike a wedge's history, the worker's log outlasts a takeover.
    assert [event["wedge"] for event in worker.list_events("granted")] == [0]
    assert (run.get_result(0).token, list_event_kinds(run, 1)) == (worker.list_events("granted")[0]["token"], [])


def test_sigterm_ends_a_drain_with_idle_slots_and_releases_the_wedge(pool):
    run = pool.create_run(1)
    worker = pool.start_worker("--command", PROGRAM, "--scratch", pool.directory, "--slots", 2, "--lease-duration", 300)
    pool.wait_for_processor_pids()
    worker.send_signal(DRAIN_SIGNAL)
    worker.wait_for_events("draining")
    worker.terminate()
    assert worker.wait(120) == 0
    wait_until(lambda: list_event_kinds(run, 0)[-1] != "granted")
    assert run.get_result(0) is None
