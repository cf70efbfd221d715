"""The results of a run as one file, and the index that separates and identifies them."""

import os
from pathlib import Path
from typing import Literal

import msgspec
from pyroaring import BitMap

from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import verify_json_checksum
from wedgeline.formats.part_reader import PartReader
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.records import Payload, compute_checksum, decode_bitmap, decode_optional_bitmap, find_wedges
from wedgeline.protocol.status import Gap

INDEX_SUFFIX = ".index.json"
SUPERSEDED_INFIX = ".superseded-"  # This infix marks the name of a replaced file that may hold other results.
ResultFormat = Literal["raw", "crystfel", "dials"]


class ExportedResult(msgspec.Struct, frozen=True):
    """`offset`, `size` and `checksum` describe the part of the output file that came from this wedge."""

    wedge_index: int
    offset: int
    size: int
    token: int
    worker_id: str
    counters: dict[str, int]
    checksum: str | None = None  # The checksum is None until the entry is part of a file.
    hit_frames: list[int] | None = None
    excluded_frames: list[int] = []
    is_complete: bool = False  # The result accounts for every frame, so the others are no hits.
    # Files from before 0.4.1 lack the next three. The cursor numbers the results of the run in commit order.
    cursor: int | msgspec.UnsetType = msgspec.UNSET
    # This maps a group name to its frames, by the images' own metadata. It is set only if the run has `group_by`.
    groups: dict[str, list[int]] | msgspec.UnsetType = msgspec.UNSET
    # This maps each indexed frame to its number of crystals. It is set only if the run has `group_by`.
    crystal_counts: dict[int, int] | msgspec.UnsetType = msgspec.UNSET
    # These frames are neither hits nor non-hits. The list is set only if there are any.
    unclassified_frames: list[int] | msgspec.UnsetType = msgspec.UNSET


class ResultIndex(msgspec.Struct, kw_only=True):
    """Ranges of wedges are pairs of first and last, inclusive."""

    run_name: str
    creation_time: float
    generation: int | None = None  # The generation is set only in the archive.
    is_finished: bool = False
    is_frame_count_uncertain: bool | msgspec.UnsetType = msgspec.UNSET  # The field is set only if it is True.
    wedge_count: int = 0
    missing_wedges: list[tuple[int, int]] = []  # These wedges have no accepted result.
    lost_wedges: list[tuple[int, int]] = []  # Their accepted result is on no reachable receiver, nor in the file.
    # In the archive, this lists the wedges whose results stay in an earlier archive.
    earlier_wedges: list[tuple[int, int]] = []
    gaps: list[Gap] = []
    excluded_frames: list[Gap] = []  # No result covers them.
    size: int = 0
    chunk_count: int | None = None  # The chunk count is set only for a CrystFEL stream.
    group: str | None = None  # The group is set if the file has only that group's part of each result.
    group_by: list[str] | msgspec.UnsetType = msgspec.UNSET  # `group` is one of the groups of these keys.
    results: list[ExportedResult] = []

    @property
    def format(self) -> ResultFormat:
        return "raw" if self.chunk_count is None else "crystfel"


def find_expected_wedges(processor: str | None, frame_count: int, excluded_frames: BitMap, wedge_size: int) -> BitMap:
    """A run without a processor gets no result, and nor does a wedge whose frames are all excluded."""
    return find_wedges(BitMap(range(frame_count if processor else 0)) - excluded_frames, wedge_size)


def format_checksum(data: Payload) -> str:
    return f"{compute_checksum(data):016x}"


def get_index_path(path: Path) -> Path:
    return Path(f"{path}{INDEX_SUFFIX}")


def get_backup_path(path: Path) -> Path:
    """The result file and its index cannot be replaced in one step, so meanwhile the old ones have this name too."""
    return path.with_name(f".{path.name}.backup")


def get_version_directory(path: Path) -> Path:
    """Return the directory of the write-once copies that the result file `path` has in a run's directory."""
    return path.with_name(f"{path.name}.versions")


def list_result_files(directory: Path) -> list[Path]:
    """Return the readable files in `directory` that have an index, in descending order of their names."""
    names = (path.name.removesuffix(INDEX_SUFFIX) for path in directory.glob(f"?*{INDEX_SUFFIX}"))
    paths = (directory / name for name in sorted(names, reverse=True))
    return [path for path in paths if os.access(path, os.R_OK) and os.access(get_index_path(path), os.R_OK)]


def read_index(path: Path) -> ResultIndex | None:
    """Return the index of the result file `path`, or None if either file is absent or the index is invalid."""
    index_path = get_index_path(path)
    if not (path.is_file() and index_path.is_file()):
        return None
    try:
        return msgspec.json.decode(index_path.read_bytes(), type=ResultIndex)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


class ResultFile:
    """Reads the results of the run that was created at `creation_time`. A file of any other run holds none.

    Nor does a file of another `group`, so the export of one group never counts as a copy of a result.
    """

    def __init__(self, path: Path, creation_time: float, group: str | None = None) -> None:
        self.path = path if get_index_path(path).exists() else get_backup_path(path)
        self._reader = PartReader()
        self._index_path = get_index_path(self.path)
        self.index = index = read_index(self.path)
        parts = index.results if index and index.creation_time == creation_time and index.group == group else []
        self._parts = {(part.wedge_index, part.token): part for part in parts}
        self.wedge_indexes = BitMap(part.wedge_index for part in parts)

    def has_intact_index(self) -> bool:
        """Verify the checksum that covers the lists of the whole run. `read_part` does not depend on it."""
        try:
            return verify_json_checksum(self._index_path.read_bytes()) is ChecksumState.VALID
        except FileNotFoundError:
            return False

    def read_part(self, result: AcceptedResult) -> bytes | None:
        """Return the bytes that came from `result`, or None if they are absent or damaged."""
        pointer = result.pointer
        part = self._parts.get((result.wedge_index, pointer.object_id))
        if not (self.index and part) or (data := self._reader.read_part(self.path, part.offset, part.size)) is None:
            return None
        if self.index.format == "raw" and self.index.group is None:
            return data if pointer.matches_payload(data) else None
        return data if format_checksum(data) == part.checksum else None

    def has_intact_result(self, result: AcceptedResult, frame_count: int | None = None) -> bool:
        """Return whether the file has the bytes of `result`, and an index entry with the registry's values.

        An entry from before the finish can list excluded frames from `frame_count` on, which the registry omits.
        """
        if (data := self.read_part(result)) is None:
            return False
        part = self._parts[result.wedge_index, result.pointer.object_id]
        if (part.worker_id, part.counters) != (result.worker_id, result.counters):
            return False
        if (part.unclassified_frames or []) != list(decode_optional_bitmap(result.unclassified_frames)):
            return False
        excluded_frames = [number for number in part.excluded_frames if frame_count is None or number < frame_count]
        return (part.checksum, part.hit_frames, excluded_frames, part.is_complete) == (
            format_checksum(data),
            None if result.hit_frames is None else list(decode_bitmap(result.hit_frames)),
            list(decode_bitmap(result.excluded_frames)) if result.excluded_frames else [],
            result.is_complete,
        )
