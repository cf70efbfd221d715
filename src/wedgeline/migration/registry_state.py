"""Completes the conversion of a registry at its first takeover: stores what `migration.registry` has converted, and
replaces the records that only formats 1 and 2 have.

Each step replaces one record in one group, so a successor continues an interrupted migration.
"""

import os

import msgspec
from pyroaring import BitMap

from wedgeline.migration.registry import DECLARED_BY_DEFAULT_VERSION
from wedgeline.protocol.control import HostPath
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.archive.generations import compute_version
from wedgeline.registry.model.run import Run
from wedgeline.registry.runs.scheduler import Scheduler
from wedgeline.registry.state import State


class Location(msgspec.Struct, frozen=True, array_like=True):
    directory: HostPath
    run_name: str
    wedge_size: int


class UnlocatedExportRecord(schema.Record):
    """Format 1 recorded exported frames without a location."""

    KIND = "export"
    frame_set_id: int
    frames: bytes


class ExportDirectoryRecord(schema.Record):
    KIND = "export-directory"
    KEY_FIELD_COUNT = 2
    frame_set_id: int
    directory_id: int
    run_id: int
    location: Location
    archive_id: int | None = None


class PresentArchiveRecord(schema.Record):
    KIND = "archive"
    KEY_FIELD_COUNT = 0
    archive_id: int
    directory: HostPath
    keeps_only_hits: bool
    releases_frames: bool = False


class ArchivedRunRecord(schema.Record):
    KIND = "archived-run"
    run_id: int
    # These are the archive's id and the run's counts at the time when its results and master file were written.
    version: list[int]


OLD_RECORD_TYPES = (PresentArchiveRecord, UnlocatedExportRecord, ExportDirectoryRecord, ArchivedRunRecord)
LOAD_ORDER: tuple[type[schema.Record], ...] = (*schema.LOAD_ORDER, *OLD_RECORD_TYPES)


def decode_summary_frames(summary: schema.FrameSummaryRecord) -> BitMap:
    """Format 1 stored no bitmap, because it required every saved frame."""
    if summary.frames is not None:
        return decode_bitmap(summary.frames)
    return bitmaps.compute_union(
        records.decode_numbers() for records, _ in summary.required if records.series.holds_frames
    )


def reset_directory_identity(record: schema.Record, format_version: int) -> None:
    """Make the next archiver cancel the unreleased discards, as it does for an archive from before format 6.

    Format 6 can have made or kept them on the word of a result that declares no frames.
    """
    if format_version == DECLARED_BY_DEFAULT_VERSION and isinstance(record, schema.ArchiveRecord):
        record.directory_identity = ""


def migrate_records(
    state: State, scheduler: Scheduler, converted_records: list[schema.Record], records: list[schema.Record]
) -> None:
    """`records` are those of `OLD_RECORD_TYPES`, in that order. All others are loaded into `state`."""
    # These steps precede the storing of the converted records, so that an interrupted migration repeats them.
    for record in converted_records:
        if isinstance(record, schema.FrameSetRecord):
            _mark_wedges_as_linked(state, record.frame_set_id)
        elif isinstance(record, schema.RunRecord):
            _clear_pin_without_result(state, scheduler, state.runs[record.run_id])
    for record in converted_records:
        state.batches.put_record(record)
        state.batches.end_group()
    versions = {record.run_id: record.version for record in records if isinstance(record, ArchivedRunRecord)}
    for record in records:
        match record:
            case PresentArchiveRecord():
                options = record.keeps_only_hits, record.releases_frames
                _save_record(state, schema.ArchiveRecord(record.archive_id, "", [record.directory], *options, True))
            case UnlocatedExportRecord():
                _migrate_unlocated_export(state, record)
            case ExportDirectoryRecord():
                _migrate_directory(state, record, versions.get(record.run_id))
        state.batches.delete_key(record.key)
        state.batches.end_group()


def _clear_pin_without_result(state: State, scheduler: Scheduler, run: Run) -> None:
    """Move the fingerprint to the open leases, because version 0.1.0 pinned a run at its first grant.

    The caller stores the run's record afterwards.
    """
    if run.completed or run.record.fingerprint is None:
        return
    for lease in scheduler.list_leases(run, run.leased):
        lease.terms = lease.wedge.lease = msgspec.structs.replace(lease.terms, fingerprint=run.record.fingerprint)
        state.batches.put_record(lease.wedge)
        state.batches.end_group()
    run.record.fingerprint = None


def _mark_wedges_as_linked(state: State, frame_set_id: int) -> None:
    """Mark every wedge that has a frame, because a backup can have an earlier version of its file.

    The old records do not show which wedges have had a file: a writer published it before the registry recorded it, and
    a loss or a repeated export cleared the record.
    """
    copies = state.copies.get_frame_copies(frame_set_id)
    recorded_frames = bitmaps.compute_union(each.numbers for each in copies.stored_bitmaps.values())
    copies.links.update_numbers(state.batches, state.frame_sets[frame_set_id].saved | recorded_frames)


def _save_record(state: State, record: schema.ArchiveRecord | schema.DirectoryRecord) -> None:
    state.copies.restore_record(record)
    state.batches.put_record(record)


def _migrate_unlocated_export(state: State, record: UnlocatedExportRecord) -> None:
    """Status counts these frames as exported, and no deletion can rely on them. The frame set's id is unused here."""
    _save_record(state, schema.DirectoryRecord(record.frame_set_id, record.frame_set_id, 0, "", "", 1))
    bitmap = state.copies.get_frame_copies(record.frame_set_id).get_bitmap(record.frame_set_id)
    bitmap.update_numbers(state.batches, decode_bitmap(record.frames))


def _migrate_directory(state: State, record: ExportDirectoryRecord, archived_version: list[int] | None) -> None:
    """Its files have no generation, so an archiver writes them again, and replaces any symbolic links."""
    path, name, wedge_size = msgspec.structs.astuple(record.location)
    directory = schema.DirectoryRecord(record.frame_set_id, record.directory_id, record.run_id, name, name, wedge_size)
    if record.archive_id is None:
        directory.export_path = path
    else:
        archive_path, directory_name = os.path.split(path.path)
        directory.archive_id, directory.name = record.archive_id, os.fsdecode(directory_name)
        if record.archive_id not in state.copies.archives:
            paths = [HostPath(path.host, archive_path)]
            _save_record(state, schema.ArchiveRecord(record.archive_id, "", paths, is_forgotten=True))
    if run := state.runs.get(record.run_id):
        frame_set, copies = run.frame_set, state.copies.get_frame_copies(record.frame_set_id)
        counts = map(len, (frame_set.saved, run.completed, run.excluded, copies.discarded.numbers))
        was_current = archived_version == [record.archive_id, int(frame_set.is_closed), frame_set.extent, *counts]
        if record.archive_id is None or was_current:
            directory.version = compute_version(state, run, directory)
    _save_record(state, directory)
