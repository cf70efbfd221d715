"""`RUN_results.bin` and its index: the results of all batches in wedge order, as `export results` writes them."""

import contextlib
import logging
import secrets
from collections.abc import Callable
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.archive.result_versions import has_indexed_bytes
from wedgeline.archive.write_once import write_staged_file
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.read_errors import has_content, read_unless_damaged
from wedgeline.formats.result_batch import ResultBatches, add_later_exclusions
from wedgeline.formats.result_file import (
    SUPERSEDED_INFIX,
    ExportedResult,
    ResultIndex,
    find_expected_wedges,
    get_index_path,
    read_index,
)
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers, list_intervals
from wedgeline.storage.fenced_file import Staging, update_file

logger = logging.getLogger(__name__)


def _create_index(manifest: Manifest, entries: list[ExportedResult]) -> ResultIndex:
    descriptor, results, size = manifest.descriptor, [], 0
    for entry in add_later_exclusions(manifest, entries):
        results.append(msgspec.structs.replace(entry, offset=size))
        size += entry.size
    present_wedges = BitMap(entry.wedge_index for entry in entries)
    accepted_wedges = get_interval_numbers(manifest.accepted_wedges) | present_wedges
    earlier_wedges = get_interval_numbers(manifest.earlier_wedges) - present_wedges
    expected_wedges = find_expected_wedges(
        descriptor.processor, manifest.frame_count, get_gap_frames(manifest.excluded_frames), descriptor.wedge_size
    )
    return ResultIndex(
        run_name=descriptor.name,
        creation_time=descriptor.creation_time,
        generation=manifest.generation,
        is_finished=manifest.is_finished,
        wedge_count=-(-manifest.frame_count // descriptor.wedge_size),
        missing_wedges=list_intervals(expected_wedges - accepted_wedges),
        lost_wedges=list_intervals(accepted_wedges - present_wedges - earlier_wedges),
        earlier_wedges=list_intervals(earlier_wedges),
        gaps=manifest.gaps,
        excluded_frames=manifest.excluded_frames,
        size=size,
        results=results,
    )


def _has_intact_files(layout: ExportLayout, index: ResultIndex) -> bool:
    with contextlib.suppress(FileNotFoundError):
        if has_content(get_index_path(layout.results_path), encode_with_checksum(index)):
            return bool(read_unless_damaged(lambda: has_indexed_bytes(layout.results_path, index)))
    return False


def _may_have_other_results(path: Path, new: ResultIndex) -> bool:
    """Return whether the old file `path` is a stream that a user exported, or may have a result that no batch has."""
    if (indexes := read_unless_damaged(lambda: [read_index(path)])) is None:
        return bool(new.lost_wedges)
    if (old := indexes[0]) is None:
        return False
    old_keys, new_keys = ({(part.wedge_index, part.token) for part in index.results} for index in (old, new))
    return not old_keys <= new_keys or (old.generation is None and old.format != "raw")


def update_joined_results(
    layout: ExportLayout, manifest: Manifest, batches: ResultBatches, validate_lease: Callable[[], None]
) -> bool:
    """Replace both files unless they are intact and current. Return whether they have every accepted result.

    The index never describes another file's bytes.
    """
    path, index_path = layout.results_path, get_index_path(layout.results_path)

    def replace_files(staging: Staging) -> ResultIndex:
        validate_lease()
        entries = []
        with staging.get_temporary_path(path).open("xb") as file:
            for entry, payload in batches.iter_results():
                entries.append(entry)
                file.write(payload)
        index = _create_index(manifest, entries)
        if not has_indexed_bytes(staging.get_temporary_path(path), index):
            raise StorageError(f"{path} differs from what was written to it; check the file system")
        write_staged_file(index_path, encode_with_checksum(index), staging)
        if _may_have_other_results(path, index):
            kept_path = path.with_name(f"{path.name}{SUPERSEDED_INFIX}{secrets.token_hex(4)}")
            staging.link_file(path, kept_path)
            staging.link_file(index_path, get_index_path(kept_path))
            logger.warning("%s has results that no batch has, or was exported, and is kept as %s", path, kept_path)
        staging.remove_file(index_path)
        staging.publish_file(path)
        staging.publish_file(index_path)
        return index

    if not _has_intact_files(layout, index := _create_index(manifest, batches.list_entries())):
        index = update_file(path, replace_files)
    return not index.lost_wedges
