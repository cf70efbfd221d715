"""Runs a registry node: etcd under its launch guard, and a coordinator."""

import asyncio
import contextlib
import logging
import signal
import socket
from collections.abc import Coroutine
from pathlib import Path
from typing import Any, Literal

import uvloop

from wedgeline.cluster.etcd_binary import ensure_etcd_binary
from wedgeline.cluster.layout import BOOTSTRAP_MARKER
from wedgeline.cluster.tasks import run_until_first_ends
from wedgeline.config import ClusterConfig, load_config
from wedgeline.errors import ConfigurationError, RegistryMismatchError
from wedgeline.observability import configure_logging

logger = logging.getLogger(__name__)

HALT_REMINDER_INTERVAL = 60.0

Component = Literal["etcd", "coordinator"]


def is_local_host(host: str) -> bool:
    try:
        family, _, _, _, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as probe_socket:
            probe_socket.bind(address)
    except OSError:
        return False
    return True


def resolve_node_name(config: ClusterConfig, name: str | None) -> str:
    """Return `name`, or if it is None, the name of the only registry node on this host."""
    if name is not None:
        return config.get_registry_node(name).name
    names = [node.name for node in config.registry_nodes if is_local_host(node.host)]
    if len(names) != 1:
        all_names = ", ".join(node.name for node in config.registry_nodes)
        raise ConfigurationError(f"{len(names)} registry nodes are on this host; pass --name with one of {all_names}")
    return names[0]


def serve_registry_node(config_path: Path, name: str | None, only: Component | None) -> None:
    config = load_config(config_path)
    name = resolve_node_name(config, name)
    configure_logging(name)
    coroutines: list[Coroutine[Any, Any, object]] = []
    if only != "coordinator":
        from wedgeline.cluster.guard import LaunchGuard

        guard = LaunchGuard(config, name, ensure_etcd_binary(config), config_path.with_name(BOOTSTRAP_MARKER))
        coroutines += [guard.serve_reports(), guard.supervise_etcd(exit_if_killed=only == "etcd")]
    if only != "etcd":
        coroutines.append(_serve_coordinator(config, name, exit_if_halted=only == "coordinator"))
    with contextlib.suppress(KeyboardInterrupt):
        uvloop.run(run_until_first_ends(_wait_for_termination(), *coroutines))


async def _serve_coordinator(config: ClusterConfig, name: str, exit_if_halted: bool) -> None:
    from wedgeline.registry.coordinator import serve_coordinator

    try:
        await serve_coordinator(config, name)
    except RegistryMismatchError as error:
        if exit_if_halted:
            raise
        while True:  # etcd stays up, because `registry recover` clears the halt through it.
            logger.critical(
                "the coordinator has halted; recover the registry, then restart this node", extra={"error": str(error)}
            )
            await asyncio.sleep(HALT_REMINDER_INTERVAL)


async def _wait_for_termination() -> None:
    event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, event.set)
    await event.wait()
