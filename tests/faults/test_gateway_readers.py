"""One series through several reader processes and gateway commands, while some of them fail."""

import os
import re
import signal
import socket

import pytest

import wedgeline
from tests.support import allocate_port, is_running, pause_process, wait_until
from tests.support.gateway import Detector, assert_images, create_series, list_gaps, manage_gateways
from wedgeline.config import Role
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.gateway.processes import LeaderAddress, connect_to_leader
from wedgeline.protocol.codec import add_prefix

LARGE_IMAGES = {"shape": (512, 512), "compression": None}  # 524 kB each, which stay in their readers.


@pytest.fixture
def detector():
    with Detector() as detector:
        yield detector


@pytest.fixture
def other_detector():
    with Detector() as detector:
        yield detector


@pytest.fixture
def start_gateway(tmp_path):
    with manage_gateways(tmp_path) as start:
        yield start


@pytest.fixture
def start_hosts(start_gateway):
    def start(cluster, leader_endpoints, follower_endpoints, *arguments):
        address = f"127.0.0.1:{allocate_port()}"
        leader = start_gateway(cluster, *leader_endpoints, "--listen", address, *arguments)
        return leader, start_gateway(cluster, *follower_endpoints, "--join", address), address

    return start


def signal_receivers(cluster, signal_number):
    for receiver in cluster.config.receivers:
        cluster.signal_node(receiver.name, signal_number)


def wait_until_read(gateway, detector):
    """A malformed message is reported after the earlier messages of its connection."""
    event_count = len(gateway.list_events("rejected_message"))
    detector.send_messages(b"malformed")
    gateway.wait_for_events("rejected_message", event_count + 1)


def wait_for_run(gateway, client, saved_count):
    gateway.wait_for_events("run_created")
    run = gateway.list_runs(client)[0]
    wait_until(lambda: run.get_status().saved_frame_count == saved_count)
    return run


def list_missing_ids(run):
    return {image_id for first, last in list_gaps(run) for image_id in range(first, last + 1)}


def test_hosts_share_the_series_of_one_port(shared_cluster, client, start_hosts, detector):
    leader, follower, _ = start_hosts(shared_cluster, [detector.endpoint] * 2, [detector.endpoint] * 3)
    assert len(follower.list_reader_pids()) == 3
    series_list = [
        create_series(count, series_id=index, **options)
        for index, (count, options) in enumerate([(101, LARGE_IMAGES), (0, {}), (1, LARGE_IMAGES), (601, {}), (3, {})])
    ]
    for series in series_list:
        detector.send_series(series)
    runs = leader.wait_for_finished_runs(client, len(series_list))
    follower.stop()
    leader.stop()
    assert len(runs) == len(series_list)
    for series in series_list:
        assert_images(run := runs[str(series.series_id)], series, range(series.frame_count))
        assert run.attachments[START_ATTACHMENT] == series.encode_start()
    assert leader.list_events("stopped")[0]["gateway_buffered_bytes"] == 0
    assert not leader.list_events("reader_lost")


@pytest.mark.parametrize("victim", ["reader", "command"])
def test_killed_reader_costs_only_its_unsaved_images(cluster, start_hosts, detector, other_detector, victim):
    options = ["--exclude-gaps", "--wedge-size", 10]
    leader, follower, _ = start_hosts(cluster, [detector.endpoint], [other_detector.endpoint], *options)
    series = create_series(40, **LARGE_IMAGES)
    with wedgeline.connect(cluster.config_path) as client:
        detector.send_messages(series.encode_start())
        detector.send_images(series, range(0, 10, 2))
        other_detector.send_images(series, range(1, 10, 2))
        run = wait_for_run(leader, client, 10)
        signal_receivers(cluster, signal.SIGKILL)
        detector.send_images(series, range(10, 20, 2))
        other_detector.send_images(series, range(11, 20, 2))
        wait_until_read(leader, other_detector)
        (reader_pid,) = follower.list_reader_pids()
        os.kill(reader_pid if victim == "reader" else follower.process.pid, signal.SIGKILL)
        leader.wait_for_events("reader_lost")
        wait_until(lambda: not is_running(reader_pid))
        for receiver in cluster.config.receivers:
            cluster.start_node(receiver.name)
        if victim == "reader":
            follower.wait_for_events("connected", 2)
        (other_detector if victim == "reader" else detector).send_images(series, range(20, 40))
        leases = [client.claim_wedge(leader.prefix, timeout=60) for _ in range(4)]  # Before the end of the series.
        assert sorted(len(list(lease.iter_frames())) for lease in leases) == [5, 10, 10, 10]
        wait_until(lambda: run.get_status().saved_frame_count == 35)
        leader.stop(expected_status=3)
        assert list_missing_ids(run) == set(range(11, 20, 2))
        assert all(re.search("reader.* ended", gap.reason) for gap in run.get_status().gaps)
        assert_images(run, series, set(range(40)) - list_missing_ids(run))
    metrics = leader.list_events("stopped")[0]
    assert (metrics["gateway_dropped_frames_total"], metrics["gateway_buffered_bytes"]) == (5, 0)


def test_last_images_of_a_killed_reader_are_gaps(cluster, start_hosts, detector, other_detector):
    gateway, follower, _ = start_hosts(cluster, [detector.endpoint], [other_detector.endpoint])
    detector.send_messages((series := create_series(5, **LARGE_IMAGES)).encode_start())
    gateway.wait_for_events("run_created")
    signal_receivers(cluster, signal.SIGKILL)
    other_detector.send_images(series, range(5))
    wait_until_read(gateway, other_detector)
    os.kill(follower.list_reader_pids()[0], signal.SIGKILL)
    follower.wait_for_events("connected", 2)
    for receiver in cluster.config.receivers:
        cluster.start_node(receiver.name)
    gateway.stop(expected_status=3)
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = gateway.list_runs(client)
        assert (run.get_status().frame_count, list_missing_ids(run)) == (5, set(range(5)))


def test_last_images_that_a_killed_reader_never_reported_are_gaps(
    shared_cluster, client, start_hosts, detector, other_detector
):
    leader, follower, _ = start_hosts(shared_cluster, [detector.endpoint], [other_detector.endpoint])
    detector.send_messages((series := create_series(8, **LARGE_IMAGES)).encode_start())
    run = wait_for_run(leader, client, 0)
    detector.send_images(series, range(5))
    os.kill(follower.list_reader_pids()[0], signal.SIGKILL)  # The leader cannot know whether it had read an image.
    leader.wait_for_events("reader_lost")
    follower.wait_for_events("connected", 2)
    for source in (detector, other_detector):
        source.send_messages(series.encode_end())
    leader.wait_for_finished_runs(client, 1)
    assert (run.get_status().frame_count, list_missing_ids(run)) == (8, {5, 6, 7})


def test_paused_reader_delays_only_its_own_images(cluster, start_hosts, detector, other_detector):
    leader, follower, _ = start_hosts(cluster, [detector.endpoint], [other_detector.endpoint], "--exclude-gaps")
    series = create_series(100, **LARGE_IMAGES)
    with wedgeline.connect(cluster.config_path) as client:
        detector.send_messages(series.encode_start())
        run = wait_for_run(leader, client, 0)
        signal_receivers(cluster, signal.SIGKILL)
        other_detector.send_images(series, range(1, 60, 2))
        wait_until_read(leader, other_detector)
        pause_process(reader_pid := follower.list_reader_pids()[0])
        try:
            for receiver in cluster.config.receivers:
                cluster.start_node(receiver.name)
            detector.send_messages(*map(series.encode_image, range(0, 100, 2)), series.encode_end())
            other_detector.send_images(series, range(61, 100, 2))
            wait_until(lambda: run.get_status().saved_frame_count == 50)
            wait_until(lambda: any("holds the frames" in event["problem"] for event in leader.list_events("stalled")))
        finally:
            os.kill(reader_pid, signal.SIGCONT)
        assert list(leader.wait_for_finished_runs(client, 1)) == ["1"]
        assert_images(run, series, range(100))
        assert len(list(client.claim_wedge(leader.prefix, timeout=60).iter_frames())) == 100
    leader.stop()


def test_reader_killed_in_a_stream_loses_no_saved_frame(shared_cluster, client, start_hosts, detector):
    gateway, follower, _ = start_hosts(shared_cluster, [detector.endpoint], [detector.endpoint] * 2)
    series = create_series(300, **LARGE_IMAGES)
    images = list(map(series.encode_image, range(300)))
    detector.send_messages(series.encode_start(), *images[:30])
    run = wait_for_run(gateway, client, 30)
    detector.send_messages(*images[30:200])
    os.kill(follower.list_reader_pids()[0], signal.SIGKILL)
    follower.wait_for_events("connected", 3)
    detector.send_messages(*images[200:], series.encode_end())
    assert list(gateway.wait_for_finished_runs(client, 1)) == ["1"]
    missing_ids = list_missing_ids(run)
    assert missing_ids <= set(range(30, 200))
    assert_images(run, series, set(range(300)) - missing_ids)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_readers_fail_over_from_a_receiver(cluster, start_hosts, detector, signal_number):
    gateway, _, _ = start_hosts(cluster, [detector.endpoint], [detector.endpoint] * 2)
    series = create_series(200, **LARGE_IMAGES)
    images = list(map(series.encode_image, range(200)))
    with wedgeline.connect(cluster.config_path) as client:
        detector.send_messages(series.encode_start(), *images[:20])
        run = wait_for_run(gateway, client, 20)
        detector.send_messages(*images[20:100])
        cluster.signal_node("receiver-0", signal_number)
        detector.send_messages(*images[100:], series.encode_end())
        wait_until(lambda: run.get_status().saved_frame_count == 200)
        assert_images(run, series, range(200))
    gateway.stop()


def test_reader_that_reaches_no_receiver_learns_of_new_ones(create_cluster, start_hosts, detector, other_detector):
    cluster, series = create_cluster(receiver_count=2), create_series(6, **LARGE_IMAGES)
    gateway, _, _ = start_hosts(cluster, [other_detector.endpoint], [detector.endpoint])
    with wedgeline.connect(cluster.config_path) as client:
        detector.send_messages(series.encode_start(), *map(series.encode_image, range(3)))
        run = wait_for_run(gateway, client, 3)
        cluster.signal_node("receiver-0", signal.SIGKILL)
        detector.send_images(series, range(3, 6))
        gateway.wait_for_events("stalled")
        cluster.add_receiver()
        wait_until(lambda: run.get_status().saved_frame_count == 6)
        assert_images(run, series, range(6))


def test_readers_end_with_the_leader_and_a_successor_resumes_the_run(
    shared_cluster, client, start_gateway, start_hosts, detector
):
    leader, follower, address = start_hosts(shared_cluster, [detector.endpoint] * 2, [detector.endpoint])
    series = create_series(30, **LARGE_IMAGES)
    detector.send_messages(series.encode_start(), *map(series.encode_image, range(10)))
    run = wait_for_run(leader, client, 10)
    pids = follower.list_reader_pids()
    leader.kill()
    wait_until(lambda: not any(map(is_running, pids)))
    follower.wait_for_events("join_failed")
    leader = start_gateway(shared_cluster, *[detector.endpoint] * 2, "--listen", address, prefix=leader.prefix)
    follower.wait_for_events("connected", 2)
    detector.send_messages(*map(series.encode_image, [9, *range(15, 30)]), series.encode_end())
    assert list(leader.wait_for_finished_runs(client, 1)) == ["1"]
    assert_images(run, series, [*range(10), *range(15, 30)])


def test_restarted_leader_awaits_the_endpoint_of_a_host_that_joins_late(
    shared_cluster, client, start_gateway, start_hosts, detector, other_detector
):
    leader, follower, address = start_hosts(shared_cluster, [detector.endpoint], [other_detector.endpoint])
    detector.send_messages((series := create_series(8)).encode_start(), series.encode_image(0))
    other_detector.send_messages(series.encode_start(), series.encode_image(1))
    run = wait_for_run(leader, client, 2)
    follower.stop()
    leader.stop()
    options = ["--listen", address, "--reorder-timeout", "0.05s"]
    leader = start_gateway(shared_cluster, detector.endpoint, *options, prefix=leader.prefix)
    detector.send_messages(*map(series.encode_image, range(2, 5)), series.encode_end())
    wait_until(lambda: run.get_status().saved_frame_count == 5)
    start_gateway(shared_cluster, other_detector.endpoint, "--join", address)
    assert not run.get_status().is_finished
    other_detector.send_messages(*map(series.encode_image, range(5, 8)), series.encode_end())
    assert list(leader.wait_for_finished_runs(client, 1)) == ["1"]
    assert_images(run, series, range(8))


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_sigterm_saves_the_images_that_readers_hold(cluster, start_hosts, detector, other_detector, role):
    leader, follower, _ = start_hosts(cluster, [detector.endpoint], [other_detector.endpoint])
    other_detector.send_messages((series := create_series(20, **LARGE_IMAGES)).encode_start())
    leader.wait_for_events("run_created")
    signal_receivers(cluster, signal.SIGSTOP)
    other_detector.send_images(series, range(20))
    wait_until_read(leader, other_detector)
    (stopping := leader if role == "leader" else follower).process.terminate()
    leader.wait_for_events("stalled")
    assert stopping.process.poll() is None
    signal_receivers(cluster, signal.SIGCONT)
    stopping.stop()
    with wedgeline.connect(cluster.config_path) as client:
        assert_images(wait_for_run(leader, client, 20), series, range(20))
    assert not leader.list_events("reader_lost")


def test_overflow_sheds_whole_wedges_across_readers(cluster, start_hosts, detector, other_detector):
    options = ["--buffer", "32MiB", "--wedge-size", 20]  # 47 images fit.
    gateway, _, _ = start_hosts(cluster, [detector.endpoint], [other_detector.endpoint], *options)
    detector.send_messages((series := create_series(100, **LARGE_IMAGES)).encode_start(pixel_mask=None))
    gateway.wait_for_events("run_created")
    signal_receivers(cluster, signal.SIGKILL)
    for source, image_ids in [(detector, [*range(20), *range(60, 70)]), (other_detector, range(20, 40))]:
        source.send_images(series, image_ids)
        wait_until_read(gateway, source)
    gateway.wait_for_events("stalled", len(gateway.list_events("stalled")) + 1)
    detector.send_images(series, range(70, 80))
    wait_until_read(gateway, detector)
    for receiver in cluster.config.receivers:
        cluster.start_node(receiver.name)
    gateway.stop(expected_status=3)
    with wedgeline.connect(cluster.config_path) as client:
        (run,) = gateway.list_runs(client)
        missing_ids = list_missing_ids(run)
        assert missing_ids <= set(range(20, 60)) and len(missing_ids) == 80 - 47
        assert_images(run, series, set(range(80)) - missing_ids)


def test_repeated_image_id_from_another_reader_gets_a_separate_run(
    shared_cluster, client, start_hosts, detector, other_detector
):
    gateway, _, _ = start_hosts(shared_cluster, [detector.endpoint], [other_detector.endpoint])
    first, second = (create_series(3, series_unique_id=gateway.prefix, seed=seed, **LARGE_IMAGES) for seed in (1, 2))
    detector.send_messages(first.encode_start(), *map(first.encode_image, range(3)))
    wait_for_run(gateway, client, 3)
    other_detector.send_images(second, range(3))
    wait_until_read(gateway, other_detector)
    gateway.stop()
    first_run, second_run = gateway.list_runs(client)
    assert_images(first_run, first, range(3))
    assert_images(second_run, second, range(3))


@pytest.mark.parametrize("role", list(Role))
def test_leader_refuses_the_worker_credential_and_malformed_messages(
    shared_cluster, client, start_gateway, detector, role
):
    address = LeaderAddress("127.0.0.1", allocate_port())
    gateway = start_gateway(shared_cluster, detector.endpoint, "--listen", f"{address.host}:{address.port}")
    with connect_to_leader(address, client.registry.credential.derive(role)) as link_socket:
        link_socket.settimeout(60)
        if role == Role.ADMIN:
            link_socket.sendall(add_prefix(b"\xc1"))
        reply = link_socket.recv(1000, socket.MSG_WAITALL)
    assert (b"invalid message" in reply) if role == Role.ADMIN else (reply == b"")
    detector.send_series(series := create_series(3))
    assert_images(gateway.wait_for_finished_runs(client, 1)["1"], series, range(3))
