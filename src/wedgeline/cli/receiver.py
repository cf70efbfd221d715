"""`wedgeline receiver`: run a receiver."""

from cyclopts import App

from wedgeline.cli.common import ClusterFile
from wedgeline.config import load_config
from wedgeline.receiver.server import serve_receiver

app = App(name="receiver", help="Run a receiver.")


@app.command(name="serve")
def run_receiver(*, name: str, cluster: ClusterFile = None) -> None:
    """Run one receiver in the foreground.

    Parameters
    ----------
    name
        The receiver's name in the cluster file.
    """
    serve_receiver(load_config(cluster), name)
