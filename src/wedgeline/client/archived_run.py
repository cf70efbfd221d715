"""Reads one run from its directory in an archive or an export. It needs no cluster, and writes nothing.

Rules:
- Only record files are evidence, because a derived file can be out of date. Each frame and result matches its checksum.
- The manifest says which frames and results the run has. One that no file has is an error, and is never skipped.
- An archiver may still be writing, so each call sees the newest manifest. Wedge files can be ahead of that manifest.
- A frame that the manifest lists as *pending* is not lost while no file has it. The run is then not drained.
"""

import contextlib
import functools
import os
import socket
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from pyroaring import BitMap

from wedgeline.client.archive_reader import (
    ArchiveReadError,
    DamagedDirectoryError,
    NoResultsError,
    describe_unusable_wedge,
    iter_archived_frames,
)
from wedgeline.client.archived_results import ArchivedResults
from wedgeline.client.archived_status import ArchivedRunStatus
from wedgeline.client.image_metadata import ImageMetadata, iter_wedge_contents
from wedgeline.client.lease import Frame
from wedgeline.client.object_reader import Attachments, read_archived_attachment
from wedgeline.client.readable_run import ReadableRun
from wedgeline.errors import IncompleteRunError, RunNotFoundError, StorageError
from wedgeline.formats.added_metadata_files import read_added_metadata
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.label_knowledge import inherit_labels
from wedgeline.formats.manifest import Manifest, describe_damaged_manifest, read_manifest
from wedgeline.formats.wedge_file import WedgeContents
from wedgeline.protocol import control
from wedgeline.protocol.added_metadata import AddedMetadata
from wedgeline.protocol.gaps import get_interval_numbers
from wedgeline.protocol.limits import MAX_FRAME_COUNT, convert_to_integer
from wedgeline.protocol.records import Row, find_wedges, format_numbers
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.fenced_file import name_path_in_errors

POLL_INTERVAL = 1.0


def load_manifest(layout: ExportLayout) -> Manifest:
    """Return the newest manifest, or raise an error that says why it cannot be read."""
    with name_path_in_errors("read", layout.path):
        layout.require_migrated()
        if (manifest := read_manifest(layout)) is None:
            raise StorageError(
                f"{layout.manifest_directory} has no intact manifest; copy the whole directory with its "
                "subdirectories, or restore it from a backup"
            )
        if problem := describe_damaged_manifest(layout):
            raise StorageError(problem)
    return manifest


class _Snapshot:
    """What follows from one manifest. Each part is computed on first use."""

    def __init__(self, layout: ExportLayout, manifest: Manifest, manifest_paths: list[Path]) -> None:
        self._layout = layout
        self.manifest = manifest
        self.manifest_paths = manifest_paths
        self.results: tuple[list[Path], ArchivedResults] | None = None  # These are the batches, and what they hold.

    @functools.cached_property
    def saved_frames(self) -> BitMap:
        return self.manifest.get_saved_frames()

    @functools.cached_property
    def pending_frames(self) -> BitMap:
        return self.manifest.get_pending_frames()

    @functools.cached_property
    def discarded_frames(self) -> BitMap:
        return get_interval_numbers(self.manifest.discarded_frames)

    @functools.cached_property
    def conflicting_frames(self) -> BitMap:
        return get_interval_numbers(self.manifest.conflicting_frames)

    @functools.cached_property
    def added_metadata(self) -> AddedMetadata:
        return read_added_metadata(self._layout, self.manifest)


class _Wedge(NamedTuple):
    """The selected frames of one wedge file's range."""

    files: list[tuple[WedgeContents, BitMap]]  # Each file is listed with the frames and stubs that no newer one has.
    stored_frames: BitMap  # The files have the pixels of these frames.
    stub_frames: BitMap  # The files have only the metadata of these frames.
    absent_frames: BitMap  # These frames were saved and are not pending, but no intact index lists them.
    pending_frames: BitMap  # These frames were saved, and have not been written yet.

    def list_rows(self) -> list[Row]:
        rows = {number: (number, 0, 0) for number in self.absent_frames | self.pending_frames}
        for contents, frames in self.files:
            file_rows = (*contents.rows, *(stub.row for stub in contents.stubs.values()))
            rows.update((row[0], row) for row in file_rows if row[0] in frames)
        return sorted(rows.values())


class ArchivedRun(ReadableRun):
    """A `timeout` has no effect here. It is accepted so that a program can read both sources."""

    def __init__(
        self,
        layout: ExportLayout,
        manifest: Manifest,
        name: str,
        find_run: Callable[[str, Callable[["ArchivedRun"], bool]], "ArchivedRun | None"],
        list_sources: Callable[[Manifest], list[tuple["ArchivedRun", Manifest]]],
    ) -> None:
        """`find_run` returns the run of the archive that had a given name and satisfies a predicate."""
        super().__init__(manifest.descriptor.to_run_info())
        self.name = name
        self.path = layout.path
        self.descriptor = manifest.descriptor
        self._find_run = find_run
        self._list_sources = list_sources
        self._layout = ExportLayout(layout.path, layout.run_name, manifest.data_name)
        self._snapshot = _Snapshot(self._layout, manifest, [])
        directory = control.HostPath(socket.gethostname(), os.fsencode(layout.path))
        self._location = control.FrameLocation(
            directory, layout.run_name, manifest.file_wedge_size, manifest.data_name, self.info.run_id, 0, ""
        )
        self.attachments = Attachments(self, "copy the run's directory again")

    def __repr__(self) -> str:
        return f"ArchivedRun(name={self.name!r}, path={os.fspath(self.path)!r})"

    @property
    def registry_id(self) -> str:
        return self.descriptor.registry_id

    def read_attachment(self, name: str) -> bytes:
        return read_archived_attachment([self._location], name, self.info.attachments[name])

    def _get_snapshot(self) -> _Snapshot:
        with name_path_in_errors("read", self.path):
            paths = self._layout.list_manifest_paths()
        if not paths or paths != self._snapshot.manifest_paths:
            if not self.path.exists() or not (manifest := load_manifest(self._layout)).describes_run(self.descriptor):
                raise RunNotFoundError(f"{self.path} no longer has run {self.name}")
            self._snapshot = _Snapshot(self._layout, manifest, paths)
        return self._snapshot

    def get_status(self, gap_limit: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> ArchivedRunStatus:
        """Return the status according to the directory, with every gap."""
        snapshot = self._get_snapshot()

        def find_lost_frames() -> BitMap:
            wedges = self._iter_wedges(snapshot, snapshot.saved_frames)
            return BitMap().union(*(wedge.absent_frames for wedge in wedges)) - snapshot.discarded_frames

        def has_pending_frames() -> bool:
            return any(wedge.pending_frames for wedge in self._iter_wedges(snapshot, snapshot.pending_frames))

        results = self._get_results(snapshot)
        return ArchivedRunStatus(
            self.name,
            snapshot.manifest,
            results,
            find_lost_frames,
            has_pending_frames,
            self._read_parent_manifest,
            functools.partial(self.inherit_labels, snapshot.manifest),
        )

    def _read_parent_manifest(self) -> Manifest | None:
        """Return None unless this is a stage whose parent has a readable directory."""

        def is_parent(run: ArchivedRun) -> bool:
            return (run.registry_id, run.info.run_id) == (self.registry_id, self.info.parent_run_id)

        with contextlib.suppress(StorageError, RunNotFoundError):
            if self.info.parent_run_id and (parent := self._find_run(self.info.name.rpartition(".")[0], is_parent)):
                return parent._get_snapshot().manifest
        return None

    def inherit_labels(self, manifest: Manifest) -> dict[str, str]:
        """The directory of a deleted run gets no further manifest, so a correction is only in those of its sources."""
        return inherit_labels(manifest, (source for _, source in self._list_sources(manifest)))

    def get_labels(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, str]:
        return self.inherit_labels(self._get_snapshot().manifest)

    def list_stages(self, timeout: float = DEFAULT_TIMEOUT) -> list["ArchivedRun"]:
        def is_stage(run: ArchivedRun) -> bool:
            return (run.registry_id, run.info.parent_run_id) == (self.registry_id, self.info.run_id)

        names = (control.format_stage_run_name(self.info.name, name) for name in self.info.stage_names)
        return [run for name in names if (run := self._find_run(name, is_stage))]

    def get_parent_code_difference(self, timeout: float = DEFAULT_TIMEOUT) -> str | None:
        if self.info.parent_run_id is None:
            return None
        manifests = {each.descriptor.run_id: each for _, each in self._list_sources(self._get_snapshot().manifest)}
        return (parent.code_difference or None) if (parent := manifests.get(self.info.parent_run_id)) else None

    def get_discarded_frames(self, timeout: float = DEFAULT_TIMEOUT) -> list[int]:
        snapshot = self._get_snapshot()
        frames = snapshot.discarded_frames.copy()
        for wedge in self._iter_wedges(snapshot, BitMap(range(MAX_FRAME_COUNT))):  # The manifest can lag the files.
            frames |= wedge.stub_frames
            frames -= wedge.stored_frames
        return list(frames)

    def read_added_metadata(self, timeout: float = DEFAULT_TIMEOUT) -> AddedMetadata:
        """The values belong to the frames, and the directory of a source can be the newer one."""
        snapshots = [self._get_snapshot()]
        for source in self._sources:
            with contextlib.suppress(RunNotFoundError):
                snapshots.append(source._get_snapshot())
        return max(snapshots, key=lambda snapshot: snapshot.manifest.metadata_chunk_count).added_metadata

    @functools.cached_property
    def _sources(self) -> list["ArchivedRun"]:
        return [run for run, _ in self._list_sources(self._get_snapshot().manifest)]

    # Results

    def _get_results(self, snapshot: _Snapshot) -> ArchivedResults:
        """The batches are listed after the manifest was read, so they have each result that it knows."""
        with name_path_in_errors("read the results in", self.path):
            paths, cached = self._layout.list_batch_paths(), snapshot.results
            if cached is None or cached[0] != paths or not cached[1].has_batches:
                cached = snapshot.results = paths, ArchivedResults(self._layout, snapshot.manifest, paths)
        return cached[1]

    def _require_results(self) -> ArchivedResults:
        """An unfinished run may simply have no result yet, and its status shows that more are expected."""
        results = self._get_results(snapshot := self._get_snapshot())
        if self.processor is not None and snapshot.manifest.is_finished and not results.is_written:
            raise NoResultsError(
                f"{self.path} has no results of run {self.name}, because `wedgeline export frames` writes none; "
                "`wedgeline export results` must add a file to that directory"
            )
        return results

    def _list_wedge_results(self, wedge_index: int, timeout: float) -> list[control.AcceptedResult]:
        cached = self._snapshot.results
        results = cached[1] if cached and wedge_index in cached[1].entries else self._require_results()
        if wedge_index in results.lost_wedges:
            raise DamagedDirectoryError(self._describe_lost_results([wedge_index]))
        return [results.entries[wedge_index]] if wedge_index in results.entries else []

    def _iter_result_pages(self, after: int, follow: bool, timeout: float) -> Iterator[control.ResultList]:
        """While a directory is being copied, its batches appear in any order, so the cursor does not advance."""
        after, listed_wedges = convert_to_integer("after", after), BitMap()
        while True:
            is_last_page = not follow or self.get_status().is_drained
            results = self._require_results()
            entries = [each for each in results.entries.values() if each.cursor > after]
            entries = [each for each in entries if each.wedge_index not in listed_wedges]
            listed_wedges.update(entry.wedge_index for entry in entries)
            yield control.ResultList(entries, lost_count=len(results.lost_wedges) if is_last_page else 0)
            if is_last_page:
                return
            time.sleep(POLL_INTERVAL)

    def read_payloads(self, entries: Sequence[control.AcceptedResult], timeout: float) -> Iterator[bytes]:
        cached = self._snapshot.results
        return map((cached[1] if cached else self._require_results()).read_payload, entries)

    def list_results_outside(self, path: Path) -> list[control.AcceptedResult]:
        """Return the accepted results that the directory can supply without the file `path`."""
        return self._require_results().list_entries_outside(path)

    def _describe_lost_results(self, wedge_indexes: Iterable[int]) -> str:
        return (
            f"the results of wedges {format_numbers(wedge_indexes)} of run {self.name} are in no intact file of "
            f"{self.path}; if a receiver is down, start it so that they are archived. Otherwise copy that directory "
            "again, or restore it from a backup"
        )

    # Frames

    def _iter_wedges(self, snapshot: _Snapshot, numbers: BitMap) -> Iterator[_Wedge]:
        """Yield each wedge that has one of `numbers` in its files or should have one. No pixel is read."""
        manifest, wedge_size = snapshot.manifest, self._location.wedge_size
        if manifest.is_finished and not manifest.is_frame_count_uncertain:
            numbers = numbers & BitMap(range(manifest.frame_count))
        wedge_indexes = find_wedges(numbers & snapshot.saved_frames, wedge_size)
        if numbers - snapshot.saved_frames:  # Files can have frames that the manifest does not know yet.
            with name_path_in_errors("read", self.path):
                listed_indexes = self._layout.list_wedge_indexes()
            ranges = ((index * wedge_size, (index + 1) * wedge_size - 1) for index in listed_indexes)
            listed_frames = get_interval_numbers(each for each in ranges if each[0] < MAX_FRAME_COUNT)
            wedge_indexes |= find_wedges(numbers & listed_frames, wedge_size)
        for index in wedge_indexes:
            yield self._read_wedge(
                snapshot, index, BitMap(range(index * wedge_size, (index + 1) * wedge_size)) & numbers
            )

    def _read_wedge(self, snapshot: _Snapshot, wedge_index: int, numbers: BitMap) -> _Wedge:
        origin, first_frame = (self.registry_id, self.info.frame_set_id), wedge_index * self._location.wedge_size
        all_contents = [
            contents
            for contents in iter_wedge_contents(self._location, wedge_index)
            if contents.first_frame == first_frame and (not self.registry_id or contents.origin in (None, origin))
        ]
        files, remaining_frames = [], numbers - snapshot.conflicting_frames
        stored_frames, stub_frames = BitMap(), BitMap()
        for contents in all_contents:
            frames = BitMap(contents.index["number"].tolist()) & remaining_frames
            remaining_frames, stored_frames = remaining_frames - frames, stored_frames | frames
            files.append((contents, frames))
        for contents in all_contents:
            if frames := BitMap(contents.stubs) & remaining_frames:
                remaining_frames, stub_frames = remaining_frames - frames, stub_frames | frames
                files.append((contents, frames))
        absent_frames = (numbers & snapshot.saved_frames) - stored_frames - stub_frames
        pending_frames = absent_frames & snapshot.pending_frames
        return _Wedge(files, stored_frames, stub_frames, absent_frames - pending_frames, pending_frames)

    def find_pending_frames(self, numbers: BitMap) -> BitMap:
        snapshot = self._get_snapshot()
        manifest = snapshot.manifest
        if manifest.is_finished:
            numbers = numbers & BitMap(range(manifest.frame_count))
        size = self.wedge_size
        accepted_ranges = ((first * size, (last + 1) * size - 1) for first, last in manifest.accepted_wedges)
        # A result can be ahead of the manifest, which then lists its frames as a gap or does not list them.
        unlisted_frames = numbers - snapshot.saved_frames - get_interval_numbers(accepted_ranges)
        frames = unlisted_frames | (numbers & snapshot.pending_frames)
        wedges = self._iter_wedges(snapshot, frames)
        return frames - BitMap().union(*(wedge.stored_frames | wedge.stub_frames for wedge in wedges))

    def _describe_absent_frame(self, snapshot: _Snapshot, number: int) -> str:
        manifest = snapshot.manifest
        if number in snapshot.conflicting_frames:
            return f"`wedgeline export cluster` has found several versions of frame {number}"
        if number in snapshot.discarded_frames:
            return f"frame {number} was discarded, and no intact file has its metadata"
        for gap in (*manifest.earlier_frames, *manifest.lost_frames):
            if gap.first_frame <= number <= gap.last_frame:
                return f"the manifest lists frame {number} as absent: {gap.reason}"
        problem = describe_unusable_wedge(self._location, number // self._location.wedge_size)
        return f"{problem}; wait until it is archived, copy it again, or restore it from a backup"

    def iter_frame_rows(self, numbers: BitMap, timeout: float, awaits_reports: bool = True) -> Iterator[Row]:
        return (row for wedge in self._iter_wedges(self._get_snapshot(), numbers) for row in wedge.list_rows())

    def read_image_metadata(self, numbers: BitMap, timeout: float) -> ImageMetadata:
        snapshot, metadata, absent_frames = self._get_snapshot(), ImageMetadata(), BitMap()
        for wedge in self._iter_wedges(snapshot, numbers):
            absent_frames |= wedge.absent_frames
            metadata.pending_frames |= wedge.pending_frames
            metadata.discarded_frames |= wedge.stub_frames
            for contents, frames in wedge.files:
                metadata.add_table(contents.first_frame, contents.metadata, frames)
        if absent_frames:
            metadata.add_unreadable_frames(absent_frames, self._describe_absent_frame(snapshot, absent_frames.min()))
        return metadata

    def _iter_frames(self, numbers: BitMap, timeout: float, skips_discarded: bool) -> Iterator[Frame]:
        """An open run yields what the directory has so far. A finished one must not look smaller than it is."""
        snapshot, unreadable_frames, pending_frames = self._get_snapshot(), BitMap(), BitMap()
        archived = control.ArchivedFrames(control.EMPTY_BITMAP, control.EMPTY_BITMAP, [self._location])
        for wedge in self._iter_wedges(snapshot, numbers):
            discarded_frames = wedge.stub_frames | (wedge.absent_frames & snapshot.discarded_frames)
            if discarded_frames and not skips_discarded:
                raise ArchiveReadError(
                    f"frame {format_numbers(discarded_frames)} was discarded by `wedgeline archive --keep hits`",
                    discarded_frames,
                )
            unreadable_frames |= wedge.absent_frames - discarded_frames
            pending_frames |= wedge.pending_frames
            rows = [row for row in wedge.list_rows() if row[0] in wedge.stored_frames]
            while rows:
                read_count, failed_frames = 0, set()
                try:
                    for number, payload in iter_archived_frames(archived, rows):
                        read_count += 1
                        yield Frame(number, payload)
                except ArchiveReadError as error:
                    unreadable_frames.update(failed_frames := error.frame_numbers)
                rows = [row for row in rows[read_count:] if row[0] not in failed_frames]
        if unreadable_frames:
            problem = self._describe_absent_frame(snapshot, unreadable_frames.min())
            raise DamagedDirectoryError(
                f"cannot read frame {format_numbers(unreadable_frames)} of run {self.name}: {problem}"
            )
        if pending_frames and snapshot.manifest.is_finished:
            raise IncompleteRunError(
                f"frames {format_numbers(pending_frames)} of run {self.name} are not in {self.path} yet; wait until "
                "they are archived or exported"
            )
