"""An exception in the state machine costs one reload at most, although each successor would meet it again."""

import copy

import msgspec
import pytest

from tests.unit.registry.harness import PACK_DELAY, Harness
from tests.unit.registry.test_archiving import commit_hits, list_held_frames
from tests.unit.registry.test_retention import release_frames
from wedgeline.errors import PreconditionError, RunExistsError, RunNotFoundError, UnavailableError
from wedgeline.protocol import control
from wedgeline.registry import schema
from wedgeline.registry.machine import HandlerError
from wedgeline.registry.model.run import Run
from wedgeline.registry.packing import Packer
from wedgeline.registry.replicas.receivers import Receivers
from wedgeline.registry.replicas.reconciler import Reconciler
from wedgeline.registry.runs.claims import ClaimHandler
from wedgeline.registry.status.run_status import RunReporter
from wedgeline.registry.timer_failures import INITIAL_SUSPENSION_SECONDS


class RecoveringHarness(Harness):
    """Handles an exception as the coordinator process does."""

    error_count = 0

    def exchange_messages(self):
        try:
            super().exchange_messages()
        except Exception as error:
            self.recover_from_error(error)

    def recover_from_error(self, error):
        self.error_count += 1
        next(node.core for node in self.nodes if node.core.machine).recover_from_error(error)
        self.exchange_messages()


def raise_error(*_):
    raise ZeroDivisionError("a defect")


def list_titles(client):
    return [finding.title for finding in client.get_cluster_status().findings]


def test_failing_timer_is_suspended_while_everything_else_proceeds(monkeypatch):
    is_failing = [False]
    monkeypatch.setattr(Packer, "start_jobs", lambda _: is_failing[0] and raise_error())
    harness = RecoveringHarness(node_count=3)
    admin, epoch = harness.create_client(), harness.active_node.core.head.position.epoch
    is_failing[0] = True
    harness.advance_time(1)
    run = admin.create_run()
    admin.save_frames(run, range(10))
    admin.claim_wedge(duration=1)
    assert admin.claim_wedge(wait_seconds=20).wedge_index == 0, "the first lease expired"
    assert (harness.error_count, harness.active_node.core.head.position.epoch) == (1, epoch + 1)
    assert "packing is suspended after ZeroDivisionError" in admin.get_cluster_status().summary
    harness.advance_time(2 * INITIAL_SUSPENSION_SECONDS)
    assert harness.error_count == 2
    is_failing[0] = False
    harness.advance_time(2 * INITIAL_SUSPENSION_SECONDS)
    assert "Registry task failing" not in list_titles(admin)


def test_failing_query_leaves_the_coordinator_active(monkeypatch):
    harness = RecoveringHarness()
    admin = harness.create_client()
    run = admin.create_run()
    monkeypatch.setattr(RunReporter, "describe_run", raise_error)
    for request in (control.GetClusterStatus(), control.GetRunStatus(run.run_id, 0, wait_seconds=1)):
        with pytest.raises(UnavailableError, match="internal error in the registry: ZeroDivisionError"):
            admin.wait_for_reply(request)
    assert (harness.error_count, harness.active_node.core.head.position.epoch) == (0, 1)


def test_parked_call_that_fails_is_answered_so_that_no_successor_gets_it(monkeypatch):
    harness = RecoveringHarness()
    claim = harness.create_client().send(harness.create_client().format_claim(wait_seconds=60))
    monkeypatch.setattr(ClaimHandler, "_select_wedges", raise_error)
    harness.advance_time(1)
    with pytest.raises(UnavailableError, match="internal error in the registry"):
        claim.get_reply()
    assert harness.error_count == 1


def reload_registry(harness):
    harness.nodes.clear()
    harness.start_node("node-0")
    harness.advance_time(10)


def recover_from_sync_errors(harness, receiver):
    def sync_or_recover():
        try:
            sync()
        except HandlerError as error:
            harness.recover_from_error(error)

    sync, receiver.sync = receiver.sync, sync_or_recover


def list_details(client):
    return [finding.detail for finding in client.get_cluster_status().findings]


def corrupt_required_objects(value):
    record = schema.decode_stored(value, schema.RunSummaryRecord)
    record.required = [(msgspec.structs.replace(records, bitmap=b"bad"), size) for records, size in record.required]
    return schema.encode_stored(record)


@pytest.mark.parametrize(
    ("record_type", "corrupt_value"),
    [
        (schema.FrameSetRecord, lambda value: value[:-1]),
        (schema.FrameSummaryRecord, lambda _: b""),
        (schema.SessionRecord, lambda value: b"\xff" + value[1:]),
        (schema.RunRecord, lambda value: value[:-1]),
        (schema.RunSummaryRecord, corrupt_required_objects),
    ],
)
def test_damaged_record_costs_only_the_runs_of_its_frames_until_it_is_repaired(record_type, corrupt_value):
    harness = RecoveringHarness(reservation_timeout=1)
    admin = harness.create_client()
    damaged_run, intact_run = admin.create_run("damaged"), admin.create_run("intact")
    for run in (damaged_run, intact_run):
        admin.save_frames(run, range(10))
    admin.complete_wedges()
    harness.advance_time(PACK_DELAY + 5)
    ids = damaged_run.run_id, damaged_run.frame_set_id
    stored = {key: value for key, value in harness.store.values.items() if any(b"/%016x/" % n in key for n in ids)}
    key = next(key for key in stored if key.startswith(record_type.format_key()))
    harness.store.values[key] = corrupt_value(stored[key])
    held_rows = copy.deepcopy([receiver.rows for receiver in harness.receivers])
    reload_registry(harness)
    assert admin.get_status(intact_run).completed_wedge_count == 1
    assert admin.get_cluster_status().health == "critical"
    assert any(f"record {key.decode()} cannot be loaded" in detail for detail in list_details(admin))
    with pytest.raises(RunNotFoundError, match="cannot be loaded"):
        admin.get_status(damaged_run)
    if record_type is not schema.RunRecord:
        with pytest.raises(RunExistsError):
            admin.create_run("damaged")
    assert [receiver.rows for receiver in harness.receivers] == held_rows
    harness.store.values[key] = stored[key]
    assert stored.items() <= harness.store.values.items()
    reload_registry(harness)
    assert admin.get_status(damaged_run).completed_wedge_count == 1
    assert "Registry record damaged" not in list_titles(admin)


def test_exception_while_a_run_is_completed_at_the_load_costs_that_run(monkeypatch):
    harness = RecoveringHarness()
    admin = harness.create_client()
    admin.create_run("damaged")
    intact_run = admin.create_run("intact")
    monkeypatch.setattr(Run, "advance_watermark", lambda run: run.info.name == "damaged" and 1 / 0)
    reload_registry(harness)
    admin.save_frames(intact_run, range(10))
    assert any("ZeroDivisionError" in detail and "Runs damaged are" in detail for detail in list_details(admin))


def test_damaged_tombstone_costs_only_itself():
    harness = RecoveringHarness()
    admin = harness.create_client()
    run = admin.create_run()
    harness.store.values[schema.TombstoneRecord.format_key(1)] = b"\x03"
    reload_registry(harness)
    admin.save_frames(run, range(10))
    assert "Registry record damaged" in list_titles(admin)


def test_coordinator_starts_without_the_membership_record():
    harness = RecoveringHarness()
    harness.store.values[schema.MembershipRecord.format_key()] = b"\x03"
    reload_registry(harness)
    assert harness.active_node is not None


def test_coordinator_names_a_damaged_record_that_it_cannot_skip():
    harness = RecoveringHarness()
    for record_type in (schema.MembershipRecord, schema.MembershipMirrorRecord):
        harness.store.values[record_type.format_key()] = b"\x03"
    reload_registry(harness)
    client = harness.create_client()
    client.connect(harness.nodes[0])
    assert "record wedgeline/membership/: DecodeError" in client.call(control.Ping()).detail


@pytest.mark.parametrize(
    ("owner", "method", "step", "is_up"),
    [
        (Receivers, "_apply_changes", "the inventory stream", False),
        (Receivers, "_apply_descriptions", "the adoption of frames", True),
        (Reconciler, "plan_tasks", "the planning of tasks", True),
    ],
)
def test_failing_step_of_one_receiver_is_suspended(monkeypatch, owner, method, step, is_up):
    def fail_for_one_receiver(self, receiver, *arguments):
        return raise_error() if receiver.info.name == "receiver-2" else function(self, receiver, *arguments)

    harness, function = RecoveringHarness(), getattr(owner, method)
    admin = harness.create_client()
    recover_from_sync_errors(harness, harness.receivers[2])
    with monkeypatch.context() as patch:
        patch.setattr(owner, method, fail_for_one_receiver)
        harness.advance_time(10)
        admin.save_frames(admin.create_run(), range(10))
        assert harness.error_count == 1
        assert [receiver.is_up for receiver in admin.get_cluster_status().receivers] == [True, True, is_up]
        assert any(f"{step} of receiver-2 is suspended after ZeroDivision" in text for text in list_details(admin))
    harness.advance_time(INITIAL_SUSPENSION_SECONDS)
    assert "Registry task failing" not in list_titles(admin)


def corrupt_run_record(harness, run):
    """Return the key and its intact value."""
    key = schema.RunRecord.format_key(run.run_id)
    value = harness.store.values[key]
    harness.store.values[key] = value[:-1]
    reload_registry(harness)
    return {key: value}


def create_reprocessed_runs(admin):
    """The first run has hit 3, and the second hit 7."""
    admin.save_frames(first_run := admin.create_run("first"), range(10))
    admin.finish_run(first_run)
    commit_hits(admin, [3])
    second_run = admin.create_run("second", source=first_run)
    commit_hits(admin, [7])
    return first_run, second_run


def test_undecodable_reprocessed_run_keeps_its_frames_from_discard_release_and_deletion():
    harness = RecoveringHarness(reservation_timeout=1)
    admin = harness.create_client()
    first_run, second_run = create_reprocessed_runs(admin)
    held_rows = copy.deepcopy([receiver.rows for receiver in harness.receivers])
    intact_record = corrupt_run_record(harness, second_run)
    release_frames(harness, keeps_only_hits=True)
    with pytest.raises(PreconditionError, match="even with --force: the run of the damaged registry record"):
        admin.call(control.DeleteRun(first_run.run_id, True))
    harness.advance_time(5)
    assert [receiver.rows for receiver in harness.receivers] == held_rows
    assert not harness.active_node.core.machine.state.copies.get_frame_copies(first_run.frame_set_id).discarded.numbers
    admin.call(control.DeleteRun(admin.create_run("later").run_id, True))
    harness.store.values.update(intact_record)
    reload_registry(harness)
    release_frames(harness, keeps_only_hits=True)
    copies = harness.active_node.core.machine.state.copies.get_frame_copies(first_run.frame_set_id)
    assert (set(copies.discarded.numbers), list_held_frames(harness)) == (set(range(10)) - {3, 7}, [])


def test_repaired_run_is_renamed_if_a_later_run_has_its_name():
    harness = RecoveringHarness()
    admin = harness.create_client()
    intact_record = corrupt_run_record(harness, damaged_run := admin.create_run("run"))
    later_run = admin.create_run("run")
    harness.store.values.update(intact_record)
    for _ in range(2):
        reload_registry(harness)
        run_ids = [admin.call(control.GetRun(name)).run_id for name in ("run+", "run")]
        assert run_ids == [damaged_run.run_id, later_run.run_id]
