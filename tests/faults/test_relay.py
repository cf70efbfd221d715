"""A client that cannot reach the active coordinator is served through a standby."""

import contextlib
import time

import msgspec
import pytest

from tests.support import wait_until
from tests.support.proxy import PartitionProxy
from wedgeline.client.client import Client
from wedgeline.config import load_config
from wedgeline.errors import AuthenticationError, PartitionHeldError
from wedgeline.registry.frame_sets.sessions import CUT_OFF_TIMEOUT
from wedgeline.registry.machine import RECONNECT_GRACE


@contextlib.contextmanager
def connect_through_proxy(config_path, node_name):
    config = load_config(config_path)
    with contextlib.closing(PartitionProxy(config.get_registry_node(node_name).port)) as proxy:
        nodes = [
            msgspec.structs.replace(node, port=proxy.port) if node.name == node_name else node
            for node in config.registry_nodes
        ]
        with Client(msgspec.structs.replace(config, registry_nodes=nodes)) as client:
            yield client, proxy


@pytest.mark.parametrize("fault", ["requests", "replies", "both", "refused"])
def test_worker_keeps_its_lease_and_its_role_until_it_disconnects(shared_cluster, client, fault):
    name = f"relay-{fault}"
    run = client.create_run(name, name, wedge_size=1)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"first", b"second"])
    with connect_through_proxy(shared_cluster.worker_config_path, client.get_status().coordinator) as (worker, proxy):
        lease = worker.claim_wedge(name, timeout=60, lease_duration=3600)
        if fault in ("requests", "both"):
            proxy.passes_requests.clear()
        if fault in ("replies", "both"):
            proxy.passes_replies.clear()
        if fault == "refused":
            proxy.close()

        lease.commit(b"result")
        assert [event.kind for event in run.get_wedge_history(0).events] == ["granted", "committed"]
        with pytest.raises(AuthenticationError, match="worker credential"):
            worker.create_run("not-permitted", name)

        assert worker.claim_wedge(name, timeout=60, lease_duration=3600).wedge_index == 1
        worker.close()  # The proxy still holds the direct connection open.
        wait_until(lambda: run.get_wedge_history(1).events[-1].kind == "disconnected")


def test_sender_that_reaches_only_receivers_keeps_its_session(shared_cluster, client):
    config = shared_cluster.config
    proxies = [PartitionProxy(node.port) for node in config.registry_nodes]
    nodes = [
        msgspec.structs.replace(node, port=proxy.port)
        for node, proxy in zip(config.registry_nodes, proxies, strict=True)
    ]
    run = client.create_run("relay-none", "relay-none")
    with Client(msgspec.structs.replace(config, registry_nodes=nodes)) as isolated_client:
        sender = isolated_client.get_run(run.name).open_sender()
        sender.send_frame(0, b"before").result(60)
        for proxy in proxies:
            proxy.close()
        time.sleep(CUT_OFF_TIMEOUT + RECONNECT_GRACE)
        with pytest.raises(PartitionHeldError):
            run.open_sender()
        sender.send_frame(1, b"after").result(60)
    wait_until(lambda: run.get_status().saved_frame_count == 2)
