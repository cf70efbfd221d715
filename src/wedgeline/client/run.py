"""One run: its senders, status, frames and results."""

import contextlib
import functools
import math
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any

import msgspec
from pyroaring import BitMap

from wedgeline.client.lease import Frame, decode_frame_numbers, iter_table_frames
from wedgeline.client.reservation import register_run
from wedgeline.client.validation import encode_frame_numbers
from wedgeline.errors import (
    IncompleteRunError,
    InvalidRequestError,
    PreconditionError,
    RunExistsError,
    RunNotFoundError,
    UnavailableError,
)
from wedgeline.protocol import control, limits
from wedgeline.protocol.limits import validate_name, validate_range
from wedgeline.protocol.payloads import get_byte_view
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import (
    Payload,
    Row,
    compute_checksum,
    decode_bitmap,
    format_ranges,
    iter_ranges,
    pack_rows,
    unpack_rows,
)
from wedgeline.protocol.status import Gap, Health, RunStatus
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, MAX_WAIT_SECONDS, RegistryClient
from wedgeline.sender.api import DEFAULT_BUFFER_BYTES, OverflowPolicy, Sender

if TYPE_CHECKING:
    from wedgeline.client.export_audit import FileMapper
    from wedgeline.formats.image_format import ImageFormat

DIAGNOSIS_TIMEOUT = 2.0
PAGE_SIZE = 50_000
LOSS_POLL_INTERVAL = 0.5
BULK_READ_PRIORITY = 2**63 - 1  # After every worker, whose priority is its token.


class _OutdatedTableError(Exception):
    """Frames were released after a reader got their table."""


class Result(msgspec.Struct, frozen=True):
    wedge_index: int
    token: int
    worker_id: str
    payload: bytes
    cursor: int  # Commit order within the run, from 1.
    counters: dict[str, int]
    hit_frames: list[int] | None = None  # Sorted. None if the processor marked no frames.
    excluded_frames: list[int] = []  # Sorted. The frames of the wedge that the processor did not get.


def create_run(
    registry: RegistryClient,
    records: RecordClient,
    name: str,
    processor: str | None,
    wedge_size: int,
    metadata: Mapping[str, Any],
    attachments: Mapping[str, Payload],
    expected_frame_count: int | None,
    source_run_id: int | None,
    timeout: float | None,
    exist_ok: bool = False,
    image_format: "ImageFormat | None" = None,
) -> "Run":
    """Reserve ids, store the attachments under them, and only then make the run visible."""
    validate_name("run name", name)
    validate_range("wedge_size", wedge_size, 1, limits.MAX_WEDGE_SIZE)
    format_attachments = {}
    if image_format is not None:
        from wedgeline.formats.image_format import encode_attachments  # Imports NumPy, which opaque frames do not need.

        format_attachments = encode_attachments(image_format, attachments)
        attachments = {**attachments, **format_attachments}
    validate_range("the number of attachments", len(attachments), 0, limits.MAX_ATTACHMENT_COUNT)
    try:
        metadata_json = msgspec.json.encode(dict(metadata))
    except (TypeError, ValueError) as error:
        raise InvalidRequestError(f"metadata is not JSON data: {error}") from None
    validate_range("the size of metadata", len(metadata_json), 0, limits.MAX_METADATA_SIZE)
    views = {key: get_byte_view(f"attachment {key!r}", payload) for key, payload in attachments.items()}
    for key, view in views.items():
        validate_name("attachment name", key)
        validate_range(f"the size of attachment {key}", len(view), 0, limits.MAX_OBJECT_SIZE)
    try:
        request = control.CreateRun(
            0, name, processor, wedge_size, metadata_json, {}, expected_frame_count, source_run_id
        )
        run = Run(registry, records, register_run(registry, records, request, views, timeout))
        if image_format is not None:
            run.image_format = image_format
        return run
    except RunExistsError:
        if not exist_ok:
            raise
    run = Run(registry, records, registry.call(control.GetRun(name), control.RunInfo, timeout))
    checksums = {key: (len(view), compute_checksum(view)) for key, view in views.items()}
    stored_checksums = {key: pointer.row[1:] for key, pointer in run.info.attachments.items()}
    # The attachment of an image format has its creation time, so the format is compared instead.
    compared_keys = (checksums.keys() | stored_checksums.keys()) - format_attachments.keys()
    for parameter, is_equal in (
        ("processor", run.processor == processor),
        ("wedge_size", run.wedge_size == wedge_size),
        ("metadata", run.metadata == msgspec.json.decode(metadata_json)),
        ("attachments", all(stored_checksums.get(key) == checksums.get(key) for key in compared_keys)),
        ("image_format", image_format is None or run.image_format == image_format),
        ("expected_frame_count", run.info.expected_frame_count == expected_frame_count),
    ):
        if not is_equal:
            raise RunExistsError(f"run {name} already exists, and differs in {parameter}; choose another name")
    return run


class Attachments(Mapping[str, bytes]):
    """The attachments of a run. Each is fetched on first use."""

    def __init__(self, records: RecordClient, info: control.RunInfo) -> None:
        self._names = info.attachments.keys()
        self._read = functools.cache(lambda name: records.read_object(info.attachments[name], info.primaries))

    def __getitem__(self, name: str) -> bytes:
        try:
            return self._read(name)
        except UnavailableError as error:
            remedy = f"if it is lost, `wedgeline run reprocess --attach {name}=FILE` replaces it"
            raise UnavailableError(f"cannot read attachment {name}: {error}; {remedy}") from None

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


class Run:
    def __init__(self, registry: RegistryClient, records: RecordClient, info: control.RunInfo) -> None:
        self._registry = registry
        self._records = records
        self.info = info
        self.name = info.name
        self.processor = info.processor
        self.wedge_size = info.wedge_size
        self.metadata: dict[str, Any] = msgspec.json.decode(info.metadata_json)
        self.attachments = Attachments(records, info)

    def __repr__(self) -> str:
        return f"Run(name={self.name!r})"

    @functools.cached_property
    def image_format(self) -> "ImageFormat | None":
        """The format that `create_run` was given. It is fetched on first use."""
        from wedgeline.formats.image_format import load_image_format

        return load_image_format(self.attachments)

    def open_sender(
        self,
        buffer_bytes: int = DEFAULT_BUFFER_BYTES,
        on_overflow: OverflowPolicy = "block",
        partition: Partition | None = None,
        timeout: float | None = None,
    ) -> Sender:
        """Become the only writer of `partition` (default: every frame).

        A frame fails with `UnavailableError` once nothing could be acknowledged for `timeout` seconds. The default is
        10 minutes.
        """
        return Sender(
            self._registry,
            self.info,
            partition or Partition(),
            buffer_bytes,
            on_overflow,
            timeout,
            lambda: self.image_format,
        )

    def finish(
        self,
        frame_count: int | None = None,
        reason: str | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        stopped_early: bool = False,
    ) -> None:
        """Fix the frame count. If senders of partitions have yet to close, that happens after the last of them.

        The default `frame_count` covers every frame that is saved, has failed or is in the buffer of a sender. It is
        at least `expected_frame_count`, unless `stopped_early` states that the remaining frames were never taken.
        """
        if frame_count is not None:
            validate_range("frame_count", frame_count, 0, limits.MAX_FRAME_COUNT)
        request = control.FinishRun(self.info.run_id, frame_count, reason, bool(stopped_early))
        start_time = time.monotonic()
        try:
            self._registry.call(request, control.Done, timeout)
        except UnavailableError:
            if (
                timeout is not None
                and time.monotonic() - start_time >= timeout
                and (cause := self._find_finish_cause())
            ):
                raise UnavailableError(f"run {self.name} is not finished after {timeout:g} s: {cause}") from None
            raise

    def _find_finish_cause(self) -> str | None:
        """Return what a finish waits for, or None if the registry does not answer."""
        try:
            findings = self.get_status(0, DIAGNOSIS_TIMEOUT).findings
        except UnavailableError:
            return None
        problems = [finding.detail for finding in findings if finding.health == Health.CRITICAL]
        return " | ".join(problems) or "the last frames of its sender are still being collected; repeat the call"

    def exclude_frames(
        self, frame_numbers: Iterable[int], reason: str, timeout: float | None = DEFAULT_TIMEOUT
    ) -> None:
        """Process the wedges of these frames without them. Permanent, and refused if one of the wedges has a result."""
        self._request_exclusion(encode_frame_numbers("frame_numbers", frame_numbers), reason, timeout)

    def exclude_gaps(self, reason: str, timeout: float | None = DEFAULT_TIMEOUT) -> int:
        """Exclude every gap that is not pending, and return the number of their frames."""
        return len(decode_bitmap(self._request_exclusion(None, reason, timeout).frames))

    def _request_exclusion(self, frames: bytes | None, reason: str, timeout: float | None) -> control.ExcludedFrames:
        if not isinstance(reason, str):
            raise InvalidRequestError(f"reason is {type(reason).__name__}, expected a string")
        validate_range("the length of reason", len(reason), 0, limits.MAX_TEXT_LENGTH)
        request = control.ExcludeFrames(self.info.run_id, frames, reason)
        return self._registry.call(request, control.ExcludedFrames, timeout)

    def pause(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Grant no further wedge until `resume`. Ingest continues, and open leases can still commit."""
        self._registry.call(control.SetPaused(self.info.run_id, True), control.Done, timeout)

    def resume(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        self._registry.call(control.SetPaused(self.info.run_id, False), control.Done, timeout)

    def get_status(self, gap_limit: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> RunStatus:
        """Return the status with every gap, lost frame and excluded frame, or `gap_limit` ranges of each."""
        page_size = PAGE_SIZE if gap_limit is None else min(gap_limit, PAGE_SIZE)
        request = control.GetRunStatus(self.info.run_id, page_size)
        status = self._registry.call(request, control.RunStatusReply, timeout).status
        for gaps in (status.gaps, status.lost_frames, status.excluded_frames):
            last_page_size = len(gaps)
            while last_page_size == PAGE_SIZE and (gap_limit is None or len(gaps) < gap_limit):
                page_request = control.GetGaps(
                    self.info.run_id,
                    gaps[-1].last_frame + 1,
                    PAGE_SIZE,
                    is_lost=gaps is status.lost_frames,
                    is_excluded=gaps is status.excluded_frames,
                )
                page = self._registry.call(page_request, control.GapList, timeout).gaps
                gaps += page
                last_page_size = len(page)
            del gaps[len(gaps) if gap_limit is None else gap_limit :]
        return status

    def wait_until_complete(self, timeout: float | None = None, allow_gaps: bool = False) -> RunStatus:
        """Wait until the run is finished and every wedge that can have a result has one."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        loss_deadline = deadline
        while True:
            wait_seconds = min(max(deadline - time.monotonic(), 0), MAX_WAIT_SECONDS)
            request = control.GetRunStatus(self.info.run_id, 11, wait_seconds)
            grace_seconds = None if timeout is None else max(deadline - time.monotonic() - wait_seconds, 2)
            status = self._registry.call(request, control.RunStatusReply, grace_seconds).status
            if status.is_drained and not status.lost_result_count:
                break
            if status.is_drained:
                loss_deadline = min(loss_deadline, time.monotonic() + DEFAULT_TIMEOUT)  # Receivers may be restarting.
                if time.monotonic() >= loss_deadline:
                    raise IncompleteRunError(self._describe_lost_results(status.lost_result_wedges))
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
        return self.get_status() if status.gap_count > len(status.gaps) else status

    def get_result(self, wedge_index: int, timeout: float = DEFAULT_TIMEOUT) -> Result | None:
        validate_range("wedge_index", wedge_index, 0, limits.MAX_FRAME_COUNT)
        reply = self._registry.call(control.GetResult(self.info.run_id, wedge_index), control.ResultList, timeout)
        if any(entry.is_lost for entry in reply.results):
            raise UnavailableError(self._describe_lost_results([wedge_index]))
        return next(self.read_results(reply.results, timeout), None)

    def iter_results(
        self, after: int | None = None, follow: bool = False, timeout: float = DEFAULT_TIMEOUT
    ) -> Iterator[Result]:
        """Yield the results after the cursor `after`, in commit order. With `follow`, until the run is drained.

        Results that are lost for good raise `UnavailableError` only after all the others.
        """
        lost_count = 0
        for page in self._iter_result_pages(after or 0, follow, timeout):
            readable_entries = [entry for entry in page.results if not entry.is_lost]
            lost_count += page.lost_count + len(page.results) - len(readable_entries)
            yield from self.read_results(readable_entries, timeout)
        if lost_count:
            raise UnavailableError(self._describe_lost_results(self.get_status(100, timeout).lost_result_wedges))

    def _describe_lost_results(self, wedge_indexes: Iterable[int]) -> str:
        return (
            f"no reachable receiver holds the results of wedges {format_ranges(iter_ranges(BitMap(wedge_indexes)))} of "
            f"run {self.name}; `wedgeline run reprocess` computes them again"
        )

    def list_accepted_results(self, timeout: float = DEFAULT_TIMEOUT, after: int = 0) -> list[control.AcceptedResult]:
        """Return the results after the cursor `after` in commit order. `read_results` fetches their payloads."""
        return [entry for page in self._iter_result_pages(after, False, timeout) for entry in page.results]

    def read_results(self, entries: list[control.AcceptedResult], timeout: float = DEFAULT_TIMEOUT) -> Iterator[Result]:
        payloads = self._records.iter_objects([entry.pointer for entry in entries], self.info.primaries, timeout)
        for entry, payload in zip(entries, payloads, strict=True):
            token = entry.pointer.object_id
            hit_frames = None if entry.hit_frames is None else list(decode_bitmap(entry.hit_frames))
            excluded_frames = decode_frame_numbers(entry.excluded_frames)
            yield Result(
                entry.wedge_index,
                token,
                entry.worker_id,
                payload,
                entry.cursor,
                entry.counters,
                hit_frames,
                excluded_frames,
            )

    def read_frame(self, frame_number: int, timeout: float = DEFAULT_TIMEOUT) -> bytes | None:
        """Return None if the frame is not saved. A saved frame without a readable copy is an `UnavailableError`."""
        frame = next(self._iter_frames(range(frame_number, frame_number + 1), timeout, skips_discarded=False), None)
        return frame.payload if frame else None

    def iter_frames(self, frame_numbers: range, timeout: float = DEFAULT_TIMEOUT) -> Iterator[Frame]:
        """Yield the saved frames among the consecutive `frame_numbers`, in order, except those discarded for good.

        Frames that are lost for good raise `UnavailableError` only after all the others.
        """
        return self._iter_frames(frame_numbers, timeout, skips_discarded=True)

    def _iter_frames(self, frame_numbers: range, timeout: float, skips_discarded: bool) -> Iterator[Frame]:
        validate_range("frame number", frame_numbers.start, 0, limits.MAX_FRAME_COUNT)
        validate_range("the step of frame_numbers", frame_numbers.step, 1, 1)

        def check_missing(rows: list[Row]) -> None:
            request = control.GetFrameTable(self.info.run_id, rows[0][0], 1, awaits_reports=False)
            if self._registry.call(request, control.FrameTable, timeout).archived:
                raise _OutdatedTableError

        first_frame, awaits_reports = frame_numbers.start, True
        lost_frames = BitMap()
        while first_frame < frame_numbers.stop:
            stop = min(frame_numbers.stop, first_frame + PAGE_SIZE)
            request = control.GetFrameTable(self.info.run_id, first_frame, stop - first_frame, awaits_reports)
            page = self._registry.call(request, control.FrameTable, timeout)
            awaits_reports &= not page.has_all_reports
            omitted_frames = decode_bitmap(page.lost_frames) if page.lost_frames else BitMap()
            lost_frames |= omitted_frames
            if skips_discarded and page.archived:
                omitted_frames |= decode_bitmap(page.archived.discarded_frames)
            if omitted_frames:
                table = pack_rows(row for row in unpack_rows(page.table) if row[0] not in omitted_frames)
                page = msgspec.structs.replace(page, table=table)
            with contextlib.suppress(_OutdatedTableError):
                for frame in iter_table_frames(
                    self._records, self.info, page, BULK_READ_PRIORITY, timeout, check_missing
                ):
                    first_frame = frame.number + 1
                    yield frame
                first_frame = stop
        if lost_frames:
            numbers = format_ranges(iter_ranges(lost_frames))
            raise UnavailableError(f"no receiver has a valid copy of frame {numbers} of run {self.name}; send it again")

    def get_discarded_frames(self, timeout: float = DEFAULT_TIMEOUT) -> list[int]:
        """Return the sorted numbers of the frames that `wedgeline archive --keep hits` has left out."""
        exports = self._registry.call(control.GetExports(self.info.run_id), control.ExportList, timeout)
        return decode_frame_numbers(exports.discarded_frames)

    def get_wedge_history(self, wedge_index: int, timeout: float = DEFAULT_TIMEOUT) -> control.WedgeHistory:
        request = control.GetWedgeHistory(self.info.run_id, wedge_index)
        return self._registry.call(request, control.WedgeHistory, timeout)

    def get_wedge_map(self, timeout: float = DEFAULT_TIMEOUT) -> bytes:
        """Return one `WedgeState` byte for each wedge."""
        return self._registry.call(control.GetWedgeMap(self.info.run_id), control.WedgeMap, timeout).states

    def reprocess(
        self,
        name: str,
        processor: str | None = None,
        wedge_size: int | None = None,
        metadata: Mapping[str, Any] | None = None,
        attachments: Mapping[str, Payload] | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> "Run":
        """Create a run over the same frames. `metadata` and `attachments` add to and override those of this run."""
        if not (processor or self.processor):
            raise InvalidRequestError(f"run {self.name} has no processor to inherit; name one for run {name!s:.200}")
        inherited = {key: self.attachments[key] for key in self.attachments if key not in (attachments or {})}
        return create_run(
            self._registry,
            self._records,
            name,
            processor or self.processor,
            self.wedge_size if wedge_size is None else wedge_size,
            {**self.metadata, **(metadata or {})},
            {**inherited, **(attachments or {})},
            self.info.expected_frame_count,
            self.info.run_id,
            timeout,
        )

    def set_priority(self, priority: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Set the weight of this run in the share of grants, from 1 to 1000."""
        self._registry.call(control.SetPriority(self.info.run_id, priority), control.Done, timeout)

    def delete(self, force: bool = False, timeout: float = DEFAULT_TIMEOUT, map_files: "FileMapper" = map) -> None:
        """Delete the results and attachments, and the frames unless another run shares them.

        Without `force`, all of that is first read back from its recorded exports, and no sender may be open.
        `map_files` can be the `map` of a process pool, to read several wedge files at once.
        """
        from wedgeline.client.export_audit import ExportAudit  # Imports h5py, which would slow the start of a worker.

        audit = ExportAudit(self._registry, self.info, timeout, map_files)
        try:
            request = control.DeleteRun(self.info.run_id, force, None if force else audit.verify_contents())
            self._registry.call(request, control.Done, timeout)
        except RunNotFoundError:
            pass  # Repeating a deletion succeeds.
        except PreconditionError as error:
            raise PreconditionError("; ".join(filter(None, [str(error), audit.describe_problems()]))) from None

    def _iter_result_pages(self, after: int, follow: bool, timeout: float) -> Iterator[control.ResultList]:
        while True:
            request = control.ListResults(self.info.run_id, after, MAX_WAIT_SECONDS if follow else 0)
            page = self._registry.call(request, control.ResultList, timeout)
            if page.results or page.lost_count:
                yield page
                after += len(page.results) + page.lost_count
            elif page.is_drained or not follow:
                return


def format_gaps(gaps: Iterable[Gap]) -> str:
    return format_ranges(range(gap.first_frame, gap.last_frame + 1) for gap in gaps)
