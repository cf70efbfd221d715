"""Frees on the receivers what an export of an earlier registry holds.

Rules:
- A copy goes only if this command has just read a record with its size and checksum from the disk of the export. A
  corrupt copy of that record goes too, because its row says which record it was.
- That record must be in the directory of every run over it. `unnamed-ID/` and a user's copy do not stand in for one,
  because the operator deletes those.
- A frame must also be accounted for by the manifest of a finished export, because nothing can finish it afterwards.
- The objects of a frame set and of its runs stay while one of its frames may, and a run's descriptor goes last.
  Another export of the remainder therefore still has its names and attachments.
- The packed parts of a frame set go with its last frame, whose checksums they hold. Its added metadata needs a file.
- A record of which no intact copy exists goes only with `drops_corrupt_records`, because a read error may pass.
"""

import contextlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from pyroaring import BitMap

from wedgeline.archive.pool import resolve_process_count
from wedgeline.archive.run_directory import RunDirectory, sync_ancestors
from wedgeline.cluster_export.added_metadata import classify_objects
from wedgeline.cluster_export.catalog import FrameSetEntry, is_unnamed, read_catalog
from wedgeline.cluster_export.directories import (
    find_run_directories,
    is_version_directory,
    record_run_error,
    validate_mount,
)
from wedgeline.cluster_export.frames import Location, ReadTask, WedgePool, WedgeProcessor
from wedgeline.cluster_export.objects import StoredObjects, UnassignedFiles, list_directory_objects
from wedgeline.cluster_export.report import ClusterPurge, Remainder
from wedgeline.cluster_export.source import NO_COPIES, CopySpool, RecordSource, group_versions, list_rows
from wedgeline.cluster_export.survey import survey_receivers
from wedgeline.config import ClusterConfig
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_knowledge import UNREADABLE_REASON, group_gaps
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import format_numbers
from wedgeline.protocol.tables import RecordArray, get_numbers
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.files import sync_directory

UNEXPORTED_REASON = "the export lacks them, or is unfinished or damaged; run `wedgeline export cluster` into it"
CORRUPT_REASON = "no copy is intact; repair the disks and export again, or give them up with --drop-corrupt"
NEEDED_REASON = "they describe records that remain, or that an absent receiver or disk may hold"


def purge_cluster(
    config: ClusterConfig,
    root: Path,
    drops_corrupt_records: bool = False,
    job_count: int | None = None,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
) -> ClusterPurge:
    """Delete from the receivers each record of an earlier registry that the run directories in `root` hold."""
    job_count, root = resolve_process_count("the number of jobs", job_count), root.resolve()
    if not root.is_dir():
        raise InvalidRequestError(f"{root} is not a directory; name the one that `wedgeline export cluster` wrote")
    validate_mount(root)
    unread_directories: dict[str, None] = {}  # They matter only if their records remain.
    directories = find_run_directories(root, unread_directories)
    survey = survey_receivers(config)
    report, problems = ClusterPurge(registry_ids=survey.earlier_registry_ids), dict(survey.problems)
    for registry_id in report.registry_ids:
        with (
            RecordSource(config, registry_id, survey) as source,
            WedgePool(source, job_count, report_progress) as pool,
        ):
            purger = _RegistryPurger(source, pool, root, drops_corrupt_records, report)
            catalog = read_catalog(source, directories[registry_id])
            for entry in catalog.frame_sets:
                with record_run_error(source.problems, f"run {entry.descriptors[0].name} is not purged"):
                    purger.purge_frame_set(entry)
            for collection_id in catalog.other_collection_ids:
                with record_run_error(source.problems, f"collection {collection_id:#x} is not purged"):
                    purger.purge_objects(collection_id, f"collection {collection_id:#x}", None)
            source.purge_empty_segments()
            replies = source.list_registries()
        problems |= source.problems
        if not (problems or report.remainders):  # Success needs each receiver's word that it has nothing left.
            names = [name for name, reply in replies.items() if registry_id in reply.earlier_registry_ids]
            problems = dict.fromkeys(f"{name} still has segments of registry {registry_id}" for name in names)
    report.problems = list(problems | unread_directories if report.remainders else problems)
    return report


def _read_finished_manifest(directory: RunDirectory) -> Manifest | None:
    """Return the manifest that the disk has, if an export or an archiver has finished the directory.

    The names of the directory are made durable too, because their writer may have been killed before its sync.
    """
    layout = directory.layout
    for path in layout.list_manifest_paths():
        evict_file(path)
    paths = (
        layout.manifest_directory,
        layout.attachment_directory,
        layout.batch_directory,
        layout.added_metadata_directory,
    )
    for path in filter(Path.is_dir, paths):
        sync_directory(path)
    sync_ancestors(directory.path)
    manifest = directory.read_manifest()
    return manifest if manifest and manifest.is_finished and layout.master_path.exists() else None


def _sum_sizes(copies: RecordArray) -> int:
    return int(copies["size"].sum(dtype=np.int64))


@dataclass
class _RegistryPurger:
    source: RecordSource
    pool: WedgePool
    root: Path
    drops_corrupt_records: bool
    report: ClusterPurge

    def _purge_copies(self, collection_id: int, copies: RecordArray) -> None:
        self.report.purged_bytes += _sum_sizes(copies) - _sum_sizes(self.source.purge_copies(collection_id, copies))

    def _add_object_remainder(self, owner: str, copies: RecordArray, reason: str) -> None:
        if len(copies):
            self.report.remainders.append(Remainder(f"objects of {owner}", _sum_sizes(copies), reason))

    def purge_frame_set(self, entry: FrameSetEntry) -> None:
        own_directories = list(filter(None, map(entry.find_directory, entry.descriptors)))
        run_ids = {descriptor.run_id for descriptor in entry.descriptors}
        versions = [
            each for each in entry.directories if is_version_directory(each) and each.descriptor.run_id in run_ids
        ]
        manifests = {
            each: manifest for each in own_directories + versions if (manifest := _read_finished_manifest(each))
        }
        is_purged = self._purge_frames(entry, manifests)
        if is_purged:
            is_purged = self._purge_frame_set_objects(entry, [each for each in own_directories if each in manifests])
        else:
            parts = self.source.list_object_copies(entry.frame_set_id)
            self._add_object_remainder(f"the frames of run {entry.descriptors[0].name}", parts, NEEDED_REASON)
        for descriptor in entry.descriptors:
            owner, directory = f"run {descriptor.name}", entry.find_directory(descriptor)
            if is_unnamed(descriptor):
                continue
            if is_purged and directory in manifests:
                self.purge_objects(descriptor.run_id, owner, directory)
            else:
                copies = self.source.list_object_copies(descriptor.run_id)
                self._add_object_remainder(owner, copies, UNEXPORTED_REASON if is_purged else NEEDED_REASON)

    def _purge_frame_set_objects(self, entry: FrameSetEntry, directories: list[RunDirectory]) -> bool:
        """Return whether none remains."""
        objects, owner = (
            StoredObjects(self.source, entry.frame_set_id),
            f"the frames of run {entry.descriptors[0].name}",
        )
        unassigned = UnassignedFiles([self.root], self.source.registry_id, entry.frame_set_id).list_versions()
        unexported, corrupt = classify_objects(objects, directories, unassigned)
        corrupt = set() if self.drops_corrupt_records else corrupt
        self._purge_copies(entry.frame_set_id, objects.select_copies(objects.versions.keys() - unexported - corrupt))
        self._add_object_remainder(owner, objects.select_copies(unexported), UNEXPORTED_REASON)
        self._add_object_remainder(owner, objects.select_copies(corrupt), CORRUPT_REASON)
        return not (unexported or corrupt)

    def _purge_frames(self, entry: FrameSetEntry, manifests: dict[RunDirectory, Manifest]) -> bool:
        """Return whether no frame of `entry` can remain, also on a receiver or a disk that could not be read."""
        descriptor, source = entry.descriptors[0], self.source
        own_directory = entry.find_directory(descriptor)
        wedge_size = own_directory.wedges.wedge_size if own_directory else descriptor.wedge_size
        manifests = {each: manifest for each, manifest in manifests.items() if manifest.file_wedge_size == wedge_size}
        accounted_frames, unreadable_frames = BitMap(), BitMap()
        for manifest in manifests.values():
            absences = manifest.gaps + manifest.lost_frames + manifest.earlier_frames
            accounted_frames |= BitMap(range(manifest.frame_count)) - get_gap_frames(absences)
            unreadable_frames |= group_gaps(absences).get(UNREADABLE_REASON, BitMap())
        locations = [Location.create(each) for each in manifests if not is_version_directory(each)]
        version_locations = [Location.create(each) for each in manifests if is_version_directory(each)]
        submitted_copies: deque[RecordArray] = deque()

        def iter_tasks() -> Iterator[ReadTask]:
            for wedge_index, copies in source.iter_wedge_copies(entry.frame_set_id, wedge_size):
                submitted_copies.append(copies)
                rows = {row for row in list_rows(copies) if row[0] in accounted_frames}
                yield ReadTask(locations, version_locations, wedge_index, rows)

        remaining_frames, remaining_bytes = defaultdict[str, BitMap](BitMap), defaultdict[str, int](int)
        with contextlib.closing(CopySpool()) as purgeable:
            for held_rows in self.pool.map_tasks(WedgeProcessor.select_held_rows, iter_tasks()):
                copies = submitted_copies.popleft()
                is_held = np.array([row in held_rows for row in list_rows(copies)])
                absent, corrupt = self._separate_corrupt(entry.frame_set_id, copies[~is_held], unreadable_frames)
                kept_corrupt, dropped = (NO_COPIES, corrupt) if self.drops_corrupt_records else (corrupt, NO_COPIES)
                for reason, kept in ((UNEXPORTED_REASON, absent), (CORRUPT_REASON, kept_corrupt)):
                    if len(kept):
                        remaining_frames[reason] |= get_numbers(kept)
                        remaining_bytes[reason] += _sum_sizes(kept)
                for selection in (copies[is_held], dropped):
                    purgeable.add_copies(selection, selection["segment_nonce"])
            # One request for a whole segment deletes its file. Several would each punch holes around what remains.
            for copies in purgeable.iter_groups():
                self._purge_copies(entry.frame_set_id, copies)
        for reason, frames in remaining_frames.items():
            records = f"frames {format_numbers(frames)} of run {descriptor.name}"
            self.report.remainders.append(Remainder(records, remaining_bytes[reason], reason))
        return not (remaining_frames or source.has_unlisted_records)

    def _separate_corrupt(
        self, frame_set_id: int, copies: RecordArray, unreadable_frames: BitMap
    ) -> tuple[RecordArray, RecordArray]:
        """Return the other copies, and those of the versions among `unreadable_frames` that are still unreadable."""
        choices = [indexes for row, indexes in group_versions(copies).items() if row[0] in unreadable_frames]
        is_corrupt = np.zeros(len(copies), np.bool_)
        for indexes, payload in zip(choices, self.source.iter_payloads(frame_set_id, copies, choices), strict=True):
            is_corrupt[indexes] = payload is None
        return copies.compress(~is_corrupt), copies.compress(is_corrupt)

    def purge_objects(self, collection_id: int, owner: str, directory: RunDirectory | None) -> None:
        """`directory` is that of the run `collection_id`, and is finished."""
        objects = StoredObjects(self.source, collection_id)
        select_copies = objects.select_copies
        paths = [directory.path, self.root] if directory else [self.root]
        held = UnassignedFiles(paths, self.source.registry_id, collection_id).list_versions()
        held |= list_directory_objects(directory) if directory else set()
        descriptors = {version for version in objects.versions if directory and version.is_descriptor}
        absent = objects.versions.keys() - held - descriptors
        intact = {version for version, _ in objects.iter_intact(absent)}
        kept = intact if self.drops_corrupt_records else absent
        self._purge_copies(collection_id, select_copies(objects.versions.keys() - kept - descriptors))
        self._add_object_remainder(owner, select_copies(intact), UNEXPORTED_REASON)
        self._add_object_remainder(owner, select_copies(kept - intact), CORRUPT_REASON)
        if kept:
            self._add_object_remainder(owner, select_copies(descriptors), NEEDED_REASON)
        else:
            self._purge_copies(collection_id, select_copies(descriptors))
