"""A discarded frame that is sent again exists from its acknowledgment on, which precedes its report."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import commit_hits
from tests.unit.registry.test_retention import overfill_receivers, release_frames
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import Series, decode_bitmap


@pytest.mark.parametrize("is_sender_paused", [False, True])
@pytest.mark.parametrize("operation", ["read", "reprocess"])
def test_unreported_repeat_does_not_count_as_discarded(harness, admin, run, operation, is_sender_paused):
    admin.save_frames(run, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [3])
    request = control.GetFrameTable(run.run_id, 0, 10)
    if operation == "reprocess":
        run_id = admin.call(control.ReserveRun("second", 0)).run_id
        request = control.CreateRun(run_id, "second", "processor", 10, b"{}", {}, None, run.run_id)
    outcome = admin.send(request)
    if not is_sender_paused:
        sender.confirm_reports(session_id, numbers=[3])
    harness.wait_until(lambda: outcome.reply is not None, 30)
    if operation == "reprocess":
        frames = get_gap_frames(admin.get_status(outcome.get_reply()).excluded_frames)
    else:
        frames = decode_bitmap(outcome.get_reply().archived.discarded_frames)
    assert list(frames) == [0, 1, 2, 4, 5, 6, 8, 9]


def send_request(admin, run, operation):
    if operation == "read":
        return admin.send(control.GetFrameTable(run.run_id, 0, 10))
    run_id = admin.call(control.ReserveRun("second", 0)).run_id
    return admin.send(control.CreateRun(run_id, "second", "processor", 10, b"{}", {}, None, run.run_id))


def wait_for_omitted_frames(harness, admin, outcome):
    harness.wait_until(lambda: outcome.reply is not None, 30)
    if isinstance(reply := outcome.get_reply(), control.FrameTable):
        return list(decode_bitmap(reply.archived.discarded_frames)) if reply.archived else []
    return list(get_gap_frames(admin.get_status(reply).excluded_frames))


@pytest.mark.parametrize("restart_interval", [0, 20])
@pytest.mark.parametrize("sender_action", ["close", "exit"])
def test_restarted_holders_keep_a_repeat_that_preceded_its_drop(harness, admin, run, sender_action, restart_interval):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    sender.report_frames(session_id, range(10))
    commit_hits(admin, [7])
    overfill_receivers(harness)
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    archiver.client.call(archiver.write_files(archiver.claim_wedge()))
    harness.store_frames(run, session_id, [3])
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.receivers[1].accepts_repair = False
    harness.receivers[0].start()
    harness.advance_time(1)
    if sender_action == "close":
        sender.report_frames(session_id, [3], is_final=True)
    sender.disconnect()
    harness.advance_time(restart_interval)
    harness.receivers[1].start()
    assert 3 not in wait_for_omitted_frames(harness, admin, send_request(admin, run, "read"))
    assert harness.list_holders(Series(run.frame_set_id, session_id), 3)[:2] == [0, 1]


@pytest.mark.parametrize("operation", ["read", "reprocess"])
@pytest.mark.parametrize("sender_action", ["close", "exit"])
@pytest.mark.parametrize("running_count", [0, 1])
def test_repeat_on_absent_receivers_does_not_count_as_discarded(
    harness, admin, run, operation, sender_action, running_count
):
    admin.save_frames(run, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [3])
    absent_receivers = harness.receivers[running_count:2]
    harness.receivers[2].accepts_repair = False
    for receiver in absent_receivers:
        receiver.stop()
    if sender_action == "close":
        sender.report_frames(session_id, [3], is_final=True)
    sender.disconnect()
    outcome = send_request(admin, run, operation)
    harness.advance_time(25)
    for receiver in absent_receivers:
        receiver.start()
    if (sender_action, running_count) == ("exit", 0):
        with pytest.raises(UnavailableError, match=r"may have sent discarded frames .* receiver-0, receiver-1"):
            outcome.get_reply()
        harness.wait_until(lambda: all(receiver.client.node for receiver in absent_receivers))
        outcome = send_request(admin, run, operation)
    assert wait_for_omitted_frames(harness, admin, outcome) == [0, 1, 2, 4, 5, 6, 8, 9]


def test_reprocess_does_not_inherit_the_exclusion_of_an_unreported_frame(harness, admin, run):
    admin.save_frames(run, range(7))
    admin.finish_run(run, 10)
    admin.wait_for_reply(control.ExcludeFrames(run.run_id, frames=None, reason="detector fault"))
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [8])
    outcome = send_request(admin, run, "reprocess")
    sender.confirm_reports(session_id, numbers=[8])
    assert wait_for_omitted_frames(harness, admin, outcome) == [7, 9]


@pytest.mark.parametrize("is_wiped", [True, False], ids=["replaced", "rolled back"])
def test_empty_disk_does_not_prove_that_another_copy_is_stale(harness, admin, run, is_wiped):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    sender.report_frames(session_id, range(10))
    commit_hits(admin, [7])
    overfill_receivers(harness)
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    archiver.client.call(archiver.write_files(archiver.claim_wedge()))
    harness.store_frames(run, session_id, [3])
    for receiver in harness.receivers[:2]:
        receiver.stop()
    sender.disconnect()
    harness.receivers[0].rows.clear()
    harness.receivers[0].start(is_wiped=is_wiped)
    harness.advance_time(20)
    harness.receivers[1].start()
    harness.advance_time(5)
    assert 1 in harness.list_holders(Series(run.frame_set_id, session_id), 3)


@pytest.mark.parametrize("sender_action", ["close", "exit"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_two_absent_domains_block_reads_only_until_a_repeat_is_restored(
    harness, admin, run, sender_action, is_restored
):
    admin.save_frames(run, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [3])
    harness.receivers[2].accepts_repair = False
    harness.receivers[1].stop()
    if sender_action == "close":
        sender.report_frames(session_id, [3], is_final=True)
    sender.disconnect()
    harness.advance_time(25)
    if is_restored:
        harness.receivers[1].start()
        harness.advance_time(10)
        harness.receivers[1].stop()
    harness.receivers[0].stop()
    outcome = send_request(admin, run, "read")
    harness.advance_time(5)
    assert (outcome.reply is not None) == is_restored
    for receiver in harness.receivers[:2]:
        receiver.start()
    assert wait_for_omitted_frames(harness, admin, outcome) == [0, 1, 2, 4, 5, 6, 8, 9]


@pytest.mark.timeout(60)
@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("fails_after_release", [False, True])
def test_stale_copies_of_a_sealed_session_block_no_read(harness, admin, run, has_takeover, fails_after_release):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    sender.report_frames(session_id, range(10))
    sender.disconnect()
    harness.advance_time(30)
    commit_hits(admin, [7])
    harness.receivers[2].accepts_repair = False
    if fails_after_release:
        harness.receivers[0]._drop_rows = lambda *_: harness.receivers[0].stop()
    else:
        harness.receivers[0].stop()
    release_frames(harness, keeps_only_hits=True)
    assert not harness.receivers[0].is_running
    for receiver in harness.receivers[1:]:
        receiver.stop()
    if has_takeover:
        harness.restart_coordinator()
    harness.advance_time(10)
    harness.receivers[0].start()
    harness.advance_time(10)
    outcome = send_request(admin, run, "read")
    harness.advance_time(5)
    assert outcome.reply is not None
    assert wait_for_omitted_frames(harness, admin, outcome) == [0, 1, 2, 3, 4, 5, 6, 8, 9]


@pytest.mark.parametrize("operation", ["read", "reprocess"])
@pytest.mark.parametrize("is_before_mount", [False, True])
def test_repeat_on_unmounted_disks_does_not_count_as_discarded(harness, admin, run, operation, is_before_mount):
    admin.save_frames(run, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, [3])
    disks = [(receiver, receiver.rows, receiver.disk_id, receiver.mount_point) for receiver in harness.receivers[:2]]
    for receiver, *_ in disks:
        receiver.stop()
    admin.report_frames(session_id, [3], is_final=True)
    for receiver, *_ in disks:
        receiver.mount_point = "/"
        receiver.start(is_wiped=True)
    harness.advance_time(10)
    outcome = send_request(admin, run, operation) if is_before_mount else None
    harness.advance_time(2)
    for receiver, *disk in disks:
        receiver.stop()
        receiver.rows, receiver.disk_id, receiver.mount_point = disk
        receiver.start()
    harness.advance_time(5)
    assert 3 not in wait_for_omitted_frames(harness, admin, outcome or send_request(admin, run, operation))
