"""Exclusions of frames that a sender may still save, and what other runs over those frames look up."""

import pytest

from tests.unit.registry.test_finish_evidence import format_reopen, start_sender
from tests.unit.registry.test_gap_exclusion import (
    list_excluded_frames,
    reprocess_open_run,
    send_frames,
    send_partition,
)
from tests.unit.registry.test_run_control import exclude_frames
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.frame_sets.sessions import SENDER_SILENCE_TIMEOUT, Sessions

pytestmark = pytest.mark.timeout(60)


def finish_with_idle_sender(admin, run, sender, session_id, has_reopened):
    """Finish `run` with 30 frames, and return the id of the last session of `sender`, which stays open."""
    finish = admin.send(control.FinishRun(run.run_id, 30))
    sender.confirm_reports(session_id)
    admin.harness.wait_until(lambda: finish.reply)
    reply = sender.call(format_reopen(sender, run, session_id, is_idle=not has_reopened))
    if has_reopened:
        session_id = reply.session_id
        sender.report_frames(session_id, is_final=True, is_idle=True)
    admin.harness.advance_time(5)
    return session_id


@pytest.mark.parametrize("pause_seconds", [0, 1, 15])
@pytest.mark.parametrize("is_reprocessed_first", [False, True])
def test_reprocessed_run_processes_an_excluded_frame_that_an_idle_sender_saves_later(
    harness, admin, run, is_reprocessed_first, pause_seconds
):
    sender, session_id = start_sender(harness, run, range(10), 10)
    finish_with_idle_sender(admin, run, sender, session_id, has_reopened=False)
    if is_reprocessed_first:
        second_run = admin.create_run("second", source=run)
    harness.restart_coordinator()
    harness.advance_time(pause_seconds)
    exclude_frames(admin, run, [20, 21])
    if not is_reprocessed_first:
        second_run = admin.create_run("second", source=run)
    session_id = sender.call(format_reopen(sender, run, session_id)).session_id
    assert list_excluded_frames(admin, second_run) == []
    harness.store_frames(run, session_id, numbers := sorted({*range(10, 30)} - {21}))
    sender.report_frames(session_id, numbers, is_final=True)
    admin.complete_wedges()
    statuses = admin.get_status(run), admin.get_status(second_run)
    assert [(each.is_complete, each.completed_frame_count, each.late_frame_count) for each in statuses] == [
        (True, 28, 1),
        (True, 29, 0),
    ]


def test_frame_that_an_idle_sender_saves_after_the_result_of_a_reprocessed_run_is_late(harness, admin, run):
    sender, session_id = start_sender(harness, run, {*range(30)} - {20}, 30)
    finish_with_idle_sender(admin, run, sender, session_id, has_reopened=False)
    exclude_frames(admin, run, [20])
    second_run = admin.create_run("second", source=run)
    admin.complete_wedges()
    session_id = sender.call(format_reopen(sender, run, session_id)).session_id
    harness.store_frames(run, session_id, [20])
    sender.report_frames(session_id, [20], is_final=True)
    status = admin.get_status(second_run)
    assert ([gap.first_frame for gap in status.late_frames], status.findings[0].title) == ([20], "Frames not processed")


def test_exclusion_of_a_pending_frame_is_inherited_from_a_reprocessed_run(harness, admin, run):
    session_id = send_frames(admin, run, set(range(10)) - {5}, is_final=False)
    second_run = reprocess_open_run(admin, run, session_id)
    exclude_frames(admin, second_run, [5])
    third_run = reprocess_open_run(admin, second_run, session_id, "third")
    fourth_run = reprocess_open_run(admin, third_run, session_id, "fourth")
    sibling_run = reprocess_open_run(admin, run, session_id, "sibling")
    harness.restart_coordinator()
    assert list_excluded_frames(admin, third_run) == []
    admin.report_frames(session_id, is_final=True)
    runs = third_run, fourth_run, run, sibling_run
    assert [list_excluded_frames(admin, each) for each in runs] == [[5], [5], [], []]


def test_skipped_frame_that_its_sender_saves_after_its_exclusion_is_late(harness, admin, run):
    session_id = send_frames(admin, run, set(range(10)) - {5}, is_final=False)
    exclude_frames(admin, run, [5])
    harness.store_frames(run, session_id, [5])
    admin.report_frames(session_id, [5], is_final=True)
    assert admin.get_status(run).late_frame_count == 1


def test_missing_frames_of_an_unstarted_partition_are_late_when_it_saves_them(harness, admin, run):
    send_partition(harness, run, Partition(1, 2), range(20))
    exclude_frames(admin, run, [0, 2, 4])
    exclude_frames(admin, run, [6, 7])  # It rewrites the record, and names a saved frame.
    harness.restart_coordinator()
    send_partition(harness, run, Partition(0, 2), range(20))
    assert admin.get_status(run).late_frame_count == 3


def test_late_frame_that_was_pending_is_not_inherited(harness, admin, run):
    session_id = send_frames(admin, run, set(range(10)) - {5}, is_final=False)
    exclude_frames(admin, run, [5])
    second_run = reprocess_open_run(admin, run, session_id)
    harness.store_frames(run, session_id, [5])
    admin.report_frames(session_id, [5], is_final=True)
    assert (admin.get_status(run).late_frame_count, list_excluded_frames(admin, second_run)) == (1, [])


def test_exclusion_is_inherited_when_a_reopened_sender_closes_by_an_exception(harness, admin):
    run = admin.create_run(on_gap="exclude")
    sender, session_id = start_sender(harness, run, range(10), 10)
    exclude_frames(admin, run, [20, 21])
    second_run = reprocess_open_run(sender, run, session_id)
    finish_with_idle_sender(admin, run, sender, session_id, has_reopened=False)
    session_id = sender.call(format_reopen(sender, run, session_id)).session_id
    sender.report_frames(session_id, is_final=True, may_have_successor=True)
    harness.restart_coordinator()
    admin.finish_run(run, 30)  # A retry may send the other frames, so this excludes none.
    assert [list_excluded_frames(admin, each) for each in (run, second_run)] == [[20, 21]] * 2


@pytest.mark.parametrize("has_takeover", [False, True])
def test_finish_during_the_seal_of_a_closed_sender_excludes_its_unsent_frames(
    harness, admin, monkeypatch, has_takeover
):
    run = admin.create_run(on_gap="exclude")
    sender, session_id = start_sender(harness, run, [0, 1, 4], 5)
    with monkeypatch.context() as patch:
        end_calls = []
        patch.setattr(Sessions, "end_session", lambda *arguments: end_calls.append(arguments))  # The seal stays open.
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
        harness.wait_until(lambda: end_calls)
        admin.finish_run(run)
        assert harness.active_node.core.machine.sessions.active
    if has_takeover:
        harness.restart_coordinator()
    harness.wait_until(lambda: not harness.active_node.core.machine.sessions.active)
    harness.advance_time(1)
    assert list_excluded_frames(admin, run) == [2, 3]


@pytest.mark.parametrize(
    "is_reprocessed_first",
    [False, True],
)
def test_exclusion_is_inherited_after_an_unobserved_exit_of_the_idle_sender(harness, admin, run, is_reprocessed_first):
    sender, session_id = start_sender(harness, run, range(10), 10)
    finish_with_idle_sender(admin, run, sender, session_id, has_reopened=False)
    exclude_frames(admin, run, [20, 21])
    if is_reprocessed_first:
        second_run = admin.create_run("second", source=run)
    sender.disconnect()
    harness.restart_coordinator()
    harness.advance_time(4 * SENDER_SILENCE_TIMEOUT)
    if not is_reprocessed_first:
        second_run = admin.create_run("second", source=run)
    assert list_excluded_frames(admin, second_run) == [20, 21]


def test_stopped_early_during_the_seal_of_a_crashed_sender_excludes_its_unsent_frames(harness, admin, monkeypatch):
    run = admin.create_run(on_gap="exclude")
    sender, _ = start_sender(harness, run, [0, 1, 4], 5)
    with monkeypatch.context() as patch:
        end_calls = []
        patch.setattr(Sessions, "end_session", lambda *arguments: end_calls.append(arguments))  # The seal stays open.
        sender.disconnect()
        harness.wait_until(lambda: end_calls)
        admin.call(control.FinishRun(run.run_id, None, stopped_early=True))
    harness.advance_time(SENDER_SILENCE_TIMEOUT)
    assert list_excluded_frames(admin, run) == [2, 3]


def test_exclusion_of_a_pending_frame_is_inherited_past_a_deleted_run(harness, admin, run):
    session_id = send_frames(admin, run, set(range(10)) - {5}, is_final=False)
    second_run = reprocess_open_run(admin, run, session_id)
    exclude_frames(admin, second_run, [5])
    third_run = reprocess_open_run(admin, second_run, session_id, "third")
    fourth_run = reprocess_open_run(admin, third_run, session_id, "fourth")
    admin.call(control.DeleteRun(third_run.run_id, True))
    harness.restart_coordinator()
    admin.report_frames(session_id, is_final=True)
    assert list_excluded_frames(admin, fourth_run) == [5]


def test_reprocess_right_after_a_takeover_inherits_an_exclusion_if_the_idle_sender_never_returns(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    finish_with_idle_sender(admin, run, sender, session_id, has_reopened=False)
    exclude_frames(admin, run, [20, 21])
    harness.restart_coordinator()
    second_run = admin.create_run("second", source=run)
    harness.advance_time(60)
    assert list_excluded_frames(admin, second_run) == [20, 21]
