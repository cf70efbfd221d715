"""Repair continues past a hung disk, a stalled target and a full disk, and status counts every single copy."""

import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import Harness, ModelClient, ModelReceiver
from wedgeline.protocol import control
from wedgeline.protocol.records import RecordSet, Series, decode_bitmap
from wedgeline.registry.replicas.copying import PROGRESS_TIMEOUT


def override_messages(receiver, get_fields):
    """Replace the fields that `get_fields` returns in each `SyncReceiver` of `receiver`."""
    send = receiver.client.send
    receiver.client.send = lambda request: send(
        msgspec.structs.replace(request, **get_fields()) if isinstance(request, control.SyncReceiver) else request
    )


def count_single_copies(admin):
    return admin.get_cluster_status().under_replicated_record_count


def test_copies_on_a_hung_disk_are_sources_and_not_replicas(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    fields = {"has_hung_disk": True}
    override_messages(harness.receivers[0], lambda: fields)
    harness.receivers[2].accepts_repair = False
    harness.wait_until(lambda: count_single_copies(admin) == 10)
    assert admin.get_cluster_status().lost_record_count == 0
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: count_single_copies(admin) == 0)
    harness.advance_time(10)
    assert harness.list_holders(series, 9) == [0, 1, 2]
    fields.clear()
    harness.wait_until(lambda: len(harness.list_holders(series, 9)) == 2)


@pytest.mark.parametrize("has_hung_reads", [False, True])
def test_last_copy_is_unreachable_while_reads_hang_and_its_loss_is_not_final(harness, admin, run, has_hung_reads):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    report = control.HungRecords([RecordSet.create(series, BitMap(range(10)))], [], [])
    fields = {"has_hung_disk": True, "hung_records": report if has_hung_reads else None}
    override_messages(harness.receivers[0], lambda: fields)
    harness.receivers[2].accepts_repair = False
    admin.call(control.DrainReceiver("receiver-1", is_dead=True))
    harness.advance_time(2)
    lost_count = 10 if has_hung_reads else 0
    assert (admin.get_status(run).lost_frame_count, count_single_copies(admin)) == (lost_count, 10 - lost_count)
    assert admin.call(control.GetLostRecords(run.run_id)).is_final != has_hung_reads
    harness.receivers[2].accepts_repair = True  # The receiver's other disks are still sources.
    harness.wait_until(lambda: 2 in harness.list_holders(series, 9) and count_single_copies(admin) == 10)
    fields.clear()
    harness.wait_until(lambda: count_single_copies(admin) == 0)
    assert admin.get_status(run).lost_frame_count == 0


def test_only_unreadable_records_of_a_receiver_with_a_hung_read_are_lost(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    fields = {"has_hung_disk": True}
    override_messages(harness.receivers[0], lambda: fields)
    harness.receivers[2].accepts_repair = False

    def create_record_sets(*numbers):
        return [RecordSet.create(series, BitMap(numbers))]

    def report_hung_records(report):
        fields["hung_records"] = report
        harness.advance_time(2)
        status = admin.get_status(run)
        return list(decode_bitmap(admin.call(control.GetLostRecords(run.run_id)).frames)), status.hung_record_count

    assert report_hung_records(control.HungRecords([], [], None)) == ([], 0)  # receiver-1 has every frame.
    admin.call(control.DrainReceiver("receiver-1", is_dead=True))
    assert report_hung_records(control.HungRecords([], [], None)) == ([], 10)
    assert report_hung_records(control.HungRecords(create_record_sets(0, 1), [], create_record_sets(2))) == ([0, 1], 1)
    assert report_hung_records(control.HungRecords([], create_record_sets(1), [])) == ([0], 0)
    assert report_hung_records(None) == ([], 0)


def test_repair_plans_no_copy_of_an_unreadable_record(harness, admin, run):
    """Such a task fails, and each retry would take the same lowest numbers."""
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    report = control.HungRecords([RecordSet.create(series, BitMap(range(5)))], [], [])
    harness.receivers[2].accepts_repair = False
    override_messages(harness.receivers[0], lambda: {"has_hung_disk": True, "hung_records": report})
    harness.receivers[1].stop()
    admin.call(control.DrainReceiver("receiver-1", is_dead=True))
    harness.advance_time(2)
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: 2 in harness.list_holders(series, 9))
    assert sorted(harness.receivers[2].rows[series]) == list(range(5, 10))


def test_tasks_that_never_end_go_to_another_target():
    harness = Harness(domains="abcd")
    admin = harness.create_client()
    run = admin.create_run()
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    stalled, running_ids = harness.receivers[2], []
    stalled._copy_rows = lambda task, *_: running_ids.append(task.task_id)
    override_messages(stalled, lambda: {"running_task_ids": running_ids})
    harness.receivers[0].stop()
    harness.wait_until(lambda: running_ids)
    harness.advance_time(PROGRESS_TIMEOUT + 2)
    assert (harness.list_holders(series, 9), len(running_ids)) == ([0, 1, 3], 1)


@pytest.mark.parametrize("has_open_sender", [False, True])
def test_second_copy_takes_the_headroom(harness, admin, run, has_open_sender):
    admin.save_frames(run, range(10))
    if has_open_sender:  # It expects more frames than fit, with or without this repair.
        live = admin.create_run("live", expected_frame_count=1_000_000)
        session_id = admin.open_session(live)
        harness.store_frames(live, session_id, [0], holders=(1, 2))
        admin.report_frames(session_id, [0])
    harness.receivers[2].used_bytes, harness.receivers[2].free_bytes = 9_400_000, 600_000
    harness.receivers[2].accepts_repair = False
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.wait_until(lambda: count_single_copies(admin) == 10)
    assert admin.get_cluster_status().repair_shortfall_bytes == 0
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: count_single_copies(admin) == 0, timeout=5)


@pytest.mark.parametrize(
    ("frame_overhead", "single_copy_count"),
    [(40, 0), (2000, 97), (4000, 0)],
    ids=["large batches", "padding fits", "padding does not fit"],
)
def test_repair_leaves_only_measured_entry_overhead_that_fits(harness, admin, run, frame_overhead, single_copy_count):
    admin.save_frames(run, range(100))  # The repair exceeds 1% of the receiver.
    live = admin.create_run("live", expected_frame_count=1001)
    session_id = admin.open_session(live)
    harness.store_frames(live, session_id, [0], holders=(1, 2))
    admin.report_frames(session_id, [0])
    override_messages(harness.receivers[1], lambda: {"entry_overheads": {live.frame_set_id: (5, 5 * frame_overhead)}})
    reserved_bytes = 3_060_000 + (2 << 20)  # For 1,000 frames of 1,000 bytes with an overhead of 2,000 bytes each.
    harness.receivers[2].used_bytes, harness.receivers[2].free_bytes = 0, reserved_bytes + 3000
    harness.advance_time(1)
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.advance_time(3)
    assert count_single_copies(admin) == single_copy_count


@pytest.mark.parametrize("fault", ["replaced disk", "corrupt record", "takeover"])
def test_unreported_single_copy_counts_from_the_message_that_shows_it(harness, admin, run, fault):
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, range(10))
    harness.advance_time(1)
    receiver = harness.receivers[1]
    if fault == "corrupt record":
        receiver.rows.clear()
    else:
        receiver.start(is_wiped=True)
    if fault == "takeover":
        harness.restart_coordinator()
        harness.wait_until(harness.active_node.core.machine.state.locations.has_all_inventories)
    else:
        receiver.sync()
    assert count_single_copies(admin) == admin.get_status(run).under_replicated_frame_count == 10
    harness.wait_until(lambda: count_single_copies(admin) == 0)
    assert len(harness.list_holders(series, 9)) == 2


def test_second_process_with_the_name_of_a_receiver_is_refused_until_the_first_is_down(harness, admin, run):
    admin.save_frames(run, range(10))
    first = harness.receivers[0]
    second = ModelReceiver(harness, first.info)
    second.client, second.disk_id = ModelClient(harness, "second-process"), "second-disk"
    harness.receivers.append(second)
    for _ in range(20):
        harness.advance_time(0.2)
        assert (second.directive, count_single_copies(admin)) == (None, 0)
    first.stop()
    harness.wait_until(lambda: second.directive)


def test_drain_of_a_receiver_with_an_absent_disk_waits_for_every_second_copy(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    harness.receivers[2].accepts_repair = False
    harness.receivers[0].mount_point = "/"
    harness.receivers[0].start(is_wiped=True)
    harness.advance_time(1)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(2)
    harness.restart_coordinator()
    harness.advance_time(2)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.remaining_record_count) == ("draining", 10)
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: admin.get_cluster_status().receivers[0].state == "retired")
    assert harness.list_holders(series, 9) == [1, 2]
