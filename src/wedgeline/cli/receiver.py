"""`wedgeline receiver`: run a receiver."""

from cyclopts import App

from wedgeline.cli.common import ClusterFile
from wedgeline.cluster.hosts import find_local_node_name
from wedgeline.config import load_config
from wedgeline.receiver.server import serve_receiver

app = App(name="receiver", help="Run a receiver.")


@app.command(name="serve")
def run_receiver(*, name: str | None = None, cluster: ClusterFile = None) -> None:
    """Run one receiver in the foreground.

    Parameters
    ----------
    name
        The receiver's name in the cluster file. Optional if exactly one receiver is on this host.
    """
    config = load_config(cluster)
    serve_receiver(config, name or find_local_node_name(config.receivers, "receiver"))
