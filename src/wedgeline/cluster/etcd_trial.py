"""Proves that an etcd executable works on this node, before the launch guard gives up a log that it cannot get back.

The trial is a new registry of one member, with the node's flags, certificates and disk, on private ports.
"""

import asyncio
import contextlib
import shutil
import subprocess
import tempfile

from wedgeline.cluster.etcd_binary import EtcdBinary
from wedgeline.cluster.etcd_log import read_log_summary
from wedgeline.cluster.etcd_member import (
    EtcdMember,
    build_etcd_command,
    create_private_node,
    get_etcd_directory,
    get_peer_url,
    start_etcd,
)
from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.errors import ConfigurationError, UnavailableError
from wedgeline.units import format_size

TRIAL_TIMEOUT = 60.0
POLL_INTERVAL = 0.02
LAUNCH_FREE_BYTES = 200_000_000  # etcd allocates two log files of 64 MB at its start.
FAST_ELECTION_FLAGS = ["--heartbeat-interval=5", "--election-timeout=25"]


async def run_etcd_trial(binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig) -> None:
    """Raise `ConfigurationError` unless `binary` serves a client and writes a log that the guard can read.

    A failure on a full disk raises `UnavailableError` instead. The guard then waits, so a reset can still dump its log.
    """
    try:
        await _launch_trial_member(binary, config, node)
    except (ConfigurationError, OSError):  # Another program may also have taken a private port before etcd bound it.
        if (free_bytes := shutil.disk_usage(node.data_directory).free) < LAUNCH_FREE_BYTES:
            raise UnavailableError(
                f"etcd cannot start with {format_size(free_bytes)} free in {node.data_directory}; free some space"
            ) from None
        await _launch_trial_member(binary, config, node)


async def _launch_trial_member(binary: EtcdBinary, config: ClusterConfig, node: RegistryNodeConfig) -> None:
    trial_node = create_private_node(node, "trial")
    command = build_etcd_command(binary, config, trial_node, {get_peer_url(trial_node): node.name}, is_new=True)
    try:
        with tempfile.TemporaryFile() as output_file:
            with start_etcd([*command, *FAST_ELECTION_FLAGS], output_file) as process:
                failure = await wait_until_serving(EtcdMember(config, trial_node), process)
            if failure is None and read_log_summary(get_etcd_directory(trial_node)) is None:
                failure = "wrote a log in an unknown format"
            if failure is not None:
                output_file.seek(0)
                lines = output_file.read().decode(errors="replace").splitlines() or [""]
                # A fatal log record is the last line, and a flag error is the first, before the usage text.
                line = lines[-1].partition(',"stacktrace"')[0] if lines[-1].startswith("{") else lines[0]
                raise ConfigurationError(
                    f"{binary} {failure} in a trial launch, with the output {line!r:.500}; the data of {node.name} is "
                    "unchanged; correct the cause, or set etcd.binary to another etcd"
                )
    finally:
        shutil.rmtree(trial_node.data_directory, ignore_errors=True)


async def wait_until_serving(member: EtcdMember, process: "subprocess.Popen[bytes]") -> str | None:
    """Return None once `member` answers, or else what `process` did."""
    deadline = asyncio.get_running_loop().time() + TRIAL_TIMEOUT
    while process.poll() is None:
        with contextlib.suppress(UnavailableError):
            await member.get_status()
            return None
        if asyncio.get_running_loop().time() > deadline:
            return f"did not answer within {TRIAL_TIMEOUT:g} s"
        await asyncio.sleep(POLL_INTERVAL)
    return f"exited with status {process.returncode}"
