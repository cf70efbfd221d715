"""The process that runs the processor of one slot. It reads frames from the receivers and holds no lease."""

import contextlib
import faulthandler
import functools
import importlib
import os
import select
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from wedgeline.client.archive_reader import ArchiveReadError
from wedgeline.client.grouping import GroupCollector
from wedgeline.client.lease import Frame, ReadTimer, decode_frame_numbers, get_frame_numbers, iter_table_frames
from wedgeline.client.object_reader import Attachments, ObjectReader
from wedgeline.client.validation import (
    add_indexed_counter,
    encode_hit_frames,
    encode_unclassified_frames,
    validate_counters,
    validate_crystals,
)
from wedgeline.config import Credential
from wedgeline.errors import ConfigurationError, WedgelineError
from wedgeline.protocol.control import ArchivedObjects, Grant
from wedgeline.protocol.limits import MAX_OBJECT_SIZE, MAX_TEXT_LENGTH, validate_range
from wedgeline.protocol.payloads import get_byte_view
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT
from wedgeline.rpc.record_client import PREFETCH_BYTES, RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.thread_limit import THREAD_LIMIT_REASON, is_thread_limit_error
from wedgeline.transport.connection import Connection
from wedgeline.worker import messages
from wedgeline.worker.archive_mount import ArchiveMount
from wedgeline.worker.code_identity import CodeTracker
from wedgeline.worker.completeness import verify_declaration
from wedgeline.worker.file_digests import StaleCodeError
from wedgeline.worker.interruption import SignalMonitor, reset_ignored_signals
from wedgeline.worker.loaded_modules import keep_hook_on_python_path
from wedgeline.worker.named_files import get_dependency_name
from wedgeline.worker.process_tree import find_process_tree
from wedgeline.worker.shared_read import SharedRead
from wedgeline.worker.wedge import Processor, Wedge

MAX_TRACEBACK_LENGTH = 16_000
IDLE_CHECK_INTERVAL = 1.0


def load_processor(setup: messages.Setup) -> tuple[Processor, str]:
    """Return the processor and its fingerprint, which is its name or command, its options and its version."""
    settings = setup.processor
    names = sorted({get_dependency_name(path) for path in settings.dependencies})
    dependencies = "".join(f" (dependency {name})" for name in names)
    if isinstance(settings, messages.CommandProcessor):
        from wedgeline.worker.command import create_command_processor  # Imports h5py, which takes 0.1 s.

        scratch_directory = Path(os.fsdecode(setup.scratch_directory)) if setup.scratch_directory else None
        name = f"{settings.command} (format {settings.output_format})" if settings.output_format else settings.command
        transform = None
        if settings.transform is not None:
            transform, transform_version = _import_function(settings.transform)
            name += f" (transform {_add_version(settings.transform, transform_version)})"
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # The module may have set it, and hidden every exit status.
        command = keep_hook_on_python_path(settings.command) if setup.hashes_code else settings.command
        processor = create_command_processor(
            command, settings.output_format, scratch_directory, transform, settings.traces_signals
        )
        return processor, _add_version(name + dependencies, settings.version)
    function, version = _import_function(settings.target)
    return function, settings.fingerprint or _add_version(settings.target + dependencies, settings.version or version)


def _import_function(target: str) -> tuple[Callable[..., Any], object]:
    """Return the function, and the `__version__` of its module or None."""
    module_name, _, function_name = target.partition(":")
    sys.path.insert(0, os.getcwd())
    module = importlib.import_module(module_name)
    function = getattr(module, function_name, None)
    if not callable(function):
        raise ConfigurationError(f"module {module_name} has no function {function_name}")
    return function, getattr(module, "__version__", None)


def _add_version(name: str, version: object) -> str:
    return name if version is None else f"{name} (version {version})"


def describe_failure(error: BaseException) -> messages.Failed:
    """Must be called in the frame that caught `error`, which is left out of the traceback."""
    if isinstance(error, WedgelineError):
        return messages.Failed(_limit_text(str(error), MAX_TEXT_LENGTH))
    if is_thread_limit_error(error):
        return messages.Failed(THREAD_LIMIT_REASON)
    details = traceback.TracebackException(type(error), error, error.__traceback__ and error.__traceback__.tb_next)
    reason = f"{type(error).__name__}: {details}"
    frame = details.stack[-1] if details.stack else None
    if frame and frame.filename != __file__ and not frame.filename.startswith("<frozen"):
        reason += f" ({frame.filename}:{frame.lineno})"
    traceback_text = "".join(details.format())
    return messages.Failed(_limit_text(reason, MAX_TEXT_LENGTH), _limit_text(traceback_text, MAX_TRACEBACK_LENGTH))


def _limit_text(text: str, length_limit: int) -> str:
    if len(text) > length_limit:
        text = f"{text[: length_limit // 2 - 5]} ... {text[-length_limit // 2 :]}"
    return text.encode(errors="replace").decode()


class ReadErrors:
    """The errors of an attempt's reads. A processor that catches one may return a result for part of the wedge."""

    def __init__(self) -> None:
        self.first_error: BaseException | None = None

    @contextlib.contextmanager
    def record_error(self) -> Iterator[None]:
        try:
            yield
        except GeneratorExit:
            raise
        except BaseException as error:
            self.first_error = self.first_error or error
            raise


class _CheckedAttachments(Mapping[str, bytes]):
    def __init__(self, attachments: Attachments, read_errors: ReadErrors) -> None:
        self._attachments, self._read_errors = attachments, read_errors

    def __getitem__(self, name: str) -> bytes:
        with self._read_errors.record_error() if name in self else contextlib.nullcontext():
            return self._attachments[name]

    def __contains__(self, name: object) -> bool:
        return name in self._attachments

    def __iter__(self) -> Iterator[str]:
        return iter(self._attachments)

    def __len__(self) -> int:
        return len(self._attachments)


class JobRunner:
    def __init__(self, processor: Processor, credential: Credential, prefetch_bytes: int = PREFETCH_BYTES) -> None:
        self._processor = processor
        self._prefetch_bytes = prefetch_bytes
        self._job: messages.Job
        self._archive = ArchiveMount()
        self._records = RecordClient(
            credential, lambda: self._job.membership, get_down_names=lambda: self._job.down_names
        )
        self._shared_read = SharedRead(self._records, prefetch_bytes)
        # Two runs, because a live run usually overlaps with the backlog of the previous one.
        self._get_attachments = functools.lru_cache(2)(
            lambda run_id: Attachments(ObjectReader(self._records, self._job.run, self._locate_attachments))
        )

    def _locate_attachments(self, _: float) -> ArchivedObjects:
        return self._job.grant.archived_attachments or ArchivedObjects()

    def run_job(self, job: messages.Job) -> tuple[messages.Completed, memoryview]:
        """The reply is interruptible unless the processor declared its frames. The caller knows about signals."""
        self._job = job
        read_errors = ReadErrors()
        read_numbers: set[int] = set()
        read_timer = ReadTimer()
        attachments = self._get_attachments(job.run.run_id)
        collector = GroupCollector(job.run.group_by, job.grant) if job.run.group_by else None

        def fetch_frames(grant: Grant) -> Iterator[Frame]:
            if grant.table == job.grant.table and (frames := self._shared_read.get_frames(job)):
                return iter(frames)
            return iter_table_frames(
                self._records, job.run, grant, grant.token, DEFAULT_TIMEOUT, prefetch_bytes=self._prefetch_bytes
            )

        def iter_frames() -> Iterator[Frame]:
            with read_errors.record_error():
                for frame in self._archive.iter_frames(job, attachments, fetch_frames):
                    read_numbers.add(frame.number)
                    if collector:
                        collector.add_frame(frame)
                    yield frame

        wedge = Wedge(
            run_name=job.run.name,
            wedge_index=job.grant.wedge_index,
            frame_numbers=get_frame_numbers(job.grant),
            excluded_frames=decode_frame_numbers(job.grant.excluded_frames),
            original_run=job.run.original_run,
            iter_frames=lambda: read_timer.iter_timed(iter_frames()),
            metadata=msgspec.json.decode(job.run.metadata_json),
            attachments=_CheckedAttachments(attachments, read_errors),
        )
        try:
            if calibration := job.run.attachments.get(CALIBRATION_ATTACHMENT):
                from wedgeline.worker.raw_conversion import convert_wedge  # Imports NumPy, h5py and LLVM.

                wedge = convert_wedge(wedge, (calibration.size, calibration.checksum))
            result = self._processor(wedge)
        finally:
            self._archive.finish_job(job)
        if read_errors.first_error:
            raise read_errors.first_error
        view = get_byte_view("the result of the processor", result)
        validate_range("the size of the result", len(view), 0, MAX_OBJECT_SIZE)
        hit_frames = encode_hit_frames(wedge.hit_frames.get_marked_frames(), wedge.frame_numbers)
        is_declared = verify_declaration(wedge)
        is_complete = is_declared or len(read_numbers) == len(wedge.frame_numbers)
        # Without a read, the result is not about the frames, or its hits come from another source, such as a list.
        is_complete |= not read_numbers and (hit_frames is None or bool(wedge.hit_frames))
        counters = validate_counters(wedge.counters)
        crystal_counts, indexed_frames = validate_crystals(
            wedge.crystal_counts, wedge.indexed_frames, wedge.frame_numbers
        )
        if wedge.crystal_counts or indexed_frames:
            add_indexed_counter(counters, len(indexed_frames))
        groups = {}
        if collector:
            collector.read_remaining_frames(lambda grant: read_timer.iter_timed(fetch_frames(grant)))
            groups = collector.create_groups(crystal_counts, indexed_frames)
        return messages.Completed(
            len(view),
            counters,
            not is_declared,
            hit_frames,
            is_complete,
            read_timer.seconds,
            self._archive.draft_error,
            groups,
            is_declared,
            encode_unclassified_frames(wedge.unclassified_frames - wedge.hit_frames, wedge.frame_numbers),
            read_statistics=self._records.statistics.take_totals(),
        ), view


class JobServer:
    """Loads the processor at construction."""

    def __init__(self, connection: Connection, setup: messages.Setup, monitor: SignalMonitor) -> None:
        self._connection, self._setup, self._monitor = connection, setup, monitor
        self._is_command = isinstance(setup.processor, messages.CommandProcessor)
        self._code_tracker = None
        self._code_digests: dict[str, messages.CodeDigest] | None = None  # The latest result had these digests.
        if setup.hashes_code and setup.scratch_directory:
            self._code_tracker = CodeTracker(setup.processor, Path(os.fsdecode(setup.scratch_directory)))
        processor, self.fingerprint = load_processor(setup)
        if self._code_tracker:
            self._code_tracker.finish_import()
        validate_range("the length of the fingerprint", len(self.fingerprint), 1, MAX_TEXT_LENGTH)
        self._runner = JobRunner(processor, setup.credential, setup.prefetch_bytes)

    def wait_for_job(self) -> bool:
        """Return False if the next attempt would fail, so that the supervisor starts a new process first."""
        poller = select.poll()
        poller.register(self._connection.socket, select.POLLIN)
        while self._setup.scratch_directory and not poller.poll(IDLE_CHECK_INTERVAL * 1000):
            if self._has_lost_scratch():
                return False
        return True

    def answer_job(self, job: messages.Job) -> None:
        reply = self._answer_grant(job)
        for index, grant in enumerate(job.further_grants, 1):
            if isinstance(reply, messages.Failed):
                break
            if reply.absorbed_signal_count or time.monotonic() > job.start_deadline:
                self._connection.send_message(messages.Skipped())
                break
            reply = self._answer_grant(replace(job, grant=grant, further_grants=job.further_grants[index:]))

    def _answer_grant(self, job: messages.Job) -> messages.Completed | messages.Failed:
        """Process `job.grant`, and return the reply that was sent."""
        reply: messages.Completed | messages.Failed
        start_time = time.monotonic()
        try:
            reply, result = self._run_job(job)
        except BaseException as error:
            reply = replace(describe_failure(error), needs_restart=isinstance(error, StaleCodeError))
            if isinstance(error, ArchiveReadError):
                reply = replace(reply, loss_reports=error.create_reports(job.run.run_id))
        received_signal, is_interruptible = self._monitor.classify_attempt()
        reply = replace(reply, absorbed_signal_count=self._monitor.attempt_absorbed_count)
        if received_signal:
            reply = describe_interruption(received_signal)
        elif self._has_lost_scratch():
            directory = os.fsdecode(self._setup.scratch_directory or b"")
            reason = f"the scratch directory {directory} was removed; the worker creates a new one"
            reply = messages.Failed(_limit_text(reason, MAX_TEXT_LENGTH), needs_restart=True)
        elif isinstance(reply, messages.Failed):
            has_left_processes = self._is_command and len(find_process_tree(os.getpid())) > 1
            reply = replace(reply, needs_restart=reply.needs_restart or has_left_processes)
        else:
            is_interruptible &= not reply.is_declared
            is_repeat, self._code_digests = reply.code_digests == self._code_digests, reply.code_digests
            reply = replace(
                reply,
                is_interruptible=is_interruptible,
                is_complete=reply.is_complete and not is_interruptible,
                code_digests=None if is_repeat else reply.code_digests,
                start_time=start_time,
                end_time=time.monotonic(),
            )
        self._connection.send_message(reply, [result] if isinstance(reply, messages.Completed) else [])
        return reply

    def _run_job(self, job: messages.Job) -> tuple[messages.Completed, memoryview]:
        if self._code_tracker is None:
            return self._runner.run_job(job)
        (reply, result), digests = self._code_tracker.track_attempt(job.run.name, lambda: self._runner.run_job(job))
        return replace(reply, code_digests=digests, observed_digests=self._code_tracker.observed_digests), result

    def _has_lost_scratch(self) -> bool:
        return self._setup.scratch_directory is not None and not os.path.isdir(self._setup.scratch_directory)


def describe_interruption(received_signal: signal.Signals) -> messages.Failed:
    reason = f"the processor received {received_signal.name}, so its result may be partial and is discarded"
    return messages.Failed(reason, needs_restart=True)


def serve_jobs(connection: Connection) -> None:
    reset_ignored_signals()
    monitor = SignalMonitor()
    setup = connection.receive_message(messages.setup_decoder)
    try:
        server = JobServer(connection, setup, monitor)
    except BaseException as error:
        connection.send_message(describe_failure(error))
        return
    connection.send_message(messages.Ready(server.fingerprint))
    while server.wait_for_job():
        server.answer_job(connection.receive_message(messages.job_decoder))
    os._exit(0)


def run_child(socket_descriptor: int) -> None:
    connection = Connection(socket.socket(fileno=socket_descriptor))
    connection.socket.set_inheritable(False)
    sys.stdout = sys.stderr  # Line-buffered, so that a kill loses no output.
    del sys.argv[1:]
    faulthandler.enable()
    os.register_at_fork(after_in_child=connection.close)  # An open copy would hide a crash from the supervisor.
    try:
        serve_jobs(connection)
    except ConnectionError:
        os.killpg(0, signal.SIGKILL)  # The supervisor has died, and the socket closed before the pipe that says so.


if __name__ == "__main__":
    run_child(int(sys.argv[1]))
