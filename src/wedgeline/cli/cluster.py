"""`wedgeline cluster`: configure and check a cluster of several hosts."""

import shlex
from pathlib import Path
from typing import Annotated

from cyclopts import App, Parameter

from wedgeline.cli.common import EXIT_FAILURE, ClusterFile, JsonFlag, print_json
from wedgeline.cli.terminal import print_diagnostic, print_table
from wedgeline.cluster import deployment, preflight
from wedgeline.cluster.etcd_installation import install_etcd
from wedgeline.cluster.layout import CONFIG_FILE
from wedgeline.config import CLUSTER_VARIABLE, load_config, resolve_config_path
from wedgeline.errors import ConfigurationError

Locations = Annotated[list[str], Parameter(consume_multiple=True)]

app = App(name="cluster", help="Configure and check a cluster of several hosts.")


@app.command(name="init")
def initialize_cluster(
    directory: Path = Path(),
    /,
    *,
    registry: Locations,
    receiver: Locations,
    base_port: int = deployment.DEFAULT_BASE_PORT,
    listen_host: str | None = None,
) -> None:
    """Write the configuration, credentials, systemd user units and sbatch script of a new cluster.

    Parameters
    ----------
    directory
        Where to write. Existing credentials are never overwritten.
    registry
        HOST:DIR of each of the three or five registry nodes.
    receiver
        HOST:DIR of each receiver, or HOST:DIR,DIR for several drives.
    base_port
        The first port on each host. A registry node takes five ports and a receiver two.
    listen_host
        The address that nodes bind to. Default: every interface.
    """
    config = deployment.initialize_cluster(directory, registry, receiver, base_port, listen_host)
    for finding in preflight.check_layout(config):
        print_diagnostic(f"warning: {finding.detail}")
    config_path = directory.absolute() / CONFIG_FILE
    print(f"Wrote {config_path}. Copy its directory to each of these hosts, keeping the file modes, and run:")
    print(f"  export {CLUSTER_VARIABLE}={shlex.quote(str(config_path))}")
    for role, nodes in (("registry", config.registry_nodes), ("receiver", config.receivers)):
        for node in nodes:
            print(f"  wedgeline {role} serve --name {node.name}  # on {node.host}")


@app.command(name="add-receiver")
def add_receiver(
    receiver: str, *, cluster: ClusterFile = None, name: str | None = None, listen_host: str | None = None
) -> None:
    """Add a receiver to the cluster file. No running node needs a restart.

    Parameters
    ----------
    receiver
        HOST:DIR, or HOST:DIR,DIR for several drives.
    name
        Default: the next receiver-N.
    listen_host
        The address that the receiver binds to. Default: every interface.
    """
    config_path = resolve_config_path(cluster)
    name = deployment.add_receiver(config_path, receiver, name, listen_host)
    host = load_config(config_path).get_receiver(name).host
    print(f"Added {name}. Copy {config_path} and its credential to {host}, and run there:")
    print(f"  wedgeline receiver serve --name {name}")


@app.command(name="issue-certificate")
def issue_certificate(*, cluster: ClusterFile = None) -> None:
    """Write a new member.pem for the registry hosts in the cluster file, after one of them has changed."""
    from wedgeline.cluster.credentials import issue_member_certificate

    config = load_config(cluster)
    if config.etcd.tls_directory is None:
        raise ConfigurationError("the cluster file has no etcd.tls_directory; use cluster.toml, not worker.toml")
    issue_member_certificate(config.etcd.tls_directory, [node.host for node in config.registry_nodes])
    print(f"Wrote {config.etcd.tls_directory / 'member.pem'}.")


@app.command(name="install-etcd")
def download_etcd() -> None:
    """Download a supported etcd into the user's cache, unless it is there, and print its path."""
    print(install_etcd())


@app.command(name="check")
def check_cluster(*, cluster: ClusterFile = None, json: JsonFlag = False) -> int:
    """Check credentials, ports, versions and free space from this host. Exits with 1 if there is an error."""
    findings = preflight.check_cluster(load_config(cluster))
    is_ok = all(finding.level != "error" for finding in findings)
    if json:
        print_json({"is_ok": is_ok, "findings": findings})
    else:
        print_table(("LEVEL", "SUBJECT", "DETAIL"), [(row.level, row.subject, row.detail) for row in findings])
    return 0 if is_ok else EXIT_FAILURE
