"""A receiver stays up while its disk completes no write."""

import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomli_w

import wedgeline
from tests.support import hanging_disk_receiver, run_cli, wait_until
from tests.support.placement import pin_placement
from wedgeline.protocol.placement import Placement


def test_hung_disk_is_reported_and_its_records_get_two_other_copies(cluster):
    cluster.receiver_command = hanging_disk_receiver.COMMAND
    cluster.signal_node("receiver-0", signal.SIGKILL)
    cluster.start()
    payloads = [bytes([number]) * 600_000 for number in range(12)]
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frames(0, payloads)

        def is_reported():
            return any("receiver-0" in text and "has not responded" in text for text in client.get_status().problems)

        def is_replicated():
            status = client.get_status()
            return not status.under_replicated_record_count + status.uncounted_record_count

        flag_path = cluster.directory / "receiver-0" / hanging_disk_receiver.FLAG_NAME
        flag_path.touch()
        try:
            wait_until(is_reported)
            wait_until(is_replicated)
            for name in ("receiver-0", "receiver-1"):
                cluster.signal_node(name, signal.SIGKILL)
        finally:
            flag_path.unlink()
        assert [frame.payload for frame in run.iter_frames(range(len(payloads)))] == payloads


def create_cluster_with_second_disk(create_cluster, **options):
    """Return a cluster of two receivers, and the second data directory of receiver-0."""
    cluster = create_cluster(receiver_count=2, **options)
    cluster.signal_node("receiver-0", signal.SIGKILL)
    (second_directory := cluster.directory / "second-disk").mkdir(mode=0o700)
    config = tomllib.loads(cluster.config_path.read_text())
    config["receiver"][0]["data_directories"].append(str(second_directory))
    cluster.config_path.write_text(tomli_w.dumps(config))
    cluster.receiver_command = hanging_disk_receiver.COMMAND
    cluster.start()
    return cluster, second_directory


def test_open_sender_continues_on_the_other_disk_of_a_required_receiver(create_cluster):
    cluster, second_directory = create_cluster_with_second_disk(create_cluster)
    payloads = [bytes([number]) * 600_000 for number in range(12)]
    flag_path = second_directory / hanging_disk_receiver.FLAG_NAME
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frame(0, payloads[0]).result(60)
            flag_path.touch()
            try:
                for number in range(1, len(payloads)):  # The directory with fewer bytes takes the next frame.
                    sender.send_frame(number, payloads[number]).result(60)
                wait_until(lambda: "repair the hung disk of receiver-0" in " ".join(client.get_status().problems))
            finally:
                flag_path.unlink()
        cluster.signal_node("receiver-1", signal.SIGKILL)
        assert [frame.payload for frame in run.iter_frames(range(len(payloads)))] == payloads


@pytest.mark.timeout(300)
def test_other_disk_takes_frames_while_a_hung_write_holds_the_oversize_buffer(create_cluster):
    cluster, second_directory = create_cluster_with_second_disk(
        create_cluster, receiver_settings={"buffer_pool": "16MiB"}
    )
    payloads = [bytes([number]) * 6_000_000 for number in range(8)]  # Over half of the ingest and the copy pool.
    flag_path = second_directory / hanging_disk_receiver.FLAG_NAME
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frame(0, payloads[0]).result(60)
            flag_path.touch()
            try:
                for number in range(1, len(payloads)):
                    sender.send_frame(number, payloads[number]).result(60)
            finally:
                flag_path.unlink()
        cluster.signal_node("receiver-1", signal.SIGKILL)
        assert [frame.payload for frame in run.iter_frames(range(len(payloads)))] == payloads


@pytest.mark.timeout(300)
def test_other_disk_serves_reads_while_a_hung_read_holds_the_oversize_buffer(create_cluster):
    cluster, second_directory = create_cluster_with_second_disk(
        create_cluster, receiver_settings={"buffer_pool": "16MiB", "scrub_rate": 0}
    )
    payloads = [bytes([number]) * 6_000_000 for number in range(2)]  # Too large for the cache and the read pool.
    flag_path = second_directory / hanging_disk_receiver.READ_FLAG_NAME
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        run = client.create_run("run", None)
        with run.open_sender() as sender:
            sender.send_frame(0, payloads[0]).result(60)
            hung_number, healthy_number = (0, 1) if any(second_directory.glob("*.segment")) else (1, 0)
            sender.send_frame(1, payloads[1]).result(60)  # The directory with fewer bytes takes it.
        cluster.signal_node("receiver-1", signal.SIGKILL)
        flag_path.touch()
        try:
            hung_read = executor.submit(list, run.iter_frames(range(hung_number, hung_number + 1), timeout=120))
            wait_until(lambda: "has not responded" in " ".join(client.get_status().problems))
            (frame,) = run.iter_frames(range(healthy_number, healthy_number + 1), timeout=60)
            assert frame.payload == payloads[healthy_number]
            wait_until(lambda: run.get_status().lost_frame_count)
            assert client.get_status().health == "critical"
        finally:
            flag_path.unlink()
        assert [frame.payload for frame in hung_read.result()] == [payloads[hung_number]]
        wait_until(lambda: not run.get_status().lost_frame_count)


@pytest.mark.timeout(300)
def test_readable_last_copies_are_exported_while_a_read_hangs(create_cluster, tmp_path):
    cluster, second_directory = create_cluster_with_second_disk(create_cluster, receiver_settings={"scrub_rate": 0})
    flag_path = second_directory / hanging_disk_receiver.READ_FLAG_NAME
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:

        def create_finished_run(name):
            """Return the run of one frame, and whether receiver-0 stores it in `second_directory`."""
            for run in (client.create_run(f"{name}{index}", None) for index in range(10)):
                placement = Placement(run.info.frame_set_id, run.info.primaries, client.registry.get_membership())
                if placement.get_preference_list(0)[0].name == "receiver-0":  # Only the primary caches a frame.
                    break
            with pin_placement(), run.open_sender() as sender:
                sender.send_frame(0, bytes(600_000)).result(60)
            run.finish()
            return run, any(second_directory.glob(f"{run.info.frame_set_id:016x}-*.segment"))

        # The directory with fewer bytes takes the next frame, so each has one run of a pair.
        (healthy_run, _), (hung_run, _) = sorted(map(create_finished_run, "ab"), key=lambda pair: pair[1])
        cluster.signal_node("receiver-0", signal.SIGKILL)  # Empties its cache.
        cluster.start()
        cached_run, _ = max(map(create_finished_run, "cd"), key=lambda pair: pair[1])
        cluster.signal_node("receiver-1", signal.SIGKILL)
        flag_path.touch()
        try:
            hung_read = executor.submit(hung_run.read_frame, 0, timeout=240)
            wait_until(lambda: hung_run.get_status().lost_frame_count)
            for run in (healthy_run, cached_run):
                assert not run.get_status().lost_frame_count
                run_cli("export", "frames", run.name, str(tmp_path / run.name), cluster=cluster)
            assert [run.get_status().is_complete for run in (healthy_run, cached_run, hung_run)] == [True, False, False]
            with pytest.raises(wedgeline.IncompleteRunError, match="answers no read"):
                cached_run.wait_until_complete(1)
        finally:
            flag_path.unlink()
        assert hung_read.result() is not None
        for run in (cached_run, hung_run):
            run.wait_until_complete(60)
