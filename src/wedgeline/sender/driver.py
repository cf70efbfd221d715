"""Runs the cores of all senders of one client on one thread, over shared write streams.

Other threads only queue functions for it. A lock that every stream's thread takes would form a convoy with the GIL.
See journal/measurements/tcp-tuning.md.
"""

import contextlib
import itertools
import logging
import math
import os
import secrets
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial

from wedgeline.errors import InvalidRequestError, UnavailableError, WedgelineError
from wedgeline.protocol import control, data
from wedgeline.protocol.placement import Membership, Partition
from wedgeline.protocol.records import Payload
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.sender import events
from wedgeline.sender.core import SenderCore, SenderSettings, State
from wedgeline.sender.failover import FailoverSettings
from wedgeline.sender.futures import Waiter
from wedgeline.sender.intake import Intake
from wedgeline.sender.pool import FramePool
from wedgeline.sender.remote import RemotePayload
from wedgeline.transport.poller import Poller

logger = logging.getLogger(__name__)

FAILOVER_SETTINGS = FailoverSettings()
BATCH_DELAY = 0.004  # A batch of small frames waits this long for the rest of its stripe while others are in flight.
IMAGE_BATCH_DELAY = 0.01  # At 1,100 images/s, a stripe of ten takes 9 ms to fill.
TICK_INTERVAL = 0.01
IDLE_TICK_INTERVAL = 0.1
HEARTBEAT_TICK_INTERVAL = 0.25
MAX_CLOCK_STEP = 0.5  # A longer step means that the process was paused, which must not time frames out.
MEMBERSHIP_INTERVAL = 0.25
CONNECT_WAIT = 0.5
LINGER_SECONDS = 2.0  # The thread and the streams outlive the last sender by this long.
BATCH_COUNTER_BITS = 32  # The bits of a batch id above these name its sender.

# Frame numbers, payloads, error.
OutcomeCallback = Callable[[list[int], Sequence[Payload | RemotePayload], WedgelineError | None], None]

_loops: dict[RegistryClient, "SenderLoop"] = {}
_loops_lock = threading.RLock()
os.register_at_fork(after_in_child=_loops_lock._at_fork_reinit)  # type: ignore[attr-defined]
# All loops share the ids, since the answer of a holder can outlast the loop that asked.
_sender_ids = itertools.count()


class SenderDriver:
    """Gives the events of one sender to its core, and performs the actions.

    The loop's thread does that until the core is closed. After that, the thread of each caller does, under `core_lock`.
    """

    def __init__(
        self,
        registry: RegistryClient,
        run: control.RunInfo,
        partition: Partition,
        opened: control.SessionOpened,
        buffer_bytes: int,
        is_blocking: bool,
        frame_timeout: float,
    ) -> None:
        self._registry = registry
        self._run_name = run.name
        self._is_detached = False
        self._is_wake_pending = False
        self._tick_time = -math.inf
        self.batch_delay = BATCH_DELAY
        self.get_caller_occupancy: Callable[[], float] = float
        self.on_outcome: OutcomeCallback | None = None
        self.core_lock = threading.RLock()
        self.intake = Intake(buffer_bytes, is_blocking, run.wedge_size, self._wake)
        membership = registry.get_membership()
        with _loops_lock:
            self.loop = loop = _loops.get(registry) or SenderLoop(registry, membership)
            self.sender_id = next(_sender_ids)
            settings = SenderSettings(
                run,
                partition,
                request_key=secrets.token_hex(16),
                frame_timeout=frame_timeout,
                is_shedding=not is_blocking,
                first_batch_id=self.sender_id << BATCH_COUNTER_BITS,
                failover=FAILOVER_SETTINGS,
            )
            self.core = SenderCore(settings, opened, membership, loop.now)
            self.intake.copy_core_state(self.core)
            loop.call_soon(partial(loop.add_driver, self, membership, is_added := Waiter()))
        try:
            self._wait_for_streams(is_added)
        except KeyboardInterrupt:  # No caller could close this sender, so it would hold its partition for ever.
            self.core.may_have_successor = True
            self.intake.post_event(events.FlushRequested(is_added, is_final=True))
            raise

    def handle_event(self, event: events.Event) -> None:
        try:
            with self.core_lock:
                actions = self.core.handle_event(event, self.loop.now)
                self.intake.copy_core_state(self.core)
        except Exception as error:
            if isinstance(event, events.Aborted):
                raise
            self.handle_event(events.Aborted(_describe_internal_error(error)))
            return
        failure = None
        for action in actions:
            try:
                self._perform_action(action)
            except Exception as error:  # The remaining actions may resolve futures.
                failure = error if isinstance(error, WedgelineError) else _describe_internal_error(error)
        if failure:
            self.handle_event(events.Aborted(failure))

    def drain_intake(self) -> None:
        self._is_wake_pending = False
        is_batching = self.core.has_unresolved_frames and not self._is_detached
        for event in self.intake.take_events(time.monotonic() - self.batch_delay if is_batching else math.inf):
            self.handle_event(event)

    def handle_tick(self) -> None:
        # While the registry is down, a gateway keeps up to 64 senders that wait for nothing else.
        if self.core.awaits_only_registry and self.loop.now < self._tick_time + HEARTBEAT_TICK_INTERVAL:
            return
        self._tick_time = self.loop.now
        # This call also collects a frame whose caller was interrupted before it could wake this thread.
        self.drain_intake()
        free_buffer_bytes = self.intake.usage.byte_limit * max(1 - self._get_occupancy(), 0)
        self.handle_event(
            events.Tick(self.intake.has_frames, free_buffer_bytes, self.loop.streams.transferring_receivers)
        )
        with self.core_lock:
            self.intake.delay_description = self.core.describe_delay()

    def shed_frames(self, byte_count: int) -> bool:
        self.drain_intake()
        has_sheddable_frames = self.core.queue.sheddable_frame_count > 0
        with self.core_lock:
            self.core.queue.split_oldest_sheddable_batch()
        self.handle_event(events.SpaceRequested(byte_count, 0))
        return has_sheddable_frames

    def propose_stripe_size(self, stripe_size: int) -> None:
        """Use `stripe_size`, unless the frame set already has one. Any thread may call this."""
        with self.core_lock:
            self.intake.stripe_size = self.core.stripe_size = self.core.stripe_size or stripe_size

    def detach(self) -> None:
        self._is_detached = True
        self._wake()

    def _wait_for_streams(self, is_added: Waiter) -> None:
        """The first batches should not avoid a receiver merely because it connected last."""
        deadline = time.monotonic() + CONNECT_WAIT
        is_added.wait_for_notification(deadline)
        while self.loop.streams.connecting_streams and time.monotonic() < deadline:
            time.sleep(0.002)

    def _wake(self) -> None:
        if self._is_detached:
            with self.core_lock:  # A flush must not overtake the frames that another thread has taken.
                self.drain_intake()
        elif not self._is_wake_pending:
            self._is_wake_pending = True
            self.loop.call_soon(self.drain_intake)

    def _get_occupancy(self) -> float:
        """Return the occupancy of the buffer that refuses frames when it is full, or 0 if there is none."""
        usage = self.intake.usage
        return self.get_caller_occupancy() if self.intake.is_blocking else usage.byte_count / usage.byte_limit

    def _get_load(self, receiver: str) -> data.SenderLoad:
        return self.core.delays.compute_load(receiver, self.core.queue_delay, self._get_occupancy())

    def _handle_answer(self, reply: control.Reply) -> None:
        self.handle_event(events.RegistryAnswered(reply, self.intake.frame_extent, self.intake.has_frames))

    def _perform_action(self, action: events.Action) -> None:
        match action:
            case events.SendBatch(batch_id, batch, series, receiver, forward_to) if batch.remote_payloads:
                message = data.WriteBatch(batch_id, series, batch.get_table(), forward_to, self._get_load(receiver))
                self.loop.send_remote_batch(batch.remote_payloads, message, receiver)
            case events.SendBatch():
                self.loop.streams.send_batch(action, self._get_load(action.receiver))
            case events.ResolveBatch(batch, error):
                self.intake.release_batch(batch, is_saved=error is None)
                batch.outcome.resolve_frames(batch.outcome_indexes, error)
                if self.on_outcome:
                    self.on_outcome(batch.numbers, batch.remote_payloads or batch.payloads, error)
            case events.DeferRepeat(batch):
                self.intake.move_to_repeat_buffer(batch)
            case events.CallRegistry(request):
                if isinstance(request, control.OpenSession):
                    logger.info("opening a new sender session", extra={"run": self._run_name})
                self._registry.start_call(request).add_done_callback(
                    lambda call: self.loop.call_soon(partial(self._handle_answer, call.result()))
                )
            case events.SendHeartbeats():
                self.loop.streams.send_heartbeats(action.session_id, self._get_load)
            case events.NotifyFlush(waiter):
                waiter.notify()
            case events.WarnOfDelay(problem):
                logger.warning("frames of run %s are waiting: %s", self._run_name, problem)


class SenderLoop:
    """Ends when its client is closed, or has had no sender for `LINGER_SECONDS`. Create it under `_loops_lock`."""

    def __init__(self, registry: RegistryClient, membership: Membership) -> None:
        from wedgeline.sender.streams import StreamSet  # Only a process with a sender needs LLVM.

        self._registry = registry
        self._membership = membership
        self._poller = Poller()
        self._drivers: dict[int, SenderDriver] = {}
        self._stopped = threading.Event()
        self._monotonic_time = time.monotonic()
        self.now = 0.0  # This clock counts only the time in which this process ran.
        self.call_soon = self._poller.call_soon
        self.pool = FramePool()
        self.streams = StreamSet(registry.credential, self._poller, self._route_event)
        self._thread = threading.Thread(target=self._run_thread, name="wedgeline-senders", daemon=True)
        self._thread.start()
        _loops[registry] = self

    def check_caller(self, method_name: str) -> None:
        if threading.current_thread() is self._thread:
            raise InvalidRequestError(f"the callback of a future called {method_name}, which would wait for ever")

    def add_driver(self, driver: SenderDriver, membership: Membership, is_added: Waiter) -> None:
        self._apply_membership(membership)
        self._drivers[driver.sender_id] = driver
        for event in (events.MembershipChanged(self._membership), *self.streams.list_latest_events()):
            driver.handle_event(event)
        driver.handle_event(events.ReportRequested())
        driver.handle_tick()
        is_added.notify()

    def send_remote_batch(self, payloads: Sequence[RemotePayload], message: data.WriteBatch, receiver: str) -> None:
        holder, keys = payloads[0].holder, [payload.key for payload in payloads]
        holder.set_membership(self._membership)
        holder.send_payloads(keys, message, receiver, self._membership.registry_id, self._post_outcomes)

    def _post_outcomes(self, receiver: str, outcomes: list[data.CopyOutcome]) -> None:
        self.call_soon(partial(self._route_event, events.RepliesReceived(receiver, outcomes)))

    def _apply_membership(self, membership: Membership) -> None:
        if membership.version > self._membership.version:  # A sender that opens may bring an older version.
            self._membership = membership
            self.streams.apply_membership(membership)
            for driver in self._drivers.values():
                driver.handle_event(events.MembershipChanged(membership))

    def _poll_membership(self) -> None:
        """Has its own thread, because `get_membership` calls the registry after a change."""
        while not self._stopped.wait(MEMBERSHIP_INTERVAL):
            with contextlib.suppress(WedgelineError):
                self.call_soon(partial(self._apply_membership, self._registry.get_membership()))

    def _route_event(self, event: events.RepliesReceived | events.StreamLost) -> None:
        """A core ignores the outcomes of other senders' batches."""
        sender_ids = set(self._drivers)
        if len(sender_ids) > 1 and isinstance(event, events.RepliesReceived):
            batch_ids = [reply.batch_id for reply in event.replies if isinstance(reply, data.CopyOutcome)]
            if len(batch_ids) == len(event.replies):
                sender_ids &= {batch_id >> BATCH_COUNTER_BITS for batch_id in batch_ids}
        for sender_id in sender_ids:
            self._drivers[sender_id].handle_event(event)

    def _run_thread(self) -> None:
        error = UnavailableError("the client is closed")
        try:
            threading.Thread(target=self._poll_membership, name="wedgeline-membership", daemon=True).start()
            self.streams.apply_membership(self._membership)
            self._run_calls()
        except Exception as cause:
            error = _describe_internal_error(cause)
        with _loops_lock:
            if _loops.get(self._registry) is self:
                del _loops[self._registry]
        self._stopped.set()
        while self._poller.has_queued_calls:  # Among them may be the addition of a sender.
            with contextlib.suppress(Exception):
                self._poller.run_work([])
        for driver in self._drivers.values():
            driver.handle_event(events.Aborted(error))
            driver.detach()
        self.streams.close()
        self.pool = FramePool()  # Frees the memory of the old one, though a closed sender still refers to this loop.

    def _run_calls(self) -> None:
        tick_time = active_time = self.now
        while not self._registry.is_closed:
            drivers = self._drivers.values()
            if batch_delays := [driver.batch_delay for driver in drivers if driver.intake.has_filling_batch]:
                timeout = min(batch_delays) / 2
            else:
                has_work = any(not driver.core.awaits_only_registry and driver.core.has_work for driver in drivers)
                timeout = TICK_INTERVAL if has_work else IDLE_TICK_INTERVAL
            self._run_queued_calls(timeout)
            for driver in drivers:
                if driver.intake.has_filling_batch:
                    driver.drain_intake()
            if self.now < tick_time + TICK_INTERVAL:
                continue
            tick_time = self.now
            self.streams.release_sent_messages()
            self.streams.poll_transfers()
            if self.streams.has_missing_streams:
                self.streams.apply_membership(self._membership)
            for driver in list(drivers):
                active_time = self.now
                driver.handle_tick()
                for holder in driver.core.list_parked_holders():
                    holder.set_membership(self._membership)
                if driver.core.state is State.CLOSED:
                    self._drivers.pop(driver.sender_id).detach()
            if self.now > active_time + LINGER_SECONDS:
                with _loops_lock:
                    if not self._poller.has_queued_calls:
                        if _loops.get(self._registry) is self:
                            del _loops[self._registry]
                        return

    def _run_queued_calls(self, timeout: float) -> None:
        """Read the clock before the work, so that a tick does not take unread replies for silence."""
        descriptors = self._poller.wait_for_work(timeout)
        previous_time, self._monotonic_time = self._monotonic_time, time.monotonic()
        self.now += min(self._monotonic_time - previous_time, MAX_CLOCK_STEP)
        self._poller.run_work(descriptors)
        if self._monotonic_time - previous_time > 2 * TICK_INTERVAL:  # More may have come while it waited for the GIL.
            self._poller.run_work(self._poller.wait_for_work(0))


def _describe_internal_error(cause: Exception) -> UnavailableError:
    logger.error("the thread of the sender failed", exc_info=cause)
    return UnavailableError(f"internal error in the sender: {cause!r:.200}; open a new sender")
