import pytest

from tests.unit.registry.harness import Harness, create_rows
from wedgeline.errors import SessionSealedError
from wedgeline.protocol import control
from wedgeline.protocol.records import Series, decode_bitmap, unpack_rows


@pytest.fixture
def sender(harness):
    return harness.create_client("sender")


def start_finish(harness, admin, run, sender):
    """Request a finish, and send the reports for which it waits before it seals."""
    finish = admin.send(control.FinishRun(run.run_id, None))
    for session_id in harness.active_node.core.machine.sessions.list_open_session_ids():
        sender.confirm_reports(session_id)
    return finish


def get_saved_rows(admin, run):
    return unpack_rows(admin.call(control.GetFrameTable(run.run_id, 0, 1000, awaits_reports=False)).table)


def test_sender_dies_between_acknowledgment_and_report(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    sender.report_frames(session_id, range(4))
    sender.disconnect()
    assert admin.claim_wedge(wait_seconds=2).wedge_index == 0
    assert get_saved_rows(admin, run) == create_rows(range(10))
    assert session_id not in harness.receivers[0].directive.open_session_ids
    harness.restart_coordinator()


def test_paused_sender_is_sealed_and_resumes_in_a_new_session(harness, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(3))
    harness.advance_time(10.1)
    with pytest.raises(SessionSealedError):
        sender.report_frames(session_id, range(3))
    opened = sender.wait_for_reply(sender.format_open(run, previous_session_id=session_id))
    assert list(decode_bitmap(opened.saved_frames)) == [0, 1, 2]


def test_frame_acknowledged_just_before_a_receiver_learns_of_the_seal(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.advance_time(1)
    finish = start_finish(harness, admin, run, sender)
    harness.wait_until(lambda: session_id not in harness.receivers[0].directive.open_session_ids)
    harness.store_frames(run, session_id, [0])  # Durable after the inventories that fetched those directives.
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1


def test_directive_in_the_batch_of_the_seal_is_no_answer(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.advance_time(1)
    finish = start_finish(harness, admin, run, sender)
    for receiver in harness.receivers:
        receiver.applied_position = harness.active_node.core.head.position
        receiver.sync()
    harness.advance_time(0.05)
    assert finish.reply is None
    harness.store_frames(run, session_id, [0])
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1


def test_frame_is_adopted_only_after_it_has_two_copies(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [0], holders=(0, 1))
    harness.receivers[1].stop()
    harness.receivers[2].accepts_repair = False
    finish = start_finish(harness, admin, run, sender)
    harness.advance_time(15)
    assert (finish.reply, admin.get_status(run).saved_frame_count) == (None, 0)
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1
    assert harness.list_holders(Series(run.frame_set_id, session_id), 0) == [0, 1, 2]


def test_full_disks_do_not_block_sealing_for_a_frame_that_had_no_acknowledgment(harness, admin, run, sender):
    harness.store_frames(run, sender.open_session(run), [0], holders=(0,))
    for receiver in harness.receivers:
        receiver.free_bytes = 0
    admin.finish_run(run, 1)
    assert admin.get_status(run).saved_frame_count == 0


def test_sealing_waits_while_two_failure_domains_are_missing(harness, admin, run, sender):
    harness.store_frames(run, sender.open_session(run), [0], holders=(0, 1))
    for receiver in harness.receivers[:2]:
        receiver.stop()
    finish = start_finish(harness, admin, run, sender)
    harness.advance_time(20)
    assert finish.reply is None
    assert any("may be on receiver-0, receiver-1" in problem for problem in admin.get_cluster_status().problems)
    harness.receivers[0].is_running = True  # The same process, after a partition.
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1


def test_two_missing_receivers_in_one_failure_domain_do_not_block_sealing():
    harness = Harness(domains="aabc")
    admin = harness.create_client()
    run = admin.create_run()
    harness.store_frames(run, admin.open_session(run), [0], holders=(0, 2))
    for receiver in harness.receivers[:2]:
        receiver.stop()
    admin.finish_run(run)
    assert admin.get_status(run).saved_frame_count == 1


@pytest.mark.parametrize("loss", ["wiped", "rolled back", "declared dead"])
def test_acknowledged_frame_hides_on_the_missing_receiver_after_a_disk_loss(harness, admin, run, sender, loss):
    harness.store_frames(run, sender.open_session(run), [0], holders=(0, 1))
    harness.advance_time(0.5)
    harness.receivers[0].stop()
    harness.receivers[1].stop()
    if loss == "declared dead":
        admin.call(control.DrainReceiver("receiver-1", is_dead=True))
    else:
        harness.receivers[1].rows = {}
        harness.receivers[1].start(is_wiped=loss == "wiped")
    harness.advance_time(0.5)
    harness.restart_coordinator()
    finish = start_finish(harness, admin, run, sender)
    harness.advance_time(20)
    assert finish.reply is None
    harness.receivers[0].start()
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1


@pytest.mark.parametrize("loss", ["rolled back", "corrupt"])
def test_copy_is_lost_before_any_inventory_of_this_epoch_lists_it(harness, admin, run, sender, loss):
    harness.store_frames(run, sender.open_session(run), [0], holders=(0, 1))
    harness.receivers[0].stop()
    harness.receivers[1].rows = {}
    if loss == "rolled back":
        harness.receivers[1].start()
    else:
        harness.receivers[1].corrupt_record_count = 1
        harness.restart_coordinator()
    finish = start_finish(harness, admin, run, sender)
    harness.advance_time(20)
    assert finish.reply is None
    harness.receivers[0].start()
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1


def test_inventory_from_before_a_disk_loss_does_not_end_sealing(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [0], holders=(0, 1))
    harness.receivers[0].stop()
    harness.receivers[2].accepts_repair = False
    finish = start_finish(harness, admin, run, sender)
    harness.advance_time(1)  # Receivers 1 and 2 have answered.
    harness.receivers[2].is_running = False  # A power loss closes no connection.
    harness.store_frames(run, session_id, [0], holders=(2,))  # Repaired, but not listed.
    harness.receivers[1].rows = {}
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.advance_time(20)
    assert finish.reply is None
    harness.receivers[2].start()
    harness.wait_until(lambda: finish.reply is not None)
    assert admin.get_status(run).saved_frame_count == 1


def test_receiver_declared_dead_ends_the_wait_after_a_power_loss_everywhere(harness, admin, run, sender):
    harness.store_frames(run, sender.open_session(run), [0], holders=(0, 1))
    harness.receivers[0].stop()
    for receiver in harness.receivers[1:]:
        receiver.start()
    finish = start_finish(harness, admin, run, sender)
    harness.advance_time(20)
    assert (finish.reply, admin.get_status(run).saved_frame_count) == (None, 1)
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.wait_until(lambda: finish.reply is not None)


def test_disk_loss_long_before_the_last_report_does_not_block_sealing(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.receivers[1].start(is_wiped=True)
    for _ in range(15):
        harness.advance_time(1)
        sender.report_frames(session_id)
    harness.receivers[0].stop()
    sender.disconnect()
    assert admin.finish_run(run) == control.Done()


def test_missing_receiver_returns_while_a_new_session_holds_the_partition(harness, admin, run, sender):
    old_id = sender.open_session(run)
    harness.receivers[2].stop()
    harness.store_frames(run, old_id, [0, 1], holders=(2,))
    new_id = sender.wait_for_reply(sender.format_open(run, previous_session_id=old_id)).session_id
    harness.receivers[2].start()
    harness.advance_time(3)
    assert get_saved_rows(admin, run) == []
    harness.store_frames(run, new_id, [0], salt=1)
    sender.report_frames(new_id, [0], salt=1, is_final=True)
    harness.advance_time(3)
    assert get_saved_rows(admin, run) == create_rows([0], salt=1) + create_rows([1])


def test_missing_receiver_returns_with_frames_past_the_frame_count(harness, admin, run, sender):
    harness.receivers[2].stop()
    harness.store_frames(run, sender.open_session(run), [1, 2, 3], holders=(2,))
    admin.finish_run(run, 2)
    harness.restart_coordinator()
    harness.receivers[2].start()
    harness.advance_time(3)
    assert get_saved_rows(admin, run) == create_rows([1])


def test_unreported_frames_of_a_session_with_a_final_report_are_not_adopted(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [0, 1])
    sender.report_frames(session_id, [0], is_final=True)
    harness.advance_time(3)
    assert get_saved_rows(admin, run) == create_rows([0])


def test_no_session_opens_during_a_finish(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(3))
    finish = start_finish(harness, admin, run, sender)
    opened = sender.wait_for_reply(sender.format_open(run, previous_session_id=session_id))
    assert (finish.reply, opened.frame_count) == (control.Done(), 3)


def test_takeover_during_sealing(harness, admin, run, sender):
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(3))
    start_finish(harness, admin, run, sender)
    harness.restart_coordinator()
    with pytest.raises(SessionSealedError):
        sender.report_frames(session_id)
    sender.disconnect()
    admin.finish_run(run)
    assert admin.get_status(run).frame_count == 3


def test_repeated_takeovers_do_not_block_the_successor_of_a_dead_sender(harness, admin, run, sender):
    harness.store_frames(run, sender.open_session(run), range(3))
    harness.restart_coordinator()  # The sender never connects to this coordinator, so it sees no disconnect.
    harness.advance_time(5)
    assert admin.get_status(run).sender_count == 1
    harness.restart_coordinator()
    admin.wait_for_reply(admin.format_open(run), timeout=5)
    assert get_saved_rows(admin, run) == create_rows(range(3))
