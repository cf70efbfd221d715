"""Finds the configured nodes that are on this host."""

import socket
from collections.abc import Sequence

from wedgeline.config import NodeConfig
from wedgeline.errors import ConfigurationError


def is_local_host(host: str) -> bool:
    try:
        family, _, _, _, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as probe_socket:
            probe_socket.bind(address)
    except OSError:
        return False
    return True


def find_local_node_name(nodes: Sequence[NodeConfig], kind: str) -> str:
    """Return the name of the only one of `nodes` on this host."""
    names = [node.name for node in nodes if is_local_host(node.host)]
    if len(names) != 1:
        all_names = ", ".join(node.name for node in nodes)
        raise ConfigurationError(f"{len(names)} {kind}s are on this host; pass --name with one of {all_names}")
    return names[0]
