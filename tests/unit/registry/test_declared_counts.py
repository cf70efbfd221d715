"""Only a declared count is final. Any other finish releases the last wedge, and refuses no frame."""

import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.test_finish_evidence import finish_during_send, format_reopen, list_gaps, start_sender
from tests.unit.registry.test_run_control import exclude_frames, list_frame_numbers
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import schema


def kill_sender(harness, run, numbers, partition=None):
    start_sender(harness, run, numbers, max(numbers) + 1, partition)[0].disconnect()
    harness.advance_time(5)


def interrupt_sender(harness, run, numbers):
    sender, session_id = start_sender(harness, run, numbers, max(numbers) + 1)
    sender.report_frames(session_id, is_final=True, may_have_successor=True)


def list_late_frames(status):
    return [(gap.first_frame, gap.last_frame) for gap in status.late_frames]


def test_later_frames_are_processed_and_only_those_of_the_last_wedge_are_late(harness, admin, run):
    kill_sender(harness, run, range(15))
    admin.finish_run(run)
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.frame_count, status.watermark, status.is_drained, status.is_complete) == (15, 2, True, False)
    assert (status.excluded_frame_count, admin.call(control.GetResult(run.run_id, 1)).results[0].excluded_frames) == (
        0,
        None,
    )
    for numbers in (range(15, 23), range(23, 35)):  # The close of the first of these senders declares nothing.
        harness.restart_coordinator()
        admin.save_frames(run, numbers)
        assert admin.get_status(run).is_frame_count_provisional
    admin.complete_wedges()
    admin.finish_run(run)
    status = admin.get_status(run)
    assert (status.frame_count, status.completed_frame_count, status.is_complete) == (35, 30, True)
    assert list_late_frames(status) == [(15, 19)]
    [result] = admin.call(control.GetResult(run.run_id, 1)).results
    assert list(decode_bitmap(result.excluded_frames)) == list(range(15, 20))
    second_run = admin.create_run("second", source=run)
    admin.complete_wedges()
    assert admin.get_status(second_run).completed_frame_count == 35


def test_finish_before_the_first_sender_refuses_no_frame(admin, run):
    admin.finish_run(run)
    for numbers in (range(5), range(5, 10)):
        assert admin.get_status(run).is_frame_count_provisional
        admin.save_frames(run, numbers)
    admin.finish_run(run)
    admin.complete_wedges()
    assert (admin.get_status(run).frame_count, admin.get_status(run).is_complete) == (10, True)


def test_run_that_stopped_before_its_first_sender_is_complete(admin, run):
    admin.finish_run(run, stopped_early=True)
    assert (admin.get_status(run).frame_count, admin.get_status(run).is_complete) == (0, True)


def test_last_wedge_waits_again_if_a_sender_opens_before_its_grant(harness, admin, run):
    kill_sender(harness, run, range(5))
    admin.finish_run(run)
    assert admin.get_status(run).backlog_wedge_count == 1
    sender, session_id = start_sender(harness, run, range(5, 7), 7)
    assert isinstance(admin.claim_wedge(), control.NoWork)
    sender.report_frames(session_id, range(7, 10))
    assert list_frame_numbers(admin.claim_wedge()) == list(range(10))


@pytest.mark.parametrize("ending", ["commit", "failure"])
def test_lease_of_the_last_wedge_survives_further_frames_and_a_takeover(harness, admin, run, ending):
    kill_sender(harness, run, range(5))
    admin.finish_run(run)
    grant = admin.claim_wedge()
    start_sender(harness, run, [5, 6], 7)
    harness.restart_coordinator()
    if ending == "failure":
        admin.release_lease(grant, "the processor failed")
        grant = admin.claim_wedge(wait_seconds=5)
        assert list_frame_numbers(grant) == list(range(7))
    admin.commit_result(grant)
    harness.restart_coordinator()
    assert list_late_frames(admin.get_status(run)) == ([(5, 6)] if ending == "commit" else [])


def test_open_sender_continues_after_a_finish_that_may_lack_last_frames(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(5), 5)
    finish_during_send(harness, admin, run, sender, session_id, may_lack_last_frames=True)
    assert sender.call(format_reopen(sender, run, session_id, is_idle=True)) == control.Done()
    admin.complete_wedges()
    assert admin.get_status(run).is_drained
    opened = sender.call(format_reopen(sender, run, session_id, frame_extent=20))
    harness.store_frames(run, opened.session_id, range(5, 20))
    sender.report_frames(opened.session_id, range(5, 20), is_final=True)
    admin.finish_run(run)
    assert (opened.frame_count, admin.get_status(run).is_frame_count_provisional) == (None, True)
    admin.finish_run(run, 20)
    admin.complete_wedges()
    assert admin.get_status(run).is_complete


def test_stage_and_reprocessed_run_get_the_last_wedge_of_an_undeclared_finish(harness, admin):
    run = admin.call(admin.format_staged_run(stage_names=["processor"]))
    stage, second_run = admin.call(control.GetRun("run.processor")), admin.create_run("second", 4, source=run)
    kill_sender(harness, run, range(15))
    admin.finish_run(run)
    admin.complete_wedges()
    admin.save_frames(run, range(15, 20))
    admin.complete_wedges()
    harness.restart_coordinator()
    statuses = [admin.get_status(each) for each in (run, stage, second_run)]
    assert [list_late_frames(status) for status in statuses] == [[(15, 19)], [(15, 19)], [(15, 15)]]
    assert [status.completed_frame_count for status in statuses] == [15, 15, 19]


@pytest.mark.parametrize(("saved_count", "is_uncertain"), [(15, False), (20, False), (25, True)])
def test_expected_count_declares_nothing_once_a_killed_sender_has_passed_it(harness, admin, saved_count, is_uncertain):
    run = admin.create_run(expected_frame_count=20)
    kill_sender(harness, run, range(saved_count))
    admin.finish_run(run)
    status = admin.get_status(run)
    assert (status.frame_count, status.is_frame_count_uncertain) == (max(saved_count, 20), is_uncertain)


@pytest.mark.parametrize("correction", [{"stopped_early": True}, {"frame_count": 15}])
@pytest.mark.parametrize("has_exclusion", [False, True])
@pytest.mark.parametrize("stop_sender", [interrupt_sender, kill_sender])
def test_later_finish_withdraws_the_expected_frames_that_were_never_taken(
    harness, admin, stop_sender, has_exclusion, correction
):
    run = admin.create_run(expected_frame_count=100_000)
    stop_sender(harness, run, range(15))
    admin.finish_run(run)
    if has_exclusion:
        exclude_frames(admin, run, None)
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (list_gaps(status), status.untaken_frame_count) == ([(15, 99_999, False)], 99_985)
    admin.finish_run(run, **correction)
    harness.restart_coordinator()
    admin.complete_wedges()
    corrected = admin.get_status(run)
    assert (corrected.frame_count, corrected.gaps, corrected.completed_frame_count) == (15, [], 15)
    assert corrected.is_complete == (stop_sender is interrupt_sender or "frame_count" in correction)
    assert corrected.watermark == max(status.watermark, 2)


def test_result_of_a_withdrawn_count_covers_no_frame_that_arrives_past_that_count(harness, admin):
    run = admin.create_run(expected_frame_count=7)
    kill_sender(harness, run, range(5))
    admin.finish_run(run)
    exclude_frames(admin, run, None)
    admin.complete_wedges()
    admin.finish_run(run, stopped_early=True)
    admin.save_frames(run, range(5, 10))
    status = admin.get_status(run)
    assert (status.completed_frame_count, list_late_frames(status)) == (5, [(5, 9)])


@pytest.mark.parametrize("first_options", [{"frame_count": 20}, {}])
def test_count_that_a_caller_has_given_or_confirmed_is_never_corrected(harness, admin, first_options):
    run = admin.create_run(expected_frame_count=20)
    interrupt_sender(harness, run, range(15))
    admin.finish_run(run, **first_options)
    admin.finish_run(run, 20)
    admin.finish_run(run, stopped_early=True)
    with pytest.raises(InvalidRequestError, match="was finished with 20 frames"):
        admin.finish_run(run, 15)
    assert admin.get_status(run).frame_count == 20


def test_repeated_finish_replaces_the_reason_only_with_another(admin, run):
    for reason in ("the gateway was stopped", "the series ended", None):
        admin.finish_run(run, reason=reason)
    assert admin.get_status(run).finish_reason == "the series ended"


def test_run_over_the_hits_keeps_the_frames_that_were_saved_after_the_result_of_their_wedge(harness, admin, run):
    kill_sender(harness, run, range(4))
    admin.finish_run(run)
    admin.complete_wedges()
    non_hits = BitMap(
        range(1, 10)
    )  # A client takes the rest of the wedge for non-hits, as the result lists no exclusion.
    admin.save_frames(run, range(4, 10))
    admin.create_run("hits", source=run, non_hit_frames=non_hits.serialize())
    assert list_frame_numbers(admin.claim_wedge()) == [0, *range(4, 10)]


def test_optional_gaps_outlive_the_run_for_which_they_were_stated(harness, admin, run):
    admin.save_frames(run, range(1, 10))
    second_run = admin.create_run("second", source=run)
    exclude_frames(admin, run, None)
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.restart_coordinator()
    grant = admin.claim_wedge()
    assert (grant.run_id, list_frame_numbers(grant)) == (second_run.run_id, list(range(1, 10)))


# Records of registry formats 1 to 3


def convert_record(record_type, values):
    return schema.decode_stored(b"\x02" + msgspec.msgpack.encode(values), record_type)


@pytest.mark.parametrize(("expects_partitions", "is_uncertain"), [(False, False), (True, False), (False, True)])
def test_finished_frame_set_of_an_earlier_format_keeps_its_count(expects_partitions, is_uncertain):
    values = [7, ["a"], 25, "done", None, 3, 4, expects_partitions, is_uncertain, 0, [9], 0, False]
    finish = schema.Finish(abandons_partitions=not expects_partitions)
    expected = schema.FrameSetRecord(7, ["a"], 25, "done", finish, 3, 4, is_uncertain, [9])
    assert convert_record(schema.FrameSetRecord, values) == expected


def test_open_frame_set_of_an_earlier_format_keeps_its_stored_finish():
    record = convert_record(schema.FrameSetRecord, [7, ["a"], None, None, [25, True, [], 0, False, True]])
    assert (record.frame_count, record.finish) == (None, schema.Finish(25, True, False, True))


@pytest.mark.parametrize(
    ("values", "is_closed", "has_sent_all"),
    [
        ([3], True, True),
        ([2], False, False),
        ([2, [], True], True, True),
        ([2, [], False, None, False, 5, 3], True, True),
        ([3, [], False, None, False, 5, 2, False, False, False, True], False, False),
        ([3, [], False, None, False, 5, 2, False, False, False, False, False, True], True, False),
    ],
    ids=["ended", "sealed", "final report", "close request", "ended when idle", "failed"],
)
def test_session_of_an_earlier_format_keeps_how_its_sender_ended(values, is_closed, has_sent_all):
    record = convert_record(schema.SessionRecord, [7, 8, "client", "key", Partition(), *values])
    assert (record.is_sender_closed, record.has_sent_all) == (is_closed, has_sent_all)


def test_exclusion_of_an_earlier_format_keeps_its_late_frames():
    frames, gaps, overdue_frames = (BitMap(numbers).serialize() for numbers in ([1, 2, 3], [1], [2]))
    record = convert_record(schema.ExclusionRecord, [7, 1024, "reason", frames, gaps, overdue_frames])
    assert (record.frames, list(decode_bitmap(record.gaps))) == (frames, [1, 2])
