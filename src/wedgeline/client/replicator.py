"""Runs the failover policy over real write streams."""

import itertools
import logging
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from wedgeline import errors
from wedgeline.client.batch import FrameBatch
from wedgeline.client.failover import FailoverPolicy, FailoverSettings
from wedgeline.client.write_stream import WriteStream
from wedgeline.config import Credential
from wedgeline.protocol import control, data
from wedgeline.protocol.placement import Membership, Placement, ReceiverState
from wedgeline.protocol.records import Payload, Series, pack_rows

logger = logging.getLogger(__name__)

FAILOVER_SETTINGS = FailoverSettings()
TICK_INTERVAL = 0.025
CONNECT_WAIT = 0.5
WARNING_DELAY = 2.0
WARNING_INTERVAL = 10.0
MAX_CHECKSUM_FAILURE_COUNT = 6

# (batch, error or None, whether any receiver may hold it)
Outcome = tuple[FrameBatch, errors.WedgelineError | None, bool]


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

    def get_message(self) -> tuple[data.WriteBatch, Sequence[Payload]]:
        batch = self.submission.batch
        table = pack_rows(batch.get_rows())
        return data.WriteBatch(self.batch_id, self.submission.series, table, self.forward_to), batch.payloads

    def on_dequeued(self, is_sent: bool) -> None:
        pass


class Replicator:
    """Calls `on_outcomes` and `on_sealed` from its own threads, and never under its lock."""

    def __init__(
        self,
        run: control.RunInfo,
        membership: Membership,
        credential: Credential,
        timeout: float,
        on_outcomes: Callable[[list[Outcome]], None],
        on_sealed: Callable[[int], None],
    ) -> None:
        self._run, self._credential, self._timeout = run, credential, timeout
        self._on_outcomes, self._on_sealed = on_outcomes, on_sealed
        self._lock = threading.Condition()
        self._policy = FailoverPolicy(FAILOVER_SETTINGS)
        self._streams: dict[str, WriteStream] = {}
        self._connecting_names: set[str] = set()
        self._submissions: dict[int, _Submission] = {}
        self._batch_ids = itertools.count()
        self._outcomes: list[Outcome] = []
        # Counts only time in which this process ran, so that frames do not time out while the sender is paused.
        self._tick_clock = self._acknowledgment_time = 0.0
        self._next_warning_time = 0.0
        self._closed = threading.Event()
        self._placement = Placement(run.frame_set_id, (), Membership(-1, []))
        self.update_membership(membership)
        with self._lock:  # The first batches should not avoid a receiver merely because it connected last.
            self._lock.wait_for(lambda: not self._connecting_names, CONNECT_WAIT)
        threading.Thread(target=self._run_ticks, name="wedgeline-failover", daemon=True).start()

    @property
    def resent_bytes(self) -> int:
        return self._policy.resent_bytes

    def update_membership(self, membership: Membership) -> None:
        if membership.version == self._placement.membership_version:
            return
        with self._lock:
            self._placement = Placement(self._run.frame_set_id, self._run.primaries, membership)
            for receiver in membership.receivers:
                name = receiver.name
                if receiver.state == ReceiverState.RETIRED:
                    if stream := self._streams.pop(name, None):
                        stream.close()
                        self._policy.on_disconnect(name, "retired")
                    continue
                self._policy.set_receivers([receiver])
                if name in self._streams:
                    self._streams[name].receiver = receiver
                elif not self._closed.is_set():
                    self._connecting_names.add(name)
                    callbacks = partial(self._handle_replies, name), partial(self._handle_disconnect, name)
                    self._streams[name] = WriteStream(receiver, self._credential, False, *callbacks)

    def submit(self, batch: FrameBatch, session_id: int) -> None:
        with self._lock:
            batch_id = next(self._batch_ids)
            self._submissions[batch_id] = _Submission(
                batch, Series(self._run.frame_set_id, session_id), self._tick_clock
            )
            self._policy.submit(batch_id, batch.size, self._placement.get_preference_list(batch.stripe_index))
            self._apply_actions()

    def cancel_all(self) -> None:
        with self._lock:
            while self._submissions:
                self._policy.cancel(self._submissions.popitem()[0])

    def describe_problems(self) -> str:
        with self._lock:
            return self._policy.describe_problems(time.monotonic())

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            for stream in self._streams.values():
                stream.close()

    def _apply_actions(self) -> None:
        sends, acknowledgments = self._policy.take_actions(time.monotonic())
        for batch_id, name, forward_to in sends:
            submission = self._submissions[batch_id]
            if submission.send_time is None:
                submission.send_time = self._tick_clock
            self._streams[name].send(_Transmission(batch_id, submission, forward_to))
        for batch_id, _ in acknowledgments:
            self._outcomes.append((self._submissions.pop(batch_id).batch, None, True))
            self._acknowledgment_time = self._tick_clock

    def _fail_batch(self, batch_id: int, error: errors.WedgelineError) -> None:
        self._policy.cancel(batch_id)
        submission = self._submissions.pop(batch_id)
        self._outcomes.append((submission.batch, error, submission.send_time is not None))

    def _deliver_outcomes(self) -> None:
        with self._lock:
            outcomes, self._outcomes = self._outcomes, []
        if outcomes:
            self._on_outcomes(outcomes)

    def _handle_replies(self, via: str, replies: list[data.Credit | data.CopyOutcome]) -> None:
        sealed_session_id = None
        with self._lock:
            if via not in self._streams:
                return
            now = time.monotonic()
            for reply in replies:
                if isinstance(reply, data.Credit):
                    self._policy.on_credit(via, reply.byte_count, reply.reason)
                    self._mark_connected(via)
                    continue
                failure = reply.failure.message if reply.failure else None
                self._policy.on_outcome(via, reply.receiver, reply.batch_id, failure, now)
                if reply.failure and (submission := self._submissions.get(reply.batch_id)):
                    error = reply.failure.to_error()
                    submission.checksum_failure_count += isinstance(error, errors.InvalidRequestError)
                    if isinstance(error, errors.SessionSealedError):
                        sealed_session_id = submission.series.origin
                    elif submission.checksum_failure_count >= MAX_CHECKSUM_FAILURE_COUNT:
                        self._apply_actions()  # The batch may have been acknowledged by an earlier reply.
                        if reply.batch_id in self._submissions:
                            self._fail_batch(reply.batch_id, error)
            self._apply_actions()
        self._deliver_outcomes()
        if sealed_session_id is not None:
            self._on_sealed(sealed_session_id)

    def _handle_disconnect(self, name: str, reason: str) -> None:
        with self._lock:
            self._policy.on_disconnect(name, reason)
            self._mark_connected(name)
            self._apply_actions()

    def _mark_connected(self, name: str) -> None:
        self._connecting_names.discard(name)
        self._lock.notify()

    def _run_ticks(self) -> None:
        previous_time = time.monotonic()
        while not self._closed.wait(TICK_INTERVAL):
            with self._lock:
                now = time.monotonic()
                self._tick_clock += min(now - previous_time, 1.0)
                previous_time = now
                self._policy.on_tick(now)
                self._expire_batches(now)
                self._apply_actions()
            self._deliver_outcomes()

    def _expire_batches(self, now: float) -> None:
        """Fail a batch that was sent `timeout` ago, or that has waited that long with no acknowledgment of any."""
        problems = ""
        while self._submissions:
            batch_id, oldest = next(iter(self._submissions.items()))
            start_time = oldest.send_time or max(oldest.submit_time, self._acknowledgment_time)
            age = self._tick_clock - start_time
            if age > WARNING_DELAY and now >= self._next_warning_time:
                self._next_warning_time = now + WARNING_INTERVAL
                logger.warning("frames of run %s are waiting: %s", self._run.name, self._policy.describe_problems(now))
            if age <= self._timeout:
                return
            problems = problems or self._policy.describe_problems(now)
            self._fail_batch(batch_id, errors.UnavailableError(f"not acknowledged in {self._timeout:g} s: {problems}"))
