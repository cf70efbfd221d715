"""`wedgeline registry`: run a registry node, and back up or recover the registry."""

from pathlib import Path

from cyclopts import App

from wedgeline.cli.common import ClusterFile
from wedgeline.cluster.registry_node import Component, serve_registry_node
from wedgeline.config import load_config, resolve_config_path

app = App(name="registry", help="Run a registry node, and back up or recover the registry.")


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
def recover_quorum(*, cluster: ClusterFile = None, name: str | None = None) -> None:
    """Override the launch guard when a quorum is gone for good, or clear a halt after a rollback.

    Writes that only the lost nodes held are lost. First make sure that those nodes are really down, start the
    receivers, and run `registry serve` on every surviving node.

    Parameters
    ----------
    name
        The node to rebuild the quorum from. Default: the running node with the most advanced log.
    """
    from wedgeline.cluster.recovery import recover_registry

    print(recover_registry(load_config(cluster), name))


@app.command(name="dump")
def write_dump(file: Path, /, *, cluster: ClusterFile = None, force: bool = False) -> None:
    """Write a consistent copy of the running registry to FILE. Run it on a registry host.

    Parameters
    ----------
    force
        Replace FILE if it exists, unless the registry is corrupt.
    """
    from wedgeline.cluster.backup import dump_registry

    print(dump_registry(load_config(cluster), file, force))
