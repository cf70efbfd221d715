"""Writes the accepted results of a run to one file.

Rules:
- A replacement takes each result that is intact in the old file from there, because it can be the last copy.
- A result that the cluster cannot supply again is never removed: the export refuses to replace its file. A file that
  has no valid index is kept under another name, unless the new file has all of its bytes.
- A file whose results only the cluster will hold keeps another name until the registry knows that it is replaced, since
  a concurrent deletion may have verified it. registry/retention/deletion.py has the argument.
- The results of a lost packed table are *unlisted*: they are accepted, but the registry cannot describe them. They
  count as lost.
- The export of one group holds no whole result. It is not recorded as a copy, and no result is taken from it.
- The index never describes bytes that the file lacks: it is removed before a replacement, and written after an append.
  During a replacement the old pair has a backup name, at which readers and the next writer find it.
"""

import contextlib
import heapq
import logging
import operator
import os
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

import msgspec
from pyroaring import BitMap

from wedgeline.archive.group_selection import GroupSelection, detect_format
from wedgeline.archive.losses import OUTAGE_MESSAGE, LostRecords, iter_readable
from wedgeline.archive.result_versions import restore_result_file, save_result_version
from wedgeline.archive.write_once import write_staged_file
from wedgeline.audit.export_audit import create_host_path
from wedgeline.client.archive_reader import NoResultsError
from wedgeline.client.archived_run import ArchivedRun
from wedgeline.client.client import Client
from wedgeline.client.readable_run import ReadableRun
from wedgeline.client.sources import RunSource
from wedgeline.errors import (
    IncompleteRunError,
    InvalidRequestError,
    PreconditionError,
    RunNotFoundError,
    StorageError,
    UnavailableError,
)
from wedgeline.formats.crystfel import BEGIN_CHUNK, InvalidStreamError, StreamJoiner
from wedgeline.formats.dials import InvalidDialsOutputError, validate_archive
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.result_batch import create_entry
from wedgeline.formats.result_file import (
    SUPERSEDED_INFIX,
    ResultFile,
    ResultFormat,
    ResultIndex,
    find_expected_wedges,
    format_checksum,
    get_backup_path,
    get_index_path,
    read_index,
)
from wedgeline.protocol import control
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.gaps import format_gaps, format_intervals, get_gap_frames, list_intervals, list_unexcluded_gaps
from wedgeline.protocol.records import format_numbers
from wedgeline.protocol.status import RunStatus
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.disk_reader import evict_file, limit_page_cache
from wedgeline.storage.fenced_file import Staging, update_file
from wedgeline.storage.files import sync_file

if TYPE_CHECKING:
    from wedgeline.client.archived_status import ArchivedRunStatus

logger = logging.getLogger(__name__)

# An export with `--follow` pauses for as long as its last update took, within these two bounds in seconds.
MIN_POLL_INTERVAL = 0.25
MAX_POLL_INTERVAL = 5.0
COMPARISON_SIZE = 1 << 20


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


def _link_files(source: Path, path: Path, staging: Staging) -> None:
    """Give the result file `source`, and its index if it has one, the further name `path`."""
    staging.remove_file(get_index_path(path))
    staging.link_file(source, path)
    if get_index_path(source).exists():
        staging.link_file(get_index_path(source), get_index_path(path))


def _list_tokens(index: ResultIndex) -> set[tuple[int, int]]:
    return {(part.wedge_index, part.token) for part in index.results}


def _is_prefix(path: Path, other_path: Path) -> bool:
    with path.open("rb") as file, other_path.open("rb") as other_file:
        return all(block == other_file.read(len(block)) for block in iter(partial(file.read, COMPARISON_SIZE), b""))


class ResultExporter:
    def __init__(
        self,
        client: RunSource,
        run: ReadableRun,
        output_path: Path,
        output_format: ResultFormat = "raw",
        report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
        group: str | None = None,
        group_by: Sequence[str] | None = None,
    ) -> None:
        """`client` is the cluster or the archive that has `run`. `group_by` replaces the run's own for `group`."""
        if group_by and group is None:
            raise InvalidRequestError("--group-by names the keys of a group, so it needs --group")
        self._selection = None if group is None else GroupSelection(run, group, group_by)
        self._group = group
        self._client = client
        self._run = run
        self._requested_path = output_path
        self._path = _resolve_output_path(output_path)
        self._format = output_format
        self._report_progress = report_progress
        self._joiner = StreamJoiner()
        # These are the index and the inode number of the file that this exporter wrote last. They start empty.
        self._index = ResultIndex(run_name=run.info.name, creation_time=0.0)
        self._inode = 0
        self._entries: list[AcceptedResult] = []  # The entries are in commit order.
        self._unlisted_wedges = BitMap()
        self._awaits_receivers = False

    def replace_file(self, allow_incomplete: bool = True) -> ResultIndex:
        """Replace the file with the results in wedge order, and record its location."""
        if self._selection:
            self._refresh_entries()
            self._selection.require_group()
        restore_result_file(self._path)
        update_file(self._path, partial(self._replace_file, allow_incomplete))
        save_result_version(self._path)
        self._record_location()
        return self._index

    def follow_run(self, allow_incomplete: bool) -> ResultIndex:
        """Append results as they arrive, through any outage. Once the run is drained, sort the file by wedge."""
        restore_result_file(self._path)
        while True:
            start_time = time.monotonic()
            try:
                status = self._run.get_status(0)
                if status.is_drained:
                    self._finish_file(status)
                    break
                if status.completed_wedge_count > len(self._index.results):
                    update_file(self._path, self._append_results)
                    self._record_location()
                elif self._format != "crystfel" and self._group is None and not self._inode:
                    self.replace_file()
            except UnavailableError as error:
                logger.warning("the export to %s waits for the cluster: %s", self._path, error)
                time.sleep(MAX_POLL_INTERVAL)
                continue
            time.sleep(max(MIN_POLL_INTERVAL, min(time.monotonic() - start_time, MAX_POLL_INTERVAL)))
        save_result_version(self._path)
        if self._selection:
            self._selection.require_group()
        if not allow_incomplete:
            _require_complete(self._index)
        return self._index

    def _finish_file(self, status: "RunStatus | ArchivedRunStatus") -> None:
        """Give the file exactly the accepted results, in wedge order. Raise if a receiver can return with one."""
        is_loss_final = LostRecords(self._client, self._run.info.run_id).is_final
        self._entries, self._awaits_receivers = [], True
        if status.completed_wedge_count:
            update_file(self._path, self._append_results)
            self._record_location()
        # A result's exclusions grow if the run resumes after its short last wedge, so they are compared too.
        get_key = operator.attrgetter("wedge_index", "token", "excluded_frames")
        expected_keys = sorted(get_key(create_entry(entry)) for entry in self._entries)
        if not expected_keys or expected_keys != list(map(get_key, self._index.results)):
            self.replace_file()
        if self._unlisted_wedges and not (is_loss_final and LostRecords(self._client, self._run.info.run_id).is_final):
            raise UnavailableError(OUTAGE_MESSAGE)

    def _record_location(self) -> None:
        """Tell the registry where the file is, and the readers of `_requested_path` where its index is."""
        _link_index(self._requested_path, self._path)
        if self._group is None:
            self._notify_registry(control.RecordResultExport(self._run.info.run_id, create_host_path(self._path)))

    def _notify_registry(self, request: control.RecordResultExport | control.WithdrawResultExport) -> None:
        """An opened archive has no registry, and deletes nothing on the evidence of an export."""
        if isinstance(self._client, Client):
            self._client.registry.call(request, control.Done, DEFAULT_TIMEOUT)

    def _refresh_entries(self) -> "RunStatus | ArchivedRunStatus":
        status = self._run.get_status()
        if self._unlisted_wedges:  # Their table may be readable again, and its cursors precede the last one.
            self._entries = []
        self._entries += self._run.list_accepted_results(after=self._entries[-1].cursor if self._entries else 0)
        if len(self._entries) < status.completed_wedge_count:  # The listing may be what has revealed the loss.
            listed_wedges = BitMap(entry.wedge_index for entry in self._entries)
            self._unlisted_wedges = BitMap(self._run.get_status().lost_result_wedges) - listed_wedges
        else:
            self._unlisted_wedges = BitMap()
        if self._selection:
            self._selection.update_groups(self._entries)
        return status

    def _replace_file(self, allow_incomplete: bool, staging: Staging) -> None:
        status = self._refresh_entries()
        old_file = ResultFile(self._path, status.creation_time)
        lost_records = LostRecords(self._client, self._run.info.run_id)
        read_old_result = self._create_old_result_reader(old_file)
        if old_file.index and old_file.index.generation is not None:
            raise PreconditionError(f"{self._path} belongs to the archive, and may be a last copy; choose another file")
        entries = sorted(self._entries, key=lambda entry: entry.wedge_index)
        kept_wedges = BitMap(entry.wedge_index for entry in entries if read_old_result(entry) is not None)
        self._joiner = StreamJoiner()
        self._index = ResultIndex(run_name=self._run.info.name, creation_time=status.creation_time, group=self._group)
        if self._selection:
            self._index.group_by, self._selection.has_moved_frames = self._selection.keys, False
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
        self._verify_file(temporary_path, status, written_wedges)
        self._publish_files(old_file, staging)

    def _verify_file(self, path: Path, status: "RunStatus | ArchivedRunStatus", wedge_indexes: BitMap) -> None:
        evict_file(path)
        file = ResultFile(path, status.creation_time, self._group)
        if any(file.read_part(entry) is None for entry in self._entries if entry.wedge_index in wedge_indexes):
            raise StorageError(f"{self._path} differs from what was written to it; check the file system")

    def _publish_files(self, old_file: ResultFile, staging: Staging) -> None:
        path, backup_path = self._path, get_backup_path(self._path)
        old_path = old_file.path if old_file.index else path
        kept_path = path.with_name(f"{path.name}{SUPERSEDED_INFIX}{secrets.token_hex(4)}")
        problem, supplying_run = self._describe_last_copies(old_file.index)
        if problem:
            raise PreconditionError(f"{path} {problem}; choose another file, or remove this one")
        is_unknown = old_file.index is None and path.exists()
        if old_file.index and self._index.lost_wedges:  # The user may be putting a file back, and its index next.
            is_unknown = old_path.stat().st_size != old_file.index.size
        if not self._index.lost_wedges:  # Otherwise a prefix can be an unfinished copy, which gets the lost results.
            is_unknown = is_unknown and not _is_prefix(old_path, staging.get_temporary_path(path))
        if supplying_run or is_unknown:
            _link_files(old_path, kept_path, staging)
        elif self._index.lost_wedges and get_index_path(path).exists() and not path.exists():
            staging.link_file(get_index_path(path), get_index_path(kept_path))
        if is_unknown:
            logger.warning("%s has no valid index, and is kept as %s", path, kept_path)
        if old_file.index and old_path == path:
            _link_files(path, backup_path, staging)
        staging.remove_file(get_index_path(path))
        staging.publish_file(path)
        staging.publish_file(get_index_path(path))
        staging.remove_file(get_index_path(backup_path))
        staging.remove_file(backup_path)
        if supplying_run:
            self._withdraw_export(supplying_run, kept_path)

    def _withdraw_export(self, run: control.RunInfo, kept_path: Path) -> None:
        try:
            self._notify_registry(control.WithdrawResultExport(run.run_id))
        except (RunNotFoundError, PreconditionError):
            logger.warning("run %s was deleted meanwhile, so its results are kept as %s", run.name, kept_path)
        else:
            get_index_path(kept_path).unlink()
            kept_path.unlink()

    def _append_results(self, staging: Staging) -> None:
        """Replace the file instead unless it is exactly as this exporter left it, and its parts are still right."""
        status = self._refresh_entries()
        if read_index(self._path) == self._index and not (self._selection and self._selection.has_moved_frames):
            with self._path.open("ab") as output_file:
                file_status = os.fstat(output_file.fileno())
                if (file_status.st_ino, file_status.st_size) == (self._inode, self._index.size):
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
            self._run.read_payloads,
            lambda lost_records, entry: lost_records.has_object(entry.pointer),
            self._awaits_receivers,
        )

    def _write_results(self, output_file: BinaryIO, results: Iterable[tuple[AcceptedResult, bytes]]) -> None:
        index = self._index
        for entry, payload in limit_page_cache(results, output_file.fileno()):  # The disk then works during the fetch.
            try:
                if self._selection:
                    if self._format == "raw":
                        self._format = detect_format(payload)
                    payload = self._selection.select_frames(entry, payload, self._format)
                elif self._format == "dials":
                    validate_archive(payload)
                data = self._joiner.add_stream(payload) if self._format == "crystfel" else payload
            except (InvalidStreamError, InvalidDialsOutputError) as error:
                kind = "DIALS archive" if self._format == "dials" else "CrystFEL stream"
                remedy = "" if self._group is None else " and without --group"
                raise type(error)(
                    f"the result of wedge {entry.wedge_index} cannot be part of the {kind} {self._path}: "
                    f"{error}; reprocess the run, or export it with --format raw{remedy}"
                ) from None
            index.results.append(
                msgspec.structs.replace(
                    create_entry(entry), offset=index.size, size=len(data), checksum=format_checksum(data)
                )
            )
            index.size += output_file.write(data)
            self._report_progress(len(index.results), len(self._entries))
        output_file.flush()
        sync_file(output_file.fileno())

    def _describe_run(
        self, status: "RunStatus | ArchivedRunStatus", exported_wedges: BitMap, allow_incomplete: bool
    ) -> None:
        index = self._index
        accepted_wedges = BitMap(entry.wedge_index for entry in self._entries) | self._unlisted_wedges
        index.is_finished = status.is_finished
        index.is_frame_count_uncertain = status.is_frame_count_uncertain or msgspec.UNSET
        index.wedge_count = status.wedge_count
        frame_count = status.wedge_count * status.wedge_size if status.frame_count is None else status.frame_count
        excluded_frames = get_gap_frames(status.excluded_frames)
        expected_wedges = find_expected_wedges(status.processor, frame_count, excluded_frames, status.wedge_size)
        index.missing_wedges = list_intervals(expected_wedges - accepted_wedges)
        index.lost_wedges = list_intervals(accepted_wedges - exported_wedges)
        index.gaps = status.gaps
        index.excluded_frames = status.excluded_frames
        if not allow_incomplete:
            _require_complete(index)

    def _write_index(self, status: "RunStatus | ArchivedRunStatus", allow_incomplete: bool, staging: Staging) -> BitMap:
        """Write the temporary file of the index, and return the wedges that it lists."""
        written_wedges = BitMap(part.wedge_index for part in self._index.results)
        self._describe_run(status, written_wedges, allow_incomplete)
        self._index.chunk_count = self._joiner.chunk_count if self._format == "crystfel" else None
        write_staged_file(get_index_path(self._path), encode_with_checksum(self._index), staging)
        return written_wedges

    def _describe_last_copies(self, old_index: ResultIndex | None) -> tuple[str | None, control.RunInfo | None]:
        """Describe what neither the new file nor the cluster has, and return the run that supplies the rest."""
        if old_index is None:
            if self._index.lost_wedges and self._path.exists() and self._path.stat().st_size:
                wedges = format_intervals(self._index.lost_wedges)
                return f"has no valid index, and may hold the lost results of wedges {wedges}", None
            return None, None
        results, supplying_run = _list_tokens(old_index), None
        is_same_run = (old_index.run_name, old_index.creation_time) == (self._index.run_name, self._index.creation_time)
        if is_same_run and self._group in (None, old_index.group):
            results -= _list_tokens(self._index)
        elif results:
            readable_results, supplying_run = self._list_readable_results(old_index)
            results -= readable_results
        if not results:
            return None, supplying_run
        wedges = format_numbers(wedge_index for wedge_index, _ in results)
        source = "cluster" if isinstance(self._client, Client) else "archive"
        return (
            f"holds results of run {old_index.run_name} (wedges {wedges}) that the {source} cannot supply again",
            None,
        )

    def _list_readable_results(self, index: ResultIndex) -> tuple[set[tuple[int, int]], control.RunInfo | None]:
        """Return the wedge index and token of each readable result of the run of `index`, and that run."""
        try:
            run = self._client.get_run(index.run_name)
            if index.creation_time != run.get_status(0).creation_time:
                return set(), None
            if isinstance(run, ArchivedRun):  # The directory can read its results from the file that is replaced.
                entries = run.list_results_outside(self._path)
            else:
                lost_records = LostRecords(self._client, run.info.run_id)
                entries = [entry for entry in run.list_accepted_results() if not lost_records.has_object(entry.pointer)]
        except (RunNotFoundError, InvalidRequestError, NoResultsError):
            return set(), None
        return {(entry.wedge_index, entry.pointer.object_id) for entry in entries}, run.info
