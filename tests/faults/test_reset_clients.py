"""Senders, workers, gateways, archivers and the dashboard that live through the loss and reset of the registry."""

import contextlib
import itertools
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import wedgeline
from tests.support import pad_result, wait_until
from tests.support.dashboard import send_request, start_dashboard
from tests.support.etcd import EtcdMembers
from tests.support.monitoring import read_until, start_command
from tests.support.resets import read_stored_frames, reset_registry
from tests.support.workers import WorkerPool

WEDGE_SIZE = 10
RESTART_TIME_LIMIT = 60.0


def create_payload(seed, frame_number):
    return random.Random(f"{seed} {frame_number}").randbytes(20_000)


def create_run(client, processor):
    """The archive takes an id too, so the run has the same ids in each registry only if it always comes second."""
    wait_until(lambda: client.get_status().archive)
    return client.create_run("run", processor, WEDGE_SIZE)


def send_until_failure(run, acknowledged_numbers):
    """Send about 200 frames a second, until one fails."""
    sender = run.open_sender()
    try:
        for number in itertools.count():
            sender.send_frame(number, create_payload("old", number)).result()
            acknowledged_numbers.append(number)
            time.sleep(0.005)
    finally:
        with contextlib.suppress(wedgeline.UnsavedFramesError):
            sender.close()


@pytest.mark.timeout(300)
def test_new_run_is_served_within_a_minute_of_a_reset_under_load(cluster, tmp_path):
    reset_registry(cluster)  # The next registry then issues exactly the same ids as this one.
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    with (
        ThreadPoolExecutor(1) as executor,
        WorkerPool(cluster, tmp_path) as pool,
        start_dashboard(cluster) as url,
        start_command("archive", archive_directory, "--slots", 1, config_path=cluster.config_path) as archiver,
    ):
        old_run = create_run(pool.client, pool.processor)
        worker, acknowledged_numbers = pool.start_worker("--slots", 2), []
        sending = executor.submit(send_until_failure, old_run, acknowledged_numbers)
        old_lease = wait_until(lambda: pool.client.claim_wedge(pool.processor, lease_duration=600))
        worker.wait_for_events("commit_accepted")
        wait_until(lambda: list(archive_directory.glob("run/*_data_*.h5")))
        EtcdMembers(cluster).lose_disks()
        reset_time = time.monotonic()
        reset_registry(cluster)

        payloads = [create_payload("new", number) for number in range(3 * WEDGE_SIZE)]
        with wedgeline.connect(cluster.config_path) as client:
            run = create_run(client, pool.processor)
            assert run.info.frame_set_id == old_run.info.frame_set_id
            with run.open_sender() as sender:
                sender.send_frames(0, payloads)
            run.finish()
            run.wait_until_complete(RESTART_TIME_LIMIT)
            assert time.monotonic() - reset_time < RESTART_TIME_LIMIT

            assert isinstance(sending.exception(60), wedgeline.RegistryResetError)
            for operation in (
                old_run.get_status,
                old_run.open_sender,
                lambda: old_run.delete(force=True),
                lambda: list(old_run.iter_frames(range(1))),
                lambda: list(old_lease.iter_frames()),
                lambda: old_lease.commit(pad_result(b"stale")),
            ):
                with pytest.raises(wedgeline.RegistryResetError):
                    operation()

            results = sorted(run.iter_results(), key=lambda result: result.wedge_index)
            assert b"".join(result.payload for result in results) == b"".join(payloads)
            wait_until(lambda: run.get_status().is_archived)
            new_copies = read_stored_frames(cluster.config, client.registry.registry_id, run.info.frame_set_id)
        assert {number: set(copies) for number, copies in new_copies.items()} == {
            number: {payload} for number, payload in enumerate(payloads)
        }
        old_copies = read_stored_frames(cluster.config, pool.client.registry.registry_id, old_run.info.frame_set_id)
        for number in acknowledged_numbers:
            assert old_copies[number][:2] == [create_payload("old", number)] * 2

        def get_shown_frame_count():
            snapshot = json.loads(send_request(url, "/api/snapshot?run=run")[1])
            return not snapshot["is_stale"] and snapshot["run"] and snapshot["run"]["frame_count"]

        assert wait_until(get_shown_frame_count) == len(payloads)
        assert (worker.poll(), archiver.poll()) == (None, None)


def test_simulate_ends_at_a_reset_and_the_watch_of_the_cluster_goes_on(cluster):
    options = ("--frames", 1_000_000, "--frame-size", "1kB", "--rate", 100)
    with (
        start_command("simulate", "old-run", *options, config_path=cluster.config_path) as simulation,
        start_command("status", "--watch", "--json", config_path=cluster.config_path) as watch,
    ):
        read_until(watch.stdout, "old-run")
        with wedgeline.connect(cluster.config_path) as client:
            wait_until(lambda: client.get_run("old-run").get_status().saved_frame_count)
        read_until(watch.stdout, reset_registry(cluster))
        assert "`wedgeline registry reset` has replaced registry" in simulation.communicate(timeout=60)[0]
        assert simulation.returncode == 1
