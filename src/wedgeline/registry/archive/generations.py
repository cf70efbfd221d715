"""Whether the master and results files of a directory are current.

They are level-triggered. The commit of a run job stores the *version* of the run that they show: its counts at the
grant, and a checksum of the frames that the master file lists. The files are current while the run and the verified
frames of the directory give the same version, whichever events led there.
"""

import zlib

from msgspec.structs import replace

from wedgeline.registry import bitmaps, schema
from wedgeline.registry.model.run import Run
from wedgeline.registry.runs.labels import get_label_version
from wedgeline.registry.state import State


def compute_version(state: State, run: Run, directory: schema.DirectoryRecord | None) -> schema.FileVersion:
    frame_set, copies = run.frame_set, state.copies.get_frame_copies(run.info.frame_set_id)
    is_export = directory is not None and directory.archive_id is None
    discarded_frames = copies.discarded.numbers - copies.get_frames(directory)
    if directory and not is_export:  # A file that has only stubs changes nothing else when it arrives.
        discarded_frames -= copies.find_absent_stubs(directory)
    return schema.FileVersion(
        is_closed=frame_set.is_closed,
        extent=frame_set.extent,
        saved_count=len(frame_set.saved),
        excluded_count=len(run.find_omitted_frames()),
        discarded_count=len(discarded_frames),
        frames_checksum=copies.get_bitmap(directory.directory_id).checksum if directory else 0,
        result_count=0 if is_export else len(run.completed),
        is_frame_count_uncertain=frame_set.is_frame_count_uncertain,
        has_pause_reason=run.record.pause_reason is not None,
        pause_checksum=zlib.crc32((run.record.pause_reason or "").encode()),
        rejected_count=len(run.exclusions.rejected_non_hits),
        label_version=get_label_version(state, run),
        metadata_chunk_count=len(frame_set.chunks.entries),
    )


def has_current_files(state: State, run: Run, directory: schema.DirectoryRecord | None) -> bool:
    return directory is not None and directory.version == compute_version(state, run, directory)


def _has_current_master(state: State, directory: schema.DirectoryRecord) -> bool:
    """The master file of a deleted run stays as it is."""
    if (run := state.runs.get(directory.run_id)) is None:
        return True
    return has_master_version(directory, compute_version(state, run, directory))


def has_master_version(directory: schema.DirectoryRecord, version: schema.FileVersion) -> bool:
    """Whether the master file of `directory` has `version`, whatever its results file holds."""
    return directory.version is not None and replace(directory.version, result_count=version.result_count) == version


def is_archived(state: State, run: Run) -> bool:
    """Include the stages of `run`, whose results are the output of the same acquisition."""
    return all(_has_archived_files(state, member) for member in (run, *run.stages))


def _has_archived_files(state: State, run: Run) -> bool:
    """Without a present archive, any earlier one can have the run's current directory."""
    archive, copies = state.copies.archive, state.copies.get_frame_copies(run.info.frame_set_id)
    if copies.lacks_objects(run.run_id) or copies.find_unreadable_directory():
        return False
    if not (run.is_drained and run.frame_set.is_closed):
        return False
    directories = copies.list_archive_directories(archive.archive_id if archive else None)
    return any(_is_whole_directory(state, run, each) for each in directories if each.run_id == run.run_id)


def _is_whole_directory(state: State, run: Run, directory: schema.DirectoryRecord) -> bool:
    """Whether it is current, and has every frame that was not released into another archive.

    A directory of format 2 has no generation until a run job has seen it.
    """
    copies = state.copies.get_frame_copies(run.info.frame_set_id)
    frames = run.frame_set.saved - copies.discarded.numbers - copies.find_frames_elsewhere(directory.archive_id)
    return (
        bool(directory.generation)
        and not copies.find_absent_stubs(directory)
        and frames <= copies.get_frames(directory)
        and has_current_files(state, run, directory)
    )


def is_exported(state: State, run: Run) -> bool:
    """Whether each frame is in a verified file that a current master file lists."""
    copies = state.copies.get_frame_copies(run.info.frame_set_id)
    directories = (directory for directory in copies.directories.values() if _has_current_master(state, directory))
    return run.frame_set.saved - copies.discarded.numbers <= bitmaps.compute_union(map(copies.get_frames, directories))
