"""Runs a registry node: etcd under its launch guard, and a coordinator."""

import asyncio
import contextlib
import signal
from collections.abc import Coroutine
from pathlib import Path
from typing import Any, Literal

import uvloop

from wedgeline.cluster.etcd_installation import ensure_etcd_binary
from wedgeline.cluster.hosts import find_local_node_name
from wedgeline.cluster.layout import BOOTSTRAP_MARKER
from wedgeline.cluster.probes import get_guard_summary, probe_nodes
from wedgeline.cluster.tasks import run_until_first_ends
from wedgeline.config import ClusterConfig, load_config
from wedgeline.observability import configure_logging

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
        coroutines.append(_serve_coordinator(config, name, address_confirmed))
    with contextlib.suppress(KeyboardInterrupt):
        uvloop.run(run_until_first_ends(_wait_for_termination(), *coroutines))


async def _serve_coordinator(config: ClusterConfig, name: str, address_confirmed: asyncio.Event | None) -> None:
    from wedgeline.registry.coordinator import GuardFindings, serve_coordinator

    credential = config.load_credential()

    def probe_guards() -> GuardFindings:
        summaries = probe_nodes(get_guard_summary, config.registry_nodes, credential)
        corruption = {name: summary.corruption for name, summary in summaries.items() if summary.corruption}
        return GuardFindings(corruption, max((summary.generation for summary in summaries.values()), default=0))

    if address_confirmed:  # No client can reach the coordinator of a replaced host, so it must not take over.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(address_confirmed.wait(), CONFIRMATION_TIMEOUT)
    await serve_coordinator(config, name, probe_guards)


async def _wait_for_termination() -> None:
    event = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, event.set)
    await event.wait()
