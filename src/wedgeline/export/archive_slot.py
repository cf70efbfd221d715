"""One process of an archiver: claims jobs, and does them with the code of `export`."""

import contextlib
import functools
import logging
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from pyroaring import BitMap

from wedgeline.client.archive_reader import get_layout
from wedgeline.client.client import Client
from wedgeline.client.export_audit import create_host_path
from wedgeline.client.run import Run
from wedgeline.errors import RunNotFoundError, StaleTokenError, StorageError, UnavailableError, WedgelineError
from wedgeline.export.directory import ExportDirectory
from wedgeline.export.master import MasterWriter
from wedgeline.export.results import ResultExporter
from wedgeline.export.wedges import WedgeExporter
from wedgeline.formats.nxmx import load_start_message
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION, MAX_TEXT_LENGTH
from wedgeline.protocol.records import decode_bitmap
from wedgeline.storage.fenced_file import name_path_in_errors

MARKER_NAME = ".wedgeline-archive"  # Its absence tells an unmounted archive from an empty one.
CLAIM_WAIT_SECONDS = 5.0
INITIAL_BACKOFF = 0.25
MAX_BACKOFF = 4.0
JOB_STALL_TIMEOUT = 60.0  # A job whose thread gets no CPU time for this long, as on a hung mount, loses its lease.
CACHED_RUN_COUNT = 4

logger = logging.getLogger(__name__)


class _RunArchiver:
    """Writes the files of one run."""

    def __init__(self, client: Client, archive_directory: Path, run_id: int) -> None:
        self._client = client
        info = client.registry.call(control.GetRun(run_id), control.RunInfo)
        self._run = Run(client.registry, client.records, info)
        self._creation_time = self._run.get_status(0).creation_time
        # The name can belong to a deleted run. No run has "@" in its name.
        named = ExportDirectory(archive_directory / info.name, info.name)
        unique = ExportDirectory(archive_directory / f"{info.name}@{run_id}-{self._creation_time:.0f}", info.name)
        with name_path_in_errors("read", named.path):
            is_name_taken = unique.path.exists() or named.has_foreign_files(run_id, self._creation_time)
        self._directory = unique if is_name_taken else named
        self._prepare_directory()

    def _prepare_directory(self) -> None:
        directory, info = self._directory, self._run.info
        with name_path_in_errors("create", directory.path):
            directory.path.mkdir(exist_ok=True)
        self._lost_attachments = directory.prepare(self._client, self._run, self._creation_time)
        self._wedge_exporter = WedgeExporter(self._client, info, directory)
        self._master_writer = MasterWriter(directory, load_start_message(directory.read_attachments(info)))

    def write_wedge(self, job: control.WedgeJob) -> control.CommitArchiveJob:
        if not self._directory.description_path.exists():
            self._prepare_directory()
        first_frame, frames = job.wedge_index * self._run.wedge_size, decode_bitmap(job.frames)
        outcome = self._wedge_exporter.export_wedge(
            job.wedge_index, range(first_frame, first_frame + job.frame_count), frames
        )
        if outcome.summary:
            self._master_writer.add_summary(job.wedge_index, outcome.summary)
        return control.CommitArchiveJob(
            job.token,
            create_host_path(self._directory.path),
            outcome.verified_frames.serialize(),
            is_complete=not outcome.skipped_frames,
            has_written_wedge=outcome.written_bytes > 0,
        )

    def write_run_files(self, job: control.RunJob) -> control.CommitArchiveJob:
        run, directory = self._run, self._directory
        if (
            not directory.description_path.exists()
            or len(directory.read_attachments(run.info)) < len(run.attachments)
            or self._lost_attachments
        ):
            self._prepare_directory()
        for location in job.other_locations:
            if location.wedge_size == run.wedge_size:
                self._link_wedge_files(location)
        if not job.other_locations or directory.list_wedge_indexes():
            self._master_writer.write_master(run.get_status(), BitMap(run.get_discarded_frames()))
        index = ResultExporter(self._client, run, directory.path / f"{run.name}_results.bin").replace_file()
        is_complete = not (index.lost_wedges or self._lost_attachments)
        return control.CommitArchiveJob(job.token, create_host_path(directory.path), BitMap().serialize(), is_complete)

    def _link_wedge_files(self, location: control.FrameLocation) -> None:
        """A reprocessed run shares the files of its source, under the names that its results refer to."""
        source = get_layout(location)
        with name_path_in_errors("create links in", self._directory.path):
            for wedge_index in source.list_wedge_indexes() if source.path.is_dir() else []:
                target = os.path.relpath(source.get_wedge_path(wedge_index), self._directory.path)
                with contextlib.suppress(FileExistsError):
                    self._directory.get_wedge_path(wedge_index).symlink_to(target)


class ArchiveSlot:
    def __init__(self, client: Client, archive_directory: Path, settings: control.ArchiveSettings) -> None:
        self._registry = client.registry
        self._archive_directory = archive_directory
        self._settings = settings
        self._get_run_archiver = functools.lru_cache(CACHED_RUN_COUNT)(
            functools.partial(_RunArchiver, client, archive_directory)
        )

    def serve_jobs(self) -> None:
        """Work through any outage, until `PreconditionError` says that the archive's settings have changed."""
        backoff = 0.0
        while True:
            time.sleep(backoff)
            try:
                job = self._registry.call_any(control.ClaimArchiveJob(self._settings, CLAIM_WAIT_SECONDS))
                if isinstance(job, control.WedgeJob | control.RunJob):
                    outcome = self._run_job(job)
                    has_failed = isinstance(outcome, control.FailArchiveJob)
                    backoff = min(max(2 * backoff, INITIAL_BACKOFF), MAX_BACKOFF) if has_failed else 0.0
                    self._registry.call(outcome, control.Done)
            except (StaleTokenError, RunNotFoundError) as error:
                logger.info("job abandoned", extra={"event": "abandoned", "reason": str(error)})
            except UnavailableError as error:
                logger.warning("waiting for the registry", extra={"reason": str(error)})

    def _run_job(self, job: control.WedgeJob | control.RunJob) -> control.CommitArchiveJob | control.FailArchiveJob:
        try:
            with self._renew_lease(job.token):
                self._require_marker()
                archiver = self._get_run_archiver(job.run_id)
                commit = (
                    archiver.write_wedge(job) if isinstance(job, control.WedgeJob) else archiver.write_run_files(job)
                )
                self._require_marker()
                return commit
        except RunNotFoundError:
            raise
        except Exception as error:
            is_expected = isinstance(error, WedgelineError | OSError)
            reason = (str(error) if is_expected else repr(error)).encode(errors="replace").decode()
            logger.error("job failed", extra={"event": "failed", "reason": reason}, exc_info=not is_expected)
            self._get_run_archiver.cache_clear()
            return control.FailArchiveJob(job.token, " ".join(reason.split())[:MAX_TEXT_LENGTH])

    def _require_marker(self) -> None:
        if not (self._archive_directory / MARKER_NAME).exists():
            raise StorageError(
                f"{self._archive_directory} lacks the file {MARKER_NAME} on {os.uname().nodename}; mount the archive, "
                "or, if it is gone for good, run `wedgeline archive DIR --forget` and start again"
            )

    @contextlib.contextmanager
    def _renew_lease(self, token: int) -> Iterator[None]:
        has_ended, cpu_clock = threading.Event(), time.pthread_getcpuclockid(threading.get_ident())

        def send_renewals() -> None:
            cpu_seconds, progress_time = 0.0, time.monotonic()
            while not has_ended.wait(ARCHIVE_LEASE_DURATION / 4):
                if time.clock_gettime(cpu_clock) > cpu_seconds:
                    cpu_seconds, progress_time = time.clock_gettime(cpu_clock), time.monotonic()
                if time.monotonic() - progress_time < JOB_STALL_TIMEOUT:
                    with contextlib.suppress(WedgelineError):  # The commit reports a stale token.
                        self._registry.call(control.RenewArchiveJob(token), control.Done)

        threading.Thread(target=send_renewals, name="archive-renewal", daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()
