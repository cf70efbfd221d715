"""The files of a cluster directory: configuration, credentials and the bootstrap marker."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import tomli_w

from wedgeline.cluster.files import write_file
from wedgeline.config import ClusterConfig, load_config
from wedgeline.errors import ConfigurationError

CONFIG_FILE = "cluster.toml"
WORKER_CONFIG_FILE = "worker.toml"
ADMIN_CREDENTIAL_FILE = "admin.key"
WORKER_CREDENTIAL_FILE = "worker.key"
TLS_DIRECTORY = "tls"
BOOTSTRAP_MARKER = "bootstrap"
RECEIVER_NAMES_FILE = "receiver-names"

REGISTRY_PORT_KEYS = ("port", "etcd_client_port", "etcd_peer_port", "guard_port", "metrics_port")
RECEIVER_PORT_KEYS = ("port", "metrics_port")

Table = dict[str, Any]


def assign_ports(keys: tuple[str, ...], ports: Iterator[int]) -> Table:
    return {key: next(ports) for key in keys}


def create_cluster_files(directory: Path, registry_nodes: list[Table], receivers: list[Table], settings: Table) -> None:
    """Write a new cluster's files. cluster.toml is written last, so it exists only if the others do."""
    # The module is imported here, because its import is slow.
    from wedgeline.cluster.credentials import create_certificates, create_credentials

    for name in (CONFIG_FILE, ADMIN_CREDENTIAL_FILE, WORKER_CREDENTIAL_FILE, TLS_DIRECTORY):
        if (directory / name).exists():
            raise ConfigurationError(f"{directory / name} exists and is never overwritten; use another directory")
    common = {
        "credential_file": ADMIN_CREDENTIAL_FILE,
        "etcd": {"tls_directory": TLS_DIRECTORY} | settings.get("etcd", {}),
    }
    text = format_config(settings | common | {"registry": registry_nodes, "receiver": receivers})
    config = validate_config_text(directory, text)
    create_credentials(directory / ADMIN_CREDENTIAL_FILE, directory / WORKER_CREDENTIAL_FILE)
    create_certificates(directory / TLS_DIRECTORY, [node.host for node in config.registry_nodes])
    worker_document = {"credential_file": WORKER_CREDENTIAL_FILE, "registry": registry_nodes}
    write_file(directory / WORKER_CONFIG_FILE, format_config(worker_document))
    write_file(
        directory / BOOTSTRAP_MARKER,
        "Permits the registry nodes to create an empty registry, once. They delete this file when it exists.\n",
    )
    write_file(directory / CONFIG_FILE, text)


def append_receiver(config_path: Path, receiver: Table) -> None:
    """Add a receiver to the end of the cluster file, which keeps its comments and formatting."""
    config_path = config_path.resolve()
    text = config_path.read_text(encoding="utf-8-sig") + format_config({"receiver": [receiver]})
    validate_config_text(config_path.parent, text)
    write_file(config_path, text, config_path.stat().st_mode & 0o777)


def record_receiver_names(config_path: Path) -> set[str]:
    """Return every name that the cluster file has had at a call. A retired name stays unusable after its removal."""
    path = config_path.with_name(RECEIVER_NAMES_FILE)
    names = set(path.read_text().split()) if path.exists() else set()
    names |= {receiver.name for receiver in load_config(config_path).receivers}
    write_file(path, "".join(f"{name}\n" for name in sorted(names)))
    return names


def format_config(document: Table) -> str:
    """Return TOML in which each node is a `[[section]]`, never an inline table, so that more can be appended."""
    sections = ("registry", "receiver")
    return tomli_w.dumps({key: value for key, value in document.items() if key not in sections}) + "".join(
        f"\n[[{section}]]\n{tomli_w.dumps(node)}" for section in sections for node in document.get(section, ())
    )


def validate_config_text(directory: Path, text: str) -> ClusterConfig:
    draft_path = directory / f"{CONFIG_FILE}.new"
    write_file(draft_path, text)
    try:
        return load_config(draft_path)
    finally:
        draft_path.unlink()
