"""Which gaps are excluded, when, and from which runs; and frames that may be lost without leaving a gap."""

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, Harness
from tests.unit.registry.test_run_control import exclude_frames, list_frame_numbers
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.dump import update_digest
from wedgeline.registry.model.exclusions import BLOCK_SIZE


def report_gaps(client, session_id, numbers, reason="packets lost"):
    client.report_frames(session_id, failures=[control.FailedFrames(BitMap(numbers).serialize(), reason)])


def send_frames(client, run, numbers, partition=None, is_final=True, **fields):
    session_id = client.open_session(run, partition)
    client.harness.store_frames(run, session_id, numbers)
    client.report_frames(session_id, numbers, is_final=is_final, **fields)
    return session_id


def list_excluded_frames(client, run):
    gaps = client.get_status(run).excluded_frames
    return [number for gap in gaps for number in range(gap.first_frame, gap.last_frame + 1)]


@pytest.fixture
def excluding_run(admin):
    return admin.create_run(on_gap="exclude")


def test_reported_gap_is_excluded_while_its_sender_is_open(harness, admin, excluding_run):
    session_id = send_frames(admin, excluding_run, set(range(20)) - {3, 14}, is_final=False)
    claim = harness.create_client().send(admin.format_claim(wait_seconds=60))
    report_gaps(admin, session_id, [2, 3])
    assert list_frame_numbers(claim.reply) == [0, 1, 2, 4, 5, 6, 7, 8, 9]
    harness.restart_coordinator()
    [exclusion] = admin.get_status(excluding_run).excluded_frames
    assert (exclusion.first_frame, exclusion.last_frame, exclusion.reason) == (3, 3, "packets lost")


def test_reported_gap_blocks_its_wedge_by_default(admin, run):
    report_gaps(admin, send_frames(admin, run, range(1, 10), is_final=False), [0])
    assert admin.get_status(run).blocking_frame_count == 1


def test_successor_repeats_an_exclusion_that_was_not_stored(harness, admin, excluding_run):
    report_gaps(admin, send_frames(admin, excluding_run, range(1, 10), is_final=False), [0])
    harness.store.values = {key: value for key, value in harness.store.values.items() if b"/exclusion/" not in key}
    harness.store.values = update_digest(harness.store.values)
    harness.restart_coordinator()
    assert list_frame_numbers(admin.claim_wedge()) == list(range(1, 10))


def test_finish_excludes_the_frames_that_a_closed_sender_never_sent(harness, admin, excluding_run):
    send_frames(admin, excluding_run, set(range(18)) - {5})
    assert list_excluded_frames(admin, excluding_run) == []
    admin.finish_run(excluding_run, 20)
    admin.complete_wedges()
    harness.advance_time(PACK_DELAY + 1)
    harness.restart_coordinator()
    assert list_excluded_frames(admin, excluding_run) == [5, 18, 19]
    assert admin.get_status(excluding_run).is_complete


@pytest.mark.parametrize(("stopped_early", "expected_frames"), [(False, []), (True, [1, 2])])
def test_gaps_of_a_crashed_sender_need_stopped_early(harness, admin, excluding_run, stopped_early, expected_frames):
    sender = harness.create_client()
    send_frames(sender, excluding_run, [0, 3], is_final=False)
    sender.disconnect()
    admin.finish_run(excluding_run, stopped_early=stopped_early)
    assert list_excluded_frames(admin, excluding_run) == expected_frames


@pytest.mark.parametrize("stopped_early", [False, True])
def test_finish_excludes_nothing_of_a_sender_that_has_not_closed(harness, admin, excluding_run, stopped_early):
    sender = harness.create_client()
    session_id = send_frames(sender, excluding_run, range(5), is_final=False)
    finish = admin.send(control.FinishRun(excluding_run.run_id, 20, stopped_early=stopped_early))
    sender.confirm_reports(session_id)
    harness.wait_until(lambda: finish.reply)
    assert list_excluded_frames(admin, excluding_run) == []


def test_each_result_with_a_gap_writes_only_its_own_block(harness, admin, excluding_run):
    def list_exclusions():
        return {(key, value) for key, value in harness.store.values.items() if b"/exclusion/" in key}

    session_id = admin.open_session(excluding_run)
    report_gaps(admin, session_id, range(0, 3 * BLOCK_SIZE, 1000))
    assert list_exclusions() == set()
    for first_frame in (0, 2000, 263_000):
        previous_records = list_exclusions()
        admin.report_frames(session_id, range(first_frame + 1, first_frame + 10))
        admin.commit_result(admin.claim_wedge())
        assert len(list_exclusions() - previous_records) == 1
    assert len(list_exclusions()) == 2
    harness.restart_coordinator()


@pytest.mark.parametrize("on_gap", ["wait", "exclude"])
@pytest.mark.parametrize("frame_count", [None, 30])
def test_senders_that_each_finish_and_exclude_leave_later_partitions_alone(harness, admin, on_gap, frame_count):
    run = admin.create_run(on_gap=on_gap, expected_frame_count=30)
    for index in range(3):
        sender = harness.create_client()
        send_frames(sender, run, set(range(index, 30, 3)) - {4}, Partition(index, 3))
        sender.finish_run(run, frame_count)
        harness.restart_coordinator()
        exclude_frames(sender, run, None)
        admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.is_complete, status.completed_frame_count, list_excluded_frames(admin, run)) == (True, 29, [4])


@pytest.mark.parametrize("has_crashed", [False, True])
@pytest.mark.parametrize("fields", [{"frame_count": 10}, {"stopped_early": True}])
def test_partition_is_excluded_only_after_a_finish_gives_it_up(harness, admin, run, has_crashed, fields):
    sender = harness.create_client()
    send_frames(sender, run, [1, 3, 5, 7, 9], Partition(1, 2))
    if has_crashed:
        crashed_sender = harness.create_client()
        send_frames(crashed_sender, run, [], Partition(0, 2), is_final=False)
        crashed_sender.disconnect()
        harness.wait_until(lambda: admin.get_status(run).lost_sender_count)
    assert exclude_frames(admin, run, None) == []
    sender.finish_run(run, 10)
    assert exclude_frames(admin, run, None) == []
    admin.finish_run(run, **fields)
    assert exclude_frames(admin, run, None) == [0, 2, 4, 6, 8]


def test_frames_in_the_buffer_of_a_sender_that_a_finish_sealed_are_not_excluded(harness, admin, run):
    sender = harness.create_client()
    session_id = send_frames(sender, run, range(5), is_final=False)
    finish = admin.send(control.FinishRun(run.run_id, None))
    sender.confirm_reports(session_id, frame_extent=10)
    harness.wait_until(lambda: finish.reply)
    exclusion = admin.send(control.ExcludeFrames(run.run_id, None, "missing"))
    harness.advance_time(0.5)
    send_frames(sender, run, range(5, 10))
    harness.wait_until(lambda: exclusion.reply)
    assert list_excluded_frames(admin, run) == []


def test_reprocessed_run_inherits_the_exclusions_of_missing_frames(harness, admin, run):
    send_frames(admin, run, set(range(30)) - {5, 15, 25})
    early_run = admin.create_run("early", source=run)
    exclude_frames(admin, run, [1, 5])
    exclude_frames(admin, run, None)
    send_frames(admin, run, [25])
    later_run = admin.create_run("later", wedge_size=4, source=run)
    admin.finish_run(run)
    harness.restart_coordinator()
    harness.wait_until(lambda: not admin.get_cluster_status().unconfirmed_nodes)
    admin.complete_wedges()
    assert [list_excluded_frames(admin, other) for other in (early_run, later_run)] == [[5, 15], [5, 15]]
    statuses = [admin.get_status(other) for other in (run, early_run, later_run)]
    assert [(status.is_complete, status.late_frame_count) for status in statuses] == [(True, 0)] * 3
    assert [status.completed_frame_count for status in statuses] == [27, 28, 28]


def test_reprocessed_run_inherits_the_gap_policy(admin, excluding_run):
    session_id = send_frames(admin, excluding_run, set(range(20)) - {5, 15}, is_final=False)
    report_gaps(admin, session_id, [5])
    run_id = admin.call(control.ReserveRun("second", 0)).run_id
    outcome = admin.send(control.CreateRun(run_id, "second", "processor", 10, b"{}", {}, None, excluding_run.run_id))
    admin.confirm_reports(session_id)
    second_run = outcome.get_reply()
    report_gaps(admin, session_id, [15])
    assert (second_run.on_gap, list_excluded_frames(admin, second_run)) == ("exclude", [5, 15])


def kill_sender_and_restart_receivers(harness, run, receiver_count, partition=None):
    sender = harness.create_client()
    send_frames(sender, run, range(0, 10, 2 if partition else 1), partition, is_final=False)
    harness.advance_time(0.5)
    sender.disconnect()
    for receiver in harness.receivers[:receiver_count]:
        receiver.stop()
        receiver.start()
    harness.wait_until(lambda: not harness.active_node.core.machine.sessions.active)
    harness.restart_coordinator()


@pytest.mark.parametrize(
    ("receiver_count", "expected_frame_count", "fields", "is_uncertain"),
    [
        (2, None, {}, True),
        (2, 20, {"stopped_early": True}, True),
        (2, 20, {}, False),
        (2, None, {"frame_count": 20}, False),
        (0, None, {}, True),
    ],
)
def test_frame_count_of_a_killed_sender_is_uncertain_unless_it_is_given_or_expected(
    receiver_count, expected_frame_count, fields, is_uncertain
):
    harness = Harness()
    admin = harness.create_client()
    run = admin.create_run(expected_frame_count=expected_frame_count)
    kill_sender_and_restart_receivers(harness, run, receiver_count)
    admin.finish_run(run, **fields)
    admin.complete_wedges()
    harness.restart_coordinator()
    harness.advance_time(1)
    status = admin.get_status(run)
    assert (status.findings[0].title == "Last frames may be lost") == status.is_frame_count_uncertain == is_uncertain
    admin.finish_run(run, status.frame_count)
    assert not admin.get_status(run).is_frame_count_uncertain


@pytest.mark.parametrize(("index", "numbers", "is_uncertain"), [(0, [], False), (1, [11], True), (0, [12], False)])
def test_only_a_close_of_the_same_partition_removes_the_uncertainty(harness, admin, run, index, numbers, is_uncertain):
    kill_sender_and_restart_receivers(harness, run, 2, Partition(0, 2))
    send_frames(admin, run, numbers, Partition(index, 2))
    admin.finish_run(run, stopped_early=True)
    assert admin.get_status(run).is_frame_count_uncertain == is_uncertain


def send_partition(harness, run, partition, numbers, has_crashed=False):
    sender = harness.create_client()
    numbers = list(filter(partition.__contains__, numbers))
    send_frames(sender, run, numbers, partition, is_final=not has_crashed, frame_extent=max(numbers, default=-1) + 1)
    if has_crashed:
        crash_sender(harness, sender)
    return sender


def crash_sender(harness, sender):
    sender.disconnect()
    harness.wait_until(lambda: not harness.active_node.core.machine.sessions.active)


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("frame_count", [None, 30])
def test_closed_partitions_of_an_earlier_layout_hide_no_missing_sender(
    harness, admin, excluding_run, has_started, frame_count
):
    for index in range(2):
        send_partition(harness, excluding_run, Partition(index, 2), range(10))
    if has_started:
        send_partition(harness, excluding_run, Partition(2, 3), range(10, 15), has_crashed=True)
    for index in range(2):
        send_partition(harness, excluding_run, Partition(index, 3), range(10, 30)).finish_run(
            excluding_run, frame_count
        )
    assert admin.get_status(excluding_run).is_frame_count_uncertain == (frame_count is None)
    assert exclude_frames(admin, excluding_run, None) == []
    send_partition(harness, excluding_run, Partition(2, 3), range(10, 30))
    harness.wait_until(lambda: admin.get_status(excluding_run).is_finished)
    admin.complete_wedges()
    assert admin.get_status(excluding_run).completed_frame_count == 30


@pytest.mark.parametrize("successors", [[(1, 4), (3, 4)], [(0, 3), (1, 3), (2, 3)], [(0, 2, 5), (1, 2, 5)], [(0, 1)]])
def test_partitions_of_another_layout_replace_a_crashed_sender(harness, admin, run, successors):
    send_partition(harness, run, Partition(1, 2), range(10), has_crashed=True)
    send_partition(harness, run, Partition(0, 2), range(30)).finish_run(run)
    for fields in successors:
        assert admin.get_status(run).is_frame_count_uncertain
        send_partition(harness, run, Partition(*fields), range(30))
        harness.advance_time(1)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count, status.is_frame_count_uncertain) == (30, 30, False)


def test_frame_count_covers_the_buffer_of_a_crashed_sender_that_is_partly_replaced(harness, admin, run):
    sender = harness.create_client()
    sender.confirm_reports(send_frames(sender, run, [1], Partition(1, 2), is_final=False), frame_extent=20)
    crash_sender(harness, sender)
    send_partition(harness, run, Partition(1, 4), range(10))
    with pytest.raises(InvalidRequestError, match="frame 19 in its buffer"):
        admin.finish_run(run, 10)


def test_frame_count_of_a_sender_gives_up_no_partition_after_a_stored_finish(harness, admin, run):
    send_partition(harness, run, Partition(0, 3), range(9)).finish_run(run)
    send_partition(harness, run, Partition(2, 3), range(9)).finish_run(run, 9)
    assert exclude_frames(admin, run, None) == []
    admin.finish_run(run, 9)
    assert exclude_frames(admin, run, None) == [1, 4, 7]


def reprocess_open_run(client, run, session_id, name="second"):
    run_id = client.call(control.ReserveRun(name, 0)).run_id
    outcome = client.send(control.CreateRun(run_id, name, "processor", 10, b"{}", {}, None, run.run_id))
    client.confirm_reports(session_id)
    return outcome.get_reply()


@pytest.mark.parametrize("ending", ["close", "crash", "report"])
@pytest.mark.parametrize("has_takeover", [False, True])
def test_exclusion_of_a_pending_frame_is_inherited_once_it_is_missing(harness, admin, run, ending, has_takeover):
    sender = harness.create_client()
    session_id = send_frames(sender, run, set(range(20)) - {5, 6, 15}, is_final=False)
    exclude_frames(admin, run, [4, 5, 6])
    second_run = reprocess_open_run(sender, run, session_id)
    exclude_frames(admin, run, [15])
    if has_takeover:
        harness.restart_coordinator()
    harness.store_frames(run, session_id, [6])
    sender.report_frames(session_id, [6], is_final=ending == "close")
    if ending == "crash":
        crash_sender(harness, sender)
    elif ending == "report":
        report_gaps(sender, session_id, [5, 15])
    assert list_excluded_frames(admin, second_run) == [5, 15]


def test_reprocessed_run_is_never_drained_before_it_inherits(harness, admin, run):
    session_id = send_frames(admin, run, range(9), is_final=False)
    second_run = reprocess_open_run(admin, run, session_id)
    exclude_frames(admin, run, [9])
    admin.report_frames(session_id, is_final=True)
    admin.finish_run(run, 10)
    assert not admin.get_status(second_run).is_drained
    admin.complete_wedges()
    assert admin.get_status(second_run).is_complete


@pytest.mark.parametrize("is_pending", [False, True])
def test_gap_that_was_excluded_with_a_saved_frame_is_late_unless_it_was_pending(harness, admin, run, is_pending):
    session_id = send_frames(admin, run, set(range(10)) - {5, 6}, is_final=not is_pending)
    exclude_frames(admin, run, [4, 5, 6])
    admin.report_frames(session_id, is_final=True)
    send_frames(admin, run, [5, 6])
    harness.restart_coordinator()
    assert admin.get_status(run).late_frame_count == (0 if is_pending else 2)


def test_frames_that_are_excluded_in_advance_are_neither_late_nor_inherited(harness, admin, run):
    exclude_frames(admin, run, range(4))
    second_run = admin.create_run("second", source=run)
    for index in range(2):
        send_partition(harness, run, Partition(index, 2), range(10)).finish_run(run, 10)
        harness.advance_time(1)
    assert (admin.get_status(run).late_frame_count, list_excluded_frames(admin, second_run)) == (0, [])
