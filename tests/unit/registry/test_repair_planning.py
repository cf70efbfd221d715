"""The plan of a repair keeps the links of all receivers busy until its end. The times are virtual."""

import statistics

from tests.unit.registry.repair_model import RepairModel
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry.replicas import copying

FRAME_SIZE = 1_600_000


def run_repair(model, on_step=lambda: None):
    """Return the limit of the repair, and the seconds after which each target had ended its last task."""
    limit_seconds, start_time = model.lose_domain(), model.harness.now
    while not model.is_repaired:
        assert model.harness.now < start_time + 5 * limit_seconds
        model.advance_time()
        on_step()
    assert sum(receiver.repaired_bytes for receiver in model.harness.receivers) == model.lost_frame_count * FRAME_SIZE
    return limit_seconds, [finish_time - start_time for finish_time in model.finish_times.values()]


def test_slow_target_does_not_end_long_after_the_others():
    model = RepairModel([40e6] * 6, 6000, FRAME_SIZE, sender_count=2)
    model.harness.receivers[1].inbound_rate = 4e6
    limit_seconds, finish_seconds = run_repair(model)
    assert max(finish_seconds) < statistics.median(finish_seconds) + 2 * copying.PLANNED_SECONDS
    assert max(finish_seconds) < 1.6 * limit_seconds


def test_fast_targets_get_enough_work_for_their_links():
    model = RepairModel([2e9] * 6, 150_000, FRAME_SIZE, sender_count=1)
    limit_seconds, finish_seconds = run_repair(model)
    assert max(finish_seconds) < limit_seconds + 4  # The tasks start small, and grow with the measured rate.


def test_slowest_source_is_busy_throughout_and_is_not_flooded_at_the_end():
    model, task_counts = RepairModel([30e6, 10e6] + [30e6] * 22, 7200, FRAME_SIZE), []

    def count_tasks_of_slowest_source():
        tasks = (task for receiver in model.harness.receivers for task in receiver.tasks.values())
        task_counts.append(sum(task.source == "receiver-1" for task in tasks))

    limit_seconds, finish_seconds = run_repair(model, count_tasks_of_slowest_source)
    assert max(finish_seconds) < 1.1 * limit_seconds
    assert max(task_counts) <= copying.MAX_SOURCE_TASK_COUNT


def test_metadata_that_waits_for_a_full_receiver_does_not_slow_second_copies():
    model = RepairModel([100e6] * 6, 3000, FRAME_SIZE, sender_count=1)
    model.harness.receivers[5].free_bytes = 0
    for index in range(300):
        reservation = model.admin.call(control.ReserveRun(f"short-{index}", 1))
        pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
        for receiver in model.harness.receivers[:5]:
            receiver.store_rows(pointer.series, [pointer.row])
        model.admin.call(control.CreateRun(reservation.run_id, f"short-{index}", None, 10, b"{}", {"a": pointer}))
    while model.locations.count_unassessed_records():
        model.advance_time()
    limit_seconds, finish_seconds = run_repair(model)
    assert len(model.locations.metadata_below_target) >= 300
    assert max(finish_seconds) < 1.25 * limit_seconds + 4
