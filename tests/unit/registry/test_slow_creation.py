"""Neither slow uploads nor a takeover leave the creation of a run incomplete."""

from types import SimpleNamespace

from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from wedgeline import Stage
from wedgeline.client import creation
from wedgeline.protocol.records import ObjectPointer

RESERVATION_TIMEOUT = 6


def test_reservation_of_a_run_outlasts_the_uploads_of_its_stages(monkeypatch):
    harness = Harness(reservation_timeout=RESERVATION_TIMEOUT)
    admin, pointers = harness.create_client(), []

    def write_object(collection_id, object_id, payload, *_):
        harness.advance_time(RESERVATION_TIMEOUT / 3)
        pointers.append(pointer := ObjectPointer.create(collection_id, object_id, payload))
        harness.store_object(pointer)
        return pointer

    monkeypatch.setattr(creation, "time", SimpleNamespace(monotonic=lambda: harness.now))
    registry = SimpleNamespace(call=lambda request, *_: admin.call(request))
    request, attachments = creation.build_run_request("run", "finder", 10, {}, None), {"geometry": b"geometry"}
    stage = Stage("index", "indexer", attachments={f"mask-{index}": b"mask" for index in range(4)})
    stages = creation.build_stage_requests(request, attachments, [stage])
    info = creation.register_run(registry, SimpleNamespace(write_object=write_object), request, attachments, 30, stages)
    assert info.attachments == {"geometry": pointers[0]}
    assert len(harness.list_holders(pointers[0].series, pointers[0].row[0])) >= 2


def test_no_prefix_of_the_writes_of_a_reprocessed_run_lets_it_start_without_its_exclusions(monkeypatch):
    harness = Harness()
    admin = harness.create_client()
    source = admin.create_run()
    admin.save_frames(source, range(10))
    state = harness.active_node.core.machine.reconciler._state
    end_group, active_exclusions = state.batches.end_group, []

    def record_group():
        if (run := state.runs_by_name.get("hits")) and not run.record.is_paused:
            active_exclusions.append(set(run.excluded))
        end_group()

    monkeypatch.setattr(state.batches, "end_group", record_group)
    frames = {"excluded_frames": BitMap([1]).serialize(), "non_hit_frames": BitMap([2]).serialize()}
    run = admin.create_run("hits", source=source, **frames)
    assert active_exclusions and all(excluded == {1, 2} for excluded in active_exclusions)
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert (status.is_paused, status.pause_reason) == (False, None)
