"""Forks WORKER_COUNT processes, each of which runs `wedgeline worker ARGUMENTS`, and stops them when its input ends.

They start within one second of the monotonic time on the first line of the input. Separate hosts would import
`wedgeline` in parallel, which one machine cannot do for hundreds of workers in a second, so the import comes first.
"""

import os
import signal
import sys
import time

import wedgeline.cli.worker
import wedgeline.worker.supervisor  # noqa: F401
from wedgeline.cli.main import main


def launch_workers(worker_count, arguments):
    print("ready", flush=True)
    start_time, pids = float(sys.stdin.readline()), []
    for index in range(worker_count):
        if (pid := os.fork()) == 0:
            time.sleep(max(start_time + index / worker_count - time.monotonic(), 0))
            sys.argv[1:] = ["worker", *arguments]
            return main()
        pids.append(pid)
    sys.stdin.read()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for pid in pids:
        os.waitpid(pid, 0)
    return None


if __name__ == "__main__":
    launch_workers(int(sys.argv[1]), sys.argv[2:])
