import pytest
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition


def list_gaps(status):
    return [(gap.first_frame, gap.last_frame) for gap in status.gaps]


def save_partition(client, run, partition, numbers):
    client.report_frames(client.open_session(run, partition), numbers, is_final=True)


def test_only_the_oldest_run_finishes_a_frame_set(harness, admin, run):
    second, third = (admin.create_run(name, source=run) for name in ("second", "third"))
    session_id = admin.open_session(run)
    with pytest.raises(PreconditionError, match=r"finish run run$"):
        admin.finish_run(second)
    admin.report_frames(session_id, range(5), is_final=True)
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.restart_coordinator()
    with pytest.raises(PreconditionError, match=r"finish run second$"):
        admin.finish_run(third)
    assert admin.finish_run(second) == admin.finish_run(third, 5) == control.Done()


@pytest.mark.parametrize(
    ("saved_count", "fields", "frame_count"),
    [(4, {}, 10), (12, {}, 12), (4, {"stopped_early": True}, 4), (4, {"frame_count": 6}, 6)],
)
def test_derived_frame_count_covers_the_expected_frames(admin, saved_count, fields, frame_count):
    run = admin.create_run(expected_frame_count=10)
    admin.save_frames(run, range(saved_count))
    admin.finish_run(run, **fields)
    status = admin.get_status(run)
    assert (status.frame_count, status.missing_frame_count) == (frame_count, frame_count - saved_count)


def test_derived_frame_count_covers_buffered_frames_also_after_a_takeover(harness, admin, run):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    admin.send(control.FinishRun(run.run_id, None))
    sender.report_frames(session_id, range(3), frame_extent=4)  # Built before the request.
    sender.report_frames(session_id, frame_extent=8)
    harness.restart_coordinator()
    admin.finish_run(run)
    assert list_gaps(admin.get_status(run)) == [(3, 7)]


def test_frame_count_that_excludes_a_buffered_frame_is_refused_and_seals_nothing(harness, admin, run):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    finish = admin.send(control.FinishRun(run.run_id, 5))
    sender.confirm_reports(session_id, frame_extent=8)
    with pytest.raises(InvalidRequestError, match="frame 7 in its buffer"):
        finish.get_reply()
    sender.report_frames(session_id, failures=[control.FailedFrames(BitMap([5, 6, 7]).serialize(), "refused")])
    finish = admin.send(control.FinishRun(run.run_id, 5))
    sender.confirm_reports(session_id)
    harness.wait_until(lambda: finish.reply)
    assert finish.get_reply() == control.Done()


@pytest.mark.parametrize("frame_count", [None, 3, 6])
def test_finish_does_not_interrupt_the_sender_of_another_partition(harness, admin, run, frame_count):
    sender = harness.create_client()
    session_id = sender.open_session(run, Partition(1, 2))
    save_partition(admin, run, Partition(0, 2), [0, 2])
    admin.finish_run(run, frame_count, reason="done")
    harness.restart_coordinator()
    sender.report_frames(session_id, [1, 3])
    harness.advance_time(1)
    status = admin.get_status(run)
    assert (status.is_finished, status.is_finish_pending) == (False, True)
    sender.report_frames(session_id, [5], is_final=True)
    harness.advance_time(0.1)
    status = admin.get_status(run)
    assert (status.frame_count, status.finish_reason, status.is_finish_pending) == (6, "done", False)


def test_derived_frame_count_waits_for_a_partition_that_has_not_started(harness, admin, run):
    for partition, numbers in ((Partition(0, 2), [0, 2]), (Partition(1, 4), [1]), (Partition(3, 4), [3])):
        harness.advance_time(1)
        assert not admin.get_status(run).is_finished
        save_partition(admin, run, partition, numbers)
        admin.finish_run(run)
    assert admin.get_status(run).frame_count == 4


@pytest.mark.parametrize("ending", ["stopped early", "frame count", "its sender closes"])
def test_derived_frame_count_is_uncertain_while_a_sealed_partition_has_not_closed(harness, admin, run, ending):
    sender = harness.create_client()
    session_id = sender.open_session(run, Partition(1, 2))
    save_partition(admin, run, Partition(0, 2), [0])
    admin.finish_run(run)
    harness.advance_time(15)
    assert admin.get_status(run).is_frame_count_uncertain
    if ending == "its sender closes":
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
    else:
        admin.finish_run(run, 1 if ending == "frame count" else None, stopped_early=ending == "stopped early")
    status = admin.get_status(run)
    assert (status.frame_count, status.is_frame_count_uncertain) == (1, ending == "stopped early")


def test_open_partitions_do_not_delay_a_finish_whose_frames_are_all_saved(harness, admin, run):
    session_ids = [admin.open_session(run, Partition(index, 2)) for index in range(2)]
    for index, session_id in enumerate(session_ids):
        admin.report_frames(session_id, [index])
    finish = admin.send(control.FinishRun(run.run_id, 2))
    admin.get_status(run)  # Its answer gives the reports a position after the request.
    for session_id in session_ids:
        admin.report_frames(session_id)
    harness.wait_until(lambda: finish.reply)
    assert admin.get_status(run).is_finished


@pytest.mark.parametrize(
    ("request_flags", "is_finished"), [([True], False), ([False], True), ([True, False], True), ([False, True], True)]
)
def test_next_sender_cancels_a_finish_only_if_every_request_allows_it(harness, admin, run, request_flags, is_finished):
    admin.save_frames(run, range(3))
    for until_next_sender in request_flags:
        admin.finish_run(run, may_lack_last_frames=True, until_next_sender=until_next_sender)
    harness.restart_coordinator()
    assert admin.get_status(run).is_finished
    admin.save_frames(run, range(3, 5))
    harness.advance_time(15)
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert (status.is_finished, status.is_finish_pending) == (is_finished, False)
