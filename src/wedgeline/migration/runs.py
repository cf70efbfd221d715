"""Completes the migration of a run whose wedge files are converted.

The manifest is written after all other record files. Until it exists, every other command refuses the directory, and
the old description and master file are unchanged, so a repeated migration plans the same work.
"""

import contextlib
import stat

import msgspec
from pyroaring import BitMap

from wedgeline.archive.run_directory import DerivedFiles, RunDirectory
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.archive.write_once import WRITE_PERMISSIONS, create_subdirectory
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_version import is_present_format
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest, describe_damaged_manifest, iter_manifests
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import read_contents
from wedgeline.migration import old_layout, old_run_files
from wedgeline.migration.kept_files import describe_kept_files, keep_file
from wedgeline.migration.planning import MIGRATED_GENERATION, RunPlan
from wedgeline.migration.results import (
    convert_results,
    read_old_result_index,
    remove_replaced_results,
    upgrade_exported_indexes,
)
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers, list_intervals
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import find_wedges, format_numbers
from wedgeline.protocol.status import UNREPORTED_REASON, Gap
from wedgeline.storage.fenced_file import name_path_in_errors

LOSS_REASON = "its wedge file was damaged or absent when the directory was migrated"


def complete_run(run: RunPlan) -> tuple[list[str], list[Gap]]:
    """Return what is damaged or absent, and the frames that only an earlier archive has."""
    directory, layout = run.open_directory(), run.layout
    problems, earlier_gaps = [], []
    with name_path_in_errors("migrate", layout.path):
        if run.is_unmigrated:
            _replace_links_to_migrated_files(directory)
            problems += _check_run_files(run, directory)
            upgrade_exported_indexes(run.layout, run.descriptor.creation_time)
            manifest = _create_manifest(run, directory)
            if lost_frames := get_gap_frames(gap for gap in manifest.lost_frames if gap.reason == LOSS_REASON):
                problems.append(f"no file has the frames {format_numbers(lost_frames)}, which the master file listed")
            earlier_gaps = manifest.earlier_frames
            _reserve_primary_paths(run, manifest)
            _publish_manifest(run, directory, manifest)
            if run.is_archived:
                remove_replaced_results(layout)
        if run.is_unmigrated or run.has_old_wedge_files:
            old_layout.remove_leftovers(layout, run.data_names)
            prefixes = [f"{name}_data_" for name in run.data_names]
            prefixes += [f"{layout.run_name}_{suffix}" for suffix in ("run.", "master.", "results.", "earlier.")]
            problems += describe_kept_files(layout.path, prefixes)
        if problem := describe_damaged_manifest(layout):  # The derived files would get an earlier state.
            return [*problems, problem], earlier_gaps
        present_manifest = directory.read_manifest()  # An archiver publishes a file before the manifest that lists it.
        derived = directory.regenerate_derived_files()
        problems += _describe_damaged_wedge_files(directory, derived.frames | derived.stub_frames)
        if present_manifest and present_manifest.generation != MIGRATED_GENERATION:
            problems += _describe_absent_records(directory, present_manifest, derived)
    return problems, earlier_gaps


def _describe_absent_records(directory: RunDirectory, manifest: Manifest, derived: DerivedFiles) -> list[str]:
    """`manifest` is not that of a migration, which does not record the frames that were never exported."""
    frames = manifest.get_saved_frames() - derived.frames - derived.stub_frames - manifest.get_pending_frames()
    frames -= get_gap_frames([*manifest.lost_frames, *manifest.earlier_frames])
    frames -= get_interval_numbers([*manifest.discarded_frames, *manifest.conflicting_frames])
    problems = [f"no file has the frames {format_numbers(frames)}, which the manifest lists"] if frames else []
    # The manifest does not record which attachments were released into an earlier archive with the other records.
    if not (manifest.earlier_frames or manifest.earlier_wedges):
        names = sorted(manifest.descriptor.attachments.keys() - directory.read_attachments().keys())
        problems += [f"attachment {name} is absent or damaged" for name in names]
    result_wedges = get_interval_numbers(manifest.accepted_wedges) - get_interval_numbers(manifest.earlier_wedges)
    if not derived.has_all_objects or (result_wedges and not directory.layout.batch_directory.is_dir()):
        problems.append("no intact file has some results or added metadata that the manifest lists")
    return problems


def _describe_damaged_wedge_files(directory: RunDirectory, listed_frames: BitMap) -> list[str]:
    """Return a problem for each wedge file that the master file omits because the file's metadata is damaged."""
    layout, listed_wedges = directory.layout, find_wedges(listed_frames, directory.wedges.wedge_size)
    return [
        f"the metadata of {path.relative_to(layout.path)} is damaged, so the master file masks its frames"
        for wedge_index in layout.list_wedge_indexes()
        if wedge_index >= MAX_FRAME_COUNT or wedge_index not in listed_wedges
        for path in list_record_paths(layout, wedge_index)
        if read_contents(path) is None
    ]


def _replace_links_to_migrated_files(directory: RunDirectory) -> None:
    """Share the files to which symbolic links of 0.2.0 lead, if their directory was migrated without this one."""
    for wedge_index in directory.layout.list_wedge_indexes():
        if (path := directory.layout.get_wedge_path(wedge_index)).is_symlink() and is_present_format(path):
            target = ExportLayout(path.resolve().parent, path.resolve().name.rpartition("_data_")[0])
            for record_path in list_record_paths(target, wedge_index):
                directory.wedges.add_shared_file(wedge_index, record_path, False, LinkHistory())
            if directory.layout.list_data_paths(wedge_index):
                path.unlink()


def _check_run_files(run: RunPlan, directory: RunDirectory) -> list[str]:
    """Keep each old file that has what the new ones will lack. Return the problems that no kept file describes."""
    layout, problems, attachments = run.layout, [], directory.read_attachments()
    problems += [
        f"attachment {name} is absent or damaged" for name in run.descriptor.attachments if name not in attachments
    ]
    for path in (layout.attachment_directory / name for name in attachments):
        if not path.is_symlink():
            with contextlib.suppress(PermissionError):  # Only its owner can change the mode of a file.
                path.chmod(stat.S_IMODE(path.stat().st_mode) & ~WRITE_PERMISSIONS)
    if run.has_damaged_description and layout.description_path.exists():
        text = "is damaged, so the settings and the metadata of the run may be wrong or absent"
        keep_file(layout.description_path, layout.path, text, leaves_name=True)
    elif run.has_damaged_description:
        problems.append(f"{layout.description_path.name} is absent, so the run lacks its processor and its metadata")
    if reason := _describe_master_remainder(run, directory, START_ATTACHMENT in attachments):
        keep_file(layout.master_path, layout.path, reason, leaves_name=True)
    elif not layout.master_path.exists():
        problems.append(f"{layout.master_path.name} is absent, so the frame count is uncertain and exclusions may lack")
    return problems


def _describe_master_remainder(run: RunPlan, directory: RunDirectory, has_start_message: bool) -> str | None:
    path = run.layout.master_path
    if not path.exists() or is_present_format(path):
        return None
    if run.master is None:
        return None if directory.is_claimed() else "is damaged, so the frame count is uncertain and exclusions may lack"
    if run.master.is_verified and has_start_message and run.descriptor.registry_id:
        return None
    if names := old_run_files.find_instrument_differences(path, directory.wedges.start):
        return f"has other values of {', '.join(names):.300} than {START_ATTACHMENT} gives; one of the files is damaged"
    return None


def _list_present_frames(directory: RunDirectory) -> tuple[BitMap, BitMap]:
    """Return the frames and the stubs that the new wedge files list. Each was read back when it was written."""
    frames, stub_frames, layout = BitMap(), BitMap(), directory.layout
    for path in (path for index in layout.list_wedge_indexes() for path in list_record_paths(layout, index)):
        if contents := read_contents(path):
            frames.update(row[0] for row in contents.rows)
            stub_frames.update(contents.stubs)
    return frames, stub_frames - frames


def _subtract_frames(gaps: list[Gap], frames: BitMap) -> list[Gap]:
    return [Gap(*interval, gap.reason) for gap in gaps for interval in list_intervals(get_gap_frames([gap]) - frames)]


def _create_manifest(run: RunPlan, directory: RunDirectory) -> Manifest:
    frames, discarded_frames = _list_present_frames(directory)
    earlier_path = old_layout.get_earlier_frames_path(run.layout)
    if (earlier_frames := old_run_files.read_earlier_frames(earlier_path)) is None:
        keep_file(earlier_path, run.layout.path, "is damaged; it named an earlier archive with frames of the run", True)
    manifest = Manifest(
        descriptor=run.descriptor,
        frame_count=max(frames | discarded_frames, default=-1) + 1,
        earlier_frames=_subtract_frames(earlier_frames or [], frames),
        discarded_frames=list_intervals(discarded_frames),
        accepted_wedges=list_intervals(convert_results(directory)) if run.is_archived else [],
        migration_warnings=run.stored_limits or msgspec.UNSET,
    )
    if (master := run.master) is None:
        index = read_old_result_index(run.layout.results_path)
        excluded_frames = index.excluded_frames if index and index.creation_time == run.descriptor.creation_time else []
        return msgspec.structs.replace(manifest, is_frame_count_uncertain=True, excluded_frames=excluded_frames)
    absent_gaps = _subtract_frames(master.absent_frames, frames)
    discarded_frames |= get_gap_frames(gap for gap in absent_gaps if gap.reason == old_run_files.DISCARDED_REASON)
    absent_gaps = _subtract_frames(absent_gaps, discarded_frames)
    lost_frames = [gap for gap in absent_gaps if gap.reason in old_run_files.LOSS_REASONS]
    lost_frames += [
        Gap(*interval, LOSS_REASON)
        for interval in list_intervals(master.get_exported_frames() - frames - discarded_frames)
    ]
    other_reasons = (old_run_files.UNEXPORTED_REASON, *old_run_files.LOSS_REASONS)
    return msgspec.structs.replace(
        manifest,
        frame_count=max(manifest.frame_count, master.frame_count),
        is_finished=master.is_finished,
        finish_reason=master.finish_reason,
        is_frame_count_uncertain=master.is_frame_count_uncertain
        or (master.is_finished and manifest.frame_count > master.frame_count),
        gaps=[gap for gap in absent_gaps if gap.reason not in other_reasons],
        lost_frames=sorted(lost_frames, key=lambda gap: gap.first_frame),
        excluded_frames=master.excluded_frames,
        # No earlier version recorded which exclusions were of gaps. Only this reason shows it.
        late_frames=list_intervals(
            frames & get_gap_frames(gap for gap in master.excluded_frames if gap.reason == UNREPORTED_REASON)
        ),
        discarded_frames=list_intervals(discarded_frames),
    )


def _reserve_primary_paths(run: RunPlan, manifest: Manifest) -> None:
    """Give each wedge with lost frames a data directory, so that its primary path never gets pixels.

    An old backup can have the lost file, and would overwrite the frames that are sent again or added later.
    """
    for wedge_index in find_wedges(get_gap_frames(manifest.lost_frames), run.file_wedge_size):
        create_subdirectory(run.layout.path, run.layout.get_data_directory(wedge_index))


def _publish_manifest(run: RunPlan, directory: RunDirectory, manifest: Manifest) -> None:
    """The manifest of an archiver or an export stays. That of an earlier migration gets what it has lacked.

    Such a one exists if an old backup was copied over the directory, or if a lost description was put back. A
    recovered manifest stays too, and readers merge it with this one.
    """
    stored = [(path, each) for path, each in iter_manifests(directory.layout) if not each.is_recovered]
    if stored and (old := stored[0][1]).generation != MIGRATED_GENERATION:
        return
    if stored and not (run.master and _get_progress(manifest) > _get_progress(old)):
        manifest = msgspec.structs.replace(old, descriptor=manifest.descriptor)
    if not stored or manifest != old:
        directory.write_manifest(manifest, MIGRATED_GENERATION)
    for path, other in stored:
        if other.descriptor != manifest.descriptor:
            path.unlink(missing_ok=True)


def _get_progress(manifest: Manifest) -> tuple[bool, int, bool]:
    return manifest.is_finished, manifest.frame_count, not manifest.is_frame_count_uncertain
