"""Checks a cluster from this host: credentials, ports, versions and free space."""

import functools
import importlib.metadata
import os
import shutil
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from wedgeline.cluster import probes
from wedgeline.cluster.etcd_binary import inspect_etcd_binary
from wedgeline.cluster.etcd_installation import find_etcd_binary
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import get_etcd_directory
from wedgeline.cluster.files import find_existing_ancestor
from wedgeline.cluster.hosts import listen_on
from wedgeline.cluster.node_files import NodeFiles
from wedgeline.config import ClusterConfig, Credential, NodeConfig, ReceiverConfig, RegistryNodeConfig, Role
from wedgeline.errors import AuthenticationError, ConfigurationError
from wedgeline.protocol.placement import ReceiverState
from wedgeline.storage.directory import describe_missing_disk
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error, is_local_host
from wedgeline.units import format_size

MIN_REGISTRY_FREE_BYTES = 1 << 30

Level = Literal["ok", "warning", "error"]


class Finding(msgspec.Struct, frozen=True):
    subject: str
    level: Level
    detail: str


_ONE_DOMAIN_FINDING = Finding(
    "layout",
    "error",
    "all receivers are in one failure domain, so no frame can be saved; add another host",
)


def check_cluster(config: ClusterConfig) -> list[Finding]:
    credential = config.load_credential()
    checks = [
        _check_secrets(config, credential),
        check_layout(config),
        *(_check_coordinator(node, credential) for node in config.registry_nodes),
        *(_check_guard(config, node, credential) for node in config.registry_nodes if credential.role == Role.ADMIN),
        _check_receivers(config, credential),
    ]
    return list(dict.fromkeys(_run_checks(checks)))


def _run_checks(checks: list[Iterator[Finding]]) -> list[Finding]:
    with ThreadPoolExecutor(max_workers=64) as executor:
        return [finding for findings in executor.map(lambda check: [*check], checks) for finding in findings]


def check_layout(config: ClusterConfig) -> Iterator[Finding]:
    if len({receiver.domain for receiver in config.receivers}) == 1:
        yield _ONE_DOMAIN_FINDING
    hosts = [node.host.lower() for node in config.registry_nodes]
    if (host := max(hosts, key=hosts.count)) and hosts.count(host) * 2 >= len(hosts):
        yield Finding(
            "layout", "warning", f"the registry stops if {host} fails; use five registry hosts, or at least three"
        )


def _check_secrets(config: ClusterConfig, credential: Credential) -> Iterator[Finding]:
    yield Finding("credential", "ok", f"{credential.role.name.lower()} credential in {config.credential_file}")
    tls_directory = config.etcd.tls_directory
    for path in [config.credential_file, *(sorted(tls_directory.glob("*.key")) if tls_directory else ())]:
        if path.stat().st_mode & 0o007:
            yield Finding("credential", "error", f"every user can access {path}; run chmod 600 on it")


def _check_coordinator(node: RegistryNodeConfig, credential: Credential) -> Iterator[Finding]:
    subject = f"{node.name} coordinator"
    try:
        pong = probes.ping_coordinator(node, credential, probes.COMMAND_TIMEOUT)
    except CONNECTION_ERRORS as error:
        yield _describe_unreachable(subject, node.host, node.port, error)
    else:
        level: Level = "error" if "`wedgeline registry " in pong.detail else "ok"  # It names a remedy.
        yield Finding(subject, level, f"active in epoch {pong.epoch}" if pong.is_active else pong.detail or "standby")


def _check_guard(config: ClusterConfig, node: RegistryNodeConfig, credential: Credential) -> Iterator[Finding]:
    subject = f"{node.name} etcd"
    try:
        report = probes.get_guard_report(node, credential, timeout=probes.COMMAND_TIMEOUT)
    except CONNECTION_ERRORS as error:
        yield _describe_unreachable(subject, node.host, node.guard_port, error)
        if _is_stopped_local_node(node, error):
            ports = [node.guard_port, node.etcd_client_port, node.etcd_peer_port]
            yield from _check_stopped_node(subject, node, ports, [node.data_directory])
            yield _check_etcd_binary(config, node, subject)
        return
    yield from _check_version(subject, report.version)
    if report.free_bytes < MIN_REGISTRY_FREE_BYTES:
        yield Finding(subject, "error", f"only {format_size(report.free_bytes)} is free in {node.data_directory}")
    if not report.is_voter:
        yield Finding(subject, "error", report.wait_reason or "etcd runs, but is not a voter in a quorum")
        return
    if report.corruption:
        remedy = "start every registry node; if every database is corrupt, use `wedgeline registry reset`"
        yield Finding(subject, "error", f"its database is corrupt: {report.corruption}; {remedy}")
    for port in (node.etcd_client_port, node.etcd_peer_port):
        try:
            socket.create_connection((node.host, port), probes.COMMAND_TIMEOUT).close()
        except OSError as error:
            yield _describe_unreachable(subject, node.host, port, error)
    role = "leader" if report.is_leader else "follower"
    yield Finding(subject, "ok", f"{role}, etcd {report.etcd_version}, {format_size(report.free_bytes)} free")


def _check_etcd_binary(config: ClusterConfig, node: RegistryNodeConfig, subject: str) -> Finding:
    try:
        path = find_etcd_binary(config)
        if path is None:
            return Finding(subject, "warning", "this host has no etcd; the first start downloads it")
        binary = inspect_etcd_binary(path)
        if (log := read_log_summary(get_etcd_directory(node))) and log.cluster_version:
            served_version = NodeFiles(config, node).read_etcd_version()
            binary.check_log_compatible(log.cluster_version, served_version, f"the log of {node.name}")
    except (ConfigurationError, OSError) as error:
        return Finding(subject, "error", str(error))
    return Finding(subject, "ok", f"this host has {binary}")


def _check_receivers(config: ClusterConfig, credential: Credential) -> Iterator[Finding]:
    """The worker's file names no receivers, so those that the registry knows are checked too."""
    get_status = functools.partial(probes.get_cluster_status, timeout=probes.COMMAND_TIMEOUT)
    statuses = probes.probe_nodes(get_status, config.registry_nodes, credential)
    nodes: dict[str, NodeConfig] = {receiver.name: receiver for receiver in config.receivers}
    if not statuses:
        yield Finding("registry", "error", "no coordinator is active")
    states, domains = {}, set()
    for receiver in (receiver for status in statuses.values() for receiver in status.receivers):
        nodes.setdefault(receiver.name, NodeConfig(name=receiver.name, host=receiver.host, port=receiver.port))
        states[receiver.name] = receiver.state
        if receiver.state != ReceiverState.RETIRED:
            domains.add(receiver.failure_domain)
    if len(domains) == 1:  # Unlike the cluster file, the registry knows which addresses belong to one machine.
        yield _ONE_DOMAIN_FINDING
    yield from _run_checks([_check_receiver(node, credential, states.get(name)) for name, node in nodes.items()])


def _check_receiver(node: NodeConfig, credential: Credential, state: ReceiverState | None) -> Iterator[Finding]:
    if state == ReceiverState.RETIRED:
        # A new receiver that has been given this name does not start serving.
        reports = probes.probe_nodes(probes.get_receiver_report, [node], credential).values()
        problem = next((report.health.problem for report in reports if not report.is_serving), None)
        yield Finding(node.name, "error" if problem else "ok", problem or "retired")
        return
    try:
        report = probes.get_receiver_report(node, credential, timeout=probes.COMMAND_TIMEOUT)
    except CONNECTION_ERRORS as error:
        yield _describe_unreachable(node.name, node.host, node.port, error)
        if isinstance(node, ReceiverConfig) and _is_stopped_local_node(node, error):
            yield from _check_stopped_node(node.name, node, [node.port], node.data_directories)
        return
    yield from _check_version(node.name, report.version)
    if not report.is_free_threaded:
        detail = "runs with a GIL, at half the rate; run `wedgeline cluster install-python` on its host, and restart it"
        yield Finding(node.name, "warning", detail)
    if state == ReceiverState.DRAINING and report.health.problem == f"{node.name} is {state}":
        yield Finding(node.name, "ok", "draining")
    elif problem := report.health.problem or (None if report.is_serving else "it has not reached the registry"):
        yield Finding(node.name, "error", problem)
    else:
        yield Finding(node.name, "ok", f"serving, {format_size(report.health.free_bytes)} free")


def _is_stopped_local_node(node: NodeConfig, error: BaseException) -> bool:
    return is_local_host(node.host) and not isinstance(error, AuthenticationError)


def _check_stopped_node(subject: str, node: NodeConfig, ports: list[int], directories: list[Path]) -> Iterator[Finding]:
    """Report what would keep a node of this host from starting."""
    for port in ports:
        try:
            listen_on(node.bind_host, port).close()
        except ConfigurationError as error:
            yield Finding(subject, "error", str(error))
    for directory in directories:
        existing_path = find_existing_ancestor(directory)
        # A registry node creates its directory, because it can always start on an empty one. A receiver does not.
        if problem := describe_missing_disk(directory if isinstance(node, ReceiverConfig) else existing_path):
            yield Finding(subject, "error", problem)
        elif existing_path.is_dir() and os.access(existing_path, os.W_OK):
            yield Finding(subject, "ok", f"{format_size(shutil.disk_usage(existing_path).free)} free for {directory}")
        else:
            yield Finding(subject, "error", f"{existing_path} is not a writable directory")


def _check_version(subject: str, version: str) -> Iterator[Finding]:
    if version != (own_version := importlib.metadata.version("wedgeline")):
        yield Finding(subject, "warning", f"runs wedgeline {version}, but this host has {own_version}")


def _describe_unreachable(subject: str, host: str, port: int, error: BaseException) -> Finding:
    hint = "; start the node, or open the port in the firewall" if isinstance(error, OSError) else ""
    return Finding(subject, "error", f"{host}:{port}: {describe_error(error)}{hint}")
