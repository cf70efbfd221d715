"""One slot of an archiver or an export: claims jobs from the registry, does them and commits them."""

import contextlib
import functools
import logging
import threading
import time
from collections.abc import Iterator, Sequence

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.archive.destination import Destination, MarkerReplacedError
from wedgeline.archive.drafts import remove_unneeded_drafts
from wedgeline.archive.master_writer import MasterContents
from wedgeline.archive.run_files import RunFiles, fetch_descriptor
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.archive.wedges import WedgeOutcome, share_wedge_file
from wedgeline.backoff import compute_backoff
from wedgeline.client.archive_reader import get_layout
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RunNotFoundError, StaleTokenError, StorageError, UnavailableError, WedgelineError
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import read_manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION, MAX_TEXT_LENGTH
from wedgeline.protocol.records import decode_bitmap

CLAIM_WAIT_SECONDS = 5.0
# The registry delays a job that has failed, so a slot itself waits only after more than this many failures in a row.
PROMPT_RETRY_COUNT = 3
INITIAL_BACKOFF = 0.25
MAX_BACKOFF = 4.0
JOB_STALL_TIMEOUT = 60.0  # A job whose thread gets no CPU time for this long, as on a hung mount, loses its lease.
CACHED_RUN_COUNT = 8

logger = logging.getLogger(__name__)


def _format_reason(text: str) -> str:
    return " ".join(text.encode(errors="replace").decode().split())[:MAX_TEXT_LENGTH]


@contextlib.contextmanager
def _log_errors_of_other_run(errors: list[str] | None = None) -> Iterator[None]:
    """A job never fails for the directory of another run over the same frames. `errors` collects the reasons."""
    try:
        yield
    except StaleTokenError:
        raise
    except (WedgelineError, OSError) as error:
        logger.warning("will retry the directory of another run: %s", error, extra={"event": "failed"})
        if errors is not None:
            errors.append(_format_reason(str(error)))


class Slot:
    def __init__(
        self, client: Client, settings: control.ArchiveSettings | control.ExportSettings, destination: Destination
    ) -> None:
        self.last_master: MasterContents | None = None  # This describes the master file of the last run job.
        self._client = client
        self._settings = settings
        self._destination = destination
        self._get_run = functools.lru_cache(CACHED_RUN_COUNT)(self._fetch_run)
        self._run_files: dict[int, RunFiles] = {}  # The entries are keyed by run id, least recently used first.

    def iter_outcomes(self) -> Iterator[WedgeOutcome | None]:
        """Yield after each job, with the outcome of a wedge job. An archiver's iteration ends only with an error."""
        failure_count, has_done_job, unconfirmed_mount, is_confirmed = 0, False, "", False
        while True:
            if failure_count > PROMPT_RETRY_COUNT:
                time.sleep(compute_backoff(failure_count - PROMPT_RETRY_COUNT, INITIAL_BACKOFF, MAX_BACKOFF))
            # Otherwise only jobs read the marker, so that a mount which hangs shows as a stall.
            conflict = self._destination.find_marker_conflict() if failure_count or not has_done_job else ""
            if not is_confirmed and (reason := self._destination.describe_unconfirmed_mount()) is not None:
                unconfirmed_mount, is_confirmed = _format_reason(reason), not reason
            claim = control.ClaimArchiveJob(
                self._settings, CLAIM_WAIT_SECONDS, _format_reason(conflict), unconfirmed_mount
            )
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
                except MarkerReplacedError:
                    raise
                except WedgelineError as error:
                    failure_count += 1
                    self._handle_error(error)

    def _handle_error(self, error: WedgelineError) -> None:
        """An archiver continues after every error, an export with `--follow` after outages, and no other export."""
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
                    # The outcome precedes the commit, because another coordinator may refuse the commit although the
                    # file stays.
                    yield outcome
                else:
                    commit = self._write_run_files(job)
        except (MarkerReplacedError, RunNotFoundError, StaleTokenError):
            raise
        except Exception as error:
            if not isinstance(error, WedgelineError | OSError):
                logger.exception("internal error")
            self._run_files.clear()
            reason = _format_reason(str(error) if isinstance(error, WedgelineError | OSError) else repr(error))
            with contextlib.suppress(WedgelineError):
                registry.call(control.FailArchiveJob(job.token, reason), control.Done)
            raise error if isinstance(error, WedgelineError) else StorageError(reason) from None
        registry.call(commit, control.Done)
        if outcome is None:
            yield None

    def _fetch_run(self, run_id: int) -> tuple[Run, RunDescriptor]:
        client = self._client
        run = Run(client.registry, client.records, client.registry.call(control.GetRun(run_id), control.RunInfo))
        return run, fetch_descriptor(client, run)

    def open_run_files(self, run_id: int, sources: Sequence[control.FrameLocation] = ()) -> RunFiles:
        """The directory is chosen again if a user has moved it, or if another slot has recorded another one."""
        (run, descriptor), destination = self._get_run(run_id), self._destination
        files = self._run_files.pop(run_id, None)
        recorded_names = {get_layout(each).path.name for each in sources if each.run_id == run_id}
        if files is None or recorded_names - {files.directory.path.name} or not files.directory.is_claimed():
            directory, is_recorded = destination.choose_directory(run.info, descriptor, sources)
            destination.claim_directory(directory, is_recorded)
            if isinstance(self._settings, control.ArchiveSettings):
                files = RunFiles(self._client, run, directory, destination.select_locations)
            else:
                files = RunFiles(self._client, run, directory, awaits_receivers=self._settings.follows)
            files.update_attachments()
            if isinstance(self._settings, control.ExportSettings) and not directory.layout.has_own_wedge_files:
                files.load_original_start()
        if len(self._run_files) >= CACHED_RUN_COUNT:
            del self._run_files[next(iter(self._run_files))]
        self._run_files[run_id] = files
        return files

    def _create_commit(self, token: int, run_files: list[RunFiles]) -> control.CommitArchiveJob:
        """Call after the last read of a job: the destination must have stayed the same."""
        marker_id = self._destination.validate_marker()
        for files in run_files:
            if not files.directory.is_claimed():
                raise StorageError(f"{files.directory.path} was moved or unmounted during a job")
        names = {files.run.info.run_id: files.directory.path.name for files in run_files if marker_id}
        return control.CommitArchiveJob(token, marker_id, names)

    def _create_history(self, job: control.WedgeJob | control.RunJob) -> LinkHistory:
        def persist_frames(frames: BitMap) -> None:
            request = control.RenewArchiveJob(job.token, linked_frames=frames.serialize())
            self._client.registry.call(request, control.Done)

        return LinkHistory(decode_bitmap(job.linked_frames), persist_frames)

    def _link_absent_files(
        self,
        files: RunFiles,
        sources: list[control.FrameLocation],
        history: LinkHistory,
        wedge_index: int | None = None,
    ) -> None:
        """Share the files of other runs' directories, except of those that are unusable or belong to another run."""
        for location in self._destination.select_locations(sources):
            layout = get_layout(location)
            if layout.path == files.directory.path:
                continue
            with _log_errors_of_other_run():
                if wedge_index is not None and (
                    list_record_paths(files.directory.layout, wedge_index) or not list_record_paths(layout, wedge_index)
                ):
                    continue
                if (manifest := read_manifest(layout)) and manifest.descriptor.run_id == location.run_id:
                    files.directory.link_wedge_files(layout, None if wedge_index is None else [wedge_index], history)

    def _write_wedge(self, job: control.WedgeJob) -> tuple[control.CommitArchiveJob, WedgeOutcome]:
        files, history = self.open_run_files(job.run_ids[0], job.sources), self._create_history(job)
        if START_ATTACHMENT in files.lost_attachments:  # The receivers that hold the attachment may be reachable again.
            files.update_attachments()
        self._link_absent_files(files, job.sources, history, job.wedge_index)
        numbers, frames, non_hits = range(job.first_frame, job.stop_frame), job.frames, job.non_hits
        outcome, current_file = files.exporter.export_wedge(
            job.wedge_index, numbers, decode_bitmap(frames), decode_bitmap(non_hits), history, job.table
        )
        files.add_outcome(outcome)
        run_files = [files]
        errors: list[str] = []
        for run_id in job.run_ids[1:]:
            with _log_errors_of_other_run(errors):
                other = self.open_run_files(run_id, job.sources)
                if current_file:
                    share_wedge_file(files.directory, current_file, other.directory, job.wedge_index, numbers, history)
                run_files.append(other)
        commit = replace(
            self._create_commit(job.token, run_files),
            frames=outcome.verified_frames.serialize(),
            stub_frames=outcome.stub_frames.serialize(),
            is_complete=not outcome.skipped_frames,
            has_written_wedge=outcome.written_bytes > 0,
            directory_error=next(iter(errors), ""),
        )
        return commit, outcome

    def _validate_lease(self, token: int) -> None:
        """A writer calls this after it has fenced the others, so an older file never replaces a newer."""
        self._client.registry.call(control.RenewArchiveJob(token, replaces_file=True), control.Done)

    def _write_run_files(self, job: control.RunJob) -> control.CommitArchiveJob:
        files, history = self.open_run_files(job.run_id, job.sources), self._create_history(job)
        files.update_attachments()
        has_added_metadata, results = files.update_added_metadata(), None
        if isinstance(self._settings, control.ArchiveSettings):
            self._link_absent_files(files, job.sources, history)
            results = files.update_results(job.earlier_objects)
            remove_unneeded_drafts(files.directory.layout)
        derived = files.update_derived_files(job, history, functools.partial(self._validate_lease, job.token), results)
        self.last_master = derived.master
        return replace(
            self._create_commit(job.token, [files]),
            frames=derived.frames.serialize(),
            stub_frames=derived.stub_frames.serialize(),
            corrupt_frames=derived.corrupt_frames.serialize(),
            objects=results.objects if results else [],
            is_complete=results is None or (results.is_complete and has_added_metadata and derived.has_all_objects),
        )

    @contextlib.contextmanager
    def _renew_lease(self, token: int) -> Iterator[None]:
        has_ended, cpu_clock = threading.Event(), time.pthread_getcpuclockid(threading.get_ident())

        settings = self._settings if isinstance(self._settings, control.ArchiveSettings) else None

        def send_renewals() -> None:
            cpu_seconds, progress_time = 0.0, time.monotonic()
            while not has_ended.wait(ARCHIVE_LEASE_DURATION / 4):
                if time.clock_gettime(cpu_clock) > cpu_seconds:
                    cpu_seconds, progress_time = time.clock_gettime(cpu_clock), time.monotonic()
                if time.monotonic() - progress_time < JOB_STALL_TIMEOUT:
                    with contextlib.suppress(WedgelineError):  # The commit reports a stale token.
                        self._client.registry.call(control.RenewArchiveJob(token, settings=settings), control.Done)

        threading.Thread(target=send_renewals, name="archive-renewal", daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()
