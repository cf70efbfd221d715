"""The gateway while the cluster fails."""

import os
import re
import signal
import time
from pathlib import Path

import pytest

import wedgeline
from tests.support import get_leader_name, wait_until
from tests.support.gateway import Detector, assert_images, create_series, list_gaps, manage_gateways
from wedgeline.gateway.service import SPARE_WRITER_THREAD_COUNT
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.rpc.connection_pool import open_data_connection

LARGE_IMAGES = {"shape": (512, 512), "compression": None}  # 524 kB each.


@pytest.fixture
def detector():
    with Detector() as detector:
        yield detector


@pytest.fixture
def start_gateway(detector, tmp_path):
    with manage_gateways(tmp_path) as start:
        yield lambda cluster, *arguments: start(cluster, detector.endpoint, *arguments)


def signal_nodes(cluster, role, signal_number):
    for node in cluster.get_nodes():
        if node.role == role:
            cluster.signal_node(node.name, signal_number)


def get_peak_memory(gateway):
    lines = Path(f"/proc/{gateway.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM"))


def test_series_that_start_during_a_registry_outage_are_buffered(cluster, start_gateway, detector):
    signal_nodes(cluster, "coordinator", signal.SIGSTOP)
    gateway = start_gateway(cluster)
    series_list = [create_series(frame_count, series_id=frame_count) for frame_count in (150, 1)]
    for series in series_list:
        detector.send_series(series)
    assert "waiting for the cluster" in gateway.wait_for_events("stalled")[0]["problem"]
    assert not gateway.list_events("run_created")
    signal_nodes(cluster, "coordinator", signal.SIGCONT)
    with wedgeline.connect(cluster.config_path) as client:
        runs = gateway.wait_for_finished_runs(client, 2)
        assert len(runs) == 2
        for series in series_list:
            assert_images(runs[str(series.series_id)], series, range(series.frame_count))
    gateway.stop()


def test_interruption_during_a_registry_outage_drops_no_image(cluster, start_gateway, detector):
    """The interruption makes the run unordered, which the registry must record. The images are 1.5 times the buffer."""
    gateway, series = start_gateway(cluster, "--buffer", "64MB"), create_series(185, **LARGE_IMAGES)
    detector.send_messages(series.encode_start(), series.encode_image(0))
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run(gateway.wait_for_events("run_created")[0]["run"])
        wait_until(lambda: run.get_status().saved_frame_count == 1)
        assert not run.get_status().has_unordered_frames
        signal_nodes(cluster, "coordinator", signal.SIGSTOP)
        detector.send_messages(b"malformed message")
        for image_id in range(1, series.frame_count):
            detector.send_images(series, [image_id])
            time.sleep(0.05)
        signal_nodes(cluster, "coordinator", signal.SIGCONT)
        detector.send_messages(series.encode_end())
        gateway.wait_for_events("run_finished")
        assert_images(run, series, range(series.frame_count))
        assert run.get_status().has_unordered_frames


def test_backlog_of_series_is_saved_with_bounded_threads_and_descriptors(cluster, start_gateway, detector):
    gateway = start_gateway(cluster, "--reorder-timeout", "0.05s")
    signal_nodes(cluster, "coordinator", signal.SIGSTOP)
    series_list = [create_series(3, series_id=series_id) for series_id in range(150)]
    for series in series_list:
        detector.send_series(series)
    gateway.wait_for_events("stalled")
    assert len(os.listdir(f"/proc/{gateway.process.pid}/task")) < 100
    signal_nodes(cluster, "coordinator", signal.SIGCONT)

    def is_backlog_saved():
        assert len(os.listdir(f"/proc/{gateway.process.pid}/fd")) < 400
        return len(gateway.list_events("run_finished")) == len(series_list)

    wait_until(is_backlog_saved, timeout=180)
    with wedgeline.connect(cluster.config_path) as client:
        runs = gateway.wait_for_finished_runs(client, len(series_list))
        for series in series_list:
            assert_images(runs[str(series.series_id)], series, range(3))


def test_idle_series_do_not_keep_a_new_one_from_being_saved(shared_cluster, client, start_gateway, detector):
    gateway = start_gateway(shared_cluster, "--reorder-timeout", "0.05s")
    series_list = [create_series(2, series_id=series_id) for series_id in range(SPARE_WRITER_THREAD_COUNT + 5)]
    for series in series_list:
        detector.send_images(series, [0])
    gateway.wait_for_events("run_created", len(series_list))
    for series in series_list:
        detector.send_messages(series.encode_image(1), series.encode_end())
    runs = gateway.wait_for_finished_runs(client, len(series_list))
    for series in series_list:
        assert_images(runs[str(series.series_id)], series, range(2))


@pytest.mark.parametrize("role", ["receiver", "coordinator"])
def test_overflow_becomes_gaps_and_memory_stays_bounded(cluster, start_gateway, detector, role):
    if role == "coordinator":  # The gateway then gets no grant.
        signal_nodes(cluster, role, signal.SIGSTOP)
    gateway, series = start_gateway(cluster, "--buffer", "32MiB"), create_series(1000, **LARGE_IMAGES)
    following = create_series(0, series_id=2)
    memory_before = get_peak_memory(gateway)
    detector.send_messages(series.encode_start(pixel_mask=None))
    if role == "receiver":
        gateway.wait_for_events("run_created")
        signal_nodes(cluster, role, signal.SIGSTOP)
    detector.send_messages(*map(series.encode_image, range(1000)), series.encode_end())
    detector.send_series(following)
    detector.send_messages(b"a malformed message, whose report shows that the gateway has read the others")
    gateway.wait_for_events("rejected_message")
    assert get_peak_memory(gateway) - memory_before < 48 << 20
    signal_nodes(cluster, role, signal.SIGCONT)
    with wedgeline.connect(cluster.config_path) as client:
        runs = gateway.wait_for_finished_runs(client, 2)
        status = runs["1"].get_status()
        assert 40 < status.saved_frame_count < 64 and status.frame_count == 1000
        assert all(re.search("buffer (is|was) full", gap.reason) for gap in status.gaps)
        missing_ids = {image_id for first, last in list_gaps(runs["1"]) for image_id in range(first, last + 1)}
        assert_images(runs["1"], series, set(range(1000)) - missing_ids)
        assert runs["2"].metadata["start_message"] == "start.cbor"
    gateway.stop(expected_status=3)
    assert sum(event["frame_count"] for event in gateway.list_events("overflow")) == status.missing_frame_count


@pytest.mark.parametrize(("role", "row_count"), [("receiver", 512), ("coordinator", 512), ("receiver", 256)])
def test_overflow_gives_up_a_broken_wedge_to_keep_the_next_one_whole(cluster, start_gateway, detector, role, row_count):
    if role == "coordinator":  # The gateway then gets no grant.
        signal_nodes(cluster, role, signal.SIGSTOP)
    gateway = start_gateway(
        cluster, "--buffer", f"{row_count // 16}MiB", "--wedge-size", 20, "--exclude-gaps"
    )  # 47 images fit.
    series = create_series(100, shape=(row_count, 512), compression=None)
    receiver_names = [entry.name for entry in cluster.config.receivers]
    detector.send_messages(series.encode_start(pixel_mask=None))
    if role == "receiver":
        gateway.wait_for_events("run_created")
        signal_nodes(cluster, role, signal.SIGKILL)
    detector.send_messages(*map(series.encode_image, [*range(20), *range(60, 70), *range(20, 40)]), b"malformed")
    gateway.wait_for_events("rejected_message")
    gateway.wait_for_events("stalled", len(gateway.list_events("stalled")) + 1)
    detector.send_messages(*map(series.encode_image, range(70, 80)), series.encode_end(), b"malformed")
    gateway.wait_for_events("rejected_message", 2)
    signal_nodes(cluster, "coordinator", signal.SIGCONT)
    for name in receiver_names if role == "receiver" else ():
        cluster.start_node(name)
    with wedgeline.connect(cluster.config_path) as client:
        run = gateway.wait_for_finished_runs(client, 1)["1"]
        missing_ids = {image_id for first, last in list_gaps(run) for image_id in range(first, last + 1)}
        assert missing_ids <= set(range(20, 60))
        assert len(missing_ids) == 80 - 47
        assert_images(run, series, set(range(80)) - missing_ids)
        assert run.get_status().blocking_frame_count == 0
    gateway.stop(expected_status=3)
    assert gateway.list_events("stopped")[0]["gateway_dropped_frames_total"] == len(missing_ids) - 20
    assert gateway.list_events("stopped")[0]["gateway_buffered_bytes"] == 0


def test_dropped_images_are_excluded_while_the_series_runs(cluster, start_gateway, detector):
    signal_nodes(cluster, "coordinator", signal.SIGSTOP)  # The gateway then gets no grant.
    gateway = start_gateway(cluster, "--buffer", "4MiB", "--wedge-size", 20, "--exclude-gaps")
    series = create_series(100, **LARGE_IMAGES)
    detector.send_messages(series.encode_start(pixel_mask=None), *map(series.encode_image, range(20)), b"malformed")
    gateway.wait_for_events("rejected_message")
    signal_nodes(cluster, "coordinator", signal.SIGCONT)
    with wedgeline.connect(cluster.config_path) as client:
        frames = list(client.claim_wedge(gateway.prefix, timeout=60).iter_frames())
        (run,) = gateway.list_runs(client)
        assert 0 < len(frames) < 20 and list_gaps(run) == [(len(frames), 19)]
        assert not run.get_status().is_finished


def test_second_interrupt_ends_the_wait_for_the_cluster(cluster, start_gateway, detector):
    signal_nodes(cluster, "coordinator", signal.SIGSTOP)  # The gateway then gets no grant.
    gateway = start_gateway(cluster)
    detector.send_series(create_series(12))
    gateway.wait_for_events("stalled")
    wait_until(lambda: gateway.list_events("unsaved") or gateway.process.send_signal(signal.SIGINT))
    signal_nodes(cluster, "coordinator", signal.SIGCONT)
    assert gateway.list_events("unsaved")[0]["image_ids"] == "0-11"


def test_restart_does_not_pause_a_run_whose_saved_images_are_unreadable(cluster, start_gateway, detector):
    gateway, series = start_gateway(cluster), create_series(6)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(3)))
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run(gateway.wait_for_events("run_created")[0]["run"])
        wait_until(lambda: run.get_status().saved_frame_count == 3)
        gateway.stop()
        signal_nodes(cluster, "receiver", signal.SIGSTOP)
        gateway = start_gateway(cluster)
        detector.send_images(series, range(3, 6))
        gateway.wait_for_events("late_frames")  # The gateway has resumed the run.
        signal_nodes(cluster, "receiver", signal.SIGCONT)
        detector.send_messages(series.encode_end())
        gateway.wait_for_events("run_finished")
        assert_images(run, series, range(6))
        assert run.get_status().pause_reason is None


def test_no_gap_when_a_receiver_and_the_coordinator_are_killed(cluster, start_gateway, detector):
    gateway, series = start_gateway(cluster), create_series(600, shape=(256, 256))
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(200)))
    gateway.wait_for_events("run_created")
    leader_name = get_leader_name(cluster, "coordinator")
    for name, image_ids in [("receiver-0", range(200, 400)), (leader_name, range(400, 600))]:
        cluster.signal_node(name, signal.SIGKILL)
        detector.send_images(series, image_ids)
    detector.send_messages(series.encode_end())
    with wedgeline.connect(cluster.config_path) as client:
        assert_images(gateway.wait_for_finished_runs(client, 1)["1"], series, range(600))


def test_sigterm_during_an_outage_lists_the_unsaved_frames(cluster, start_gateway, detector):
    signal_nodes(cluster, "coordinator", signal.SIGSTOP)  # The gateway then gets no grant.
    gateway = start_gateway(cluster, "--shutdown-timeout", "1s")
    detector.send_series(create_series(12))
    gateway.wait_for_events("stalled")
    gateway.stop(expected_status=1)
    signal_nodes(cluster, "coordinator", signal.SIGCONT)
    assert gateway.list_events("unsaved")[0]["image_ids"] == "0-11"
    assert "\nerror: 12 frames of 1 series were not saved" in gateway.log_path.read_text()


def open_write_stream(client, receiver):
    connection = open_data_connection(receiver, client.registry.credential, client.registry.registry_id)
    connection.set_timeouts(60, 60)
    connection.send_message(data.OpenWriteStream())
    return connection, connection.receive_message(data.data_reply_decoder).byte_count


def get_credit(client, receiver):
    connection, credit = open_write_stream(client, receiver)
    connection.close()
    return credit


def test_credit_returns_after_torn_frames(cluster, start_gateway, detector):
    with wedgeline.connect(cluster.config_path) as client:
        receivers, payload = client.registry.get_membership().receivers, bytes(4 << 20)
        run = client.create_run("torn", processor="unused")
        initial_credit = 20 << 20  # Half of the ingest pool, once all of that is resident.
        wait_until(lambda: get_credit(client, receivers[0]) == initial_credit)
        table = pack_rows([(0, len(payload), compute_checksum(payload))])
        batch = data.WriteBatch(1, Series(run.info.frame_set_id, run.info.run_id + 1000), table, receivers[1].name)
        for _ in range(40):  # Their buffers add up to more than twice the pool.
            connection, _ = open_write_stream(client, receivers[0])
            connection.socket.sendall(encode_message(batch) + payload[: len(payload) // 2])
            connection.close()
        wait_until(lambda: get_credit(client, receivers[0]) == initial_credit)
        assert client.records.connections.run_exchange(receivers[0], 60, get_written_bytes) < len(payload) // 2
        cluster.signal_node(receivers[2].name, signal.SIGKILL)  # Every frame now needs both of the other receivers.
        gateway, series = start_gateway(cluster), create_series(150, **LARGE_IMAGES)
        detector.send_series(series)
        assert_images(gateway.wait_for_finished_runs(client, 1)["1"], series, range(150))


def get_written_bytes(connection):
    connection.send_message(data.GetReceiverReport())
    return connection.receive_message(data.data_reply_decoder).health.written_bytes


def test_full_disk_gives_no_acknowledgment_and_a_plain_message(create_cluster, start_gateway, detector):
    cluster = create_cluster(receiver_count=2, receiver_settings={"capacity": "96MiB", "result_reserve": "16MiB"})
    gateway = start_gateway(cluster)
    first, second = (create_series(100, series_id=index, **LARGE_IMAGES) for index in (1, 2))
    with wedgeline.connect(cluster.config_path) as client:
        detector.send_series(first)
        first_run = gateway.wait_for_finished_runs(client, 1)["1"]
        detector.send_series(second)
        assert gateway.wait_for_events("run_too_large")[0]["series_id"] == 2
        wait_until(lambda: any("disk is full" in event["problem"] for event in gateway.list_events("stalled")))
        status = client.get_run(f"{gateway.prefix}-2").get_status()
        assert status.saved_frame_count < 100 and not status.is_finished
        first_run.delete(force=True)
        assert_images(gateway.wait_for_finished_runs(client, 2)["2"], second, range(100))
    gateway.stop()
