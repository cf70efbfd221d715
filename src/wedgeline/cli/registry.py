"""`wedgeline registry`: run a registry node, and dump, recover or reset the registry."""

from pathlib import Path

from cyclopts import App

from wedgeline.cli.common import ClusterFile
from wedgeline.cluster.registry_node import Component, serve_registry_node
from wedgeline.config import load_config, resolve_config_path
from wedgeline.errors import PreconditionError

app = App(name="registry", help="Run a registry node, and dump, recover or reset the registry.")


@app.command(name="serve")
def serve_registry(*, cluster: ClusterFile = None, name: str | None = None, only: Component | None = None) -> None:
    """Run one registry node in the foreground: etcd under its launch guard, and a coordinator.

    Parameters
    ----------
    name
        The node's name in the cluster file. Optional if exactly one registry node is on this host.
    only
        Run one of the two components. With etcd, the command exits if etcd is killed.
    """
    serve_registry_node(resolve_config_path(cluster), name, only)


@app.command(name="recover")
def recover_quorum(*, cluster: ClusterFile = None, lost: list[str] | None = None) -> None:
    """Continue the registry without nodes that are lost. It needs a majority of the etcd logs.

    It loses nothing, provided that no survivor's disk is an older copy.
    First run `registry serve` on every node that has survived.

    Parameters
    ----------
    lost
        The name of a lost node. Repeat it for several. Default: each registry node that does not answer.
    """
    from wedgeline.cluster.recovery import recover_registry

    print(recover_registry(load_config(cluster), lost or ()))


@app.command(name="reset")
def start_empty_registry(*, cluster: ClusterFile = None, force: bool = False) -> None:
    """Start an empty registry with a new id, when `registry recover` is refused. The open runs end.

    It deletes nothing: each registry node keeps its log and a dump of it, and the receivers keep their frames for
    `export cluster`. First run `registry serve` on every registry host, whose disk may be empty.

    Parameters
    ----------
    force
        Confirm the reset, which cannot be undone.
    """
    from wedgeline.cluster.local import LocalCluster
    from wedgeline.cluster.local_files import SETTINGS_FILE
    from wedgeline.cluster.probes import get_guard_summary, probe_nodes
    from wedgeline.cluster.reset import reset_registry

    config, directory = load_config(cluster), resolve_config_path(cluster).parent
    if not force:
        raise PreconditionError(
            "a reset ends every open run, and the new registry knows no earlier run; nothing was changed. Try "
            "`wedgeline registry recover` first, and pass --force if that is refused"
        )
    # `local up` stops the nodes again if the registry cannot start.
    is_local = (directory / SETTINGS_FILE).exists()
    if is_local and not probe_nodes(get_guard_summary, config.registry_nodes, config.load_credential()):
        LocalCluster(directory).start_registry_nodes()
    print(reset_registry(config))


@app.command(name="dump")
def write_dump(file: Path, /, *, cluster: ClusterFile = None, force: bool = False, log: Path | None = None) -> None:
    """Write a consistent copy of the running registry to FILE. Run it on a registry host.

    Parameters
    ----------
    force
        Replace FILE if it exists, unless the registry is corrupt, or FILE is a dump of another registry or history.
    log
        Dump this directory etcd-kept-TIME instead, which a reset could not dump. It is copied beside FILE meanwhile.
    """
    from wedgeline.cluster.backup import dump_registry

    print(dump_registry(load_config(cluster), file, force, log))
