"""Turns what the receivers store under a registry id into run directories.

Every step reads what the directory has and adds the rest through write-once files, so an export can be repeated, and
interrupted at any point. The manifest comes last, and `purge.py` frees no frame that a manifest does not account for.
"""

import contextlib
import itertools
import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.archive.destination import UNCONFIRMED_NAME
from wedgeline.archive.pool import resolve_process_count
from wedgeline.archive.run_directory import RunDirectory, choose_run_directory, sync_ancestors
from wedgeline.archive.shared_calibration import update_shared_calibration
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.client.client import Client
from wedgeline.cluster import probes
from wedgeline.cluster_export.added_metadata import ExportedChunks, export_chunks
from wedgeline.cluster_export.catalog import Catalog, FrameSetEntry, is_unnamed, read_catalog
from wedgeline.cluster_export.directories import (
    VERSION_INFIX,
    find_run_directories,
    format_version_id,
    is_version_directory,
    record_run_error,
    validate_mount,
)
from wedgeline.cluster_export.dump_reader import DumpReader
from wedgeline.cluster_export.frames import Location, WedgePool, WedgeProcessor, WriteTask
from wedgeline.cluster_export.objects import ObjectExporter, StoredObjects, list_directory_objects
from wedgeline.cluster_export.report import ClusterExport, RunExport
from wedgeline.cluster_export.source import RecordSource
from wedgeline.cluster_export.survey import Survey, survey_receivers
from wedgeline.config import ClusterConfig
from wedgeline.errors import InvalidRequestError, PreconditionError, UnavailableError
from wedgeline.formats.export_layout import MARKER_NAME, read_marker
from wedgeline.formats.manifest import Manifest, find_damaged_manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.run_knowledge import (
    DELETED_REASON,
    FoundFrames,
    RunKnowledge,
    create_manifest,
    find_declared_count,
    get_lost_chunks,
    infer_knowledge,
    unite_frames,
)
from wedgeline.jungfrau.attachments import list_calibration_parts
from wedgeline.protocol.acquisition_facts import decode_acquisition_facts
from wedgeline.protocol.gaps import get_interval_numbers, list_intervals
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_NAME_LENGTH
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT, find_wedges
from wedgeline.protocol.tables import RecordArray, get_numbers
from wedgeline.registry.frame_sets.pauses import MARKER_REASON
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.storage.mounts import find_local_parent_mount

NO_VERSION_REASON = "it has no further version"
RUNNING_REGISTRY_TEXT = "registry {} is running, so only `wedgeline archive` may archive its runs"
PROBE_TIME_SHARE = 0.05  # At most this share of the time goes into asking whether the registry has returned.

# Each item has a wedge index and that wedge's copies. The indexes ascend.
WedgeCopies = Iterable[tuple[int, RecordArray]]


def export_cluster(
    config: ClusterConfig,
    root: Path,
    registry_id: str | None = None,
    dump_path: Path | None = None,
    job_count: int | None = None,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
) -> ClusterExport:
    """Write the runs of `registry_id`, or by default of every earlier registry, to directories in `root`."""
    job_count, root = resolve_process_count("the number of jobs", job_count), root.resolve()
    dump, is_archive = DumpReader(dump_path) if dump_path else None, (root / MARKER_NAME).exists()
    validate_mount(root)
    problems: dict[str, None] = {}
    directories = find_run_directories(root, problems)
    dumped_marker_id = dump.get_marker_id(root) if dump else ""
    if dump and not directories.get(dump.registry_id):
        _validate_archive_mount(root, dumped_marker_id)
    survey = survey_receivers(config, dump.receivers if dump else ())
    exported_ids = directories.keys() & {dump.registry_id} if dump else set()
    registry_ids = _select_registry_ids(config, survey, registry_id, exported_ids, is_archive)
    if dump and dump.registry_id not in registry_ids:
        raise PreconditionError(
            f"{dump_path} is a dump of registry {dump.registry_id}, expected one of registry "
            f"{' or '.join(registry_ids)}; pass a dump from before the reset, or none"
        )
    if not (dumped_marker_id or any(map(directories.get, registry_ids))):
        _validate_new_root(config, root, is_archive)
    with name_path_in_errors("create", root):
        root.mkdir(parents=True, exist_ok=True)
        sync_ancestors(root)
    report = ClusterExport(registry_ids=registry_ids, is_archive=is_archive)
    problems |= survey.problems | dict.fromkeys(dump.list_problems() if dump else ())
    for each_id in registry_ids:
        with (
            RecordSource(config, each_id, survey) as source,
            WedgePool(source, job_count, report_progress) as pool,
        ):
            own_dump = dump if dump and dump.registry_id == each_id else None
            may_return = is_archive and any(reply.registry_id == each_id for reply in survey.replies.values())
            _RegistryExporter(source, pool, root, own_dump, report, may_return).export_runs(directories[each_id])
            source.list_registries()  # A disk that has failed meanwhile can have made its frames look corrupt.
        problems |= source.problems
        if warning := _describe_unconfirmed_disks(survey, each_id, report.runs, own_dump):
            report.warnings.append(warning)
    if report.runs and not is_archive and (mount_point := find_local_parent_mount(root)):
        report.warnings.append(
            f"{root} is no archive, and is on the local file system {mount_point} of {os.uname().nodename}. If a mount "
            "is missing, mount it and repeat the command before the purge, which leaves the only copy here"
        )
    report.problems = list(problems)
    return report


def _validate_archive_mount(root: Path, expected_marker_id: str) -> None:
    """Refuse a `root` that is not the archive with `expected_marker_id`, unless it is a confirmed later archive.

    An archiver that starts after the reset begins a new archive in a mount point that is not mounted.
    """
    with name_path_in_errors("read", root):
        if not expected_marker_id or (marker_id := read_marker(root)) == expected_marker_id:
            return
        if not marker_id or (root / UNCONFIRMED_NAME).exists():
            problem = "has a new archive on a local disk" if marker_id else f"lacks {MARKER_NAME}"
            raise PreconditionError(
                f"{root} {problem}, but the dump has it as the archive; mount it, or if it is lost, name another path"
            )


def _validate_new_root(config: ClusterConfig, root: Path, is_archive: bool) -> None:
    """Refuse a `root` without a run of the exported registries if an archiver shows that it may be unmounted.

    This needs no dump. An archiver from before the reset has told the new registry of the marker that it awaits, and
    one that has started since then has begun an unconfirmed archive.
    """
    if os.path.exists(root / UNCONFIRMED_NAME):
        raise PreconditionError(
            f"{root} has a new archive on a local disk, without a run of the earlier registry; mount the archive, or "
            f"if this is the right disk, remove {root / UNCONFIRMED_NAME}"
        )
    if is_archive or not _find_running_registries(config):
        return
    with contextlib.suppress(UnavailableError), Client(config) as client:
        if (archive := client.get_status().archive) and archive.directory == bytes(root).decode(errors="replace"):
            raise PreconditionError(
                f"{root} lacks {MARKER_NAME}, but the running registry has it as the archive; mount it, or if it is "
                "lost, name another path"
            )


def _describe_unconfirmed_disks(
    survey: Survey, registry_id: str, runs: Sequence[RunExport], dump: DumpReader | None
) -> str | None:
    """Return a warning, unless `dump` has the newest of the `runs` of `registry_id`.

    The receivers confirm each other's disks. But if all of them are on outdated files, they are byte for byte a healthy
    cluster of an earlier day. Only a dump that is at least as new as those files can contradict them.
    """
    newest_time = max((run.creation_time for run in runs if run.registry_id == registry_id), default=0.0)
    if dump and any(descriptor.creation_time >= newest_time for descriptor in dump.list_descriptors()):
        return None
    mount_points = sorted({path for reply in survey.replies.values() for path in (reply.disks or {}).values()})
    return (
        f"{'the dump lacks the newest run, so nothing' if dump else 'without a dump, nothing'} confirms that the "
        f"receivers are on the disks that registry {registry_id} used last. They were read on the file systems "
        f"{', '.join(mount_points)}. If a disk is not mounted over outdated files, later runs can be lacking"
    )


def _find_running_registries(config: ClusterConfig) -> set[str | None]:
    ping_coordinator = partial(probes.ping_coordinator, timeout=probes.COMMAND_TIMEOUT)
    pongs = probes.probe_nodes(ping_coordinator, config.registry_nodes, config.load_credential())
    return {pong.registry_id for pong in pongs.values() if pong.is_active}


def _select_registry_ids(
    config: ClusterConfig, survey: Survey, registry_id: str | None, exported_ids: set[str], is_archive: bool
) -> list[str]:
    """A receiver's present registry counts as an earlier one if it is lost, or if the receiver has missed the reset.

    `exported_ids` are the registries of which the output directory has runs, and to which a dump can add.
    """
    present_ids = {reply.registry_id for reply in survey.replies.values() if reply.registry_id}
    earlier_ids = survey.earlier_registry_ids + sorted(exported_ids - present_ids)
    earlier_ids = list(dict.fromkeys(earlier_ids))
    present_ids -= set(earlier_ids)
    summary = f"the earlier registries are {', '.join(earlier_ids)}" if earlier_ids else "there is no earlier registry"
    summary = "; ".join([summary, *survey.problems])
    if registry_id is None:
        if registry_ids := earlier_ids + sorted(present_ids - _find_running_registries(config)):
            return registry_ids
        raise PreconditionError(f"{summary}; `wedgeline export frames` exports a run of the running registry")
    if registry_id not in (*earlier_ids, *present_ids):
        raise InvalidRequestError(f"no receiver holds records of registry {registry_id!r:.100}; {summary}")
    if registry_id in present_ids and is_archive and registry_id in _find_running_registries(config):
        raise PreconditionError(RUNNING_REGISTRY_TEXT.format(registry_id))
    return [registry_id]


def _create_history() -> LinkHistory:
    """Nothing remembers which primary paths were link files, so a backup may have one at any that is absent now."""
    return LinkHistory(BitMap(range(MAX_FRAME_COUNT)))


def _scan_frames(directory: RunDirectory, history: LinkHistory) -> tuple[BitMap, BitMap]:
    """Return the frames and the stubs that the indexes of the wedge files list."""
    with name_path_in_errors("write to", directory.path):
        scan_wedge = partial(directory.wedges.scan_wedge, frame_count=None, history=history, verifies_links=False)
        summaries = list(filter(None, map(scan_wedge, directory.layout.list_wedge_indexes())))
    frames = BitMap().union(*(summary.frames for summary in summaries))
    return frames, BitMap().union(*(summary.stub_frames for summary in summaries))


def _record_confirmations(directory: RunDirectory) -> None:
    """Make the manifest a recovered one, which lists as confirmed what the directory has before its first export.

    That precedes every addition, so that an export which is interrupted confirms nothing.
    """

    def add_confirmations(manifest: Manifest) -> Manifest:
        if manifest.is_recovered:
            return manifest
        frames = BitMap.union(*_scan_frames(directory, LinkHistory()))
        chunk_ids = sorted(directory.read_metadata_chunks().keys() | get_lost_chunks(manifest).keys() - {0})
        return replace(manifest, confirmed_frames=list_intervals(frames), confirmed_chunk_ids=chunk_ids or UNSET)

    directory.update_manifest(add_confirmations)


def _load_version_lists(directories: Sequence[RunDirectory]) -> FoundFrames:
    """Return the confirmed and the conflicting frames of `directories`, which share their wedge files."""
    found = FoundFrames()
    for manifest in filter(None, map(RunDirectory.read_manifest, directories)):
        found.confirmed_frames |= get_interval_numbers(manifest.confirmed_frames or ())
        found.conflicting_frames |= get_interval_numbers(manifest.conflicting_frames)
    return found


def _find_damaged_frames(directory: RunDirectory, frames: BitMap) -> BitMap:
    """Return the `frames` of which the disk has no intact copy. An index lists a corrupt frame like any other."""
    wedge_indexes = find_wedges(frames, directory.wedges.wedge_size)
    return frames.difference(BitMap(), *(directory.read_wedge(index).frames for index in wedge_indexes))


def _iter_frames(directory: RunDirectory, numbers: BitMap) -> Iterator[tuple[int, bytes]]:
    for wedge_index in find_wedges(numbers, directory.wedges.wedge_size):
        yield from (frame for frame in directory.iter_frames(wedge_index) if frame[0] in numbers)


def _list_initial_doubts(descriptor: RunDescriptor, knowledge: Sequence[RunKnowledge]) -> list[RunKnowledge]:
    """Return the pause with which a gateway has created the run, unless `knowledge` has a later state of the run."""
    if any(each.status_positions for each in knowledge):
        return []
    reason = decode_acquisition_facts(descriptor.to_run_info().metadata_json).initial_pause_reason
    return [RunKnowledge(pause_reason=reason)] if reason else []


def _describe_version_run(run: RunDescriptor, version_number: int) -> RunDescriptor:
    """Return a run that only stores frames, and has the metadata and the attachments of `run`."""
    suffix = f"{VERSION_INFIX}{version_number}"
    return replace(
        run,
        name=run.name.encode()[: MAX_NAME_LENGTH - len(suffix)].decode(errors="ignore") + suffix,
        registry_id=format_version_id(run.registry_id, version_number),
        processor=None,
        expected_frame_count=None,
        original_run=None,
        source_run_id=None,
        parent_run_id=None,
        stage_names=[],
        initial_labels={},
    )


@dataclass
class _RegistryExporter:
    source: RecordSource
    pool: WedgePool
    root: Path
    dump: DumpReader | None
    report: ClusterExport
    may_return: bool  # No reset has ended the registry, and `root` is an archive that its archivers may write again.
    catalog: Catalog = field(init=False)
    next_probe_time: float = 0.0

    def export_runs(self, directories: Sequence[RunDirectory]) -> None:
        dumped_runs, tombstones = (self.dump.list_descriptors(), self.dump.tombstones) if self.dump else ((), ())
        self.catalog, problems = read_catalog(self.source, directories, dumped_runs, tombstones), self.source.problems
        for entry in self.catalog.frame_sets:
            self._refuse_running_registry()
            with self._record_error(entry.descriptors[0]):
                self._export_frame_set(entry)
        for collection_id in self.catalog.other_collection_ids:
            with record_run_error(problems, f"collection {collection_id:#x} is not exported"):
                objects = ObjectExporter(self.source, collection_id, [self.root])
                self.report.unassigned_object_count += objects.keep_unassigned(set())

    def _refuse_running_registry(self) -> None:
        """Stop an export that the registry's return has made needless. No manifest depends on this check."""
        if self.may_return and (start_time := time.monotonic()) >= self.next_probe_time:
            if self.source.registry_id in _find_running_registries(self.source.config):
                raise PreconditionError(RUNNING_REGISTRY_TEXT.format(self.source.registry_id))
            self.next_probe_time = start_time + (time.monotonic() - start_time) / PROBE_TIME_SHARE

    def _claim_directory(self, entry: FrameSetEntry, descriptor: RunDescriptor) -> RunDirectory:
        directory = entry.find_directory(descriptor)
        is_deleted = descriptor.run_id in self.catalog.deleted_run_ids
        if directory is None and (is_deleted or descriptor.run_id in self.catalog.ambiguous_run_ids):
            name = f"{descriptor.name}@{'deleted-' * is_deleted}{descriptor.run_id}-{descriptor.creation_time:.0f}"
            directory = RunDirectory(self.root / name, descriptor)
        directory = directory or choose_run_directory(self.root, descriptor)
        with name_path_in_errors("read", directory.path):
            if path := find_damaged_manifest(directory.layout):
                remedy = "restore it from a backup, or delete it to give up its count, labels and exclusions"
                self.source.problems[f"the manifest {path} is damaged; {remedy}"] = None
        directory.claim()
        _record_confirmations(directory)
        return directory

    def _record_error(self, descriptor: RunDescriptor) -> AbstractContextManager[None]:
        return record_run_error(self.source.problems, f"run {descriptor.name} is not exported in full")

    def _export_frame_set(self, entry: FrameSetEntry) -> None:
        """An error in one directory leaves the others over the same frames, except one in the first's wedge files."""
        directories: list[RunDirectory] = []
        knowledge: dict[int, list[RunKnowledge]] = {}  # The lists are keyed by run id.
        doubts = [RunKnowledge(pause_reason=MARKER_REASON)] * self._has_doubt_marker(entry)
        for descriptor in entry.descriptors:
            with self._record_error(descriptor):
                directory = self._claim_directory(entry, descriptor)
                knowledge[descriptor.run_id] = self._collect_knowledge(directory) + doubts
                knowledge[descriptor.run_id] += _list_initial_doubts(descriptor, knowledge[descriptor.run_id])
                knowledge[descriptor.run_id].append(infer_knowledge(descriptor, knowledge))
                directories.append(directory)
                self._export_objects(directory)
        shared = list(itertools.chain(*knowledge.values()))
        entries = self.dump.list_chunk_entries(entry.frame_set_id) if self.dump else []
        chunks = export_chunks(ObjectExporter(self.source, entry.frame_set_id, [self.root]), directories, entries)
        self.report.unassigned_object_count += chunks.unassigned_count
        # Only a run that version 0.1.0 has reprocessed has wedge files of another size than its source.
        for wedge_size in dict.fromkeys(directory.wedges.wedge_size for directory in directories):
            first, *others = group = [each for each in directories if each.wedges.wedge_size == wedge_size]
            found = _load_version_lists(group)
            for other in others:
                with self._record_error(other.descriptor):
                    first.link_wedge_files(other.layout, history=_create_history())
            wedges = self.source.iter_wedge_copies(entry.frame_set_id, wedge_size)
            deferred = self._write_frames(first, wedges, found, find_declared_count(shared), self.dump)
            self._copy_unnamed_frames(entry, first, found)
            for directory in group:
                with self._record_error(directory.descriptor):
                    if directory is not first:
                        directory.link_wedge_files(first.layout, first.layout.list_wedge_indexes(), _create_history())
                    self._finish_directory(directory, knowledge[directory.descriptor.run_id], shared, found, chunks)
                found.written_bytes = 0  # The other directories share the files.
            self._export_versions(entry, first, deferred)

    def _copy_unnamed_frames(self, entry: FrameSetEntry, directory: RunDirectory, found: FoundFrames) -> None:
        """Add the frames that a purge has left only in `unnamed-ID/`, before their run was known."""
        for unnamed in entry.directories if not is_unnamed(directory.descriptor) else ():
            if not is_unnamed(unnamed.descriptor) or is_version_directory(unnamed):
                continue
            frames = _scan_frames(unnamed, LinkHistory())[0] - _scan_frames(directory, LinkHistory())[0]
            frames -= found.conflicting_frames | _load_version_lists([unnamed]).conflicting_frames
            for wedge_index in find_wedges(frames, directory.wedges.wedge_size):
                numbers = frames & BitMap(directory.wedges.get_frame_numbers(wedge_index))
                directory.add_frames(wedge_index, partial(_iter_frames, unnamed, numbers), history=_create_history())

    def _has_doubt_marker(self, entry: FrameSetEntry) -> bool:
        """Return whether a gateway has stored a pause on the receivers, which the dump's registry had not seen."""
        if is_unnamed(first := entry.descriptors[0]) or (self.dump and self.dump.is_doubt_settled(entry.frame_set_id)):
            return False
        return any(each.object_id == entry.frame_set_id for each in StoredObjects(self.source, first.run_id).versions)

    def _collect_knowledge(self, directory: RunDirectory) -> list[RunKnowledge]:
        manifest = directory.read_manifest()
        knowledge = [RunKnowledge.from_manifest(manifest)] if manifest else []
        if directory.descriptor.run_id in self.catalog.deleted_run_ids:
            knowledge.append(RunKnowledge(pause_reason=DELETED_REASON))
        return [self.dump.describe_run(directory.descriptor.run_id), *knowledge] if self.dump else knowledge

    def _export_objects(self, directory: RunDirectory) -> None:
        if is_unnamed(directory.descriptor):
            return
        run_id = directory.descriptor.run_id
        objects = ObjectExporter(self.source, run_id, [directory.path, self.root])
        objects.add_attachments(directory)
        if self.dump:
            objects.add_results(directory, self.dump.iter_results(run_id, objects.read_object))
        descriptors = {version for version in objects.stored.versions if version.is_descriptor}
        self.report.unassigned_object_count += objects.keep_unassigned(list_directory_objects(directory) | descriptors)

    def _update_calibration(self, directory: RunDirectory) -> list[str]:
        """Add the calibration that the run names as its `calibration_run`. Return its file name if it is lost."""
        return [] if update_shared_calibration(directory, self._iter_calibrations) else [CALIBRATION_ATTACHMENT]

    def _iter_calibrations(self, run_name: str) -> Iterator[bytes]:
        """An attachment that was released is only in the directory that the archive has for its run."""
        for entry in self.catalog.frame_sets:
            for descriptor in (each for each in entry.descriptors if each.name == run_name):
                pointers, names = descriptor.to_run_info().attachments, list_calibration_parts(descriptor.attachments)
                objects = ObjectExporter(self.source, descriptor.run_id, [self.root])
                parts = directory.read_attachments() if (directory := entry.find_directory(descriptor)) else {}
                yield b"".join(parts.get(name) or objects.read_object(pointers[name]) or b"" for name in names)

    def _write_frames(
        self,
        directory: RunDirectory,
        wedges: WedgeCopies,
        found: FoundFrames,
        frame_count: int | None,
        dump: DumpReader | None,
    ) -> WedgeCopies:
        """Add to `found`, except to its `frames` and `stub_frames`. Return the copies of the deferred versions."""
        source, frame_set_id, deferred = self.source, directory.descriptor.frame_set_id, []
        parts = ObjectExporter(source, frame_set_id, [self.root])

        def iter_tasks() -> Iterator[WriteTask]:
            location = Location.create(directory)
            for wedge_index, copies in wedges:
                frames = get_numbers(copies)
                rows = dump.list_saved_rows(frame_set_id, frames, parts.read_object) if dump else []
                version_lists = frames & found.confirmed_frames, frames & found.conflicting_frames
                yield WriteTask(location, wedge_index, copies, rows, *version_lists, frame_count, source.failed_indexes)

        for outcome in self.pool.map_tasks(WedgeProcessor.write_wedge, iter_tasks()):
            source.problems |= outcome.problems
            source.failed_indexes |= outcome.failed_indexes
            found.written_bytes += outcome.written_bytes
            found.unreadable_frames |= outcome.unreadable_frames
            found.confirmed_frames |= outcome.confirmed_frames
            if outcome.summary:
                directory.wedges.add_summary(outcome.wedge_index, outcome.summary)
            if len(outcome.deferred_copies):
                found.conflicting_frames |= get_numbers(outcome.deferred_copies)
                deferred.append((outcome.wedge_index, outcome.deferred_copies))
        return deferred

    def _export_versions(self, entry: FrameSetEntry, run_directory: RunDirectory, deferred: WedgeCopies) -> None:
        for version_number in itertools.count(1):
            if not deferred:
                return
            descriptor = _describe_version_run(run_directory.descriptor, version_number)
            descriptor = replace(descriptor, wedge_size=run_directory.wedges.wedge_size)
            directory = self._claim_directory(entry, descriptor)
            for name, payload in run_directory.read_attachments().items():
                directory.add_attachment(name, payload)
            deferred = self._write_frames(directory, deferred, found := FoundFrames(), None, None)
            found.conflicting_frames = BitMap()
            every_frame = {NO_VERSION_REASON: BitMap(range(MAX_FRAME_COUNT))}
            knowledge = [RunKnowledge(gap_reasons=every_frame, gap_exclusions=every_frame)]
            self._finish_directory(directory, knowledge, knowledge, found, ExportedChunks())

    def _finish_directory(
        self,
        directory: RunDirectory,
        own: list[RunKnowledge],
        shared: list[RunKnowledge],
        found: FoundFrames,
        chunks: ExportedChunks,
    ) -> None:
        """Write the manifest and the derived files, and add the run to the report."""
        descriptor, history = directory.descriptor, LinkHistory()
        lost_attachments = sorted(descriptor.attachments.keys() - directory.read_attachments().keys())
        lost_attachments += self._update_calibration(directory)
        found.frames, found.stub_frames = _scan_frames(directory, history)
        found.frames -= _find_damaged_frames(
            directory, found.frames & unite_frames(each.lost_frames for each in shared)
        )
        found.result_wedges = BitMap(entry.wedge_index for entry, _ in directory.open_results().iter_results())
        found.has_unlisted_records = self.source.has_unlisted_records
        chunk_count = len(directory.read_metadata_chunks())

        def merge_manifest(old: Manifest) -> Manifest:
            """`old` has what an archiver or a backup may have added since the start of this run's export."""
            latest = RunKnowledge.from_manifest(old)
            new = chunks.update_manifest(create_manifest(descriptor, [*own, latest], [*shared, latest], found))
            return replace(new, metadata_chunk_count=max(chunk_count, old.metadata_chunk_count))

        manifest = directory.update_manifest(merge_manifest)
        derived = directory.regenerate_derived_files(history)
        exported_frames = derived.frames - derived.corrupt_frames
        self.report.runs.append(
            RunExport(
                name=descriptor.name,
                registry_id=self.source.registry_id,
                directory=bytes(directory.path).decode(errors="replace"),
                creation_time=descriptor.creation_time,
                frame_count=manifest.frame_count,
                is_frame_count_uncertain=manifest.is_frame_count_uncertain,
                exported_frame_count=len(exported_frames),
                written_bytes=found.written_bytes,
                result_count=len(found.result_wedges),
                gaps=derived.master.gaps,
                excluded_frames=manifest.excluded_frames,
                conflicting_frames=list_intervals(found.conflicting_frames),
                unconfirmed_frames=list_intervals(
                    exported_frames - get_interval_numbers(manifest.confirmed_frames or ())
                ),
                lost_attachments=lost_attachments,
                lost_wedges=list_intervals(get_interval_numbers(manifest.accepted_wedges) - found.result_wedges),
                lost_metadata_frames=manifest.lost_metadata_frames or [],
                is_unnamed=is_unnamed(descriptor),
                is_deleted=descriptor.run_id in self.catalog.deleted_run_ids,
                pause_reason=manifest.pause_reason,
            )
        )
