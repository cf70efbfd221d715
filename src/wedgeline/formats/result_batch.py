"""A batch of results in one write-once file: the payloads, then their index as checksummed JSON, then `FOOTER`."""

import contextlib
import os
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

import msgspec
from msgspec import UNSET
from pyroaring import BitMap

from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.part_reader import PartReader
from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.result_file import ExportedResult, format_checksum
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import decode_bitmap, decode_optional_bitmap, find_wedges

MAGIC = b"WDGLRES1"
FOOTER = struct.Struct("<Q8s")  # The size of the index in bytes, and `MAGIC`.


class _BatchIndex(msgspec.Struct, frozen=True):
    creation_time: float  # The creation time of the run distinguishes it from another run of the same name.
    results: list[ExportedResult]


def write_batch(path: Path, creation_time: float, results: Iterable[tuple[ExportedResult, bytes]]) -> int:
    """Return the number of results. The offset, size and checksum of each entry are computed here. Does not sync."""
    entries, offset = [], 0
    with path.open("xb") as file:
        for entry, payload in results:
            checksum = format_checksum(payload)
            entries.append(msgspec.structs.replace(entry, offset=offset, size=len(payload), checksum=checksum))
            offset += file.write(payload)
        index = encode_with_checksum(_BatchIndex(creation_time, entries))
        file.write(index + FOOTER.pack(len(index), MAGIC))
    return len(entries)


def create_entry(result: AcceptedResult) -> ExportedResult:
    """Return the index entry of `result`, without the values that depend on the file."""
    return ExportedResult(
        result.wedge_index,
        0,
        0,
        result.pointer.object_id,
        result.worker_id,
        result.counters,
        None,
        None if result.hit_frames is None else list(decode_bitmap(result.hit_frames)),
        list(decode_bitmap(result.excluded_frames)) if result.excluded_frames else [],
        result.is_complete,
        result.cursor,
        UNSET if result.groups is None else {name: list(decode_bitmap(each)) for name, each in result.groups.items()},
        UNSET if result.crystal_counts is None else dict(sorted(result.crystal_counts.items())),
        list(decode_optional_bitmap(result.unclassified_frames)) or UNSET,
    )


def add_later_exclusions(manifest: Manifest, entries: list[ExportedResult]) -> Iterator[ExportedResult]:
    """Yield `entries` with the exclusions that `manifest` has for their wedges.

    A batch is written once, but a result's exclusions can grow: if a run resumes after its short last wedge has a
    result, the rest of that wedge is excluded. Only the exclusions of `accepted_wedges` are permanent. Those of any
    other wedge can be optional gaps, which may have been filled before its result.
    """
    excluded_frames, wedge_size = get_gap_frames(manifest.excluded_frames), manifest.descriptor.wedge_size
    wedge_indexes = find_wedges(excluded_frames, wedge_size) & get_interval_numbers(manifest.accepted_wedges)
    for entry in entries:
        if entry.wedge_index in wedge_indexes:
            start = entry.wedge_index * wedge_size
            frames = excluded_frames & BitMap(range(start, min(start + wedge_size, MAX_FRAME_COUNT)))
            yield msgspec.structs.replace(entry, excluded_frames=list(frames | BitMap(entry.excluded_frames)))
        else:
            yield entry


def _read_entries(path: Path, creation_time: float) -> list[ExportedResult]:
    """Return no entry for a file that is absent, damaged or of another run."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError), path.open("rb") as file:
        footer_offset = file.seek(max(0, file.seek(0, os.SEEK_END) - FOOTER.size))
        index_size, magic = FOOTER.unpack(file.read(FOOTER.size).ljust(FOOTER.size))
        if magic == MAGIC and index_size <= footer_offset:
            file.seek(footer_offset - index_size)
            if verify_json_checksum(payload := file.read(index_size)) is ChecksumState.VALID:
                index = msgspec.json.decode(payload, type=_BatchIndex)
                return index.results if index.creation_time == creation_time else []
    return []


class ResultBatches:
    """The union of the batches at `paths`, for the run that was created at `creation_time`."""

    def __init__(self, paths: Iterable[Path], creation_time: float) -> None:
        self._reader = PartReader()
        # The copies are keyed by wedge index.
        self._copies: defaultdict[int, list[tuple[Path, ExportedResult]]] = defaultdict(list)
        for path in paths:
            for entry in read_unless_damaged(partial(_read_entries, path, creation_time)) or ():
                self._copies[entry.wedge_index].append((path, entry))

    def _iter_intact_copies(self, wedge_index: int) -> Iterator[tuple[ExportedResult, bytes]]:
        for path, entry in sorted(self._copies.get(wedge_index, ()), key=lambda copy: -copy[1].token):
            try:
                payload = self._reader.read_part(path, entry.offset, entry.size)
            except FileNotFoundError:
                continue
            if payload is not None and format_checksum(payload) == entry.checksum:
                yield entry, payload

    def list_entries(self) -> list[ExportedResult]:
        """Return what `iter_results` yields if no payload is corrupt, without reading one."""
        copies = (self._copies[wedge_index] for wedge_index in sorted(self._copies))
        return [max((entry for _, entry in each), key=lambda entry: entry.token) for each in copies]

    def iter_results(self) -> Iterator[tuple[ExportedResult, bytes]]:
        """Yield one intact result for each wedge that has one, in wedge order."""
        for wedge_index in sorted(self._copies):
            if result := next(self._iter_intact_copies(wedge_index), None):
                yield result

    def read_result(self, result: AcceptedResult) -> bytes | None:
        """Return the payload that matches the registry's checksum, or None if no batch has it."""
        pointer = result.pointer
        for entry, payload in self._iter_intact_copies(result.wedge_index):
            if entry.token == pointer.object_id and pointer.matches_payload(payload):
                return payload
        return None
