"""Status and the page show true figures for runs of hits, stages and archived frames. Wedges have 10 frames."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.dashboard.test_hit_profile import create_profile, get_counts
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_retention import release_frames
from tests.unit.registry.test_stage_health import create_groups
from tests.unit.registry.test_stages import claim_stage_wedge, commit_hits, complete_stage, list_frames
from wedgeline.dashboard import views
from wedgeline.dashboard.monitor import parse_search
from wedgeline.health import indicators
from wedgeline.health.group_table import create_group_table
from wedgeline.protocol import control

HITS = [1, 2, 25]


def create_finished_run(admin, frame_count=30, stage_names=(), **fields):
    run = admin.call(admin.format_staged_run(stage_names=stage_names, **fields))
    admin.save_frames(run, range(frame_count))
    admin.finish_run(run, frame_count)
    return run


def commit_wedges(admin, processor="processor", has_counter=True, has_groups=False):
    """Commit every wedge that can be claimed. Its hits are its frames among `HITS`."""
    while isinstance(grant := claim_stage_wedge(admin, processor), control.Grant):
        hits = BitMap(list_frames(grant)) & BitMap(HITS)
        commit = admin.format_commit(grant, counters={"hits": len(hits)} if has_counter else {})
        groups = create_groups(list_frames(grant)) if has_groups else {}
        admin.wait_for_reply(replace(commit, hit_frames=hits.serialize(), is_complete=True, groups=groups))


def list_rows_by_hit_rate(admin):
    return views.create_run_page(admin.call(control.SearchRuns("", True, 0, 10, {}))).runs


def get_hit_rate(admin, run):
    return indicators.list_run_indicators(admin.get_status(run))["hit_rate"].value


def test_stage_and_its_groups_have_no_hit_rate_and_its_non_hits_are_no_loss(admin):
    parent = create_finished_run(admin, stage_names=["index"], group_by="key")
    for processor in ("processor", "index"):
        commit_wedges(admin, processor, has_groups=True)
    stage = admin.call(control.GetRun("run.index"))
    assert (get_hit_rate(admin, parent), get_hit_rate(admin, stage)) == ("10.0%", "-")
    status = admin.get_status(stage)
    assert [row[:4] for row in create_group_table(status).rows] == [["All frames", "3", "3", "-"], ["a", "3", "3", "-"]]
    assert status.summary == "Complete: 2 wedges done"
    assert indicators.describe_run_details(status).endswith("watermark 3, 27 frames skipped as non-hits")


def test_run_of_hits_has_no_hit_rate_and_is_last_in_the_list(admin):
    source = create_finished_run(admin)
    commit_wedges(admin)
    run = admin.create_run("hits", source=source, non_hit_frames=(BitMap(range(30)) - BitMap(HITS)).serialize())
    commit_wedges(admin)
    assert [(row.state.label, row.hit_rate) for row in list_rows_by_hit_rate(admin)] == [
        ("run", "10.0%"),
        ("hits", "-"),
    ]
    assert get_hit_rate(admin, run) == "-"
    assert get_counts(create_profile(admin, run), admin.get_status(run)) == []
    assert views.create_run_view(admin.get_status(run), b"", []).hit_run is None


def test_discarded_non_hits_count_in_the_plot_and_give_a_stage_no_hit_rate(harness, admin):
    source = create_finished_run(admin)
    commit_wedges(admin)
    harness.advance_time(1)
    release_frames(harness, keeps_only_hits=True)
    request = replace(admin.format_staged_run("again"), source_run_id=source.run_id, reserved_frame_set_id=None)
    run = admin.call(request)
    for processor in ("processor", "index"):
        commit_wedges(admin, processor)
    assert get_counts(create_profile(admin, run), admin.get_status(run)) == [(2, 10), (0, 10), (1, 10)]
    assert (get_hit_rate(admin, run), get_hit_rate(admin, admin.call(control.GetRun("again.index")))) == ("10.0%", "-")


def test_hit_frames_give_a_hit_rate_without_a_counter(admin):
    source = create_finished_run(admin, labels={"note": "new nozzle", "sample": "lysozyme"})
    commit_wedges(admin, has_counter=False)
    admin.create_run("newer")
    assert get_hit_rate(admin, source) == "10.0%"
    row = list_rows_by_hit_rate(admin)[0]
    assert (row.state.label, row.hit_rate) == ("run", "10.0%")
    assert parse_search(row.labels) == ("", {"note": "new nozzle", "sample": "lysozyme"})


def test_hit_frames_of_only_some_results_give_no_hit_rate(admin):
    run = create_finished_run(admin)
    for hits in ([1], None):
        commit_hits(admin, hits)
    assert get_hit_rate(admin, run) == "-"


def test_run_is_grey_and_has_a_backlog_until_its_stage_is_drained(admin):
    parent = create_finished_run(admin, 50, ["index"])
    for index in range(5):
        commit_hits(admin, [10 * index])
    admin.commit_result(claim_stage_wedge(admin))
    grant = claim_stage_wedge(admin)

    def get_figures():
        status = admin.get_status(parent)
        headline = indicators.select_headline(admin.get_cluster_status(), status)
        view = views.create_run_view(status, b"", [])
        return headline.value, headline.level, view.indicators["backlog"].value, view.progress

    assert get_figures() == ("Draining", "neutral", "4", 0.2)
    admin.commit_result(grant)
    complete_stage(admin)
    assert get_figures() == ("Complete", "good", "0", 1.0)


def test_run_that_counts_no_hits_and_indexes_nothing_is_a_warning(admin):
    run = create_finished_run(admin, 10)
    admin.commit_result(admin.claim_wedge(), counters={"indexed": 0})
    assert admin.get_status(run).summary.startswith("Nothing indexed: none of 10 frames was indexed")


@pytest.mark.parametrize("unarchived_count", [0, 5])
def test_archived_frames_are_not_lost_with_their_receivers(harness, admin, unarchived_count):
    run = admin.create_run(processor=None)
    admin.save_frames(run, range(20))
    ModelArchiver(harness, may_release=False).complete_jobs()
    admin.save_frames(run, range(20, 20 + unarchived_count))
    for receiver in harness.receivers[:2]:
        receiver.stop()
    harness.advance_time(10)
    status, cluster = admin.get_status(run), admin.get_cluster_status()
    assert (status.lost_frame_count, status.required_lost_frame_count) == (unarchived_count, unarchived_count)
    assert [(gap.first_frame, gap.last_frame) for gap in status.lost_frames] == [(20, 24)] * bool(unarchived_count)
    assert (cluster.lost_record_count, cluster.archive_only_frame_count) == (unarchived_count, 20)
    assert ("Data unreachable" in [finding.title for finding in cluster.findings]) == bool(unarchived_count)
    assert indicators.describe_replication(cluster).value == ("unreachable" if unarchived_count else "archive only")


def test_run_whose_sender_closed_without_an_expected_count_names_the_finish(admin, run):
    admin.save_frames(run, range(15))
    admin.complete_wedges()
    assert admin.get_status(run).summary == (
        "Waiting for frames: 15 frames saved; no sender is open, so if the acquisition has ended, "
        "use `wedgeline run finish run`"
    )
