"""Helpers that the test suites share."""

import json
import os
import subprocess
import time

from wedgeline.cluster.local import WEDGELINE_COMMAND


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
    assert expected_status in (None, result.returncode), (
        f"exit status {result.returncode}, expected {expected_status}\n{result.stdout}\n{result.stderr}"
    )
    return result


def list_log_events(log_path, event):
    """Return the complete JSON log records whose field `event` has this value."""
    records = [json.loads(line) for line in log_path.read_text().split("\n")[:-1] if line.startswith("{")]
    return [record for record in records if record.get("event") == event]


def is_running(pid):
    """Return whether the process exists and has a thread that has not exited."""
    try:
        with open(f"/proc/{pid}/status") as file:
            status = file.read()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status
