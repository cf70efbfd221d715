"""Runs a registry node: etcd under its launch guard, and a coordinator."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Coroutine
from functools import partial
from pathlib import Path
from typing import Any, Literal

import uvloop

from wedgeline.cluster.etcd_installation import ensure_etcd_binary
from wedgeline.cluster.hosts import find_local_node_name
from wedgeline.cluster.layout import BOOTSTRAP_MARKER
from wedgeline.cluster.probes import get_corruption, probe_nodes
from wedgeline.cluster.tasks import run_until_first_ends
from wedgeline.config import ClusterConfig, Credential, load_config
from wedgeline.errors import RegistryMismatchError
from wedgeline.observability import configure_logging

logger = logging.getLogger(__name__)

HALT_REMINDER_INTERVAL = 60.0
CONFIRMATION_TIMEOUT = 10.0  # Without a quorum, a coordinator still tells clients what it waits for.

Component = Literal["etcd", "coordinator"]


def serve_registry_node(config_path: Path, name: str | None, only: Component | None) -> None:
    config = load_config(config_path)
    name = config.get_registry_node(name or find_local_node_name(config.registry_nodes, "registry node")).name
    configure_logging(name)
    coroutines: list[Coroutine[Any, Any, object]] = []
    address_confirmed = None
    if only != "coordinator":
        from wedgeline.cluster.guard import LaunchGuard

        guard = LaunchGuard(config, name, ensure_etcd_binary(config), config_path.with_name(BOOTSTRAP_MARKER))
        coroutines += [guard.serve_reports(), guard.supervise_etcd(exit_if_killed=only == "etcd")]
        address_confirmed = guard.address_confirmed
    if only != "etcd":
        coroutines.append(
            _serve_coordinator(config, name, exit_if_halted=only == "coordinator", address_confirmed=address_confirmed)
        )
    with contextlib.suppress(KeyboardInterrupt):
        uvloop.run(run_until_first_ends(_wait_for_termination(), *coroutines))


async def _serve_coordinator(
    config: ClusterConfig, name: str, exit_if_halted: bool, address_confirmed: asyncio.Event | None
) -> None:
    from wedgeline.registry.coordinator import report_halt, serve_coordinator
    from wedgeline.registry.recovery import wait_until_recovered

    if address_confirmed:  # No client can reach the coordinator of a replaced host, so it must not take over.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(address_confirmed.wait(), CONFIRMATION_TIMEOUT)
    while True:
        try:
            return await serve_coordinator(config, name, partial(_probe_corruption, config, config.load_credential()))
        except RegistryMismatchError as error:
            if exit_if_halted:
                raise
            # etcd stays up, because `registry recover` clears the halt through it.
            await run_until_first_ends(
                wait_until_recovered(config), _log_halt(error), report_halt(config, name, str(error))
            )


def _probe_corruption(config: ClusterConfig, credential: Credential) -> dict[str, str]:
    replies = probe_nodes(get_corruption, config.registry_nodes, credential)
    return {name: corruption for name, corruption in replies.items() if corruption}


async def _log_halt(error: RegistryMismatchError) -> None:
    while True:
        logger.critical("the coordinator has halted until the registry is recovered", extra={"error": str(error)})
        await asyncio.sleep(HALT_REMINDER_INTERVAL)


async def _wait_for_termination() -> None:
    event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, event.set)
    await event.wait()
