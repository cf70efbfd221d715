"""Exclusion, pausing and store-only runs."""

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY
from wedgeline.errors import InvalidRequestError, PreconditionError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, unpack_rows


def exclude_frames(client, run, numbers, reason="bad"):
    frames = None if numbers is None else BitMap(numbers).serialize()
    return list(decode_bitmap(client.wait_for_reply(control.ExcludeFrames(run.run_id, frames, reason)).frames))


def list_frame_numbers(grant):
    return [row[0] for row in unpack_rows(grant.table)]


def test_wedges_are_processed_without_their_excluded_gaps(harness, admin, run):
    admin.save_frames(run, set(range(23)) - {5, 22})
    admin.finish_run(run, 23)
    admin.complete_wedges()
    assert admin.get_status(run).blocking_frame_count == 2
    assert exclude_frames(admin, run, None) == [5, 22]
    harness.restart_coordinator()
    admin.complete_wedges()
    assert exclude_frames(admin, run, None) == [5, 22]
    harness.advance_time(PACK_DELAY + 1)
    harness.restart_coordinator()
    results = admin.wait_for_reply(control.ListResults(run.run_id, 0)).results
    excluded = {
        result.wedge_index: result.excluded_frames and list(decode_bitmap(result.excluded_frames)) for result in results
    }
    assert excluded == {0: [5], 1: None, 2: [22]}
    status = admin.get_status(run)
    assert (status.is_complete, status.watermark, status.completed_frame_count) == (True, 3, 21)
    assert (status.missing_frame_count, status.excluded_frame_count, status.blocking_frame_count) == (2, 2, 0)


def test_exclusion_revokes_the_lease_and_forgets_the_failures_of_its_wedge(harness, admin, run):
    admin.save_frames(run, range(20))
    admin.release_lease(admin.claim_wedge(), "crashed on frame 3")
    leased_grant = admin.claim_wedge()
    exclude_frames(admin, run, [3, 10])
    harness.restart_coordinator()
    with pytest.raises(StaleTokenError, match="frames were excluded"):
        admin.commit_result(leased_grant)
    assert admin.get_status(run).failing_wedge_count == 0
    assert list_frame_numbers(admin.claim_wedge()) == [0, 1, 2, 4, 5, 6, 7, 8, 9]
    assert list_frame_numbers(admin.claim_wedge()) == list(range(11, 20))


def test_refused_exclusion_changes_nothing(admin, run):
    admin.save_frames(run, range(20))
    admin.finish_run(run)
    admin.commit_result(admin.claim_wedge())
    grant = admin.claim_wedge()
    with pytest.raises(PreconditionError, match="wedges 0 of run run already have a result"):
        exclude_frames(admin, run, [9, 10])
    with pytest.raises(InvalidRequestError, match="no frame 20"):
        exclude_frames(admin, run, [10, 20])
    admin.commit_result(grant)
    assert admin.get_status(run).excluded_frames == []


def test_wedge_whose_frames_are_all_excluded_is_skipped(harness, admin, run):
    admin.save_frames(run, range(35))
    admin.release_lease(admin.claim_wedge(), "failed")
    exclude_frames(admin, run, [*range(10), *range(30, 35)])
    admin.complete_wedges()
    assert admin.get_status(run).watermark == 3
    admin.finish_run(run)
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert (status.watermark, status.completed_wedge_count, status.skipped_wedge_count) == (4, 2, 2)
    assert status.is_complete


def test_watermark_does_not_pass_excluded_wedges_that_may_never_exist(admin, run):
    admin.save_frames(run, range(10))
    exclude_frames(admin, run, range(10, 50))
    admin.complete_wedges()
    assert admin.get_status(run).watermark == 1
    admin.finish_run(run, 25)
    status = admin.get_status(run)
    assert (status.watermark, status.wedge_count, status.excluded_frame_count) == (3, 3, 15)


@pytest.mark.parametrize(
    "moment", ["before the grant", "before a second grant", "during the lease", "after the result"]
)
def test_optional_frame_is_late_only_if_the_grant_of_the_result_preceded_it(harness, admin, run, moment):
    admin.save_frames(run, range(1, 10))
    exclude_frames(admin, run, None)
    if moment != "before the grant":
        request = admin.format_claim()
        grant = admin.call(request)
    if moment == "after the result":
        admin.commit_result(grant)
    admin.save_frames(run, [0])
    harness.restart_coordinator()
    if moment == "before a second grant":
        admin.release_lease(grant)
    if moment != "after the result":
        grant = admin.call(request) if moment == "during the lease" else admin.claim_wedge()
        admin.commit_result(grant)
    harness.restart_coordinator()
    late_count, status = int(not moment.startswith("before")), admin.get_status(run)
    assert list_frame_numbers(grant) == list(range(late_count, 10))
    assert (status.late_frame_count, status.excluded_frame_count) == (late_count, late_count)
    admin.create_run("second", source=run)
    assert list_frame_numbers(admin.claim_wedge()) == list(range(10))


def test_gaps_that_a_sender_may_have_saved_are_not_excluded(harness, admin, run):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    sender.report_frames(session_id, [0, 4], failures=[control.FailedFrames(BitMap([1, 2]).serialize(), "refused")])
    exclusion = admin.send(control.ExcludeFrames(run.run_id, None, "missing"))
    sender.report_frames(session_id)
    sender.report_frames(session_id, [2])
    assert list(decode_bitmap(exclusion.reply.frames)) == [1]


def test_many_reasons_take_a_bounded_number_of_keys(harness, admin, run):
    for number in range(100):
        exclude_frames(admin, run, [number], f"reason {number}")
    harness.restart_coordinator()
    assert sum(b"/exclusion/" in key for key in harness.store.values) == 65
    assert admin.get_status(run).excluded_frame_count == 100
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.restart_coordinator()


def test_paused_run_grants_nothing_and_keeps_its_leases(harness, admin, run):
    admin.save_frames(run, range(20))
    grant = admin.claim_wedge()
    admin.call(control.SetPaused(run.run_id, True))
    harness.restart_coordinator()
    assert "run resume run" in admin.claim_wedge().reason
    admin.commit_result(grant)
    claim = admin.send(admin.format_claim(wait_seconds=60))
    admin.call(control.SetPaused(run.run_id, False))
    assert claim.reply.wedge_index == 1


def test_store_only_run_completes_without_results_and_can_be_reprocessed(harness, admin):
    run = admin.create_run(processor=None)
    admin.save_frames(run, range(15))
    admin.finish_run(run)
    harness.advance_time(PACK_DELAY + 1)
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert (status.is_complete, status.is_packed, status.backlog_wedge_count) == (True, True, 0)
    assert admin.get_cluster_status().problems == []
    assert admin.get_status(admin.create_run("second", source=run)).backlog_wedge_count == 2


def test_series_facts_outlive_a_takeover_and_the_original_run(harness, admin, run):
    second_run = admin.create_run("second", source=run)
    assert not admin.get_status(second_run).has_unordered_frames
    admin.call(control.RecordSeriesFacts(run.run_id, has_unordered_frames=True))
    for dates in (["first"], ["first", "first"], ["first", "second"], ["first", "first"], ["first"]):
        admin.call(control.RecordSeriesFacts(run.run_id, series_dates=dates))
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.restart_coordinator()
    assert admin.get_status(second_run).has_unordered_frames
    assert admin.get_status(second_run).series_dates == ["first", "second"]
