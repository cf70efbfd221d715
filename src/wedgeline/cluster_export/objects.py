"""Exports the objects of one collection: attachments, results, and those whose meaning is unknown.

Only the registry knew which objects of a run are accepted results, and only a descriptor names the attachments. Every
other object is *unassigned*: an accepted or a refused result, a packed part, or an attachment of a run that has no
descriptor. It is written to a write-once tar file, so that a purge loses nothing and a later dump can still assign it.
"""

import glob
import heapq
import io
import itertools
import tarfile
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.write_once import create_unique_name, publish_once
from wedgeline.cluster_export.source import RecordSource, list_rows
from wedgeline.errors import StorageError
from wedgeline.formats.result_batch import create_entry
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.records import DESCRIPTOR_ORIGIN, ID_COUNTER_BITS, ObjectPointer, compute_checksum
from wedgeline.protocol.tables import RecordArray
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file


class ObjectVersion(NamedTuple):
    object_id: int
    size: int
    checksum: int

    @classmethod
    def from_pointer(cls, pointer: ObjectPointer) -> "ObjectVersion":
        return cls(pointer.object_id, *pointer.row[1:])

    @classmethod
    def from_payload(cls, object_id: int, payload: bytes) -> "ObjectVersion":
        return cls(object_id, len(payload), compute_checksum(payload))

    @property
    def is_descriptor(self) -> bool:
        return self.object_id >> ID_COUNTER_BITS == DESCRIPTOR_ORIGIN


def list_object_versions(copies: RecordArray) -> list[ObjectVersion]:
    return [
        ObjectVersion(origin << ID_COUNTER_BITS | number, size, checksum)
        for origin, (number, size, checksum) in zip(copies["origin"].tolist(), list_rows(copies), strict=True)
    ]


class StoredObjects:
    """The objects of one collection on the receivers."""

    def __init__(self, source: RecordSource, collection_id: int) -> None:
        self._source = source
        self._collection_id = collection_id
        self.copies = source.list_object_copies(collection_id)
        self.versions: dict[ObjectVersion, list[int]] = {}  # Each version maps to the indexes of its copies.
        for index, version in enumerate(list_object_versions(self.copies)):
            self.versions.setdefault(version, []).append(index)

    def select_copies(self, versions: Iterable[ObjectVersion]) -> RecordArray:
        return self.copies.take([index for version in versions for index in self.versions[version]])

    def iter_intact(self, versions: Iterable[ObjectVersion]) -> Iterator[tuple[ObjectVersion, bytes]]:
        """Yield those of `versions` that have an intact copy, in the given order, with their payloads."""
        stored = [version for version in versions if version in self.versions]
        choices = [self.versions[version] for version in stored]
        for version, payload in zip(
            stored, self._source.iter_payloads(self._collection_id, self.copies, choices), strict=True
        ):
            if payload is not None:
                yield version, payload


class UnassignedFiles:
    """The tar files of one collection in `directories`. A member's name is its object id in hexadecimal."""

    def __init__(self, directories: Sequence[Path], registry_id: str, collection_id: int) -> None:
        """A further file goes to the first of `directories`."""
        self._stem = directories[0] / f"unassigned-{registry_id}-{collection_id:x}"
        pattern = f"{glob.escape(self._stem.name)}-*.tar"
        self._paths = [path for directory in directories for path in sorted(directory.glob(pattern))]

    def iter_objects(self) -> Iterator[tuple[ObjectVersion, bytes]]:
        """Yield what the disk has. A damaged member is another version, which matches no object."""
        for path in self._paths:
            with name_path_in_errors("read", path):
                yield from _iter_members(path)

    def list_versions(self) -> set[ObjectVersion]:
        return {version for version, _ in self.iter_objects()}

    def add_objects(self, objects: Iterator[tuple[ObjectVersion, bytes]]) -> set[ObjectVersion]:
        """Publish one file with `objects`, unless there are none. Return the versions that were read back from it."""
        path = self._stem.with_name(f"{self._stem.name}-{create_unique_name('.tar')}")

        def publish_file(staging: Staging) -> set[ObjectVersion]:
            versions, temporary_path = set(), staging.get_temporary_path(path)
            with tarfile.open(temporary_path, "x") as file:
                for version, payload in objects:
                    member = tarfile.TarInfo(f"{version.object_id:x}")
                    member.size = len(payload)
                    file.addfile(member, io.BytesIO(payload))
                    versions.add(version)
            if versions != {version for version, _ in _iter_members(temporary_path)}:
                raise StorageError(f"{path} differs from what was written to it; check the file system")
            if versions:
                publish_once(temporary_path, path)
                self._paths.append(path)
            return versions

        return update_file(self._stem, publish_file)


def _iter_members(path: Path) -> Iterator[tuple[ObjectVersion, bytes]]:
    evict_file(path)
    try:
        with tarfile.open(path, "r:") as file:
            for member in file:
                if member.isfile() and (stream := file.extractfile(member)):
                    payload = stream.read()
                    yield ObjectVersion.from_payload(int(member.name, 16), payload), payload
    except (tarfile.TarError, ValueError):
        return  # The members after the damage count as absent.


def list_directory_objects(directory: RunDirectory) -> set[ObjectVersion]:
    """Return the attachments and the results of which the disk has an intact copy."""
    entries, attachments = directory.descriptor.attachments, directory.read_attachments()
    versions = {ObjectVersion.from_payload(entries[name].object_id, payload) for name, payload in attachments.items()}
    results = directory.open_results().iter_results()
    return versions | {ObjectVersion.from_payload(entry.token, payload) for entry, payload in results}


class ObjectExporter:
    """Reads the objects of one collection from the receivers or, after a purge, from its tar files in `directories`."""

    def __init__(self, source: RecordSource, collection_id: int, directories: Sequence[Path]) -> None:
        self._source = source
        self._collection_id = collection_id
        self._files = UnassignedFiles(directories, source.registry_id, collection_id)

    @cached_property
    def stored(self) -> StoredObjects:
        return StoredObjects(self._source, self._collection_id)

    def _iter_intact(self, versions: Iterable[ObjectVersion]) -> Iterator[tuple[ObjectVersion, bytes]]:
        absent_versions = dict.fromkeys(versions)
        for objects in (self.stored.iter_intact(list(absent_versions)), self._files.iter_objects()):
            for version, payload in objects if absent_versions else ():
                if version in absent_versions:
                    del absent_versions[version]
                    yield version, payload

    def iter_objects(self) -> Iterator[tuple[ObjectVersion, bytes]]:
        """Yield each intact object of the receivers, and then of the tar files."""
        return itertools.chain(self.stored.iter_intact(sorted(self.stored.versions)), self._files.iter_objects())

    def read_object(self, pointer: ObjectPointer) -> bytes | None:
        return next((payload for _, payload in self._iter_intact([ObjectVersion.from_pointer(pointer)])), None)

    def add_attachments(self, directory: RunDirectory) -> None:
        pointers = directory.descriptor.to_run_info().attachments
        for name in sorted(pointers.keys() - directory.read_attachments().keys()):
            if (payload := self.read_object(pointers[name])) is not None:
                directory.add_attachment(name, payload)

    def add_results(self, directory: RunDirectory, results: Iterable[AcceptedResult]) -> None:
        batches = directory.open_results()
        absent = {
            ObjectVersion.from_pointer(each.pointer): each for each in results if batches.read_result(each) is None
        }
        if absent:
            inline = ((key, each.payload) for key, each in absent.items() if each.payload is not None)
            stored = self._iter_intact(key for key, each in absent.items() if each.payload is None)
            payloads = heapq.merge(inline, stored, key=lambda item: absent[item[0]].cursor)
            directory.add_results((create_entry(absent[key]), payload) for key, payload in payloads)

    def keep_unassigned(self, assigned: set[ObjectVersion]) -> int:
        """Write every other stored object to a tar file, unless one has it. Return the number of those objects."""
        unassigned = self.stored.versions.keys() - assigned
        if absent := unassigned and unassigned - self._files.list_versions():
            absent -= self._files.add_objects(self.stored.iter_intact(sorted(absent)))
        return len(unassigned - absent)
