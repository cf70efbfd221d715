"""The coordinator stores the descriptors that no creator has stored, and those that are lost."""

import msgspec
import pytest

from tests.unit.registry.harness import Harness
from wedgeline.formats.run_descriptor import decode_descriptor
from wedgeline.protocol import control
from wedgeline.protocol.records import DESCRIPTOR_ORIGIN, ObjectPointer, Series
from wedgeline.registry import schema

pytestmark = pytest.mark.usefixtures("store_every_part")


def get_descriptor_pointer(harness, run):
    return harness.active_node.core.machine.state.runs[run.run_id].record.descriptor


def count_holders(harness, pointer):
    return len(harness.list_holders(pointer.series, pointer.row[0]))


def create_described_run(harness):
    admin = harness.create_client()
    ids = admin.call(control.ReserveRun("run", 0))
    pointer = ObjectPointer.create(ids.run_id, 0, b"descriptor")
    harness.store_object(pointer)
    return admin.call(control.CreateRun(ids.run_id, "run", "processor", 10, b"{}", {}, descriptors=[pointer])), pointer


def create_run_of_earlier_version(harness):
    """Return a run that the state machine loads from a record without the fields of a descriptor."""
    run = harness.create_client().create_run(expected_frame_count=7)
    state = harness.active_node.core.machine.state
    fields = msgspec.structs.astuple(state.runs[run.run_id].record)
    state.batches.put_record(schema.RunRecord(*fields[: schema.RunRecord.__struct_fields__.index("descriptor")]))
    state.batches.end_group()
    harness.create_client().call(control.GetRun("run"))
    harness.nodes.clear()
    return run


@pytest.mark.parametrize("outage_seconds", [0, 5])
def test_run_of_an_earlier_version_gets_a_descriptor_once(outage_seconds):
    harness = Harness()
    run = create_run_of_earlier_version(harness)
    harness.is_archive_reachable = not outage_seconds
    harness.start_node("coordinator-0")
    harness.advance_time(outage_seconds)
    harness.is_archive_reachable = True
    harness.wait_until(lambda: get_descriptor_pointer(harness, run))
    pointer = get_descriptor_pointer(harness, run)
    descriptor = decode_descriptor(harness.archive_objects[pointer])
    assert descriptor.to_run_info() == msgspec.structs.replace(run, primaries=[])
    assert descriptor.registry_id == harness.active_node.core.head.registry_id
    harness.wait_until(lambda: count_holders(harness, pointer) == 3)
    harness.restart_coordinator()
    harness.advance_time(10)
    assert list(harness.archive_objects) == [pointer]


def test_descriptor_is_copied_to_every_domain_and_deleted_with_its_run():
    harness = Harness()
    run, pointer = create_described_run(harness)
    harness.wait_until(lambda: count_holders(harness, pointer) == 3)
    assert not harness.archive_objects
    harness.create_client().wait_for_reply(control.DeleteRun(run.run_id, force=True))
    harness.wait_until(lambda: count_holders(harness, pointer) == 0)


def test_lost_descriptor_is_stored_again():
    harness = Harness()
    run, lost_pointer = create_described_run(harness)
    harness.wait_until(lambda: count_holders(harness, lost_pointer) == 3)
    for receiver in harness.receivers:
        del receiver.rows[Series(run.run_id, DESCRIPTOR_ORIGIN)]
    harness.wait_until(lambda: get_descriptor_pointer(harness, run) != lost_pointer)
    assert decode_descriptor(harness.archive_objects[get_descriptor_pointer(harness, run)]).name == "run"
    harness.advance_time(1)
    assert not harness.active_node.core.machine.state.locations.lost
    harness.restart_coordinator()
