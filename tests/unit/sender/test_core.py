"""The core behind its intake, with scripted receivers and a scripted registry."""

import math

import pytest
from pyroaring import BitMap

from wedgeline import errors
from wedgeline.protocol import control, data
from wedgeline.protocol.messages import Failure, Position
from wedgeline.protocol.placement import Membership, Partition, ReceiverInfo
from wedgeline.protocol.records import compute_checksum, pack_rows
from wedgeline.sender import events, ledger
from wedgeline.sender.core import SenderCore, SenderSettings, State
from wedgeline.sender.intake import Intake
from wedgeline.sender.remote import RemotePayload

LARGE_FRAME = bytes(512 << 10)
RECEIPT = control.ReportReceipt(Position(1, 1))
SEALED = Failure.create(errors.SessionSealedError("sealed"))


class Harness:
    def __init__(self, buffer_bytes=1 << 30, saved_frames=(), wedge_size=10, credit=1 << 30, partition=None):
        self.now, self.sends, self.requests, self.heartbeats = 0.0, [], [], []
        run = control.RunInfo(1, 1, "run", "processor", wedge_size, list("abc"), b"{}", {})
        settings = SenderSettings(run, partition or Partition(), "key", frame_timeout=600, is_shedding=True)
        membership = Membership(1, [ReceiverInfo(name, "host", 1, name) for name in "abc"])
        self.core = SenderCore(settings, describe_session(1 << 32, saved_frames), membership, self.now)
        self.intake = Intake(buffer_bytes, False, wedge_size, lambda: None)
        for name in "abc":
            self.handle_event(events.RepliesReceived(name, [data.Credit(credit)]))

    def handle_event(self, event):
        for action in self.core.handle_event(event, self.now):
            match action:
                case events.SendBatch():
                    self.sends.append(action)
                case events.CallRegistry(request):
                    self.requests.append(request)
                case events.SendHeartbeats(session_id):
                    self.heartbeats.append(session_id)
                case events.DeferRepeat(batch):
                    self.intake.move_to_repeat_buffer(batch)
                case events.ResolveBatch(batch, error):
                    self.intake.release_batch(batch, is_saved=error is None)
                    batch.outcome.resolve_frames(batch.outcome_indexes, error)
        self.intake.copy_core_state(self.core)

    def drain_intake(self):
        for event in self.intake.take_events(math.inf):
            self.handle_event(event)

    def send_frame(self, number, payload=LARGE_FRAME):
        future = self.intake.add_frame(number, payload)
        self.drain_intake()
        return future

    def confirm_batch(self, failure=None):
        send = self.sends.pop(0)
        names = filter(None, (send.receiver, send.forward_to))
        replies = [data.CopyOutcome(send.batch_id, name, failure=failure) for name in names]
        self.handle_event(events.RepliesReceived(send.receiver, replies))
        return send.batch

    def confirm_batches(self):
        while self.sends:
            self.confirm_batch()

    def answer_call(self, reply):
        request = self.requests.pop(0)
        self.handle_event(events.RegistryAnswered(reply))
        return request

    def advance_time(self, seconds):
        self.now += seconds
        self.handle_event(events.Tick())


def describe_session(session_id, saved_frames=(), frame_count=None):
    return control.SessionOpened(session_id, frame_count, BitMap(saved_frames).serialize())


def create_table(payloads):
    return control.FrameTable(
        pack_rows((n, len(payload), compute_checksum(payload)) for n, payload in payloads.items())
    )


def test_repeat_of_a_saved_frame_is_compared_and_then_stored():
    harness = Harness(saved_frames=[0, 1])
    repeat, conflict = harness.send_frame(0, b"zero"), harness.send_frame(1, b"other")
    assert harness.sends == []
    harness.answer_call(create_table({0: b"zero", 1: b"one"}))
    assert isinstance(conflict.exception(0), errors.FrameConflictError)
    assert not repeat.done()
    assert harness.confirm_batch().payloads == [b"zero"]
    assert repeat.result(0) is None


def create_sender_with_a_repeat():
    """The report of the original is in flight."""
    harness = Harness()
    harness.send_frame(0, b"zero")
    harness.confirm_batches()
    harness.advance_time(0.1)
    repeat = harness.intake.add_frame(0, b"zero")
    harness.send_frame(1, b"one")
    assert (harness.confirm_batch().numbers, harness.sends) == ([1], [])
    return harness, repeat


def test_repeat_in_the_session_of_the_original_is_sent_after_a_second_report():
    harness, repeat = create_sender_with_a_repeat()
    for expected_payloads in ({0: b"zero"}, {0: b"zero", 1: b"one"}):
        assert harness.sends == []
        assert harness.answer_call(RECEIPT).table == create_table(expected_payloads).table
    assert (harness.confirm_batch().numbers, repeat.result(0)) == ([0], None)


def test_unannounced_repeat_is_sent_once_in_the_next_session():
    harness, repeat = create_sender_with_a_repeat()
    harness.answer_call(SEALED)
    harness.answer_call(describe_session(2 << 32, [0, 1]))
    harness.answer_call(RECEIPT)
    harness.answer_call(create_table({0: b"zero", 1: b"one"}))
    assert (harness.confirm_batch().numbers, repeat.result(0)) == ([0], None)
    harness.advance_time(0.1)
    harness.answer_call(RECEIPT)
    assert harness.sends == []


def test_unannounced_repeat_times_out():
    harness, repeat = create_sender_with_a_repeat()
    harness.advance_time(601)
    assert "the registry has not confirmed their report" in str(repeat.exception(0))
    while harness.requests:
        harness.answer_call(RECEIPT)
    assert harness.sends == []


@pytest.mark.parametrize("is_original_in_flight", [False, True])
def test_duplicate_of_an_unacknowledged_frame_is_announced_and_sent_again(is_original_in_flight):
    harness = Harness()
    original = harness.intake.add_frame(0, b"zero")
    if is_original_in_flight:
        harness.drain_intake()
    duplicate, new_frame = harness.intake.add_frame(0, b"zero"), harness.send_frame(1, b"one")
    harness.confirm_batches()
    assert (original.done(), duplicate.done(), new_frame.done()) == (True, False, True)
    reported_table = b""
    while not harness.sends:
        reported_table += harness.answer_call(RECEIPT).table
    assert reported_table.count(create_table({0: b"zero"}).table) == 2
    assert (harness.confirm_batch().numbers, duplicate.result(0)) == ([0], None)
    assert (harness.intake.usage.byte_count, harness.core.ledger.acknowledged_frame_count) == (0, 2)


def test_first_of_two_frames_with_one_number_in_a_batch_wins():
    harness = Harness()
    futures = [harness.intake.add_frame(5, payload) for payload in (b"first", b"second", b"first")]
    harness.drain_intake()
    harness.confirm_batches()
    harness.answer_call(RECEIPT)
    harness.confirm_batches()
    assert [type(future.exception(0)) for future in futures] == [type(None), errors.FrameConflictError, type(None)]
    assert (harness.intake.usage.byte_count, harness.core.ledger.acknowledged_frame_count) == (0, 1)


def test_frame_whose_checksum_is_lost_takes_the_first_bytes():
    harness = Harness(saved_frames=[0])
    first, second = harness.send_frame(0, b"first"), harness.send_frame(0, b"second")
    harness.answer_call(control.FrameTable(pack_rows([(0, 0, 0)])))
    harness.confirm_batches()
    assert (first.exception(0), type(second.exception(0))) == (None, errors.FrameConflictError)


def test_unreadable_checksums_fail_only_the_repeats():
    harness = Harness(saved_frames=[0])
    repeat = harness.send_frame(0)
    harness.answer_call(Failure.create(errors.UnavailableError("the table is unreadable")))
    new = harness.send_frame(1)
    harness.confirm_batches()
    assert (str(repeat.exception(0)), new.exception(0)) == ("the table is unreadable", None)


def test_checksum_that_left_the_cache_is_fetched_again(monkeypatch):
    monkeypatch.setattr(ledger, "MAX_PAGE_COUNT", 2)
    harness = Harness()
    for page_index in range(4):
        harness.send_frame(page_index * ledger.PAGE_FRAME_COUNT, b"frame")
    harness.confirm_batches()
    harness.advance_time(0.1)
    harness.answer_call(RECEIPT)
    conflict = harness.send_frame(0, b"other")
    assert harness.answer_call(create_table({0: b"frame"})).first_frame == 0
    assert isinstance(conflict.exception(0), errors.FrameConflictError)


def test_copies_from_a_sealed_session_do_not_acknowledge():
    harness = Harness()
    futures = [harness.send_frame(number) for number in range(3)]
    harness.confirm_batch(SEALED)
    harness.confirm_batches()
    assert (harness.core.state, any(future.done() for future in futures)) == (State.OPENING, False)
    harness.answer_call(describe_session(2 << 32, frame_count=2))
    assert [send.series.origin for send in harness.sends] == [2 << 32] * 2
    harness.confirm_batches()
    assert [type(future.exception(0)) for future in futures] == [type(None), type(None), errors.FrameRefusedError]


def test_frame_that_timed_out_pins_its_bytes_and_asks_for_adoption():
    harness = Harness()
    future = harness.send_frame(0, b"first")
    harness.advance_time(599)
    assert not future.done()
    harness.advance_time(2)
    assert isinstance(future.exception(0), errors.UnavailableError)
    assert isinstance(harness.send_frame(0, b"second").exception(0), errors.FrameConflictError)
    harness.handle_event(events.FlushRequested(None, is_final=True))
    while harness.requests:
        report = harness.answer_call(RECEIPT)
    assert (report.is_final, report.needs_adoption, harness.core.state) == (True, True, State.CLOSED)


def test_heartbeats_continue_while_the_registry_is_silent():
    harness = Harness()
    for _ in range(10):
        harness.advance_time(1)
    assert (harness.heartbeats, len(harness.requests)) == ([1 << 32] * 10, 1)


def test_problem_is_reported_only_for_delayed_frames():
    harness = Harness()
    harness.send_frame(0)
    harness.advance_time(0.01)
    assert harness.core.find_problem() is None
    harness.advance_time(2)
    assert harness.core.find_problem()
    harness.confirm_batches()
    assert harness.core.find_problem() is None


@pytest.mark.parametrize(("load", "expected_share"), [(1.1, 0.88), (2.0, 0.48)])
@pytest.mark.parametrize(("frame_size", "burst_size", "buffer_frame_count"), [(512 << 10, 1, 30), (20_000, 25, 200)])
def test_overload_sheds_whole_wedges(load, expected_share, frame_size, burst_size, buffer_frame_count):
    harness = Harness(buffer_frame_count * frame_size, credit=2 << 20)
    futures, confirmed_count, payload = [], 0, bytes(frame_size)
    while len(futures) < 5000:
        for _ in range(burst_size):
            has_space = harness.intake.usage.has_space(frame_size, 1)
            futures.append(harness.intake.add_frame(len(futures), payload))
            assert not (has_space and futures[-1].done())
        harness.drain_intake()
        assert harness.intake.usage.frame_count <= buffer_frame_count
        while harness.sends and confirmed_count < len(futures) / load:
            confirmed_count += len(harness.confirm_batch().numbers)
    harness.confirm_batches()
    wedges = [futures[start : start + 10] for start in range(0, len(futures), 10)]
    assert sum(not any(future.exception(0) for future in wedge) for wedge in wedges) >= expected_share * len(wedges)
    assert list(harness.core.ledger.get_unsaved_frames()) == [n for n, f in enumerate(futures) if f.exception(0)]


def test_frames_of_a_broken_wedge_are_sent_if_no_other_frame_needs_their_space():
    harness = Harness(5 * len(LARGE_FRAME), credit=1)
    futures = [harness.send_frame(number) for number in range(6)]
    harness.confirm_batches()
    assert [future.exception(0) is None for future in futures] == [True] * 5 + [False]


def test_broken_wedge_is_sent_at_the_full_rate_after_an_overflow():
    harness = Harness(80 * len(LARGE_FRAME), wedge_size=100)
    for number in range(80):
        harness.send_frame(number)
    harness.now += 1
    assert isinstance(harness.send_frame(80).exception(0), errors.FrameRefusedError)
    for number in range(100, 180):
        harness.confirm_batch()
        harness.send_frame(number)
    assert (len(harness.sends), harness.core.queue.frame_count) == (41, 39)
    harness.handle_event(events.GapsReported(BitMap([199]), "refused"))
    for _ in range(39):
        harness.confirm_batch()
    assert (len(harness.sends), harness.core.queue.frame_count) == (41, 0)


def test_wedge_that_another_partition_has_broken_is_shed_first():
    harness = Harness(5 * len(LARGE_FRAME), credit=1)
    futures = [harness.send_frame(number) for number in (0, 10, 12, 20, 22)]
    harness.advance_time(0.5)
    harness.answer_call(control.ReportReceipt(Position(1, 1), failed_frames=BitMap([11]).serialize()))
    futures += [harness.send_frame(number) for number in (24, 26)]
    harness.confirm_batches()
    assert [future.exception(0) is None for future in futures] == [True, False, False, True, True, True, True]


def test_scattered_gaps_are_reported_in_bounded_parts():
    harness, gaps, reported = Harness(), BitMap(range(0, 1 << 22, 2)), BitMap()
    harness.handle_event(events.GapsReported(gaps, "vetoed"))
    while harness.core.has_work:
        harness.advance_time(0.1)
        (failure,) = harness.answer_call(RECEIPT).failures
        assert len(failure.frames) <= ledger.MAX_GAP_BITMAP_SIZE
        reported |= BitMap.deserialize(failure.frames)
    assert reported == gaps


def test_short_path_stops_at_each_limit():
    intake = Harness(buffer_bytes=10).intake
    intake.add_frame(0, b"x", number_limit=3)
    assert [intake.extend_batch(*frame) for frame in ((2, b"x"), (1, b""), (1, bytes(10)))] == [None] * 3
    assert [intake.extend_batch(number, b"x") is None for number in (1, 2, 3)] == [False, False, True]
    assert (intake.frame_extent, intake.usage.byte_count) == (3, 3)
    intake.add_frame(3, b"x", number_limit=9)
    intake.take_events(math.inf)
    assert intake.extend_batch(4, b"x") is None


def test_abort_fixes_the_checksum_of_a_batch_that_a_stream_has_yet_to_send():
    """The caller may reuse a `copy=False` payload once its future has failed, and a seal adopts what was stored."""
    harness = Harness()
    buffer = bytearray(b"first")
    future = harness.send_frame(0, memoryview(buffer))
    harness.handle_event(events.Aborted(errors.UnavailableError("closed")))
    assert future.done()
    buffer[:] = b"other"
    assert harness.sends[0].batch.get_table() == create_table({0: b"first"}).table


class ScriptedHolder:
    is_available, loss_reason = True, None


def send_remote_frame(harness, number, holder):
    (future,) = harness.intake.add_remote_frames([number], [RemotePayload(holder, number, len(LARGE_FRAME), 7)])
    harness.drain_intake()
    return future


@pytest.mark.parametrize("is_lost", [False, True])
def test_silent_holder_delays_only_its_own_frames(is_lost):
    harness, silent_holder, other_holder = Harness(credit=1 << 20), ScriptedHolder(), ScriptedHolder()
    futures = [send_remote_frame(harness, number, silent_holder) for number in range(6)]
    assert len(harness.sends) < 6  # They have used up the credit.
    silent_holder.is_available = False
    harness.sends.clear()
    harness.advance_time(0.01)
    futures.append(send_remote_frame(harness, 6, silent_holder))
    other_future = send_remote_frame(harness, 7, other_holder)
    assert [send.batch.numbers for send in harness.sends] == [[7]]
    harness.confirm_batches()
    assert other_future.result(0) is None and not any(future.done() for future in futures)
    assert "the process that holds the frames" in harness.core.describe_delay()
    assert isinstance(harness.send_frame(6).exception(0), errors.FrameConflictError)
    silent_holder.is_available, silent_holder.loss_reason = (False, "it was killed") if is_lost else (True, None)
    harness.advance_time(0.01)
    harness.confirm_batches()
    assert {str(future.exception(0)) for future in futures} == {"it was killed" if is_lost else "None"}
    assert harness.intake.usage.byte_count == 0
    assert harness.core.ledger.create_report(1, None, is_final=True).needs_adoption == is_lost


def test_remote_frames_share_a_batch_within_one_stripe_and_holder():
    harness, holder, other_holder = Harness(), ScriptedHolder(), ScriptedHolder()
    harness.intake.stripe_size = harness.core.stripe_size = 5
    harness.core.ledger.frame_count = 8
    holders = {2: holder, 3: holder, 4: other_holder, 5: other_holder, 7: other_holder, 8: other_holder}
    payloads = [RemotePayload(each, number, len(LARGE_FRAME), number) for number, each in holders.items()]
    futures = harness.intake.add_remote_frames(list(holders), payloads)
    harness.drain_intake()
    batches = [send.batch for send in harness.sends]
    assert [[payload.key for payload in batch.remote_payloads] for batch in batches] == [[2, 3], [4], [5, 7]]
    assert batches[2].get_table() == pack_rows([(5, len(LARGE_FRAME), 5), (7, len(LARGE_FRAME), 7)])
    harness.confirm_batches()
    assert [future.exception(0) is None for future in futures] == [True] * 5 + [False]
    assert (harness.intake.usage.byte_count, harness.intake.usage.frame_count) == (0, 0)


def test_lost_holder_leaves_no_receiver_waiting_for_its_answer():
    harness, holder = Harness(), ScriptedHolder()
    future = send_remote_frame(harness, 0, holder)
    send = harness.sends.pop()
    harness.handle_event(events.RepliesReceived(send.receiver, [data.CopyOutcome(send.batch_id, send.receiver)]))
    while not harness.sends:
        harness.advance_time(0.05)
    harness.confirm_batches()
    assert future.result(0) is None
    holder.is_available, holder.loss_reason = False, "it was killed"
    harness.advance_time(0.01)
    harness.send_frame(6)  # It has the same preference list.
    assert [(other.receiver, other.forward_to) for other in harness.sends] == [(send.receiver, send.forward_to)]


def test_sent_frame_does_not_time_out_while_others_are_acknowledged():
    harness = Harness()
    slow_future = harness.send_frame(0)
    harness.advance_time(500)
    harness.sends.clear()
    future = harness.send_frame(1)
    harness.sends = [send for send in harness.sends if send.batch.numbers == [1]]
    harness.confirm_batch()
    assert future.result(0) is None
    harness.advance_time(599)
    assert not slow_future.done()
    harness.advance_time(2)
    assert isinstance(slow_future.exception(0), errors.UnavailableError)


def test_repetition_of_a_refused_report_covers_later_buffered_and_failed_frames():
    harness = Harness()
    refusal = Failure.create(errors.UnavailableError("the registry has reached the quota of etcd"))
    harness.send_frame(0)
    harness.confirm_batches()
    harness.advance_time(1)
    report = harness.answer_call(refusal)
    harness.send_frame(1)
    harness.advance_time(1)
    assert harness.answer_call(refusal).frame_extent == 2
    harness.handle_event(events.FramesFailed(BitMap([2]), errors.FrameRefusedError("the buffer is full")))
    harness.advance_time(1)
    repetition = harness.answer_call(RECEIPT)
    assert (repetition.frame_extent, repetition.table) == (3, report.table)


def test_unannounced_repeats_leave_buffer_space_for_new_frames():
    harness = Harness(5 * len(LARGE_FRAME))
    for number in range(4):
        harness.send_frame(number)
        harness.send_frame(number)
        harness.confirm_batches()
    futures = [harness.send_frame(number) for number in range(4, 8)]
    harness.confirm_batches()
    assert [future.exception(0) for future in futures] == [None] * 4


@pytest.mark.parametrize("is_blocking", [False, True])
def test_duplicate_that_exceeds_the_repeat_buffer_is_refused_unless_the_sender_blocks(is_blocking):
    harness = Harness(5 * len(LARGE_FRAME))
    intake = harness.intake
    intake.is_blocking, intake.repeat_usage.byte_limit = is_blocking, 2 * len(LARGE_FRAME)
    duplicates = []
    for number in range(4):
        harness.send_frame(number)
        duplicates.append(harness.send_frame(number))
        harness.confirm_batches()
        harness.drain_intake()
    assert (intake.usage.frame_count, intake.repeat_usage.frame_count) == (2 if is_blocking else 0, 2)
    while harness.requests:
        harness.answer_call(RECEIPT)
    harness.confirm_batches()
    overflow_type = type(None) if is_blocking else errors.FrameRefusedError
    assert [type(future.exception(0)) for future in duplicates] == [type(None)] * 2 + [overflow_type] * 2
    assert (intake.usage.byte_count, intake.repeat_usage.byte_count) == (0, 0)


def test_refusal_of_a_repeat_is_ignored_after_its_announcement():
    harness = Harness()
    harness.intake.repeat_usage.byte_limit = 0
    futures = [harness.send_frame(0) for _ in range(3)]
    harness.confirm_batches()
    while harness.requests:
        harness.answer_call(RECEIPT)
    harness.drain_intake()
    harness.confirm_batches()
    assert [future.exception(0) for future in futures] == [None] * 3
