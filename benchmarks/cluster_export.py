"""Times `export cluster` and `cluster purge` against `export frames`, on the same incompressible frames.

Usage: python -m benchmarks.cluster_export DIRECTORY FRAME_SIZE FRAME_COUNT [RUN_COUNT]
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import wedgeline
from wedgeline.cluster.local import WEDGELINE_COMMAND, LocalCluster
from wedgeline.cluster.reset import reset_registry

REPEAT_COUNT = 3


def time_command(cluster: LocalCluster, *arguments: object) -> str:
    """Return the wall time, the CPU time and the highest resident size of any process of the command."""
    command = [*WEDGELINE_COMMAND, *map(str, arguments), "--cluster", str(cluster.config_path)]
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        _, exit_status, usage = os.wait4(process.pid, 0)
    assert exit_status == 0, command
    seconds, cpu_seconds = time.monotonic() - start_time, usage.ru_utime + usage.ru_stime
    return f"{seconds:.1f} s ({cpu_seconds:.1f} core-s, {usage.ru_maxrss >> 10} MiB)"


def main(parent: str, frame_size: int, frame_count: int, run_count: int = 1) -> None:
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        output_path = Path(directory, "export")
        cluster = LocalCluster.create(Path(directory, "cluster"), 3, receiver_settings={"buffer_pool": "256MiB"})
        with cluster, wedgeline.connect(cluster.config_path) as client:
            for index in range(run_count):
                run = client.create_run(f"run-{index}", None)
                with run.open_sender() as sender:
                    for number in range(frame_count):
                        sender.send_frame(number, os.urandom(frame_size))
                run.finish(frame_count)
            commands = {
                "export frames of one run": ("frames", "run-0", output_path),
                "export cluster": ("cluster", output_path, "--registry-id", client.registry.registry_id),
            }
            for _ in range(REPEAT_COUNT):
                for name, arguments in commands.items():
                    shutil.rmtree(output_path, ignore_errors=True)
                    print(f"{name}: {time_command(cluster, 'export', *arguments)}", flush=True)
            reset_registry(cluster.config)
            print(f"repeated export cluster: {time_command(cluster, 'export', 'cluster', output_path)}")
            print(f"cluster purge: {time_command(cluster, 'cluster', 'purge', output_path)}")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
