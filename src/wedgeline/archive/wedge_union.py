"""What the record files of one wedge hold together, as read back from the disk."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from pyroaring import BitMap

from wedgeline.archive.write_once import FileVersion, get_file_version
from wedgeline.audit.export_audit import read_back_file
from wedgeline.client.archive_reader import restore_lost_rows
from wedgeline.formats.frame_metadata import MetadataTable
from wedgeline.formats.nxmx import Channel
from wedgeline.formats.wedge_file import FrameStub, WedgeContents, read_stubs
from wedgeline.protocol.records import Row


def get_frame_numbers(rows: Iterable[Row]) -> BitMap:
    return BitMap(row[0] for row in rows)


@dataclass(frozen=True)
class WedgeSummary:
    """The input of the derived files. It comes from the index of a record file, so a listed frame may be corrupt."""

    path: Path
    file_version: FileVersion
    frame_numbers: range
    channels: list[Channel]
    frames: BitMap
    image_frames: BitMap
    stub_frames: BitMap
    metadata: MetadataTable
    rows_checksum: int
    root_path: str  # Other files link to `entry` through this group.

    @classmethod
    def create(cls, path: Path, file_version: FileVersion, contents: WedgeContents) -> "WedgeSummary":
        return cls(
            path,
            file_version,
            range(contents.first_frame, contents.first_frame + contents.frame_count),
            contents.channels,
            BitMap(contents.index["number"].tolist()),
            BitMap(contents.image_frame_numbers),
            BitMap(contents.stubs),
            contents.metadata,
            contents.compute_rows_checksum(),
            contents.origin.group_path if contents.origin else "/",
        )


@dataclass(frozen=True)
class RecordFile:
    path: Path
    file_version: FileVersion
    rows: frozenset[Row]  # These are the rows of the frames whose bytes match their checksums.
    stubs: list[FrameStub]
    # The contents are None if the metadata is damaged. The number of a frame can then be wrong too.
    contents: WedgeContents | None

    @classmethod
    def read(cls, path: Path) -> "RecordFile":
        # The version is read first, so that a concurrent write makes it out of date.
        file_version = get_file_version(path)
        rows, contents = read_back_file(path)
        stubs = list(contents.stubs.values()) if contents else read_stubs(path)
        return cls(path, file_version, frozenset(rows), stubs, contents)

    def holds_records(self, rows: Iterable[Row], stubs: Iterable[FrameStub]) -> bool:
        """Return whether the file has each of `rows` intact, and each of `stubs` as a stub or as a whole frame."""
        stub_rows = {stub.row for stub in stubs} - {stub.row for stub in self.stubs}
        return self.rows.issuperset(rows) and self.rows.issuperset(stub_rows)

    def supersedes(self, other: "RecordFile", frame_numbers: range) -> bool:
        """Return whether `other` may be removed, because this file has all that `other` may hold.

        That includes the frames which `other` lists but which cannot be read: the error can be transient, or a person
        may be able to repair the file. A file whose index is damaged may hold any frame of `frame_numbers`.
        """
        if other.contents:
            return self.holds_records(other.contents.rows, other.stubs)
        return len(self.rows) >= len(frame_numbers) and self.holds_records(other.rows, other.stubs)


@dataclass(frozen=True)
class Wedge:
    # The files of the data directory come first, newest first, and then the file at the primary path.
    files: list[RecordFile]
    rows: frozenset[Row]
    stubs: list[FrameStub]  # These are the stubs of the frames that are not in `rows`.

    @classmethod
    def create(cls, files: list[RecordFile], saved_rows: Sequence[Row] = ()) -> "Wedge":
        """Return the union of `files`, with one version of each frame.

        `saved_rows` are the registry's checksums. They decide between two versions, and otherwise the newer file does.
        Only they can confirm the frames of a file whose metadata is damaged.
        """
        listed_rows = [row for file in reversed(files) if file.contents for row in _list_rows(file)]
        saved_rows = restore_lost_rows(saved_rows, [*(row for file in files for row in _list_rows(file)), *listed_rows])
        valid_rows = set({row[0]: row for row in (*listed_rows, *saved_rows)}.values())
        rows = frozenset(row for file in files for row in file.rows & valid_rows)
        stubs = {stub.number: stub for file in files for stub in file.stubs if stub.row in valid_rows}
        return cls(files, rows, [stub for _, stub in sorted(stubs.items()) if stub.row not in rows])

    @property
    def frames(self) -> BitMap:
        return get_frame_numbers(self.rows)

    @property
    def stub_frames(self) -> BitMap:
        return BitMap(stub.number for stub in self.stubs)


def _list_rows(file: RecordFile) -> list[Row]:
    return [*(stub.row for stub in file.stubs), *file.rows]
