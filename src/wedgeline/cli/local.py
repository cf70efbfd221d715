"""`wedgeline local`: a cluster on this machine."""

import contextlib
import shlex
import signal
from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import App, Parameter
from cyclopts.validators import Number

from wedgeline.cli.common import SIZE, JsonFlag, print_json
from wedgeline.cli.terminal import print_diagnostic, print_table
from wedgeline.cluster.layout import CONFIG_FILE
from wedgeline.cluster.local import LocalCluster
from wedgeline.cluster.local_files import build_receiver_settings
from wedgeline.config import CLUSTER_VARIABLE

DEFAULT_RECEIVER_COUNT = 6

OptionalSize = Annotated[int | None, SIZE, Parameter(validator=Number(gt=0))]

app = App(name="local", help="Start, inspect and stop a cluster on this machine.")


@app.command(name="up")
def start_cluster(
    directory: Path,
    /,
    *,
    receivers: int | None = None,
    workers: int | None = None,
    buffer_pool: OptionalSize = None,
    capacity: OptionalSize = None,
    detach: bool = False,
) -> None:
    """Start three registry nodes, receivers and synthetic workers, or restart the cluster in DIRECTORY.

    Parameters
    ----------
    directory
        Holds the configuration, the data and the logs.
    receivers
        The number of receivers. A new cluster has 6.
    workers
        The number of synthetic workers. A new cluster has none.
    buffer_pool
        The memory of each receiver for frames, such as 64MiB. A new cluster has up to 1GiB.
    capacity
        The most that each receiver stores, such as 2GB. At most a quarter is reserved for results.
    detach
        Return when the cluster is ready. Without it, the cluster runs until Ctrl-C.
    """
    settings = build_receiver_settings(buffer_pool, capacity)
    if (directory / CONFIG_FILE).exists():
        cluster = LocalCluster(directory)
        cluster.resize(receivers, workers)
        if names := cluster.update_receiver_settings(settings):
            print_diagnostic(f"warning: the new sizes apply to {', '.join(names)} after `wedgeline local down`")
    else:
        receiver_count = DEFAULT_RECEIVER_COUNT if receivers is None else receivers
        cluster = LocalCluster.create(directory, receiver_count, workers or 0, settings)
    if len(cluster.config.receivers) < 2:
        print_diagnostic("warning: no frame can be saved with fewer than two receivers; raise --receivers")
    message = f"The cluster is ready: export {CLUSTER_VARIABLE}={shlex.quote(str(cluster.config_path))}"
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    if detach:
        cluster.start()
        print(message)
        return
    with cluster, contextlib.suppress(KeyboardInterrupt):
        print(f"{message}\nPress Ctrl-C to stop it.", flush=True)
        cluster.wait_until_stopped()


@app.command(name="status")
def show_nodes(directory: Path, /, *, json: JsonFlag = False) -> None:
    """List the nodes, with their pids and data directories."""
    nodes = LocalCluster(directory).get_nodes()
    if json:
        print_json({"nodes": msgspec.to_builtins(nodes, enc_hook=str)})
        return
    rows = [
        (node.name, node.role, str(node.pid or "down"), "yes" if node.is_leader else "", str(node.data_directory))
        for node in nodes
    ]
    print_table(("NAME", "ROLE", "PID", "LEADER", "DATA DIRECTORY"), rows)


@app.command(name="start")
def start_node(directory: Path, name: str, /) -> None:
    """Restart the node NAME on whatever its data directory holds."""
    if reason := LocalCluster(directory).start_node(name):
        print_diagnostic(f"{name} is running but does not serve yet: {reason}")


@app.command(name="down")
def stop_cluster(directory: Path, /) -> None:
    """Stop every node. The data stays."""
    LocalCluster(directory).stop()
