"""The write streams from one client to every receiver. All its senders share them."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from wedgeline.config import Credential
from wedgeline.protocol import data
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.rpc.data_channel import PolledWriteStream
from wedgeline.sender import events
from wedgeline.sender.helper_client import HelperLauncher
from wedgeline.sender.pool import is_immutable
from wedgeline.transport.connection import Connection
from wedgeline.transport.poller import Poller
from wedgeline.transport.shared_memory import send_without_copy

# One stream checksums and sends 1 to 2 GB/s. See journal/measurements/tcp-tuning.md.
TOTAL_STREAM_COUNT = 18
MAX_STREAMS_PER_RECEIVER = 3

Replies = list[data.Credit | data.CopyOutcome]


@dataclass(slots=True)
class _Transmission:
    content: events.SendBatch | events.SendHeartbeats
    get_load: Callable[[], data.SenderLoad]
    writer: "_StreamWriter"

    def create_message(self, table: bytes = b"") -> data.WriteBatch | data.Heartbeat:
        if isinstance(self.content, events.SendHeartbeats):
            return data.Heartbeat(self.content.session_id, self.get_load())
        batch_id, _, series, _, forward_to = self.content
        return data.WriteBatch(batch_id, series, table, forward_to, self.get_load())

    def send_on(self, connection: Connection) -> None:
        try:
            if isinstance(self.content, events.SendHeartbeats):
                connection.send_message(self.create_message())
            else:
                batch = self.content.batch
                send_without_copy(connection, self.create_message(batch.get_table()), batch.payloads)
        except OSError:
            raise
        except Exception as error:  # A new connection would not help, so the frames would wait until their timeout.
            self.writer.poller.raise_soon(error)
            raise ConnectionAbortedError from error

    def on_dequeued(self, is_sent: bool) -> None:
        self.writer.finish_thread_job()


class _StreamWriter:
    """Gives each transmission of one stream to its thread or to the helper process, of which one writes at a time."""

    def __init__(self, stream: PolledWriteStream, poller: Poller, launcher: HelperLauncher) -> None:
        self.stream = stream
        self.poller = poller
        self._launcher = launcher
        self._waiting: deque[_Transmission] = deque()
        self._thread_jobs: deque[None] = deque()  # Only its length matters. Two threads change it.
        self._helper_connection: Connection | None = None  # The connection is set while the helper may write to it.
        self._is_reclaiming = False

    def add_transmission(self, transmission: _Transmission) -> None:
        self._waiting.append(transmission)
        self._start_transmissions()

    def finish_thread_job(self) -> None:
        """Called on a thread of the stream."""
        self._thread_jobs.pop()
        if self._waiting:
            self.poller.call_soon(self._start_transmissions)

    def forget_connection(self) -> None:
        self._reclaim_connection()
        self._helper_connection, self._is_reclaiming = None, False
        self._waiting.clear()

    def _start_transmissions(self) -> None:
        while self._waiting and not self._is_reclaiming:
            transmission, helper, connection = self._waiting[0], self._launcher.process, self.stream.polled_connection
            batch = transmission.content.batch if isinstance(transmission.content, events.SendBatch) else None
            suits_helper = all(map(is_immutable, batch.payloads)) if batch else self._helper_connection is not None
            if suits_helper and helper and helper.is_ready and connection:
                if self._thread_jobs:
                    return
                self._helper_connection = connection
                helper.transmit(connection, transmission.create_message(), batch)
            elif self._helper_connection:
                self._reclaim_connection()
                return
            else:
                self._launcher.byte_count += batch.size if batch and suits_helper else 0
                self._thread_jobs.append(None)
                self.stream.send(transmission)
            self._waiting.popleft()

    def _reclaim_connection(self) -> None:
        def resume_transmissions() -> None:
            if connection is self._helper_connection:
                self._helper_connection, self._is_reclaiming = None, False
                self._start_transmissions()

        if (connection := self._helper_connection) and self._launcher.process:
            self._is_reclaiming = True
            self._launcher.process.remove_connection(connection, resume_transmissions)


@dataclass(slots=True)
class _ReceiverStreams:
    writers: list[_StreamWriter] = field(default_factory=list)
    connected_indexes: deque[int] = field(default_factory=deque)  # The streams are used in rotation.
    # The event holds the receiver's credit, or says why it has none.
    latest_event: events.RepliesReceived | events.StreamLost | None = None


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
        self.helper_launcher = HelperLauncher(poller)
        self._receivers: dict[str, _ReceiverStreams] = {}
        # The first connection attempt of these streams has not ended.
        self.connecting_streams: set[tuple[str, int]] = set()

    def apply_membership(self, membership: Membership) -> None:
        stream_count = min(-(-TOTAL_STREAM_COUNT // max(len(membership.receivers), 1)), MAX_STREAMS_PER_RECEIVER)
        for receiver in membership.receivers:
            entry = self._receivers.get(receiver.name)
            if entry and receiver.state == ReceiverState.RETIRED:
                for writer in self._receivers.pop(receiver.name).writers:
                    writer.forget_connection()
                    writer.stream.close()
                self._on_event(events.StreamLost(receiver.name, "retired"))
            elif entry:
                for writer in entry.writers:
                    writer.stream.receiver = receiver
            elif receiver.state != ReceiverState.RETIRED:
                writers = [self._open_stream(receiver, membership.registry_id, index) for index in range(stream_count)]
                self._receivers[receiver.name] = _ReceiverStreams(writers)

    def list_latest_events(self) -> list[events.Event]:
        """Return what a new sender must know of each receiver."""
        return [entry.latest_event for entry in self._receivers.values() if entry.latest_event]

    def send_batch(self, action: events.SendBatch, get_load: Callable[[str], data.SenderLoad]) -> None:
        self._queue_transmission(self._receivers[action.receiver], action, partial(get_load, action.receiver))

    def send_heartbeats(self, action: events.SendHeartbeats, get_load: Callable[[str], data.SenderLoad]) -> None:
        for name, entry in self._receivers.items():
            if entry.connected_indexes:
                self._queue_transmission(entry, action, partial(get_load, name))

    def close(self) -> None:
        if self.helper_launcher.process:
            self.helper_launcher.process.stop()
        while self._receivers:
            for writer in self._receivers.popitem()[1].writers:
                writer.stream.close()

    def _queue_transmission(
        self,
        entry: _ReceiverStreams,
        content: events.SendBatch | events.SendHeartbeats,
        get_load: Callable[[], data.SenderLoad],
    ) -> None:
        # The deque is not empty, because a lost stream withdraws the receiver's credit.
        entry.connected_indexes.rotate()
        writer = entry.writers[entry.connected_indexes[0]]
        writer.add_transmission(_Transmission(content, get_load, writer))

    def _open_stream(self, receiver: ReceiverInfo, registry_id: str, index: int) -> _StreamWriter:
        name = receiver.name
        self.connecting_streams.add((name, index))
        stream = PolledWriteStream(
            receiver,
            self._credential,
            registry_id,
            self._poller,
            partial(self._handle_replies, name, index),
            lambda reason: self._poller.call_soon(partial(self._handle_disconnect, name, index, reason)),
        )
        return _StreamWriter(stream, self._poller, self.helper_launcher)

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
        entry.writers[index].forget_connection()
        if index in entry.connected_indexes:
            entry.connected_indexes.remove(index)
        entry.latest_event = events.StreamLost(name, reason)
        self._on_event(entry.latest_event)
