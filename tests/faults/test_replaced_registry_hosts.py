"""Running receivers and clients follow a change of a registry node's `host` in the cluster file."""

import signal
import socket
import tomllib

import pytest
import tomli_w

from tests.support import wait_until
from wedgeline.client.client import Client, connect
from wedgeline.errors import AuthenticationError
from wedgeline.protocol import control
from wedgeline.rpc import framing

UNREACHABLE_HOST = "127.0.0.2"


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(receiver_count=2, registry_node_count=1)
    with socket.socket() as refusing_socket:
        refusing_socket.bind((UNREACHABLE_HOST, cluster.config.registry_nodes[0].port))
        yield cluster


def set_registry_host(cluster, host):
    document = tomllib.loads(cluster.config_path.read_text())
    document["registry"][0]["host"] = host
    cluster.config_path.write_text(tomli_w.dumps(document))


@pytest.mark.timeout(300)
def test_receiver_and_client_connect_to_the_new_host(cluster, monkeypatch):
    host = cluster.config.registry_nodes[0].host
    cluster.signal_node("receiver-0", signal.SIGKILL)
    with Client(cluster.config) as client:
        wait_until(lambda: not all(receiver.is_up for receiver in client.get_status().receivers))
    set_registry_host(cluster, UNREACHABLE_HOST)
    monkeypatch.setattr(cluster, "_describe_joining_node", lambda *_, **__: None)  # It cannot join yet.
    cluster.start_node("receiver-0")
    with Client(cluster.config) as client:
        set_registry_host(cluster, host)
        wait_until(lambda: all(receiver.is_up for receiver in client.get_status().receivers))


@pytest.mark.timeout(300)
def test_wrong_host_in_the_file_does_not_disconnect_a_client(cluster):
    document = tomllib.loads(cluster.worker_config_path.read_text())
    document["registry"][0]["host"] = UNREACHABLE_HOST
    with connect(cluster.worker_config_path) as client:
        cluster.worker_config_path.write_text(tomli_w.dumps(document))
        cluster.signal_node("coordinator-0", signal.SIGKILL)
        future = client.registry.start_call(control.GetMembership())
        wait_until(lambda: client.registry._driver._selector._configured_endpoints)
        cluster.start_node("coordinator-0")
        assert isinstance(future.result(60), control.MembershipReply)


@pytest.mark.timeout(300)
def test_host_of_another_cluster_in_the_file_fails_no_call(cluster, monkeypatch):
    async def open_stream(endpoint, credential):
        if endpoint.host == UNREACHABLE_HOST:
            refused_endpoints.append(endpoint)
            raise AuthenticationError("another secret")
        return await framing.open_stream(endpoint, credential)

    refused_endpoints = []
    monkeypatch.setattr("wedgeline.rpc.control_driver.open_stream", open_stream)
    document = tomllib.loads(cluster.worker_config_path.read_text())
    document["registry"][0]["host"] = UNREACHABLE_HOST
    with connect(cluster.worker_config_path) as client:
        cluster.worker_config_path.write_text(tomli_w.dumps(document))
        cluster.signal_node("coordinator-0", signal.SIGKILL)
        future = client.registry.start_call(control.GetMembership())
        wait_until(lambda: refused_endpoints)
        cluster.start_node("coordinator-0")
        assert isinstance(future.result(60), control.MembershipReply)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_standby_running", [True, False])
def test_client_connects_to_a_node_that_was_added_to_the_file(create_cluster, is_standby_running):
    cluster = create_cluster(receiver_count=2)
    with Client(cluster.config) as client:
        active_name = client.get_status().coordinator
    document = tomllib.loads(text := cluster.worker_config_path.read_text())
    standby = next(entry for entry in document["registry"] if entry["name"] != active_name)
    cluster.worker_config_path.write_text(tomli_w.dumps(document | {"registry": [standby]}))
    with connect(cluster.worker_config_path) as client:
        cluster.worker_config_path.write_text(text)
        if not is_standby_running:
            cluster.signal_node(standby["name"].replace("registry", "coordinator"), signal.SIGKILL)
        future, channel = client.registry.start_call(control.GetMembership()), client.registry._driver.channel
        wait_until(lambda: (route := channel.route) and not route.is_relay, 60)
        assert isinstance(future.result(60), control.MembershipReply)
