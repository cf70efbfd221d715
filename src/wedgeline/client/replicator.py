"""Runs the failover policy over real write streams."""

import contextlib
import itertools
import logging
import queue
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from wedgeline import errors
from wedgeline.client.batch import FrameBatch
from wedgeline.client.failover import FailoverPolicy, FailoverSettings
from wedgeline.config import Credential
from wedgeline.protocol import control, data
from wedgeline.protocol.placement import Membership, Placement, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import Series, pack_rows
from wedgeline.rpc.data_channel import WriteStream
from wedgeline.transport.connection import Connection

logger = logging.getLogger(__name__)

FAILOVER_SETTINGS = FailoverSettings()
# One stream checksums and sends 1 to 2 GB/s. See journal/tcp-tuning.md.
TOTAL_STREAM_COUNT = 18
MAX_STREAMS_PER_RECEIVER = 3
TICK_INTERVAL = 0.025
CONNECT_WAIT = 0.5
WARNING_DELAY = 2.0
WARNING_INTERVAL = 10.0
MAX_CHECKSUM_FAILURE_COUNT = 6

# (batch, error or None, whether any receiver may hold it)
Outcome = tuple[FrameBatch, errors.WedgelineError | None, bool]


class ReplicatorOwner(Protocol):
    def settle_batches(self, outcomes: list[Outcome]) -> None: ...
    def mark_sealed(self, session_id: int) -> None: ...
    def expire_waiting_frames(self, now: float) -> None: ...
    def abort(self, cause: Exception) -> None: ...


@dataclass(slots=True)
class _Submission:
    batch: FrameBatch
    series: Series
    submit_time: float  # On the tick clock, as is `send_time`.
    send_time: float | None = None
    checksum_failure_count: int = 0


@dataclass(slots=True)
class _Transmission:
    batch_id: int
    submission: _Submission
    forward_to: str | None

    def send_on(self, connection: Connection) -> None:
        batch = self.submission.batch
        table = pack_rows(batch.get_rows())
        message = data.WriteBatch(self.batch_id, self.submission.series, table, self.forward_to)
        connection.send_message(message, batch.payloads)

    def on_dequeued(self, is_sent: bool) -> None:
        pass


class Replicator:
    """One thread owns all state, and makes every call to `owner`. Other threads only queue events for it.

    A lock that every stream's thread takes would form a convoy with the GIL. See journal/tcp-tuning.md.
    """

    def __init__(
        self,
        run: control.RunInfo,
        membership: Membership,
        credential: Credential,
        get_timeout: Callable[[], float],
        owner: ReplicatorOwner,
    ) -> None:
        self._run, self._credential, self._get_timeout, self._owner = run, credential, get_timeout, owner
        self._events: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._policy = FailoverPolicy(FAILOVER_SETTINGS)
        self._streams: dict[str, list[WriteStream]] = {}
        self._connected_indexes: defaultdict[str, deque[int]] = defaultdict(deque)  # Used in rotation.
        self._connecting_streams: set[tuple[str, int]] = set()
        self._has_connected = threading.Event()
        self._submissions: dict[int, _Submission] = {}
        self._batch_ids = itertools.count()
        self._outcomes: list[Outcome] = []
        # Counts only time in which this process ran, so that frames do not time out while the sender is paused.
        self.tick_clock = self._acknowledgment_time = self._next_warning_time = 0.0
        self._is_closed = False
        self._placement = Placement(run.frame_set_id, (), Membership(-1, []))
        self._apply_membership(membership)
        self.problems = "not connected yet"  # Why batches wait, if any do. At most one tick old.
        threading.Thread(target=self._run_thread, name="wedgeline-failover", daemon=True).start()
        # The first batches should not avoid a receiver merely because it connected last.
        self._has_connected.wait(CONNECT_WAIT)

    @property
    def resent_bytes(self) -> int:
        return self._policy.resent_bytes

    def update_membership(self, membership: Membership) -> None:
        if membership.version != self._placement.membership_version:
            self._queue_event(self._apply_membership, membership)

    def submit(self, batch: FrameBatch, session_id: int) -> None:
        self._queue_event(self._submit_batch, batch, session_id)

    def cancel_all(self) -> None:
        """Outcomes of the cancelled batches may still be delivered."""
        self._queue_event(self._cancel_batches)

    def close(self) -> None:
        self._queue_event(self._close_streams)

    def warn_of_delay(self, seconds: float, problem: str) -> None:
        """Only for the replicator's own thread, and so for the calls that it makes to `owner`."""
        if seconds > WARNING_DELAY and self.tick_clock >= self._next_warning_time:
            self._next_warning_time = self.tick_clock + WARNING_INTERVAL
            logger.warning("frames of run %s are waiting: %s", self._run.name, problem)

    def _queue_event(self, handler: Callable[..., None], *arguments: object) -> None:
        self._events.put(partial(handler, *arguments))

    def _run_thread(self) -> None:
        try:
            self._run_events()
        except Exception as error:
            self._close_streams()
            self._owner.abort(error)

    def _run_events(self) -> None:
        tick_time = time.monotonic()
        while not self._is_closed:
            with contextlib.suppress(queue.Empty):
                self._events.get(timeout=TICK_INTERVAL)()
            for _ in range(self._events.qsize()):  # Before the tick, which must not take queued replies for silence.
                self._events.get()()
            if (now := time.monotonic()) >= tick_time + TICK_INTERVAL:
                self.tick_clock += min(now - tick_time, 1.0)
                tick_time = now
                self._apply_actions()
                self._policy.on_tick(now)
                self.problems = self._policy.describe_problems(now)
                self._expire_batches()
                self._owner.expire_waiting_frames(self.tick_clock)
            self._apply_actions()
            if self._outcomes:
                self._owner.settle_batches(self._outcomes)
                self._outcomes = []

    def _apply_membership(self, membership: Membership) -> None:
        self._placement = Placement(self._run.frame_set_id, self._run.primaries, membership)
        for receiver in membership.receivers:
            name = receiver.name
            if receiver.state == ReceiverState.RETIRED:
                for stream in self._streams.pop(name, ()):
                    stream.close()
                    self._policy.on_disconnect(name, "retired")
                continue
            self._policy.set_receivers([receiver])
            if name not in self._streams and not self._is_closed:
                stream_count = min(-(-TOTAL_STREAM_COUNT // len(membership.receivers)), MAX_STREAMS_PER_RECEIVER)
                self._streams[name] = [self._open_stream(receiver, index) for index in range(stream_count)]
            for stream in self._streams.get(name, ()):
                stream.receiver = receiver

    def _open_stream(self, receiver: ReceiverInfo, index: int) -> WriteStream:
        self._connecting_streams.add((receiver.name, index))
        on_replies = partial(self._queue_event, self._handle_replies, receiver.name, index)
        on_disconnect = partial(self._queue_event, self._handle_disconnect, receiver.name, index)
        return WriteStream(receiver, self._credential, False, on_replies, on_disconnect)

    def _close_streams(self) -> None:
        self._is_closed = True
        for stream in itertools.chain.from_iterable(self._streams.values()):
            stream.close()

    def _submit_batch(self, batch: FrameBatch, session_id: int) -> None:
        batch_id = next(self._batch_ids)
        self._submissions[batch_id] = _Submission(batch, Series(self._run.frame_set_id, session_id), self.tick_clock)
        self._policy.submit(batch_id, batch.size, self._placement.get_preference_list(batch.stripe_index))

    def _cancel_batches(self) -> None:
        self._apply_actions()
        while self._submissions:
            self._policy.cancel(self._submissions.popitem()[0])

    def _apply_actions(self) -> None:
        sends, acknowledgments = self._policy.take_actions(time.monotonic())
        for batch_id, name, forward_to in sends:
            submission = self._submissions[batch_id]
            if submission.send_time is None:
                submission.send_time = self.tick_clock
            indexes = self._connected_indexes[name]  # Not empty: a disconnect withdraws the receiver's credit.
            indexes.rotate()
            self._streams[name][indexes[0]].send(_Transmission(batch_id, submission, forward_to))
        for batch_id, _ in acknowledgments:
            self._outcomes.append((self._submissions.pop(batch_id).batch, None, True))
            self._acknowledgment_time = self.tick_clock

    def _fail_batch(self, batch_id: int, error: errors.WedgelineError) -> None:
        self._policy.cancel(batch_id)
        if submission := self._submissions.pop(batch_id, None):
            self._outcomes.append((submission.batch, error, submission.send_time is not None))

    def _handle_replies(self, via: str, index: int, replies: list[data.Credit | data.CopyOutcome]) -> None:
        for reply in replies if via in self._streams else ():
            if isinstance(reply, data.Credit):
                self._policy.on_credit(via, reply.byte_count, reply.reason)
                self._set_connected(via, index, True)
                continue
            failure = reply.failure.message if reply.failure else None
            self._policy.on_outcome(via, reply.receiver, reply.batch_id, failure, time.monotonic())
            if reply.failure and (submission := self._submissions.get(reply.batch_id)):
                error = reply.failure.to_error()
                submission.checksum_failure_count += isinstance(error, errors.InvalidRequestError)
                if isinstance(error, errors.SessionSealedError):
                    self._owner.mark_sealed(submission.series.origin)
                elif submission.checksum_failure_count >= MAX_CHECKSUM_FAILURE_COUNT:
                    self._apply_actions()  # An earlier reply may have acknowledged the batch.
                    self._fail_batch(reply.batch_id, error)

    def _handle_disconnect(self, name: str, index: int, reason: str) -> None:
        self._policy.on_disconnect(name, reason)
        self._set_connected(name, index, False)

    def _set_connected(self, name: str, index: int, is_connected: bool) -> None:
        indexes = {*self._connected_indexes[name], index}
        self._connected_indexes[name] = deque(indexes if is_connected else indexes - {index})
        self._connecting_streams.discard((name, index))
        if not self._connecting_streams:
            self._has_connected.set()

    def _expire_batches(self) -> None:
        """Fail a batch that was sent `timeout` ago, or that has waited that long with no acknowledgment of any."""
        while self._submissions:
            batch_id, oldest = next(iter(self._submissions.items()))
            age = self.tick_clock - (oldest.send_time or max(oldest.submit_time, self._acknowledgment_time))
            self.warn_of_delay(age, self.problems)
            if age <= (timeout := self._get_timeout()):
                return
            error = errors.UnavailableError(f"not acknowledged in {timeout:g} s: {self.problems}")
            self._fail_batch(batch_id, error)
