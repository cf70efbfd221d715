"""A stage processes the hits of each result of its parent. Wedges have 10 frames."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, Harness
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs
from tests.unit.registry.test_archiving import get_counts, list_held_frames
from tests.unit.registry.test_retention import delete_run, release_frames
from wedgeline.errors import InvalidRequestError, RunExistsError, RunNotFoundError
from wedgeline.health.group_table import create_group_table
from wedgeline.protocol import control, limits
from wedgeline.protocol.groups import FrameGroup, GroupStatus
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry.model.exclusions import NON_HIT_BLOCK_SIZE
from wedgeline.registry.model.frame_set import parse_rows


@pytest.fixture
def parent(admin):
    return admin.call(admin.format_staged_run())


@pytest.fixture
def stage(admin, parent):
    return admin.call(control.GetRun("run.index"))


def format_hit_commit(client, hits, is_complete=True):
    """Claim the next wedge of the parent."""
    hit_frames = None if hits is None else BitMap(hits).serialize()
    commit = client.format_commit(client.claim_wedge(duration=1000))
    return replace(commit, hit_frames=hit_frames, is_complete=is_complete)


def commit_hits(client, hits, is_complete=True):
    client.wait_for_reply(format_hit_commit(client, hits, is_complete))


def claim_stage_wedge(client, processor="index"):
    return client.wait_for_reply(replace(client.format_claim(wait_seconds=0.1), processor=processor))


def list_frames(grant):
    return parse_rows(grant.table)["number"].tolist()


def complete_stage(client, processor="index"):
    """Return the frames of each wedge that can be claimed now."""
    frames = {}
    while isinstance(grant := claim_stage_wedge(client, processor), control.Grant):
        client.commit_result(grant)
        frames[grant.wedge_index] = list_frames(grant)
    return frames


def exclude_frames(client, run, frames):
    data = None if frames is None else BitMap(frames).serialize()
    return client.wait_for_reply(control.ExcludeFrames(run.run_id, data, "by hand"))


def list_run_names(client):
    return [info.name for info in client.call(control.ListRuns()).runs]


def record_stored_states(harness, action):
    """Return the contents of the store after each transaction of `action`."""
    states, execute = [], harness.store.execute

    def record_state(request):
        reply = execute(request)
        states.append(dict(harness.store.values))
        return reply

    harness.store.execute = record_state
    action()
    del harness.store.execute
    return states


def take_over_from(harness, values):
    """The receivers forget the positions that they have seen, which may be later than `values`."""
    for receiver in harness.receivers:
        receiver.stop()
        receiver.client = harness.create_client(receiver.info.name)
        receiver.start()
    harness.nodes.clear()
    harness.store.values = dict(values)
    harness.start_node("coordinator-0")
    harness.advance_time(1)
    return harness.create_client()


# Creation


def test_stage_shares_the_frames_of_its_parent(admin, parent, stage):
    assert (stage.parent_run_id, stage.frame_set_id) == (parent.run_id, parent.frame_set_id)
    assert (stage.processor, stage.original_run, parent.stage_names) == ("index", ("run", 10), ["index"])
    assert parent.run_id < parent.frame_set_id < stage.run_id, "recovery tells a run's role from the order of the ids"
    assert (admin.get_status(parent).parent, admin.get_status(stage).parent) == (None, "run")
    assert (admin.get_status(parent).stages, admin.get_status(stage).stages) == (["run.index"], [])


def test_parent_and_stages_are_created_in_one_transaction():
    harness = Harness(operation_limit=1)
    admin = harness.create_client()
    request = admin.format_staged_run(stage_names=("a", "b"))
    states = record_stored_states(harness, lambda: admin.call(request))
    assert admin.call(request).run_id == request.run_id
    assert {tuple(list_run_names(take_over_from(harness, state))) for state in states} == {("run", "run.a", "run.b")}


def test_taken_name_of_a_stage_creates_nothing(admin):
    admin.create_run("run.index")
    with pytest.raises(RunExistsError, match=r"run\.index"):
        admin.call(admin.format_staged_run())
    assert list_run_names(admin) == ["run.index"]


@pytest.mark.parametrize(
    ("stage_names", "fields", "message"),
    [
        (["a", "a"], {}, "more than once"),
        (["a/b"], {}, "stage name"),
        (["a" * 125], {}, "run name"),
        ([f"s{index}" for index in range(limits.MAX_STAGE_COUNT + 1)], {}, "number of stages"),
        (["a"], {"processor": None}, "needs a processor"),
        (["a"], {"reserved_frame_set_id": None}, "not reserved"),
    ],
)
def test_invalid_stages_create_nothing(admin, stage_names, fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        admin.call(replace(admin.format_staged_run(stage_names=stage_names), **fields))
    assert list_run_names(admin) == []


# Wedges


def test_wedge_is_granted_with_the_hits_of_the_parents_result(harness, admin, parent, stage):
    admin.save_frames(parent, range(10))
    claim = harness.create_client().send(replace(admin.format_claim(wait_seconds=10), processor="index"))
    commit = format_hit_commit(admin, [2, 7])
    assert claim.reply is None
    admin.call(commit)
    assert list_frames(claim.reply) == [2, 7]
    assert list(decode_bitmap(claim.reply.excluded_frames)) == [0, 1, 3, 4, 5, 6, 8, 9]


@pytest.mark.parametrize(("hits", "is_complete"), [(None, True), ([2], False)])
def test_result_that_does_not_classify_its_frames_passes_on_all(admin, parent, hits, is_complete):
    admin.save_frames(parent, range(10))
    commit_hits(admin, hits, is_complete)
    assert complete_stage(admin) == {0: list(range(10))}


def test_wedges_without_hits_are_skipped(harness, admin, parent, stage):
    admin.save_frames(parent, range(25))
    admin.finish_run(parent)
    drained = harness.create_client().send(control.GetRunStatus(stage.run_id, 0, 100))
    commit_hits(admin, [])
    commit_hits(admin, [13])
    assert complete_stage(admin) == {1: [13]}
    assert drained.reply is None
    commit_hits(admin, [])
    status = drained.reply.status
    assert (status.is_complete, status.watermark, status.skipped_wedge_count) == (True, 3, 2)
    assert (status.completed_frame_count, status.excluded_frame_count) == (1, 24)
    harness.restart_coordinator()


def test_waiting_stage_is_neither_drained_nor_stalled(harness, admin, parent, stage):
    admin.save_frames(parent, range(20))
    admin.finish_run(parent)
    harness.advance_time(40)
    status = admin.get_status(stage)
    assert (status.is_drained, status.backlog_wedge_count, status.awaiting_parent_wedge_count) == (False, 0, 2)
    assert [finding.title for finding in status.findings] == ["Waiting for parent"]
    assert claim_stage_wedge(admin) == control.NoWork(0, 1, None)


def test_each_stage_gets_the_hits(admin):
    parent = admin.call(admin.format_staged_run(stage_names=("a", "b")))
    admin.save_frames(parent, range(10))
    commit_hits(admin, [4])
    assert (complete_stage(admin, "a"), complete_stage(admin, "b")) == ({0: [4]}, {0: [4]})


def test_no_takeover_separates_a_result_from_the_exclusion_of_its_non_hits():
    harness = Harness(operation_limit=1)
    admin = harness.create_client()
    parent = admin.call(admin.format_staged_run(wedge_size=3000))
    admin.save_frames(parent, range(3000, 6000))
    hits = [NON_HIT_BLOCK_SIZE - 1, NON_HIT_BLOCK_SIZE]
    commit = format_hit_commit(admin, hits)
    states = [dict(harness.store.values), *record_stored_states(harness, lambda: admin.call(commit))]
    for state in states:
        client = take_over_from(harness, state)
        assert complete_stage(client) == ({1: hits} if client.get_status(parent).completed_wedge_count else {})


def test_hits_survive_packing_and_takeovers(harness, admin, parent, stage):
    admin.save_frames(parent, range(40))
    exclude_frames(admin, stage, [31])
    commit_hits(admin, [1])
    commit_hits(admin, [11])
    admin.commit_result(claim_stage_wedge(admin))
    harness.wait_until(lambda: admin.get_status(parent).is_packed, timeout=2 * PACK_DELAY)
    harness.restart_coordinator()
    assert complete_stage(admin) == {1: [11]}
    exclude_frames(admin, stage, [32])
    commit_hits(admin, [21])
    commit_hits(admin, [30, 31, 32])
    harness.restart_coordinator()
    assert complete_stage(admin) == {2: [21], 3: [30]}


def test_commit_rewrites_only_a_small_record_of_the_stage(harness, admin):
    parent = admin.call(admin.format_staged_run(wedge_size=1024))
    admin.save_frames(parent, range(20 * 1024))
    for first_frame in range(0, 20 * 1024, 1024):
        commit = format_hit_commit(admin, range(first_frame, first_frame + 1024, 10))
        previous_values = dict(harness.store.values)
        admin.call(commit)
        changes = harness.store.values.items() - previous_values.items()
        (size,) = [len(value) for key, value in changes if b"/exclusion/" in key]
        assert size < 2000


# Gaps and exclusions


def test_gap_blocks_the_stage_until_the_parent_excludes_it(admin, parent, stage):
    admin.save_frames(parent, set(range(20)) - {5})
    admin.finish_run(parent)
    commit_hits(admin, [12])
    assert complete_stage(admin) == {1: [12]}
    status = admin.get_status(stage)
    assert (status.is_drained, status.is_complete) == (True, False)
    assert "wedgeline run exclude run --gaps" in status.summary
    exclude_frames(admin, parent, None)
    assert not admin.get_status(stage).is_drained
    commit_hits(admin, None)
    assert complete_stage(admin) == {0: [0, 1, 2, 3, 4, 6, 7, 8, 9]}
    assert admin.get_status(stage).is_complete


def test_gap_that_only_the_stage_excludes_leaves_it_incomplete(admin, parent, stage):
    admin.save_frames(parent, set(range(10)) - {5})
    admin.finish_run(parent)
    exclude_frames(admin, stage, None)
    status = admin.get_status(stage)
    assert (status.is_drained, status.is_complete, status.blocking_frame_count) == (True, False, 1)
    assert "1 frame (5) not saved" in status.summary and "wedgeline run exclude run --gaps" in status.summary
    exclude_frames(admin, parent, None)
    commit_hits(admin, [4])
    assert complete_stage(admin) == {0: [4]}
    assert admin.get_status(stage).is_complete


def test_exclusion_of_the_parent_reaches_the_stage_despite_a_takeover():
    harness = Harness(operation_limit=1)
    admin = harness.create_client()
    parent = admin.call(admin.format_staged_run())
    stage = admin.call(control.GetRun("run.index"))
    admin.save_frames(parent, range(20))
    for state in record_stored_states(harness, lambda: exclude_frames(admin, parent, range(8, 20))):
        client = take_over_from(harness, state)
        commit_hits(client, None)
        assert complete_stage(client) == {0: list(range(8))}
        status = client.get_status(stage)
        assert (status.watermark, [gap.reason for gap in status.excluded_frames]) == (2, ["by hand"])


# Deletion, the archive and restores


def test_stage_of_a_deleted_parent_gets_the_unclassified_wedges_whole(harness, admin, parent, stage):
    admin.save_frames(parent, range(20))
    commit_hits(admin, [3])
    delete_run(admin, parent)
    harness.restart_coordinator()
    assert complete_stage(admin) == {0: [3], 1: list(range(10, 20))}
    assert admin.get_status(stage).parent is None


def test_parent_continues_without_its_deleted_stage(harness, admin, parent, stage):
    admin.save_frames(parent, range(20))
    commit_hits(admin, [3])
    delete_run(admin, stage)
    commit_hits(admin, [13])
    harness.restart_coordinator()
    assert not any(b"/exclusion/" in key for key in harness.store.values)
    with pytest.raises(RunNotFoundError):
        admin.get_status(stage)


def test_keep_hits_discards_only_the_non_hits_of_the_parent(harness, admin, parent, stage):
    admin.save_frames(parent, range(30))
    admin.finish_run(parent)
    exclude_frames(admin, parent, [9])
    for hits in ([1, 2], [], None):
        commit_hits(admin, hits)
    commit = admin.format_commit(claim_stage_wedge(admin))
    admin.call(replace(commit, hit_frames=BitMap([1]).serialize()))
    complete_stage(admin)
    harness.advance_time(1)
    release_frames(harness, keeps_only_hits=True)
    assert get_counts(admin, parent) == (13, 30, 17), "frames 1, 2, 9 and 20 to 29 are archived"
    assert admin.get_status(stage).is_complete


@pytest.mark.parametrize("is_discarded", [False, True])
def test_archived_stage_is_deleted_without_force_after_its_parent(harness, admin, parent, stage, is_discarded):
    admin.save_frames(parent, range(10))
    admin.finish_run(parent)
    commit_hits(admin, [3])
    complete_stage(admin)
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    if is_discarded:
        complete_all_jobs(harness, archiver)
    delete_run(admin, parent)
    harness.restart_coordinator()
    harness.advance_time(15)
    complete_all_jobs(harness, archiver)
    assert admin.get_status(stage).is_archived
    assert get_counts(admin, stage) == ((1, 0, 9) if is_discarded else (10, 0, 0))
    delete_run(admin, stage)
    assert list_held_frames(harness) == []


def test_released_wedge_that_awaits_its_parent_is_not_counted_as_unreadable(harness, admin, parent, stage):
    admin.save_frames(parent, range(10))
    harness.advance_time(1)
    release_frames(harness)
    claim = replace(admin.format_claim(), processor="index", unreadable_run_ids=(stage.run_id,))
    assert admin.wait_for_reply(claim) == control.NoWork(0, 1, None)
    commit_hits(admin, [3])
    grant = claim_stage_wedge(admin)
    assert list(decode_bitmap(grant.archived.frames)) == list_frames(grant) == [3]


@pytest.mark.parametrize("is_stage_deleted", [False, True])
def test_parent_is_archived_only_with_the_results_of_its_stage(harness, admin, parent, stage, is_stage_deleted):
    archiver = ModelArchiver(harness)
    admin.save_frames(parent, range(10))
    admin.finish_run(parent)
    commit_hits(admin, [1])
    complete_all_jobs(harness, archiver)
    status = admin.get_status(parent)
    assert status.is_complete and not status.is_archived
    assert status.findings[0].stage_name == "run.index"
    if is_stage_deleted:
        delete_run(admin, stage)
    else:
        complete_stage(admin)
        assert not admin.get_status(parent).is_archived, "the result of the stage is only on the receivers"
        assert admin.get_status(parent).summary.endswith("not archived yet, counting run.index")
        complete_all_jobs(harness, archiver)
        assert admin.get_status(stage).is_archived
    assert admin.get_status(parent).is_archived


def test_parent_without_hits_is_archived_with_its_empty_stage(harness, admin, parent, stage):
    archiver = ModelArchiver(harness)
    admin.save_frames(parent, range(10))
    admin.finish_run(parent)
    commit_hits(admin, [])
    complete_all_jobs(harness, archiver)
    assert admin.get_status(parent).is_archived and admin.get_status(stage).is_archived


@pytest.mark.parametrize(("hits", "hit_count", "indexing_rate"), [(None, 4, 0.25), ([1, 2], 2, 0.5), ([], 0, None)])
def test_stage_result_without_hit_frames_counts_each_frame_as_a_hit(harness, admin, hits, hit_count, indexing_rate):
    parent = admin.call(admin.format_staged_run(group_by="key"))
    admin.save_frames(parent, range(10))
    commit = format_hit_commit(admin, [1, 2, 3, 4])
    admin.wait_for_reply(replace(commit, groups={"a": FrameGroup(BitMap(range(10)).serialize())}))
    commit = admin.format_commit(claim_stage_wedge(admin))
    groups = {"a": FrameGroup(BitMap([1, 2, 3, 4]).serialize(), {1: 1})}
    admin.wait_for_reply(replace(commit, groups=groups, hit_frames=None if hits is None else BitMap(hits).serialize()))
    harness.restart_coordinator()
    group = admin.get_status(admin.call(control.GetRun("run.index"))).groups["a"]
    assert (group, group.indexing_rate) == (GroupStatus(4, hit_count, 1, 1), indexing_rate)


@pytest.mark.parametrize(("parent_hits", "hit_count"), [([1, 2], 2), (None, 0)])
def test_blanks_of_a_wedge_that_the_parent_passes_on_whole_are_not_hits(admin, parent_hits, hit_count):
    parent = admin.call(replace(admin.format_staged_run(), group_by="key"))
    stage = admin.call(control.GetRun("run.index"))
    admin.save_frames(parent, range(10))
    frames = BitMap(range(10)).serialize()
    admin.wait_for_reply(replace(format_hit_commit(admin, parent_hits, False), groups={"a": FrameGroup(frames)}))
    groups = {"a": FrameGroup(frames, {1: 1, 2: 1})}
    admin.wait_for_reply(replace(admin.format_commit(claim_stage_wedge(admin)), groups=groups))
    assert admin.get_status(stage).groups == {"a": GroupStatus(10, hit_count, 2, 2, 0 if parent_hits else 10)}
    assert create_group_table(admin.get_status(parent)).rows[0][-1] == "20.0% of 10"


def test_stage_has_one_indexing_rate_in_its_own_table_and_in_that_of_its_parent(admin):
    parent = admin.call(admin.format_staged_run(group_by="key"))
    admin.save_frames(parent, range(20))
    for first_frame, parent_hits, own_hits in ((0, [1, 2, 3, 4], [1, 2]), (10, None, [])):
        groups = {"a": FrameGroup(BitMap(range(first_frame, first_frame + 10)).serialize())}
        admin.wait_for_reply(replace(format_hit_commit(admin, parent_hits), groups=groups))
        grant = claim_stage_wedge(admin)
        groups = {"a": FrameGroup(BitMap(list_frames(grant)).serialize(), dict.fromkeys(own_hits, 1))}
        admin.wait_for_reply(
            replace(admin.format_commit(grant), groups=groups, hit_frames=BitMap(own_hits).serialize())
        )
    for run in (parent, admin.call(control.GetRun("run.index"))):
        assert [row[-1] for row in create_group_table(admin.get_status(run)).rows] == ["14.3% of 14"] * 2
