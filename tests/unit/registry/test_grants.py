"""Frame sets that gateways hold in advance. tests/simulation/test_gateway_death.py covers each step of a series."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.unit.registry.harness import Harness
from tests.unit.registry.test_internal_errors import RecoveringHarness, list_titles
from wedgeline.client.creation import build_run_request, build_stage_requests, store_granted_objects
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, RunNotFoundError
from wedgeline.formats.series_finish import SeriesFinish, encode_finish
from wedgeline.gateway.grant_stock import GrantStock
from wedgeline.protocol import control
from wedgeline.protocol.duplicates import DUPLICATE_REASON
from wedgeline.protocol.limits import MAX_SPARE_GRANT_COUNT
from wedgeline.protocol.records import DESCRIPTOR_ORIGIN, ObjectPointer, Series
from wedgeline.registry import schema
from wedgeline.registry.replicas import orphans
from wedgeline.registry.runs import grants
from wedgeline.registry.runs.requests import RunRequests

pytestmark = pytest.mark.usefixtures("store_every_part")


class ModelGateway:
    def __init__(self, harness, key="endpoints"):
        self.harness, self.client, self.stock = harness, harness.create_client(), GrantStock(key, stage_count=1)
        self.renew_grants()

    def renew_grants(self):
        reply = self.client.wait_for_reply(request := self.stock.create_request())
        self.stock.apply_reply(request, reply)
        return reply

    def store_series(self, name="series", numbers=range(3), holders=(0, 1), labels=None, metadata=None):
        """Store its objects and frames on `holders`, and return the request that binds it."""

        def write_object(collection_id, object_id, payload, *_):
            pointer = ObjectPointer.create(collection_id, object_id, payload)
            self.harness.archive_objects[pointer] = bytes(payload)
            for index in holders:
                self.harness.receivers[index].store_rows(pointer.series, [pointer.row])
            return pointer

        self.grant = grant = self.stock.take_grant()
        ids = control.RunReservation(grant.run_id, grant.attachment_ids, [], grant.frame_set_id, "registry", 1.0)
        request = build_run_request(name, "processor", 10, metadata or {}, None, labels=labels)
        attachments = {"start": b"start"}
        stages = build_stage_requests(request, attachments, [Stage("index", "index")])
        records = SimpleNamespace(write_object=write_object)
        creation = store_granted_objects(records, ids, grant.stage_run_ids, request, attachments, stages, 1.0)
        self.harness.store_frames(grant, grant.session_id, numbers, holders)
        return control.BindGrant(creation, [])


def count_grants(harness):
    return sum(key.startswith(schema.GrantRecord.format_key()) for key in harness.store.values)


def list_run_names(client):
    return [run.name for run in client.call(control.ListRuns()).runs]


def test_spare_grants_are_no_runs_and_no_problem(harness, admin):
    harness.advance_time(2)
    findings = admin.get_cluster_status().findings
    gateway = ModelGateway(harness)
    harness.advance_time(30)
    harness.restart_coordinator()
    harness.advance_time(30)
    assert gateway.renew_grants() == control.GrantList([], [], has_predecessor=False)
    assert count_grants(harness) == len(harness.receivers[0].directive.open_session_ids) == MAX_SPARE_GRANT_COUNT
    assert (list_run_names(admin), admin.get_cluster_status().findings) == ([], findings)


def test_grants_do_not_accumulate_over_restarts(harness):
    for _ in range(5):
        (gateway := ModelGateway(harness)).client.disconnect()
    harness.advance_time(1)
    assert count_grants(harness) == MAX_SPARE_GRANT_COUNT
    gateway.stock.close()
    gateway.renew_grants()
    assert count_grants(harness) == 0


def test_grants_of_a_lost_reply_do_not_accumulate(harness):
    gateway = ModelGateway(harness)
    gateway.stock.spare_grants.clear()
    gateway.renew_grants()
    harness.advance_time(1)
    assert count_grants(harness) == len(gateway.stock.spare_grants) == MAX_SPARE_GRANT_COUNT


def test_gateway_that_is_cut_off_keeps_its_grants_until_the_timeout(harness, monkeypatch):
    monkeypatch.setattr(grants, "HOLDER_TIMEOUT", 30.0)
    ModelGateway(harness).client.disconnect()
    other = ModelGateway(harness, key="other endpoints")
    for expected_count in (2 * MAX_SPARE_GRANT_COUNT, MAX_SPARE_GRANT_COUNT):
        harness.advance_time(20)
        assert not other.renew_grants().obsolete_ids
        assert count_grants(harness) == expected_count


def test_runs_are_listed_in_the_order_of_their_creation(harness, admin):
    gateway = ModelGateway(harness)
    admin.create_run("first")
    assert len(gateway.renew_grants().obsolete_ids) == MAX_SPARE_GRANT_COUNT
    for name in ("second", "third"):
        gateway.client.call(gateway.store_series(name))
        assert not gateway.renew_grants().obsolete_ids
    assert list_run_names(admin) == ["first", "second", "second.index", "third", "third.index"]
    assert count_grants(harness) == MAX_SPARE_GRANT_COUNT


def test_taken_name_gets_the_lowest_free_suffix_in_few_steps(harness, admin, monkeypatch):
    gateway, checked_names, is_name_used = ModelGateway(harness), [], RunRequests.is_name_used
    for name in ["series", "series.41.index", *(f"series.{number}" for number in range(2, 41))]:
        admin.create_run(name)
    monkeypatch.setattr(
        RunRequests, "is_name_used", lambda self, name: checked_names.append(name) or is_name_used(self, name)
    )
    request = gateway.store_series()
    info = gateway.client.call(request)
    assert (info.name, gateway.client.call(request)) == ("series.42", info)
    assert len(checked_names) < 30
    harness.advance_time(5)
    descriptors = [
        payload for pointer, payload in harness.archive_objects.items() if pointer.collection_id == info.run_id
    ]
    assert b'"name":"series.42"' in descriptors[-1]
    assert not harness.list_holders(Series(info.run_id, DESCRIPTOR_ORIGIN), 0)


def test_binding_refuses_ids_that_were_not_granted_and_a_deleted_run(harness):
    gateway = ModelGateway(harness)
    request, other = gateway.store_series(), gateway.store_series()
    creation = replace(request.creation, run_id=other.creation.run_id)
    with pytest.raises(InvalidRequestError, match="were not granted"):
        gateway.client.call(control.BindGrant(creation, []))
    gateway.client.call(control.DeleteRun(gateway.client.call(request).run_id, force=True))
    with pytest.raises(RunNotFoundError):
        gateway.client.call(request)


def test_revoked_grant_stays_while_two_domains_may_hold_its_frames(harness, admin):
    gateway = ModelGateway(harness)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    gateway.store_series()
    gateway.client.disconnect()
    successor = ModelGateway(harness)
    harness.advance_time(100)
    assert successor.renew_grants().has_predecessor and not list_run_names(admin)
    harness.receivers[0].start()
    harness.wait_until(lambda: list_run_names(admin) == ["series", "series.index"])
    harness.receivers[1].start()
    harness.wait_until(lambda: admin.get_status(gateway.grant).saved_frame_count == 3)
    harness.wait_until(lambda: not successor.renew_grants().has_predecessor)


def test_revoked_grant_stays_if_one_domain_has_lost_its_disk_and_the_other_is_down(harness, admin):
    gateway = ModelGateway(harness)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    gateway.store_series()
    harness.receivers[0].rows.clear()
    harness.receivers[0].start()
    harness.advance_time(1)
    gateway.client.disconnect()
    ModelGateway(harness)
    harness.advance_time(30)
    harness.receivers[1].start()
    harness.wait_until(lambda: list_run_names(admin))
    harness.wait_until(lambda: admin.get_status(gateway.grant).saved_frame_count == 3)


def test_frames_without_a_descriptor_are_reported_and_then_get_an_unnamed_run(harness, admin):
    """The deletion of a later run must not make the frames look like those of a deleted frame set."""
    gateway, state = ModelGateway(harness), harness.active_node.core.machine.state
    state.raise_deleted_id_bound(state.allocate_id())
    gateway.store_series()
    for receiver in harness.receivers[:2]:
        del receiver.rows[Series(gateway.grant.run_id, DESCRIPTOR_ORIGIN)]
    harness.advance_time(70)
    assert "Series without a run" in list_titles(admin) and not list_run_names(admin)
    gateway.client.disconnect()
    ModelGateway(harness)
    harness.wait_until(lambda: list_run_names(admin))
    (run,) = admin.call(control.ListRuns()).runs
    assert (run.name, run.processor, list(run.attachments)) == (f"unnamed-{run.frame_set_id:x}", None, ["unnamed-0"])
    harness.wait_until(lambda: admin.get_status(run).saved_frame_count == 3)
    assert "Series without a run" not in list_titles(admin)


@pytest.mark.parametrize("has_successor_mark", [False, True])
@pytest.mark.parametrize("is_finish_stored", [False, True])
def test_gateway_that_was_cut_off_states_the_order_of_its_run(harness, admin, is_finish_stored, has_successor_mark):
    gateway = ModelGateway(harness)
    request = gateway.store_series()
    harness.wait_until(lambda: list_run_names(admin))
    harness.restart_coordinator()
    assert admin.get_status(gateway.grant).has_unordered_frames
    if has_successor_mark:
        admin.call(control.RecordSeriesFacts(gateway.grant.run_id, has_unordered_frames=True))
    if is_finish_stored:
        payload = encode_finish(SeriesFinish(frame_count=3, reason="the end", has_unordered_frames=False))
        pointer = ObjectPointer.create(gateway.grant.run_id, gateway.grant.finish_id, payload)
        harness.archive_objects[pointer] = payload
        harness.store_object(pointer)
        harness.wait_until(lambda: admin.get_status(gateway.grant).frame_count == 3)
        harness.wait_until(lambda: not harness.list_holders(pointer.series, pointer.row[0]))
    else:
        gateway.client.call(request)
    assert admin.get_status(gateway.grant).has_unordered_frames == has_successor_mark


def test_lookup_of_earlier_runs_waits_for_their_binding():
    harness = Harness()
    ModelGateway(harness).store_series()
    successor = harness.create_client()
    successor.wait_for_reply(control.AwaitEarlierRuns(), timeout=5)
    assert list_run_names(successor) == ["series", "series.index"]


def test_lookup_of_earlier_runs_waits_for_a_stored_finish(harness, admin):
    gateway = ModelGateway(harness)
    gateway.client.call(gateway.store_series())
    payload = encode_finish(SeriesFinish(frame_count=3, reason="the end"))
    pointer = ObjectPointer.create(gateway.grant.run_id, gateway.grant.finish_id, payload)
    harness.archive_objects[pointer] = payload
    harness.store_object(pointer)
    harness.restart_coordinator()
    admin.wait_for_reply(control.AwaitEarlierRuns(), timeout=9)
    assert admin.get_status(gateway.grant).finish_reason == "the end"


def test_damaged_grant_costs_no_record_of_its_series():
    harness = RecoveringHarness()
    gateway = ModelGateway(harness)
    gateway.store_series()
    rows = dict(harness.receivers[0].rows)
    key = schema.GrantRecord.format_key(gateway.grant.frame_set_id)
    harness.store.values[key] = harness.store.values[key][:-1]
    harness.nodes.clear()
    harness.start_node("coordinator-0")
    harness.advance_time(100)
    assert "Registry record damaged" in list_titles(harness.create_client())
    assert harness.receivers[0].rows == rows


@pytest.mark.parametrize("is_later_run_deleted", [True, False])
def test_unacknowledged_frame_of_an_ended_grant_is_deleted(harness, admin, monkeypatch, is_later_run_deleted):
    """A paused gateway writes one copy after its grant has ended. No later deletion is needed to remove it."""
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 1.0)
    harness.restart_coordinator()
    grant = (gateway := ModelGateway(harness)).stock.take_grant()
    gateway.client.disconnect()
    successor = ModelGateway(harness)
    harness.wait_until(lambda: not successor.renew_grants().has_predecessor)
    harness.store_frames(grant, grant.session_id, [0], holders=(0,))
    if is_later_run_deleted:
        admin.call(control.DeleteRun(admin.create_run("later").run_id, force=True))
    harness.advance_time(100)
    assert harness.list_holders(Series(grant.frame_set_id, grant.session_id), 0) == []


ACQUISITION_METADATA = {
    "source": "sls",
    "endpoints": ["tcp://receiver:30001", "tcp://receiver:30002"],
    "series_id": 500,
    "acquisition_time": "2027-01-10T12:00:01.900+00:00",
    "user_data": {"point": "3"},
    "gateway_id": "first",
    "first_piece_checksums": ["a0", "a1"],
}
SECOND_METADATA = ACQUISITION_METADATA | {"gateway_id": "second"}
REST_METADATA = SECOND_METADATA | {"first_piece_checksums": [None, None], "first_received_image_id": 7}


def list_pause_reasons(harness):
    runs = harness.active_node.core.machine.state.runs.values()
    return {run.info.name: run.record.pause_reason for run in runs if run.record.is_paused}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("changes", "is_duplicate"),
    [
        ({}, True),
        ({"acquisition_time": "2027-01-10T13:00:02.100+00:00"}, True),
        ({"first_piece_checksums": [None, "a1"]}, True),
        ({"first_piece_checksums": [None, None], "first_received_image_id": 2}, True),
        ({"earlier_run_id": 1 << 62}, True),  # The registry was reset since the gateway has started.
        ({"endpoints": ACQUISITION_METADATA["endpoints"][::-1]}, True),
        ({"first_piece_checksums": [None, "b1"]}, False),
        ({"gateway_id": "first"}, False),
        ({"endpoints": ["tcp://other:30001"]}, False),
        ({"series_id": 505}, False),
        ({"user_data": {"point": "4"}}, False),
        ({"first_received_image_id": 7}, False),
        ({"unconverted_part_of": "other"}, False),
        ({"source": "sls-side"}, False),
    ],
)
def test_later_run_of_an_acquisition_that_two_gateways_have_stored_is_paused(
    harness, changes, is_duplicate, is_restarted
):
    first, second = ModelGateway(harness), ModelGateway(harness)
    first.client.call(first.store_series("first", metadata=ACQUISITION_METADATA))
    first.client.report_frames(first.grant.session_id, range(3))
    if is_restarted:
        harness.restart_coordinator()
    second.client.call(second.store_series("second", metadata=SECOND_METADATA | changes))
    expected_names = ["second", "second.index"] if is_duplicate else []
    assert list_pause_reasons(harness) == dict.fromkeys(expected_names, DUPLICATE_REASON.format("first"))


def test_acquisitions_of_one_gateway_are_no_duplicates(harness):
    gateway = ModelGateway(harness)
    for name in ("first", "second"):
        gateway.client.call(gateway.store_series(name, metadata=ACQUISITION_METADATA))
    assert list_pause_reasons(harness) == {}


def test_run_that_was_over_before_a_gateway_subscribed_is_no_duplicate(harness):
    first, second = ModelGateway(harness), ModelGateway(harness)
    info = first.client.call(first.store_series("first", metadata=ACQUISITION_METADATA))
    second.client.call(second.store_series("second", metadata=SECOND_METADATA | {"earlier_run_id": info.run_id}))
    assert list_pause_reasons(harness) == {}


@pytest.mark.parametrize("names", [("first", "rest"), ("rest", "first")])
@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize(("frame_count", "is_duplicate"), [(7, False), (8, True)])
def test_run_is_paused_when_it_gets_a_frame_of_the_run_of_a_later_gateway(
    harness, names, is_reported, frame_count, is_duplicate
):
    gateways, parts = {}, {"first": (range(frame_count), ACQUISITION_METADATA), "rest": ([7, 8], REST_METADATA)}
    for name in names:
        gateways[name] = gateway = ModelGateway(harness)
        gateway.client.call(gateway.store_series(name, parts[name][0], metadata=parts[name][1]))
    assert list_pause_reasons(harness) == {}
    harness.restart_coordinator()
    gateway = gateways["first"]
    if is_reported:
        gateway.client.report_frames(gateway.grant.session_id, range(frame_count))
    else:
        gateway.client.disconnect()
    harness.advance_time(100)
    run = harness.active_node.core.machine.state.runs[gateway.grant.run_id]
    assert len(run.frame_set.saved) == frame_count
    expected_names = ["first", "first.index"] if is_duplicate else []
    assert list_pause_reasons(harness) == dict.fromkeys(expected_names, DUPLICATE_REASON.format("rest"))


def test_gateway_that_withdraws_its_doubt_leaves_the_pause_of_a_duplicate(harness):
    first, second = ModelGateway(harness), ModelGateway(harness)
    first.client.call(first.store_series("first", metadata=ACQUISITION_METADATA))
    info = second.client.call(second.store_series("second", metadata=SECOND_METADATA))
    second.client.call(control.SetPaused(info.run_id, True, "doubt"))
    assert list_pause_reasons(harness)["second"] == f"{DUPLICATE_REASON.format('first')}; also, doubt"
    second.client.call(control.SetPaused(info.run_id, False, "doubt"))
    assert list_pause_reasons(harness)["second"] == DUPLICATE_REASON.format("first")


@pytest.mark.parametrize(
    "other_metadata",
    [
        ACQUISITION_METADATA | {"first_piece_checksums": ["b0", "b1"]},  # This is the first gateway's next acquisition.
        REST_METADATA | {"gateway_id": "third", "first_received_image_id": 2},
    ],
)
@pytest.mark.parametrize("user_data", [{"point": "3"}, {"point": "changed during the acquisition"}])
def test_rest_of_an_acquisition_is_compared_with_each_run_that_has_its_numbers(harness, other_metadata, user_data):
    for name, numbers, metadata in (
        ("first", range(9), ACQUISITION_METADATA),
        ("other", [2, 3], other_metadata),
        ("rest", [7, 8], REST_METADATA | {"user_data": user_data}),
    ):
        gateway = ModelGateway(harness)
        gateway.client.call(gateway.store_series(name, numbers, metadata=metadata))
        gateway.client.report_frames(gateway.grant.session_id, numbers)
    assert list_pause_reasons(harness)["rest"] == DUPLICATE_REASON.format("first")


@pytest.mark.parametrize("names", [("first", "rest"), ("rest", "first")])
def test_rest_that_has_its_first_part_pauses_no_later_point_after_a_takeover(harness, names):
    next_metadata = ACQUISITION_METADATA | {"first_piece_checksums": ["b0", "b1"]}
    parts = {"first": (range(7), ACQUISITION_METADATA), "rest": ([7, 8], REST_METADATA)}
    for name in names:
        gateway = ModelGateway(harness)
        gateway.client.call(gateway.store_series(name, parts[name][0], metadata=parts[name][1]))
    harness.restart_coordinator()
    gateway = ModelGateway(harness)
    gateway.client.call(gateway.store_series("next", range(9), metadata=next_metadata))
    gateway.client.report_frames(gateway.grant.session_id, range(9))
    assert list_pause_reasons(harness) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows that the first run was over by then")
def test_rest_of_another_point_is_no_duplicate_after_a_late_lookup(harness):
    for name, numbers, metadata in (
        ("first", range(9), ACQUISITION_METADATA),
        ("rest", [7, 8], REST_METADATA | {"user_data": {"point": "4"}}),
    ):
        gateway = ModelGateway(harness)
        gateway.client.call(gateway.store_series(name, numbers, metadata=metadata))
        gateway.client.report_frames(gateway.grant.session_id, numbers)
        run = gateway.client.call(control.GetRun(name))
        gateway.client.finish_run(run, 9)
    assert not list_pause_reasons(harness).get("rest")
