"""The loss of every registry disk, and what an export of the cluster then holds."""

import contextlib
import json
import shutil
import signal
import subprocess

import wedgeline
from tests.support import WEDGELINE_COMMAND, run_cli, wait_until
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.cluster.reset import reset_registry
from wedgeline.formats.export_layout import list_run_names
from wedgeline.protocol.status import Health

# Receivers that a few megabytes fill by more than half, so that an archiver releases frames.
RELEASING_SETTINGS = {"capacity": "24MiB", "result_reserve": "1MiB"}


def destroy_registry(cluster):
    """Kill every registry node, and erase its disk."""
    nodes = cluster.config.registry_nodes
    for role in ("coordinator", "etcd"):
        for index in range(len(nodes)):
            cluster.signal_node(f"{role}-{index}", signal.SIGKILL)
    for node in nodes:
        shutil.rmtree(node.data_directory)


def start_empty_registry(cluster):
    cluster.start_registry_nodes()
    reset_registry(cluster.config)


def export_cluster(cluster, directory, *options, expected_status=0, job_count=1):
    """Return the report of the command, with its runs by the name of their directory."""
    arguments = "export", "cluster", directory, "--json", "--jobs", job_count, *options
    report = json.loads(run_cli(*arguments, cluster=cluster, expected_status=expected_status).stdout)
    return report | {"runs": {run["directory"].rpartition("/")[2]: run for run in report["runs"]}}


def open_directory(path):
    (run_name,) = list_run_names(path)
    return RunDirectory.open(path, run_name)


def read_frames(path):
    """Return the payloads that the run directory `path` holds, by frame number."""
    directory = open_directory(path)
    return dict(frame for index in directory.layout.list_wedge_indexes() for frame in directory.iter_frames(index))


def read_results(path):
    return {entry.wedge_index: payload for entry, payload in open_directory(path).open_results().iter_results()}


def list_gap_bounds(run_report):
    return [(gap["first_frame"], gap["last_frame"]) for gap in run_report["gaps"]]


def wait_for_earlier_records(cluster, are_expected):
    """Wait until every receiver is up, and status has or lacks the critical finding about an earlier registry."""

    def is_status_as_expected():
        status = client.get_status()
        levels = [finding.health for finding in status.findings if "earlier registry" in finding.title]
        return all(receiver.is_up for receiver in status.receivers) and levels == [Health.CRITICAL] * are_expected

    with wedgeline.connect(cluster.config_path) as client:
        wait_until(is_status_as_expected)


@contextlib.contextmanager
def run_releasing_archiver(cluster, directory):
    options = "--release", "--slots", "2", "--cluster", cluster.config_path
    with subprocess.Popen([*WEDGELINE_COMMAND, "archive", directory, *options]) as process:
        try:
            yield process
        finally:
            process.terminate()
