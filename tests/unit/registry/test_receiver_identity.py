"""New disks in place of known ones, and receivers that share a machine."""

import pytest

from tests.unit.registry.harness import Harness
from wedgeline.protocol import control


def list_refusals(harness):
    harness.advance_time(1)
    return [receiver.directive.disk_refusal for receiver in harness.receivers]


def list_domains(harness):
    harness.advance_time(1)
    return [info.failure_domain for info in harness.receivers[0].directive.membership.receivers]


def test_one_new_disk_on_the_same_mount_point_is_a_replacement(harness):
    harness.receivers[0].start(is_wiped=True)
    assert list_refusals(harness) == [None] * 3


@pytest.mark.parametrize("has_takeover", [False, True])
def test_new_disk_on_another_file_system_waits_for_the_old_one(harness, has_takeover):
    receiver, disk_id = harness.receivers[0], harness.receivers[0].disk_id
    receiver.mount_point = "/"
    receiver.start(is_wiped=True)
    assert "on the file system /:" in list_refusals(harness)[0]
    if has_takeover:
        harness.restart_coordinator()
    receiver.start()
    assert "accept-disks receiver-0" in list_refusals(harness)[0]
    receiver.disk_id, receiver.mount_point = disk_id, "/nvme0"
    receiver.start()
    assert list_refusals(harness) == [None] * 3


def test_mount_over_a_known_disk_is_named(harness):
    harness.receivers[0].mount_point = "/nvme0/data"
    harness.receivers[0].start(is_wiped=True)
    assert "on the mount /nvme0/data, which may hide the old files on /nvme0:" in list_refusals(harness)[0]


def test_new_disk_waits_until_the_other_domains_are_up(harness):
    harness.receivers[1].stop()
    harness.receivers[0].start(is_wiped=True)
    assert "while receiver-1 is down" in list_refusals(harness)[0]
    harness.receivers[1].start()
    assert list_refusals(harness) == [None] * 3


def test_two_new_disks_need_the_operator_whose_word_is_durable(harness, admin):
    for receiver in harness.receivers[:2]:
        receiver.stop()
    for receiver in harness.receivers[:2]:
        receiver.mount_point = "/"
        receiver.start(is_wiped=True)
    assert list(map(bool, list_refusals(harness))) == [True, True, False]
    assert admin.send(control.AcceptDisks("receiver-0")).reply == control.Done()
    harness.restart_coordinator()
    assert list(map(bool, list_refusals(harness))) == [False, True, False]


@pytest.mark.parametrize(
    ("configured", "expected"), [([], ["a", "a", "c"]), ([1], ["b", "b", "c"]), ([0, 1], ["a", "b", "c"])]
)
def test_receivers_under_one_kernel_share_a_domain_unless_each_names_its_own(configured, expected):
    harness = Harness()
    for index, (receiver, boot_id) in enumerate(zip(harness.receivers, "xxy", strict=True)):
        receiver.boot_id, receiver.has_configured_domain = boot_id, index in configured
    assert list_domains(harness) == expected
    harness.receivers[0].stop()
    harness.restart_coordinator()
    harness.advance_time(1)
    assert [info.failure_domain for info in harness.receivers[1].directive.membership.receivers] == expected


def test_run_summary_names_accept_disks_while_receivers_await_it(harness, admin):
    run = admin.create_run()
    admin.open_session(run)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    for receiver in harness.receivers[:2]:
        receiver.mount_point = "/"
        receiver.start(is_wiped=True)
    harness.advance_time(10)
    summary = admin.get_status(run).summary
    assert "receiver-0, receiver-1" in summary and "`wedgeline receiver accept-disks NAME`" in summary
    assert "add a receiver" not in summary


@pytest.mark.parametrize(
    ("accepted_mount_point", "is_old_disk"), [("/nvme1", False), ("/", False), ("/nvme0/data", True), ("/", True)]
)
def test_accepting_one_disk_lifts_no_later_refusal(harness, admin, accepted_mount_point, is_old_disk):
    receiver, old_disk_id = harness.receivers[0], harness.receivers[0].disk_id
    receiver.mount_point = accepted_mount_point
    receiver.start(is_wiped=True)
    assert list_refusals(harness)[0]
    admin.call(control.AcceptDisks("receiver-0"))
    assert list_refusals(harness) == [None] * 3
    if is_old_disk:
        receiver.disk_id, receiver.mount_point = old_disk_id, "/nvme0"
    else:
        receiver.other_disks = {"empty": "/"}
    receiver.start()
    assert list_refusals(harness)[0]


@pytest.mark.parametrize("is_accepted", [False, True])
def test_disk_that_is_mounted_over_its_accepted_copy_is_refused(harness, admin, is_accepted):
    def restart_on_mount_point(mount_point):
        harness.receivers[0].mount_point = mount_point
        harness.receivers[0].start()

    restart_on_mount_point("/")
    assert list_refusals(harness)[0]
    admin.call(control.AcceptDisks("receiver-0"))
    assert list_refusals(harness) == [None] * 3
    restart_on_mount_point("/nvme0")
    assert "may hide the old files on /" in str(list_refusals(harness)[0])
    harness.restart_coordinator()
    assert list_refusals(harness)[0]
    if is_accepted:
        admin.call(control.AcceptDisks("receiver-0"))
    else:
        restart_on_mount_point("/")
    assert list_refusals(harness) == [None] * 3
