"""A run is finished, drained and complete only on evidence, or on an operator's explicit decision."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import create_rows
from wedgeline.cli.status import get_exit_status
from wedgeline.errors import InvalidRequestError, PreconditionError, SessionSealedError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series, decode_bitmap, pack_rows
from wedgeline.registry.quota import QuotaUsage

LONG_WAIT = 100  # Seconds. It exceeds every timeout of sealing and of the adoption after a recovery.


def list_gaps(status):
    return [(gap.first_frame, gap.last_frame, gap.is_pending) for gap in status.gaps]


def list_problems(status):
    return [finding.summary for finding in status.findings if finding.is_problem]


def create_failures(numbers):
    return [control.FailedFrames(BitMap(numbers).serialize(), "refused")]


def start_sender(harness, run, saved_frames, frame_extent, partition=None):
    sender = harness.create_client()
    session_id = sender.open_session(run, partition)
    harness.store_frames(run, session_id, saved_frames)
    sender.report_frames(session_id, saved_frames, frame_extent=frame_extent)
    return sender, session_id


def format_reopen(sender, run, session_id, partition=None, **fields):
    fields = {"unreported_frames": BitMap().serialize(), "frame_set_id": run.frame_set_id} | fields
    return replace(sender.format_open(run, partition, session_id), **fields)


def finish_during_send(harness, client, run, sender, session_id, **fields):
    finish = client.send(control.FinishRun(run.run_id, None, **fields))
    sender.confirm_reports(session_id)
    harness.wait_until(lambda: finish.reply)
    assert finish.get_reply() == control.Done()


# The frame count


@pytest.mark.parametrize("is_reopening", [False, True])
def test_buffered_frames_of_a_sender_that_crashes_at_the_quota_are_gaps(harness, admin, run, monkeypatch, is_reopening):
    sender, session_id = start_sender(harness, run, range(10), 10)
    harness.store_frames(run, session_id, [10])
    request = control.ReportFrames(session_id, pack_rows(create_rows([10])), frame_extent=30)
    if is_reopening:
        request = format_reopen(sender, run, session_id, frame_extent=30)
    with monkeypatch.context() as patch:
        patch.setattr(QuotaUsage, "is_full", True)
        with pytest.raises(UnavailableError, match="quota"):
            sender.call(request)
    sender.disconnect()
    harness.advance_time(5)
    harness.restart_coordinator()
    admin.finish_run(run)
    assert list_gaps(admin.get_status(run)) == [(11, 29, False)]


def test_count_is_uncertain_if_a_sender_crashes_while_its_request_is_parked(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    outcome = sender.send(format_reopen(sender, run, session_id, frame_extent=11))
    assert outcome.reply is None
    sender.disconnect()
    harness.advance_time(15)
    admin.finish_run(run)
    assert admin.get_status(run).is_frame_count_uncertain


def test_buffered_frames_of_a_crashed_sender_are_gaps_after_a_takeover(harness, admin, run):
    sender, _ = start_sender(harness, run, range(10), 20)
    sender.disconnect()
    harness.advance_time(5)
    harness.restart_coordinator()
    with pytest.raises(InvalidRequestError, match="frame 19 in its buffer"):
        admin.finish_run(run, 10)
    admin.finish_run(run)
    assert list_gaps(admin.get_status(run)) == [(10, 19, False)]


def test_failure_of_the_highest_frame_does_not_hide_the_buffered_ones(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 21)
    sender.report_frames(session_id, failures=create_failures([20]))
    with pytest.raises(InvalidRequestError, match="frame 19 in its buffer"):
        admin.finish_run(run, 10)


def test_frames_that_an_aborted_sender_has_failed_are_gaps(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    sender.call(control.CloseSender(run.frame_set_id, session_id, "next", 20, create_failures(range(10, 20))))
    admin.finish_run(run)
    assert [(gap.first_frame, gap.last_frame, gap.reason) for gap in admin.get_status(run).gaps] == [
        (10, 19, "refused")
    ]


def test_close_covers_the_session_of_an_unanswered_request(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 20)
    request = format_reopen(sender, run, session_id)
    sender.wait_for_reply(request)
    sender.call(control.CloseSender(run.frame_set_id, session_id, request.request_key, 20))
    with pytest.raises(SessionSealedError, match="has closed"):
        sender.call(format_reopen(sender, run, session_id))
    admin.finish_run(run)
    assert list_gaps(admin.get_status(run)) == [(10, 19, False)]


@pytest.mark.parametrize("ending", ["resumes", "dies", "force"])
def test_derived_frame_count_fixes_nothing_while_the_sender_is_paused(harness, admin, run, ending):
    sender, session_id = start_sender(harness, run, range(10), 12)
    admin.finish_run(run)
    harness.advance_time(LONG_WAIT)
    assert "`wedgeline run finish run --force`" in " ".join(list_problems(admin.get_status(run)))
    if ending == "resumes":
        opened = sender.wait_for_reply(format_reopen(sender, run, session_id, frame_extent=25))
        assert (opened.frame_count, admin.get_status(run).is_finished) == (None, False)
        sender.report_frames(opened.session_id, is_final=True)
    elif ending == "dies":
        sender.disconnect()
    else:
        admin.finish_run(run, force=True)
    harness.wait_until(
        lambda: admin.get_status(run).backlog_wedge_count == 1 and not admin.get_status(run).pending_frame_count
    )
    status = admin.get_status(run)
    assert (status.frame_count, status.is_frame_count_uncertain) == ((25, False) if ending == "resumes" else (12, True))


def test_sender_that_was_presumed_dead_is_awaited_after_its_next_report(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    sender.disconnect()
    harness.advance_time(5)
    with pytest.raises(SessionSealedError):
        sender.report_frames(session_id, frame_extent=20)
    admin.finish_run(run, 20)
    assert list_gaps(admin.get_status(run)) == [(10, 19, True)]


@pytest.mark.parametrize("fields", [{}, {"stopped_early": True}, {"frame_count": 6}])
def test_finish_refuses_no_frame_of_a_paused_partition_of_the_same_client(harness, admin, run, fields):
    partition = Partition(1, 2)
    sender, session_id = start_sender(harness, run, [1], 2, partition)
    sender.report_frames(sender.open_session(run, Partition(0, 2)), [0, 2, 4], is_final=True)
    harness.advance_time(15)
    sender.finish_run(run, **fields)
    assert admin.get_status(run).is_frame_count_uncertain == ("frame_count" not in fields)
    session_id = sender.wait_for_reply(format_reopen(sender, run, session_id, partition)).session_id
    harness.advance_time(1)
    sender.report_frames(session_id, [3, 5], is_final=True)
    harness.advance_time(1)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count) == (6, 6)


def test_stored_frame_count_grows_to_cover_frames_that_fail_later(harness, admin, run):
    sender, session_id = start_sender(harness, run, [1], 2, Partition(1, 2))
    admin.finish_run(run, 2)
    sender.report_frames(session_id, failures=create_failures([3]), frame_extent=4, is_final=True)
    harness.advance_time(1)
    assert admin.get_status(run).frame_count == 4


def test_sender_of_a_deleted_run_continues_for_its_reprocessed_run(harness, admin, run):
    successor = admin.create_run("second", source=run)
    sender, session_id = start_sender(harness, run, range(5), 10)
    admin.call(control.DeleteRun(run.run_id, force=True))
    sender.report_frames(sender.wait_for_reply(format_reopen(sender, run, session_id)).session_id, range(5, 10))
    assert admin.get_status(successor).saved_frame_count == 10


# Frames that may have been acknowledged


def quarantine_frame(harness, run, session_id, number):
    for receiver in harness.receivers[:2]:
        receiver.quarantined[Series(run.frame_set_id, session_id)] = BitMap([number])
    harness.advance_time(1)


@pytest.mark.parametrize("is_receiver_down", [False, True])
def test_unreadable_frame_stays_pending_until_force_makes_it_a_gap(harness, admin, run, is_receiver_down):
    sender, session_id = start_sender(harness, run, range(10), 10)
    quarantine_frame(harness, run, session_id, 10)
    sender.disconnect()
    if is_receiver_down:
        harness.receivers[0].stop()
    harness.advance_time(LONG_WAIT)
    harness.restart_coordinator()
    admin.send(control.FinishRun(run.run_id, None))
    harness.advance_time(LONG_WAIT)
    status = admin.get_status(run)
    assert (list_gaps(status), status.is_drained) == ([] if is_receiver_down else [(10, 10, True)], False)
    assert "1 frame (10) and any later ones, use `wedgeline run finish run --force`" in admin.get_status(run).summary
    admin.finish_run(run, force=True)
    assert list_gaps(admin.get_status(run)) == [(10, 10, False)]
    harness.store_frames(run, session_id, [10], holders=[1])
    harness.wait_until(lambda: admin.get_status(run).saved_frame_count == 11)


def test_finish_waits_while_the_only_copy_is_quarantined_on_a_receiver_that_is_down(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    quarantine_frame(harness, run, session_id, 10)
    harness.receivers[1].quarantined = {}
    harness.receivers[1].start(is_wiped=True)
    sender.disconnect()
    harness.advance_time(LONG_WAIT)
    harness.receivers[0].stop()
    harness.restart_coordinator()
    finish = admin.send(control.FinishRun(run.run_id, None))
    harness.advance_time(LONG_WAIT)
    assert finish.reply is None
    harness.receivers[0].start()
    harness.wait_until(lambda: finish.reply)
    assert admin.get_status(run).frame_count == 11


def test_unreadable_frame_that_its_sender_lists_is_saved_and_counted_as_lost(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 11)
    quarantine_frame(harness, run, session_id, 10)
    fields = {"unreported_frames": BitMap([10]).serialize(), "unreported_table": pack_rows(create_rows([10]))}
    opened = sender.wait_for_reply(format_reopen(sender, run, session_id, **fields))
    assert 10 in decode_bitmap(opened.saved_frames)
    harness.wait_until(lambda: admin.get_status(run).lost_frame_count == 1)


@pytest.mark.parametrize(("restarted_index", "is_pending"), [(0, False), (1, True)])
def test_single_copy_on_full_disks_blocks_only_if_another_domain_may_have_lost_it(
    harness, admin, run, restarted_index, is_pending
):
    sender, session_id = start_sender(harness, run, range(10), 10)
    for receiver in harness.receivers:
        receiver.accepts_repair = False
    harness.store_frames(run, session_id, [10], holders=[0])
    harness.receivers[restarted_index].stop()
    harness.receivers[restarted_index].start()
    sender.disconnect()
    admin.finish_run(run)
    harness.advance_time(LONG_WAIT)
    assert list_gaps(admin.get_status(run)) == [(10, 10, is_pending)]
    admin.finish_run(run, force=True)
    assert list_gaps(admin.get_status(run)) == [(10, 10, False)]


def test_repeats_of_one_report_do_not_clear_a_suspected_disk_loss(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    position = sender.seen_position
    harness.receivers[1].stop()
    harness.receivers[1].start()
    for _ in range(30):
        harness.advance_time(0.5)
        sender.report_frames(session_id, receipt_position=position)
    harness.receivers[2].stop()
    sender.disconnect()
    finish = admin.send(control.FinishRun(run.run_id, None))
    harness.advance_time(LONG_WAIT)
    assert finish.reply is None
    admin.finish_run(run, force=True)
    status = admin.get_status(run)
    assert (status.frame_count, status.is_frame_count_uncertain, get_exit_status(status)) == (10, True, 3)


# Draining


@pytest.mark.parametrize("on_gap", ["wait", "exclude"])
@pytest.mark.parametrize("stopped_early", [False, True])
def test_buffered_frames_stay_pending_after_a_finish(harness, admin, on_gap, stopped_early):
    run = admin.create_run(on_gap=on_gap)
    sender, session_id = start_sender(harness, run, [], 20)
    finish_during_send(harness, sender, run, sender, session_id, stopped_early=stopped_early)
    harness.restart_coordinator()
    sender.connect()
    harness.advance_time(LONG_WAIT)
    assert not decode_bitmap(admin.wait_for_reply(control.ExcludeFrames(run.run_id, None, "missing")).frames)
    status = admin.get_status(run)
    assert (list_gaps(status), status.is_drained, status.excluded_frame_count) == ([(0, 19, True)], False, 0)
    assert not admin.call(control.ListResults(run.run_id, 0)).is_drained
    session_id = sender.wait_for_reply(format_reopen(sender, run, session_id)).session_id
    harness.store_frames(run, session_id, range(20))
    sender.report_frames(session_id, range(20), is_final=True)
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.is_complete, status.completed_wedge_count) == (True, 2)


@pytest.mark.parametrize("ending", ["idle", "closes", "dies", "replaced", "force"])
def test_run_drains_once_its_sender_has_no_frames_to_deliver(harness, admin, run, ending):
    sender, session_id = start_sender(harness, run, [], 5)
    finish_during_send(harness, admin, run, sender, session_id)
    harness.advance_time(15)
    assert not admin.get_status(run).is_drained
    if ending == "idle":
        assert sender.call(format_reopen(sender, run, session_id, is_idle=True)) == control.Done()
    elif ending == "closes":
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
    elif ending == "dies":
        sender.disconnect()
    elif ending == "replaced":
        admin.save_frames(run, [])
    else:
        admin.finish_run(run, force=True)
    harness.wait_until(lambda: admin.get_status(run).is_drained)
    assert list_gaps(admin.get_status(run)) == [(0, 4, False)]


def test_failed_frames_that_are_buffered_again_are_pending_and_not_excluded(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(5), 10)
    sender.report_frames(session_id, failures=create_failures([5, 6, 8, 9]))
    requests = control.ExcludeFrames(run.run_id, None, "missing"), control.GetRunStatus(run.run_id, 10)
    exclusion, status = map(admin.send, requests)
    sender.confirm_reports(session_id, retried_frames=BitMap([8, 9]).serialize())
    assert list(decode_bitmap(exclusion.get_reply().frames)) == [5, 6]
    assert list_gaps(status.get_reply().status) == [(5, 6, False), (7, 7, True), (8, 9, True)]
    with pytest.raises(InvalidRequestError, match="frame 9 in its buffer"):
        admin.finish_run(run, 8)


def test_repeated_finish_excludes_the_unsent_frames_of_a_later_partition(harness, admin):
    run = admin.create_run(on_gap="exclude")
    for index, excluded_frames in enumerate(([(2, 2)], [(2, 3)])):
        sender, session_id = start_sender(harness, run, [index, index + 4], index + 5, Partition(index, 2))
        sender.report_frames(session_id, is_final=True)
        sender.finish_run(run, 6)
        assert [(gap.first_frame, gap.last_frame) for gap in admin.get_status(run).excluded_frames] == excluded_frames


@pytest.mark.parametrize("ending", ["close request", "closing report", "close while open", "idle report"])
def test_close_after_the_finish_excludes_the_unsent_frames(harness, admin, ending):
    run = admin.create_run(on_gap="exclude")
    sender, session_id = start_sender(harness, run, [0, 1, 4], 5)
    finish_during_send(harness, admin, run, sender, session_id)
    if ending != "close request":
        session_id = sender.wait_for_reply(format_reopen(sender, run, session_id)).session_id
    assert admin.get_status(run).excluded_frame_count == 0
    if ending.endswith("report"):
        sender.report_frames(session_id, is_final=True, is_idle=ending == "idle report")
    else:
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
    harness.advance_time(LONG_WAIT)
    assert admin.get_status(run).excluded_frame_count == (0 if ending == "idle report" else 2)


@pytest.mark.parametrize("ending", ["close request", "final report"])
@pytest.mark.parametrize("has_retry", [False, True])
def test_stored_finish_excludes_no_frame_of_a_failed_partition(harness, admin, ending, has_retry):
    run = admin.create_run(on_gap="exclude")
    sender, session_id = start_sender(harness, run, [0], 1, Partition(0, 2))
    other_sender, other_session_id = start_sender(harness, run, [1, 3], 4, Partition(1, 2))
    admin.finish_run(run, 6)
    if ending == "final report":
        sender.report_frames(session_id, is_final=True, may_have_successor=True)
    else:
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next", may_have_successor=True))
    harness.restart_coordinator()
    if has_retry:
        sender, session_id = start_sender(harness, run, [2], 3, Partition(0, 2))
        sender.report_frames(session_id, is_final=True)
    other_sender.call(control.CloseSender(run.frame_set_id, other_session_id, "next"))
    harness.wait_until(lambda: admin.get_status(run).is_finished)
    other_sender.finish_run(run, 6)
    assert admin.get_status(run).excluded_frame_count == (2 if has_retry else 1)
    admin.finish_run(run, stopped_early=True)
    assert admin.get_status(run).excluded_frame_count == (2 if has_retry else 3)


def test_exclusion_after_a_close_survives_a_takeover_during_sealing(harness, admin):
    run = admin.create_run(on_gap="exclude")
    sender, session_id = start_sender(harness, run, [0, 1, 4], 5)
    finish_during_send(harness, admin, run, sender, session_id)
    session_id = sender.wait_for_reply(format_reopen(sender, run, session_id)).session_id
    harness.store_frames(run, session_id, [2])
    sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
    assert harness.active_node.core.machine.sessions.active
    harness.restart_coordinator()
    harness.advance_time(15)
    assert [(gap.first_frame, gap.last_frame) for gap in admin.get_status(run).excluded_frames] == [(3, 3)]


def test_repeated_finish_excludes_nothing_of_an_idle_sender(harness, admin):
    run = admin.create_run(on_gap="exclude", expected_frame_count=20)
    sender, session_id = start_sender(harness, run, range(5), 5)
    finish_during_send(harness, admin, run, sender, session_id)
    session_id = sender.wait_for_reply(format_reopen(sender, run, session_id)).session_id
    sender.report_frames(session_id, is_final=True, is_idle=True)
    harness.restart_coordinator()
    admin.finish_run(run)
    assert admin.get_status(run).excluded_frame_count == 0
    sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
    harness.wait_until(lambda: admin.get_status(run).excluded_frame_count == 15)


def test_given_frame_count_becomes_uncertain_if_a_paused_sender_returns_with_higher_frames(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    admin.finish_run(run, 10)
    assert not admin.get_status(run).is_frame_count_uncertain
    harness.restart_coordinator()
    assert sender.wait_for_reply(format_reopen(sender, run, session_id, frame_extent=25)).frame_count == 10
    assert admin.get_status(run).is_frame_count_uncertain
    admin.finish_run(run, 10)
    sender.call(control.CloseSender(run.frame_set_id, session_id, "next", 25))
    assert not admin.get_status(run).is_frame_count_uncertain


def test_count_is_uncertain_if_a_sender_that_the_finish_did_not_ask_has_higher_frames(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    harness.advance_time(15)
    with pytest.raises(SessionSealedError):
        sender.report_frames(session_id, frame_extent=10)
    admin.finish_run(run, 10)
    sender.wait_for_reply(format_reopen(sender, run, session_id, frame_extent=25))
    assert admin.get_status(run).is_frame_count_uncertain


@pytest.mark.parametrize("cause", ["takeover", "pause", "exit"])
@pytest.mark.parametrize("number", [5, 10])
def test_replaced_sender_that_returns_with_higher_frames_makes_the_count_uncertain(harness, admin, run, cause, number):
    sender, session_id = start_sender(harness, run, [0, 9], 10)
    if cause != "pause":
        lose_sender_connection(harness, sender, cause)
    harness.advance_time(25)
    successor, successor_id = start_sender(harness, run, [number], number + 1)
    successor.report_frames(successor_id, is_final=True)
    admin.finish_run(run)
    assert not admin.get_status(run).is_frame_count_uncertain
    sender.wait_for_reply(format_reopen(sender, run, session_id, frame_extent=25))
    assert admin.get_status(run).is_frame_count_uncertain


def lose_sender_connection(harness, sender, cause):
    if cause == "takeover":
        harness.restart_coordinator()
    elif cause == "TCP timeout":
        sender.node.core.close_connection(sender.connection_id)
    elif cause == "relay closed":
        sender.node.core.close_connection(sender.connection_id)
        sender.call(control.Hello(sender.client_id, is_relayed=True))
        sender.disconnect()
    elif cause == "takeover after sealing":
        harness.advance_time(15)
        harness.restart_coordinator()
    else:
        sender.disconnect()


@pytest.mark.parametrize("cause", ["takeover", "TCP timeout", "relay closed", "takeover after sealing", "exit"])
@pytest.mark.parametrize("expected_frame_count", [None, 15])
def test_run_of_a_lost_sender_is_complete_only_with_a_declared_count(harness, admin, cause, expected_frame_count):
    run = admin.create_run(expected_frame_count=expected_frame_count)
    sender, _ = start_sender(harness, run, range(15), 15)
    lose_sender_connection(harness, sender, cause)
    harness.advance_time(25)
    harness.restart_coordinator()
    admin.finish_run(run)
    admin.complete_wedges()
    status = admin.get_status(run)
    assert (status.is_drained, status.completed_wedge_count) == (True, 2)
    assert status.is_complete == (expected_frame_count is not None)
    admin.finish_run(run, 15)
    assert admin.get_status(run).is_complete


def test_count_is_uncertain_if_the_sender_is_paused_before_its_first_report(harness, admin, run):
    harness.create_client().open_session(run)
    admin.finish_run(run)
    assert admin.get_status(run).is_frame_count_uncertain


def test_run_is_not_complete_while_a_sender_is_cut_off_by_connection_resets(harness, admin, run):
    sender, _ = start_sender(harness, run, range(10), 10)
    sender.disconnect()  # A firewall has reset each connection of a sender that is still running.
    admin.finish_run(run)
    admin.complete_wedges()
    assert not admin.get_status(run).is_complete


def test_count_stays_declared_if_the_sender_that_stated_it_has_higher_frames_later(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(10), 10)
    finish_during_send(harness, admin, run, sender, session_id)
    harness.restart_coordinator()
    assert sender.wait_for_reply(format_reopen(sender, run, session_id, frame_extent=25)).frame_count == 10
    assert not admin.get_status(run).is_frame_count_uncertain


def test_reported_gaps_concern_only_the_partition_of_their_sender(harness, admin):
    run = admin.create_run(on_gap="exclude")
    sender, session_id = start_sender(harness, run, [], 0, Partition(0, 2))
    sender.report_frames(session_id, failures=create_failures(range(4)), is_final=True)
    assert [(gap.first_frame, gap.last_frame) for gap in admin.get_status(run).excluded_frames] == [(0, 0), (2, 2)]


def test_run_whose_sender_has_buffered_frames_is_not_deleted_without_force(harness, admin):
    run = admin.create_run(processor=None)
    sender, session_id = start_sender(harness, run, [], 5)
    finish_during_send(harness, admin, run, sender, session_id)
    contents = control.RunContents(BitMap().serialize(), BitMap().serialize(), [])
    with pytest.raises(PreconditionError, match="open sender"):
        admin.wait_for_reply(control.DeleteRun(run.run_id, False, contents))


def test_request_of_an_idle_sender_is_never_parked(harness, admin, run):
    sender, session_id = start_sender(harness, run, range(5), 5)
    with pytest.raises(UnavailableError, match="cannot open a sender session yet"):
        sender.call(format_reopen(sender, run, session_id, is_idle=True))


def test_finish_takes_effect_after_a_sealed_partition_has_closed(harness, admin, run):
    senders = [start_sender(harness, run, [index], index + 1, Partition(index, 2)) for index in range(2)]
    harness.advance_time(15)
    for sender, session_id in senders:
        sender.call(control.CloseSender(run.frame_set_id, session_id, "next"))
    harness.restart_coordinator()
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 2


# Completeness and health


def complete_run(admin, run):
    admin.save_frames(run, range(10), holders=(1, 2))
    admin.finish_run(run)
    admin.complete_wedges()
    assert admin.get_status(run).is_complete


def test_run_with_lost_frames_is_not_complete(harness, admin, run):
    complete_run(admin, run)
    for receiver in harness.receivers[1:]:
        receiver.stop()
    harness.wait_until(lambda: admin.get_status(run).lost_frame_count)
    status = admin.get_status(run)
    assert (status.lost_result_count, status.is_drained, status.is_complete, get_exit_status(status)) == (
        0,
        True,
        False,
        3,
    )


def test_run_is_not_complete_until_a_new_coordinator_has_counted_its_copies(harness, admin, run):
    complete_run(admin, run)
    for receiver in harness.receivers:
        receiver.stop()
    harness.restart_coordinator()
    cluster = admin.get_cluster_status()
    assert (cluster.runs[0].is_complete, cluster.runs[0].findings[0].title) == (False, "Recovering")
    for _ in range(100):
        assert not any(status.is_complete for status in admin.get_cluster_status().runs)
        harness.advance_time(0.1)
    assert admin.get_status(run).lost_result_count == 1


def test_status_of_an_intact_run_is_complete_directly_after_a_takeover(harness, admin, run):
    complete_run(admin, run)
    harness.restart_coordinator()
    assert admin.get_status(run).is_complete


def test_crashed_sender_needs_a_person(harness, admin, run):
    start_sender(harness, run, range(5), 5)[0].disconnect()
    harness.advance_time(10)
    assert "`wedgeline run finish run`" in admin.get_cluster_status().problems[0]


def test_remedy_of_a_reprocessed_run_finishes_its_original(harness, admin, run):
    start_sender(harness, run, range(5), 5)[0].disconnect()
    second = admin.create_run("second", source=run)
    harness.advance_time(10)
    assert "`wedgeline run finish run`" in " ".join(list_problems(admin.get_status(second)))
