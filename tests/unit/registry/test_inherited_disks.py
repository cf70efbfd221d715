"""The disks and drains of receivers in a registry that a reset has started."""

import pytest

from tests.unit.registry.harness import ModelClient
from wedgeline.errors import RegistryResetError
from wedgeline.protocol import control
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import Health
from wedgeline.registry import election, schema


def reset_registry(harness, generation=1):
    """Start an empty registry. The receivers follow it, and keep only their lists of known disks."""
    harness.nodes.clear()
    head = election.create_reset_head(f"reset-{generation}", generation)
    harness.store.values = {schema.HEAD_KEY: schema.encode_stored(head)}
    harness.start_node("coordinator-0")
    for receiver in harness.receivers:
        receiver.client = ModelClient(harness, receiver.info.name)
        if receiver.is_running:
            receiver.start()
    harness.advance_time(1)
    return harness.create_client()


def list_refusals(harness):
    harness.advance_time(1)
    return [receiver.directive.disk_refusal is not None for receiver in harness.receivers]


def get_status(admin):
    return admin.call(control.GetClusterStatus()).status


def is_retired(harness, admin):
    harness.advance_time(5)
    return get_status(admin).receivers[0].state == ReceiverState.RETIRED


def test_client_of_the_earlier_registry_learns_only_the_new_identity(harness):
    admin = reset_registry(harness)
    run = admin.create_run()
    new_admin = reset_registry(harness, generation=2)
    assert new_admin.create_run(run.name).run_id == run.run_id
    admin.connect(harness.active_node)
    with pytest.raises(RegistryResetError, match="export cluster"):
        admin.call(control.SetPaused(run.run_id, True))
    assert admin.call(control.GetRegistryIdentity()) == control.RegistryIdentity(new_admin.registry_id, 2)


def test_receivers_on_their_known_disks_need_no_operator(harness):
    admin = reset_registry(harness)
    assert list_refusals(harness) == [False] * 3
    assert get_status(admin).health == Health.OK


@pytest.mark.parametrize("remedy", ["mount", "accept"])
@pytest.mark.parametrize("has_other_disk", [False, True])
def test_empty_directory_is_refused_until_its_disk_is_mounted_or_it_is_accepted(harness, has_other_disk, remedy):
    receiver = harness.receivers[0]
    receiver.other_disks = {"other": "/nvme1"} if has_other_disk else {}
    harness.advance_time(1)
    disk_id, known_disks = receiver.disk_id, receiver.known_disks
    receiver.start(is_wiped=True)
    if has_other_disk:
        receiver.known_disks = known_disks
    admin = reset_registry(harness)
    assert list_refusals(harness) == [True, False, False]
    assert "accept-disks receiver-0" in receiver.directive.disk_refusal
    harness.restart_coordinator()
    assert list_refusals(harness) == [True, False, False]
    if remedy == "mount":
        receiver.disk_id = disk_id
        receiver.known_disks = receiver.known_disks if has_other_disk else known_disks
        receiver.start()
    else:
        harness.create_client().call(control.AcceptDisks("receiver-0"))
    assert list_refusals(harness) == [False] * 3
    admin.connect(harness.active_node)
    assert not get_status(admin).receivers[0].has_unexamined_disk


@pytest.mark.parametrize("remedy", ["mount", "accept"])
def test_disk_that_is_absent_since_the_reset_is_critical_and_blocks_only_a_drain(harness, remedy):
    receiver = harness.receivers[0]
    receiver.other_disks = {"late": "/nvme1"}
    harness.advance_time(1)
    receiver.other_disks = {}
    admin = reset_registry(harness)
    assert list_refusals(harness) == [False] * 3
    assert not harness.active_node.core.machine.state.locations.list_absent_receivers()
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    assert not is_retired(harness, admin)
    assert get_status(admin).health == Health.CRITICAL
    assert "absent since the reset" in get_status(admin).problems[0]
    if remedy == "mount":
        receiver.other_disks = {"late": "/nvme1"}
        receiver.start()
    else:
        admin.call(control.AcceptDisks("receiver-0"))
    assert is_retired(harness, admin)
    assert get_status(admin).health == Health.OK


def test_earlier_records_are_critical_and_block_every_drain_until_they_are_purged(harness):
    harness.receivers[1].earlier_registry_bytes = {"first": 4096}
    admin = reset_registry(harness)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    assert not is_retired(harness, admin)
    assert get_status(admin).health == Health.CRITICAL
    assert "`wedgeline export cluster DIR`, then `wedgeline cluster purge DIR`" in get_status(admin).problems[0]
    harness.receivers[1].earlier_registry_bytes = {}
    assert is_retired(harness, admin)
    assert get_status(admin).health == Health.OK


def test_receiver_that_is_down_since_the_reset_is_retired_only_as_dead(harness):
    harness.receivers[0].stop()
    admin = reset_registry(harness)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    assert not is_retired(harness, admin)
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    assert is_retired(harness, admin)


def test_dead_receiver_that_joins_a_new_registry_first_is_retired_again(harness):
    harness.advance_time(1)
    harness.receivers[0].stop()
    harness.create_client().call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.advance_time(1)
    for receiver in harness.receivers:
        receiver.stop()
    admin = reset_registry(harness)
    for receiver in harness.receivers:
        receiver.start()
        harness.advance_time(1)
    assert is_retired(harness, admin)


@pytest.mark.parametrize("remedy", ["mount", "accept"])
@pytest.mark.parametrize("order", ["first", "last", "after a takeover"])
def test_outdated_files_below_a_mount_point_do_not_pass_for_the_disk(harness, order, remedy):
    receiver = harness.receivers[0 if order == "first" else 2]
    harness.advance_time(1)
    outdated_state = receiver.mount_point, receiver.known_disks, receiver.known_receivers
    receiver.mount_point = "/nvme0/data"  # Its files were copied to a drive that is mounted over them.
    receiver.start()
    harness.advance_time(1)
    mounted_state = receiver.mount_point, receiver.known_disks, receiver.known_receivers
    receiver.stop()
    receiver.mount_point, receiver.known_disks, receiver.known_receivers = outdated_state
    receiver.is_running = order != "after a takeover"
    reset_registry(harness)
    if not receiver.is_running:
        harness.restart_coordinator()
        receiver.start()
    assert list_refusals(harness) == [each is receiver for each in harness.receivers]
    assert [each.has_unexamined_disk for each in get_status(harness.create_client()).receivers] == list_refusals(
        harness
    )
    if remedy == "mount":
        receiver.mount_point, receiver.known_disks, receiver.known_receivers = mounted_state
        receiver.start()
    else:
        harness.create_client().call(control.AcceptDisks(receiver.info.name))
    assert list_refusals(harness) == [False] * 3
    assert get_status(harness.create_client()).health == Health.OK


def test_outdated_list_of_a_receiver_that_was_down_refuses_no_replaced_disk(harness):
    harness.advance_time(1)
    harness.receivers[0].stop()
    harness.receivers[1].start(is_wiped=True)
    harness.advance_time(1)
    harness.create_client().call(control.AcceptDisks("receiver-1"))
    harness.advance_time(1)
    harness.receivers[0].start()
    admin = reset_registry(harness)
    assert (list_refusals(harness), get_status(admin).health) == ([False] * 3, Health.OK)
