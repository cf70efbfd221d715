"""`wedgeline worker`."""

import os
import re
import socket
import sys
import time
from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter

from wedgeline.cli.common import DEFAULT_TIMEOUT, LOOPBACK_HOST, SIZE, ClusterFile, Duration, MetricsHost, MetricsPort
from wedgeline.cli.terminal import escape_text, print_diagnostic
from wedgeline.client.client import DEFAULT_LEASE_DURATION, connect
from wedgeline.errors import InvalidRequestError, WedgelineError
from wedgeline.formats.peakfinder_parameters import PEAKFINDER
from wedgeline.observability import flush_log
from wedgeline.synthetic.integration import SYNTHETIC_PROCESSOR
from wedgeline.units import format_duration, format_size
from wedgeline.worker import messages
from wedgeline.worker.settings import (
    DEFAULT_ATTEMPT_TIMEOUT,
    DEFAULT_IDLE_TIMEOUT,
    DEFAULT_SHUTDOWN_TIMEOUT,
    WorkerSettings,
)
from wedgeline.worker.slurm_job import PROCESSOR_VARIABLE
from wedgeline.worker.supervisor import supervise_worker
from wedgeline.worker.trial import try_wedge

FUNCTION_PATTERN = re.compile(r"\w+(\.\w+)*:\w+")


def run_worker(
    *,
    processor: Annotated[str, Parameter(env_var=PROCESSOR_VARIABLE)],
    slots: int = 1,
    processor_version: str | None = None,
    hash_code: Annotated[bool, Parameter(negative="--no-hash-code")] = True,
    dependencies: Annotated[list[Path] | None, Parameter(name="--dependency", negative=())] = None,
    command: str | None = None,
    output_format: Annotated[Literal["crystfel", "dials"] | None, Parameter(name="--format")] = None,
    transform: str | None = None,
    trace_signals: Annotated[bool, Parameter(negative="--no-trace-signals")] = True,
    scratch: Annotated[Path, Parameter(env_var="TMPDIR")] = Path("/tmp"),
    prefetch: Annotated[int | None, SIZE] = None,
    archive: Path | None = None,
    prefer_archive: Annotated[bool, Parameter(negative="--no-prefer-archive")] = True,
    try_target: Annotated[str | None, Parameter(name="--try")] = None,
    exit_when_idle: bool = False,
    idle_timeout: Duration = DEFAULT_IDLE_TIMEOUT,
    lease_duration: Duration = DEFAULT_LEASE_DURATION,
    attempt_timeout: Duration = DEFAULT_ATTEMPT_TIMEOUT,
    shutdown_timeout: Duration = DEFAULT_SHUTDOWN_TIMEOUT,
    name: str | None = None,
    metrics_port: MetricsPort = None,
    metrics_host: MetricsHost = LOOPBACK_HOST,
    cluster: ClusterFile = None,
) -> None:
    """Claim wedges and process them.

    Parameters
    ----------
    processor
        `peakfinder`, `synthetic` or `package.module:function`; with --command, any label. The worker serves the runs
        that name it.
    slots
        The number of wedges to process at once, each in its own process.
    processor_version
        Part of the fingerprint that a run pins. Default: the module's `__version__`.
    hash_code
        Report the digests of the processor's modules and files. Without them, edited code continues a run.
    dependencies
        A further file or directory whose content must not change within a run. Repeatable. It may have {run}.
    command
        An external program, with {input_list} and {output} among its arguments. It runs without a shell.
    output_format
        Check the output of --command, and make it name the exported files.
    transform
        `package.module:function`. It gets each frame and its wedge, and returns the image that --command reads.
    trace_signals
        Run the processor under ptrace, and fail an attempt whose code may have handled a signal.
    scratch
        The directory for the input and output files of --command, and for the list of modules that subprocesses load.
    prefetch
        The most frame bytes that a slot fetches ahead of its processor. Default: up to 1GiB, as memory allows.
    archive
        Where this host has mounted the archive. Default: the paths that archivers use.
    prefer_archive
        Write fetched wedges to the archive for an archiver to verify, and read archived wedges from it.
    try_target
        RUN:WEDGE. Process that wedge, write the result to stdout and commit nothing.
    exit_when_idle
        Exit when no work is left, or when none was granted for --idle-timeout.
    idle_timeout
        How long --exit-when-idle waits for an open run, or for wedges that are leased or failing.
    lease_duration
        How long the wedges of this worker stay leased if it is paused or cut off.
    attempt_timeout
        The time limit of the first attempt on a wedge. It grows with each failure.
    shutdown_timeout
        How long the wedges in progress may take after SIGTERM, before they are released.
    name
        The name of this worker in logs and wedge histories. Default: HOST:PID.
    """
    paths = _resolve_dependencies(dependencies or [])
    settings = WorkerSettings(
        name=name or f"{socket.gethostname()}:{os.getpid()}",
        processor_name=processor,
        processor=_select_processor(
            processor, processor_version, command, output_format, transform, trace_signals, paths
        ),
        scratch_directory=scratch,
        slot_count=slots,
        lease_duration=lease_duration,
        attempt_timeout=attempt_timeout,
        shutdown_timeout=shutdown_timeout,
        idle_timeout=idle_timeout if exit_when_idle else None,
        prefetch_bytes=prefetch,
        archive_directory=archive and archive.absolute(),
        prefers_archive=prefer_archive,
        hashes_code=hash_code,
    )
    if try_target is not None:
        _print_trial(settings, cluster, try_target)
        return
    supervise_worker(settings, cluster, metrics_host, metrics_port)
    # A normal exit would restore the default action of SIGTERM, and join threads that wait for a hung receiver.
    flush_log()
    os._exit(0)


def _resolve_dependencies(paths: list[Path]) -> tuple[str, ...]:
    texts = tuple(str(path.absolute()) for path in paths)
    for text in texts:
        if not text.isprintable():
            raise InvalidRequestError(f"--dependency is {text!r:.200}, expected printable UTF-8 text")
        if "{run}" not in text and not os.path.exists(text):
            print_diagnostic(f"warning: --dependency {text} does not exist, so a run's first result pins its absence")
    return texts


def _select_processor(
    name: str,
    version: str | None,
    command: str | None,
    output_format: str | None,
    transform: str | None,
    traces_signals: bool,
    dependencies: tuple[str, ...],
) -> messages.ProcessorSettings:
    if transform is not None and command is None:
        raise InvalidRequestError("--transform applies only to the input of --command; a Python processor can call it")
    if transform is not None and not FUNCTION_PATTERN.fullmatch(transform):
        raise InvalidRequestError(f"--transform is {transform!r}, expected package.module:function")
    if command is not None:
        return messages.CommandProcessor(command, output_format, version, transform, traces_signals, dependencies)
    if output_format is not None:
        raise InvalidRequestError("--format applies only to the output of --command")
    if name == SYNTHETIC_PROCESSOR:
        if version is not None:
            raise InvalidRequestError("--processor-version does not apply to the synthetic processor")
        if dependencies:
            raise InvalidRequestError("--dependency does not apply to the synthetic processor")
        return messages.FunctionProcessor("wedgeline.synthetic.integration:integrate_wedge", fingerprint=name)
    target = "wedgeline.peakfinder.processor:find_hits" if name == PEAKFINDER else name
    if not FUNCTION_PATTERN.fullmatch(target):
        raise InvalidRequestError(
            f"--processor is {name!r}, expected peakfinder, synthetic or package.module:function; "
            "any other name is a label and needs --command"
        )
    return messages.FunctionProcessor(target, version, traces_signals=traces_signals, dependencies=dependencies)


def _print_trial(settings: WorkerSettings, cluster_file: Path | None, target: str) -> None:
    match = re.fullmatch(r"(.+):([0-9]{1,18})", target)
    if match is None:
        raise InvalidRequestError(f"--try is {target!r}, expected RUN:WEDGE, such as lyso-001:0")
    with connect(cluster_file, DEFAULT_TIMEOUT) as client:
        start_time = time.monotonic()
        outcome = try_wedge(client, settings, match[1], int(match[2]))
    if isinstance(outcome, messages.Failed):
        sys.stderr.write(_escape_lines(outcome.traceback))
        raise WedgelineError(f"the processor failed on {target}: {outcome.reason}")
    if sys.stdout.isatty():
        sys.stdout.write(_escape_lines(outcome.result.decode(errors="backslashreplace")))
    else:
        sys.stdout.buffer.write(outcome.result)
    sys.stdout.flush()
    size, duration = format_size(len(outcome.result)), format_duration(time.monotonic() - start_time)
    print_diagnostic(f"{target}: {size} in {duration}, counters {outcome.counters}; nothing was committed")


def _escape_lines(text: str) -> str:
    return "".join(escape_text(line) + "\n" for line in text.splitlines())
