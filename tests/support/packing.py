"""Lets a test decide when the registry packs its runs."""

import signal
import tomllib

import tomli_w


def start_packing(cluster):
    """Restart the coordinators of a cluster whose `pack_delay` is long with a short one.

    With a short delay from the start, any pause of the test would split a part into smaller ones, which are inline.
    """
    settings = tomllib.loads(cluster.config_path.read_text())
    cluster.config_path.write_text(tomli_w.dumps(settings | {"pack_delay": "0.1s"}))
    names = [node.name for node in cluster.get_nodes() if node.role == "coordinator"]
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    for name in names:
        cluster.start_node(name)
