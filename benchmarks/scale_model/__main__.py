"""`python -m benchmarks.scale_model`. The sender prints one line of figures for each trial."""

import contextlib
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import cyclopts

from benchmarks.scale_model.host import Host, create_cluster_directory
from benchmarks.scale_model.model import Model
from benchmarks.scale_model.network import create_namespaces, limit_link


def _run_in_namespaces(model, directory):
    with create_namespaces(len(model.roles)) as addresses, contextlib.ExitStack() as stack:
        create_cluster_directory(directory / "cluster", model, list(addresses.values()))
        command = [sys.executable, "-m", __package__, *sys.argv[1:], "--hosts", ",".join(addresses.values())]
        processes = []
        for index, namespace in enumerate(addresses):
            if model.roles[index] == "receiver":
                is_first = index == model.roles.index("receiver")
                limit_link((is_first and model.first_receiver_rate) or model.receiver_rate, namespace)
            elif model.roles[index] == "sender" and model.sender_rate:
                limit_link(model.sender_rate, namespace)
            options = ["--cluster-directory", directory / "cluster", "--host-index", str(index)]
            # The kernel shares the CPUs by session, so a host then waits less for the other processes of this machine.
            host = subprocess.Popen(["ip", "netns", "exec", namespace, *command, *options], start_new_session=True)
            processes.append(stack.enter_context(host))
            stack.callback(processes[-1].terminate)
        return processes[0].wait()


def run_model(
    *,
    model: Annotated[Model, cyclopts.Parameter(name="*")] = Model(),  # noqa: B008 - immutable
    hosts: str | None = None,
    host_index: int | None = None,
    cluster_directory: Path = Path("build/scale-model/cluster"),
    data_directory: Path = Path("/var/tmp"),
    output_directory: Path = Path("build/scale-model"),
):
    """Without --hosts, run every host in a network namespace of this machine, with the receivers' links capped.

    With --hosts alone, write --cluster-directory. Copy it to the hosts, cap their links or disks, and run the same
    command on each of them with its --host-index.

    Parameters
    ----------
    hosts
        Separated by commas: the senders, three registry nodes, the receivers and the worker hosts.
    output_directory
        For the logs, and each trial's gaps, latency, resent bytes and backlog by second.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=data_directory, prefix="wedgeline-model-") as directory:
        if hosts is None:
            return _run_in_namespaces(model, Path(directory))
        if host_index is None:
            return create_cluster_directory(cluster_directory, model, hosts.split(","))
        host = Host(model, hosts.split(","), host_index, Path(directory))
        return host.run_trials(cluster_directory, output_directory)


if __name__ == "__main__":
    cyclopts.run(run_model)
