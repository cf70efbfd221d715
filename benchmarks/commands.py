"""Background commands on a benchmark's cluster."""

import contextlib
import subprocess

from wedgeline.cluster.local import WEDGELINE_COMMAND


@contextlib.contextmanager
def start_command(cluster, *arguments):
    """Yield a process of `wedgeline ARGUMENTS`, and kill it afterwards."""
    command = [*WEDGELINE_COMMAND, *map(str, arguments), "--cluster", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()
