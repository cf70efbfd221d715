"""This host: its addresses, its ports and the configured nodes that are on it."""

import socket
from collections.abc import Sequence

from wedgeline.config import NodeConfig
from wedgeline.errors import ConfigurationError
from wedgeline.transport.connection import describe_error


def is_local_host(host: str) -> bool:
    try:
        family, _, _, _, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as probe_socket:
            probe_socket.bind(address)
    except OSError:
        return False
    return True


def listen_on(host: str, port: int) -> socket.socket:
    try:
        return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {describe_error(error)}") from None


def find_local_node_name(nodes: Sequence[NodeConfig], kind: str) -> str:
    """Return the name of the only one of `nodes` on this host."""
    names = [node.name for node in nodes if is_local_host(node.host)]
    if len(names) != 1:
        all_names = ", ".join(node.name for node in nodes)
        raise ConfigurationError(f"{len(names)} {kind}s are on this host; pass --name with one of {all_names}")
    return names[0]
