"""systemd user units and Slurm scripts for a cluster directory."""

import shlex
import sys
from collections.abc import Collection
from pathlib import Path

from wedgeline.cluster.files import write_file
from wedgeline.cluster.layout import CONFIG_FILE, WORKER_CONFIG_FILE

_UNIT = """\
[Unit]
Description=wedgeline {description}
StartLimitIntervalSec=0

[Service]
ExecStart={command}
Restart=always
RestartSec=1
KillMode=mixed
UMask={umask}

[Install]
WantedBy=default.target
"""

_SBATCH_SCRIPT = """\
#!/bin/bash
# Usage: sbatch [--array=1-40] {role}.sbatch {usage}
#SBATCH --job-name=wedgeline-{role}
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=5
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:TERM@60

slot_options=(--slots "${{SLURM_CPUS_PER_TASK:-1}}")
for argument; do
    if [[ $argument == --slots || $argument == --slots=* ]]; then slot_options=(); fi
done

# With exec, the command itself gets Slurm's SIGTERM, at pre-emption or 60 s before the time limit. It then finishes or
# releases its wedges and exits. A SIGKILL is safe too.
exec {command} "${{slot_options[@]}}" "$@"
"""


def write_service_files(
    directory: Path, roles: Collection[str] = ("registry", "receiver", "worker", "archive")
) -> None:
    """The files name this interpreter and `directory`, so both must have the same path on every host."""

    def build_command(config_file: str, *arguments: str) -> list[str]:
        return [sys.executable, "-m", "wedgeline", *arguments, "--cluster", str(directory / config_file)]

    worker_command = build_command(WORKER_CONFIG_FILE, "worker")
    archive_command = build_command(CONFIG_FILE, "archive")
    for role, description, command, instance_option in (
        ("registry", "registry node %i", build_command(CONFIG_FILE, "registry", "serve"), "--name %i"),
        ("receiver", "receiver %i", build_command(CONFIG_FILE, "receiver", "serve"), "--name %i"),
        ("worker", "worker for processor %i", worker_command, "--processor %i"),
        # %f is the instance name as a path. A drop-in can set OPTIONS, such as "--release".
        ("archive", "archiver for %f", archive_command, "%f $OPTIONS"),
    ):
        if role in roles:
            command_line = " ".join([*map(_quote_unit_argument, command), instance_option])
            umask = "0027" if role == "archive" else "0077"  # The user group and its workers read the archive.
            unit = _UNIT.format(description=description, command=command_line, umask=umask)
            write_file(directory / "systemd" / f"wedgeline-{role}@.service", unit)
    for role, command, usage in (
        ("worker", worker_command, "--processor package.module:function"),
        ("archive", archive_command, "DIR [--release] [--keep hits]"),
    ):
        if role in roles:
            script = _SBATCH_SCRIPT.format(role=role, usage=usage, command=shlex.join(command))
            write_file(directory / f"{role}.sbatch", script, 0o755)


def _quote_unit_argument(argument: str) -> str:
    escapes = {"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%", "$": "$$"}
    return (
        argument
        if shlex.quote(argument) == argument and "%" not in argument
        else f'"{argument.translate(str.maketrans(escapes))}"'
    )
