"""Decides what the migration of one directory consists of. Nothing here changes a file.

A directory can have several runs. A run is *unmigrated* while it has no manifest, or while its `RUN_run.json` is that
of an earlier version, as after an old backup was copied over it. Old wedge files are converted in either state.
"""

import contextlib
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.errors import InvalidRequestError, StorageError
from wedgeline.formats.export_layout import MARKER_NAME, ExportLayout
from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.file_version import is_earlier_format, is_present_format
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest, read_manifest
from wedgeline.formats.result_file import format_checksum
from wedgeline.formats.run_descriptor import AttachmentEntry, RunDescriptor, encode_descriptor
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import FileOrigin, read_contents
from wedgeline.migration import old_layout
from wedgeline.migration.old_run_files import (
    UNKNOWN_REGISTRY_ID,
    OldDescription,
    OldMaster,
    read_old_description,
    read_old_master,
)
from wedgeline.migration.old_wedge_file import has_trailer, read_old_index
from wedgeline.migration.results import read_old_result_index
from wedgeline.migration.wedges import FileSeries, MasterListing, OldWedge
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_name
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.units import format_count

# A migration's manifest has this generation. An archiver or an export replaces it with one of a higher generation.
MIGRATED_GENERATION = 0
UNKNOWN_CREATION_TIME = 0.0
DEFAULT_WEDGE_SIZE = 100
SAMPLE_FILE_COUNT = 9


@dataclass
class RunPlan:
    layout: ExportLayout
    descriptor: RunDescriptor
    file_wedge_size: int
    is_unmigrated: bool
    # If this is True, the run's results are records of an archive, and not the output of `export results`.
    is_archived: bool = False
    master: OldMaster | None = None
    has_damaged_description: bool = False
    has_old_wedge_files: bool = False
    limits: list[str] = field(default_factory=list)  # Each text names data that no checksum confirms.
    # The manifest gets these limits. They follow from files that stay until it exists, so an interruption loses none.
    stored_limits: list[str] = field(default_factory=list)

    @property
    def data_names(self) -> set[str]:
        """In an archive, a reprocessed run can have files of its own name, from 0.2.0, beside its original's."""
        original_run = self.descriptor.original_run if self.is_archived else None
        names = self.layout.run_name, self.layout.data_name, original_run.name if original_run else None
        return set(filter(None, names))

    def open_directory(self) -> RunDirectory:
        layout = self.layout
        return RunDirectory(layout.path, self.descriptor, layout.data_name, self.file_wedge_size, layout.run_name)


@dataclass(frozen=True)
class DirectoryPlan:
    runs: list[RunPlan]
    wedges: list[OldWedge]


@dataclass(frozen=True)
class _FileSample:
    """The values that are read from the wedge files with one data name."""

    wedge_sizes: list[int]  # The most common size comes first.
    origin: FileOrigin | None
    first_frame_count: int  # This is the number of images in the file of wedge 0.


def plan_directory(path: Path) -> DirectoryPlan:
    with name_path_in_errors("read", path):
        data_names = old_layout.list_data_names(path)
        planned_runs = (_plan_run(path, name, data_names) for name in old_layout.list_run_candidates(path))
        runs = [run for run in planned_runs if run]
        for name in sorted(data_names.difference(*(run.data_names for run in runs))):
            layout = ExportLayout(path, name)
            if _is_run_name(name) and _has_wedge_file(layout):
                runs.append(_plan_unmigrated_run(layout, None, None, data_names))
        wedges = []
        for data_name, paths in old_layout.list_wedge_paths(path).items():
            if users := [run for run in runs if data_name in run.data_names]:
                wedges += _plan_wedges(data_name, paths, users)
        return DirectoryPlan(runs, wedges)


def _is_in_archive(path: Path) -> bool:
    return (path.resolve().parent / MARKER_NAME).exists()


def _is_run_name(name: str) -> bool:
    with contextlib.suppress(InvalidRequestError):
        validate_name("run name", name)
        return True
    return False


def _plan_run(path: Path, name: str, data_names: set[str]) -> RunPlan | None:
    """Return None for the files of another program, and for a user's copy of a master file."""
    if not _is_run_name(name):
        return None
    layout = ExportLayout(path, name)
    description, manifest = read_old_description(layout.description_path), read_manifest(layout)
    master = read_old_master(layout.master_path) if is_earlier_format(layout.master_path) else None
    if manifest and description is None:
        layout = ExportLayout(path, name, manifest.data_name)
        return RunPlan(layout, manifest.descriptor, manifest.file_wedge_size, False, _is_in_archive(path))
    identity = layout.read_identity()
    if not manifest and (layout.list_manifest_paths() or (identity and identity.format_version is not None)):
        raise StorageError(
            f"{layout.manifest_directory} has no intact manifest; restore one from a backup, or repeat the export"
        )
    if description is None and not (name in data_names and (master or _has_wedge_file(layout))):
        has_own_files = layout.description_path.exists() or layout.attachment_directory.exists()
        if not (master and (master.data_name == name or has_own_files)):
            return None
    run = _plan_unmigrated_run(layout, description, master, data_names)
    if manifest:
        _adopt_manifest(run, manifest)
    return run


def _adopt_manifest(run: RunPlan, manifest: Manifest) -> None:
    """The manifest can have ids that the old description lacks, and an archiver can have chosen other wedge files."""
    is_anonymous = manifest.descriptor.creation_time == UNKNOWN_CREATION_TIME
    if not (run.has_damaged_description or is_anonymous or manifest.describes_run(run.descriptor)):
        raise StorageError(
            f"{run.layout.description_path} describes another run than {run.layout.manifest_directory} does, so a "
            "backup of another run was copied there; move the files of that backup to a directory of their own"
        )
    if manifest.data_name != run.layout.data_name:
        run.master = None
    run.layout = ExportLayout(run.layout.path, run.layout.run_name, manifest.data_name)
    run.file_wedge_size = manifest.file_wedge_size
    if manifest.descriptor.registry_id != UNKNOWN_REGISTRY_ID or run.has_damaged_description:
        run.descriptor = manifest.descriptor


def _plan_unmigrated_run(
    layout: ExportLayout, description: OldDescription | None, master: OldMaster | None, data_names: set[str]
) -> RunPlan:
    name, result_index = layout.run_name, read_old_result_index(layout.results_path)
    is_archived = _is_in_archive(layout.path) or bool(result_index and result_index.generation is not None)
    is_damaged = description is None or _is_damaged(layout, description, master)
    if description and not is_damaged:
        descriptor = description.descriptor
    else:
        creation_time = result_index.creation_time if result_index else None
        descriptor = _recover_descriptor(layout, description, master, creation_time)
    if descriptor.registry_id == UNKNOWN_REGISTRY_ID:
        expected_frame_count = descriptor.expected_frame_count or (master.expected_frame_count if master else None)
        descriptor = msgspec.structs.replace(
            descriptor, attachments=_list_attachments(layout), expected_frame_count=expected_frame_count
        )
    original_name = descriptor.original_run.name if descriptor.original_run else name
    if master:
        data_name = master.data_name or (name if name in data_names else original_name)
    else:
        data_name = name if name in data_names and original_name not in data_names else original_name
    layout = ExportLayout(layout.path, name, data_name)
    wedge_size = _choose_wedge_size(layout, descriptor, is_archived, is_damaged)
    run = RunPlan(layout, descriptor, wedge_size, True, is_archived, master, is_damaged)
    if description and not is_damaged and description.checksum_state is ChecksumState.ABSENT:
        run.limits.append(f"the settings and the metadata in {layout.description_path.name} have no checksum")
    if descriptor.attachments and descriptor.registry_id == UNKNOWN_REGISTRY_ID:
        run.limits.append(f"the files in {layout.attachment_directory.name} have no checksum")
    if master and not master.is_verified:
        run.limits.append(f"the frame count and the exclusions in {layout.master_path.name} have no checksum")
    run.stored_limits = run.limits.copy()
    if descriptor.registry_id == UNKNOWN_REGISTRY_ID:
        run.stored_limits.append("nothing shows which run a wedge file from before 0.3.0 belongs to")
    return run


def _is_damaged(layout: ExportLayout, description: OldDescription, master: OldMaster | None) -> bool:
    descriptor = description.descriptor
    if description.checksum_state is not ChecksumState.ABSENT:
        return description.checksum_state is ChecksumState.INVALID
    names = [
        descriptor.name,
        *descriptor.attachments,
        *([descriptor.original_run.name] if descriptor.original_run else []),
    ]
    is_valid = all(map(_is_run_name, names)) and 0 < descriptor.wedge_size <= MAX_FRAME_COUNT
    if not is_valid or (master and master.wedge_size != descriptor.wedge_size):
        return True
    if descriptor.registry_id == UNKNOWN_REGISTRY_ID:
        return False
    # Version 0.3.0 wrote no checksum into the description, but its wedge files have one, and repeat these values.
    data_name = master.data_name if master else None
    sample = _sample_files(ExportLayout(layout.path, layout.run_name, data_name), trusts_unverified=False)
    sizes = {descriptor.wedge_size, descriptor.original_run.wedge_size if descriptor.original_run else None}
    has_other_size = bool(sample.wedge_sizes) and sizes.isdisjoint(sample.wedge_sizes)
    return has_other_size or sample.origin not in (None, (descriptor.registry_id, descriptor.frame_set_id))


def _recover_descriptor(
    layout: ExportLayout, description: OldDescription | None, master: OldMaster | None, creation_time: float | None
) -> RunDescriptor:
    """Keep the settings of a damaged description, but none of its ids and names, on which other files would depend."""
    stored = description.descriptor if description else None
    sample = _sample_files(layout, trusts_unverified=True)
    stored = stored or RunDescriptor(
        name=layout.run_name,
        registry_id=UNKNOWN_REGISTRY_ID,
        run_id=0,
        frame_set_id=0,
        creation_time=UNKNOWN_CREATION_TIME,
        processor=None,
        wedge_size=DEFAULT_WEDGE_SIZE,
        metadata={},
        attachments={},
    )
    return msgspec.structs.replace(
        stored,
        name=layout.run_name,
        registry_id=UNKNOWN_REGISTRY_ID,
        creation_time=creation_time or stored.creation_time,
        wedge_size=master.wedge_size
        if master
        else next(iter(sample.wedge_sizes), sample.first_frame_count or stored.wedge_size),
        original_run=None,
    )


def _list_attachments(layout: ExportLayout) -> dict[str, AttachmentEntry]:
    paths = [path for path in sorted(layout.attachment_directory.glob("*")) if _is_run_name(path.name)]
    payloads = {path.name: path.read_bytes() for path in paths if path.is_file()}
    return {name: AttachmentEntry(0, len(payload), format_checksum(payload)) for name, payload in payloads.items()}


def _choose_wedge_size(layout: ExportLayout, descriptor: RunDescriptor, is_archived: bool, is_damaged: bool) -> int:
    """Return the number of frames in each of the wedge files of `layout`."""
    wedge_size, original_run = descriptor.wedge_size, descriptor.original_run
    if original_run and original_run.name == layout.data_name and (is_archived or not layout.has_own_wedge_files):
        wedge_size = original_run.wedge_size
    if not is_damaged or wedge_size in (sample := _sample_files(layout, trusts_unverified=True)).wedge_sizes:
        return wedge_size
    return sample.wedge_sizes[0] if sample.wedge_sizes else max(wedge_size, sample.first_frame_count)


def _iter_file_headers(
    layout: ExportLayout, trusts_unverified: bool
) -> Iterator[tuple[int, int, int, FileOrigin | None]]:
    """Yield the wedge index, the first frame, the frame count and the origin of each readable file of any format."""
    for wedge_index in layout.list_wedge_indexes():
        path = layout.get_wedge_path(wedge_index)
        for contents in filter(
            None, map(read_contents, filter(is_present_format, list_record_paths(layout, wedge_index)))
        ):
            yield wedge_index, contents.first_frame, contents.frame_count, contents.origin
        is_trusted = is_earlier_format(path) and (trusts_unverified or verify_checksum(path) is ChecksumState.VALID)
        if is_trusted and (index := read_old_index(path)) and not index.is_link_file:
            yield wedge_index, index.first_frame, index.frame_count, index.origin


def _has_wedge_file(layout: ExportLayout) -> bool:
    """Return whether a file with the name of a wedge file is one. A detector's own files can have such names."""
    return any(_iter_file_headers(layout, trusts_unverified=True))


def _sample_files(layout: ExportLayout, trusts_unverified: bool) -> _FileSample:
    """Return the values of the majority of the first files, so that one foreign or corrupt file decides nothing."""
    sizes, origins, first_frame_count = Counter[int](), Counter[FileOrigin](), 0
    for wedge_index, first_frame, frame_count, origin in itertools.islice(
        _iter_file_headers(layout, trusts_unverified), SAMPLE_FILE_COUNT
    ):
        origins.update([origin] if origin else [])
        if wedge_index == first_frame == 0 and 0 < frame_count <= MAX_FRAME_COUNT:
            first_frame_count = frame_count
        elif wedge_index and first_frame % wedge_index == 0 and 0 < frame_count <= first_frame // wedge_index:
            sizes[first_frame // wedge_index] += 1
    return _FileSample(
        [size for size, _ in sizes.most_common()],
        max(origins, key=origins.__getitem__, default=None),
        first_frame_count,
    )


def _plan_wedges(data_name: str, paths: dict[int, list[Path]], users: list[RunPlan]) -> list[OldWedge]:
    """`users` are the runs of the directory that read the files. The one whose name they have gives the geometry."""
    run = min(users, key=lambda run: (run.layout.data_name != data_name, run.layout.run_name != data_name))
    if not any(user.is_unmigrated for user in users):  # Any other file at a primary path is a damaged new one.
        primary_paths = set(map(ExportLayout(run.layout.path, data_name).get_wedge_path, paths))
        paths = {
            index: old_paths
            for index, wedge_paths in paths.items()
            if (old_paths := [path for path in wedge_paths if path not in primary_paths or is_earlier_format(path)])
        }
    if not paths:
        return []
    for user in users:
        user.has_old_wedge_files = True
    layout, descriptor = ExportLayout(run.layout.path, run.layout.run_name, data_name), run.descriptor
    master, wedge_size = run.master, run.file_wedge_size
    if data_name != run.layout.data_name:
        master, wedge_size = None, _choose_wedge_size(layout, descriptor, run.is_archived, run.has_damaged_description)
    origin = FileOrigin(descriptor.registry_id, descriptor.frame_set_id) if descriptor.registry_id else None
    if run.has_damaged_description:
        origin = origin or _sample_files(layout, trusts_unverified=False).origin
    series = FileSeries(
        layout.path,
        data_name,
        wedge_size,
        layout.run_name,
        encode_descriptor(descriptor),
        origin,
    )
    exported_frames = master.get_exported_frames() if master else BitMap()
    lacks_geometry = run.master is None and START_ATTACHMENT not in run.open_directory().read_attachments()
    geometry_index = min(layout.list_wedge_indexes(), default=None) if run.is_unmigrated and lacks_geometry else None
    wedges = []
    for index, wedge_paths in sorted(paths.items()):
        if index * wedge_size >= MAX_FRAME_COUNT:
            continue
        listing = MasterListing()
        if master:
            is_past_end = master.is_finished and index not in master.wedge_indexes
            listing = MasterListing(
                exported_frames & BitMap(range(index * wedge_size, (index + 1) * wedge_size)),
                master.wedge_checksums.get(index),
                master.frame_count if is_past_end else None,
            )
        wedges.append(OldWedge(series, index, wedge_paths, listing, index == geometry_index))
    _note_unconfirmed_files(run, wedges)
    return wedges


def _note_unconfirmed_files(run: RunPlan, wedges: list[OldWedge]) -> None:
    paths = [path for wedge in wedges if wedge.listing.rows_checksum is None for path in wedge.paths]
    if file_count := sum(is_earlier_format(path) and not has_trailer(path) for path in paths):
        run.limits.append(
            f"each frame of {format_count(file_count, 'wedge file')} from before 0.3.0 is checked against its "
            "checksum, but nothing shows which run such a file belongs to"
        )
