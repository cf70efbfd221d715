"""Mount points without their disks, and one machine under several names, as clients see them."""

import signal
import tomllib

import pytest

import wedgeline
from tests.support import run_cli, wait_until
from wedgeline.cluster.layout import format_config
from wedgeline.config import ReceiverConfig

NAMES = ["receiver-0", "receiver-1", "receiver-2"]


def send_frame(run, timeout):
    with run.open_sender(timeout=timeout) as sender:
        sender.send_frame(0, b"frame")


@pytest.mark.usefixtures("default_registry_timeout")
def test_receivers_on_empty_mount_points_take_no_frame_until_their_disks_are_accepted(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("run", None)
    for name in NAMES:
        cluster.signal_node(name, signal.SIGKILL)
    for name in NAMES:
        (cluster.directory / name).rename(tmp_path / name)
        cluster.start_node(name)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run("run")
        with pytest.raises(wedgeline.UnsavedFramesError, match="accept-disks"):
            send_frame(run, timeout=2)
        assert client.get_status().health != "ok"
        assert "accept-disks receiver-0" in run_cli("status", cluster=cluster).stdout.replace("\n", " ")
        for name in NAMES[:2]:
            run_cli("receiver", "accept-disks", name, cluster=cluster)
        send_frame(run, timeout=60)
        assert run.read_frame(0) == b"frame"


def test_addresses_of_one_machine_are_one_failure_domain(create_cluster):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("run", None)
    document = tomllib.loads(cluster.config_path.read_text())
    for receiver, host in zip(document["receiver"], ["127.0.0.2", "127.0.0.3"], strict=True):
        cluster.signal_node(receiver["name"], signal.SIGKILL)
        receiver["host"] = host
        del receiver["failure_domain"]
    cluster.config_path.write_text(format_config(document))
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run("run")
        with pytest.raises(wedgeline.UnsavedFramesError), run.open_sender(timeout=10) as sender:
            sender.send_frame(0, b"frame")  # The sender still has the membership with two domains.
            for name in NAMES[:2]:
                cluster.start_node(name)
        wait_until(lambda: len({entry.failure_domain for entry in client.get_status().receivers}) == 1)
    assert "one failure domain" in run_cli("cluster", "check", cluster=cluster, expected_status=1).stdout


def test_spellings_of_one_host_name_are_one_failure_domain(tmp_path):
    hosts = ["storage.example", "STORAGE.example", "storage.example."]
    domains = [ReceiverConfig(name="receiver", host=host, port=1, data_directories=[tmp_path]).domain for host in hosts]
    assert domains == ["storage.example"] * 3
