"""A pause for a check concerns the frames, and so every run over them."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from tests.unit.registry.test_grants import ModelGateway, list_run_names
from wedgeline.gateway.run_pause import MARKER_PAYLOAD
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry.frame_sets.pauses import MARKER_REASON


def list_pause_reasons(admin):
    statuses = [admin.get_status(run) for run in admin.call(control.ListRuns()).runs]
    assert all(status.is_paused for status in statuses if status.pause_reason)
    return {status.name: status.pause_reason for status in statuses}


def reprocess_run(admin, source, **fields):
    request = admin.format_staged_run("again", source_run_id=source.run_id, **fields)
    return admin.call(replace(request, reserved_frame_set_id=None))


@pytest.mark.parametrize("is_paused_first", [False, True])
def test_doubt_applies_to_stages_and_reprocessed_runs_until_it_is_withdrawn(harness, admin, is_paused_first):
    source = admin.call(admin.format_staged_run())
    if not is_paused_first:
        reprocess_run(admin, source)
    admin.call(control.SetPaused(source.run_id, True, "doubt"))
    if is_paused_first:
        reprocess_run(admin, source)
    harness.restart_coordinator()
    assert list_pause_reasons(admin) == dict.fromkeys(["run", "run.index", "again", "again.index"], "doubt")
    admin.call(control.SetPaused(source.run_id, False, "doubt"))
    assert not any(admin.get_status(run).is_paused for run in admin.call(control.ListRuns()).runs)


def test_operator_resumes_one_run_with_its_stages(admin):
    source = admin.call(admin.format_staged_run())
    admin.call(control.SetPaused(source.run_id, True, "doubt"))
    run = reprocess_run(admin, admin.call(control.GetRun("run.index")))
    assert admin.get_status(run).pause_reason == "doubt"
    admin.call(control.SetPaused(run.run_id, False))
    assert list_pause_reasons(admin) == {"run": "doubt", "run.index": "doubt", "again": None, "again.index": None}


def test_new_run_with_non_hits_and_exclusions_keeps_the_doubt(admin):
    source, frames = admin.create_run(), BitMap([1]).serialize()
    admin.save_frames(source, range(10))
    admin.call(control.SetPaused(source.run_id, True, "doubt"))
    run = reprocess_run(admin, source, non_hit_frames=frames, excluded_frames=frames)
    assert admin.get_status(run).pause_reason == "doubt"


def test_gateway_pauses_the_other_runs_after_the_deletion_of_its_own(admin):
    source = admin.create_run()
    reprocess_run(admin, source)
    admin.call(control.DeleteRun(source.run_id, force=True))
    admin.call(control.SetPaused(source.run_id, True, "doubt", source.frame_set_id))
    assert list_pause_reasons(admin) == {"again": "doubt", "again.index": "doubt"}


def bind_jungfrau_run(gateway):
    request = gateway.store_series(numbers=[])
    return gateway.client.call(replace(request, creation=replace(request.creation, metadata_json=b'{"source":"sls"}')))


def store_marker(harness, run):
    pointer = ObjectPointer.create(run.run_id, run.frame_set_id, MARKER_PAYLOAD)
    for receiver in harness.receivers[:2]:
        receiver.store_rows(pointer.series, [pointer.row])
    return pointer


def test_marker_pauses_a_run_that_the_registry_binds_only_once(harness, admin):
    gateway = ModelGateway(harness)
    gateway.store_series()
    pointer = store_marker(harness, gateway.grant)
    gateway.client.disconnect()
    ModelGateway(harness)
    harness.wait_until(lambda: list_run_names(admin) and admin.get_status(gateway.grant).saved_frame_count == 3)
    assert list_pause_reasons(admin) == {"series": MARKER_REASON, "series.index": MARKER_REASON}
    admin.call(control.SetPaused(gateway.grant.run_id, False))
    harness.restart_coordinator()
    harness.wait_until(lambda: not harness.list_holders(pointer.series, pointer.row[0]), timeout=300)
    assert list_pause_reasons(admin) == {"series": None, "series.index": None}


@pytest.mark.parametrize(("is_withdrawn", "expected_reason"), [(False, MARKER_REASON), (True, None)])
def test_marker_pauses_a_run_unless_its_gateway_has_withdrawn_the_doubt(harness, admin, is_withdrawn, expected_reason):
    run = bind_jungfrau_run(gateway := ModelGateway(harness))
    for is_paused in (True, False) if is_withdrawn else ():
        gateway.client.call(control.SetPaused(run.run_id, is_paused, "doubt"))
    store_marker(harness, run)
    harness.advance_time(5)
    assert admin.get_status(run).pause_reason == expected_reason


def test_frames_after_a_marker_are_adopted_only_with_the_pause():
    """The marker is of a second doubt, and its two receivers are down while two others list the frames."""
    harness = Harness(domains="abcd")
    harness.advance_time(2)
    admin, run = harness.create_client(), bind_jungfrau_run(gateway := ModelGateway(harness))
    for is_paused in (True, False):
        gateway.client.call(control.SetPaused(run.run_id, is_paused, "doubt"))
    store_marker(harness, run)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.store_frames(run, gateway.grant.session_id, range(10), holders=(2, 3))
    gateway.client.disconnect()
    harness.advance_time(200)
    assert admin.get_status(run).saved_frame_count == 0
    harness.receivers[0].start()
    harness.wait_until(lambda: admin.get_status(run).saved_frame_count == 10)
    assert admin.get_status(run).pause_reason == MARKER_REASON
