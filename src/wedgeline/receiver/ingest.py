"""The write path: receive, forward, verify, store, answer."""

import threading
import time
from functools import partial

from wedgeline.errors import DiskFullError, ProtocolError, WedgelineError
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.columns import list_numbers
from wedgeline.protocol.limits import MAX_DATA_HEADER_SIZE, MAX_FRAME_COUNT
from wedgeline.protocol.messages import Failure
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.disk_space import MINIMUM_FREE_BYTES, SpaceRequirement
from wedgeline.receiver.forwarding import Forwarder
from wedgeline.receiver.incoming import IncomingEntry
from wedgeline.storage import layout
from wedgeline.storage.store import EntryLocation
from wedgeline.transport.connection import Connection
from wedgeline.units import format_size

MAX_CREDIT = 128 << 20
BATCH_STALL_TIMEOUT = 2.0  # A peer that stops in the middle of a batch loses its connection.


class _InboundStream:
    """Replies come from disk and forwarding threads, which must never wait for one peer."""

    def __init__(self, connection: Connection, request: data.OpenWriteStream) -> None:
        self.connection = connection
        self.is_copy = request.is_copy
        self.shares_credit = request.shares_credit
        self.expected_domain = request.failure_domain
        self.credit: data.Credit | None = None
        self._lock = threading.Lock()
        self._is_open = True

    def send_reply(self, reply: data.Credit | data.CopyOutcome) -> None:
        encoded = encode_message(reply)
        with self._lock:
            # Otherwise the peer is gone, or has not read thousands of replies.
            if self._is_open and self.connection.try_send(encoded) < len(encoded):
                self.connection.shutdown()

    def send_outcome(self, batch_id: int, receiver: str, disk_id: str | None, failure: Failure | None) -> None:
        self.send_reply(data.CopyOutcome(batch_id, receiver, disk_id, failure))

    def mark_closed(self) -> None:
        with self._lock:
            self._is_open = False


class Ingest:
    def __init__(self, context: ReceiverContext) -> None:
        self._context = context
        self._forwarder = Forwarder(context)
        self._streams: set[_InboundStream] = set()
        self._credit_lock = threading.Lock()
        self._space_requirement = SpaceRequirement()

    @property
    def is_full(self) -> bool:
        store = self._context.store
        return store.accepts_writes and store.get_largest_free_size() < self._space_requirement.required_bytes

    def get_refusal(self) -> str | None:
        """Return why the frames that were offered last would be refused."""
        return self._get_refusal(self._space_requirement.required_bytes)

    def _get_refusal(self, required_bytes: int) -> str | None:
        admission, store = self._context.admission, self._context.store
        if admission.refusal or (free_bytes := store.get_largest_free_size()) >= required_bytes:
            return admission.refusal
        if not store.accepts_writes:
            return store.get_space().problem
        return (
            f"the disk is full: {format_size(free_bytes)} is free apart from result_reserve, and frames need "
            f"{format_size(required_bytes)}; delete a run or add space"
        )

    def run_maintenance(self) -> None:
        """Call several times a second."""
        self._context.store.abort_hung_appends()
        self._update_credits()
        self._forwarder.reset_stalled_peers()

    def serve_stream(self, connection: Connection, request: data.OpenWriteStream) -> None:
        """Block until the connection ends. An idle stream holds no buffer."""
        stream = _InboundStream(connection, request)
        self._streams.add(stream)
        try:
            self._update_credits()
            while connection.wait_until_readable():
                message = connection.receive_message(data.write_stream_decoder, MAX_DATA_HEADER_SIZE)
                self._context.senders.record_message(message)
                if message.load:
                    size = layout.get_payload_size(message.table) if isinstance(message, data.WriteBatch) else 0
                    self._context.scheduler.record_ingest(message.load, size)
                if isinstance(message, data.WriteBatch):
                    self._receive_batch(stream, message)
        finally:
            self._streams.discard(stream)
            stream.mark_closed()

    def _update_credits(self) -> None:
        space = self._context.store.get_space()
        self._context.scheduler.core.used_disk_share = space.used_bytes / max(space.used_bytes + space.free_bytes, 1)
        self._context.scheduler.core.free_disk_bytes = 0 if self.is_full else space.free_bytes
        with self._credit_lock:
            streams = [stream for stream in list(self._streams) if not stream.is_copy]
            if refusal := self._get_refusal(MINIMUM_FREE_BYTES):  # Smaller frames than the refused ones may fit.
                credit = data.Credit(0, refusal)
            else:
                # A page fault takes longer than the transfer of its page. Any credit admits one batch at a time.
                available = min(self._context.ingest_pool.resident_size // 2, space.free_bytes)
                share_count = sum(not stream.shares_credit for stream in streams)
                credit = data.Credit(min(max(available // max(share_count, 1), 1), MAX_CREDIT))
            for stream in streams:
                if self._context.admission.is_in_other_domain(stream.expected_domain):
                    stream.connection.shutdown()  # Its sender could count two copies in one failure domain.
                elif stream.credit != credit:
                    stream.credit = credit
                    stream.send_reply(credit)

    def _receive_batch(self, stream: _InboundStream, batch: data.WriteBatch) -> None:
        context = self._context
        if not batch.series.holds_frames:
            raise ProtocolError(f"origin {batch.series.origin} is not a sender session")
        pool = context.copy_pool if stream.is_copy else context.ingest_pool
        entry = IncomingEntry(context, stream.connection, pool, batch.series, batch.table, BATCH_STALL_TIMEOUT)
        try:
            if (highest_number := max(list_numbers(batch.table))) >= MAX_FRAME_COUNT:
                raise ProtocolError(f"frame number {highest_number} is not below {MAX_FRAME_COUNT}")
            # The batch is forwarded before its verification, which the peer repeats anyway.
            if batch.forward_to is not None:
                on_outcome = partial(stream.send_outcome, batch.batch_id, batch.forward_to)
                self._forwarder.forward_entry(batch.forward_to, entry, on_outcome)
            error = context.admission.check_write(batch.series) or entry.check_checksums()
        except BaseException:
            entry.buffer.release()
            raise
        on_done = partial(self._answer_batch, stream, batch.batch_id, entry)
        if error:
            on_done(error)
        else:
            context.store.append(batch.series, batch.table, entry.buffer.view, on_done, owner=entry.buffer)

    def _answer_batch(
        self,
        stream: _InboundStream,
        batch_id: int,
        entry: IncomingEntry,
        outcome: EntryLocation | WedgelineError,
    ) -> None:
        """Durable, then in the inventory, then checked against the seals, and only then acknowledged."""
        context = self._context
        if isinstance(outcome, EntryLocation):
            context.add_total("written_bytes", entry.size)
            context.add_total("written_frames", len(entry.rows))
            context.senders.record_entry(entry.series.collection_id, entry.table, len(entry.rows), entry.size)
            self._space_requirement.record_write(entry.size // len(entry.rows), time.monotonic())
            if not stream.is_copy:  # Readers ask the primary first.
                context.cache.add_entry(outcome, entry.buffer)
            outcome = context.admission.check_write(entry.series) or outcome
        elif isinstance(outcome, DiskFullError):
            free_bytes = context.store.get_largest_free_size()
            self._space_requirement.record_refusal(entry.size, free_bytes, time.monotonic())
        entry.buffer.release()
        if isinstance(outcome, EntryLocation):
            stream.send_outcome(batch_id, context.name, outcome.disk_id, None)
        else:
            context.add_total("refused_batches", 1)
            stream.send_outcome(batch_id, context.name, None, Failure.create(outcome))
