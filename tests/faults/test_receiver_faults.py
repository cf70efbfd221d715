"""Receivers that die, hang, fill up, lose data or are drained."""

import json
import random
import shutil
import signal
import threading

import pytest

import wedgeline
from tests.support import pad_result, run_cli, wait_until
from tests.support.placement import pin_placement
from wedgeline.audit.verification import verify_run
from wedgeline.protocol import control

FRAME_SIZE = 600_000  # One frame per stripe.
QUICK_REPAIR = {"repair_delay": "500ms"}


def create_payload(number):
    return random.Random(number).randbytes(FRAME_SIZE)


def send_frames(run, numbers, **options):
    with run.open_sender(**options) as sender:
        for number in numbers:
            sender.send_frame(number, create_payload(number))


def create_complete_run(client, name="run", frame_count=40):
    run = client.create_run(name, processor=name, wedge_size=10, attachments={"geometry": b"clen = 0.1"})
    send_frames(run, range(frame_count))
    run.finish()
    while lease := client.claim_wedge(name, timeout=0):
        lease.commit(pad_result(b"wedge %d" % lease.wedge_index))
    return run


def create_pinned_run(client, **options):
    """Create a complete run in which each frame has exactly two copies, and each receiver holds an equal share."""
    with pin_placement():
        return create_complete_run(client, **options)


def check_complete_run(client, name="run", frame_count=40):
    run = client.get_run(name)
    assert [frame.payload for frame in run.iter_frames(range(1000))] == list(map(create_payload, range(frame_count)))
    expected_results = [pad_result(b"wedge %d" % index) for index in range(frame_count // 10)]
    assert [result.payload for result in run.iter_results()] == expected_results
    assert run.attachments["geometry"] == b"clen = 0.1"
    assert run.get_status().watermark == frame_count // 10


def wait_for_two_copies(client, name="run"):
    wait_until(lambda: verify_run(client, client.get_run(name)).is_valid, interval=0.3)


def get_data_directory(cluster, name):
    return cluster.config.get_receiver(name).data_directories[0]


def test_everything_survives_a_restart_of_the_cluster(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        create_complete_run(client)
    run_cli("local", "down", cluster.directory)
    run_cli("local", "up", cluster.directory, "--detach")
    with wedgeline.connect(cluster.config_path) as client:
        check_complete_run(client)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "hung"])
def test_stream_continues_without_one_receiver(cluster, signal_number):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run", wedge_size=10, attachments={"geometry": b"clen = 0.1"})
        with run.open_sender(buffer_bytes=20 * FRAME_SIZE) as sender:
            for number in range(100):
                if number == 30:
                    cluster.signal_node("receiver-1", signal_number)
                sender.send_frame(number, create_payload(number))
        while lease := client.claim_wedge("run", timeout=0, lease_duration=120):
            lease.commit(pad_result(b"wedge %d" % lease.wedge_index))
        check_complete_run(client, frame_count=100)


@pytest.mark.usefixtures("default_registry_timeout")
def test_nothing_is_acknowledged_with_one_receiver(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        for name in ("receiver-0", "receiver-2"):
            cluster.signal_node(name, signal.SIGKILL)
        with pytest.raises(
            wedgeline.UnsavedFramesError, match=r"two receivers .* required.*receiver-0: Connection ref"
        ):
            send_frames(run, [0], timeout=2)
        assert run.get_status().saved_frame_count == 0
        with run.open_sender(timeout=120) as sender:
            future = sender.send_frame(0, create_payload(0))
            with pytest.raises(TimeoutError):
                future.result(1)
            assert "1 can take frames" in sender.get_status().problem
            cluster.start_node("receiver-0")
        assert run.read_frame(0) == create_payload(0)


@pytest.mark.usefixtures("default_registry_timeout")
def test_two_receivers_in_one_failure_domain_are_one_copy(create_cluster):
    cluster = create_cluster(receiver_count=2, receiver_settings={"failure_domain": "one-host"})
    with wedgeline.connect(cluster.config_path) as client:
        for attachments in ({}, {"mask": b"1"}):
            with pytest.raises(wedgeline.UnavailableError, match="two failure domains"):
                client.create_run("run", processor="run", attachments=attachments, timeout=2)
        assert not client.list_runs()
        run_id = client.registry.call(control.ReserveRun("run", 0), control.RunReservation).run_id
        client.registry.call(control.CreateRun(run_id, "run", "run", 100, b"{}", {}), control.RunInfo)  # No object.
        with pytest.raises(wedgeline.UnsavedFramesError, match="different failure domains"):
            send_frames(client.get_run("run"), [0], timeout=1)


@pytest.mark.parametrize("disk", ["absent", "empty", "old"])
def test_repair_restores_two_copies(create_cluster, tmp_path, disk):
    cluster = create_cluster(cluster_settings=QUICK_REPAIR)
    directory = get_data_directory(cluster, "receiver-0")
    shutil.copytree(directory, tmp_path / "old")
    with wedgeline.connect(cluster.config_path) as client:
        create_pinned_run(client)
        cluster.signal_node("receiver-0", signal.SIGKILL)
        shutil.rmtree(directory)
        if disk == "old":
            shutil.copytree(tmp_path / "old", directory)
        if disk != "absent":
            cluster.start_node("receiver-0")
        wait_for_two_copies(client)
        cluster.signal_node("receiver-1", signal.SIGKILL)
        check_complete_run(client)


def flip_payload_bit(cluster, name, payload):
    """Corrupt the receiver's copy of `payload`, and return whether it has one."""
    for path in get_data_directory(cluster, name).iterdir():
        if (offset := path.read_bytes().find(payload)) >= 0:
            with path.open("r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([payload[0] ^ 1]))
            return True
    return False


@pytest.mark.parametrize("finder", ["verify", "scrub"])
def test_corrupt_copy_is_found_and_replaced(create_cluster, finder):
    cluster = create_cluster(receiver_settings={"scrub_rate": "1GB" if finder == "scrub" else 0})
    with wedgeline.connect(cluster.config_path) as client:
        create_pinned_run(client)
        number = next(number for number in range(40) if flip_payload_bit(cluster, "receiver-0", create_payload(number)))
        if finder == "verify":
            report = json.loads(run_cli("verify", "run", "--json", cluster=cluster, expected_status=1).stdout)
            assert (report["corrupt_copy_count"], report["under_replicated_frames"]) == (1, [[number, number]])
        wait_until(lambda: any(entry.health.repaired_bytes >= FRAME_SIZE for entry in client.get_status().receivers))
        assert "two valid copies" in run_cli("verify", "run", cluster=cluster).stdout


@pytest.mark.usefixtures("default_registry_timeout")
def test_frame_with_two_corrupt_copies_is_reported_and_can_be_sent_again(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        create_pinned_run(client)
    cluster.stop()
    assert sum(flip_payload_bit(cluster, f"receiver-{index}", create_payload(7)) for index in range(3)) == 2
    cluster.start()
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run("run")
        with pytest.raises(wedgeline.UnavailableError, match="frame 7"):
            run.read_frame(7, timeout=1)
        lost_frames = wait_until(lambda: run.get_status().lost_frames)
        assert [(gap.first_frame, gap.last_frame) for gap in lost_frames] == [(7, 7)]
        send_frames(run, [7])
        wait_for_two_copies(client)
        check_complete_run(client)


@pytest.mark.usefixtures("default_registry_timeout")
def test_full_disks_refuse_frames_and_saved_wedges_still_complete(create_cluster):
    cluster = create_cluster(receiver_settings={"capacity": "40MB", "result_reserve": "10MB"})
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run", wedge_size=10)
        with pin_placement():
            send_frames(run, range(66))  # Most of the space: a busy machine cannot fill it within the timeout.
        with pytest.raises(wedgeline.UnsavedFramesError, match="full"):
            send_frames(run, range(66, 120), timeout=3)
        run.finish()
        assert any("full" in problem or "fill" in problem for problem in client.get_status().problems)
        while lease := client.claim_wedge("run", timeout=0):
            lease.commit(pad_result(b"result"))
        status = run.wait_until_complete(timeout=60, allow_gaps=True)
        assert status.completed_wedge_count >= 6
        assert status.saved_frame_count + status.missing_frame_count == 120
        run.delete(force=True)
        create_complete_run(client, "next")
        check_complete_run(client, "next")


def test_receiver_is_replaced_by_adding_one_and_draining_it(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        create_complete_run(client)
        live_run = client.create_run("live", processor="live")
        with live_run.open_sender(timeout=120) as sender:
            streaming = threading.Thread(target=sender.send_frames, args=(0, map(create_payload, range(100))))
            cluster.add_receiver()
            streaming.start()
            for name in ("receiver-0", "receiver-1"):
                assert "is retired" in run_cli("drain", name, cluster=cluster).stdout
                cluster.signal_node(name, signal.SIGKILL)
            streaming.join()
            sender.send_frame(100, create_payload(100))
        check_complete_run(client)
        assert verify_run(client, client.get_run("run")).is_valid
        wait_for_two_copies(client, "live")


def test_dead_receiver_is_retired_without_waiting_for_the_repair_delay(create_cluster):
    cluster = create_cluster(cluster_settings={"repair_delay": "1h"})
    with wedgeline.connect(cluster.config_path) as client:
        run = create_pinned_run(client)
        cluster.signal_node("receiver-2", signal.SIGKILL)
        wait_until(lambda: run.get_status().under_replicated_frame_count)
        assert client.get_status().repair_bytes > 0
        run_cli("drain", "receiver-2", "--dead", cluster=cluster)
        assert verify_run(client, run).is_valid


def test_returning_receiver_deletes_only_the_run_with_a_tombstone(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        create_pinned_run(client)
        deleted_run = create_pinned_run(client, name="deleted", frame_count=100)
        cluster.signal_node("receiver-0", signal.SIGKILL)
        deleted_run.delete(force=True)
        cluster.start_node("receiver-0")
        wait_until(
            lambda: sum(r.health.used_bytes for r in client.get_status().receivers if r.health) < 100 * FRAME_SIZE
        )
        assert verify_run(client, client.get_run("run")).is_valid


def test_receiver_refuses_to_serve_another_registry(create_cluster):
    first, second = create_cluster(), create_cluster()
    with wedgeline.connect(first.config_path) as client:
        create_complete_run(client)
    for cluster in (first, second):
        cluster.signal_node("receiver-0", signal.SIGKILL)
    directory = get_data_directory(second, "receiver-0")
    shutil.rmtree(directory)
    shutil.copytree(get_data_directory(first, "receiver-0"), directory)
    names = {path.name for path in directory.iterdir()}
    second.start_node("receiver-0")
    with wedgeline.connect(second.config_path) as client, client.create_run("run", "run").open_sender() as sender:
        for future in sender.send_frames(0, map(create_payload, range(12))):
            future.result(60)
    assert {path.name for path in directory.iterdir()} == names


def test_buffers_that_wait_for_a_hung_peer_do_not_stop_the_others(create_cluster):
    """Frames of this size are forwarded without a copy, and a few of them fill the ingest pool."""
    cluster = create_cluster(receiver_settings={"buffer_pool": "32MiB"})
    payloads = [random.Random(number).randbytes(9_000_000) for number in range(24)]
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with run.open_sender(timeout=120) as sender:
            sender.send_frames(0, payloads[:12])[2].result(120)
            cluster.signal_node("receiver-1", signal.SIGSTOP)
            sender.send_frames(12, payloads[12:])
        assert [frame.payload for frame in run.iter_frames(range(24))] == payloads
