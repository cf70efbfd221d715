"""The Slurm jobs of one processor, through `squeue`, `sbatch` and `scancel`.

A job belongs to this pool if this user owns it, and if its name is the pool's prefix and an index. The prefix contains
a digest of the cluster's credential and the processor. Every job has `--dependency=singleton`, with which slurmctld
runs only one job of a name and user at a time. The limit on running jobs therefore holds whatever happens to a
submission's reply, and however many autoscalers submit.
"""

import codecs
import hmac
import os
import re
import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path

from wedgeline.autoscale.policy import Job, JobState
from wedgeline.config import Credential, Role
from wedgeline.errors import ConfigurationError, WedgelineError
from wedgeline.worker.slurm_job import DRAIN_SIGNAL, JOB_NAME_PREFIX

COMMANDS = ("sbatch", "squeue", "scancel")
COMMAND_TIMEOUT = 120.0
MAX_SCRIPT_SIZE = 4 << 20  # This is the default of Slurm's `max_script_size`.
FIELDS = ("Name", "JobID", "State", "NumCPUs", "TimeUsed", "exit_code", "NodeList", "Reason", "STDOUT")
# Any other state is `JobState.INACTIVE`.
JOB_STATES = (
    dict.fromkeys(("PENDING", "CONFIGURING"), JobState.PENDING)
    | dict.fromkeys(("RUNNING", "RESIZING", "SIGNALING"), JobState.RUNNING)
    | dict.fromkeys(("BOOT_FAIL", "CANCELLED", "COMPLETED", "DEADLINE", "FAILED"), JobState.ENDED)
    | dict.fromkeys(("NODE_FAIL", "OUT_OF_MEMORY", "TIMEOUT"), JobState.ENDED)
    | {"PREEMPTED": JobState.PREEMPTED}
)
# These would hide jobs from `squeue` or `scancel`, or make `sbatch` do something else than queue one job here.
IGNORED_VARIABLES = re.compile(r"SQUEUE_.*|SCANCEL_.*|SBATCH_(ARRAY_INX|CLUSTERS|WAIT)")
# Slurm sets these for the autoscaler's own job, if it has one. `srun` in another job would read them as options.
# The exceptions say how to reach slurmctld.
ALLOCATION_VARIABLES = re.compile(
    r"(?!SLURM_(CONF|CONF_SERVER|CLUSTERS|JWT|SACK_.*)$)(SLURMD?|SRUN|PMIX?)_.*"
    r"|(CUDA|ROCR)_VISIBLE_DEVICES|GPU_DEVICE_ORDINAL|ZE_AFFINITY_MASK"
)
REFUSED_DIRECTIVE = re.compile(
    rb"""^#SBATCH(?:(?:"[^"\n]*"|'[^'\n]*'|\\.|[^#"'\\\n])*[ \t])?"""  # Quoted and escaped text is part of a value.
    rb"(-[aMW]|--(?:array|clusters?|wait|test-only)(?![\w-])|hetjob\b)",
    re.MULTILINE,
)


class SlurmError(WedgelineError):
    """A Slurm command has failed or timed out. It may have taken effect nevertheless."""


def compute_name_prefix(credential: Credential, processor: str) -> str:
    """The admin and the worker credential give the same prefix, and a reset of the registry does not change it."""
    digest = hmac.digest(credential.derive(Role.WORKER).key, b"autoscale:" + processor.encode(), "sha256")
    return f"{JOB_NAME_PREFIX}{re.sub(r'[^A-Za-z0-9_]', '_', processor[:32])}-{digest[:6].hex()}-"


def read_script(path: Path) -> bytes:
    """Return the batch script without UTF-16, a byte order mark and carriage returns, which `sbatch` refuses."""
    try:
        with path.open("rb") as file:
            script = file.read(MAX_SCRIPT_SIZE + 1)
    except OSError as error:
        raise ConfigurationError(f"cannot read --sbatch {path}: {error.strerror}") from None
    if len(script) > MAX_SCRIPT_SIZE:
        raise ConfigurationError(f"--sbatch {path} has more than {MAX_SCRIPT_SIZE} bytes, expected a batch script")
    if script.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        script = script.decode("utf-16", "replace").encode()
    script = script.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n")
    if not script.startswith(b"#!"):
        raise ConfigurationError(f"--sbatch {path} must be a script whose first line is, for example, #!/bin/bash")
    if match := REFUSED_DIRECTIVE.search(script):
        raise ConfigurationError(
            f"--sbatch {path} has the directive {match[1].decode()}; remove it, because each submission must queue "
            "exactly one job on the Slurm cluster that squeue shows, and return"
        )
    return script


def parse_jobs(output: str, name_prefix: str) -> list[Job]:
    """Return the pool's jobs from the output of `squeue` for `FIELDS`.

    In a federation, a job has a line for each cluster that may start it. When one has, the others revoke their copies.
    """
    ranked_jobs = []
    for line in output.split("\n"):
        if not (match := re.match(rf"{re.escape(name_prefix)}([0-9]+)\|", line)):
            continue
        try:
            _, job_id, state, cpus, time_used, status, nodes, reason, path = line.split("|", len(FIELDS) - 1)
            job = Job(int(job_id), int(match[1]), JOB_STATES.get(state, JobState.INACTIVE), int(cpus))
            exit_status, signal_number = _parse_exit_code(status)
        except ValueError:
            raise SlurmError(f"squeue printed {line!r:.300}, expected the fields {', '.join(FIELDS)}") from None
        details = [state] if reason == "None" else [state, f"reason {reason}"]
        if signal_number or exit_status:
            details.append(f"signal {signal_number}" if signal_number else f"exit status {exit_status}")
        if nodes:
            path = path.removesuffix("|").replace("%j", job_id).replace("%x", match[0][:-1])
            details += [f"node {nodes}", f"output in {path}"]
        job = job._replace(run_seconds=_parse_time_used(time_used), description=", ".join(details))
        ranked_jobs.append(((state != "REVOKED", state != "PENDING"), job))
    jobs_by_id = {job.job_id: job for _, job in sorted(ranked_jobs, key=lambda entry: entry[0])}
    return sorted(jobs_by_id.values())


def _parse_exit_code(text: str) -> tuple[int, int]:
    """Return the exit status and the signal.

    Slurm 23.02 and later print `STATUS:SIGNAL`, or nothing for a job without either. Slurm 22.05 prints one number, as
    `waitpid` returns it.
    """
    status, separator, signal_number = text.partition(":")
    if separator:
        return int(status), int(signal_number)
    wait_status = int(text or 0)
    return wait_status >> 8, wait_status & 0x7F


def _parse_time_used(text: str) -> float:
    """The format is `[[DAYS-]HOURS:]MINUTES:SECONDS`, or `INVALID` while the clocks of two hosts differ."""
    parts = reversed(re.findall(r"[0-9]+", text))
    return sum(int(part) * unit for part, unit in zip(parts, (1, 60, 3600, 86400), strict=False))


class SlurmPool:
    def __init__(self, name_prefix: str, script_path: Path, job_variables: Mapping[str, str]) -> None:
        self.name_prefix = name_prefix
        self._script_path = script_path
        inherited = {name: value for name, value in os.environ.items() if not IGNORED_VARIABLES.fullmatch(name)}
        if "SLURM_JOB_ID" in inherited:
            inherited = {name: value for name, value in inherited.items() if not ALLOCATION_VARIABLES.fullmatch(name)}
        self._environment = inherited | dict(job_variables)

    def list_jobs(self) -> list[Job]:
        """Return the pool's jobs, also those that have ended recently, in hidden partitions or on sibling clusters."""
        field_list = ",".join(f"{field}:|" for field in FIELDS)
        options = ["--me", "--all", "--sibling", "--states=all", "--noheader", f"--Format={field_list}"]
        output = self._run_command(["squeue", *options])
        return parse_jobs(output, self.name_prefix)

    def submit_job(self, job_index: int) -> int:
        """Return the job id. The script is read each time, so that a correction needs no restart.

        A requeued job would wait for minutes before it may start again, whereas its replacement is eligible at once.
        """
        options = [f"--job-name={self.name_prefix}{job_index}", "--dependency=singleton", "--no-requeue", "--parsable"]
        output = self._run_command(["sbatch", *options], read_script(self._script_path))
        if not (match := re.search(r"^([0-9]+)(;.*)?$", output, re.MULTILINE)):
            raise SlurmError(f"sbatch printed {output!r:.300}, expected a job id")
        return int(match[1])

    def cancel_jobs(self, job_ids: list[int], state: JobState) -> None:
        self._run_scancel(job_ids, [f"--state={state.name}"])

    def drain_jobs(self, job_ids: list[int]) -> None:
        """Signal the steps of `srun`, and then the script's processes. In Slurm 22.05, `--full` omits the steps."""
        signal_option = f"--signal={DRAIN_SIGNAL.name.removeprefix('SIG')}"
        try:
            self._run_scancel(job_ids, [signal_option])
        finally:
            self._run_scancel(job_ids, [signal_option, "--full"])

    def _run_scancel(self, job_ids: list[int], options: Iterable[str]) -> None:
        if job_ids:  # Without an id, the filters would select every job of the user.
            self._run_command(["scancel", "--me", "--quiet", *options, *map(str, job_ids)])

    def _run_command(self, arguments: list[str], input_data: bytes = b"") -> str:
        try:
            result = subprocess.run(
                arguments, input=input_data, capture_output=True, env=self._environment, timeout=COMMAND_TIMEOUT
            )
        except subprocess.TimeoutExpired:
            raise SlurmError(f"{arguments[0]} did not end within {COMMAND_TIMEOUT:g} s") from None
        except OSError as error:
            raise SlurmError(f"cannot run {arguments[0]}: {error.strerror}") from None
        if result.returncode:
            message = " ".join(result.stderr.decode(errors="replace").split())
            raise SlurmError(f"{arguments[0]} exited with status {result.returncode}: {message:.1000}")
        return result.stdout.decode(errors="replace")
