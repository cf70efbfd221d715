"""Reads one run from a cluster: its status, results and frames. `Run` adds the calls that change it."""

import contextlib
import functools
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Self, TypeVar

import msgspec
from pyroaring import BitMap

from wedgeline.client.added_metadata import AddedMetadataReader
from wedgeline.client.archive_reader import ArchiveReadError, report_losses
from wedgeline.client.lease import Frame, decode_frame_numbers, iter_table_frames
from wedgeline.client.object_reader import Attachments, ObjectReader
from wedgeline.client.readable_run import LOSS_QUERY_TIMEOUT, ReadableRun
from wedgeline.client.status_lists import complete_lists, fetch_wedge_map
from wedgeline.errors import (
    IncompleteRunError,
    RunNotFoundError,
    UnavailableError,
)
from wedgeline.protocol import control
from wedgeline.protocol.added_metadata import AddedMetadata
from wedgeline.protocol.data import BULK_READ_PRIORITY
from wedgeline.protocol.gaps import format_gaps, get_gap_frames
from wedgeline.protocol.limits import convert_timeout, convert_to_integer
from wedgeline.protocol.records import (
    Row,
    decode_bitmap,
    format_numbers,
    pack_rows,
    unpack_rows,
)
from wedgeline.protocol.status import RunStatus
from wedgeline.rpc.frame_headers import iter_frame_headers
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, MAX_WAIT_SECONDS, RegistryClient

if TYPE_CHECKING:
    from wedgeline.client.image_metadata import ImageMetadata

PAGE_SIZE = 50_000
DAMAGED_PAGE_SIZE = 1000  # After a lost archive file, because each further one costs another page.
LOSS_POLL_INTERVAL = 0.5
CURSOR_MODULUS = 1 << 32  # A cursor that a program has saved from version 0.3.3 or earlier can have higher bits.

_Reply = TypeVar("_Reply")


class _OutdatedTableError(Exception):
    """Frames were released after a reader got their table."""


class RunReader(ReadableRun):
    def __init__(self, registry: RegistryClient, records: RecordClient, info: control.RunInfo) -> None:
        super().__init__(info)
        self.registry = registry
        self._records = records
        request = control.GetArchivedObjects(info.run_id)
        locate_objects = functools.partial(registry.call, request, control.ArchivedObjects)
        self.objects = ObjectReader(records, info, locate_objects, lambda: report_losses(registry, info.run_id))
        self.attachments = Attachments(self.objects)
        self._added_metadata_reader = AddedMetadataReader(registry, records, info)

    def __repr__(self) -> str:
        return f"Run(name={self.name!r})"

    def _call(self, request: control.Request, reply_type: type[_Reply], timeout: float | None) -> _Reply:
        return self.registry.call(request, reply_type, timeout)

    @property
    def registry_id(self) -> str:
        return self.registry.registry_id or ""

    def get_labels(self, timeout: float = DEFAULT_TIMEOUT) -> dict[str, str]:
        """Return the current labels. A stage inherits those of its parent, and a reprocessed run its source's."""
        return self._call(control.GetLabels(self.info.run_id), control.RunLabels, timeout).labels

    def list_stages(self, timeout: float = DEFAULT_TIMEOUT) -> list[Self]:
        names = self.get_status(0, timeout).stages if self.info.stage_names else []
        infos = [self._call(control.GetRun(name), control.RunInfo, timeout) for name in names]
        return [type(self)(self.registry, self._records, info) for info in infos]

    def get_parent_code_difference(self, timeout: float = DEFAULT_TIMEOUT) -> str | None:
        if self.info.parent_run_id is None:
            return None
        request = control.GetRunStatus(self.info.parent_run_id, 0)
        try:
            return self._call(request, control.RunStatusReply, timeout).status.code_difference
        except RunNotFoundError:
            return None

    def get_status(self, gap_limit: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> RunStatus:
        """Return the status with whole lists, also for the stages, or with `gap_limit` entries in each."""
        gap_limit = None if gap_limit is None else convert_to_integer("gap_limit", gap_limit)
        page_size = PAGE_SIZE if gap_limit is None else min(gap_limit, PAGE_SIZE)
        request = control.GetRunStatus(self.info.run_id, page_size)
        status = self._call(request, control.RunStatusReply, timeout).status
        complete_lists(self.registry, self.info.run_id, status, gap_limit, timeout)
        return status

    def wait_until_complete(self, timeout: float | None = None, allow_gaps: bool = False) -> RunStatus:
        """Wait until the run is finished and every wedge that can have a result has one."""
        deadline = time.monotonic() + convert_timeout(timeout)
        loss_deadline = deadline
        while True:
            wait_seconds = min(max(deadline - time.monotonic(), 0), MAX_WAIT_SECONDS)
            request = control.GetRunStatus(self.info.run_id, 11, wait_seconds)
            grace_seconds = None if timeout is None else max(deadline - time.monotonic() - wait_seconds, 2)
            status = self._call(request, control.RunStatusReply, grace_seconds).status
            is_lost = status.lost_result_count or (status.required_lost_frame_count and not allow_gaps)
            is_at_risk = status.hung_record_count and not allow_gaps
            if status.is_drained and status.are_copies_counted and not (is_lost or is_at_risk):
                break
            if status.is_drained and not status.are_copies_counted:
                if time.monotonic() >= deadline:
                    raise UnavailableError(f"run {self.name} is not complete after {timeout:g} s: {status.summary}")
                time.sleep(LOSS_POLL_INTERVAL)
            elif status.is_drained:
                loss_deadline = min(loss_deadline, time.monotonic() + DEFAULT_TIMEOUT)  # Receivers may be restarting.
                if time.monotonic() >= loss_deadline:
                    if not is_lost:
                        break  # `status.is_complete` is false.
                    raise IncompleteRunError(
                        self._describe_lost_results(status.lost_result_wedges)
                        if status.lost_result_count
                        else f"run {self.name} has no reachable copy of frames {format_gaps(status.lost_frames)}"
                    )
                time.sleep(LOSS_POLL_INTERVAL)
            elif time.monotonic() >= deadline:
                raise UnavailableError(
                    f"run {self.name} is not complete after {timeout:g} s: {status.completed_wedge_count} of "
                    f"{status.wedge_count} wedges are done, {status.failing_wedge_count} are failing, "
                    f"{status.worker_count} workers serve it, and it is {'' if status.is_finished else 'not '}finished"
                )
        if status.blocking_frame_count and not allow_gaps:
            raise IncompleteRunError(
                f"run {self.name} lacks frames {format_gaps(status.gaps)}; send them again, or exclude them"
            )
        if not status.is_complete and not allow_gaps:
            raise IncompleteRunError(f"run {self.name} is not complete: {status.summary}")
        is_truncated = any(each.truncated_lists for each in (status, *status.stage_statuses))
        return self.get_status() if is_truncated else status

    def _list_wedge_results(self, wedge_index: int, timeout: float) -> list[control.AcceptedResult]:
        return self._call(control.GetResult(self.info.run_id, wedge_index), control.ResultList, timeout).results

    def _describe_lost_results(self, wedge_indexes: Iterable[int]) -> str:
        return (
            f"no reachable receiver holds the results of wedges {format_numbers(wedge_indexes)} of "
            f"run {self.name}; `wedgeline run reprocess` computes them again"
        )

    def read_payloads(self, entries: Sequence[control.AcceptedResult], timeout: float) -> Iterator[bytes]:
        return self.objects.iter_results(entries, timeout)

    def read_added_metadata(self, timeout: float = DEFAULT_TIMEOUT) -> AddedMetadata:
        return self._added_metadata_reader.read_metadata(timeout=timeout)

    def iter_frame_rows(self, numbers: BitMap, timeout: float, awaits_reports: bool = True) -> Iterator[Row]:
        first_frame = 0
        while numbers and first_frame <= numbers.max():
            first_frame = numbers.next_set_bit(first_frame)
            stop = min(numbers.max() + 1, first_frame + PAGE_SIZE)
            request = control.GetFrameTable(self.info.run_id, first_frame, stop - first_frame, awaits_reports)
            page = self._call(request, control.FrameTable, timeout)
            awaits_reports &= not page.has_all_reports
            yield from (row for row in unpack_rows(page.table) if row[0] in numbers)
            first_frame = page.next_frame or stop

    def read_image_metadata(self, numbers: BitMap, timeout: float) -> "ImageMetadata":
        from wedgeline.client.cluster_metadata import collect_image_metadata  # Imports NumPy and h5py.

        def iter_headers(rows: list[Row]) -> Iterator[tuple[int, bytes]]:
            connections, membership = self._records.connections, self.registry.get_membership()
            down_names = self.registry.get_down_names()  # A frame that lacks a header without them is read whole.
            receivers = [receiver for receiver in membership.receivers if receiver.name not in down_names]
            membership = msgspec.structs.replace(membership, receivers=receivers)
            return iter_frame_headers(connections, membership, self.info.frame_set_id, rows, convert_timeout(timeout))

        exports = self._call(control.GetExports(self.info.run_id), control.ExportList, timeout)
        metadata = collect_image_metadata(
            self.iter_frame_rows(numbers, timeout),
            exports.frame_locations,
            self.info.file_wedge_size,
            iter_headers,
            lambda frames: self._iter_frames(frames, timeout, skips_discarded=False),
        )
        metadata.discarded_frames = decode_bitmap(exports.discarded_frames) & numbers
        return metadata

    def _iter_frames(self, numbers: BitMap, timeout: float, skips_discarded: bool) -> Iterator[Frame]:
        def check_missing(rows: list[Row]) -> None:
            request = control.GetFrameTable(self.info.run_id, rows[0][0], 1, awaits_reports=False)
            if self._call(request, control.FrameTable, timeout).archived:
                raise _OutdatedTableError

        first_frame, awaits_reports = 0, True
        lost_frames, unreadable_frames, archive_error = BitMap(), BitMap(), None
        while numbers and first_frame <= numbers.max():
            first_frame = numbers.next_set_bit(first_frame)
            stop = min(numbers.max() + 1, first_frame + (DAMAGED_PAGE_SIZE if archive_error else PAGE_SIZE))
            request = control.GetFrameTable(self.info.run_id, first_frame, stop - first_frame, awaits_reports)
            page = self._call(request, control.FrameTable, timeout)
            awaits_reports &= not page.has_all_reports
            omitted_frames = decode_bitmap(page.lost_frames) if page.lost_frames else BitMap()
            lost_frames |= omitted_frames & numbers
            omitted_frames |= unreadable_frames | (BitMap(range(first_frame, stop)) - numbers)
            if skips_discarded and page.archived:
                omitted_frames |= decode_bitmap(page.archived.discarded_frames)
            if omitted_frames:
                table = pack_rows(row for row in unpack_rows(page.table) if row[0] not in omitted_frames)
                page = msgspec.structs.replace(page, table=table)
            frames = iter_table_frames(self._records, self.info, page, BULK_READ_PRIORITY, timeout, check_missing)
            try:
                with contextlib.suppress(_OutdatedTableError), report_losses(self.registry, self.info.run_id):
                    for frame in frames:
                        first_frame = frame.number + 1
                        yield frame
                    first_frame = page.next_frame or stop
            except ArchiveReadError as error:
                if not error.is_loss:  # The archive is not mounted here, so nothing is known to be lost.
                    raise
                archive_error, first_frame = archive_error or error, min(error.frame_numbers)
                unreadable_frames.update(error.frame_numbers)
            except UnavailableError as error:
                remaining_frames = BitMap(row[0] for row in unpack_rows(page.table) if row[0] >= first_frame)
                if len(remaining_frames) <= 1 and stop > numbers.max() and not (lost_frames or archive_error):
                    raise
                found_frames = get_gap_frames(self._get_status_after(error, timeout).lost_frames)
                if not remaining_frames or remaining_frames.min() not in found_frames:
                    raise
                unreadable_frames |= found_frames
                lost_frames |= (found_frames & numbers) - BitMap(range(first_frame))
        if archive_error:
            raise archive_error
        if lost_frames:
            listing = format_numbers(lost_frames)
            raise UnavailableError(
                f"no receiver has a valid copy of frame {listing} of run {self.name}; "
                "start those that are down, or send it again"
            )

    def _get_status_after(self, read_error: UnavailableError, timeout: float) -> RunStatus:
        """Return the status, which knows the losses that the failed read has found. Without it, raise `read_error`."""
        try:
            return self.get_status(None, min(convert_timeout(timeout), LOSS_QUERY_TIMEOUT))
        except UnavailableError:
            raise read_error from None

    def get_discarded_frames(self, timeout: float = DEFAULT_TIMEOUT) -> list[int]:
        """Return the sorted numbers of the frames that `wedgeline archive --keep hits` has left out."""
        exports = self._call(control.GetExports(self.info.run_id), control.ExportList, timeout)
        return decode_frame_numbers(exports.discarded_frames)

    def get_wedge_history(self, wedge_index: int, timeout: float = DEFAULT_TIMEOUT) -> control.WedgeHistory:
        request = control.GetWedgeHistory(self.info.run_id, wedge_index)
        return self._call(request, control.WedgeHistory, timeout)

    def get_wedge_map(self, timeout: float = DEFAULT_TIMEOUT) -> bytes:
        """Return one `WedgeState` byte for each wedge."""
        return fetch_wedge_map(lambda request: self._call(request, control.WedgeMap, timeout), self.info.run_id)[0]

    def _iter_result_pages(self, after: int, follow: bool, timeout: float) -> Iterator[control.ResultList]:
        after = convert_to_integer("after", after)
        after = after % CURSOR_MODULUS if after > 0 else after
        while True:
            request = control.ListResults(self.info.run_id, after, MAX_WAIT_SECONDS if follow else 0)
            page = self._call(request, control.ResultList, timeout)
            if page.results or page.lost_count:
                yield page
                after += len(page.results) + page.lost_count
            elif page.is_drained or not follow:
                return
