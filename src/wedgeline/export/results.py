"""Writes the accepted results of a run to one file.

Rules:
- A replacement takes each result that is intact in the old file from there, because it can be the last copy.
- A file is not replaced if that would remove a result which the cluster cannot supply again.
- The index never describes bytes that the file lacks: it is removed before a replacement, and written after an append.
"""

import contextlib
import heapq
import logging
import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec
from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.export_audit import create_host_path
from wedgeline.client.lease import decode_frame_numbers
from wedgeline.client.run import Run, format_gaps
from wedgeline.errors import (
    IncompleteRunError,
    InvalidRequestError,
    PreconditionError,
    RunNotFoundError,
    StorageError,
    UnavailableError,
)
from wedgeline.export.intervals import format_intervals, get_gap_frames, list_intervals, list_unexcluded_gaps
from wedgeline.export.losses import LostRecords, iter_readable
from wedgeline.formats.crystfel import BEGIN_CHUNK, InvalidStreamError, StreamJoiner
from wedgeline.formats.dials import InvalidDialsOutputError, validate_archive
from wedgeline.formats.result_file import (
    ExportedResult,
    ResultFile,
    ResultFormat,
    ResultIndex,
    format_checksum,
    get_index_path,
    read_index,
)
from wedgeline.protocol import control
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.records import find_wedges
from wedgeline.protocol.status import RunStatus
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, update_file
from wedgeline.storage.files import sync_file

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL = 0.25  # Between these two, a following export pauses for as long as its last update took.
MAX_POLL_INTERVAL = 5.0


def describe_missing(index: ResultIndex) -> list[str]:
    """Return one phrase for each reason why the export is incomplete."""
    gaps = list_unexcluded_gaps(index.gaps, index.excluded_frames)
    phrases = [
        "" if index.is_finished else "it is not finished",
        f"wedges {format_intervals(index.missing_wedges)} have no result" if index.missing_wedges else "",
        f"the results of wedges {format_intervals(index.lost_wedges)} are lost" if index.lost_wedges else "",
        f"frames {format_gaps(gaps)} are missing" if gaps else "",
    ]
    return [phrase for phrase in phrases if phrase]


def _require_complete(index: ResultIndex) -> None:
    if missing := describe_missing(index):
        raise IncompleteRunError(
            f"run {index.run_name} is incomplete: {'; '.join(missing)}. Pass --allow-incomplete to export what exists"
        )


def _find_expected_wedges(status: RunStatus) -> BitMap:
    """A run without a processor gets no result, and nor does a wedge whose frames are all excluded."""
    frame_count = status.wedge_count * status.wedge_size if status.frame_count is None else status.frame_count
    frames = BitMap(range(frame_count if status.processor else 0)) - get_gap_frames(status.excluded_frames)
    return find_wedges(frames, status.wedge_size)


def _resolve_output_path(path: Path) -> Path:
    is_descriptor = path.parent.resolve() in (Path("/dev"), Path("/dev/fd").resolve())
    if is_descriptor or (path.exists() and not path.is_file()):
        raise InvalidRequestError(f"{path} is not a regular file; name a file to create or replace")
    if not path.resolve().parent.is_dir():
        raise InvalidRequestError(f"the directory of {path} does not exist; create it first")
    return path.resolve()


def _link_index(requested_path: Path, resolved_path: Path) -> None:
    """If `requested_path` is a symbolic link, give its index path a link to the index beside `resolved_path`."""
    link_path, index_path = get_index_path(requested_path), get_index_path(resolved_path)
    if requested_path.resolve() == resolved_path and link_path.resolve() != index_path.resolve():
        link_path.unlink(missing_ok=True)
        with contextlib.suppress(FileExistsError):  # A concurrent export has created the same link.
            link_path.symlink_to(os.path.relpath(index_path, link_path.parent.resolve()))


class ResultExporter:
    def __init__(
        self,
        client: Client,
        run: Run,
        output_path: Path,
        output_format: ResultFormat = "raw",
        report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
    ) -> None:
        self._client = client
        self._run = run
        self._requested_path = output_path
        self._path = _resolve_output_path(output_path)
        self._format = output_format
        self._report_progress = report_progress
        self._joiner = StreamJoiner()
        self._index = ResultIndex(run_name=run.name)  # Of the file that this exporter wrote last.
        self._inode = 0  # Of that file.
        self._entries: list[AcceptedResult] = []  # In commit order.

    def replace_file(self, allow_incomplete: bool = True) -> ResultIndex:
        """Replace the file with the results in wedge order, and record its location."""
        update_file(self._path, partial(self._replace_file, allow_incomplete))
        self._record_location()
        return self._index

    def follow_run(self, allow_incomplete: bool) -> ResultIndex:
        """Append results as they arrive, through any outage. Once the run is drained, sort the file by wedge."""
        while True:
            start_time = time.monotonic()
            try:
                status = self._run.get_status(0)
                if status.is_drained and not status.completed_wedge_count:
                    self.replace_file()
                elif status.is_drained or status.completed_wedge_count > len(self._index.results):
                    update_file(self._path, self._append_results)
                    self._record_location()
                elif self._format != "crystfel" and not self._inode:
                    self.replace_file()
                if status.is_drained:
                    wedge_indexes = [part.wedge_index for part in self._index.results]
                    if wedge_indexes != sorted(wedge_indexes):
                        self.replace_file()
                    break
            except UnavailableError as error:
                logger.warning("the export to %s waits for the cluster: %s", self._path, error)
                continue
            time.sleep(max(MIN_POLL_INTERVAL, min(time.monotonic() - start_time, MAX_POLL_INTERVAL)))
        if not allow_incomplete:
            _require_complete(self._index)
        return self._index

    def _record_location(self) -> None:
        """Tell the registry where the file is, and the readers of `_requested_path` where its index is."""
        _link_index(self._requested_path, self._path)
        request = control.RecordResultExport(self._run.info.run_id, create_host_path(self._path))
        self._client.registry.call(request, control.Done, DEFAULT_TIMEOUT)

    def _refresh_entries(self) -> RunStatus:
        status = self._run.get_status()
        self._entries += self._run.list_accepted_results(after=self._entries[-1].cursor if self._entries else 0)
        return status

    def _replace_file(self, allow_incomplete: bool, staging: Staging) -> None:
        status = self._refresh_entries()
        old_file = ResultFile(self._path, status.creation_time)
        lost_records = LostRecords(self._client, self._run.info.run_id)
        read_old_result = self._create_old_result_reader(old_file)
        entries = sorted(self._entries, key=lambda entry: entry.wedge_index)
        kept_wedges = BitMap(entry.wedge_index for entry in entries if read_old_result(entry) is not None)
        self._joiner = StreamJoiner()
        self._index = ResultIndex(run_name=self._run.name, creation_time=status.creation_time)
        readable_wedges = BitMap(entry.wedge_index for entry in entries if not lost_records.has_object(entry.pointer))
        self._describe_run(status, kept_wedges | readable_wedges, allow_incomplete)
        results = heapq.merge(
            (
                (entry, payload)
                for entry in entries
                if entry.wedge_index in kept_wedges and (payload := read_old_result(entry)) is not None
            ),
            self._fetch_results([entry for entry in entries if entry.wedge_index not in kept_wedges]),
            key=lambda result: result[0].wedge_index,
        )
        temporary_path = staging.get_temporary_path(self._path)
        with temporary_path.open("xb") as output_file:
            self._write_results(output_file, results)
            self._inode = os.fstat(output_file.fileno()).st_ino
        if self._format == "crystfel" and not self._index.results:
            raise InvalidStreamError(
                f"run {self._run.name} has no result, so there is no geometry for the CrystFEL stream {self._path}"
            )
        written_wedges = self._write_index(status, allow_incomplete, staging)
        evict_file(temporary_path)
        new_file = ResultFile(temporary_path, status.creation_time)
        if any(new_file.read_part(entry) is None for entry in entries if entry.wedge_index in written_wedges):
            raise StorageError(f"{self._path} differs from what was written to it; check the file system")
        self._protect_old_file(old_file.index)
        staging.remove_file(get_index_path(self._path))
        staging.publish_file(self._path)
        staging.publish_file(get_index_path(self._path))

    def _append_results(self, staging: Staging) -> None:
        """Replace the file instead unless it is exactly as this exporter left it."""
        if read_index(self._path) == self._index:
            with self._path.open("ab") as output_file:
                file_status = os.fstat(output_file.fileno())
                if (file_status.st_ino, file_status.st_size) == (self._inode, self._index.size):
                    status = self._refresh_entries()
                    written_wedges = {part.wedge_index for part in self._index.results}
                    entries = [entry for entry in self._entries if entry.wedge_index not in written_wedges]
                    entries.sort(key=lambda entry: entry.wedge_index)
                    self._write_results(output_file, self._fetch_results(entries))
                    self._write_index(status, True, staging)
                    staging.publish_file(get_index_path(self._path))
                    return
        self._replace_file(True, staging)

    def _create_old_result_reader(self, old_file: ResultFile) -> Callable[[AcceptedResult], bytes | None]:
        if not old_file.index or old_file.index.format == "raw":
            return old_file.read_part
        # Only the first part of a stream has a header, so the stream cannot give back the bytes of a raw result.
        first_wedges = [part.wedge_index for part in old_file.index.results[:1]]
        first_parts = [old_file.read_part(entry) for entry in self._entries if entry.wedge_index in first_wedges]
        if self._format != "crystfel" or not (first_parts and first_parts[0]):
            return lambda _: None
        header = first_parts[0].partition(BEGIN_CHUNK)[0]
        return lambda entry: None if (part := old_file.read_part(entry)) is None else header + part.removeprefix(header)

    def _fetch_results(self, entries: list[AcceptedResult]) -> Iterator[tuple[AcceptedResult, bytes]]:
        return iter_readable(
            self._client,
            self._run.info.run_id,
            entries,
            lambda entries, timeout: (result.payload for result in self._run.read_results(entries, timeout)),
            lambda lost_records, entry: lost_records.has_object(entry.pointer),
        )

    def _write_results(self, output_file: BinaryIO, results: Iterator[tuple[AcceptedResult, bytes]]) -> None:
        index = self._index
        for entry, payload in results:
            try:
                if self._format == "dials":
                    validate_archive(payload)
                data = self._joiner.add_stream(payload) if self._format == "crystfel" else payload
            except (InvalidStreamError, InvalidDialsOutputError) as error:
                kind = "DIALS archive" if self._format == "dials" else "CrystFEL stream"
                raise type(error)(
                    f"the result of wedge {entry.wedge_index} cannot be part of the {kind} {self._path}: "
                    f"{error}; reprocess the run, or export it with --format raw"
                ) from None
            index.results.append(
                ExportedResult(
                    entry.wedge_index,
                    index.size,
                    len(data),
                    entry.pointer.object_id,
                    entry.worker_id,
                    entry.counters,
                    format_checksum(data),
                    None if entry.hit_frames is None else decode_frame_numbers(entry.hit_frames),
                    decode_frame_numbers(entry.excluded_frames),
                )
            )
            index.size += output_file.write(data)
            self._report_progress(len(index.results), len(self._entries))
        output_file.flush()
        sync_file(output_file.fileno())

    def _describe_run(self, status: RunStatus, exported_wedges: BitMap, allow_incomplete: bool) -> None:
        index, accepted_wedges = self._index, BitMap(entry.wedge_index for entry in self._entries)
        index.is_finished = status.is_finished
        index.wedge_count = status.wedge_count
        index.missing_wedges = list_intervals(_find_expected_wedges(status) - accepted_wedges)
        index.lost_wedges = list_intervals(accepted_wedges - exported_wedges)
        index.gaps = status.gaps
        index.excluded_frames = status.excluded_frames
        if not allow_incomplete:
            _require_complete(index)

    def _write_index(self, status: RunStatus, allow_incomplete: bool, staging: Staging) -> BitMap:
        """Write the temporary file of the index, and return the wedges that it lists."""
        written_wedges = BitMap(part.wedge_index for part in self._index.results)
        self._describe_run(status, written_wedges, allow_incomplete)
        self._index.chunk_count = self._joiner.chunk_count if self._format == "crystfel" else None
        staging.get_temporary_path(get_index_path(self._path)).write_bytes(msgspec.json.encode(self._index) + b"\n")
        return written_wedges

    def _protect_old_file(self, old_index: ResultIndex | None) -> None:
        """Raise `PreconditionError` if the old file may hold a result that neither the new one nor the cluster has."""
        if old_index is None:
            if self._index.lost_wedges and self._path.exists() and self._path.stat().st_size:
                raise PreconditionError(
                    f"{self._path} has no valid index, and may hold the lost results of wedges "
                    f"{format_intervals(self._index.lost_wedges)}; choose another file, or remove this one"
                )
            return
        results = {(part.wedge_index, part.token) for part in old_index.results}
        if old_index.run_name == self._run.name and old_index.creation_time in (None, self._index.creation_time):
            results -= {(part.wedge_index, part.token) for part in self._index.results}
        else:
            results -= self._list_readable_results(old_index)
        if results:
            wedges = format_intervals(list_intervals(BitMap(wedge_index for wedge_index, _ in results)))
            raise PreconditionError(
                f"{self._path} holds results of run {old_index.run_name} (wedges {wedges}) that the cluster cannot "
                "supply again; choose another file, or remove this one"
            )

    def _list_readable_results(self, index: ResultIndex) -> set[tuple[int, int]]:
        """Return the wedge index and token of each result that the cluster holds for the run of `index`."""
        try:
            run = self._client.get_run(index.run_name)
            if index.creation_time not in (None, run.get_status(0).creation_time):
                return set()
            lost_records = LostRecords(self._client, run.info.run_id)
            entries = [entry for entry in run.list_accepted_results() if not lost_records.has_object(entry.pointer)]
        except (RunNotFoundError, InvalidRequestError):
            return set()
        return {(entry.wedge_index, entry.pointer.object_id) for entry in entries}
