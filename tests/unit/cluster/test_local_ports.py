import socket

import pytest

from wedgeline.cluster import local_files
from wedgeline.cluster.etcd_member import create_private_node
from wedgeline.cluster.layout import RECEIVER_PORT_KEYS, REGISTRY_PORT_KEYS
from wedgeline.cluster.local import LocalCluster


@pytest.fixture
def create_clusters(tmp_path, monkeypatch):
    """A function that creates two clusters on a host with the given ephemeral range, and returns all their ports."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(local_files, "EPHEMERAL_RANGE_PATH", tmp_path / "range")

    def create_and_list_ports(first_port, last_port):
        local_files.EPHEMERAL_RANGE_PATH.write_text(f"{first_port}\t{last_port}\n")
        configs = [LocalCluster.create(tmp_path / name).config for name in ("first", "second")]
        return [
            getattr(node, key)
            for config in configs
            for nodes, keys in ((config.registry_nodes, REGISTRY_PORT_KEYS), (config.receivers, RECEIVER_PORT_KEYS))
            for node in nodes
            for key in keys
        ]

    return create_and_list_ports


@pytest.mark.parametrize(("first_port", "last_port"), [(32768, 60999), (15000, 61000), (1024, 65000), (10000, 65535)])
def test_ports_are_distinct_and_outside_the_ephemeral_range(create_clusters, first_port, last_port):
    ports = create_clusters(first_port, last_port)
    assert len(set(ports)) == len(ports) == 54
    assert [port for port in ports if first_port <= port <= last_port] == []


def test_ephemeral_ports_are_used_if_there_are_no_others(create_clusters):
    assert len(set(create_clusters(1024, 65535))) == 54


def test_ranking_wraps_around_and_avoids_the_ports_of_common_services():
    assert local_files.rank_ports(range(32768, 61000), 65534)[:3] == [65535, 16384, 16385]
    assert local_files.rank_ports(range(32768, 61000), 32766)[:3] == [32767, 61000, 61001]


def test_ports_of_a_private_node_stay_reserved_for_etcd(tmp_path):
    node = create_private_node(LocalCluster.create(tmp_path / "cluster").config.registry_nodes[0], "recovery")
    for port in (node.etcd_client_port, node.etcd_peer_port):
        with socket.socket() as other_socket, pytest.raises(OSError, match="already in use"):
            other_socket.bind((node.bind_host, port))
        socket.create_server((node.bind_host, port)).close()
