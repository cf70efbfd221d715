"""Writes the configuration of a cluster on this machine."""

import contextlib
import random
import socket
import tomllib
from collections.abc import Iterator
from pathlib import Path

import msgspec

from wedgeline.cluster.files import lock_file, write_file
from wedgeline.cluster.layout import (
    RECEIVER_PORT_KEYS,
    REGISTRY_PORT_KEYS,
    Table,
    append_receiver,
    assign_ports,
    create_cluster_files,
    format_config,
)
from wedgeline.config import get_cache_directory
from wedgeline.errors import ConfigurationError, InvalidRequestError
from wedgeline.protocol.limits import validate_range
from wedgeline.transport.memory import read_memory_limit

HOST = "127.0.0.1"
MAX_RECEIVER_COUNT = 256
MAX_WORKER_COUNT = 2000
SETTINGS_FILE = "local.json"
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_PORTS = range(1024, 65536)
_MIN_PREFERRED_PORT = 16384  # Most services have their default port below this.
_START_PORT_COUNT = 16384  # Each user's first search starts at a random one of this many most preferred ports.
_MIB = 1 << 20
_RESULT_RESERVE = 256 * _MIB


class LocalSettings(msgspec.Struct, frozen=True):
    worker_count: int
    receiver_settings: Table  # These settings also apply to receivers that are added later.


def check_node_counts(receiver_count: int, worker_count: int) -> None:
    for kind, count, limit in (
        ("receiver", receiver_count, MAX_RECEIVER_COUNT),
        ("worker", worker_count, MAX_WORKER_COUNT),
    ):
        if not 0 <= count <= limit:
            raise InvalidRequestError(f"the {kind} count is {count}, expected 0 to {limit}")


def build_receiver_settings(buffer_pool: int | None, capacity: int | None) -> Table:
    """Return the keys of the cluster file for these sizes. None keeps a size."""
    settings = {}
    if buffer_pool is not None:
        # The module is imported here, because its import is slow.
        from wedgeline.receiver.context import MINIMUM_POOL_SIZE

        validate_range("--buffer-pool", buffer_pool, MINIMUM_POOL_SIZE, read_memory_limit())
        settings["buffer_pool"] = buffer_pool
    if capacity is not None:
        settings |= {"capacity": capacity, "result_reserve": min(_RESULT_RESERVE, capacity // 4)}
    return settings


def create_local_files(
    directory: Path, receiver_count: int, settings: LocalSettings, cluster_settings: Table, registry_node_count: int
) -> None:
    check_node_counts(receiver_count, settings.worker_count)
    defaults = {
        "buffer_pool": f"{_fit_buffer_pool(receiver_count) // _MIB}MiB",
        "result_reserve": f"{_RESULT_RESERVE // _MIB}MiB",
    }
    settings = LocalSettings(settings.worker_count, defaults | settings.receiver_settings)
    with _allocate_ports() as ports:
        registry_nodes = [
            {"name": f"registry-{index}", "host": HOST, "data_directory": f"etcd-{index}"}
            | assign_ports(REGISTRY_PORT_KEYS, ports)
            for index in range(registry_node_count)
        ]
        receivers = [_describe_receiver(f"receiver-{index}", settings, ports) for index in range(receiver_count)]
    create_cluster_files(directory, registry_nodes, receivers, cluster_settings)
    write_settings(directory, settings)


def append_local_receiver(config_path: Path, name: str) -> None:
    with _allocate_ports() as ports:
        append_receiver(config_path, _describe_receiver(name, read_settings(config_path.parent), ports))


def update_receiver_settings(config_path: Path, receiver_settings: Table) -> None:
    document = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
    receivers = [receiver | receiver_settings for receiver in document.get("receiver", [])]
    if receivers != document.get("receiver", []):
        write_file(config_path, format_config(document | {"receiver": receivers}))
    settings = read_settings(config_path.parent)
    settings.receiver_settings.update(receiver_settings)
    write_settings(config_path.parent, settings)


def read_settings(directory: Path) -> LocalSettings:
    try:
        return msgspec.json.decode((directory / SETTINGS_FILE).read_bytes(), type=LocalSettings)
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        raise ConfigurationError(f"{directory} holds no local cluster; create one with `wedgeline local up`") from None


def write_settings(directory: Path, settings: LocalSettings) -> None:
    write_file(directory / SETTINGS_FILE, msgspec.json.encode(settings))


def _describe_receiver(name: str, settings: LocalSettings, ports: Iterator[int]) -> Table:
    receiver = {"name": name, "host": HOST, "failure_domain": name, "data_directories": [name]}
    return receiver | assign_ports(RECEIVER_PORT_KEYS, ports) | settings.receiver_settings


def _fit_buffer_pool(receiver_count: int) -> int:
    """Share a quarter of the memory among the receivers."""
    return max(64 * _MIB, min(1024 * _MIB, read_memory_limit() // 4 // max(receiver_count, 1)))


def rank_ports(ephemeral_ports: range, previous_port: int) -> list[int]:
    """Return every unprivileged port, best first. Equally good ports are in cyclic order after `previous_port`.

    Ephemeral ports are last, because an outgoing connection can take one while its node is down.
    """
    return sorted(
        _PORTS, key=lambda port: (port in ephemeral_ports, port < _MIN_PREFERRED_PORT, port <= previous_port, port)
    )


@contextlib.contextmanager
def _allocate_ports() -> Iterator[Iterator[int]]:
    """Yield an iterator of free ports.

    The user's cache holds the port that was allocated last, so that clusters that are created at the same time get
    different ports although none has bound them yet.
    """
    cursor_path = get_cache_directory() / "port-cursor"
    first_port, last_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    ephemeral_ports = range(first_port, last_port + 1)
    cursor = random.SystemRandom().choice(rank_ports(ephemeral_ports, 0)[:_START_PORT_COUNT])

    def iter_free_ports() -> Iterator[int]:
        nonlocal cursor
        for port in rank_ports(ephemeral_ports, cursor):
            with contextlib.suppress(OSError):
                socket.create_server((HOST, port)).close()
                cursor = port
                yield port
        raise ConfigurationError(f"too few ports are free on {HOST}")

    with lock_file(cursor_path):
        text = cursor_path.read_text()
        cursor = int(text) if text.isdecimal() else cursor
        yield iter_free_ports()
        cursor_path.write_text(str(cursor))
