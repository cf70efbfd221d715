"""Drives the product's `SenderCore` and `Intake` over the simulated network.

A frame is named by its row: two rows with one number stand for conflicting bytes.
"""

import functools
import math
import random
from functools import partial

from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from wedgeline import errors
from wedgeline.protocol import control, data
from wedgeline.protocol.messages import Failure
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import compute_checksum, decode_bitmap, unpack_rows
from wedgeline.sender import events
from wedgeline.sender.core import SenderCore, SenderSettings, State
from wedgeline.sender.failover import FailoverSettings
from wedgeline.sender.intake import Intake

FRAME_SIZE = 1 << 16
BUFFER_FRAME_COUNT = 10
TICK_INTERVAL = 0.1
IDLE_TICK_INTERVAL = 0.5
RECONNECT_DELAY = 0.5
MAX_FRAME_COUNT = 1000

_RANDOM_BYTES = memoryview(random.Random(0).randbytes(FRAME_SIZE + 100 * MAX_FRAME_COUNT))
_payloads = {}  # By row.


@functools.cache
def create_row(number, variant):
    payload = _RANDOM_BYTES[100 * number + variant :][:FRAME_SIZE]
    _payloads[row := (number, FRAME_SIZE, compute_checksum(payload))] = payload
    return row


class Sender(Process):
    def __init__(self, world, run, partition, rows):
        super().__init__(world, f"sender-{len(world.senders)}")
        world.senders.append(self)
        self.run, self.partition, self.rows = run, partition, rows
        self.sent_count = 0
        self.has_opened = self.is_closing = False
        self.stays_open = False  # While set, it does not close after its last row.
        self.is_interrupted = False  # As by Ctrl-C: it sends no further row, and closes.
        self.acknowledged_rows = []
        self._start_time = self.scheduler.now
        self._registry = RegistryClient(self)
        self._intake = Intake(BUFFER_FRAME_COUNT * FRAME_SIZE, False, run.wedge_size, self._schedule_drain)
        self._timeout = self.random.choice([1.0, 4.0, 30.0])
        self._core, self._streams, self._futures = None, {}, []
        self._membership_version = None
        self.start_task(self._run_sender())

    def _open_session(self, key):
        return self._call_registry(control.OpenSession(key, self.run.run_id, self.partition))

    def _run_sender(self):
        membership = yield from self._registry.get_membership()
        key = f"key-{next(self.scheduler.identifiers)}"
        opened = yield from self._open_session(key)
        if isinstance(opened, Failure):
            self.crash()
            return
        self.has_opened = True
        settings = SenderSettings(
            self.run,
            self.partition,
            key,
            self._timeout,
            is_shedding=True,
            report_interval=self.random.choice([0.02, 0.2, 0.9]),
            failover=FailoverSettings(is_forwarding=self.scheduler.draw_chance(0.85)),
        )
        self._core = SenderCore(settings, opened, membership, self.scheduler.now)
        self._core.stripe_size = opened.stripe_size or self.random.choice([1, 1, 1, 4])  # Runs are short.
        self._update_membership(membership)
        self._run_tick()
        interval = self.random.choice([0.02, 0.1, 0.3])
        yield 0.05
        for row in self.rows:
            if self.is_interrupted:
                self._core.may_have_successor = True
                break
            self.sent_count += 1
            self._futures.append(future := self._intake.add_frame(row[0], _payloads[row]))
            if future.done():
                self.record_event("sender: frame refused by a full buffer", row)
            if self.sent_count < len(self.rows) and self.scheduler.draw_chance(0.9):
                yield self.random.expovariate(1 / interval)
        archive = self.world.archive
        if (
            archive.are_workers_absent and self is self.world.senders[0]
        ):  # Its next frame needs the space of the others.
            # A wedge with a lost frame is released only after a repeat, which needs this sender's partition.
            frame_set = self.history.frame_sets[self.run.frame_set_id]
            while self._core.has_work or (archive.has_stored_frames([self]) and not frame_set.has_archive_loss):
                yield IDLE_TICK_INTERVAL
            self.record_event("check: frames of an open sender released without a worker")
        while self.stays_open:
            yield IDLE_TICK_INTERVAL
        self.is_closing = True
        self._intake.post_event(events.FlushRequested(None, is_final=True))

    @property
    def session_id(self):
        return self._core.session_id

    def list_buffered_frames(self):
        """Return the numbers of which no frame has an outcome yet."""
        futures = list(zip(self.rows, self._futures, strict=False))
        return {row[0] for row, _ in futures} - {row[0] for row, future in futures if future.done()}

    def _schedule_drain(self):
        self.call_later(0, self._drain_intake)

    def _drain_intake(self):
        for event in self._intake.take_events(math.inf):
            self._handle_event(event)

    def _run_tick(self):
        self._handle_event(events.Tick(self._intake.has_frames))
        self.call_later(TICK_INTERVAL if self._core.has_work else IDLE_TICK_INTERVAL, self._run_tick)

    def _handle_event(self, event):
        core = self._core
        state, session_id, resent_bytes = core.state, core.session_id, core.failover.resent_bytes
        actions = core.handle_event(event, self.scheduler.now)
        self._intake.copy_core_state(core)
        if core.failover.resent_bytes > resent_bytes:
            self.record_event("sender: frame resent")
        if (state, core.state) == (State.OPEN, State.OPENING):
            self.record_event("sender: session found sealed", session_id)
        if core.session_id != session_id:
            self.record_event("sender: session reopened", core.session_id)
        for action in actions:
            self._perform_action(action)
        if core.state is State.CLOSED and self.is_alive:
            self._drain_intake()
            assert all(future.done() for future in self._futures), "promise 5: a closed sender left a frame unresolved"
            self.record_event("sender: closed")
            self.crash()

    def _perform_action(self, action):
        match action:
            case events.SendBatch(batch_id, batch, series, receiver, forward_to):
                self.trace_message("send", (batch.numbers, batch_id, receiver, forward_to))
                message = data.WriteBatch(batch_id, series, batch.get_table(), forward_to, data.SenderLoad())
                self._streams[receiver].send_message(message)
            case events.ResolveBatch(batch, error):
                self._intake.release_batch(batch, is_saved=error is None)
                batch.outcome.resolve_frames(batch.outcome_indexes, error)
                for row in unpack_rows(batch.get_table()):
                    self._record_outcome(row, error)
            case events.DeferRepeat(batch):
                self._intake.move_to_repeat_buffer(batch)
            case events.SendHeartbeats(session_id):
                for stream in self._streams.values():
                    stream.send_message(data.Heartbeat(session_id, data.SenderLoad()))
            case events.CallRegistry(request):
                self.start_task(self._answer_call(request))

    def _record_outcome(self, row, error):
        if error is None:
            self.acknowledged_rows.append(row)
            self.world.archive.record_repeat(self.run, row, self._core.session_id, self._start_time)
            self.history.record_acknowledgment(self.run, row, self._core.session_id)
            self.record_event("sender: frame acknowledged", row)
        elif isinstance(error, errors.FrameConflictError):
            self.record_event("sender: conflicting frame refused", row)
        elif isinstance(error, errors.FrameRefusedError):
            if "finished" in str(error):
                self.history.record_declared_count(self.run, self._core.ledger.frame_count)
            self.record_event(
                f"sender: frame {'refused by a finished run' if 'finished' in str(error) else 'shed'}", row
            )
        elif isinstance(error, errors.UnavailableError):
            self.record_event("sender: frame timed out", (row, error))
            self.history.check_frame_timeout(self.name, row, self.scheduler.now - self._timeout, self._timeout)

    # Write streams

    def _update_membership(self, membership):
        if self._membership_version == membership.version:
            return
        self._membership_version = membership.version
        self._handle_event(events.MembershipChanged(membership))
        for receiver in membership.receivers:
            if receiver.state != ReceiverState.RETIRED:
                if receiver.name not in self._streams:
                    self._open_stream(receiver.name)
            elif stream := self._streams.pop(receiver.name, None):
                stream.close()
                self._handle_event(events.StreamLost(receiver.name, "retired"))

    def _open_stream(self, name):
        callbacks = partial(self._handle_reply, name), partial(self._handle_disconnect, name)
        self._streams[name] = self.world.network.open_connection(self, name, *callbacks)
        self._streams[name].send_message(data.OpenWriteStream())

    def _handle_disconnect(self, name, _):
        self._handle_event(events.StreamLost(name, "connection lost"))
        self.call_later(RECONNECT_DELAY, lambda: name in self._streams and self._open_stream(name))

    def _handle_reply(self, via, _, reply):
        self.trace_message(f"from {via}", reply)
        self._handle_event(events.RepliesReceived(via, [reply]))

    # The registry

    def _answer_call(self, request):
        reply = yield from self._call_registry(request)
        self._handle_event(events.RegistryAnswered(reply, self._intake.frame_extent, self._intake.has_frames))
        if self.is_alive:
            self._update_membership((yield from self._registry.get_membership()))

    def _call_registry(self, request):
        expected_frames = self.history.get_acknowledged_frames(self.run, self.partition)
        failures = getattr(request, "failures", [])
        failed_frames = {number for failure in failures for number in decode_bitmap(failure.frames)}
        if self.history.frame_sets[self.run.frame_set_id].excludes_gaps:
            self.history.record_excludable_gaps(self.run, failed_frames)
        try:
            reply = yield from self._registry.call_until_answered(request)
        except errors.PartitionHeldError as error:
            self.record_event("sender: partition held")
            return Failure.create(error)
        except errors.RunNotFoundError as error:
            self.history.check_deletion(self.run.run_id)
            return Failure.create(error)
        except errors.SessionSealedError as error:
            return Failure.create(error)
        if isinstance(reply, control.SessionOpened):
            self.history.check_opened_session(expected_frames, decode_bitmap(reply.saved_frames))
        elif isinstance(reply, control.FrameTable):
            self.history.record_saved_rows(self.run, [row for row in unpack_rows(reply.table) if row[1]])
        elif isinstance(reply, control.ReportReceipt):
            self.history.record_report(self.run, unpack_rows(request.table), failed_frames)
            self.history.finishing.record_report(self, request.frame_extent, self._core.ledger.frame_count)
        return reply
