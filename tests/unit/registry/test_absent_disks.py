"""A receiver that is up without one of its known disks has not shown all that it holds."""

import contextlib

import msgspec
import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import (
    complete_all_jobs,
)
from tests.unit.registry.test_retention import delete_run
from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.registry.schema import MembershipRecord


@contextlib.contextmanager
def unmount_disks(harness, receiver_count=2):
    receivers = harness.receivers[:receiver_count]
    disks = [(receiver.rows, receiver.disk_id, receiver.mount_point) for receiver in receivers]
    for receiver in receivers:
        receiver.stop()
        receiver.mount_point = "/"
        receiver.start(is_wiped=True)
    harness.advance_time(1)
    yield
    for receiver, disk in zip(receivers, disks, strict=True):
        receiver.stop()
        receiver.rows, receiver.disk_id, receiver.mount_point = disk
        receiver.start()
    harness.advance_time(5)


def store_unreported_frames(harness, run, holders=(0, 1)):
    sender = harness.create_client()
    harness.store_frames(run, sender.open_session(run), range(10), holders)
    return sender


def request_finish(harness, run, **fields):
    finish = harness.create_client().send(control.FinishRun(run.run_id, None, **fields))
    harness.advance_time(70)
    return finish


def format_findings(admin, run):
    return " ".join(finding.detail for finding in admin.get_status(run).findings)


def disable_repair(harness):
    for receiver in harness.receivers:
        receiver.accepts_repair = False


def restart_with_disks(harness, other_disks, index=0):
    harness.receivers[index].other_disks = other_disks
    harness.receivers[index].start()
    harness.advance_time(2)


def add_and_remove_disk(harness, index=0):
    restart_with_disks(harness, {"second": "/nvme1"}, index)
    restart_with_disks(harness, {}, index)


def is_loss_final(admin, run):
    return admin.call(control.GetLostRecords(run.run_id)).is_final


def test_finish_and_deletion_wait_for_two_unmounted_disks(harness, admin, run):
    sender = store_unreported_frames(harness, run)
    with unmount_disks(harness):
        sender.disconnect()
        harness.restart_coordinator()
        finish = request_finish(harness, run)
        assert finish.reply is None
        details = format_findings(admin, run)
        assert "may be on receiver-0, receiver-1" in details and "accept-disks NAME` if a disk is gone" in details
        with pytest.raises(PreconditionError):
            admin.wait_for_reply(control.DeleteRun(run.run_id, False))
    harness.wait_until(lambda: finish.reply)
    status = admin.get_status(run)
    assert (status.frame_count, status.saved_frame_count) == (10, 10)


def test_finish_waits_for_one_unmounted_disk_if_the_other_copy_is_lost(harness, admin, run):
    sender = store_unreported_frames(harness, run)
    harness.receivers[1].start(is_wiped=True)
    with unmount_disks(harness, 1):
        admin.call(control.AcceptDisks("receiver-1"))
        sender.disconnect()
        finish = request_finish(harness, run)
        assert finish.reply is None
    harness.wait_until(lambda: finish.reply)
    assert admin.get_status(run).frame_count == 10


@pytest.mark.parametrize("remedy", ["accept-disks", "retire", "force"])
def test_each_remedy_ends_the_wait_for_unmounted_disks(harness, admin, run, remedy):
    sender = store_unreported_frames(harness, run)
    with unmount_disks(harness):
        sender.disconnect()
        assert request_finish(harness, run).reply is None
        for name in ("receiver-0", "receiver-1") if remedy != "force" else ():
            admin.call(control.DrainReceiver(name, True) if remedy == "retire" else control.AcceptDisks(name))
        assert request_finish(harness, run, force=remedy == "force").reply == control.Done()
        assert admin.get_status(run).is_frame_count_uncertain


def test_one_absent_disk_delays_no_finish(harness, admin, run):
    sender = store_unreported_frames(harness, run)
    with unmount_disks(harness, 1):
        sender.disconnect()
        assert request_finish(harness, run).reply == control.Done()
        assert admin.get_status(run).saved_frame_count == 10


def test_disk_that_left_before_a_session_delays_no_finish_and_no_deletion(harness, admin, run):
    with unmount_disks(harness, 1):
        sender = store_unreported_frames(harness, run, holders=())
        harness.receivers[1].start()
        harness.advance_time(1)
        sender.disconnect()
        assert request_finish(harness, run).reply == control.Done()
        assert admin.wait_for_reply(control.DeleteRun(run.run_id, False)) == control.Done()


def test_result_on_unmounted_disks_is_not_finally_lost(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.complete_wedges()
    with unmount_disks(harness):
        harness.advance_time(30)
        assert admin.get_status(run).lost_result_count == 1
        assert "with every disk mounted" in format_findings(admin, run)
        assert not is_loss_final(admin, run)
        for name in ("receiver-0", "receiver-1"):
            admin.call(control.AcceptDisks(name))
        assert is_loss_final(admin, run)


def test_replacement_of_one_disk_does_not_give_up_another(harness, admin, run):
    admin.save_frames(run, range(10))
    disable_repair(harness)
    harness.active_node.core.machine.state.locations.receivers["receiver-0"].known_disks["second"] = "/nvme1"
    harness.receivers[0].start(is_wiped=True)
    harness.advance_time(1)
    assert harness.receivers[0].directive.disk_refusal is None
    assert not is_loss_final(admin, run)
    admin.call(control.AcceptDisks("receiver-0"))
    assert is_loss_final(admin, run)


@pytest.mark.parametrize("disk_count", [1, 2])
def test_disks_removed_earlier_delay_no_finish_or_deletion_after_a_power_failure(harness, admin, disk_count):
    run = admin.create_run(processor=None)
    for index in range(disk_count):
        add_and_remove_disk(harness, index)
    store_unreported_frames(harness, run).disconnect()
    for receiver in harness.receivers:
        receiver.start()
    harness.restart_coordinator()
    assert request_finish(harness, run).reply == control.Done()
    assert admin.get_status(run).saved_frame_count == 10
    complete_all_jobs(harness, ModelArchiver(harness, may_release=False))
    delete_run(admin, run)
    assert not harness.active_node.core.machine.state.runs


@pytest.mark.parametrize("is_repaired", [False, True])
def test_empty_mount_point_of_an_abandoned_disk_is_refused(harness, admin, run, is_repaired):
    receiver = harness.receivers[0]
    restart_with_disks(harness, {"second": "/nvme1"})
    admin.save_frames(run, range(10))
    if not is_repaired:
        disable_repair(harness)
    receiver.rows = {}
    restart_with_disks(harness, {})
    harness.advance_time(30)
    assert is_loss_final(admin, run) == is_repaired
    admin.call(control.AcceptDisks("receiver-0"))
    assert is_loss_final(admin, run)
    restart_with_disks(harness, {"empty": "/"})
    assert "new disk in place of a known one" in receiver.directive.disk_refusal
    admin.call(control.AcceptDisks("receiver-0"))
    harness.advance_time(1)
    assert receiver.directive.disk_refusal is None


@pytest.mark.parametrize(
    ("encoded", "expected"), [(b"\x94\x01\x90\x80\x00", {}), (b"\x95\x01\x90\x80\x00\x81\xa1r\x91\xa1d", {"r": ["d"]})]
)
def test_membership_record_opens_with_and_without_abandoned_disks(encoded, expected):
    assert msgspec.msgpack.decode(encoded, type=MembershipRecord).abandoned_disk_ids == expected


def restart_with_unreadable_segment(receiver):
    receiver.rows, receiver.unreadable_collection_ids = {}, [series.collection_id for series in receiver.rows]
    receiver.start()


@pytest.mark.parametrize(("receiver_count", "expected_reply"), [(1, control.Done()), (2, None)])
def test_unreadable_segments_delay_a_finish_only_in_two_domains(harness, admin, run, receiver_count, expected_reply):
    sender = store_unreported_frames(harness, run)
    harness.receivers[2].start()
    for receiver in harness.receivers[:receiver_count]:
        restart_with_unreadable_segment(receiver)
    sender.disconnect()
    assert request_finish(harness, run).reply == expected_reply
    assert ("read errors on receiver-0" in format_findings(admin, run)) == (expected_reply is None)
    assert request_finish(harness, run, force=True).reply == control.Done()


def test_drain_waits_while_an_unreadable_segment_may_hold_a_last_copy(harness, admin, run):
    admin.save_frames(run, range(10))
    restart_with_unreadable_segment(harness.receivers[0])
    harness.receivers[1].start(is_wiped=True)
    harness.advance_time(1)
    admin.wait_for_reply(control.DrainReceiver("receiver-0", False))
    harness.advance_time(30)
    status = admin.get_cluster_status().receivers[0]
    assert (status.state, status.remaining_record_count) == ("draining", 10)


def test_unreadable_segments_of_another_run_delay_no_finish(harness, admin, run):
    admin.save_frames(admin.create_run("other"), range(10))
    for receiver in harness.receivers:
        restart_with_unreadable_segment(receiver)
    store_unreported_frames(harness, run).disconnect()
    for receiver in harness.receivers:
        receiver.start()
    assert request_finish(harness, run).reply == control.Done()
    assert admin.get_status(run).saved_frame_count == 10


def test_copies_on_a_read_only_disk_do_not_abandon_that_disk(harness, admin, run):
    receivers = harness.receivers[:2]
    for index in range(2):
        restart_with_disks(harness, {"second": "/nvme1"}, index)
    admin.save_frames(run, range(10))
    for index, receiver in enumerate(receivers):
        receiver.lists_failed_disk = True
        restart_with_disks(harness, {}, index)
    harness.advance_time(30)
    disable_repair(harness)
    for receiver in receivers:
        receiver.rows, receiver.lists_failed_disk = {}, False
        receiver.start()
    harness.advance_time(30)
    assert not is_loss_final(admin, run)


def test_read_only_disk_does_not_block_the_abandonment_of_another_disk(harness, admin, run):
    restart_with_disks(harness, {"second": "/nvme1"})
    admin.save_frames(run, range(10))
    harness.receivers[0].lists_failed_disk = True
    restart_with_disks(harness, {})
    add_and_remove_disk(harness, 2)
    harness.advance_time(30)
    assert [receiver.directive.known_disks.abandoned_disk_ids for receiver in harness.receivers] == [[], [], ["second"]]


def test_outdated_copy_below_the_mount_point_does_not_stand_for_its_disk(harness, admin, run):
    admin.save_frames(run, range(10))
    disable_repair(harness)
    receiver = harness.receivers[0]
    receiver.rows, receiver.mount_point = {}, "/"
    receiver.start()
    for _ in range(2):
        harness.advance_time(30)
        assert "on the file system /:" in receiver.directive.disk_refusal
        assert not is_loss_final(harness.create_client(), run)
        harness.restart_coordinator()
    harness.advance_time(5)
    harness.create_client().call(control.AcceptDisks("receiver-0"))
    harness.advance_time(5)
    assert receiver.directive.disk_refusal is None
    assert is_loss_final(harness.create_client(), run)


def test_removed_directory_does_not_make_an_empty_mount_point_its_replacement(harness):
    restart_with_disks(harness, {"removed": "/"})
    restart_with_disks(harness, {})
    harness.advance_time(30)
    with unmount_disks(harness, 1):
        assert "on the file system /:" in harness.receivers[0].directive.disk_refusal
    assert harness.receivers[0].directive.disk_refusal is None


@pytest.mark.parametrize("has_takeover", [False, True])
def test_mount_over_an_outdated_copy_ends_the_refusal_and_the_abandonment(harness, admin, run, has_takeover):
    receiver = harness.receivers[0]

    def restart_on_mount_point(mount_point):
        receiver.rows, receiver.mount_point = {}, mount_point
        receiver.start()
        harness.advance_time(30)

    restart_on_mount_point("/")
    assert receiver.directive.known_disks.abandoned_disk_ids == [receiver.disk_id]
    receiver.stop()
    if has_takeover:
        harness.restart_coordinator()
    restart_on_mount_point("/nvme0")
    assert receiver.directive.disk_refusal is None
    harness.restart_coordinator()
    harness.advance_time(5)
    assert receiver.directive.known_disks.abandoned_disk_ids == []
    admin.save_frames(run, range(10))
    disable_repair(harness)
    restart_on_mount_point("/")
    assert not is_loss_final(admin, run)
