"""Every decision of one sender. No I/O, no thread and no clock: events in, actions out.

Rules:
- Each submitted frame is in exactly one `ResolveBatch`.
- A frame is acknowledged only when two failure domains have just confirmed it under the open session. A repeat of a
  saved frame is no exception: nothing that the sender or the registry knows proves that the earlier copies still exist.
- A frame is sent only after it has been compared with the row that is pinned for its number, if there is one.
- A repeat of a frame that the open session has saved is *announced*: it is sent only after the registry has confirmed
  a second report of its row, which prevents a discard. It has the address of the original, so no inventory would show
  it if the sender crashed. If the frame is released by then, the repeat is a copy that the release did not drop.
  A duplicate that was queued before its original was saved is not acknowledged, but announced and sent again.
- While no session is open, frames are suspended. They are compared again under the next session, because they may have
  been adopted, or written by another sender, in between.
- New frames never wait for the registry while the session is open.
- The registry awaits a sender whose session it has sealed. That sender always answers: it requests the next session,
  even without frames, or states that it has closed. So does one that aborts.

A batch is in exactly one of `_suspended`, `_unchecked` (until the registry returns its pinned rows), `_unannounced`,
`queue`, `_in_flight` and `_parked` (while the holder of its remote payload is unavailable).
"""

import contextlib
import enum
import itertools
import math
from collections import OrderedDict, defaultdict, deque
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from wedgeline import errors
from wedgeline.flow.sender_load import DelayTracker
from wedgeline.protocol import control, data
from wedgeline.protocol.limits import MAX_CHECKSUM_FAILURE_COUNT
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.pacing import compute_report_interval
from wedgeline.protocol.placement import Membership, Partition, Placement, ReceiverState, choose_stripe_size
from wedgeline.protocol.records import Series, decode_bitmap, unpack_rows
from wedgeline.sender import events
from wedgeline.sender.batch import FrameBatch
from wedgeline.sender.failover import FailoverPolicy, FailoverSettings
from wedgeline.sender.ledger import PAGE_FRAME_COUNT, FrameLedger
from wedgeline.sender.remote import PayloadHolder
from wedgeline.sender.send_queue import SendQueue

KEEPALIVE_INTERVAL = 0.5  # An idle session sends reports at this interval, and heartbeats have the same interval.
REGISTRY_RETRY_DELAY = 0.5
IDLE_RETRY_DELAY = 0.2  # A finished run with gaps is not drained until its idle sender has said that it is idle.
PROBLEM_DELAY = 1.0  # Frames that have waited less than this are merely on their way.
WARNING_DELAY = 2.0
WARNING_INTERVAL = 10.0
EXPIRY_INTERVAL = 0.05
MIN_OVERLOAD_DELAY = 0.1  # With a shorter queue, a missing frame is no sign of overload.
OVERLOAD_SECONDS = 20.0  # After a missing frame, another one is expected for this long.
MAX_UNREPORTED_FRAME_COUNT = 1 << 25  # This limit bounds memory during a registry outage, at 32 bytes a frame.
OVERFLOW_MESSAGE = "the sender's buffer is full"

_Key = TypeVar("_Key", bound=Hashable)


class State(enum.Enum):
    OPEN = enum.auto()
    ENDING = enum.auto()  # The final report, or `CloseSender`, is in flight.
    # The session is sealed or has ended. After an end, the next session is opened only for a frame.
    NO_SESSION = enum.auto()
    OPENING = enum.auto()
    CLOSED = enum.auto()


TRANSITIONS = {
    State.OPEN: {State.ENDING, State.NO_SESSION, State.CLOSED},
    State.ENDING: {State.NO_SESSION, State.CLOSED},
    State.NO_SESSION: {State.OPENING, State.ENDING, State.CLOSED},
    State.OPENING: {State.OPEN, State.NO_SESSION, State.CLOSED},
    State.CLOSED: set(),
}


class _Verdict(enum.Enum):
    SEND = enum.auto()
    ANNOUNCE = enum.auto()
    CONFLICT = enum.auto()


@dataclass(frozen=True)
class SenderSettings:
    run: control.RunInfo
    partition: Partition
    request_key: str  # The key is random. The keys of later sessions derive from it.
    frame_timeout: float
    is_shedding: bool  # Whether a full buffer refuses frames.
    first_batch_id: int = 0
    # The only sender of a run reports at this interval, unless a report completes a wedge or a flush waits for it.
    report_interval: float = 0.02
    failover: FailoverSettings = FailoverSettings()  # noqa: RUF009 - immutable


@dataclass(slots=True)
class _SentBatch:
    batch: FrameBatch
    send_time: float
    checksum_failure_count: int = 0


class SenderCore:
    def __init__(
        self, settings: SenderSettings, opened: control.SessionOpened, membership: Membership, now: float
    ) -> None:
        self._settings = settings
        self._run = settings.run
        self.state = State.OPEN
        self.session_id = opened.session_id
        self.stripe_size = opened.stripe_size
        self.ledger = FrameLedger(opened)
        self.failover = FailoverPolicy(settings.failover)
        self.queue = SendQueue(self._run.wedge_size, self._split_batch)
        self.delays = DelayTracker()
        self.may_have_successor = False  # Its close does not state that its partition has no further frame.
        self.abort_request: control.CloseSender | None = None  # Frames that fail after the abort are not in it.
        self._now = now
        self._actions: list[events.Action] = []
        self._next_batch_id = settings.first_batch_id
        self._sequence = 0
        self._unresolved: OrderedDict[int, list[FrameBatch]] = OrderedDict()  # The batches are keyed by sequence.
        self._suspended: list[FrameBatch] = []
        self._unchecked: dict[int, list[FrameBatch]] = {}  # The batches are keyed by page index.
        # This maps a batch to the change count that the registry must confirm.
        self._unannounced: dict[FrameBatch, int] = {}
        self._in_flight: dict[int, _SentBatch] = {}  # The batches are keyed by batch id.
        self._parked: dict[PayloadHolder, list[FrameBatch]] = {}
        self._active_holders: set[PayloadHolder] = set()  # These holders may have an answer outstanding.
        self._pending_numbers = BitMap()  # These frames are queued, in flight or parked.
        # Each flush is paired with the last sequence that it awaits.
        self._frame_waiters: deque[tuple[int, events.FlushRequested]] = deque()
        # Each flush is paired with the change count that it awaits.
        self._report_waiters: deque[tuple[int, events.FlushRequested]] = deque()
        self._request: control.Request | None = None  # This request has no answer yet.
        # `_request`, which the registry could not serve, is repeated at this time.
        self._retry_time: float | None = None
        # The intake holds frames, such as those of a batch that is filling. The sender is not idle then.
        self._has_intake_frames = False
        self._is_closing = False
        self._is_reopened = False
        self._is_close_unreported = False  # The last session was sealed or ended when idle, so a close needs a request.
        self._idle_request_time = math.inf  # At this time, the core requests a session without having a frame for it.
        self._has_backlog = False  # This is the flag of the last receipt.
        self._has_recent_failures = False  # The last receipt has listed failed frames of any partition.
        self._is_report_urgent = self._was_report_last = self._is_report_awaited = False
        # Senders of other partitions may propose another stripe size. The registry keeps the first.
        self._needs_stripe_size = opened.stripe_size is None and settings.partition.count > 1
        self._closing_error: errors.WedgelineError = errors.UnavailableError("the sender is closed")
        self._report_time = self._acknowledgment_time = self._registry_progress_time = now
        self._next_heartbeat_time = self._next_warning_time = self._next_expiry_time = now
        self._overload_deadline = now
        self._overflow_frame_count = 0  # This many frames were pending at the last overflow.
        self._apply_membership(membership)

    def handle_event(self, event: events.Event, now: float) -> list[events.Action]:
        self._now = now
        match event:
            case events.RepliesReceived():
                self._handle_replies(event.receiver, event.replies)
            case events.BatchesSubmitted():
                for batch in event.batches:
                    self._sequence += 1
                    batch.sequence = self._sequence
                    batch.arrival_time = now
                    self._unresolved[self._sequence] = [batch]
                    self.ledger.frame_extent = max(self.ledger.frame_extent, batch.number_set.max() + 1)
                for batch in event.batches:
                    self._admit_batch(batch)
            case events.Tick():
                self._has_intake_frames = event.has_intake_frames
                self.failover.on_transfers(event.transferring_receivers, now)
                self._handle_tick(event.free_buffer_bytes)
            case events.RegistryAnswered():
                self._has_intake_frames = event.has_intake_frames
                self.ledger.frame_extent = max(self.ledger.frame_extent, event.frame_extent)
                self._handle_answer(event.reply)
            case events.FramesFailed():
                self.ledger.record_failure(event.numbers, event.error)
                self._record_missing_frames(event.numbers)
            case events.GapsReported():
                self.ledger.record_gaps(event.numbers, event.reason)
                self._record_missing_frames(event.numbers)
            case events.SpaceRequested():
                error = errors.FrameRefusedError(f"{OVERFLOW_MESSAGE}: {self.describe_delay()}")
                for batch in self.queue.shed_batches(event.byte_count, event.frame_count):
                    self._resolve_batch(batch, error)
            case events.RepeatRefused(batch) if batch in self._unannounced:
                error = errors.FrameRefusedError(f"{OVERFLOW_MESSAGE}: {self.describe_delay()}")
                del self._unannounced[batch]
                self._resolve_batch(batch, error)
            case events.FlushRequested():
                self._is_closing |= event.is_final
                self._frame_waiters.append((self._sequence, event))
            case events.ReportRequested():
                self._is_report_awaited = True
            case events.StreamLost():
                self.failover.on_disconnect(event.receiver, event.reason)
            case events.MembershipChanged():
                self._apply_membership(event.membership)
            case events.Aborted():
                self._abort(event.error)
        if self.state is State.OPEN:
            self._dispatch_batches()
        self._notify_frame_waiters()
        if self._request is None:
            self._advance_session()
        self._notify_report_waiters()
        actions, self._actions = self._actions, []
        return actions

    @property
    def has_unresolved_frames(self) -> bool:
        return bool(self._unresolved)

    @property
    def has_work(self) -> bool:
        return bool(self._unresolved) or self._has_intake_frames or self.ledger.has_unreported_changes

    @property
    def awaits_only_registry(self) -> bool:
        """Whether every frame has its outcome, and a request has no answer. Only the heartbeats then need ticks."""
        return self._request is not None and not (self._unresolved or self._has_intake_frames)

    @property
    def queue_delay(self) -> float:
        """The age of the oldest frame without an outcome."""
        return self._now - next(iter(self._unresolved.values()))[0].arrival_time if self._unresolved else 0.0

    @property
    def is_report_backlog_full(self) -> bool:
        return self.ledger.unreported_frame_count >= MAX_UNREPORTED_FRAME_COUNT and self.state is not State.CLOSED

    def list_parked_holders(self) -> list[PayloadHolder]:
        return list(self._parked)

    def describe_delay(self) -> str:
        """Say what frames wait for, if any do."""
        if self.is_report_backlog_full:
            return f"the registry has not confirmed the last {MAX_UNREPORTED_FRAME_COUNT} frames"
        if self._suspended:
            return "the sender session was sealed, and the registry has not opened a new one yet"
        if self._unchecked and not self._pending_numbers:
            return "saved frames were sent again, and the registry has not returned their checksums yet"
        if self._unannounced and not self._pending_numbers:
            return "saved frames were sent again, and the registry has not confirmed their report yet"
        if self._parked and not self._in_flight and self.failover.has_enough_domains(self._now):
            return "the process that holds the frames does not answer, or cannot reach two receivers"
        return self.failover.describe_problems(self._now)

    def find_problem(self) -> str | None:
        is_blocked = bool(self._unresolved) and not self.failover.has_enough_domains(self._now)
        is_delayed = self.queue_delay > PROBLEM_DELAY
        return self.describe_delay() if is_blocked or is_delayed or self.is_report_backlog_full else None

    # Frames

    def _split_batch(self, batch: FrameBatch, keys: Sequence[_Key]) -> dict[_Key, FrameBatch]:
        """Replace `batch` with one part for each distinct key. `keys` has one entry for each frame."""
        indexes: dict[_Key, list[int]] = {}
        for index, key in enumerate(keys):
            indexes.setdefault(key, []).append(index)
        if len(indexes) == 1:
            return {keys[0]: batch}
        parts = {key: batch.select_frames(part_indexes) for key, part_indexes in indexes.items()}
        self._unresolved[batch.sequence].remove(batch)
        self._unresolved[batch.sequence] += parts.values()
        return parts

    def _admit_batch(self, batch: FrameBatch) -> None:
        frame_count, numbers = self.ledger.frame_count, batch.number_set
        if self.state is State.CLOSED:
            self._resolve_batch(batch, self._closing_error)
        elif frame_count is not None and numbers.min() >= frame_count:
            error = errors.FrameRefusedError(f"run {self._run.name} is finished with {frame_count} frames")
            self._resolve_batch(batch, error)
        elif frame_count is not None and numbers.max() >= frame_count:
            for part in self._split_batch(batch, [number < frame_count for number in batch.numbers]).values():
                self._admit_batch(part)
        elif self.state is not State.OPEN:
            self._suspended.append(batch)
        elif (
            len(numbers) < len(batch.numbers)
            or numbers.intersect(self._pending_numbers)
            or self.ledger.has_pinned_frame(numbers)
        ):
            self._check_repeats(batch, is_page_loaded=False)
        else:
            self._enqueue_batch(batch)

    def _check_repeats(self, batch: FrameBatch, is_page_loaded: bool) -> None:
        """Compare each frame with its pinned row. Only a batch that repeats a frame number costs work per frame."""
        ledger = self.ledger
        if pending_numbers := (self._pending_numbers & batch.number_set) - ledger.saved_frames:
            for earlier in (*self.queue.list_batches(), *(sent.batch for sent in self._in_flight.values())):
                if pending_numbers.intersect(earlier.number_set):
                    ledger.pin_rows(row for row in unpack_rows(earlier.get_table()) if row[0] in pending_numbers)
        rows = unpack_rows(batch.get_table())
        ledger.pin_rows(rows)
        pinned_rows = ledger.find_pinned_rows(batch.number_set)
        keys: list[_Verdict | int] = []  # An integer is the index of the page that holds the pinned row.
        for row in rows:
            if (pinned_row := pinned_rows.get(row[0])) is None:
                keys.append(row[0] // PAGE_FRAME_COUNT)
            else:
                verdict = _Verdict.ANNOUNCE if ledger.is_saved_in_session(row[0]) else _Verdict.SEND
                keys.append(verdict if row == pinned_row else _Verdict.CONFLICT)
        for key, part in self._split_batch(batch, keys).items():
            if key is _Verdict.SEND or key is _Verdict.ANNOUNCE:
                occurrences: defaultdict[int, Iterator[int]] = defaultdict(itertools.count)
                # A receiver takes no batch that holds one number twice.
                for unique_part in self._split_batch(part, [next(occurrences[n]) for n in part.numbers]).values():
                    if key is _Verdict.SEND:
                        self._enqueue_batch(unique_part)
                    else:
                        ledger.add_unreported_rows(unique_part.get_table())
                        self._unannounced[unique_part], self._is_report_urgent = ledger.change_count, True
                        self._actions.append(events.DeferRepeat(unique_part))
            elif key is _Verdict.CONFLICT:
                for number, frame in self._split_batch(part, part.numbers).items():
                    message = f"frame {number} of run {self._run.name} was already sent with different bytes"
                    self._resolve_batch(frame, errors.FrameConflictError(message))
            elif is_page_loaded:
                error = errors.UnavailableError("the registry has no checksum for a saved frame that was sent again")
                self._resolve_batch(part, error)
            else:
                self._unchecked.setdefault(key, []).append(part)

    def _enqueue_batch(self, batch: FrameBatch) -> None:
        frame_size = len((batch.remote_payloads or batch.payloads)[0])
        self.stripe_size = self.stripe_size or choose_stripe_size(frame_size, self._run.wedge_size)
        self._pending_numbers |= batch.number_set
        self.queue.add_batch(batch)

    def _enqueue_announced_batches(self) -> None:
        for batch, change_count in list(self._unannounced.items()):
            if change_count <= self.ledger.reported_change_count:
                del self._unannounced[batch]
                batch.announced_session_id = self.session_id
                self._enqueue_batch(batch)

    def _record_missing_frames(self, numbers: AbstractBitMap) -> None:
        if self._settings.is_shedding:
            if self.queue_delay > MIN_OVERLOAD_DELAY:
                self._overload_deadline = self._now + OVERLOAD_SECONDS
                self._overflow_frame_count = len(self._pending_numbers)
            self.queue.record_missing_frames(numbers - self._pending_numbers - self.ledger.saved_frames)

    def _is_throttled(self) -> bool:
        """Only unsent frames can be shed, so in overload half of a full buffer, up to two wedges, stays unsent.

        The limit does not fall as the buffer drains, because frames that wait without a reason cause the next overflow.
        """
        if self._now >= self._overload_deadline or not self._in_flight:
            return False
        pending_count = len(self._pending_numbers)
        capacity = max(self._overflow_frame_count, pending_count)
        return pending_count - self.queue.frame_count > capacity - min(capacity / 2, 2 * self._run.wedge_size)

    def _dispatch_batches(self) -> None:
        failover, now = self.failover, self._now
        failover.retry_batches(now)
        while (batch := self.queue.get_next_batch()) and not self._is_throttled():
            if batch.remote_payloads:
                if not (holder := batch.remote_payloads[0].holder).is_available:
                    self.queue.remove_next_batch()
                    self._park_batch(batch, holder)
                    continue
                self._active_holders.add(holder)
            receivers = self._placement.get_preference_list(batch.numbers[0] // (self.stripe_size or 1))
            if not failover.start_batch(self._next_batch_id, batch.size, receivers, now):
                break
            self.queue.remove_next_batch()
            self._in_flight[self._next_batch_id] = _SentBatch(batch, now)
            self._next_batch_id += 1
        for batch_id, receiver, forward_to in failover.take_sends():
            series = Series(self._run.frame_set_id, self.session_id)
            batch = self._in_flight[batch_id].batch
            self._actions.append(events.SendBatch(batch_id, batch, series, receiver, forward_to))

    def _park_batch(self, batch: FrameBatch, holder: PayloadHolder) -> None:
        self.ledger.pin_rows(unpack_rows(batch.get_table()))  # A receiver may hold it.
        self._parked.setdefault(holder, []).append(batch)

    def _check_holders(self) -> None:
        """The silence of a holder must not count against the receivers, or it would stop the frames of the others."""
        if absent_holders := {holder for holder in self._active_holders if not holder.is_available}:
            self._active_holders -= absent_holders
            for batch_id, sent in list(self._in_flight.items()):
                if (payloads := sent.batch.remote_payloads) and payloads[0].holder in absent_holders:
                    self.failover.cancel_batch(batch_id)
                    self._park_batch(self._in_flight.pop(batch_id).batch, payloads[0].holder)
            self.failover.forget_unneeded_attempts()
        for holder in list(self._parked):
            if reason := holder.loss_reason:
                for batch in self._parked.pop(holder):
                    self._resolve_batch(batch, errors.UnavailableError(reason))
            elif holder.is_available:
                for batch in self._parked.pop(holder):
                    self.queue.add_batch(batch)

    def _handle_replies(self, via: str, replies: Sequence[data.Credit | data.CopyOutcome]) -> None:
        for reply in replies:
            if isinstance(reply, data.Credit):
                self.failover.on_credit(via, reply.byte_count, reply.reason)
                continue
            error = reply.failure.to_error() if reply.failure else None
            sent = self._in_flight.get(reply.batch_id)
            failure = str(error) if error else None
            is_acknowledged = self.failover.on_outcome(via, reply.receiver, reply.batch_id, failure, self._now)
            if sent is None:
                continue
            sent.checksum_failure_count += isinstance(error, errors.InvalidRequestError)
            if is_acknowledged:
                self.delays.record_acknowledgment((via, reply.receiver), self._now - sent.batch.arrival_time)
                self._handle_stored_batch(self._in_flight.pop(reply.batch_id).batch)
            elif isinstance(error, errors.SessionSealedError):
                self._suspend_batches()
            elif error and sent.checksum_failure_count >= MAX_CHECKSUM_FAILURE_COUNT:
                self._fail_sent_batch(reply.batch_id, error)

    def _handle_stored_batch(self, batch: FrameBatch) -> None:
        self._acknowledgment_time = self._now
        parts = {False: batch}
        if batch.announced_session_id != self.session_id and batch.number_set.intersect(self.ledger.saved_frames):
            parts = self._split_batch(batch, [self.ledger.is_saved_in_session(number) for number in batch.numbers])
        for is_unannounced_repeat, part in parts.items():
            if is_unannounced_repeat:
                self._pending_numbers -= part.number_set
                self._admit_batch(part)
            else:
                self._acknowledge_batch(part)

    def _acknowledge_batch(self, batch: FrameBatch) -> None:
        self.ledger.record_acknowledgment(batch.number_set, batch.get_table())
        self._resolve_batch(batch, None)
        size = self._run.wedge_size
        first, last = batch.numbers[0] // size * size, batch.numbers[-1] // size * size
        if not (self._has_backlog and self._settings.partition.count > 1):
            self._is_report_urgent |= len(batch.numbers) >= size or any(map(self._has_saved_share, {first, last}))

    def _has_saved_share(self, first_frame: int) -> bool:
        """Return whether each frame that this sender's partition has in the wedge from `first_frame` on is saved."""
        partition, saved_frames = self._settings.partition, self.ledger.saved_frames
        stop = first_frame + self._run.wedge_size
        return saved_frames.range_cardinality(first_frame, stop) >= partition.count_frames(first_frame, stop)

    def _fail_sent_batch(self, batch_id: int, error: errors.WedgelineError) -> None:
        self.failover.cancel_batch(batch_id)
        batch = self._in_flight.pop(batch_id).batch
        self.ledger.pin_rows(unpack_rows(batch.get_table()))
        self._resolve_batch(batch, error)

    def _resolve_batch(self, batch: FrameBatch, error: errors.WedgelineError | None) -> None:
        parts = self._unresolved[batch.sequence]
        parts.remove(batch)
        if not parts:
            del self._unresolved[batch.sequence]
        self._actions.append(events.ResolveBatch(batch, error))
        self._pending_numbers -= batch.number_set  # A number that another batch holds too is pinned in the ledger.
        if error:
            self.ledger.record_failure(batch.number_set, error)

    def _withdraw_batches(self) -> list[FrameBatch]:
        """Remove every unresolved batch from its container, and return them in the order of arrival."""
        for batch_id, sent in self._in_flight.items():
            self.failover.cancel_batch(batch_id)
            # A stream may still send it after it has failed and the caller has reused a `copy=False` payload.
            # With the checksums of the present bytes, receivers then refuse it, so no seal adopts the changed ones.
            with contextlib.suppress(Exception):  # Then no stream can send it either, and an abort must not fail.
                sent.batch.get_table()
        self.queue.remove_batches(lambda _: True)
        self._in_flight = {}
        self._unchecked = {}
        self._unannounced = {}
        self._parked = {}
        self._suspended = []
        self._pending_numbers.clear()
        return list(itertools.chain.from_iterable(self._unresolved.values()))

    def _suspend_batches(self) -> None:
        self._change_state(State.NO_SESSION)
        self._suspended = self._withdraw_batches()
        self._is_close_unreported = True
        self._registry_progress_time = self._idle_request_time = self._now

    def _abort(self, error: errors.WedgelineError) -> None:
        was_closed = self.state is State.CLOSED
        if not was_closed:
            self._change_state(State.CLOSED)
            self._closing_error = error
        for batch in self._withdraw_batches():
            self._resolve_batch(batch, error)
        if not was_closed:  # Nothing waits for the answer. The client repeats the request for as long as it is open.
            self.abort_request = self._create_close_request()
            self._actions.append(events.CallRegistry(self.abort_request))

    # Time

    def _handle_tick(self, free_buffer_bytes: float) -> None:
        now = self._now
        self._check_holders()
        self.failover.on_tick(now, free_buffer_bytes)
        if self.state is State.OPEN and now >= self._next_heartbeat_time:
            self._next_heartbeat_time = now + KEEPALIVE_INTERVAL
            self._actions.append(events.SendHeartbeats(self.session_id))
        if self._request and self._retry_time is not None and now >= self._retry_time:
            if isinstance(self._request, control.OpenSession | control.ReportFrames):  # See registry/quota.py.
                self._request = replace(self._request, frame_extent=self.ledger.compute_extent_with_gaps())
            self._call_registry(self._request)
        delay = self.queue_delay
        if min(delay, now - self._acknowledgment_time) > WARNING_DELAY and now >= self._next_warning_time:
            self._next_warning_time = now + WARNING_INTERVAL
            self._actions.append(events.WarnOfDelay(self.describe_delay()))
        if delay > self._settings.frame_timeout and now >= self._next_expiry_time:
            self._next_expiry_time = now + EXPIRY_INTERVAL
            self._expire_batches()

    def _expire_batches(self) -> None:
        """Fail a batch that has waited for `frame_timeout`, if nothing was acknowledged in that time."""
        timeout = self._settings.frame_timeout
        limit = self._now - timeout
        error = errors.UnavailableError(f"not acknowledged in {timeout:g} s: {self.describe_delay()}")
        expired = []
        if self._acknowledgment_time < limit:
            for batch_id in [batch_id for batch_id, sent in self._in_flight.items() if sent.send_time < limit]:
                self._fail_sent_batch(batch_id, error)
            expired += self.queue.remove_batches(lambda batch: batch.arrival_time < limit)
        if self._registry_progress_time < limit:
            for batches in (self._suspended, *self._unchecked.values()):
                expired += [batch for batch in batches if batch.arrival_time < limit]
                batches[:] = [batch for batch in batches if batch.arrival_time >= limit]
            self._unchecked = {page_index: batches for page_index, batches in self._unchecked.items() if batches}
            expired += [batch for batch in self._unannounced if batch.arrival_time < limit]
        for batch in expired:
            self._unannounced.pop(batch, None)
            self._resolve_batch(batch, error)

    # The session

    def _change_state(self, state: State) -> None:
        assert state in TRANSITIONS[self.state], f"a sender cannot go from {self.state} to {state}"
        self.state = state

    def _call_registry(self, request: control.Request) -> None:
        self._request = request
        self._retry_time = None
        self._was_report_last = isinstance(request, control.ReportFrames)
        self._actions.append(events.CallRegistry(request))

    def _advance_session(self) -> None:
        if self.state is State.OPEN:
            self._advance_open_session()
        elif self.state is not State.NO_SESSION:
            return
        elif self.has_work or (self._now >= self._idle_request_time and not self._is_closing):
            self._change_state(State.OPENING)
            self._idle_request_time = math.inf
            self._call_registry(
                control.OpenSession(
                    self._get_next_request_key(),
                    self._run.run_id,
                    self._settings.partition,
                    self.session_id,
                    self.ledger.get_unreported_frames().serialize(),
                    self.ledger.get_unreported_table(),
                    self.ledger.compute_extent_with_gaps(),
                    is_idle=not self.has_work,
                    frame_set_id=self._run.frame_set_id,
                )
            )
        elif self._is_closing and self._is_close_unreported:
            self._change_state(State.ENDING)
            self._call_registry(self._create_close_request())
        elif self._is_closing:
            self._change_state(State.CLOSED)

    def _get_next_request_key(self) -> str:
        return f"{self._settings.request_key}-{self.session_id}"

    def _create_close_request(self) -> control.CloseSender:
        request_key = self._get_next_request_key()
        request = self.ledger.create_close_request(self._run.frame_set_id, self.session_id, request_key)
        return replace(request, may_have_successor=self.may_have_successor or not self._is_closing)

    def _advance_open_session(self) -> None:
        ledger, idle_seconds = self.ledger, self._now - self._report_time
        # An open session keeps a finished run from draining, so one that nobody asked for ends when it is idle.
        is_after_finish = self._is_reopened and ledger.frame_count is not None
        is_unused = is_after_finish and idle_seconds >= KEEPALIVE_INTERVAL
        is_final = not self.has_work and (self._is_closing or is_unused)
        interval = self._settings.report_interval
        # Overloaded senders learn from their receipts which wedges the others have given up, so they do not slow down.
        if not (ledger.has_unreported_gaps or self._has_recent_failures):
            interval = compute_report_interval(interval, self._settings.partition.count)
        is_urgent = self._is_report_urgent or self._report_waiters or idle_seconds >= interval
        is_due = (
            is_final
            or self._is_report_awaited
            or idle_seconds >= KEEPALIVE_INTERVAL
            or (is_urgent and ledger.has_unreported_changes)
        )
        if self._unchecked and (self._was_report_last or not is_due):
            first_frame = next(iter(self._unchecked)) * PAGE_FRAME_COUNT
            self._call_registry(
                control.GetFrameTable(
                    self._run.run_id,
                    first_frame,
                    PAGE_FRAME_COUNT,
                    awaits_reports=False,
                    is_for_repeats=True,
                    frame_set_id=self._run.frame_set_id,
                )
            )
        elif is_due:
            if is_final:
                self._change_state(State.ENDING)
                self._is_close_unreported = not self._is_closing
            self._report_time = self._now
            self._is_report_urgent = False
            report = ledger.create_report(self.session_id, self.stripe_size, is_final, self._find_buffered_frames())
            if is_final:
                report = replace(report, is_idle=not self._is_closing, may_have_successor=self.may_have_successor)
            elif not (self._report_waiters or self._is_report_awaited or self._is_closing or self._unannounced):
                report = replace(report, is_deferrable=True)
            self._call_registry(report)

    def _find_buffered_frames(self) -> BitMap:
        """The failure of a batch removes its numbers from `_pending_numbers`, even those that another batch holds."""
        if not self.ledger.has_pinned_gaps:
            return self._pending_numbers
        frames = BitMap()
        for batch in itertools.chain.from_iterable(self._unresolved.values()):
            frames |= batch.number_set
        return frames

    def _handle_answer(self, reply: control.Reply) -> None:
        if self.state is State.CLOSED:
            return
        error = reply.to_error() if isinstance(reply, Failure) else None
        request = self._request
        is_idle_request = isinstance(request, control.OpenSession) and request.is_idle
        if is_idle_request and isinstance(error or reply, errors.UnavailableError | control.Done):
            self._change_state(State.NO_SESSION)
            self._request = None
            self._idle_request_time = self._now + IDLE_RETRY_DELAY if error else math.inf
            return
        if isinstance(error, errors.UnavailableError) and not isinstance(request, control.GetFrameTable):
            self._retry_time = self._now + REGISTRY_RETRY_DELAY
            return
        self._request = None
        if isinstance(request, control.GetFrameTable):
            self._handle_frame_table(request, reply)
        elif isinstance(error, errors.SessionSealedError):
            if self.state is not State.NO_SESSION:
                self._suspend_batches()
        elif error:
            self._abort(error)
        elif isinstance(reply, control.SessionOpened):
            self._start_session(reply)
        elif isinstance(request, control.CloseSender):
            self._change_state(State.CLOSED)
        elif isinstance(request, control.ReportFrames) and isinstance(reply, control.ReportReceipt):
            self.ledger.confirm_report(request, reply)
            self._registry_progress_time = self._now
            self._enqueue_announced_batches()
            self._is_report_awaited = reply.is_report_awaited
            self._has_backlog, self._has_recent_failures = reply.has_backlog, reply.failed_frames is not None
            if reply.failed_frames and self._settings.is_shedding:
                frames = decode_bitmap(reply.failed_frames) - self._pending_numbers - self.ledger.saved_frames
                self.queue.record_missing_frames(frames)
            if request.is_final:
                self._change_state(State.NO_SESSION)
            elif self._needs_stripe_size and request.stripe_size:
                self._needs_stripe_size = False
                self._call_registry(
                    control.GetFrameTable(
                        self._run.run_id, 0, 0, awaits_reports=False, frame_set_id=self._run.frame_set_id
                    )
                )

    def _handle_frame_table(self, request: control.GetFrameTable, reply: control.Reply) -> None:
        page_index = request.first_frame // PAGE_FRAME_COUNT
        batches = self._unchecked.pop(page_index, []) if request.frame_count else []
        self._registry_progress_time = self._now
        if isinstance(reply, control.FrameTable):
            self.stripe_size = reply.stripe_size or self.stripe_size
            self.ledger.add_page(page_index, reply.table)
        for batch in batches:
            if isinstance(reply, Failure):  # An unreadable page costs only the repeats that need it.
                self._resolve_batch(batch, reply.to_error())
            else:
                self._check_repeats(batch, is_page_loaded=True)

    def _start_session(self, opened: control.SessionOpened) -> None:
        self._change_state(State.OPEN)
        self._is_reopened, self._is_close_unreported = True, False
        self._report_time = self._acknowledgment_time = self._registry_progress_time = self._now
        self.session_id = opened.session_id
        self.stripe_size = opened.stripe_size or self.stripe_size
        self.ledger.start_session(opened)
        for batch in self._withdraw_batches():
            self._admit_batch(batch)

    def _apply_membership(self, membership: Membership) -> None:
        self._placement = Placement(self._run.frame_set_id, self._run.primaries, membership)
        self.failover.set_receivers(
            receiver for receiver in membership.receivers if receiver.state != ReceiverState.RETIRED
        )

    def _notify_frame_waiters(self) -> None:
        while self._frame_waiters and self._frame_waiters[0][0] < next(iter(self._unresolved), self._sequence + 1):
            flush = self._frame_waiters.popleft()[1]
            self._actions.append(events.NotifyFlush(flush.waiter))
            self._report_waiters.append((self.ledger.change_count, flush))

    def _notify_report_waiters(self) -> None:
        for _ in range(len(self._report_waiters)):
            change_count, flush = entry = self._report_waiters.popleft()
            if self.state is State.CLOSED or (not flush.is_final and change_count <= self.ledger.reported_change_count):
                self._actions.append(events.NotifyFlush(flush.waiter))
            else:
                self._report_waiters.append(entry)
