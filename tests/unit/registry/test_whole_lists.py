"""A client gets every entry of each list, however many replies that takes, and a truncated list says so."""

import numpy as np
import pytest
from pyroaring import BitMap

from tests.unit.registry import harness as harness_module
from tests.unit.registry import large_states
from tests.unit.registry.harness import PACK_DELAY
from wedgeline.client.run_reader import RunReader
from wedgeline.client.status_lists import complete_lists
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control, limits
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.status import Gap, RunListName, WedgeState
from wedgeline.registry import bitmaps, core, packing, paging, schema
from wedgeline.registry.schema import ExclusionRecord
from wedgeline.registry.status import queries
from wedgeline.rpc.control_channel import OutgoingCall


class ModelRegistry:
    def __init__(self, client):
        self.client = client

    def call(self, request, *_):
        return self.client.wait_for_reply(request)


def get_status(admin, run, gap_limit=None):
    status = admin.wait_for_reply(control.GetRunStatus(run.run_id, 50_000 if gap_limit is None else gap_limit)).status
    complete_lists(ModelRegistry(admin), run.run_id, status, gap_limit, None)
    return status


@pytest.fixture
def bulk_admin(monkeypatch):
    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)
    monkeypatch.setattr(harness_module, "ModelReceiver", large_states.BulkReceiver)
    monkeypatch.setattr(queries, "LIST_PAGE_CONTAINER_COUNT", 1)
    return harness_module.Harness().create_client()


def test_gaps_with_long_reasons_are_listed_whole_for_a_run_and_its_stage(bulk_admin):
    run = large_states.create_staged_run(bulk_admin, 1, wedge_size=100, on_gap="exclude")
    frames = BitMap(range(1, 60_000, 2)) | BitMap(range(60_001, 200_000))
    failures = [control.FailedFrames(frames.serialize(), large_states.LONG_TEXT)]
    large_states.save_frames(bulk_admin, run, np.array([*range(0, 60_001, 2), 200_000]), failures=failures)
    expected = [Gap(number, number, large_states.LONG_TEXT) for number in range(1, 60_000, 2)]
    expected.append(Gap(60_001, 199_999, large_states.LONG_TEXT))
    status = get_status(bulk_admin, run)
    for each in (status, *status.stage_statuses):
        assert (each.gaps == expected, each.excluded_frames == expected, each.truncated_lists) == (True, True, [])
    for gap_limit in (0, 5, 30_000, 30_001):
        status = get_status(bulk_admin, run, gap_limit)
        assert status.gaps == expected[:gap_limit]
        assert (RunListName.GAPS in status.truncated_lists) == (gap_limit < len(expected))


def test_late_frames_are_listed_whole(bulk_admin):
    run = bulk_admin.create_run(wedge_size=1000)
    large_states.save_frames(bulk_admin, run, np.arange(0, 160_001, 2))
    bulk_admin.call(control.ExcludeFrames(run.run_id, BitMap(range(1, 160_000, 2)).serialize(), "late"))
    large_states.save_frames(bulk_admin, run, np.arange(1, 160_000, 2))
    assert [gap.first_frame for gap in get_status(bulk_admin, run).late_frames] == list(range(1, 160_000, 2))


def test_lost_results_are_listed_whole(store_every_part, monkeypatch):
    monkeypatch.setattr(queries, "LIST_PAGE_CONTAINER_COUNT", 1)
    monkeypatch.setattr("wedgeline.registry.status.run_status.PAGE_BYTES", 0)
    harness = harness_module.Harness()
    admin = harness.create_client()
    run = admin.create_run(wedge_size=1)
    admin.save_frames(run, range(100))
    admin.complete_wedges()
    for receiver in harness.receivers:
        receiver.rows = {series: rows for series, rows in receiver.rows.items() if series.collection_id != run.run_id}
    harness.advance_time(1)
    assert RunListName.LOST_RESULT_WEDGES in admin.get_status(run).truncated_lists
    status = get_status(admin, run)
    assert (status.lost_result_wedges, status.truncated_lists) == (list(range(100)), [])


def test_large_results_are_paged_and_packed_by_bytes(bulk_admin):
    run = large_states.build_large_results(bulk_admin)
    for delay in (0, PACK_DELAY + 1):
        bulk_admin.harness.advance_time(delay)
        wedge_indexes, page = [], None
        while page is None or not page.is_drained:
            page = bulk_admin.wait_for_reply(control.ListResults(run.run_id, len(wedge_indexes)))
            assert 0 < paging.measure_encoded_size(page.results) < 2 * paging.PAGE_BYTES
            wedge_indexes += [result.wedge_index for result in page.results]
        assert wedge_indexes == list(range(12))
    assert max(pointer.size for pointer in bulk_admin.harness.archive_objects) < 1.25 * packing.MAX_PART_RESULT_BYTES


def test_runs_with_large_statuses_are_listed_in_several_pages(bulk_admin):
    large_states.build_many_runs(bulk_admin)
    names, request = [], control.ListRunStatuses(0, 10)
    while (page := bulk_admin.wait_for_reply(request)).statuses:
        names += [status.name for status in page.statuses if status.parent is None]
        request = control.ListRunStatuses(page.last_run_id, 10)
    assert names == [f"run-{index}" for index in range(150)]


@pytest.mark.parametrize("first", [0, 4095, 4096, 70_000, 1 << 25])
def test_intervals_span_windows(first):
    intervals = [(0, 4095), (4097, 4097), (4099, 90_000), (1 << 20, 1 << 24), ((1 << 24) + 2, (1 << 24) + 2)]
    numbers = bitmaps.compute_union(bitmaps.create_range(start, last + 1) for start, last in intervals)
    expected = [(max(start, first), last) for start, last in intervals if last >= first]
    assert list(bitmaps.iter_intervals(numbers, first)) == expected


def test_request_over_the_size_limit_is_refused_before_it_is_sent():
    request = control.ExcludeFrames(1, bytes(limits.MAX_CONTROL_MESSAGE_SIZE), "reason")
    with pytest.raises(InvalidRequestError, match="the size of ExcludeFrames in bytes"):
        OutgoingCall(request, 0.0, print)


def test_non_hits_of_a_drained_stage_are_merged_into_few_records(bulk_admin):
    harness, run = bulk_admin.harness, large_states.create_staged_run(bulk_admin, 1, wedge_size=5000)
    large_states.save_frames(bulk_admin, run, np.arange(600_000))
    bulk_admin.finish_run(run)
    large_states.commit_wedges(bulk_admin, large_states.mark_hits)
    harness.advance_time(1)
    assert sum(key.startswith(ExclusionRecord.format_key()) for key in harness.store.values) == 3
    harness.restart_coordinator()
    assert bulk_admin.get_status(run).stage_statuses[0].non_hit_frame_count == 360_000


def test_load_reads_large_records_in_small_pages(bulk_admin, monkeypatch):
    monkeypatch.setattr(core, "LOAD_PAGE_BYTES", 1 << 20)
    monkeypatch.setattr(schema, "MIN_COMPRESSED_ERROR_SIZE", 1 << 20)  # The records must stay large.
    harness, run = bulk_admin.harness, bulk_admin.create_run(wedge_size=1)
    large_states.save_frames(bulk_admin, run, np.arange(1500))
    while grants := bulk_admin.claim_wedges(limits.MAX_CLAIM_WEDGE_COUNT, duration=3600):
        for grant in grants:
            bulk_admin.release_lease(grant, large_states.LONG_TEXT)
    page_sizes, execute = [], harness.store.execute

    def record_page(request):
        result = execute(request)
        page_sizes.append(sum(map(len, getattr(result, "values", {}).values())))
        return result

    monkeypatch.setattr(harness.store, "execute", record_page)
    harness.restart_coordinator()
    assert sum(page_sizes) > 6 << 20 and max(page_sizes) < 2 << 20


def test_wedge_map_is_the_same_in_small_pages(admin, run, monkeypatch):
    admin.save_frames(run, [*range(35), *range(40, 70)])
    admin.commit_result(admin.claim_wedge())
    admin.claim_wedge()
    reader = RunReader(ModelRegistry(admin), None, run)
    states = [WedgeState.DONE, WedgeState.LEASED, WedgeState.READY, WedgeState.GAP, *[WedgeState.READY] * 3]
    assert reader.get_wedge_map() == bytes(states)
    monkeypatch.setattr(queries, "MAP_PAGE_SIZE", 3)
    assert reader.get_wedge_map() == bytes(states)


def test_required_records_of_interleaved_senders_are_paged(bulk_admin):
    run = bulk_admin.create_run()
    for index in range(16):
        numbers = np.arange(index, large_states.RUN_FRAME_COUNT, 16)
        large_states.save_frames(bulk_admin, run, numbers, Partition(index, 16))
    pages, request = [], control.GetRequiredRecords(run.run_id)
    while records := bulk_admin.call(request).records:
        pages.append(sum(len(each.decode_numbers()) for each in records if each.series.holds_frames))
        request = control.GetRequiredRecords(run.run_id, records[-1].series)
    assert len(pages) > 1 and sum(pages) == large_states.RUN_FRAME_COUNT


def test_stage_that_is_deleted_between_two_pages_does_not_fail_the_status_of_its_parent(admin):
    run = admin.call(admin.format_staged_run())
    admin.save_frames(run, [0, 2, 4])
    status = admin.wait_for_reply(control.GetRunStatus(run.run_id, 1)).status
    admin.wait_for_reply(control.DeleteRun(admin.call(control.GetRun("run.index")).run_id, force=True))
    complete_lists(ModelRegistry(admin), run.run_id, status, None, None)
    assert (len(status.gaps), status.stage_statuses[0].truncated_lists) == (2, [RunListName.GAPS])
