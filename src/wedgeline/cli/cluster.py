"""`wedgeline cluster`: configure and check a cluster of several hosts."""

import shlex
from pathlib import Path
from typing import Annotated

from cyclopts import App, Parameter

from wedgeline.cli.common import EXIT_FAILURE, ClusterFile, JsonFlag, print_json
from wedgeline.cli.progress import show_progress
from wedgeline.cli.terminal import escape_text, print_diagnostic, print_table
from wedgeline.cluster import deployment, preflight, roles
from wedgeline.cluster.etcd_installation import install_etcd
from wedgeline.cluster.layout import CONFIG_FILE
from wedgeline.cluster.python_installation import install_python
from wedgeline.config import NodeConfig, ReceiverConfig, load_config, resolve_config_path
from wedgeline.errors import ConfigurationError
from wedgeline.units import format_size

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
    """Write the configuration, credentials and service files of a new cluster, and a directory for each role.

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
    print(f"Wrote {directory.absolute()}. It holds every secret, so keep it on this host.")
    for node in (*config.registry_nodes, *config.receivers):
        role = "receiver" if isinstance(node, ReceiverConfig) else "registry"
        role_directory = roles.get_role_directory(directory, role)
        print(f"Copy {role_directory} to the same path on {node.host}, keeping the file modes, and run there:")
        _print_start_commands(role, node, role_directory / CONFIG_FILE)
    for role in ("sender", "worker"):
        print(f"Copy {roles.get_role_directory(directory, role)} to each {role} host.")


def _print_start_commands(role: str, node: NodeConfig, config_path: Path) -> None:
    if isinstance(node, ReceiverConfig) and (paths := deployment.create_data_directories(node)):
        print(f"  mkdir -m 700 {shlex.join(map(str, paths))}")
    print(f"  wedgeline {role} serve --cluster {shlex.quote(str(config_path))} --name {node.name}")


@app.command(name="update-roles")
def update_role_directories(*, cluster: ClusterFile = None) -> None:
    """Write the directory of each role again, after a file in the cluster directory has changed."""
    config_path = resolve_config_path(cluster)
    load_config(config_path)
    if not roles.is_cluster_directory(config_path.parent):
        raise ConfigurationError(f"{config_path} is not in the directory that `wedgeline cluster init` wrote")
    roles.write_role_directories(config_path.parent)
    print(f"Wrote {config_path.parent / roles.ROLES_DIRECTORY}.")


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
    config_path = roles.resolve_original_config(resolve_config_path(cluster))
    name = deployment.add_receiver(config_path, receiver, name, listen_host)
    node = load_config(config_path).get_receiver(name)
    if roles.is_cluster_directory(config_path.parent):
        roles.write_role_directories(config_path.parent)
        config_path = roles.get_role_directory(config_path.parent, "receiver") / CONFIG_FILE
    print(f"Added {name}. Copy {config_path} and its credential to {node.host}, and run there:")
    _print_start_commands("receiver", node, config_path.absolute())


@app.command(name="issue-certificate")
def issue_certificate(*, cluster: ClusterFile = None) -> None:
    """Write a new member.pem for the registry hosts in the cluster file, after one of them has changed."""
    from wedgeline.cluster.credentials import issue_member_certificate

    config = load_config(cluster)
    if config.etcd.tls_directory is None or not (config.etcd.tls_directory / "ca.key").exists():
        raise ConfigurationError("tls/ca.key is missing; use the cluster.toml of the cluster directory, not of a role")
    issue_member_certificate(config.etcd.tls_directory, [node.host for node in config.registry_nodes])
    print(f"Wrote {config.etcd.tls_directory / 'member.pem'}.")
    if roles.is_cluster_directory(directory := resolve_config_path(cluster).parent):
        roles.write_role_directories(directory)


@app.command(name="install-etcd")
def download_etcd() -> None:
    """Download a supported etcd into the user's cache, unless it is there, and print its path."""
    print(install_etcd())


@app.command(name="install-python")
def download_python() -> None:
    """Download the receivers' free-threaded Python into the user's cache, unless it works, and print its path."""
    print(install_python())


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


@app.command(name="purge")
def purge_earlier_records(
    directory: Path,
    /,
    *,
    drop_corrupt: bool = False,
    jobs: int | None = None,
    cluster: ClusterFile = None,
    json: JsonFlag = False,
) -> int:
    """Read an `export cluster` back from disk, and free on the receivers what it holds. Exits with 1 if more remains.

    Parameters
    ----------
    directory
        The directory that `export cluster` wrote.
    drop_corrupt
        Also give up the records of which no receiver returns an intact copy. This cannot be undone.
    jobs
        The number of wedges that are read at once. The default is 16, or twice the number of cores if that is lower.
    """
    from wedgeline.archive.pool import disable_blas_threads
    from wedgeline.cluster_export.purge import purge_cluster  # Imports h5py, which no other cluster command needs.

    disable_blas_threads()
    with show_progress("wedges") as report_progress:
        purge = purge_cluster(load_config(cluster), directory, drop_corrupt, jobs, report_progress)
    if json:
        print_json(purge)
    elif purge.registry_ids:
        print(f"freed {format_size(purge.purged_bytes)} of registry {', '.join(purge.registry_ids)}")
    else:
        print("no receiver that answered holds records of an earlier registry")
    for each in purge.remainders:
        print_diagnostic(escape_text(f"error: {each.records} remain ({format_size(each.byte_count)}): {each.reason}"))
    for problem in purge.problems:
        print_diagnostic(escape_text(f"error: more may remain: {problem}"))
    return EXIT_FAILURE if purge.remainders or purge.problems else 0
