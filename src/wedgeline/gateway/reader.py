"""A reader process: it reads one connection to the detector, and holds each large image until the leader releases it.

It lives no longer than its link, its parent, or any of its threads. The leader lists the images that it held as gaps.
"""

import itertools
import logging
import os
import queue
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, NoReturn

import msgspec

from wedgeline.config import Credential
from wedgeline.errors import UnavailableError
from wedgeline.formats.stream_v2 import EndMessage
from wedgeline.gateway import link
from wedgeline.gateway.buffer import ImagePayload, list_prefix_checksums
from wedgeline.gateway.messages import Event, ImagesReceived
from wedgeline.gateway.series import SeriesStart
from wedgeline.gateway.source import create_source, drain_sources
from wedgeline.observability import configure_logging, flush_log
from wedgeline.protocol import data
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import compute_checksum
from wedgeline.rpc.data_channel import WriteStream
from wedgeline.sender.failover import COPY_COUNT
from wedgeline.sender.pool import FramePool
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error
from wedgeline.transport.shared_memory import send_without_copy

logger = logging.getLogger("wedgeline.gateway.reader")

STATUS_INTERVAL = 0.1


@dataclass(slots=True)
class _Transmission:
    batch: data.WriteBatch
    payload: memoryview

    def send_on(self, connection: Connection) -> None:
        send_without_copy(connection, self.batch, [self.payload])

    def on_dequeued(self, is_sent: bool) -> None:
        pass


class ReceiverStreams:
    """One stream to each receiver. Each copy of each batch gets an outcome, which is a failure if its stream ends."""

    def __init__(self, credential: Credential, leader: link.Link) -> None:
        self._credential, self._leader = credential, leader
        self._lock = threading.RLock()
        self._registry_id = ""  # `_streams` are connected under this registry id.
        self._streams: dict[str, WriteStream] = {}
        self._problems: dict[str, str] = {}  # This maps the name of each stream that is down to its error.
        # This maps each stream to the batch id and the storing receiver of each copy that it has not confirmed.
        self._unanswered_copies: dict[str, set[tuple[int, str]]] = {}

    def has_enough_domains(self) -> bool:
        with self._lock:
            receivers = [stream.receiver for name, stream in self._streams.items() if name not in self._problems]
            return not self._streams or len({receiver.failure_domain for receiver in receivers}) >= COPY_COUNT

    def apply_membership(self, membership: Membership) -> None:
        with self._lock:
            if membership.registry_id != self._registry_id:
                self._registry_id = membership.registry_id
                while self._streams:
                    self._streams.popitem()[1].close()
                self._unanswered_copies.clear()  # The sender of those copies has failed.
            for receiver in membership.receivers:
                stream = self._streams.get(name := receiver.name)
                if stream and receiver.state == ReceiverState.RETIRED:
                    self._streams.pop(name).close()
                elif stream:
                    stream.receiver = receiver
                elif receiver.state != ReceiverState.RETIRED:
                    self._streams[name] = self._open_stream(receiver, membership.registry_id)

    def _open_stream(self, receiver: ReceiverInfo, registry_id: str) -> WriteStream:
        def call_if_current(handle_event: Callable[[str, Any], None], event: object) -> None:
            """A stream that was closed at a reset must not change the state of its successor."""
            with self._lock:
                if registry_id == self._registry_id:
                    handle_event(receiver.name, event)

        callbacks = partial(call_if_current, self._forward_replies), partial(call_if_current, self._fail_copies)
        return WriteStream(receiver, self._credential, registry_id, False, *callbacks, shares_credit=True)

    def send_batch(self, name: str, registry_id: str, batch: data.WriteBatch, payload: memoryview) -> None:
        copies = {(batch.batch_id, target) for target in (name, batch.forward_to) if target}
        with self._lock:
            if registry_id != self._registry_id:
                self._send_failures(name, copies, f"its streams are those of registry {self._registry_id}")
                return
            self._unanswered_copies.setdefault(name, set()).update(copies)
            if name in self._problems or name not in self._streams:
                self._fail_copies(name, self._problems.get(name, "retired"))
            else:
                self._streams[name].send(_Transmission(batch, payload))

    def _forward_replies(self, name: str, replies: list[data.Credit | data.CopyOutcome]) -> None:
        with self._lock:
            if replies:
                self._problems.pop(name, None)
            if outcomes := [reply for reply in replies if isinstance(reply, data.CopyOutcome)]:
                self._unanswered_copies[name] -= {(outcome.batch_id, outcome.receiver) for outcome in outcomes}
                self._leader.send_message(link.Outcomes(name, outcomes))

    def _fail_copies(self, name: str, problem: str) -> None:
        with self._lock:
            self._problems[name] = problem
            if copies := self._unanswered_copies.pop(name, None):
                self._send_failures(name, copies, problem)

    def _send_failures(self, name: str, copies: set[tuple[int, str]], problem: str) -> None:
        failure = Failure.create(UnavailableError(f"a reader of the gateway cannot reach {name}: {problem}"))
        self._leader.send_message(link.Outcomes(name, [data.CopyOutcome(*copy, failure=failure) for copy in copies]))


class Reader:
    def __init__(self, endpoint: str, credential: Credential, leader: link.Link) -> None:
        self._leader = leader
        self._source = create_source(endpoint, FramePool(), self._offer_events)
        self._streams = ReceiverStreams(credential, leader)
        self._images: dict[int, memoryview] = {}
        self._keys = itertools.count()
        # The queue holds the latest answer until the next offer.
        self._answers: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._is_stopping = False

    def stop(self, *_: object) -> None:
        self._is_stopping = True

    def serve(self) -> None:
        """Return after `stop`, when the leader has released every image."""
        threading.Thread(target=self._follow_leader, daemon=True).start()
        self._leader.send_message(link.Join(self._source.endpoint))
        while not self._is_stopping and self._answers.empty():  # The detector would deal images to any connection.
            time.sleep(STATUS_INTERVAL / 10)
        if not self._is_stopping:
            self._source.start()
        while not self._is_stopping:
            self._report_status(is_drained=False)
        (drain_thread := threading.Thread(target=drain_sources, args=([self._source],), daemon=True)).start()
        while drain_thread.is_alive():
            self._report_status(is_drained=False)
        self._report_status(is_drained=True)
        while self._images or self._answers.empty():
            self._report_status(is_drained=True)

    def _report_status(self, is_drained: bool) -> None:
        self._source.check_link()
        source, can_send = self._source, self._streams.has_enough_domains()
        self._leader.send_message(link.ReaderStatus(source.is_reachable, can_send, is_drained))
        time.sleep(STATUS_INTERVAL)

    def _follow_leader(self) -> None:
        try:
            for message in self._leader.iter_messages():
                match message:
                    case link.SendImage(key, batch, receiver, registry_id):
                        self._streams.send_batch(receiver, registry_id, batch, self._images[key])
                    case link.OfferAnswered(is_accepted):
                        self._answers.put(is_accepted)
                    case link.ReleaseImages(keys):
                        for key in keys:
                            del self._images[key]
                    case link.SetMembership(membership):
                        self._streams.apply_membership(membership)
                    case link.StopReading():
                        self.stop()
                    case Failure():
                        raise message.to_error()
        except CONNECTION_ERRORS as error:
            if self._is_stopping and not self._images:
                _exit_process(0)
            fields = {"event": "leader_lost", "endpoint": self._source.endpoint, "error": describe_error(error)}
            logger.error("the link to the leading gateway ended", extra=fields | {"frame_count": len(self._images)})
            _exit_process(1)

    def _offer_events(self, events: list[Event], may_wait: bool) -> bool:
        offer = link.Offer(list(map(self._convert_event, events)), may_wait)
        self._answers.get()
        self._leader.send_message(offer)
        if not may_wait:
            return True
        self._answers.put(is_accepted := self._answers.get())
        return is_accepted

    def _convert_event(self, event: Event) -> link.OfferedEvent:
        match event:
            case ImagesReceived(key, batch, series_date):
                return link.Images(key, batch.numbers, list(map(self._hold_image, batch.payloads)), series_date)
            case SeriesStart(_, payload):
                return bytes(payload)
            case EndMessage(key):
                return link.End(key)
        return event

    def _hold_image(self, payload: ImagePayload) -> bytes | link.ImageReference:
        """A small image costs the leader less as bytes in a batch than as a batch of its own."""
        if isinstance(payload, bytes):
            return payload
        assert isinstance(payload, memoryview)
        self._images[key := next(self._keys)] = payload
        memory_size = memoryview(payload.obj).nbytes
        (prefix_checksum,) = list_prefix_checksums([payload])
        return link.ImageReference(key, len(payload), compute_checksum(payload), memory_size, prefix_checksum)


def _exit_process(status: int) -> NoReturn:
    flush_log()
    os._exit(status)


def _exit_after_failure(failure: threading.ExceptHookArgs) -> NoReturn:
    logger.error("a thread of the reader failed", exc_info=failure.exc_value)
    _exit_process(1)


def _exit_with_parent() -> NoReturn:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


if __name__ == "__main__":
    configure_logging("gateway")
    threading.excepthook = _exit_after_failure
    _credential = msgspec.json.decode(sys.stdin.buffer.readline(), type=Credential)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    _reader = Reader(sys.argv[1], _credential, link.Link(socket.socket(fileno=int(sys.argv[2]))))
    signal.signal(signal.SIGTERM, _reader.stop)
    _reader.serve()
    _exit_process(0)
