"""This host: its addresses, its ports and the configured nodes that are on it."""

import socket
from collections.abc import Sequence

from wedgeline.config import NodeConfig
from wedgeline.errors import ConfigurationError
from wedgeline.transport.connection import describe_error, is_local_host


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
