"""One step of the coordinator assesses a bounded number of copies, so that no standby takes it for dead."""

from unittest import mock

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import REPAIR_DELAY
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.protocol.records import ID_COUNTER_BITS, Series
from wedgeline.protocol.status import Health
from wedgeline.registry.model import inventory
from wedgeline.registry.model.inventory import ASSESSMENT_BUDGET, Liveness, Locations, Receiver
from wedgeline.registry.replicas.receivers import RECONNECT_TIMEOUT

FRAME_SET_ID = 1
RECEIVER_COUNT = 192
SENDER_COUNT = 16


def create_locations():
    """Return `Locations` in which each receiver holds two frames of each sender, and each frame has two copies."""
    locations = Locations(set())
    for index in range(RECEIVER_COUNT):
        info = ReceiverInfo(f"receiver-{index}", "127.0.0.1", 1, f"rack-{index % 6}")
        locations.receivers[info.name] = Receiver(info, liveness=Liveness.UP)
    for sender_index in range(SENDER_COUNT):
        series = Series(FRAME_SET_ID, (1 << ID_COUNTER_BITS) + sender_index)
        numbers = range(sender_index, RECEIVER_COUNT * SENDER_COUNT, SENDER_COUNT)
        locations.require_records(series, BitMap(numbers), len(numbers), Position())
        for index, receiver in enumerate(locations.receivers.values()):
            receiver.inventory[series] = BitMap([numbers[index - 1], numbers[index]])
    locations.settle_records()
    return locations


def test_request_after_the_loss_of_a_receiver_stays_within_the_assessment_budget():
    locations = create_locations()
    lost_receiver = locations.receivers["receiver-0"]
    lost_receiver.liveness = Liveness.DOWN
    locations.mark_receiver_dirty(lost_receiver)
    with mock.patch.object(locations, "_assess_records", wraps=locations._assess_records) as assess_records:
        locations.find_lost_frames(FRAME_SET_ID)
    assert assess_records.call_count * RECEIVER_COUNT <= ASSESSMENT_BUDGET


def assess_all_series(locations):
    """Return the numbers that each step of the timer has assessed."""
    steps = []
    with mock.patch.object(locations, "_assess_records", wraps=locations._assess_records) as assess_records:
        while locations.count_unassessed_records():
            locations.assess_dirty_series(0.0)
            steps.append([call.args[1] for call in assess_records.call_args_list])
            assess_records.reset_mock()
    return steps


def test_loss_of_a_receiver_assesses_only_its_own_records():
    locations = create_locations()
    assess_all_series(locations)
    lost_receiver = locations.receivers["receiver-0"]
    lost_receiver.liveness = Liveness.DOWN
    locations.mark_receiver_dirty(lost_receiver)
    assert locations.is_assessment_overdue()
    assert sum(len(numbers) for step in assess_all_series(locations) for numbers in step) == 2 * SENDER_COUNT
    assert locations.under_replicated == lost_receiver.inventory
    assert not locations.is_assessment_overdue()


def test_long_series_is_assessed_in_slices_and_new_frames_do_not_hold_back_old_ones():
    locations, series = create_locations(), Series(FRAME_SET_ID, 2 << ID_COUNTER_BITS)
    assess_all_series(locations)
    numbers = BitMap(range(1 << 16, 101 << 16, 1 << 16))
    locations.require_records(series, numbers, len(numbers), Position())
    locations.settle_records()
    for step_count in range(1, 100):
        locations.mark_dirty(series, BitMap(range(0, 10 << 16, 1 << 16)))
        locations.assess_dirty_series(0.0)
        assert len(locations.lost[series]) <= step_count * (ASSESSMENT_BUDGET // RECEIVER_COUNT)
    assert locations.lost[series] == numbers


def save_counted_run(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    admin.complete_wedges()
    harness.advance_time(8)
    assert admin.get_status(run).is_complete


def test_status_is_not_green_while_a_loss_is_uncounted(harness, admin, run, monkeypatch):
    save_counted_run(harness, admin, run)
    monkeypatch.setattr(inventory, "ASSESSMENT_BUDGET", 0)
    harness.advance_time(1)
    for receiver in harness.receivers[:2]:
        receiver.rows.clear()
    harness.advance_time(1)
    status, cluster_status = admin.get_status(run), admin.get_cluster_status()
    assert (status.are_copies_counted, status.is_complete, status.health) == (False, False, Health.WARNING)
    assert "Counting copies" in [finding.title for finding in cluster_status.findings]
    monkeypatch.undo()
    assert admin.get_status(run).lost_frame_count == 10


def test_loss_is_not_final_until_the_returned_copies_are_assessed(harness, admin, run, monkeypatch):
    save_counted_run(harness, admin, run)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.wait_until(lambda: admin.get_status(run).lost_frame_count == 10)
    monkeypatch.setattr(inventory, "ASSESSMENT_BUDGET", 0)
    harness.advance_time(1)
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.advance_time(1)
    assert not admin.call(control.GetLostRecords(run.run_id)).is_final
    assert admin.wait_for_reply(control.GetFrameTable(run.run_id, 0, 10, False)).lost_frames is None


def test_repair_goes_on_through_takeovers(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    harness.receivers[2].accepts_repair = False
    harness.receivers[0].stop()
    harness.advance_time(REPAIR_DELAY + 1)
    for _ in range(2):
        harness.restart_coordinator()
        harness.receivers[2].accepts_repair = True
        harness.advance_time(RECONNECT_TIMEOUT + REPAIR_DELAY / 2)
    assert harness.list_holders(series, 9) == [0, 1, 2]


@pytest.mark.parametrize("queue_delay", [0, 60])
def test_time_in_the_queue_of_the_coordinator_is_no_silence(harness, admin, run, queue_delay):
    admin.save_frames(run, range(10))
    admin.claim_wedge(duration=1)
    harness.active_node.core.clock.queue_delay = queue_delay
    harness.receivers[0].is_running = False
    harness.advance_time(5)
    machine = harness.active_node.core.machine
    assert machine.state.locations.receivers["receiver-0"].is_up == bool(machine.scheduler.leases) == bool(queue_delay)


def test_unreported_frame_with_one_copy_counts_at_once_although_the_budget_is_spent(harness, admin, run, monkeypatch):
    session_id = admin.open_session(run)
    harness.advance_time(1)
    monkeypatch.setattr(inventory, "ASSESSMENT_BUDGET", 0)
    harness.advance_time(0.2)
    harness.store_frames(run, session_id, range(10))
    harness.advance_time(0.4)
    harness.receivers[2].accepts_repair = False
    harness.receivers[0].stop()
    harness.advance_time(0.2)
    assert admin.get_cluster_status().under_replicated_record_count == 10


def test_status_does_not_visit_each_of_many_dirty_series(monkeypatch):
    monkeypatch.setattr(inventory, "MAX_COUNTED_SERIES_COUNT", SENDER_COUNT - 1)
    locations = create_locations()
    with mock.patch.object(locations._dirty, "estimate_marked_count", side_effect=AssertionError):
        assert locations.count_unassessed_records() == RECEIVER_COUNT * SENDER_COUNT
