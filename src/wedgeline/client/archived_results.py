"""The results in the directory of one run, as a cluster would list them.

An archive has them in batches. An export has them only if `export results` has written a file into its directory. Such
files, and the archive's joined file, also supply a result whose batch is absent or damaged.
"""

import functools
import threading
from collections.abc import Iterator
from pathlib import Path

from msgspec import UNSET
from pyroaring import BitMap

from wedgeline.client.archive_reader import DamagedDirectoryError
from wedgeline.formats.crystfel import BEGIN_CHUNK
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.result_batch import ResultBatches, add_later_exclusions
from wedgeline.formats.result_file import ExportedResult, ResultFile, list_result_files
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.gaps import get_interval_numbers
from wedgeline.protocol.records import ObjectPointer
from wedgeline.storage.fenced_file import name_path_in_errors


class ArchivedResults:
    """Lists the files once. Thread-safe."""

    def __init__(self, layout: ExportLayout, manifest: Manifest, batch_paths: list[Path]) -> None:
        self._layout = layout
        self._manifest = manifest
        self._lock = threading.Lock()  # The lock guards the open files of `_batches` and `_files`.
        self._batches = ResultBatches(batch_paths, manifest.descriptor.creation_time)
        parts = {part.wedge_index: part for part in self._batches.list_entries()}
        accepted_wedges = get_interval_numbers(manifest.accepted_wedges)
        self.has_batches = layout.batch_directory.is_dir()
        # If this is False, nothing has written the results here, so the directory does not show how many the run has.
        self.is_written = self.has_batches or bool(accepted_wedges)
        if not self.has_batches or accepted_wedges - BitMap(parts):
            for file in self._files:
                assert file.index is not None
                parts = {part.wedge_index: part for part in file.index.results} | parts
                accepted_wedges |= get_interval_numbers(file.index.lost_wedges)
                self.is_written = True
        self.lost_wedges = accepted_wedges - BitMap(parts)
        # Files from before 0.4.1 have no cursors. Their results come first, in the order of their grants.
        ordered_parts = sorted(parts.values(), key=lambda part: (part.cursor or 0, part.token))
        self.entries = {  # The entries are keyed by wedge index, and are in commit order.
            part.wedge_index: self._create_entry(part, cursor)
            for cursor, part in enumerate(add_later_exclusions(manifest, ordered_parts), 1)
        }

    @functools.cached_property
    def _files(self) -> list[ResultFile]:
        """The files that hold whole results of the run. Those that keep each result's exact bytes come first."""
        creation_time = self._manifest.descriptor.creation_time
        files = [ResultFile(path, creation_time) for path in list_result_files(self._layout.path)]
        files = [
            file
            for file in files
            if file.index and (file.index.creation_time, file.index.group) == (creation_time, None)
            if file.index.run_name == self._manifest.descriptor.name and file.has_intact_index()
        ]
        return sorted(files, key=lambda file: file.index is None or file.index.format != "raw")

    def _create_entry(self, part: ExportedResult, default_cursor: int) -> AcceptedResult:
        manifest, excluded_frames = self._manifest, BitMap(part.excluded_frames)
        if excluded_frames and manifest.is_finished:  # An entry from before the finish can list frames past the end.
            excluded_frames &= BitMap(range(manifest.frame_count))
        checksum = bytes.fromhex(part.checksum or "").rjust(8, b"\0")[::-1]
        groups = None if part.groups is UNSET else part.groups
        return AcceptedResult(
            part.wedge_index,
            part.cursor or default_cursor,
            part.worker_id,
            ObjectPointer(manifest.descriptor.run_id, part.token, part.size, checksum),
            part.counters,
            None if part.hit_frames is None else BitMap(part.hit_frames).serialize(),
            excluded_frames.serialize() if excluded_frames else None,
            is_complete=part.is_complete,
            groups=None if groups is None else {name: BitMap(frames).serialize() for name, frames in groups.items()},
            crystal_counts=None if part.crystal_counts is UNSET else part.crystal_counts,
            unclassified_frames=BitMap(part.unclassified_frames).serialize() if part.unclassified_frames else None,
        )

    def read_payload(self, entry: AcceptedResult) -> bytes:
        with self._lock, name_path_in_errors("read the results in", self._layout.path):
            if (payload := next((each for each in self._iter_copies(entry) if each is not None), None)) is None:
                raise DamagedDirectoryError(
                    f"the result of wedge {entry.wedge_index} is damaged in {self._layout.path}; copy that directory "
                    "again, or restore it from a backup"
                )
        return payload

    def list_entries_outside(self, path: Path) -> list[AcceptedResult]:
        """Return the entries whose result can be read without the file `path`."""
        with self._lock, name_path_in_errors("read the results in", self._layout.path):
            files = [file for file in self._files if file.path.resolve() != path.resolve()]
            entries = self.entries.values()
            return [entry for entry in entries if any(each is not None for each in self._iter_copies(entry, files))]

    def _iter_copies(self, entry: AcceptedResult, files: list[ResultFile] | None = None) -> Iterator[bytes | None]:
        yield self._batches.read_result(entry)
        for file in self._files if files is None else files:
            assert file.index is not None
            part = file.read_part(entry)
            if part is None or file.index.format == "raw":
                yield part
            elif first_part := file.read_part(self.entries[file.index.results[0].wedge_index]):
                header = first_part.partition(BEGIN_CHUNK)[0]  # Only the first part of a stream has its header.
                yield header + part.removeprefix(header)
