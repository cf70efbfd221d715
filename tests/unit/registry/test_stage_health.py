"""The status of a run covers its stages, and is not ok while nothing is indexed. Wedges have 10 frames."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.test_stages import claim_stage_wedge, commit_hits, format_hit_commit
from wedgeline.client.reprocessing import find_non_hits
from wedgeline.health import indicators
from wedgeline.health.group_table import create_group_table
from wedgeline.protocol import control
from wedgeline.protocol.groups import MISSING_GROUP, FrameGroup

HITS = [1, 2, 3, 4]


def create_groups(frames, name="a", indexed_count=0):
    return {name: FrameGroup(BitMap(frames).serialize(), dict.fromkeys(list(frames)[:indexed_count], 1))}


def create_finished_run(admin, request):
    run = admin.call(replace(request, group_by="key"))
    admin.save_frames(run, range(10))
    admin.finish_run(run, 10)
    return run


@pytest.fixture
def parent(admin):
    """A complete run, whose stage has one wedge of `HITS` to process."""
    parent = create_finished_run(admin, admin.format_staged_run())
    admin.wait_for_reply(replace(format_hit_commit(admin, HITS), groups=create_groups(range(10))))
    return parent


def commit_stage_wedge(admin, grant, indexed_count):
    commit = admin.format_commit(grant, counters={"hits": 3, "indexed": indexed_count})
    admin.wait_for_reply(replace(commit, groups=create_groups(HITS, indexed_count=indexed_count)))


def test_run_is_not_shown_as_complete_before_its_stage(harness, admin, parent):
    harness.advance_time(6)
    status, cluster = admin.get_status(parent), admin.get_cluster_status()
    assert (status.is_complete, status.health) == (True, "warning")
    assert status.summary.startswith("No workers: stage run.index: ")
    assert [finding.run_name for finding in cluster.findings] == ["run.index"]
    assert indicators.list_notices(cluster, status) == []
    assert indicators.list_run_indicators(status)["progress"].detail.endswith("run.index: 0 of 1")
    grant = claim_stage_wedge(admin)
    assert admin.get_status(parent).summary.startswith("Starting: stage run.index: ")
    commit_stage_wedge(admin, grant, 1)
    assert admin.get_status(parent).summary.startswith("Complete: ")


def test_stage_that_indexes_nothing_is_a_warning_of_the_run_and_the_cluster(harness, admin, parent):
    commit_stage_wedge(admin, claim_stage_wedge(admin), 0)
    harness.advance_time(6)
    status = admin.get_status(parent)
    assert status.summary.startswith("Nothing indexed: stage run.index: none of 4 hits")
    assert "`wedgeline run reprocess run NEW`" in status.summary
    assert admin.get_cluster_status().summary.startswith("Nothing indexed: run run.index: ")
    assert create_group_table(status).rows[1] == ["a", "10", "4", "40.0%", "0", "0", "0.0% of 4"]


def test_counters_without_frame_numbers_give_the_groups_no_figures(admin):
    run = create_finished_run(admin, admin.format_staged_run(stage_names=()))
    commit = admin.format_commit(admin.claim_wedge(), counters={"hits": 4, "indexed": 2})
    admin.wait_for_reply(replace(commit, groups=create_groups(range(10))))
    status = admin.get_status(run)
    assert create_group_table(status).rows == [[name, "10", *[indicators.NO_VALUE] * 5] for name in ("All frames", "a")]
    assert status.groups["a"].hit_rate is None
    assert indicators.list_run_indicators(status)["counter-indexed"].detail.endswith("50.0% of 4 hits")


@pytest.mark.parametrize(("unclassified_count", "title"), [(2, "Unclassified frames"), (1, "Complete")])
def test_many_unclassified_frames_are_a_warning(harness, admin, unclassified_count, title):
    run = create_finished_run(admin, admin.format_staged_run(stage_names=()))
    commit = replace(format_hit_commit(admin, HITS), groups=create_groups(range(10)))
    admin.wait_for_reply(replace(commit, counters={"hits": 2, "unclassified": unclassified_count}))
    harness.advance_time(6)
    assert admin.get_status(run).findings[0].title == title


@pytest.mark.parametrize(("group_name", "title"), [(MISSING_GROUP, "No groups"), ("a", "Complete")])
def test_key_that_no_image_has_is_a_warning(harness, admin, group_name, title):
    run = create_finished_run(admin, admin.format_staged_run(stage_names=()))
    admin.wait_for_reply(replace(format_hit_commit(admin, HITS), groups=create_groups(range(10), group_name)))
    harness.advance_time(6)
    assert admin.get_status(run).findings[0].title == title


def test_deleted_stage_leaves_no_finding(harness, admin, parent):
    admin.wait_for_reply(control.DeleteRun(admin.call(control.GetRun("run.index")).run_id, force=True))
    harness.advance_time(6)
    assert admin.get_status(parent).summary.startswith("Complete: ")


def test_finding_of_a_run_hides_no_other_finding_of_its_stage_with_that_title(harness, admin):
    parent = admin.call(admin.format_staged_run())
    admin.save_frames(parent, range(20))
    commit_hits(admin, HITS)
    harness.advance_time(6)
    findings = [(finding.title, finding.stage_name) for finding in admin.get_status(parent).findings]
    assert findings == [("No workers", None), ("No workers", "run.index")]


def test_stage_that_falls_behind_after_the_last_frame_asks_for_workers(harness, admin):
    parent = admin.call(admin.format_staged_run())
    admin.save_frames(parent, range(2000))
    admin.finish_run(parent, 2000)
    grant = None
    for second in range(20):
        for wedge_index in range(5 * second, 5 * second + 5):
            commit_hits(admin, [10 * wedge_index])
        if grant:
            admin.commit_result(grant)
        grant = claim_stage_wedge(admin)
        harness.advance_time(1)
    status = admin.get_status(parent)
    assert ("Falling behind", "run.index") in [(finding.title, finding.stage_name) for finding in status.findings]
    assert status.stage_statuses[0].additional_worker_count >= 4


def test_advice_for_a_run_of_hits_keeps_the_selection(harness, admin):
    source = create_finished_run(admin, admin.format_staged_run(stage_names=()))
    non_hits = (BitMap(range(10)) - BitMap(HITS)).serialize()
    run_id = admin.call(control.ReserveRun("hits", 0)).run_id
    run = admin.call(control.CreateRun(run_id, "hits", "index", 10, b"{}", {}, None, source.run_id, "wait", non_hits))
    commit_stage_wedge(admin, claim_stage_wedge(admin), 0)
    harness.advance_time(6)
    status = admin.get_status(run)
    assert "`wedgeline run reprocess hits NEW --hits-only`" in status.summary
    assert find_non_hits(status, 10, []) == BitMap(range(10)) - BitMap(HITS)
