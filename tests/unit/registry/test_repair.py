from unittest import mock

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import REPAIR_DELAY, Harness
from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import ObjectPointer, Series, decode_bitmap
from wedgeline.registry.replicas import copying

pytestmark = pytest.mark.usefixtures("store_every_part")


@pytest.fixture
def series(harness, admin, run):
    """Ten frames on receivers 0 and 1, which the registry has counted."""
    session_id = admin.save_frames(run, range(10))
    harness.advance_time(1)
    return Series(run.frame_set_id, session_id)


def count_damage(admin, run):
    status = admin.get_status(run)
    return status.under_replicated_frame_count, status.lost_frame_count


def get_state(admin, index):
    return admin.get_cluster_status().receivers[index].state


def test_report_that_precedes_the_inventories_is_not_a_loss(harness, admin, run):
    session_id = admin.save_frames(run, range(10))
    assert admin.get_status(run).uncounted_record_count == 10
    for _ in range(20):
        assert count_damage(admin, run) == (0, 0)
        harness.advance_time(0.05)
    assert admin.get_status(run).uncounted_record_count == 0
    assert harness.list_holders(Series(run.frame_set_id, session_id), 0) == [0, 1]


def test_takeover_is_not_a_loss(harness, admin, run, series):
    harness.restart_coordinator()
    for _ in range(40):
        assert count_damage(admin, run) == (0, 0)
        harness.advance_time(0.05)
    assert harness.list_holders(series, 0) == [0, 1]


def test_dead_receiver_counts_at_once_and_is_repaired_after_the_delay(harness, admin, run, series):
    admin.commit_result(admin.claim_wedge())
    harness.advance_time(1)
    harness.receivers[0].stop()
    status = admin.get_cluster_status()
    assert (status.under_replicated_record_count, status.repair_bytes) == (11, 10_006)
    assert "receiver-0 is down" in status.problems[0]
    seconds = harness.wait_until(lambda: admin.get_cluster_status().under_replicated_record_count == 0)
    assert REPAIR_DELAY <= seconds < REPAIR_DELAY + 1


def test_silent_receiver_is_down(harness, admin, run, series):
    harness.receivers[0].is_running = False
    assert harness.wait_until(lambda: count_damage(admin, run) == (10, 0)) < 2.2


def test_status_is_not_ok_while_a_new_coordinator_awaits_every_holder_of_a_frame(harness, admin, run, series):
    admin.finish_run(run)
    admin.complete_wedges()
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.restart_coordinator()
    harness.wait_until(lambda: admin.get_status(run).lost_frame_count)
    assert "ok" not in (admin.get_status(run).health, admin.get_cluster_status().health)


def test_receiver_that_returns_within_the_delay_causes_no_repair(harness, admin, run, series):
    harness.receivers[0].stop()
    harness.advance_time(REPAIR_DELAY / 2)
    harness.receivers[0].start()
    harness.advance_time(REPAIR_DELAY)
    assert (count_damage(admin, run), harness.list_holders(series, 0)) == ((0, 0), [0, 1])


@pytest.mark.parametrize("fault", ["wiped", "rolled back", "corrupt", "declared dead"])
def test_certain_loss_is_repaired_at_once(harness, admin, run, series, fault):
    receiver = harness.receivers[0]
    if fault == "declared dead":
        receiver.stop()
        admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    del receiver.rows[series][3]
    if fault in ("wiped", "rolled back"):
        receiver.start(is_wiped=fault == "wiped")
    harness.advance_time(1)
    assert len(harness.list_holders(series, 3)) == 2
    assert count_damage(admin, run) == (0, 0)


def test_copies_are_counted_and_placed_by_failure_domain():
    harness = Harness(domains="aaab")
    admin = harness.create_client()
    run = admin.create_run()
    session_id = admin.save_frames(run, [0], holders=(0, 1))
    harness.advance_time(2)
    assert harness.list_holders(Series(run.frame_set_id, session_id), 0) == [0, 1, 3]


def test_repair_avoids_full_receivers_and_leaves_one_whose_tasks_fail():
    harness = Harness(domains="abcde")
    admin = harness.create_client()
    run = admin.create_run()
    session_id = admin.save_frames(run, range(10_000))
    harness.receivers[2].free_bytes = 0
    harness.receivers[3].accepts_repair = False
    harness.receivers[0].stop()
    harness.advance_time(REPAIR_DELAY + 2)
    assert count_damage(admin, run) == (0, 0)
    assert harness.list_holders(Series(run.frame_set_id, session_id), 9999) == [0, 1, 4]


def test_lost_frame_is_listed_and_moves_to_the_session_that_sends_it_again(harness, admin, run, series):
    for receiver in harness.receivers[:2]:
        del receiver.rows[series][3]
    harness.advance_time(1)
    assert [(gap.first_frame, gap.last_frame) for gap in admin.get_status(run).lost_frames] == [(3, 3)]
    opened = admin.call(admin.format_open(run))
    assert 3 in decode_bitmap(opened.saved_frames)
    harness.store_frames(run, opened.session_id, [3])
    admin.report_frames(opened.session_id, [3], is_final=True)
    harness.restart_coordinator()
    harness.advance_time(2)
    assert (count_damage(admin, run), admin.get_status(run).saved_bytes) == ((0, 0), 10_000)


def test_receiver_that_was_declared_dead_returns_with_the_only_copy(harness, admin, run, series):
    harness.receivers[0].stop()
    harness.receivers[1].start(is_wiped=True)
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.wait_until(lambda: count_damage(admin, run) == (0, 10))
    harness.receivers[0].start()
    harness.wait_until(lambda: count_damage(admin, run) == (0, 0))


def test_drain_ends_when_receivers_that_stay_have_two_copies(harness, admin, run, series):
    harness.receivers[2].accepts_repair = False
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.restart_coordinator()
    harness.advance_time(3)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.remaining_record_count) == (ReceiverState.DRAINING, 10)
    assert count_damage(admin, run) == (0, 0)
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    assert harness.list_holders(series, 0) == [0, 1, 2]
    with pytest.raises(InvalidRequestError, match="add a receiver"):
        admin.call(control.DrainReceiver("receiver-1", is_dead=False))


def test_drain_moves_frames_that_are_acknowledged_but_not_reported(harness, admin, run):
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, [0])
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED, timeout=5)
    assert harness.list_holders(Series(run.frame_set_id, session_id), 0) == [0, 1, 2]


def test_drain_moves_a_result_that_is_stored_but_not_committed(harness, admin, run, series):
    commit = admin.format_commit(admin.claim_wedge())
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED, timeout=5)
    admin.call(commit)
    assert harness.list_holders(commit.result.series, commit.result.row[0]) == [0, 1, 2]


def test_drain_moves_an_attachment_of_a_run_that_is_only_reserved(harness, admin):
    reservation = admin.call(control.ReserveRun("run", 1))
    pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
    harness.store_object(pointer)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED, timeout=5)
    assert harness.list_holders(pointer.series, pointer.row[0]) == [0, 1, 2]


def test_drain_moves_an_archive_part_whose_summary_is_not_written(harness, admin, run, series):
    pointer = admin.store_first_part(run)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED, timeout=5)
    assert harness.list_holders(pointer.series, pointer.row[0]) == [0, 1, 2]


def test_one_failure_domain_with_space_is_a_problem(harness, admin):
    for receiver in harness.receivers[:2]:
        receiver.free_bytes = 0
    harness.advance_time(0.5)
    status = admin.get_cluster_status()
    assert status.free_frame_bytes == 0
    assert "fewer than two failure domains" in status.problems[0]


def test_repair_is_shared_by_every_target():
    harness = Harness(domains="abcdefgh")
    admin = harness.create_client()
    run = admin.create_run()
    series = Series(run.frame_set_id, admin.save_frames(run, range(12 * 4096)))  # Twelve tasks of 4 MB.
    harness.advance_time(1)
    with mock.patch.multiple(copying, MIN_PLANNED_BYTES=6_000_000, PLANNED_TASK_COUNT=1):
        admin.call(control.DrainReceiver("receiver-0", is_dead=True))
        harness.wait_until(lambda: count_damage(admin, run) == (0, 0))
    assert [len(receiver.rows.get(series, ())) for receiver in harness.receivers[2:]] == [2 * 4096] * 6


def test_drain_that_cannot_fit_is_refused(harness, admin, run, series):
    harness.receivers[0].used_bytes = 10_000
    harness.receivers[2].free_bytes = 10_500  # The ten frames would fit, but not with the headroom.
    harness.restart_coordinator()
    with pytest.raises(PreconditionError, match="lack 550 B for the copies on receiver-0"):
        admin.wait_for_reply(control.DrainReceiver("receiver-0", is_dead=False))
    assert get_state(admin, 0) == ReceiverState.ACTIVE


def test_drain_that_stops_fitting_reports_its_shortfall_and_can_be_cancelled(harness, admin, run, series):
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.receivers[2].free_bytes = 5000
    harness.advance_time(2)
    assert (admin.get_cluster_status().repair_shortfall_bytes, len(harness.receivers[2].rows[series])) == (5500, 4)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False, cancel=True))
    harness.restart_coordinator()
    harness.advance_time(REPAIR_DELAY + 2)
    assert (get_state(admin, 0), admin.get_cluster_status().repair_shortfall_bytes) == (ReceiverState.ACTIVE, 0)
    assert [len(harness.list_holders(series, number)) for number in range(10)] == [2] * 10


def test_retirement_cannot_be_cancelled(admin):
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    with pytest.raises(PreconditionError, match="already retired"):
        admin.call(control.DrainReceiver("receiver-0", is_dead=False, cancel=True))


def test_repair_leaves_the_space_that_an_open_run_expects(harness, admin, run, series):
    run_id = admin.call(control.ReserveRun("live", 0)).run_id
    live = admin.call(control.CreateRun(run_id, "live", "processor", 10, b"{}", {}, 91))
    session_id = admin.open_session(live)
    harness.store_frames(live, session_id, [0], holders=(1, 2))
    admin.report_frames(session_id, [0])
    admin.save_frames(run, range(10, 40))  # Over 1% of the receiver, so that the repair yields.
    harness.advance_time(1)
    reserved_bytes = 91_800 + (2 << 20)  # For 90 frames, with their overhead and the margin.
    harness.receivers[2].free_bytes = reserved_bytes + 3000
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.advance_time(2)
    assert (count_damage(admin, run), harness.receivers[2].free_bytes) == ((37, 0), reserved_bytes)
    admin.report_frames(session_id, is_final=True)
    admin.finish_run(live, 1)
    admin.complete_wedges()
    harness.wait_until(lambda: count_damage(admin, run) == (0, 0))


def test_drain_keeps_a_receiver_whose_quarantined_copy_is_the_last(harness, admin, run, series):
    row = harness.receivers[0].rows[series].pop(3)
    harness.receivers[0].quarantined[series] = BitMap([3])
    del harness.receivers[1].rows[series][3]
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(60)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.remaining_record_count) == (ReceiverState.DRAINING, 1)
    harness.receivers[0].quarantined = {}
    harness.receivers[0].store_rows(series, [row])
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    assert harness.list_holders(series, 3) == [0, 1, 2]


def test_drain_keeps_a_receiver_with_the_quarantined_last_copy_of_an_unreported_frame(harness, admin, run):
    sender = harness.create_client()
    series = Series(run.frame_set_id, sender.open_session(run))
    harness.receivers[0].quarantined[series] = BitMap([3])  # The other copy was on a lost disk.
    sender.disconnect()
    admin.wait_for_reply(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(60)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.remaining_record_count) == (ReceiverState.DRAINING, 1)
    assert receiver.unreadable_frame_count == 1
    harness.store_frames(run, series.origin, [3], holders=[0])
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    harness.wait_until(lambda: admin.get_status(run).saved_frame_count == 1)
    assert harness.list_holders(series, 3) == [0, 1, 2]


def test_drain_reports_the_quarantined_repeat_of_a_lost_frame(harness, admin, run, series):
    for receiver in harness.receivers[:2]:
        del receiver.rows[series][3]
    sender = harness.create_client()
    harness.receivers[0].quarantined[Series(run.frame_set_id, sender.open_session(run))] = BitMap([3])
    sender.disconnect()
    admin.wait_for_reply(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(60)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.remaining_record_count) == (ReceiverState.DRAINING, 1)
    assert receiver.unreadable_frame_count == 1


@pytest.mark.parametrize(("salt", "expected_damage"), [(0, (0, 0)), (1, (0, 1))], ids=["same bytes", "other bytes"])
def test_unreported_repeat_restores_a_lost_frame(harness, admin, run, series, salt, expected_damage):
    for receiver in harness.receivers[:2]:
        del receiver.rows[series][3]
    sender = harness.create_client()
    repeat = Series(run.frame_set_id, sender.open_session(run))
    harness.store_frames(run, repeat.origin, [3], salt=salt)
    sender.disconnect()
    admin.finish_run(run)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    harness.receivers[0].stop()
    harness.restart_coordinator()
    harness.advance_time(5)
    assert (count_damage(admin, run), harness.list_holders(repeat, 3)) == (expected_damage, [0, 1, 2])


def test_superseded_copy_restores_a_frame_whose_repeat_is_lost(harness, admin, run, series):
    admin.save_frames(run, [3], holders=())
    harness.advance_time(2)
    session_id = admin.open_session(run)
    for number in range(10, 80):  # The log is merged.
        harness.store_frames(run, session_id, [number])
        admin.report_frames(session_id, [number])
    harness.restart_coordinator()
    harness.advance_time(REPAIR_DELAY + 2)
    assert (count_damage(admin, run), harness.list_holders(series, 3)) == ((0, 0), [0, 1])


@pytest.mark.parametrize("error_seconds", [5, 15, 100])
def test_sealing_waits_for_a_quarantined_frame_without_a_timeout(harness, admin, run, error_seconds):
    sender = harness.create_client()
    series = Series(run.frame_set_id, sender.open_session(run))
    for receiver in harness.receivers[:2]:  # An acknowledged frame has two copies.
        receiver.quarantined[series] = BitMap([0])
    sender.disconnect()
    finish = admin.send(control.FinishRun(run.run_id, None))
    harness.advance_time(error_seconds)
    assert not admin.get_status(run).is_drained
    harness.store_frames(run, series.origin, [0], holders=[0])
    harness.wait_until(lambda: finish.reply and admin.get_status(run).saved_frame_count)
    assert (admin.get_status(run).frame_count, admin.get_status(run).saved_frame_count) == (1, 1)


def test_drain_does_not_trust_listed_copies_that_are_corrupt(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, [0], holders=(0, 1, 2)))
    harness.advance_time(1)
    for receiver in harness.receivers[1:]:
        receiver.corrupt[series] = BitMap([0])
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    assert [receiver.corrupt for receiver in harness.receivers] == [{}] * 3
    assert harness.list_holders(series, 0) == [0, 1, 2]


@pytest.mark.parametrize("is_reported", [True, False])
def test_drain_verifies_the_copy_that_repair_has_not_read(harness, admin, run, is_reported):
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, [0], holders=(0, 1))
    if is_reported:
        admin.report_frames(series.origin, [0])
    harness.advance_time(1)
    harness.receivers[1].corrupt[series] = BitMap([0])
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    assert [receiver.corrupt for receiver in harness.receivers] == [{}] * 3
    assert harness.list_holders(series, 0) == [0, 1, 2]


def test_drain_verifies_the_other_copies_of_a_record_that_is_reported_late(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, [0], holders=(1, 2)))
    harness.advance_time(1)
    for receiver in harness.receivers[1:]:
        receiver.corrupt[series] = BitMap([0])
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.store_frames(run, series.origin, [0], holders=[0])
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    assert [receiver.corrupt for receiver in harness.receivers] == [{}] * 3
    assert harness.list_holders(series, 0) == [0, 1, 2]


@pytest.mark.parametrize(
    ("cause", "is_corrupt_before_drain"),
    [
        ("cancelled drain", False),
        ("cancelled drain", True),
        ("late inventory", False),
        ("late inventory", True),
        ("late frame report", True),  # The drain verifies the copies of an unreported frame at its start.
    ],
)
def test_drain_verifies_other_copies_that_count_only_after_its_start(cause, is_corrupt_before_drain):
    def corrupt_copies():
        for receiver in harness.receivers[1:3]:
            receiver.corrupt[series] = BitMap([0])

    harness = Harness(domains="abcd")
    admin = harness.create_client()
    run = admin.create_run()
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, [0], holders=(0, 1) if cause == "late inventory" else (0, 1, 2))
    harness.store_frames(run, series.origin, [1], holders=(0, 1))  # It blocks the drain until repair resumes.
    admin.report_frames(series.origin, [1] if cause == "late frame report" else [0, 1])
    harness.advance_time(1)
    for receiver in harness.receivers:
        receiver.accepts_repair = False
    if is_corrupt_before_drain:
        corrupt_copies()
    if cause == "cancelled drain":
        admin.call(control.DrainReceiver("receiver-2", is_dead=False))
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(1)
    if not is_corrupt_before_drain:
        corrupt_copies()
    if cause == "cancelled drain":
        admin.call(control.DrainReceiver("receiver-2", is_dead=False, cancel=True))
    elif cause == "late inventory":
        harness.store_frames(run, series.origin, [0], holders=[2])
    else:
        admin.report_frames(series.origin, [0])
    harness.advance_time(1)
    for receiver in harness.receivers:
        receiver.accepts_repair = True
    harness.wait_until(lambda: get_state(admin, 0) == ReceiverState.RETIRED)
    holders = [harness.receivers[index] for index in harness.list_holders(series, 0) if index != 0]
    valid_copy_count = sum(0 not in holder.corrupt.get(series, ()) for holder in holders)
    assert valid_copy_count == 2


def test_frame_that_its_open_sender_cannot_report_is_counted_and_repaired(harness, admin, run):
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, [0])
    harness.receivers[1].start(is_wiped=True)
    harness.wait_until(lambda: count_damage(admin, run) == (1, 0))
    assert admin.get_cluster_status().under_replicated_record_count == 1
    harness.advance_time(1)
    assert (len(harness.list_holders(series, 0)), admin.get_status(run).sender_count) == (2, 1)
    harness.wait_until(lambda: count_damage(admin, run) == (0, 0))
