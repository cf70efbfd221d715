"""The directory of one run in the archive or in an export. Nothing here needs a registry.

Rules:
- Frames, results, added metadata, attachments and manifests are in record files, which are never changed.
- The listing says which record files exist, and the newest manifest says what they cannot.
- A manifest claims the run's file names. A directory whose names belong to another run is never written to.
- The link files, the master file, `RUN_run.json` and the joined results are derived from the record files. They are
  never evidence that a record is safe, and `regenerate_derived_files` repairs whatever a backup has done to them.
"""

import contextlib
import dataclasses
import os
import secrets
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
from pyroaring import BitMap

from wedgeline.archive.joined_results import update_joined_results
from wedgeline.archive.master_writer import MasterContents, MasterWriter
from wedgeline.archive.wedge_store import LinkHistory, WedgeStore, WedgeUpdate
from wedgeline.archive.wedge_union import RecordFile, Wedge, WedgeSummary, get_frame_numbers
from wedgeline.archive.write_once import (
    create_subdirectory,
    create_unique_name,
    get_file_version,
    publish_once,
    remove_unpublished_files,
    write_staged_file,
)
from wedgeline.audit.export_audit import read_attachment, read_back_file
from wedgeline.errors import InvalidRequestError, PreconditionError, StorageError
from wedgeline.formats.added_metadata_files import encode_chunk_file, read_added_metadata, read_chunk_payloads
from wedgeline.formats.export_layout import (
    BATCH_SUFFIX,
    CHUNK_FILE_SUFFIX,
    MANIFEST_SUFFIX,
    MARKER_NAME,
    NAMES_DIRECTORY_NAME,
    ExportLayout,
    list_run_names,
)
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest, iter_manifests, read_manifest, select_manifest
from wedgeline.formats.metadata_csv import format_csv
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.read_errors import has_content, read_unless_damaged
from wedgeline.formats.result_batch import ResultBatches, write_batch
from wedgeline.formats.result_file import ExportedResult
from wedgeline.formats.run_descriptor import RunDescriptor, encode_descriptor
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import FileOrigin, FrameStub, read_contents
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers
from wedgeline.protocol.records import ObjectPointer
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file
from wedgeline.storage.files import sync_directory


@dataclass(frozen=True)
class DerivedFiles:
    """The frames that the derived files show."""

    master: MasterContents
    # `frames` and `stub_frames` come from the indexes of the current wedge files, which were not read in full.
    frames: BitMap
    stub_frames: BitMap
    corrupt_frames: BitMap  # This is the subset of `frames` that the master file masks.
    has_all_objects: bool  # The joined results and the table of added metadata have all that the manifest lists.


class RunDirectory:
    def __init__(
        self,
        path: Path,
        descriptor: RunDescriptor,
        data_name: str | None = None,
        file_wedge_size: int | None = None,
        run_name: str | None = None,
        has_registry: bool = False,
    ) -> None:
        """The wedge files have the name and the size of the original run, and the others the run's name, by default.

        With `has_registry`, the caller can write the manifest again, so an unreadable one counts as damaged.
        """
        self._has_registry = has_registry
        descriptor.validate_names()
        self.descriptor = descriptor
        self._info = info = descriptor.to_run_info()
        self.layout = ExportLayout(path, run_name or descriptor.name, data_name or info.file_run_name)
        origin = FileOrigin(descriptor.registry_id, descriptor.frame_set_id) if descriptor.registry_id else None
        self._store = WedgeStore(self.layout, origin, file_wedge_size or info.file_wedge_size, None, None)
        # This is the path of the last manifest that was found to describe this run.
        self._manifest_path: Path | None = None

    @classmethod
    def open(cls, path: Path, run_name: str) -> Self:
        """Return the directory of the run whose files are named after `run_name`, as its manifest describes it."""
        layout = ExportLayout(path, run_name)
        with name_path_in_errors("read", path):
            layout.require_migrated()
            if (manifest := read_manifest(layout)) is None:
                raise StorageError(f"{layout.manifest_directory} has no intact manifest; restore one from a backup")
        return cls(path, manifest.descriptor, manifest.data_name, manifest.file_wedge_size, run_name)

    @property
    def path(self) -> Path:
        return self.layout.path

    @property
    def wedges(self) -> WedgeStore:
        """The store of the wedge files. They embed the start message once that attachment is in the directory."""
        if self._store.start is None and START_ATTACHMENT in self._info.attachments:
            self._read_attachment(START_ATTACHMENT)
        return self._store

    # The claim

    def is_claimed(self) -> bool:
        """Return whether the directory has a manifest of this run."""
        return bool(self._manifest_path and self._manifest_path.exists()) or self.read_manifest() is not None

    def has_foreign_files(self, is_recorded: bool = False) -> bool:
        """Return whether the run's names belong to files that it did not write, which can be the last copy of others.

        A directory that has lost its manifests stays the run's if `RUN_run.json` or the wedge files show that. Wedge
        files can do so only for an original run, because a deleted run over the same frames can have had the name of a
        reprocessed one. `is_recorded` says that a registry has the directory for the run, which settles that.
        """
        layout = self.layout
        if not os.path.lexists(self.path):  # This comes first, because another slot can create the directory meanwhile.
            return False
        if not self.path.is_dir():
            return True
        if self.is_claimed():
            return False
        own_layout = ExportLayout(self.path, layout.run_name)
        paths = (layout.description_path, layout.master_path, layout.attachment_directory, layout.batch_directory)
        if not (any(map(os.path.lexists, paths)) or own_layout.list_wedge_indexes() or layout.list_manifest_paths()):
            return False
        for _, manifest in iter_manifests(layout, self._has_registry):  # Another writer may have just claimed it.
            return not manifest.describes_run(self.descriptor)
        identity = layout.read_identity()
        if identity and identity.creation_time == self.descriptor.creation_time:
            return False
        if identity and identity.run_id != self.descriptor.run_id:
            return True
        if (origin := read_origin(layout)) is None:
            return not is_recorded or identity is not None
        return origin != self._store.origin or not (is_recorded or self.descriptor.original_run is None)

    def claim(self, is_recorded: bool = False) -> None:
        """Create the directory and its first manifest, unless it has one. The parent directory must exist."""

        def write_first_manifest(_: Staging) -> None:
            if self.has_foreign_files(is_recorded):
                raise PreconditionError(
                    f"{self.path} has files named {self.layout.run_name}_* that are not an export of this run; "
                    "choose another directory"
                )
            if not self.is_claimed():
                self.layout.require_migrated()
                self.write_manifest(Manifest(descriptor=self.descriptor), generation=0)

        with name_path_in_errors("write to", self.path):
            if not self.is_claimed():
                self.path.mkdir(exist_ok=True)
                update_file(self.layout.description_path, write_first_manifest)
            self._update_description()
            self._reserve_name()
            sync_ancestors(self.path)

    def validate_data_name(self) -> None:
        """Refuse an export whose wedge files would have the names that files or results use for other frames."""
        data_name, origin = self.layout.data_name, self._store.origin
        with name_path_in_errors("read", self.path):
            manifests = filter(
                None, (read_manifest(ExportLayout(self.path, name)) for name in list_run_names(self.path))
            )
            others = [each.descriptor for each in manifests if each.data_name == data_name]
            is_taken = any(each.registry_id and (each.registry_id, each.frame_set_id) != origin for each in others)
            if not self.layout.has_own_wedge_files and all(each.name != data_name for each in others):
                ExportLayout(self.path, data_name or self.layout.run_name).require_migrated()
                is_taken |= read_origin(self.layout) not in (None, origin)
        if is_taken:
            raise PreconditionError(
                f"in {self.path}, the names {data_name}_data_*.h5 belong to other frames; choose another directory"
            )

    def _reserve_name(self) -> None:
        """Record outside the directory that this run has had its name in the archive. See `choose_run_directory`."""
        archive_path, name = self.path.parent, self.layout.run_name
        path = archive_path / NAMES_DIRECTORY_NAME / name

        def publish_name(staging: Staging) -> None:
            with contextlib.suppress(FileExistsError):
                publish_once(write_staged_file(path, _encode_name_owner(self.descriptor), staging), path)

        if self.path.name == name and (archive_path / MARKER_NAME).exists() and not path.exists():
            create_subdirectory(archive_path, path.parent)
            with contextlib.suppress(PermissionError):  # Another account can have created the directory.
                shutil.copymode(archive_path, path.parent)
            update_file(path, publish_name)

    def _update_description(self) -> None:
        path, payload = self.layout.description_path, encode_descriptor(self.descriptor)

        def write_description(staging: Staging) -> None:
            write_staged_file(path, payload, staging)
            staging.publish_file(path)

        if not has_content(path, payload):
            update_file(path, write_description)

    # Manifests

    def _iter_manifests(self) -> Iterator[tuple[Path, Manifest]]:
        return (
            pair for pair in iter_manifests(self.layout, self._has_registry) if pair[1].describes_run(self.descriptor)
        )

    def read_manifest(self) -> Manifest | None:
        """Return the intact manifest of this run that counts, as `select_manifest` chooses it."""
        with name_path_in_errors("read", self.layout.manifest_directory):
            manifests = dict(self._iter_manifests())
        self._manifest_path, manifest = next(iter(manifests), None), select_manifest(list(manifests.values()))
        return manifest

    def write_manifest(
        self, manifest: Manifest, generation: int | None = None, validate_lease: Callable[[], None] | None = None
    ) -> None:
        """Publish `manifest`, and remove the earlier ones. The default `generation` exceeds every existing one.

        `validate_lease` is called once every other writer is fenced, so a writer whose lease has ended publishes
        nothing. A valid lease shows that the registry runs, so only such a writer removes a recovered manifest.
        """

        def publish_manifest(staging: Staging) -> None:
            old_manifests = dict(self._iter_manifests())
            next_generation = max((old.generation + 1 for old in old_manifests.values()), default=1)
            new = msgspec.structs.replace(manifest, generation=next_generation if generation is None else generation)
            if validate_lease:
                validate_lease()
            replaced_paths = [
                path
                for path, old in old_manifests.items()
                if (validate_lease if old.is_recovered else old.generation <= new.generation)
            ]
            self._publish_manifest(new, replaced_paths, staging)

        update_file(self.layout.manifest_directory, publish_manifest)

    def update_manifest(self, update: Callable[[Manifest], Manifest]) -> Manifest:
        """Replace the manifests with `update` of the one that counts, and return that. This needs no registry.

        The read and the write are one fenced step, so nothing that another writer has published is lost.
        """

        def publish_manifest(staging: Staging) -> Manifest:
            old_manifests = dict(self._iter_manifests())
            if (old := select_manifest(list(old_manifests.values()))) is None:
                raise StorageError(
                    f"{self.layout.manifest_directory} has no intact manifest of run {self.descriptor.name}"
                )
            new = self._locate_manifest(msgspec.structs.replace(update(old), generation=old.generation))
            if new != old or len(old_manifests) > 1:
                new = msgspec.structs.replace(new, generation=new.successor_generation)
                self._publish_manifest(new, old_manifests, staging)
            return new

        return update_file(self.layout.manifest_directory, publish_manifest)

    def _locate_manifest(self, manifest: Manifest) -> Manifest:
        return msgspec.structs.replace(
            manifest, data_name=self.layout.data_name, file_wedge_size=self._store.wedge_size
        )

    def _publish_manifest(self, manifest: Manifest, replaced_paths: Iterable[Path], staging: Staging) -> None:
        path = self.layout.manifest_directory / f"{manifest.generation:020d}-{secrets.token_hex(4)}{MANIFEST_SUFFIX}"
        create_subdirectory(self.path, path.parent)
        publish_once(write_staged_file(path, encode_with_checksum(self._locate_manifest(manifest)), staging), path)
        for old_path in replaced_paths:
            staging.remove_file(old_path)
        for old_path in self.layout.list_manifest_paths() if self._has_registry and manifest.generation else ():
            is_earlier = old_path != path and old_path.name.partition("-")[0] <= path.name.partition("-")[0]
            if is_earlier and read_unless_damaged(old_path.read_bytes) is None:  # It would fail every reader.
                staging.remove_file(old_path)

    # Attachments

    def read_attachments(self) -> dict[str, bytes]:
        """Return the attachments of which the disk has an intact copy."""
        return {name: data for name in self._info.attachments if (data := self._read_attachment(name)) is not None}

    def _read_attachment(self, name: str) -> bytes | None:
        with name_path_in_errors("read", self.layout.attachment_directory):
            payload = read_attachment(self.layout.attachment_directory / name, self._info.attachments[name])
        if payload is not None:
            self._keep_start_message(name, payload)
        return payload

    def _keep_start_message(self, name: str, payload: bytes) -> None:
        """Once the start message is known to be in the directory, no later read error keeps it out of a file."""
        if name == START_ATTACHMENT and self._store.start is None:
            self._store.start = load_start_message({name: payload}, self._info.metadata_json)
            self._store.record_start = self._store.record_start or self._store.start

    def add_attachment(self, name: str, payload: bytes) -> None:
        """A name only ever gets the bytes that the descriptor has for it, so a damaged file is simply removed."""
        path, pointer = self.layout.attachment_directory / name, self._info.attachments[name]
        if ObjectPointer.create(pointer.collection_id, pointer.object_id, payload) != pointer:
            raise InvalidRequestError(f"attachment {name} of run {self.descriptor.name} does not match its checksum")

        def publish_attachment(staging: Staging) -> None:
            if read_attachment(path, pointer) is None:
                temporary_path = write_staged_file(path, payload, staging)
                staging.remove_file(path)
                publish_once(temporary_path, path)

        with name_path_in_errors("write to", self.path):
            create_subdirectory(self.path, path.parent)
        update_file(path, publish_attachment)
        self._keep_start_message(name, payload)

    # Added metadata

    def read_metadata_chunks(self) -> dict[int, bytes]:
        """Return the chunks of which the disk has an intact copy, by object id."""
        with name_path_in_errors("read", self.layout.added_metadata_directory):
            for path in self.layout.list_added_metadata_paths():
                evict_file(path)
            return read_chunk_payloads(self.layout, self.descriptor.creation_time)

    def add_metadata_chunks(self, payloads: dict[int, bytes]) -> None:
        """Publish the chunks in `payloads` as one file, unless there are none."""
        directory = self.layout.added_metadata_directory

        def publish_file(staging: Staging) -> None:
            path = directory / create_unique_name(CHUNK_FILE_SUFFIX)
            data = encode_chunk_file(self.descriptor.creation_time, payloads)
            publish_once(write_staged_file(path, data, staging), path)

        if payloads:
            with name_path_in_errors("write to", self.path):
                create_subdirectory(self.path, directory)
            update_file(directory, publish_file)

    def _update_metadata_table(self, manifest: Manifest, validate_lease: Callable[[], None]) -> bool:
        """Derive `RUN_frame_metadata.csv`. If record files are damaged, leave it as it is, and return False."""
        path = self.layout.added_metadata_path

        def write_table(staging: Staging) -> None:
            write_staged_file(path, payload, staging)
            validate_lease()
            staging.publish_file(path)

        try:
            metadata = read_added_metadata(self.layout, manifest)
        except StorageError:
            return False
        payload = format_csv(metadata)
        if (metadata.keys or manifest.masked_chunk_ids) and not has_content(path, payload):
            update_file(path, write_table)
        return True

    # Frames

    def read_wedge(self, wedge_index: int) -> Wedge:
        """Return the union of the wedge's record files, each read in full from the disk."""
        return Wedge.create(self.wedges.read_files(wedge_index))

    def iter_frames(self, wedge_index: int) -> Iterator[tuple[int, bytes]]:
        """Yield the number and the payload of each intact frame of the wedge, in ascending order."""
        return self.wedges.iter_frames(self.read_wedge(wedge_index))

    def add_frames(
        self,
        wedge_index: int,
        iter_frames: Callable[[], Iterable[tuple[int, bytes]]],
        stubs: Sequence[FrameStub] = (),
        frame_count: int | None = None,
        is_first_file: bool = True,
        ignores_primary_file: bool = False,
        history: LinkHistory | None = None,
    ) -> Wedge:
        """Add the frames and stubs that the wedge lacks, and return what the disk then has.

        `iter_frames` returns numbers and payloads in ascending order, and may be called several times. `frame_count` is
        the run's final count, if it has one. Without a `history`, pass `is_first_file=False` if a backup may have a
        file at the wedge's primary path that the directory has lost. With `ignores_primary_file`, a file of an earlier
        format stays at that path, and is not read.
        """
        store = dataclasses.replace(self.wedges, ignores_primary_file=ignores_primary_file)
        frame_numbers = store.get_frame_numbers(wedge_index, frame_count)

        def plan_update(files: list[RecordFile]) -> WedgeUpdate:
            wedge = Wedge.create(files)
            frames, described_frames = wedge.frames, wedge.frames | wedge.stub_frames
            new_frames = (frame for frame in iter_frames() if frame[0] not in frames)
            return WedgeUpdate(wedge, new_frames, [stub for stub in stubs if stub.number not in described_frames])

        if ignores_primary_file or not (is_first_file or self.layout.get_wedge_path(wedge_index).exists()):
            history = LinkHistory(BitMap(frame_numbers))
        return store.update_wedge(wedge_index, frame_numbers, history or LinkHistory(), plan_update).wedge

    def link_wedge_files(
        self, source: ExportLayout, wedge_indexes: Iterable[int] | None = None, history: LinkHistory | None = None
    ) -> None:
        """Share the record files of `source`, a directory over the same frames, for each wedge that has none here.

        With `wedge_indexes`, share those of these wedges that this directory lacks, beside the files that it has.
        """
        with name_path_in_errors("create hard links in", self.path):
            for wedge_index in source.list_wedge_indexes() if wedge_indexes is None else wedge_indexes:
                own_paths = list_record_paths(self.layout, wedge_index)
                for path in () if own_paths and wedge_indexes is None else list_record_paths(source, wedge_index):
                    if not any(_is_same_file(path, own_path) for own_path in own_paths):
                        is_primary = path.parent == source.path
                        self.wedges.add_shared_file(wedge_index, path, is_primary, history or LinkHistory(), own_paths)
                        own_paths = list_record_paths(self.layout, wedge_index)

    # Results

    def open_results(self) -> ResultBatches:
        """Return the union of the batches. Its reads come from the disk, and not from the page cache."""
        with name_path_in_errors("read", self.layout.batch_directory):
            for path in (paths := self.layout.list_batch_paths()):
                evict_file(path)
            return ResultBatches(paths, self.descriptor.creation_time)

    def add_results(self, results: Iterable[tuple[ExportedResult, bytes]]) -> None:
        """Publish `results` as one batch, unless there are none. From then on, the directory has joined results."""
        creation_time, path = self.descriptor.creation_time, self.layout.batch_directory
        batch_path, is_consumed = path / create_unique_name(BATCH_SUFFIX), False

        def publish_batch(staging: Staging) -> None:
            nonlocal is_consumed
            if is_consumed:
                raise StorageError(f"another process is writing results to {path}; repeat the command")
            is_consumed, temporary_path = True, staging.get_temporary_path(batch_path)
            if result_count := write_batch(temporary_path, creation_time, results):
                version = get_file_version(temporary_path)
                evict_file(temporary_path)
                if sum(1 for _ in ResultBatches([temporary_path], creation_time).iter_results()) != result_count:
                    raise StorageError(f"{batch_path} differs from what was written to it; check the file system")
                publish_once(temporary_path, batch_path, version)

        with name_path_in_errors("write to", self.path):
            create_subdirectory(self.path, path)
        update_file(path, publish_batch)

    # Derived files

    def regenerate_derived_files(
        self,
        history: LinkHistory | None = None,
        validate_lease: Callable[[], None] = lambda: None,
        verifies_links: bool = True,
    ) -> DerivedFiles:
        """Replace each derived file that is absent, damaged or out of date. `validate_lease` precedes a replacement."""
        if (manifest := self.read_manifest()) is None:
            raise StorageError(f"{self.layout.manifest_directory} has no intact manifest of run {self.descriptor.name}")
        is_count_final = manifest.is_finished and not manifest.is_frame_count_uncertain
        frame_count, store = manifest.frame_count if is_count_final else None, self.wedges
        history = history or LinkHistory()
        with name_path_in_errors("write to", self.path):
            self._update_description()
            self._reserve_name()
            summaries = {
                index: summary
                for index in self.layout.list_wedge_indexes()
                if (summary := store.scan_wedge(index, frame_count, history, verifies_links))
            }
            history.record_links(each.frame_numbers for each in summaries.values() if each.path.parent != self.path)
            corrupt_frames = _find_corrupt_frames(summaries.values(), get_gap_frames(manifest.lost_frames))
            conflicting_frames = get_interval_numbers(manifest.conflicting_frames)  # The master file masks them too.
            corrupt_frames = corrupt_frames.union(*(each.frames & conflicting_frames for each in summaries.values()))
            writer = MasterWriter(self.layout, store.start, manifest, summaries, corrupt_frames)
            master = writer.describe_contents() if writer.is_master_current() else writer.write_master(validate_lease)
            has_all_objects = self._update_metadata_table(manifest, validate_lease)
            if self.layout.batch_directory.is_dir():
                batches = ResultBatches(self.layout.list_batch_paths(), self.descriptor.creation_time)
                has_all_objects &= update_joined_results(self.layout, manifest, batches, validate_lease)
            for directory in (self.path, self.layout.manifest_directory, self.layout.batch_directory):
                remove_unpublished_files(directory)
            remove_unpublished_files(self.layout.added_metadata_directory)
        return DerivedFiles(master, writer.list_frames(), writer.list_stub_frames(), corrupt_frames, has_all_objects)


def choose_run_directory(
    archive_path: Path,
    descriptor: RunDescriptor,
    run_name: str | None = None,
    is_recorded: bool = False,
    has_registry: bool = False,
) -> RunDirectory:
    """Return `RUN`, or `RUN@ID` if that name belongs to another run. No run has "@" in its name. Creates nothing.

    A name stays with its first run after that run's directory is removed, because a backup of it may be copied back.
    `is_recorded` says that a registry has `RUN` for this run.
    """
    name = run_name or descriptor.name
    unique_path = archive_path / f"{name}@{descriptor.run_id}-{descriptor.creation_time:.0f}"
    named = RunDirectory(archive_path / name, descriptor, run_name=name, has_registry=has_registry)
    with name_path_in_errors("read", named.path):
        is_taken = unique_path.exists() or named.has_foreign_files(is_recorded)
        if is_taken or not (is_recorded or named.is_claimed() or _is_name_free(archive_path, name, descriptor)):
            return RunDirectory(unique_path, descriptor, run_name=name, has_registry=has_registry)
    return named


def _is_name_free(archive_path: Path, name: str, descriptor: RunDescriptor) -> bool:
    """Return whether no other run has ever had the directory `name` in this archive."""
    try:
        return (archive_path / NAMES_DIRECTORY_NAME / name).read_bytes() == _encode_name_owner(descriptor)
    except FileNotFoundError:
        return True


def _encode_name_owner(descriptor: RunDescriptor) -> bytes:
    return b"%r\n" % descriptor.creation_time


def read_origin(layout: ExportLayout) -> FileOrigin | None:
    """Return the origin of the first readable record file of a wedge."""
    paths = (path for index in layout.list_wedge_indexes() for path in list_record_paths(layout, index))
    return next((contents.origin for contents in map(read_contents, paths) if contents), None)


def create_directory(path: Path) -> None:
    with name_path_in_errors("create", path):
        path.mkdir(parents=True, exist_ok=True)
        sync_ancestors(path)


def sync_ancestors(path: Path) -> None:
    for directory in (path, *path.resolve().parents):  # Any of these directories may have been created just now.
        if os.access(directory, os.R_OK | os.W_OK):
            sync_directory(directory)


def _is_same_file(path: Path, other_path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return path.samefile(other_path)
    return False


def _find_corrupt_frames(summaries: Iterable[WedgeSummary], lost_frames: BitMap) -> BitMap:
    """Read the files that list `lost_frames`, so that the master file masks the frames which are corrupt.

    A file that has all of them intact ends the search: a whole run may have been put back. Wedge jobs verify it in
    parallel, and their commits make the master file due again. HDF5 refuses a corrupt image that is not masked.
    """
    corrupt_frames = BitMap()
    for summary in summaries:
        if frames := summary.frames & lost_frames:
            frames -= get_frame_numbers(read_back_file(summary.path)[0])
            if not frames:
                break
            corrupt_frames |= frames
    return corrupt_frames
