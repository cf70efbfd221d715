"""Reads and stores the added metadata of a frame set. `protocol/added_metadata.py` has the rules for its values.

A writer compares its chunks with the stored ones, writes them to two receivers, and commits their pointers together
with the number of chunks that it has compared. The registry refuses the commit if a later chunk overlaps one of them,
and the writer then compares that chunk too. So of two concurrent callers that contradict each other, exactly one
succeeds, and the coordinator never handles the values of a call.
"""

import contextlib
import itertools
import logging
import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.client.archive_reader import get_layout, is_mounted
from wedgeline.errors import InvalidRequestError, UnavailableError, WedgelineError
from wedgeline.formats.added_metadata_files import read_chunk_payloads
from wedgeline.protocol import control
from wedgeline.protocol.added_metadata import AddedMetadata, MetadataChunk, decode_chunk, encode_chunk
from wedgeline.protocol.limits import MAX_FRAME_COUNT, convert_timeout
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE
from wedgeline.protocol.records import ObjectPointer, Row, format_ranges, pack_rows
from wedgeline.rpc.object_upload import OutgoingObject
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, RegistryClient

ALL_FRAMES = range(MAX_FRAME_COUNT)
CANCEL_TIMEOUT = 2.0

logger = logging.getLogger(__name__)


class _OutdatedListingError(Exception):
    """Its argument is a later listing, which has a further lost chunk, or shows that the losses are final."""


def get_chunk_frames(entries: Iterable[control.ChunkEntry]) -> BitMap:
    return BitMap().union(*(BitMap(entry.frame_numbers) for entry in entries))


def _can_read_chunks(location: control.FrameLocation) -> bool:
    """Return whether a chunk that this host does not find in the directory of `location` is absent from it."""
    try:
        read_chunk_payloads(get_layout(location))
    except OSError:
        return False
    is_own_export = not location.marker_id and location.directory.host == socket.gethostname()
    return is_own_export or is_mounted(location)


class ChunkStore:
    """The chunks of the frame set of one run."""

    def __init__(self, registry: RegistryClient, records: RecordClient, info: control.RunInfo) -> None:
        self._registry = registry
        self._records = records
        self._info = info

    def list_chunks(
        self, frame_numbers: range = ALL_FRAMES, after: int = 0, timeout: float = DEFAULT_TIMEOUT
    ) -> control.ChunkList:
        request = control.ListChunks(self._info.run_id, frame_numbers.start, frame_numbers.stop, after)
        return self._registry.call(request, control.ChunkList, timeout)

    def iter_stored_payloads(
        self,
        entries: Sequence[control.ChunkEntry],
        timeout: float,
        check_missing: Callable[[list[Row]], None] | None = None,
    ) -> Iterator[bytes]:
        """Yield the payload of each of `entries` from the receivers. No chunk is ever released."""
        for series, group in itertools.groupby(entries, lambda entry: entry.pointer.series):
            table = pack_rows(entry.pointer.row for entry in group)
            records = self._records.iter_records(
                series.collection_id,
                series.origin,
                table,
                OBJECT_STRIPE_SIZE,
                self._info.primaries,
                timeout=timeout,
                check_missing=check_missing,
            )
            yield from (payload for _, payload in records)

    def iter_chunks(self, listing: control.ChunkList, timeout: float) -> Iterator[tuple[int, MetadataChunk]]:
        """Yield each chunk with its object id. One that no receiver has comes from the archive or from an export.

        A chunk that is lost for good is omitted, so its values count as unknown and can be added again. The registry
        may learn of a loss only after `listing`, as it does after a takeover. The read then goes on with a later one.
        """
        unread_entries = {entry.pointer.object_id: entry for entry in listing.entries}
        while True:
            try:
                for object_id, chunk in self._iter_listed_chunks(listing, timeout):
                    del unread_entries[object_id]
                    yield object_id, chunk
                return
            except _OutdatedListingError as error:
                listing = replace(error.args[0], entries=list(unread_entries.values()))

    def _iter_listed_chunks(self, listing: control.ChunkList, timeout: float) -> Iterator[tuple[int, MetadataChunk]]:
        def check_missing(_: list[Row]) -> None:
            current = self.list_chunks(timeout=timeout)
            has_become_final = current.is_loss_final and not listing.is_loss_final
            if has_become_final or not lost_ids.issuperset(current.lost_object_ids):
                raise _OutdatedListingError(current)

        lost_ids = set(listing.lost_object_ids)
        entries = [entry for entry in listing.entries if entry.pointer.object_id not in lost_ids]
        entries.sort(key=lambda entry: entry.pointer.object_id)
        for entry, payload in zip(entries, self.iter_stored_payloads(entries, timeout, check_missing), strict=True):
            yield entry.pointer.object_id, decode_chunk(payload)
        lost_entries = {each.pointer.object_id: each for each in listing.entries if each.pointer.object_id in lost_ids}
        for object_id, payload in self._iter_file_payloads(timeout) if lost_entries else ():
            if object_id in lost_entries and lost_entries[object_id].pointer.matches_payload(payload):
                del lost_entries[object_id]
                yield object_id, decode_chunk(payload)
        if not (entries := list(lost_entries.values())):
            return
        frames = format_ranges(entry.frame_numbers for entry in entries)
        problem = f"no reachable receiver holds the added metadata of frames {frames} of run {self._info.name}"
        if listing.is_loss_final:
            logger.warning("%s; those values are unknown until they are added again", problem)
            return
        try:  # A receiver may return within `timeout`.
            payloads = self.iter_stored_payloads(entries, timeout, check_missing)
            yield from zip(lost_entries, map(decode_chunk, payloads), strict=True)
        except UnavailableError:
            raise UnavailableError(f"{problem}; start the receivers that are down") from None

    def _iter_file_payloads(self, timeout: float) -> Iterator[tuple[int, bytes]]:
        exports = self._registry.call(control.GetExports(self._info.run_id), control.ExportList, timeout)
        for location in exports.frame_locations:
            with contextlib.suppress(OSError):
                yield from read_chunk_payloads(get_layout(location)).items()

    def add_chunks(self, chunks: Sequence[MetadataChunk], timeout: float = DEFAULT_TIMEOUT) -> None:
        """Store all of `chunks` or none. They must be in ascending order, and must not overlap each other."""
        deadline = time.monotonic() + convert_timeout(timeout)
        while chunks:
            chunks, compared_count = self._compare_chunks(chunks, 0, timeout)
            if not chunks or self._try_commit(chunks, compared_count, timeout):
                return
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"the frame metadata of run {self._info.name} is not stored after {timeout:g} s; repeat the call"
                )

    def _compare_chunks(
        self, chunks: Sequence[MetadataChunk], after: int, timeout: float
    ) -> tuple[list[MetadataChunk], int]:
        """Compare `chunks` with the stored ones from the index `after` on.

        Return those of `chunks` that have a new value, and the number of stored chunks.
        """
        frame_numbers = range(chunks[0].first_frame, chunks[-1].first_frame + chunks[-1].frame_count)
        listing = self.list_chunks(frame_numbers, after, timeout)
        stored_chunks = dict(self.iter_chunks(listing, timeout))
        if unread_entries := [entry for entry in listing.entries if entry.pointer.object_id not in stored_chunks]:
            self._require_final_loss(unread_entries, [*chunks, *stored_chunks.values()], timeout)
        stored = AddedMetadata(stored_chunks.values())
        try:
            return list(filter(stored.compare_chunk, chunks)), listing.chunk_count
        except InvalidRequestError as error:
            raise InvalidRequestError(f"in run {self._info.name}, {error}; no value of this call is stored") from None

    def _require_final_loss(
        self, entries: list[control.ChunkEntry], known_chunks: list[MetadataChunk], timeout: float
    ) -> None:
        """Refuse a write while one of `entries`, which are unreadable, may return and contradict it.

        A chunk with the checksum of one of `known_chunks` cannot, so the call that stored it can always be repeated.
        """
        known_contents = {ObjectPointer.create(0, 0, encode_chunk(chunk)).row[1:] for chunk in known_chunks}
        if not (entries := [entry for entry in entries if entry.pointer.row[1:] not in known_contents]):
            return
        listing = self.list_chunks(timeout=timeout)
        final_ids = set(listing.lost_object_ids) - set(listing.quarantined_object_ids)
        exports = self._registry.call(control.GetExports(self._info.run_id), control.ExportList, timeout)
        if not (listing.is_loss_final and final_ids.issuperset(entry.pointer.object_id for entry in entries)):
            cause = "a receiver has a copy that may become readable again"
        elif location := next((each for each in exports.frame_locations if not _can_read_chunks(each)), None):
            cause = f"this host cannot read {location.directory.format_path()}, which may have a copy"
        else:
            return
        raise UnavailableError(
            f"the added metadata of frames {format_ranges(entry.frame_numbers for entry in entries)} of run "
            f"{self._info.name} cannot be compared with the new values, and {cause}; no value of this call is stored"
        )

    def _try_commit(self, chunks: Sequence[MetadataChunk], compared_count: int, timeout: float) -> bool:
        """Return False if the reservation has ended, as it does at a takeover."""
        info, keys = self._info, sorted({key for chunk in chunks for key in chunk.columns})
        reservation = control.ReserveChunks(info.run_id, len(chunks), keys)
        first_id = self._registry.call(reservation, control.ChunkReservation, timeout).first_object_id
        objects = [
            OutgoingObject(ObjectPointer.create(info.frame_set_id, object_id, payload), payload)
            for object_id, payload in enumerate(map(encode_chunk, chunks), first_id)
        ]
        entries = [
            control.ChunkEntry(item.pointer, chunk.first_frame, chunk.frame_count)
            for item, chunk in zip(objects, chunks, strict=True)
        ]
        commit = control.CommitChunks(info.run_id, first_id, entries, keys, compared_count)
        try:
            self._records.write_objects(objects, info.primaries, timeout)
            while (outcome := self._registry.call(commit, control.ChunkCommit, timeout).outcome) == "outdated":
                commit = replace(commit, compared_count=self._compare_chunks(chunks, commit.compared_count, timeout)[1])
        except InvalidRequestError:
            with contextlib.suppress(WedgelineError):  # The reservation also ends by itself, only later.
                self._registry.call(replace(commit, entries=[]), control.ChunkCommit, CANCEL_TIMEOUT)
            raise
        return outcome == "stored"


class AddedMetadataReader:
    """Keeps the values that it has read, and fetches each chunk once."""

    def __init__(self, registry: RegistryClient, records: RecordClient, info: control.RunInfo) -> None:
        self._store = ChunkStore(registry, records, info)
        self._metadata = AddedMetadata()
        self._object_ids: set[int] = set()
        self._lost_entries: dict[int, control.ChunkEntry] = {}  # The entries are keyed by object id.
        self._read_count = 0  # Every chunk below this index has been read.
        self._lock = threading.Lock()

    def read_metadata(self, frame_numbers: range | None = None, timeout: float = DEFAULT_TIMEOUT) -> AddedMetadata:
        """Return at least the present values of `frame_numbers`, or of all frames. Each call updates one object."""
        with self._lock:
            numbers = ALL_FRAMES if frame_numbers is None else frame_numbers
            listing = self._store.list_chunks(numbers, self._read_count, timeout)
            entries = [entry for entry in listing.entries if entry.pointer.object_id not in self._object_ids]
            for object_id, chunk in self._store.iter_chunks(replace(listing, entries=entries), timeout):
                self._metadata.add_chunk(chunk)
                self._object_ids.add(object_id)
            listed_entries = self._lost_entries | {entry.pointer.object_id: entry for entry in entries}
            self._lost_entries = {key: each for key, each in listed_entries.items() if key not in self._object_ids}
            self._metadata.lost_frames = get_chunk_frames(self._lost_entries.values())
            if frame_numbers is None and not self._lost_entries:  # A lost chunk can return, so it is listed again.
                self._read_count = listing.chunk_count
            return self._metadata
