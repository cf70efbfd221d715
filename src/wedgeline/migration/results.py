"""Converts the result files of a run's directory in an archive to a batch.

Before 0.4.0, `RUN_results.bin` was the last copy of released results, and it was replaced under that name. A replaced
file stayed as `RUN_results.bin.superseded-*` if it had anything else. Such a file can hold results that a restore of
the registry gave up, which must not come back as accepted ones. So it gives only results that the newest index lists or
reports as lost. `RUN_results.bin.superseded-copy-*` and `.RUN_results.bin.backup` are copies of accepted results.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from pyroaring import BitMap

from wedgeline.archive.result_versions import list_output_files, update_result_versions
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.write_once import write_staged_file
from wedgeline.formats.export_layout import ExportLayout, is_run_directory
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum
from wedgeline.formats.result_file import (
    INDEX_SUFFIX,
    ExportedResult,
    ResultIndex,
    format_checksum,
    get_index_path,
    read_index,
)
from wedgeline.migration.kept_files import keep_file
from wedgeline.migration.old_layout import list_result_paths
from wedgeline.migration.old_run_files import JSON_ERRORS
from wedgeline.protocol.gaps import get_interval_numbers
from wedgeline.protocol.records import format_numbers
from wedgeline.protocol.status import Gap
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file


class OldResultIndex(msgspec.Struct, frozen=True):
    creation_time: float
    size: int
    results: list[ExportedResult]
    generation: int | None = None  # The generation is set in an archive since 0.3.0.
    lost_wedges: list[tuple[int, int]] = []
    excluded_frames: list[Gap] = []
    chunk_count: int | None = None  # `chunk_count` or `group` is set in an export that has no whole results.
    group: str | None = None


@dataclass(frozen=True)
class _ResultFile:
    path: Path
    index: OldResultIndex | None  # The index is None unless it is readable and describes whole results of the run.

    @property
    def entries(self) -> list[ExportedResult]:
        return self.index.results if self.index else []


def read_old_result_index(path: Path) -> OldResultIndex | None:
    """Return the index of the result file `path`, or None if it is absent or damaged. 0.3.0 wrote no checksum."""
    try:
        index = msgspec.json.decode(payload := get_index_path(path).read_bytes(), type=OldResultIndex)
    except (FileNotFoundError, *JSON_ERRORS):
        return None
    return None if verify_json_checksum(payload) is ChecksumState.INVALID else index


def _list_files(layout: ExportLayout, creation_time: float) -> list[_ResultFile]:
    files = []
    for path in list_result_paths(layout):
        index = read_old_result_index(path)
        is_usable = index and (index.creation_time, index.chunk_count, index.group) == (creation_time, None, None)
        files.append(_ResultFile(path, index if is_usable else None))
    return files


def _is_accepted_copy(layout: ExportLayout, path: Path) -> bool:
    suffix = path.name.removeprefix(layout.results_path.name)
    return not suffix.startswith(".superseded-") or suffix.startswith(".superseded-copy-")


def _select_entries(layout: ExportLayout, files: list[_ResultFile]) -> tuple[dict[int, ExportedResult], BitMap]:
    """Return the accepted result of each wedge that has one in `files`, and all wedges with an accepted result."""
    entries: dict[int, ExportedResult] = {}
    accepted_wedges = BitMap()
    copies = [file for file in files if file.index and _is_accepted_copy(layout, file.path)]
    for file in copies:
        assert file.index is not None
        accepted_wedges |= get_interval_numbers(file.index.lost_wedges)
        for entry in file.entries:
            entries.setdefault(entry.wedge_index, entry)
    other_entries = [entry for file in files if file not in copies for entry in file.entries]
    for entry in sorted(other_entries, key=lambda entry: -entry.token):
        if entry.wedge_index in accepted_wedges or not copies:
            entries.setdefault(entry.wedge_index, entry)
    return entries, accepted_wedges | BitMap(entries)


def _get_key(entry: ExportedResult) -> tuple[int, int, str | None]:
    return entry.wedge_index, entry.token, entry.checksum


def _iter_payloads(files: list[_ResultFile], entries: list[ExportedResult]) -> Iterator[tuple[ExportedResult, bytes]]:
    """Each index is tried on each file, because a user can have put back a file without its index."""
    offsets: dict[tuple[int, int, str | None], set[int]] = {}
    for entry in (entry for file in files for entry in file.entries):
        offsets.setdefault(_get_key(entry), set()).add(entry.offset)
    sizes = {file.path: file.path.stat().st_size for file in files if file.path.is_file()}
    for entry in entries:
        for path, offset in ((path, offset) for path in sizes for offset in offsets[_get_key(entry)]):
            if 0 <= offset <= offset + entry.size <= sizes[path]:
                with path.open("rb") as file:
                    file.seek(offset)
                    payload = file.read(entry.size)
                if format_checksum(payload) == entry.checksum:
                    yield entry, payload
                    break


def convert_results(directory: RunDirectory) -> BitMap:
    """Put the accepted results into a batch, and return the wedges that have one, be it readable or not.

    A file with anything else gets a kept name. No other file is removed, so that a repetition selects the same results.
    """
    files = _list_files(directory.layout, directory.descriptor.creation_time)
    entries, accepted_wedges = _select_entries(directory.layout, files)
    stored_wedges = {entry.wedge_index for entry, _ in directory.open_results().iter_results()}
    directory.add_results(_iter_payloads(files, [entries[index] for index in sorted(entries.keys() - stored_wedges)]))
    stored_keys = {_get_key(entry) for entry, _ in directory.open_results().iter_results()}
    for file in files:
        if reason := _describe_remainder(file, stored_keys):
            for path in filter(Path.exists, (file.path, get_index_path(file.path))):
                keep_file(path, directory.path, reason, leaves_name=True)
    return accepted_wedges


def _describe_remainder(file: _ResultFile, stored_keys: set[tuple[int, int, str | None]]) -> str | None:
    size = file.path.stat().st_size if file.path.is_file() else 0
    if file.index is None:
        return "belongs to results without a valid index of this run" if size else None
    if wedges := BitMap(entry.wedge_index for entry in file.entries if _get_key(entry) not in stored_keys):
        return f"belongs to results of the wedges {format_numbers(wedges)}, which are corrupt or are not accepted ones"
    return "belongs to a result file that is longer than its index says" if size > file.index.size else None


def remove_replaced_results(layout: ExportLayout) -> None:
    """Call once the manifest is durable. `RUN_results.bin` stays until it is derived from the batches."""
    for path in list_result_paths(layout):
        if path != layout.results_path:
            path.unlink(missing_ok=True)
            get_index_path(path).unlink(missing_ok=True)


def upgrade_exported_indexes(layout: ExportLayout, creation_time: float) -> None:
    """Complete each index that `export results` of version 0.1.0 wrote for the run into its directory.

    It has neither the run's creation time nor checksums. They confirm nothing by themselves, because whoever relies on
    an exported result compares it with the registry's checksum.
    """

    def write_index(path: Path, index: ResultIndex, staging: Staging) -> None:
        write_staged_file(get_index_path(path), encode_with_checksum(index), staging)
        staging.publish_file(get_index_path(path))

    for index_path in layout.path.glob(f"*{INDEX_SUFFIX}"):
        path = index_path.with_name(index_path.name.removesuffix(INDEX_SUFFIX))
        with contextlib.suppress(FileNotFoundError, *JSON_ERRORS), path.open("rb") as file:
            fields = msgspec.json.decode(index_path.read_bytes(), type=dict[str, Any])
            if "creation_time" in fields or fields.get("run_name") != layout.run_name:
                continue
            index = msgspec.convert(fields | {"creation_time": creation_time}, ResultIndex)
            if sum(entry.size for entry in index.results) == index.size == path.stat().st_size:
                checksums = [format_checksum(file.read(entry.size)) for entry in index.results]
                index.results = [
                    msgspec.structs.replace(entry, checksum=checksum)
                    for entry, checksum in zip(index.results, checksums, strict=True)
                ]
                update_file(path, partial(write_index, path, index))


def update_exported_results(directory: Path) -> None:
    """Add the checksum that indexes up to version 0.3.0 lack, and then update the versions of the result files.

    The directory can have the present format, because a backup can bring such an index back at any time.
    """

    def read_unchecked_fields(path: Path) -> dict[str, msgspec.Raw] | None:
        if read_index(path) is None:
            return None
        payload = get_index_path(path).read_bytes()
        if verify_json_checksum(payload) is not ChecksumState.ABSENT:
            return None
        return msgspec.json.decode(msgspec.json.format(payload, indent=-1), type=dict[str, msgspec.Raw])

    def add_checksum(path: Path, staging: Staging) -> None:
        if fields := read_unchecked_fields(path):
            write_staged_file(get_index_path(path), encode_with_checksum(fields), staging)
            staging.publish_file(get_index_path(path))

    with name_path_in_errors("read", directory):
        for path in list_output_files(directory) if is_run_directory(directory) else []:
            if read_unchecked_fields(path):
                update_file(path, partial(add_checksum, path))
    update_result_versions(directory)
