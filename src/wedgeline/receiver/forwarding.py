"""Sends the second copy of a batch to the receiver that the sender named, and relays the outcome.

A failed copy is reported and never retried: the sender decides where it goes instead. A stream is opened for a copy,
and ends with its connection, so a lost peer costs nothing while no sender names it.
"""

import itertools
import threading
import time
from collections.abc import Callable
from functools import partial

from wedgeline.config import IS_FREE_THREADED
from wedgeline.errors import UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.incoming import IncomingEntry
from wedgeline.rpc.data_channel import WriteStream
from wedgeline.transport.connection import Connection
from wedgeline.transport.shared_memory import send_without_copy

PEER_STALL_TIMEOUT = 1.0
# To all peers, but at least one to each. The thread that reads a stream takes about 2 GB/s, which with a GIL is all.
TOTAL_STREAM_COUNT = 3 if IS_FREE_THREADED else 1
STALL_BYTES_PER_SECOND = 20e6

OutcomeCallback = Callable[[str | None, Failure | None], None]  # (disk_id, failure)


def _create_failure(context: ReceiverContext, receiver: ReceiverInfo, reason: str) -> Failure:
    return Failure.create(UnavailableError(f"{context.name} could not forward to {receiver.name}: {reason}"))


class _ForwardedBatch:
    def __init__(self, peer: "_PeerStream", batch_id: int, entry: IncomingEntry) -> None:
        self._peer = peer
        self._batch_id = batch_id
        self._entry = entry
        entry.buffer.retain()

    def send_on(self, connection: Connection) -> None:
        entry = self._entry
        self._peer.answer_deadline = time.monotonic() + PEER_STALL_TIMEOUT + entry.size / STALL_BYTES_PER_SECOND
        message = data.WriteBatch(self._batch_id, entry.series, entry.table)
        send_without_copy(connection, message, [entry.create_payload_view()])

    def on_dequeued(self, is_sent: bool) -> None:
        self._entry.buffer.release()
        if not is_sent:
            self._peer.fail_batches([self._batch_id], "connection lost")


class _PeerStream:
    def __init__(self, context: ReceiverContext, receiver: ReceiverInfo, unregister: Callable[[], object]) -> None:
        """Once `unregister` has returned, `forward_entry` must not be called."""
        self._unregister = unregister
        self._create_failure = partial(_create_failure, context, receiver)
        self._callbacks: dict[int, OutcomeCallback] = {}
        self._batch_ids = itertools.count()
        self.answer_deadline = 0.0  # The peer must answer the batch that was sent last by this time.
        registry_id = context.admission.membership.registry_id
        self.stream = WriteStream(
            receiver, context.credential, registry_id, True, self._handle_replies, self._handle_disconnect
        )

    def is_stalled(self) -> bool:
        return bool(self._callbacks) and time.monotonic() > self.answer_deadline

    def forward_entry(self, entry: IncomingEntry, on_outcome: OutcomeCallback) -> None:
        # The socket refers to the pages of the payload, so the buffer is held until the outcome. After a lost
        # connection the kernel may still send them, changed by then; the peer's checksum refuses that.
        buffer = entry.buffer.retain()

        def release_and_relay(disk_id: str | None, failure: Failure | None) -> None:
            buffer.release()
            on_outcome(disk_id, failure)

        if not self._callbacks:
            self.answer_deadline = time.monotonic() + PEER_STALL_TIMEOUT
        batch_id = next(self._batch_ids)
        self._callbacks[batch_id] = release_and_relay
        self.stream.send(_ForwardedBatch(self, batch_id, entry))

    def fail_batches(self, batch_ids: list[int], reason: str) -> None:
        for batch_id in batch_ids:
            if on_outcome := self._callbacks.pop(batch_id, None):
                on_outcome(None, self._create_failure(reason))

    def _handle_replies(self, replies: list[data.Credit | data.CopyOutcome]) -> None:
        self.answer_deadline = max(self.answer_deadline, time.monotonic() + PEER_STALL_TIMEOUT)
        for reply in replies:
            if isinstance(reply, data.CopyOutcome) and (on_outcome := self._callbacks.pop(reply.batch_id, None)):
                on_outcome(reply.disk_id, reply.failure)

    def _handle_disconnect(self, reason: str) -> None:
        self._unregister()
        self.stream.close()
        self.fail_batches(list(self._callbacks), reason)


class Forwarder:
    """Each peer has its own streams and queues, so that a hung peer delays no other."""

    def __init__(self, context: ReceiverContext) -> None:
        self._context = context
        self._lock = threading.Lock()
        self._peers: dict[tuple[str, int], _PeerStream] = {}
        self._forwarded_count = 0

    def forward_entry(self, name: str, entry: IncomingEntry, on_outcome: OutcomeCallback) -> None:
        """Never blocks. `on_outcome` is called once."""
        receiver = self._context.admission.find_receiver(name)
        if receiver is None or name == self._context.name:
            on_outcome(None, Failure.create(UnavailableError(f"{self._context.name} has no peer named {name!r}")))
            return
        with self._lock:
            self._forwarded_count += 1
            peer_count = len(self._context.admission.membership.receivers) - 1
            key = name, self._forwarded_count % -(-TOTAL_STREAM_COUNT // max(peer_count, 1))
            if key not in self._peers:
                try:
                    self._peers[key] = _PeerStream(self._context, receiver, partial(self._remove_peer, key))
                except RuntimeError as error:
                    on_outcome(None, _create_failure(self._context, receiver, str(error)))
                    return
            self._peers[key].forward_entry(entry, on_outcome)

    def reset_stalled_peers(self) -> None:
        """Free the buffers that wait for a hung peer, if the inbound streams need them."""
        if self._context.ingest_pool.has_waiters:
            for peer in list(self._peers.values()):
                if peer.is_stalled():
                    peer.stream.reset()

    def _remove_peer(self, key: tuple[str, int]) -> None:
        with self._lock:
            del self._peers[key]
