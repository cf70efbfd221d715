"""Helpers that the test suites share."""

import contextlib
import glob
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.cluster.local_files import _allocate_ports
from wedgeline.cluster.node_process import get_start_time, is_paused_or_ended
from wedgeline.protocol.limits import MAX_INLINE_RESULT_SIZE


def pad_result(payload):
    """Return a result that is too large to be inline, so that the receivers store it."""
    return payload.ljust(MAX_INLINE_RESULT_SIZE + 1)


def wait_until(get_value, timeout=60.0, interval=0.05, description=None):
    """Poll `get_value` until it returns a true value, and return that value."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise AssertionError(f"{description or get_value} is still {value!r} after {timeout} s")
        time.sleep(interval)
    return value


def run_cli(*arguments, cluster=None, expected_status=0, timeout=180, **options):
    """Run `wedgeline ARGUMENTS` and return the `CompletedProcess`, whose output is text.

    `cluster` is a `LocalCluster` or the path of a cluster file. `expected_status=None` accepts any exit status.
    """
    environment = dict(options.pop("env", os.environ))
    environment.pop("WEDGELINE_CLUSTER", None)
    if cluster is not None:
        environment["WEDGELINE_CLUSTER"] = str(getattr(cluster, "config_path", cluster))
    command = [*WEDGELINE_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=environment, **options)
    sys.stderr.write(result.stderr)  # The report of a test that fails later includes it.
    assert expected_status in (None, result.returncode), (
        f"exit status {result.returncode}, expected {expected_status}\n{result.stdout}\n{result.stderr}"
    )
    return result


def list_log_events(log_path, event):
    """Return the complete JSON log records whose field `event` has this value."""
    records = [json.loads(line) for line in log_path.read_text().split("\n")[:-1] if line.startswith("{")]
    return [record for record in records if record.get("event") == event]


def allocate_port():
    """Return a free port that neither the kernel nor another test gives to a socket before the caller binds it."""
    with _allocate_ports() as ports:
        return next(ports)


def get_leader_name(cluster, role):
    """Wait for the leader among the nodes with `role`. A single probe misses one that answers late."""
    return wait_until(lambda: [node.name for node in cluster.get_nodes() if node.role == role and node.is_leader])[0]


def find_paths(directory, pattern):
    """Return the matches of `pattern`. Unlike `Path.glob`, this skips a directory that is removed meanwhile."""
    return [
        Path(directory, name) for name in glob.glob(pattern, root_dir=directory, recursive=True, include_hidden=True)
    ]


def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: is_paused_or_ended(pid), interval=0.001)


def is_running(pid):
    """Return whether the process exists and has a thread that has not exited. A thread that reuses `pid` is ignored."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return f"Tgid:\t{pid}\n" in Path(f"/proc/{pid}/status").read_text() and get_start_time(pid) is not None
    return False
