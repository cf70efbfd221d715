"""The registry nears or passes the quota of etcd, names that as the cause, and recovers."""

import contextlib

import pytest
from aetcd.rpc import rpc_pb2

import wedgeline
from tests.support import wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.client.client import Client
from wedgeline.errors import UnavailableError


def try_create_run(client, name):
    with contextlib.suppress(UnavailableError):
        return client.create_run(name, "processor", timeout=120)


def test_full_registry_refuses_growth_but_serves_reads_and_deletions(create_cluster):
    cluster = create_cluster(receiver_count=2, cluster_settings={"etcd": {"quota": "4MB"}})
    with wedgeline.connect(cluster.config_path) as client:
        with client.create_run("kept", "processor").open_sender() as sender:
            sender.send_frame(0, b"frame")
        with pytest.raises(UnavailableError, match="quota of etcd; delete a run"):
            for index in range(100):
                client.create_run(f"large-{index}", "processor", metadata={"text": "x" * 60_000}, timeout=120)
        kept_run, *large_runs = client.list_runs()
        assert kept_run.read_frame(0) == b"frame"

        for run in large_runs:
            run.delete(force=True)
        wait_until(lambda: try_create_run(client, "next"))


def test_space_alarm_is_named_and_is_cleared_once_space_is_free(create_cluster):
    cluster = create_cluster(receiver_count=2, cluster_settings={"etcd": {"quota": "40MB"}})
    members = EtcdMembers(cluster)
    members.call(0, "Put", rpc_pb2.PutRequest(key=b"filler", value=bytes(5_000_000)))
    cluster.config_path.write_text(cluster.config_path.read_text().replace('"40MB"', '"4MB"'))
    members.kill(0, 1, 2)
    members.start(0, 1, 2)
    with Client(cluster.config) as client:
        wait_until(lambda: "exceeded its quota" in client.registry.describe_problems())
        members.call(0, "DeleteRange", rpc_pb2.DeleteRangeRequest(key=b"filler"))
        wait_until(lambda: try_create_run(client, "next"))
