"""One slot of an archiver or an export: claims jobs from the registry, does them and commits them."""

import contextlib
import functools
import logging
import os
import threading
import time
from collections.abc import Iterator, Sequence
from typing import NoReturn

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.archive.destination import Destination
from wedgeline.archive.directory import ExportDirectory, RunDescription
from wedgeline.archive.drafts import remove_unneeded_drafts
from wedgeline.archive.earlier_files import has_probed_since
from wedgeline.archive.links import replace_with_link
from wedgeline.archive.master import MasterContents
from wedgeline.archive.rewritten_files import RewrittenFile, record_export
from wedgeline.archive.run_files import RunFiles
from wedgeline.archive.wedges import WedgeOutcome
from wedgeline.backoff import compute_backoff
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RunNotFoundError, StaleTokenError, StorageError, UnavailableError, WedgelineError
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION, MAX_TEXT_LENGTH
from wedgeline.protocol.records import RecordSet, decode_bitmap, format_numbers, pack_rows
from wedgeline.protocol.status import RunStatus

CLAIM_WAIT_SECONDS = 5.0
INITIAL_BACKOFF = 0.25
MAX_BACKOFF = 4.0
JOB_STALL_TIMEOUT = 60.0  # A job whose thread gets no CPU time for this long, as on a hung mount, loses its lease.
CACHED_RUN_COUNT = 8

logger = logging.getLogger(__name__)


def _format_reason(text: str) -> str:
    return " ".join(text.encode(errors="replace").decode().split())[:MAX_TEXT_LENGTH]


class Slot:
    def __init__(
        self, client: Client, settings: control.ArchiveSettings | control.ExportSettings, destination: Destination
    ) -> None:
        self.last_master: tuple[MasterContents, RunStatus] | None = None  # Of the last run job, if it wrote one.
        self._client = client
        self._settings = settings
        self._destination = destination
        self._get_run = functools.lru_cache(CACHED_RUN_COUNT)(self._fetch_run)
        self._get_run_files = functools.lru_cache(CACHED_RUN_COUNT)(self._create_run_files)

    def iter_outcomes(self) -> Iterator[WedgeOutcome | None]:
        """Yield after each job, with the outcome of a wedge job. An archiver's iteration ends only with an error."""
        failure_count, has_done_job = 0, False
        while True:
            time.sleep(compute_backoff(failure_count, INITIAL_BACKOFF, MAX_BACKOFF))
            # Otherwise only jobs read the marker, so that a mount which hangs shows as a stall.
            conflict = self._destination.find_marker_conflict() if failure_count or not has_done_job else ""
            claim = control.ClaimArchiveJob(self._settings, CLAIM_WAIT_SECONDS, _format_reason(conflict))
            try:
                job = self._client.registry.call_any(claim)
            except UnavailableError as error:
                self._handle_error(error)
                continue
            if isinstance(job, control.ExportEnded):
                return
            if isinstance(job, control.WedgeJob | control.RunJob):
                try:
                    yield from self._run_job(job)
                    failure_count, has_done_job = 0, True
                except StaleTokenError as error:
                    logger.info("job abandoned", extra={"event": "abandoned", "reason": str(error)})
                except WedgelineError as error:
                    failure_count += 1
                    self._handle_error(error)

    def _handle_error(self, error: WedgelineError) -> None:
        """An archiver outlasts every error, a following export outages, and any other export none."""
        settings = self._settings
        if isinstance(settings, control.ExportSettings) and not (
            settings.follows and isinstance(error, UnavailableError)
        ):
            raise error
        logger.warning("will retry: %s", error, extra={"event": "failed"})

    def _run_job(self, job: control.WedgeJob | control.RunJob) -> Iterator[WedgeOutcome | None]:
        registry, outcome = self._client.registry, None
        try:
            with self._renew_lease(job.token):
                self._destination.validate_marker()
                if isinstance(job, control.WedgeJob):
                    commit, outcome = self._write_wedge(job)
                    yield outcome  # Before the commit, which another coordinator may refuse although the file stays.
                else:
                    commit = self._write_run_files(job)
        except (RunNotFoundError, StaleTokenError):
            raise
        except Exception as error:
            if not isinstance(error, WedgelineError | OSError):
                logger.exception("internal error")
            self._get_run.cache_clear()
            self._get_run_files.cache_clear()
            reason = _format_reason(str(error) if isinstance(error, WedgelineError | OSError) else repr(error))
            with contextlib.suppress(WedgelineError):
                registry.call(control.FailArchiveJob(job.token, reason), control.Done)
            raise error if isinstance(error, WedgelineError) else StorageError(reason) from None
        registry.call(commit, control.Done)
        if outcome is None:
            yield None

    def _fetch_run(self, run_id: int) -> tuple[Run, RunDescription]:
        client = self._client
        run = Run(client.registry, client.records, client.registry.call(control.GetRun(run_id), control.RunInfo))
        return run, RunDescription.fetch(client, run)

    def _create_run_files(self, run_id: int, directory: ExportDirectory) -> RunFiles:
        is_archive = isinstance(self._settings, control.ArchiveSettings)
        follows = isinstance(self._settings, control.ExportSettings) and self._settings.follows
        return RunFiles(self._client, *self._get_run(run_id), directory, is_archive, awaits_receivers=follows)

    def open_run_files(self, run_id: int, locations: Sequence[control.FrameLocation] = ()) -> RunFiles:
        """The directory is chosen for each job, because a user can have renamed it, and another run have its name."""
        files = self._get_run_files(run_id, self._destination.choose_directory(self._get_run(run_id)[1], locations))
        if not files.is_claimed:
            files.prepare_directory()
        return files

    def _create_commit(self, token: int, run_files: list[RunFiles]) -> control.CommitArchiveJob:
        """Call after the last read of a job: the destination must have stayed the same."""
        marker_id = self._destination.validate_marker()
        for files in run_files:
            if not files.is_claimed:
                raise StorageError(f"{files.directory.path} was moved or unmounted during a job")
        names = {files.run.info.run_id: files.directory.path.name for files in run_files if marker_id}
        return control.CommitArchiveJob(token, marker_id, names)

    def _write_wedge(self, job: control.WedgeJob) -> tuple[control.CommitArchiveJob, WedgeOutcome]:
        files, *others = run_files = [self.open_run_files(run_id, job.sources) for run_id in job.run_ids]
        if START_ATTACHMENT in files.lost_attachments:  # Its receivers may be back.
            files.prepare_directory()
        frame_numbers, path = range(job.first_frame, job.stop_frame), files.directory.get_wedge_path(job.wedge_index)
        frames, non_hits = decode_bitmap(job.frames), decode_bitmap(job.non_hits)
        rewritten_files = [
            RewrittenFile(each.directory.get_wedge_path(job.wedge_index), job.histories[run_id])
            for run_id, each in zip(job.run_ids, run_files, strict=True)
            if run_id in job.histories
        ]
        for rewritten_file in rewritten_files:
            rewritten_file.record_loss(frames, non_hits)
        if not path.exists():
            files.link_absent_files(self._destination.iter_directories(job.sources), [job.wedge_index])
        other_paths = [other.directory.get_wedge_path(job.wedge_index) for other in others]
        other_paths += [source_path for each in rewritten_files for source_path in each.list_merge_sources()]

        def record_replacement(old_frames: BitMap) -> None:
            if isinstance(self._settings, control.ExportSettings):
                record_export(path)
            for rewritten_file in rewritten_files:
                rewritten_file.record_replacement(old_frames)

        outcome = files.exporter.export_wedge(
            job.wedge_index, frame_numbers, frames, non_hits, other_paths, record_replacement
        )
        files.add_outcome(outcome)
        validate_lease = functools.partial(self._validate_lease, job.token)
        for other in others if outcome.verified_frames or outcome.stub_frames else ():
            other_path = other.directory.get_wedge_path(job.wedge_index)
            if replace_with_link(path, other_path, frame_numbers, validate_lease):
                continue
            # A frame of `other_path` was not merged: it conflicts, or a file changed. The commit covers both files.
            other_outcome = other.exporter.export_wedge(
                job.wedge_index, frame_numbers, outcome.verified_frames, outcome.stub_frames
            )
            absent_frames = outcome.verified_frames | (outcome.stub_frames - other_outcome.stub_frames)
            if absent_frames := absent_frames - other_outcome.verified_frames:
                raise StorageError(f"could not add frames {format_numbers(absent_frames)} of {path} to {other_path}")
        for rewritten_file in rewritten_files:
            rewritten_file.update_copy(frame_numbers, outcome)
        listed_frames = outcome.summary.frames if outcome.summary else BitMap()
        corrupt_frames = listed_frames - outcome.verified_frames
        commit = replace(
            self._create_commit(job.token, run_files),
            frames=outcome.verified_frames.serialize(),
            stub_frames=outcome.stub_frames.serialize(),
            corrupt_frames=corrupt_frames.serialize(),
            unsaved_table=pack_rows(outcome.unsaved_rows),
            is_complete=not outcome.skipped_frames,
            has_written_wedge=outcome.written_bytes > 0,
        )
        return commit, outcome

    def _validate_lease(self, token: int) -> None:
        """A writer calls this after it has fenced the others, so an older file never replaces a newer."""
        self._client.registry.call(control.RenewArchiveJob(token, replaces_file=True), control.Done)

    def _write_run_files(self, job: control.RunJob) -> control.CommitArchiveJob:
        validate_lease = functools.partial(self._validate_lease, job.token)
        files = self.open_run_files(job.run_id, job.sources)
        files.update_attachments()
        files.link_absent_files(self._destination.iter_directories(job.sources))
        self.last_master = files.update_master(job.generation, validate_lease)
        objects: list[RecordSet] = []
        is_complete = True
        frames, stub_frames = files.master_writer.list_frames(), files.master_writer.list_stub_frames()
        if isinstance(self._settings, control.ArchiveSettings):
            remove_unneeded_drafts(files.directory)
            files.earlier_frames.update_list(frames, stub_frames)
            objects, is_complete = files.update_results(job.generation, validate_lease)
        return replace(
            self._create_commit(job.token, [files]),
            frames=frames.serialize(),
            stub_frames=stub_frames.serialize(),
            outdated_frames=files.list_outdated_frames().serialize(),
            corrupt_frames=files.master_writer.corrupt_frames.serialize(),
            objects=objects,
            is_complete=is_complete,
        )

    def _exit_stalled_slot(self, token: int) -> NoReturn:
        """The archiver replaces the process. Nothing else ends a blocked read, which also holds the lock of h5py."""
        reason = f"a job that reads an earlier archive or an export has made no progress for {JOB_STALL_TIMEOUT:g} s"
        logger.warning("will retry: %s", reason, extra={"event": "failed"})
        with contextlib.suppress(WedgelineError):
            self._client.registry.call(control.FailArchiveJob(token, reason), control.Done)
        os._exit(1)

    @contextlib.contextmanager
    def _renew_lease(self, token: int) -> Iterator[None]:
        has_ended, cpu_clock = threading.Event(), time.pthread_getcpuclockid(threading.get_ident())
        start_time = time.monotonic()

        def send_renewals() -> None:
            cpu_seconds, progress_time = 0.0, time.monotonic()
            while not has_ended.wait(ARCHIVE_LEASE_DURATION / 4):
                if time.clock_gettime(cpu_clock) > cpu_seconds:
                    cpu_seconds, progress_time = time.clock_gettime(cpu_clock), time.monotonic()
                if time.monotonic() - progress_time < JOB_STALL_TIMEOUT:
                    with contextlib.suppress(WedgelineError):  # The commit reports a stale token.
                        self._client.registry.call(control.RenewArchiveJob(token), control.Done)
                elif has_probed_since(start_time):
                    self._exit_stalled_slot(token)

        threading.Thread(target=send_renewals, name="archive-renewal", daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()
