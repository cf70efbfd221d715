"""The write streams from one client to every receiver. All its senders share them."""

import contextlib
import weakref
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from wedgeline.config import Credential
from wedgeline.protocol import data
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.rpc.data_channel import PolledWriteStream
from wedgeline.sender import events
from wedgeline.sender.native.frame_list import FrameList, load_frame_kernels
from wedgeline.sender.native.stream_writer import (
    LOAD_PLACEHOLDER,
    TABLE_PLACEHOLDER_BYTE,
    SharedLoad,
    StreamWriter,
    load_writer_kernel,
)
from wedgeline.sender.native.thread_team import load_team_kernels, release_finished_jobs
from wedgeline.sender.transfer_tracker import TransferTracker
from wedgeline.transport.poller import Poller
from wedgeline.transport.send_progress import read_send_progress

# One stream checksums and sends 1 to 2 GB/s. See journal/measurements/tcp-tuning.md.
TOTAL_STREAM_COUNT = 18
MAX_STREAMS_PER_RECEIVER = 3

Replies = list[data.Credit | data.CopyOutcome]


@dataclass(slots=True)
class _ReceiverStreams:
    streams: list[PolledWriteStream]
    writers: dict[int, StreamWriter] = field(default_factory=dict)  # Each connected stream has one, under its index.
    tracker: TransferTracker = field(default_factory=TransferTracker)
    connected_indexes: deque[int] = field(default_factory=deque)  # The streams are used in rotation.
    # The loads are keyed by session id. Each lasts as long as a message of that session is queued.
    loads: weakref.WeakValueDictionary[int, SharedLoad] = field(default_factory=weakref.WeakValueDictionary)
    # The event holds the receiver's credit, or says why it has none.
    latest_event: events.RepliesReceived | events.StreamLost | None = None

    def add_message(
        self,
        message: data.WriteBatch | data.Heartbeat,
        session_id: int,
        load: data.SenderLoad,
        frames: FrameList | None = None,
        payload_size: int = 0,
    ) -> None:
        if (shared_load := self.loads.get(session_id)) is None:
            shared_load = self.loads[session_id] = SharedLoad()
        shared_load.set_load(load)
        # The deque is not empty, because a lost stream withdraws the receiver's credit.
        self.connected_indexes.rotate()
        index, batch_id = self.connected_indexes[0], message.batch_id if isinstance(message, data.WriteBatch) else None
        header_size = self.writers[index].add_message(message, shared_load, frames)
        self.tracker.add_message(index, header_size + payload_size, batch_id)

    def poll_transfer(self) -> bool:
        """Return whether the oldest unanswered batch is in transit."""
        index = self.tracker.oldest_stream_index
        if index is None or (connection := self.streams[index].polled_connection) is None:
            return False
        return self.tracker.record_progress(read_send_progress(connection.socket))

    def release_sent_messages(self) -> None:
        release_finished_jobs()  # A late thread of the team may have kept a caller's array alive.
        for writer in self.writers.values():
            writer.release_sent_messages()

    def close(self) -> None:
        for stream in self.streams:
            stream.close()


def load_kernels() -> None:
    """Compile a sender's native code, so that no frame waits for that. Only the first call in a process takes time."""
    load_frame_kernels()
    load_writer_kernel()
    load_team_kernels()


class StreamSet:
    """The thread of `poller` calls every method, and runs `on_event`."""

    def __init__(
        self,
        credential: Credential,
        poller: Poller,
        on_event: Callable[[events.RepliesReceived | events.StreamLost], None],
    ) -> None:
        self._credential = credential
        self._poller = poller
        self._on_event = on_event
        self._receivers: dict[str, _ReceiverStreams] = {}
        # The first connection attempt of these streams has not ended.
        self.connecting_streams: set[tuple[str, int]] = set()
        self.has_missing_streams = False  # A receiver has got no stream, so `apply_membership` must be repeated.
        self.transferring_receivers: list[str] = []  # These had a batch in transit at the last `poll_transfers`.

    def apply_membership(self, membership: Membership) -> None:
        stream_count = min(-(-TOTAL_STREAM_COUNT // max(len(membership.receivers), 1)), MAX_STREAMS_PER_RECEIVER)
        self.has_missing_streams = False
        for receiver in membership.receivers:
            entry = self._receivers.get(receiver.name)
            if entry and receiver.state == ReceiverState.RETIRED:
                self._receivers.pop(receiver.name).close()
                self._on_event(events.StreamLost(receiver.name, "retired"))
            elif entry:
                for stream in entry.streams:
                    stream.receiver = receiver
            elif receiver.state != ReceiverState.RETIRED:
                streams: list[PolledWriteStream] = []
                with contextlib.suppress(RuntimeError):  # At the limit of threads, fewer streams must do.
                    for index in range(stream_count):
                        streams.append(self._open_stream(receiver, membership.registry_id, index))
                        self.connecting_streams.add((receiver.name, index))
                if streams:
                    self._receivers[receiver.name] = _ReceiverStreams(streams)
                else:
                    self.has_missing_streams = True

    def list_latest_events(self) -> list[events.Event]:
        """Return what a new sender must know of each receiver."""
        return [entry.latest_event for entry in self._receivers.values() if entry.latest_event]

    def send_batch(self, action: events.SendBatch, load: data.SenderLoad) -> None:
        batch_id, batch, series, receiver, forward_to = action
        frames = batch.frame_list = batch.frame_list or FrameList(batch.numbers, batch.payloads, batch.known_table)
        table = TABLE_PLACEHOLDER_BYTE * frames.table_size
        message = data.WriteBatch(batch_id, series, table, forward_to, LOAD_PLACEHOLDER)
        self._receivers[receiver].add_message(message, series.origin, load, frames, batch.size)

    def send_heartbeats(self, session_id: int, get_load: Callable[[str], data.SenderLoad]) -> None:
        for name, entry in self._receivers.items():
            if entry.connected_indexes:
                entry.add_message(data.Heartbeat(session_id, LOAD_PLACEHOLDER), session_id, get_load(name))

    def poll_transfers(self) -> None:
        self.transferring_receivers = [name for name, entry in self._receivers.items() if entry.poll_transfer()]

    def release_sent_messages(self) -> None:
        """A reply does this for its receiver, but heartbeats and the batches of a hung receiver get no reply."""
        for entry in self._receivers.values():
            entry.release_sent_messages()

    def close(self) -> None:
        while self._receivers:
            self._receivers.popitem()[1].close()

    def _open_stream(self, receiver: ReceiverInfo, registry_id: str, index: int) -> PolledWriteStream:
        name = receiver.name
        return PolledWriteStream(
            receiver,
            self._credential,
            registry_id,
            self._poller,
            partial(self._handle_replies, name, index),
            lambda reason: self._poller.call_soon(partial(self._handle_disconnect, name, index, reason)),
        )

    def _handle_replies(self, name: str, index: int, replies: Replies) -> None:
        if (entry := self._receivers.get(name)) is None:
            return
        for reply in replies:
            if isinstance(reply, data.Credit):
                entry.latest_event = events.RepliesReceived(name, [reply])
                self.connecting_streams.discard((name, index))
                if index not in entry.writers and (connection := entry.streams[index].polled_connection):
                    entry.tracker.add_stream(index, read_send_progress(connection.socket))
                    entry.writers[index] = StreamWriter()
                    entry.streams[index].send(entry.writers[index])
                    entry.connected_indexes.append(index)
            elif writer := entry.writers.get(index):
                writer.record_answer(reply.batch_id)
                if reply.receiver == name:
                    entry.tracker.record_answer(index, reply.batch_id)
        entry.release_sent_messages()  # This precedes the outcomes, so that a resolved frame's payload is free.
        self._on_event(events.RepliesReceived(name, replies))

    def _handle_disconnect(self, name: str, index: int, reason: str) -> None:
        self.connecting_streams.discard((name, index))
        if (entry := self._receivers.get(name)) is None:
            return
        if index in entry.writers:
            entry.writers.pop(index).close()  # The stream may have queued it for its next connection.
            entry.tracker.remove_stream(index)
            entry.connected_indexes.remove(index)
        entry.latest_event = events.StreamLost(name, reason)
        self._on_event(entry.latest_event)
