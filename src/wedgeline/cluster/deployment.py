"""Writes the files of a cluster of several hosts."""

import contextlib
import ipaddress
import itertools
import re
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from wedgeline.cluster import layout, roles, service_files
from wedgeline.cluster.layout import Table
from wedgeline.config import ClusterConfig, ReceiverConfig, load_config
from wedgeline.errors import InvalidRequestError
from wedgeline.storage.directory import describe_missing_disk

DEFAULT_BASE_PORT = 7400
_LOCATION = re.compile(r"(?:\[([0-9A-Fa-f:]+)\]|([A-Za-z0-9][A-Za-z0-9._-]*)):(.+)")


class Location(NamedTuple):
    host: str
    directories: list[str]


def parse_location(text: str) -> Location:
    """Parse `HOST:DIR[,DIR...]`."""
    match = _LOCATION.fullmatch(text)
    directories = match[3].split(",") if match else []
    if match is None or not all(directory.startswith(("/", "~/")) for directory in directories):
        raise InvalidRequestError(f"{text!r} is not HOST:DIR with an absolute directory, such as daq1:/data/wedgeline")
    return Location((match[1] or match[2]).lower(), [str(Path(directory)) for directory in directories])


class _NodePlanner:
    """Gives nodes on one host different ports and directories."""

    def __init__(self, base_port: int, listen_host: str | None) -> None:
        self._base_port = base_port
        self._listen_host = listen_host
        self._used_ports: set[tuple[str, int]] = set()
        self._used_directories: set[tuple[str, str]] = set()

    def reserve_existing(self, config: ClusterConfig) -> None:
        for node in (*config.registry_nodes, *config.receivers):
            for key, value in msgspec.structs.asdict(node).items():
                if key.endswith("port"):
                    self._used_ports.add((node.host, value))
        self._used_directories |= {(node.host, str(node.data_directory)) for node in config.registry_nodes}
        self._used_directories |= {
            (node.host, str(path)) for node in config.receivers for path in node.data_directories
        }

    def plan_registry_node(self, name: str, location: Location) -> Table:
        if len(location.directories) != 1:
            raise InvalidRequestError(f"a registry node has one directory, not {len(location.directories)}")
        return self._plan_node(name, location, layout.REGISTRY_PORT_KEYS) | {"data_directory": location.directories[0]}

    def plan_receiver(self, name: str, location: Location) -> Table:
        return self._plan_node(name, location, layout.RECEIVER_PORT_KEYS) | {"data_directories": location.directories}

    def _plan_node(self, name: str, location: Location, port_keys: tuple[str, ...]) -> Table:
        host = location.host
        for directory in location.directories:
            if (host, directory) in self._used_directories:
                raise InvalidRequestError(f"{host}:{directory} is used twice; give each node its own directory")
            self._used_directories.add((host, directory))
        # A node does not bind to `host` itself, because many systems resolve their own name to a loopback address.
        listen_host = self._listen_host or (None if _is_loopback(host) else "::" if ":" in host else "0.0.0.0")
        node = {"name": name, "host": host} | ({"listen_host": listen_host} if listen_host else {})
        return node | layout.assign_ports(port_keys, self._iter_ports(host))

    def _iter_ports(self, host: str) -> Iterator[int]:
        for port in itertools.count(self._base_port):
            if not 0 < port <= 65535:
                raise InvalidRequestError(f"--base-port {self._base_port} gives port {port}, expected 1 to 65535")
            if (host, port) not in self._used_ports:
                self._used_ports.add((host, port))
                yield port


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def initialize_cluster(
    directory: Path, registry: Sequence[str], receivers: Sequence[str], base_port: int, listen_host: str | None
) -> ClusterConfig:
    if len(registry) % 2 == 0:
        raise InvalidRequestError(f"--registry names {len(registry)} nodes, expected an odd number such as 3")
    if len(receivers) < 2:
        raise InvalidRequestError("--receiver must name at least two receivers, because each frame has two copies")
    planner = _NodePlanner(base_port, listen_host)
    layout.create_cluster_files(
        directory,
        [planner.plan_registry_node(f"registry-{index}", parse_location(text)) for index, text in enumerate(registry)],
        [planner.plan_receiver(f"receiver-{index}", parse_location(text)) for index, text in enumerate(receivers)],
        {},
    )
    service_files.write_service_files(directory.absolute())
    roles.write_role_directories(directory)
    return load_config(directory / layout.CONFIG_FILE)


def create_data_directories(receiver: ReceiverConfig) -> list[Path]:
    """Create the directories of a new receiver of this host whose parents are present. Return the others."""
    if not (_is_loopback(receiver.host) or receiver.host == socket.gethostname().lower()):
        return receiver.data_directories
    for path in receiver.data_directories:
        if describe_missing_disk(path.parent) is None:
            with contextlib.suppress(OSError):
                path.mkdir(mode=0o700)
    return [path for path in receiver.data_directories if describe_missing_disk(path)]


def add_receiver(config_path: Path, location_text: str, name: str | None, listen_host: str | None) -> str:
    """Append a receiver to the cluster file, and return its name."""
    config = load_config(config_path)
    if not config.receivers and config.etcd.tls_directory is None:
        raise InvalidRequestError(f"{config_path} is a worker's file; pass cluster.toml")
    nodes = [*config.registry_nodes, *config.receivers]
    names = {node.name for node in nodes}
    removed_names = layout.record_receiver_names(config_path) - names
    if name in removed_names:
        raise InvalidRequestError(f"{name} was the name of a receiver that has been removed; choose another --name")
    names |= removed_names
    name = name or next(
        name for index in itertools.count(len(config.receivers)) if (name := f"receiver-{index}") not in names
    )
    planner = _NodePlanner(min(node.port for node in nodes), listen_host)
    planner.reserve_existing(config)
    layout.append_receiver(config_path, planner.plan_receiver(name, parse_location(location_text)))
    layout.record_receiver_names(config_path)
    return name
