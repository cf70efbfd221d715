"""`wedgeline registry`: run or recover a registry node."""

from cyclopts import App

from wedgeline.cli.common import ClusterFile
from wedgeline.cluster.registry_node import Component, serve_registry_node
from wedgeline.config import resolve_config_path

app = App(name="registry", help="Run or recover a registry node.")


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
