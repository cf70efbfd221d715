"""`wedgeline receiver`: run a receiver."""

from cyclopts import App

from wedgeline.cli.common import DEFAULT_TIMEOUT, ClusterFile, Timeout
from wedgeline.cluster.hosts import find_local_node_name
from wedgeline.cluster.python_installation import ensure_python
from wedgeline.config import load_config
from wedgeline.protocol import control
from wedgeline.receiver.interpreter import replace_interpreter

app = App(name="receiver", help="Run a receiver, or accept its new disks.")


@app.command(name="serve")
def run_receiver(*, name: str | None = None, cluster: ClusterFile = None) -> None:
    """Run one receiver in the foreground.

    Parameters
    ----------
    name
        The receiver's name in the cluster file. Optional if exactly one receiver is on this host.
    """
    config = load_config(cluster)
    receiver = config.get_receiver(name or find_local_node_name(config.receivers, "receiver"))
    ensure_python()
    replace_interpreter()  # This call precedes the slow import, which would otherwise happen twice.
    from wedgeline.receiver.server import serve_receiver

    serve_receiver(config, receiver.name)


@app.command(name="accept-disks")
def accept_disks(name: str, /, *, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None) -> None:
    """Give up the absent or failed disks of a receiver, and let it write to any new ones in their place.

    First make sure that they are mounted. A later mount would hide the frames that are written to an empty mount point.
    """
    from wedgeline.client.client import connect  # `serve` does not need this slow import.

    with connect(cluster, timeout) as client:
        client.registry.call(control.AcceptDisks(name), control.Done, timeout)
    print(f"{name} writes to its present disks.")
