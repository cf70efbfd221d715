"""`RUN_results.bin` and its index: the results of all batches in wedge order, as `export results` writes them."""

import contextlib
import logging
import secrets
from collections.abc import Callable

import msgspec
from pyroaring import BitMap

from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.result_batch import ResultBatches, add_later_exclusions
from wedgeline.formats.result_file import (
    SUPERSEDED_INFIX,
    ExportedResult,
    ResultIndex,
    find_expected_wedges,
    format_checksum,
    get_index_path,
    read_index,
)
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers, list_intervals
from wedgeline.storage.disk_reader import evict_file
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
        if get_index_path(layout.results_path).read_bytes() == encode_with_checksum(index):
            evict_file(layout.results_path)
            with layout.results_path.open("rb") as file:
                is_intact = all(format_checksum(file.read(part.size)) == part.checksum for part in index.results)
                return is_intact and not file.read(1)
    return False


def _has_other_results(old: ResultIndex, new: ResultIndex) -> bool:
    """Return whether the old file is a stream that a user exported, or lists a result that no batch has."""
    old_keys, new_keys = ({(part.wedge_index, part.token) for part in index.results} for index in (old, new))
    return not old_keys <= new_keys or (old.generation is None and old.format != "raw")


def update_joined_results(
    layout: ExportLayout, manifest: Manifest, batches: ResultBatches, validate_lease: Callable[[], None]
) -> None:
    """Replace both files unless they are intact and current. The index never describes another file's bytes."""
    path, index_path = layout.results_path, get_index_path(layout.results_path)

    def replace_files(staging: Staging) -> None:
        validate_lease()
        entries = []
        with staging.get_temporary_path(path).open("xb") as file:
            for entry, payload in batches.iter_results():
                entries.append(entry)
                file.write(payload)
        index = _create_index(manifest, entries)
        staging.get_temporary_path(index_path).write_bytes(encode_with_checksum(index))
        if (old_index := read_index(path)) and _has_other_results(old_index, index):
            kept_path = path.with_name(f"{path.name}{SUPERSEDED_INFIX}{secrets.token_hex(4)}")
            staging.link_file(path, kept_path)
            staging.link_file(index_path, get_index_path(kept_path))
            logger.warning("%s has results that no batch has, or was exported, and is kept as %s", path, kept_path)
        staging.remove_file(index_path)
        staging.publish_file(path)
        staging.publish_file(index_path)

    if not _has_intact_files(layout, _create_index(manifest, batches.list_entries())):
        update_file(path, replace_files)
