"""A claim on one wedge."""

import contextlib
import itertools
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import msgspec
from pyroaring import BitMap

from wedgeline.client.archive_reader import iter_archived_frames, report_losses
from wedgeline.client.commits import Commit, commit_results, create_stale_token_error
from wedgeline.client.grouping import GroupCollector
from wedgeline.client.prefetch_retry import iter_with_prefetch_retry
from wedgeline.client.validation import add_indexed_counter, encode_hit_frames, validate_counters, validate_crystals
from wedgeline.errors import (
    InvalidRequestError,
    ProtocolError,
    RunNotFoundError,
    WedgelineError,
)
from wedgeline.protocol import control
from wedgeline.protocol.groups import FrameGroup
from wedgeline.protocol.limits import MAX_OBJECT_SIZE, MAX_TEXT_LENGTH, convert_timeout, validate_range, validate_type
from wedgeline.protocol.payloads import get_byte_view
from wedgeline.protocol.records import ROW, ObjectPointer, Payload, Row, decode_bitmap, pack_rows, unpack_rows
from wedgeline.rpc.record_client import PREFETCH_BYTES, RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient

if TYPE_CHECKING:
    from numpy.typing import NDArray


LOCATION_TIMEOUT = 2.0


class _ReleasedError(Exception):
    """Frames were released after their grant. The argument says where the archive has them."""


class Frame(msgspec.Struct, frozen=True, gc=False):
    number: int
    payload: bytes

    def to_array(self, channel: str | None = None) -> "NDArray[Any]":
        """Return the pixels of an image, unchanged, as a new array: the named channel, or the first one."""
        from wedgeline.formats.stream_v2 import decode_image  # Imports NumPy, which opaque frames do not need.

        return decode_image(self.payload, channel)

    @property
    def metadata(self) -> Any:
        """The `metadata` of `send_image`, or the `user_data` of a detector's image. Otherwise an empty dict."""
        from wedgeline.formats.stream_v2 import parse_image

        try:
            return parse_image(self.payload).metadata
        except ProtocolError:
            return {}


def iter_table_frames(
    records: RecordClient,
    run: control.RunInfo,
    source: control.Grant | control.FrameTable,
    priority: int,
    timeout: float,
    check_missing: Callable[[list[Row]], None] | None = None,
    prefetch_bytes: int = PREFETCH_BYTES,
) -> Iterator[Frame]:
    """Yield the frames of `source.table`, released ones included. Receivers serve a lower `priority` first."""

    def fetch_records(table: bytes) -> Iterator[tuple[int, bytes]]:
        options = priority, timeout, check_missing, prefetch_bytes
        return records.iter_records(run.frame_set_id, None, table, source.stripe_size, run.primaries, *options)

    archived = source.archived
    parts: Iterable[tuple[bool, bytes]] = [(False, source.table)]
    if archived:
        archived_frames = decode_bitmap(archived.frames)
        groups = itertools.groupby(unpack_rows(source.table), lambda row: row[0] in archived_frames)
        parts = ((is_archived, pack_rows(rows)) for is_archived, rows in groups)
    for is_archived, table in parts:
        if archived and is_archived:
            frames = iter_archived_frames(archived, unpack_rows(table), convert_timeout(timeout))
        else:
            frames = iter_with_prefetch_retry(fetch_records, table, convert_timeout(timeout))
        yield from itertools.starmap(Frame, frames)


def get_frame_numbers(grant: control.Grant) -> Sequence[int]:
    """Return a range, unless frames in the middle of the wedge are excluded."""
    first_frame, last_frame = ROW.unpack_from(grant.table)[0], ROW.unpack_from(grant.table, -ROW.size)[0]
    numbers = range(first_frame, last_frame + 1)
    return numbers if len(numbers) * ROW.size == len(grant.table) else [row[0] for row in unpack_rows(grant.table)]


def decode_frame_numbers(bitmap: bytes | None) -> list[int]:
    return [] if bitmap is None else list(decode_bitmap(bitmap))


class ReadTimer:
    """Sums the time for which a consumer waits for frames, which tells status whether reads limit the workers."""

    def __init__(self) -> None:
        self.seconds = 0.0

    def iter_timed(self, frames: Iterator[Frame]) -> Iterator[Frame]:
        start_time = time.monotonic()
        for frame in frames:
            self.seconds += time.monotonic() - start_time
            yield frame
            start_time = time.monotonic()


class Lease:
    """Does not renew itself. After `StaleTokenError`, abandon the wedge: another worker has it or will get it."""

    def __init__(
        self, registry: RegistryClient, records: RecordClient, run_info: control.RunInfo, grant: control.Grant
    ) -> None:
        self._registry = registry
        self._records = records
        self.run_info = run_info
        self.grant = grant
        self.run_name = run_info.name
        self.wedge_index = grant.wedge_index
        self.token = grant.token
        self.frame_numbers = get_frame_numbers(grant)
        self.excluded_frames = decode_frame_numbers(grant.excluded_frames)
        self._read_timer = ReadTimer()
        self._collector = GroupCollector(run_info.group_by, grant) if run_info.group_by else None
        self._commit_lock = threading.Lock()
        self._pointer: ObjectPointer | None = None
        self._is_stored = False  # The result has two copies on the receivers.

    def __repr__(self) -> str:
        return f"Lease(run_name={self.run_name!r}, wedge_index={self.wedge_index}, token={self.token})"

    def iter_frames(self, timeout: float = DEFAULT_TIMEOUT) -> Iterator[Frame]:
        """Yield the frames in order. `timeout` applies to each frame."""
        return self._iter_frames(self.grant, timeout)

    def _iter_frames(self, source: control.Grant, timeout: float) -> Iterator[Frame]:
        run = self.run_info

        def check_missing(rows: list[Row]) -> None:
            first_frame, last_frame = self.frame_numbers[0], self.frame_numbers[-1]
            request = control.GetFrameTable(
                run.run_id,
                first_frame,
                last_frame + 1 - first_frame,
                awaits_reports=False,
            )
            with contextlib.suppress(WedgelineError):  # A read needs no registry while the receivers have the frames.
                archived = self._registry.call(request, control.FrameTable, LOCATION_TIMEOUT).archived
                if archived and rows[0][0] in decode_bitmap(archived.frames):
                    raise _ReleasedError(archived)

        while source.table:
            read_count = 0
            frames = iter_table_frames(self._records, run, source, self.token, timeout, check_missing)
            try:
                with report_losses(self._registry, run.run_id):
                    for frame in self._read_timer.iter_timed(frames):
                        read_count += 1
                        if self._collector:
                            self._collector.add_frame(frame)
                        yield frame
                return
            except _ReleasedError as error:
                table = source.table[read_count * ROW.size :]
                source = msgspec.structs.replace(source, table=table, archived=error.args[0])

    def renew(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        request = control.RenewLease(self.grant.run_id, self.wedge_index, self.token)
        try:
            self._registry.call(request, control.Done, timeout)
        except RunNotFoundError as error:
            raise create_stale_token_error(self.token, error) from None

    def release(self, error: str | None = None, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Give the wedge back. With `error`, the attempt counts as failed, and status shows the text."""
        if error is not None:
            validate_type("error", error, str)
        text = error and error[-MAX_TEXT_LENGTH:].encode(errors="replace").decode()
        request = control.ReleaseLease(self.grant.run_id, self.wedge_index, self.token, text)
        self._registry.call(request, control.Done, timeout)

    def commit(
        self,
        result: Payload,
        counters: Mapping[str, int] | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        hit_frames: Iterable[int] | None = None,
        is_complete: bool = True,
        crystal_counts: Mapping[int, int] | None = None,
        indexed_frames: Iterable[int] = (),
        groups: dict[str, FrameGroup] | None = None,
    ) -> None:
        """Store `result`, and ask the registry to accept it. Safe to repeat with the same bytes.

        The registry stores a result of at most 1,024 bytes itself, if it has room. Any other goes to two receivers.

        `hit_frames` names the frames that are hits, and so marks the others as not being hits. None marks no frame.
        Pass `is_complete=False` if the result may omit frames: then no frame counts as a non-hit.

        `crystal_counts`, by frame number, and `indexed_frames` count in the groups of a run that has `group_by`. In
        such a run, the frames that `iter_frames` has not yielded are read first, for their metadata. A caller that has
        collected the `groups` itself passes them instead.
        """
        convert_timeout(timeout)  # An invalid argument must not bind the token to these bytes.
        counts, indexed = validate_crystals(crystal_counts or {}, indexed_frames, self.frame_numbers)
        if groups is None:
            groups = self._collect_groups(counts, indexed, timeout)
        view = get_byte_view("result", result)
        validate_range("the size of the result", len(view), 0, MAX_OBJECT_SIZE)
        valid_counters = validate_counters({} if counters is None else counters)
        if crystal_counts is not None or indexed:
            add_indexed_counter(valid_counters, len(indexed))
        encoded_hit_frames = encode_hit_frames(hit_frames, self.frame_numbers)
        pointer = ObjectPointer.create(self.grant.run_id, self.token, view)
        with self._commit_lock:
            # The token is the address of the result, and one address must never get two contents.
            if self._pointer not in (None, pointer):
                self.renew(timeout)
                raise InvalidRequestError(f"token {self.token} was already committed with different bytes")
            self._pointer = pointer
        request = control.CommitResult(
            self.wedge_index,
            pointer,
            valid_counters,
            encoded_hit_frames,
            bool(is_complete),
            self._read_timer.seconds,
            groups,
        )
        commit = Commit(request, view, self._is_stored)
        try:
            commit_results(self._registry, self._records, self.run_info, [commit], timeout)
        finally:
            self._is_stored |= commit.is_stored
        if commit.error:
            raise commit.error

    def _collect_groups(self, counts: dict[int, int], indexed: BitMap, timeout: float) -> dict[str, FrameGroup]:
        def fetch_frames(source: control.Grant) -> Iterator[Frame]:
            self.renew(timeout)  # The read gets a whole lease duration, and a stale lease reads nothing.
            return self._iter_frames(source, timeout)

        if self._collector is None:
            return {}
        self._collector.read_remaining_frames(fetch_frames)
        return self._collector.create_groups(counts, indexed)
