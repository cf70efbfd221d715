"""The write streams from one client to every receiver. All its senders share them."""

import os
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from wedgeline.config import Credential
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.rpc.data_channel import OutgoingBatch, PolledWriteStream, WriteStream
from wedgeline.sender import events
from wedgeline.sender.pool import locate_payload
from wedgeline.transport.connection import Connection
from wedgeline.transport.poller import Poller, send_header

# One stream checksums and sends 1 to 2 GB/s. See journal/tcp-tuning.md.
TOTAL_STREAM_COUNT = 18
MAX_STREAMS_PER_RECEIVER = 3
MIN_SENDFILE_SIZE = 2 << 20  # For a batch of smaller frames, one copying call is faster than a call for each.

Replies = list[data.Credit | data.CopyOutcome]


@dataclass(slots=True)
class _Transmission:
    content: events.SendBatch | events.SendHeartbeats
    get_load: Callable[[], data.SenderLoad]

    def send_on(self, connection: Connection) -> None:
        if isinstance(self.content, events.SendHeartbeats):
            connection.send_message(data.Heartbeat(self.content.session_id, self.get_load()))
            return
        batch_id, batch, series, _, forward_to = self.content
        message = data.WriteBatch(batch_id, series, batch.get_table(), forward_to, self.get_load())
        if batch.size < (len(batch.payloads) - 1) * MIN_SENDFILE_SIZE or locate_payload(batch.payloads[0]) is None:
            connection.send_message(message, batch.payloads)
            return
        send_header(connection.socket, encode_message(message))
        for payload in batch.payloads:
            if (location := locate_payload(payload)) is None:
                connection.socket.sendall(payload)
                continue
            descriptor, offset = location
            end = offset + len(payload)
            while offset < end:
                offset += os.sendfile(connection.socket.fileno(), descriptor, offset, end - offset)

    def on_dequeued(self, is_sent: bool) -> None:
        pass


@dataclass(slots=True)
class _ReceiverStreams:
    streams: list[WriteStream] = field(default_factory=list)
    connected_indexes: deque[int] = field(default_factory=deque)  # Used in rotation.
    latest_event: events.RepliesReceived | events.StreamLost | None = None  # Its credit, or why it has none.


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
        self.connecting_streams: set[tuple[str, int]] = set()  # Those whose first attempt has not ended.

    def apply_membership(self, membership: Membership) -> None:
        stream_count = min(-(-TOTAL_STREAM_COUNT // max(len(membership.receivers), 1)), MAX_STREAMS_PER_RECEIVER)
        for receiver in membership.receivers:
            entry = self._receivers.get(receiver.name)
            if entry and receiver.state == ReceiverState.RETIRED:
                for stream in self._receivers.pop(receiver.name).streams:
                    stream.close()
                self._on_event(events.StreamLost(receiver.name, "retired"))
            elif entry:
                for stream in entry.streams:
                    stream.receiver = receiver
            elif receiver.state != ReceiverState.RETIRED:
                streams = [self._open_stream(receiver, index) for index in range(stream_count)]
                self._receivers[receiver.name] = _ReceiverStreams(streams)

    def list_latest_events(self) -> list[events.Event]:
        """Return what a new sender must know of each receiver."""
        return [entry.latest_event for entry in self._receivers.values() if entry.latest_event]

    def send_batch(self, action: events.SendBatch, get_load: Callable[[], data.SenderLoad]) -> None:
        self._queue_transmission(self._receivers[action.receiver], _Transmission(action, get_load))

    def send_heartbeats(self, action: events.SendHeartbeats, get_load: Callable[[], data.SenderLoad]) -> None:
        for entry in self._receivers.values():
            if entry.connected_indexes:
                self._queue_transmission(entry, _Transmission(action, get_load))

    def close(self) -> None:
        while self._receivers:
            for stream in self._receivers.popitem()[1].streams:
                stream.close()

    def _queue_transmission(self, entry: _ReceiverStreams, transmission: OutgoingBatch) -> None:
        entry.connected_indexes.rotate()  # Not empty: a lost stream withdraws the receiver's credit.
        entry.streams[entry.connected_indexes[0]].send(transmission)

    def _open_stream(self, receiver: ReceiverInfo, index: int) -> WriteStream:
        name = receiver.name
        self.connecting_streams.add((name, index))
        return PolledWriteStream(
            receiver,
            self._credential,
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
                if index not in entry.connected_indexes:
                    entry.connected_indexes.append(index)
        self._on_event(events.RepliesReceived(name, replies))

    def _handle_disconnect(self, name: str, index: int, reason: str) -> None:
        self.connecting_streams.discard((name, index))
        if (entry := self._receivers.get(name)) is None:
            return
        if index in entry.connected_indexes:
            entry.connected_indexes.remove(index)
        entry.latest_event = events.StreamLost(name, reason)
        self._on_event(entry.latest_event)
