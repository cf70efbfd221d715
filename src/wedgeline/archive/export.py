"""Exports the frames of a run: opens a destination for it, runs slots until it has no job, and reports on it."""

import logging
import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.archive.destination import ExportDestination
from wedgeline.archive.jobs import MAX_BACKOFF, Slot
from wedgeline.archive.pool import SlotExit, SlotPool, resolve_process_count
from wedgeline.archive.result_versions import update_result_versions
from wedgeline.archive.run_directory import RunDirectory, create_directory
from wedgeline.archive.run_files import UNREADABLE_REASON, RunFiles, fetch_descriptor, get_frame_extent
from wedgeline.archive.wedges import WedgeOutcome
from wedgeline.audit.export_audit import create_host_path
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.config import ClusterConfig
from wedgeline.errors import IncompleteRunError, UnavailableError, WedgelineError
from wedgeline.formats.export_layout import MARKER_NAME, get_export_file_names
from wedgeline.formats.nxmx import list_missing_fields
from wedgeline.protocol import control
from wedgeline.protocol.gaps import format_gaps, list_intervals, list_unexcluded_gaps
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import format_numbers
from wedgeline.protocol.status import ARCHIVE_LOSS_REASON, Gap, RunStatus

logger = logging.getLogger(__name__)


class FrameExport(msgspec.Struct, kw_only=True):
    """`verified_*` and `written_*` cover this process's partition. The other fields cover the whole directory."""

    master_file: str
    is_finished: bool
    is_frame_count_uncertain: bool
    frame_count: int
    wedge_file_count: int
    has_images: bool
    verified_wedge_count: int
    verified_frame_count: int
    written_wedge_count: int
    written_bytes: int
    gaps: list[Gap]
    unexported_frames: list[tuple[int, int]]  # Each pair is the first and the last frame number, inclusive.
    other_format_frames: list[tuple[int, int]]
    excluded_frames: list[Gap]  # An excluded frame that is saved is exported like any other.
    discarded_frames: list[tuple[int, int]]
    lost_attachments: list[str]
    missing_start_fields: list[str]
    warnings: list[str]


def _is_in_archive(path: Path) -> bool:
    return os.path.exists(path.parent / MARKER_NAME)


def export_attachments(
    client: Client, run: Run, output_directory: Path, awaits_receivers: bool = False
) -> tuple[RunDirectory, list[str]]:
    """Claim `output_directory` for `run` and record it. Return it with the names of the lost attachments."""
    path = output_directory.resolve()
    is_in_archive = _is_in_archive(path)
    directory = RunDirectory(path, fetch_descriptor(client, run), *get_export_file_names(run.info, is_in_archive))
    create_directory(directory.path)
    directory.validate_data_name()
    directory.claim()
    files = RunFiles(client, run, directory, awaits_receivers=awaits_receivers)
    files.update_attachments()
    update_result_versions(path)
    request = control.OpenExport(run.info.run_id, create_host_path(path), is_in_archive=is_in_archive)
    client.registry.call(request, control.ExportOpened)
    return directory, files.lost_attachments


def export_frames(
    client: Client,
    run_name: str,
    output_directory: Path,
    follow: bool = False,
    allow_incomplete: bool = False,
    partition: Partition | None = None,
    job_count: int | None = None,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
) -> FrameExport:
    """Write or verify the file of each wedge whose index is in `partition`, then write the master file.

    With `follow`, export each wedge once its frames are all saved, until the run is finished, through any outage.
    The work is done in spawned processes, so a calling script needs an `if __name__ == "__main__"` guard.
    """
    job_count, partition = resolve_process_count("the number of jobs", job_count), partition or Partition()
    run = client.get_run(run_name)
    while True:
        status = run.get_status()
        if not (follow or allow_incomplete):
            _require_complete(status, [])
        settings = control.ExportSettings(
            run.info.run_id, 0, partition, get_frame_extent(status), follow, allow_incomplete
        )
        export, omitted_frames = _export_once(
            client, run, status, output_directory, settings, job_count, report_progress
        )
        if not (omitted_frames and export.is_finished):
            return export
        # A frame that fills a gap after the last job of its wedge needs another pass.
        if run.get_status(0).saved_frame_count == status.saved_frame_count:
            raise IncompleteRunError(
                f"frames {format_numbers(omitted_frames)} of run {run.name} are saved, but in no intact file of "
                f"{output_directory}; repeat the command"
            )


def _open_export(
    client: Client, run: Run, output_directory: Path, settings: control.ExportSettings
) -> tuple[control.ExportSettings, ExportDestination]:
    """Return `settings` with the id of the directory."""
    directory, _ = export_attachments(client, run, output_directory, settings.follows)
    path, is_in_archive = directory.path, _is_in_archive(directory.path)
    request = control.OpenExport(run.info.run_id, create_host_path(path), settings.partition, is_in_archive)
    opened = client.registry.call(request, control.ExportOpened)
    settings = msgspec.structs.replace(settings, directory_id=opened.directory_id, is_in_archive=is_in_archive)
    return settings, ExportDestination(
        path, data_name=directory.layout.data_name, wedge_size=directory.wedges.wedge_size
    )


def _export_once(
    client: Client,
    run: Run,
    status: RunStatus,
    output_directory: Path,
    settings: control.ExportSettings,
    job_count: int,
    report_progress: Callable[[int, int], None],
) -> tuple[FrameExport, BitMap]:
    """Return the report, and the saved frames of the partition that are neither in a file nor listed as gaps."""
    partition, follow = settings.partition, settings.follows
    while True:
        try:
            settings, destination = _open_export(client, run, output_directory, settings)
            final_slot = Slot(client, msgspec.structs.replace(settings, is_final=True), destination)
            files = final_slot.open_run_files(run.info.run_id)
            break
        except UnavailableError as error:
            if not follow:
                raise
            logger.warning("the export to %s waits for the cluster: %s", output_directory, error)
            time.sleep(MAX_BACKOFF)
    # `frame_counts` and `written_sizes` are keyed by wedge index, because a job can be repeated.
    frame_counts: dict[int, int] = {}
    written_sizes: dict[int, int] = {}
    with SlotPool(partial(_iter_outcomes, client.config, client.registry.registry_id, settings, destination)) as pool:
        pool.start_slot_group(job_count if follow else min(job_count, status.wedge_count))
        for event in pool.iter_events():
            if isinstance(event, SlotExit) and event.exit_status:
                raise WedgelineError(
                    f"a process of the export to {destination.path} was killed; repeat the command to resume"
                )
            if isinstance(event, WedgeOutcome):
                files.add_outcome(event)
                frame_counts[event.wedge_index] = len(event.verified_frames)
                if event.written_bytes:
                    written_sizes[event.wedge_index] = event.written_bytes
                report_progress(len(frame_counts), max(len(frame_counts), status.wedge_count // partition.count))
    # The status is read before the master file is written, so that file has at least the frames in the status.
    status = run.get_status()
    next(final_slot.iter_outcomes())
    assert final_slot.last_master is not None
    master = final_slot.last_master
    if not settings.allows_incomplete:
        _require_complete(status, master.gaps)
    wedge_size = files.directory.wedges.wedge_size
    omitted_frames = BitMap(number for number in master.unexported_frames if number // wedge_size in partition)
    export = FrameExport(
        master_file=bytes(files.directory.layout.master_path).decode(errors="replace"),
        is_finished=status.is_finished,
        is_frame_count_uncertain=status.is_frame_count_uncertain,
        frame_count=master.frame_count,
        wedge_file_count=master.wedge_file_count,
        has_images=bool(master.channels),
        verified_wedge_count=len(frame_counts),
        verified_frame_count=sum(frame_counts.values()),
        written_wedge_count=len(written_sizes),
        written_bytes=sum(written_sizes.values()),
        gaps=master.gaps,
        unexported_frames=list_intervals(master.unexported_frames),
        other_format_frames=list_intervals(master.other_format_frames),
        excluded_frames=status.excluded_frames,
        discarded_frames=list_intervals(master.discarded_frames),
        lost_attachments=files.lost_attachments,
        missing_start_fields=list_missing_fields(files.directory.wedges.start) if master.channels else [],
        warnings=master.warnings,
    )
    return export, omitted_frames


def _iter_outcomes(
    config: ClusterConfig, registry_id: str | None, settings: control.ExportSettings, destination: ExportDestination
) -> Iterator[WedgeOutcome | None]:
    return Slot(Client(config, registry_id=registry_id), settings, destination).iter_outcomes()


def _require_complete(status: RunStatus, master_gaps: list[Gap]) -> None:
    """A frame whose archive file could not be read is missing only if the export could not read it either."""
    gaps, archive_reasons = (
        list_unexcluded_gaps(status.gaps, status.excluded_frames),
        (ARCHIVE_LOSS_REASON, UNREADABLE_REASON),
    )
    lost_frames = [gap for gap in status.lost_frames if gap.reason not in archive_reasons]
    lost_frames += [gap for gap in master_gaps if gap.reason in archive_reasons]
    phrases = [
        "" if status.is_finished else "it is not finished (--follow waits for that)",
        f"frames {format_gaps(gaps)} are missing" if gaps else "",
        f"frames {format_gaps(lost_frames)} have no reachable copy" if lost_frames else "",
    ]
    if missing := "; ".join(filter(None, phrases)):
        raise IncompleteRunError(
            f"run {status.name} is incomplete: {missing}. Pass --allow-incomplete to export what exists"
        )
