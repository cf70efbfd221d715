"""With 192 receivers, the coordinator's work follows the changes, and not the number of messages."""

import itertools
from unittest import mock

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import REPAIR_DELAY, Harness
from wedgeline.protocol import control
from wedgeline.protocol.records import Series
from wedgeline.registry.model import inventory
from wedgeline.registry.model.inventory import Locations
from wedgeline.registry.replicas import unreported
from wedgeline.registry.replicas.trimming import Trimmer
from wedgeline.registry.replicas.unreported import UnreportedFrames
from wedgeline.registry.status.observer import RECOVERY_SECONDS, Observer

RECEIVER_COUNT = 192


@pytest.fixture
def harness():
    harness = Harness("abcdef" * (RECEIVER_COUNT // 6))
    harness.advance_time(1)
    return harness


def record_calls(cls, name):
    return mock.patch.object(cls, name, autospec=True, side_effect=getattr(cls, name))


def get_sync_intervals(harness):
    return {round(receiver.directive.sync_interval, 3) for receiver in harness.receivers if receiver.is_running}


def test_small_cluster_keeps_the_short_sync_interval():
    harness = Harness()
    harness.advance_time(1)
    assert get_sync_intervals(harness) == {0.2}


def test_syncs_are_slow_unless_a_takeover_or_a_seal_waits_for_them(harness, admin, run):
    sender = harness.create_client()
    sender.open_session(run)
    assert get_sync_intervals(harness) == {0.8}
    sender.disconnect()
    harness.wait_until(lambda: get_sync_intervals(harness) == {0.2})
    harness.wait_until(lambda: get_sync_intervals(harness) == {0.8})
    assert not harness.active_node.core.machine.sessions.active
    harness.restart_coordinator()
    harness.advance_time(0.2)
    assert get_sync_intervals(harness) == {0.2}
    harness.wait_until(lambda: get_sync_intervals(harness) == {0.8})


def test_drain_restores_the_short_sync_interval(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.wait_for_reply(control.DrainReceiver("receiver-0", False))
    harness.wait_until(lambda: get_sync_intervals(harness) == {0.2})


def test_silence_timeout_is_longer_by_the_added_interval(harness):
    harness.receivers[0].is_running = False
    receiver = harness.active_node.core.machine.state.locations.receivers["receiver-0"]
    assert 2.35 < harness.wait_until(lambda: not receiver.is_up) < 2.7


def stream_frames(harness, admin, run, session_id, step_count, copy_count):
    """Store and report one frame in each step of 0.05 s."""
    for number in range(step_count):
        harness.store_frames(run, session_id, [number], range(number, number + copy_count))
        admin.report_frames(session_id, [number])
        harness.advance_time(0.05)


def test_new_frames_are_assessed_together_and_once(harness, admin, run):
    session_id = admin.open_session(run)
    with record_calls(Locations, "_assess_slice") as assess_slice:
        stream_frames(harness, admin, run, session_id, 60, 2)
    assert assess_slice.call_count <= 6
    harness.advance_time(1.5)
    status = admin.get_status(run)
    assert (status.uncounted_record_count, status.under_replicated_frame_count, status.lost_frame_count) == (0, 0, 0)


def test_new_frame_with_one_copy_is_counted_and_repaired(harness, admin, run):
    session_id = admin.open_session(run)
    stream_frames(harness, admin, run, session_id, 1, 1)
    harness.wait_until(lambda: admin.get_status(run).under_replicated_frame_count == 1, timeout=1.5)
    harness.wait_until(lambda: len(harness.list_holders(Series(run.frame_set_id, session_id), 0)) == 2)


def test_surplus_copies_of_an_open_session_are_trimmed_together(harness, admin, run):
    harness.advance_time(REPAIR_DELAY)
    session_id = admin.open_session(run)
    with record_calls(Trimmer, "_end_trim") as end_trim:
        stream_frames(harness, admin, run, session_id, 80, 3)
    assert end_trim.call_count <= 2
    series = Series(run.frame_set_id, session_id)
    harness.wait_until(lambda: all(len(harness.list_holders(series, number)) == 2 for number in range(80)))


def test_return_of_many_receivers_counts_the_unreported_frames_once(harness, admin, run):
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10), [0, 1])
    harness.advance_time(0.4)
    stopped_receivers = harness.receivers[::6]
    for receiver in stopped_receivers:
        receiver.stop()
    assert admin.get_cluster_status().under_replicated_record_count == 10
    with record_calls(UnreportedFrames, "_find_single_copies") as find_single_copies:
        for receiver in itertools.chain(stopped_receivers, stopped_receivers):
            receiver.is_running = True
            receiver.sync()
        assert admin.get_cluster_status().under_replicated_record_count == 0
    assert find_single_copies.call_count == 1


def test_unreported_frames_of_a_silent_sender_are_not_counted_for_each_sync(harness, admin, run):
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, range(10), [0, 1])
    harness.advance_time(0.4)
    for receiver in harness.receivers:
        receiver.accepts_repair = False
    harness.receivers[0].start(is_wiped=True)
    harness.advance_time(1)
    with mock.patch.object(unreported, "find_copies", side_effect=unreported.find_copies) as find_copies:
        harness.advance_time(1)
    assert 0 < find_copies.call_count <= 12
    for receiver in harness.receivers:
        receiver.accepts_repair = True
    harness.wait_until(lambda: admin.get_cluster_status().under_replicated_record_count == 0)
    harness.advance_time(1)
    assert [len(harness.list_holders(series, number)) for number in range(10)] == [2] * 10


def test_repeated_removal_of_a_dropped_copy_is_no_loss(harness, admin, run, monkeypatch):
    """A receiver reports a copy as removed when it accepts the `Drop`, and again when it has executed that."""
    series, receiver = Series(run.frame_set_id, admin.save_frames(run, range(10))), harness.receivers[2]
    harness.advance_time(2)
    monkeypatch.setattr(inventory, "ASSESSMENT_BUDGET", 0)
    harness.advance_time(0.2)
    receiver._reported[series] = BitMap([0])
    receiver.sync()
    assert admin.get_cluster_status().are_copies_counted


def test_receipt_says_whether_wedges_are_waiting(harness, admin, run):
    session_id = admin.open_session(run)
    assert not admin.report_frames(session_id, range(9)).has_backlog
    assert admin.report_frames(session_id, [9]).has_backlog
    admin.claim_wedge()
    assert not admin.report_frames(session_id).has_backlog


def test_answers_say_how_long_calls_wait_for_their_turn():
    harness = Harness()
    node, client, answers = harness.active_node, harness.create_client(), []
    client.connect()
    client.receive_answer = answers.append

    node.core.clock.queue_delay, node.core.clock.worker_queue_delay = 2.0, 3.0
    client.send(control.Ping())
    client.send(control.GetMembership())
    assert [(answer.busy_delay, answer.worker_busy_delay) for answer in answers] == [(2.0, 3.0)] * 2


def test_store_counts_as_slow_only_after_two_slow_transactions():
    harness, store_delays = Harness(), []
    node = harness.active_node
    for seconds in (0.5, 0.5, 0.0):
        node.is_store_reachable = False
        harness.create_client().send(control.GetMembership())
        harness.advance_time(seconds)
        (request,) = node.store_requests
        node.store_requests = []
        node.core.finish_store_request(request, harness.store.execute(request))
        store_delays.append(node.core.clock.busy_delay)
    assert store_delays == pytest.approx([0.0, 0.5, 0.0])


def test_new_copies_are_assessed_together_but_a_loss_at_once(harness, admin, run):
    session_id = admin.save_frames(run, range(60), [0])
    for receiver in harness.receivers:
        receiver.accepts_repair = False
    harness.advance_time(2)
    with record_calls(Locations, "_assess_slice") as assess_slice:
        for number in range(60):
            harness.store_frames(run, session_id, [number], [1])
            harness.receivers[1].sync()
            admin.get_status(run)
            harness.advance_time(0.05)
    assert assess_slice.call_count <= 12
    harness.wait_until(lambda: admin.get_status(run).under_replicated_frame_count == 0, timeout=1)
    del harness.receivers[1].rows[Series(run.frame_set_id, session_id)][7]
    harness.receivers[1].sync()
    assert admin.get_status(run).under_replicated_frame_count == 1


def test_statuses_share_a_measurement_of_the_storage_until_a_receiver_changes(harness, admin, run):
    harness.advance_time(RECOVERY_SECONDS)
    with record_calls(Observer, "_measure_storage") as measure_storage:
        for _ in range(5):
            admin.get_status(run)
        assert measure_storage.call_count <= 1
    free_bytes = admin.get_cluster_status().free_frame_bytes
    harness.receivers[0].stop()
    assert admin.get_cluster_status().free_frame_bytes == free_bytes - harness.receivers[0].free_bytes // 2
    free_bytes = admin.get_cluster_status().free_frame_bytes
    harness.receivers[1].free_bytes -= 1000
    harness.wait_until(lambda: admin.get_cluster_status().free_frame_bytes == free_bytes - 500, timeout=1)
