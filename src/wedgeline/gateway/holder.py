"""Holds the images of a process that is linked to the leader, and sends each to the receivers that the leader names."""

import itertools
import threading
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from wedgeline.config import Credential
from wedgeline.errors import UnavailableError
from wedgeline.gateway import link
from wedgeline.gateway.buffer import list_prefix_checksums
from wedgeline.protocol import data
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import compute_checksum
from wedgeline.rpc.data_channel import WriteStream
from wedgeline.sender.failover import COPY_COUNT
from wedgeline.transport.connection import Connection
from wedgeline.transport.shared_memory import send_without_copy


@dataclass(slots=True)
class _Transmission:
    batch: data.WriteBatch
    payloads: list[memoryview]

    def send_on(self, connection: Connection) -> None:
        send_without_copy(connection, self.batch, self.payloads)

    def on_dequeued(self, is_sent: bool) -> None:
        pass


class ReceiverStreams:
    """One stream to each receiver. Each copy of each batch gets an outcome, which is a failure if its stream ends."""

    def __init__(self, credential: Credential, send_to_leader: Callable[[link.Outcomes], None]) -> None:
        self._credential, self._send_to_leader = credential, send_to_leader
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

    def send_batch(self, name: str, registry_id: str, batch: data.WriteBatch, payloads: list[memoryview]) -> None:
        copies = {(batch.batch_id, target) for target in (name, batch.forward_to) if target}
        with self._lock:
            if registry_id != self._registry_id:
                self._send_failures(name, copies, f"its streams are those of registry {self._registry_id}")
                return
            self._unanswered_copies.setdefault(name, set()).update(copies)
            if name in self._problems or name not in self._streams:
                self._fail_copies(name, self._problems.get(name, "retired"))
            else:
                self._streams[name].send(_Transmission(batch, payloads))

    def _forward_replies(self, name: str, replies: list[data.Credit | data.CopyOutcome]) -> None:
        with self._lock:
            if replies:
                self._problems.pop(name, None)
            if outcomes := [reply for reply in replies if isinstance(reply, data.CopyOutcome)]:
                self._unanswered_copies[name] -= {(outcome.batch_id, outcome.receiver) for outcome in outcomes}
                self._send_to_leader(link.Outcomes(name, outcomes))

    def _fail_copies(self, name: str, problem: str) -> None:
        with self._lock:
            self._problems[name] = problem
            if copies := self._unanswered_copies.pop(name, None):
                self._send_failures(name, copies, problem)

    def _send_failures(self, name: str, copies: set[tuple[int, str]], problem: str) -> None:
        failure = Failure.create(UnavailableError(f"a reader of the gateway cannot reach {name}: {problem}"))
        self._send_to_leader(link.Outcomes(name, [data.CopyOutcome(*copy, failure=failure) for copy in copies]))


class ImageHolder:
    """The holder is thread-safe. It keeps each image until the leader releases it."""

    def __init__(self, credential: Credential, send_to_leader: Callable[[link.Outcomes], None]) -> None:
        self._streams = ReceiverStreams(credential, send_to_leader)
        self._images: dict[int, memoryview] = {}
        self._keys = itertools.count()

    @property
    def image_count(self) -> int:
        return len(self._images)

    @property
    def can_send(self) -> bool:
        return self._streams.has_enough_domains()

    def hold_image(self, payload: memoryview) -> link.ImageReference:
        self._images[key := next(self._keys)] = payload
        memory_size = memoryview(payload.obj).nbytes
        (prefix_checksum,) = list_prefix_checksums([payload])
        return link.ImageReference(key, len(payload), compute_checksum(payload), memory_size, prefix_checksum)

    def handle_message(self, message: link.SendImages | link.ReleaseImages | link.SetMembership) -> None:
        match message:
            case link.SendImages(keys, batch, receiver, registry_id):
                self._streams.send_batch(receiver, registry_id, batch, [self._images[key] for key in keys])
            case link.ReleaseImages(keys):
                for key in keys:
                    del self._images[key]
            case link.SetMembership(membership):
                self._streams.apply_membership(membership)
