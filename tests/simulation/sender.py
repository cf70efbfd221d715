"""A model of `client.{sender,session,replicator}` around the product's `FailoverPolicy`. A batch is one frame.

A frame is its row: two rows with one number stand for conflicting bytes.
"""

from functools import partial

from pyroaring import BitMap

from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Future, Process
from wedgeline.client.failover import FailoverPolicy, FailoverSettings
from wedgeline.errors import PartitionHeldError, RunNotFoundError, SessionSealedError, UnavailableError
from wedgeline.protocol import control, data
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Placement, ReceiverState
from wedgeline.protocol.records import Series, decode_bitmap, pack_rows, unpack_rows

FRAME_SIZE = 1 << 20
BUFFER_FRAME_COUNT = 10
TICK_INTERVAL = 0.1
RECONNECT_DELAY = 0.5
KEEPALIVE_INTERVAL = 1.0
MAX_FRAME_COUNT = 1000


def create_row(number, variant):
    return number, FRAME_SIZE, 100 * number + variant


class Sender(Process):
    def __init__(self, world, run, partition, rows):
        super().__init__(world, f"sender-{len(world.senders)}")
        world.senders.append(self)
        self.run, self.partition, self.rows = run, partition, rows
        self.sent_count = self.frame_extent = 0
        self._receipt_position = Position()
        self._registry = RegistryClient(self)
        self._policy = FailoverPolicy(FailoverSettings(is_forwarding=self.scheduler.draw_chance(0.85)))
        self._timeout = self.random.choice([1.0, 4.0, 30.0])
        self._report_interval = self.random.choice([0.02, 0.2, 0.9])
        self._placement, self._streams, self._is_ticking = None, {}, False
        self._session_id = self._last_session_id = self._frame_count = None
        self._request_key = f"key-{next(self.scheduler.identifiers)}"
        self._submissions = {}  # (row, session id, deadline), by batch id.
        self._suspended_rows, self._unreported_rows, self._pinned_rows = [], {}, {}
        self._saved_frames, self._lost_frames, self._failed_frames = BitMap(), BitMap(), BitMap()
        self._wakeup = Future()
        self.start_task(self._run_session())

    # Frames

    def _send_frames(self):
        interval = self.random.choice([0.02, 0.1, 0.3])
        yield 0.05
        for row in self.rows:
            self.sent_count += 1
            self.frame_extent = max(self.frame_extent, row[0] + 1)
            if len(self._submissions) + len(self._suspended_rows) >= BUFFER_FRAME_COUNT:
                self._fail_frame(row, "sender: frame refused by a full buffer")
            else:
                self._admit_frame(row)
            if self.sent_count < len(self.rows):
                yield self.random.expovariate(1 / interval)
        self._wake_session()

    def _admit_frame(self, row):
        number = row[0]
        if self._session_id is None:
            self._suspended_rows.append(row)
            self._wake_session()
        elif self._pinned_rows.get(number, row) != row:
            self.record_event("sender: conflicting frame refused", row)
        elif number in self._saved_frames and number not in self._lost_frames:
            self.history.record_acknowledgment(self.run, row)
            self.record_event("sender: duplicate frame acknowledged", row)
        elif self._frame_count is not None and number >= self._frame_count:
            self.record_event("sender: frame refused by a finished run", row)
        elif all(row != submission[0] for submission in self._submissions.values()):
            if number in self._lost_frames:
                self.record_event("sender: lost frame sent again", row)
            self._pinned_rows[number] = row
            batch_id = next(self.scheduler.identifiers)
            self._submissions[batch_id] = row, self._session_id, self.scheduler.now + self._timeout
            self._policy.submit(batch_id, row[1], self._placement.get_preference_list(number))
            self._apply_actions()
            if not self._is_ticking:
                self._is_ticking = True
                self.call_later(TICK_INTERVAL, self._run_tick)

    def _fail_frame(self, row, event):
        self.record_event(event, row)
        if self._frame_count is None or row[0] < self._frame_count:
            self._failed_frames.add(row[0])
        self._wake_session()

    def _apply_actions(self):
        resent_bytes = self._policy.resent_bytes
        sends, acknowledgments = self._policy.take_actions(self.scheduler.now)
        if self._policy.resent_bytes > resent_bytes:
            self.record_event("sender: frame resent")
        for send in sends:
            row, session_id, _ = self._submissions[send.batch_id]
            self.trace_message("send", (row, send))
            series = Series(self.run.frame_set_id, session_id)
            batch = data.WriteBatch(send.batch_id, series, pack_rows([row]), send.forward_to)
            self._streams[send.receiver].send_message(batch)
        for acknowledgment in acknowledgments:
            row, session_id, _ = self._submissions.pop(acknowledgment.batch_id)
            self._unreported_rows[row[0]] = row
            self._saved_frames.add(row[0])
            self._lost_frames.discard(row[0])
            self.record_event("sender: frame acknowledged", (row, acknowledgment.receivers))
            self.history.record_acknowledgment(self.run, row, session_id)
            self._wake_session()

    def _run_tick(self):
        self._policy.on_tick(self.scheduler.now)
        for batch_id, (row, _, deadline) in list(self._submissions.items()):
            if deadline < self.scheduler.now:
                self.history.check_frame_timeout(self.name, row, deadline - self._timeout, self._timeout)
                self._policy.cancel(batch_id)
                del self._submissions[batch_id]
                self._fail_frame(row, "sender: frame timed out")
        self._apply_actions()
        self._is_ticking = bool(self._submissions)
        if self._is_ticking:
            self.call_later(TICK_INTERVAL, self._run_tick)

    # Write streams

    def _update_membership(self, membership):
        if self._placement and self._placement.membership_version == membership.version:
            return
        self._placement = Placement(self.run.frame_set_id, self.run.primaries, membership)
        for receiver in membership.receivers:
            if receiver.state != ReceiverState.RETIRED:
                self._policy.set_receivers([receiver])
                if receiver.name not in self._streams:
                    self._open_stream(receiver.name)
            elif stream := self._streams.pop(receiver.name, None):
                stream.close()
                self._policy.on_disconnect(receiver.name, "retired")

    def _open_stream(self, name):
        callbacks = partial(self._handle_reply, name), partial(self._handle_disconnect, name)
        self._streams[name] = self.world.network.open_connection(self, name, *callbacks)
        self._streams[name].send_message(data.OpenWriteStream())

    def _handle_disconnect(self, name, _):
        self._policy.on_disconnect(name, "connection lost")
        self._apply_actions()
        self.call_later(RECONNECT_DELAY, lambda: name in self._streams and self._open_stream(name))

    def _handle_reply(self, via, _, reply):
        self.trace_message(f"from {via}", reply)
        sealed_session_id = None
        if isinstance(reply, data.Credit):
            self._policy.on_credit(via, reply.byte_count, reply.reason)
        else:
            failure = reply.failure
            self._policy.on_outcome(
                via, reply.receiver, reply.batch_id, failure and failure.message, self.scheduler.now
            )
            if failure and isinstance(failure.to_error(), SessionSealedError) and reply.batch_id in self._submissions:
                sealed_session_id = self._submissions[reply.batch_id][1]
        self._apply_actions()
        if sealed_session_id is not None:
            self._mark_sealed(sealed_session_id)

    # The session

    def _wake_session(self):
        self.call_later(self._report_interval, self._wakeup.resolve)

    def _mark_sealed(self, session_id):
        if self._session_id == session_id:
            self.record_event("sender: session found sealed", session_id)
            self._session_id = None
            for batch_id, (row, _, _) in self._submissions.items():
                self._policy.cancel(batch_id)
                self._suspended_rows.append(row)
            self._submissions.clear()
            self._wake_session()

    def _run_session(self):
        try:
            self._update_membership((yield from self._registry.get_membership()))
            yield from self._open_session()
            self.start_task(self._send_frames())
            while not (yield from self._advance_session()):
                self.call_later(KEEPALIVE_INTERVAL, self._wakeup.resolve)
                yield self._wakeup
                self._wakeup = Future()
            self.record_event("sender: closed")
        except PartitionHeldError:
            self.record_event("sender: partition held")
        except RunNotFoundError:
            self.history.check_deletion(self.run.run_id)
        self.crash()

    def _advance_session(self):
        """Return whether the sender has closed."""
        is_needed = bool(self._submissions or self._suspended_rows or self._unreported_rows or self._failed_frames)
        is_ending = self.sent_count == len(self.rows) and not is_needed
        if self._session_id is None:
            if is_needed:
                yield from self._open_session()
                self.record_event("sender: session reopened", self._session_id)
            return is_ending
        session_id, rows, failed_frames = self._session_id, list(self._unreported_rows.values()), self._failed_frames
        failures = [control.FailedFrames(failed_frames.serialize(), "failed")] if failed_frames else []
        failed_frames = failed_frames.copy()
        try:
            report = control.ReportFrames(
                session_id,
                pack_rows(rows),
                failures,
                is_ending,
                receipt_position=self._receipt_position,
                frame_extent=self.frame_extent,
            )
            receipt = yield from self._registry.call(report)
        except SessionSealedError:
            self._mark_sealed(session_id)
            return False
        except UnavailableError:
            return False
        self.history.record_report(self.run, rows, failed_frames)
        self._receipt_position = receipt.position
        if receipt.is_report_awaited:
            self._wake_session()
        for row in rows:
            del self._unreported_rows[row[0]]
        self._failed_frames -= failed_frames
        self._update_membership((yield from self._registry.get_membership()))
        if self.sent_count == len(self.rows) and not self._submissions:
            self._wake_session()
        return is_ending

    def _open_session(self):
        expected_frames = self.history.get_acknowledged_frames(self.run, self.partition)
        request = control.OpenSession(self._request_key, self.run.run_id, self.partition, self._last_session_id)
        opened = yield from self._registry.call_until_answered(request)
        self._request_key, self._last_session_id = f"key-{next(self.scheduler.identifiers)}", opened.session_id
        self._saved_frames, self._lost_frames = decode_bitmap(opened.saved_frames), decode_bitmap(opened.lost_frames)
        self.history.check_opened_session(expected_frames, self._saved_frames)
        reply = yield from self._registry.call_until_answered(
            control.GetFrameTable(self.run.run_id, 0, MAX_FRAME_COUNT, awaits_reports=False)
        )
        self.history.record_saved_rows(self.run, rows := unpack_rows(reply.table))
        self._pinned_rows = {row[0]: row for row in rows if row[0] in self._saved_frames}
        self._session_id, self._frame_count, self._unreported_rows = opened.session_id, opened.frame_count, {}
        suspended_rows, self._suspended_rows = self._suspended_rows, []
        for row in suspended_rows:
            self._admit_frame(row)
        self._wake_session()
