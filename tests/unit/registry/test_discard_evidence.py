"""`--keep hits` discards a frame only if a result declares that it is no hit. Wedges have 10 frames."""

import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import get_counts
from tests.unit.registry.test_retention import list_titles, release_frames
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import batches, schema
from wedgeline.registry.archive.generations import compute_version
from wedgeline.registry.model.run import PackedWedges
from wedgeline.registry.retention.discards import DiscardPolicy


def commit_marks(admin, hit_frames, unclassified_frames=(), **fields):
    unclassified = BitMap(unclassified_frames).serialize() if unclassified_frames else None
    grant = admin.claim_wedge(wait_seconds=1)
    admin.commit_result(grant, hit_frames=BitMap(hit_frames).serialize(), unclassified_frames=unclassified, **fields)


def create_hits_only_run(admin, source, hit_frames):
    run_id = admin.call(control.ReserveRun("hits", 0)).run_id
    non_hits = (BitMap(range(10)) - BitMap(hit_frames)).serialize()
    admin.call(
        control.CreateRun(run_id, "hits", "processor", 10, b"{}", {}, None, source.run_id, non_hit_frames=non_hits)
    )


@pytest.fixture
def run(admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    return run


@pytest.mark.parametrize(
    "marks",
    [
        {"hit_frames": [], "unclassified_frames": [4]},
        {"hit_frames": [4], "counters": {"hits": 0, "unclassified": 1}},  # As `peakfinder` stored it in 0.4.1.
    ],
)
def test_unclassified_frame_does_not_count_as_a_hit_of_its_run(harness, admin, run, marks):
    commit_marks(admin, **marks)
    release_frames(harness, keeps_only_hits=True)
    assert get_counts(admin, run) == (10, 10, 0)
    assert "No hits" in list_titles(admin, run)


def test_unclassified_frame_is_archived_with_the_hits(harness, admin, run):
    commit_marks(admin, [3], [4])
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [[3, 4]]
    assert admin.get_status(run).hit_frame_count == 1


@pytest.mark.parametrize("is_packed", [False, True])
def test_wedge_without_a_declaration_is_archived_whole_with_a_warning(harness, admin, run, is_packed):
    commit_marks(admin, [3], is_inferred=True)
    if is_packed:
        harness.advance_time(PACK_DELAY + 2)
        harness.restart_coordinator()
    release_frames(harness, keeps_only_hits=True)
    assert get_counts(admin, run) == (10, 10, 0)
    (finding,) = (finding for finding in admin.get_status(run).findings if finding.title == "Frames not declared")
    assert "processed_frames" in finding.detail


def remove_declaration(harness, run):
    """Give the first result only the fields of version 0.4.1."""
    wedge = harness.active_node.core.machine.state.runs[run.run_id].get_wedge(0)
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(wedge.result))
    old_fields = fields[: wedge.result.__struct_fields__.index("unclassified_frames")]
    wedge.result = msgspec.msgpack.decode(msgspec.msgpack.encode(old_fields), type=schema.StoredResult)


def test_discard_without_a_declaration_needs_its_frame_and_ends_at_the_upgrade(harness, admin, run):
    commit_marks(admin, [3])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    assert archiver.complete_jobs() == [[3]]
    remove_declaration(harness, run)
    plan = admin.wait_for_reply(control.PlanDeletion(run.run_id))
    assert (list(decode_bitmap(plan.frames)), list(decode_bitmap(plan.non_hits))) == (list(range(10)), [])
    options = msgspec.structs.replace(archiver.settings.options, marker_inode=1, directory_identity="host:1:1")
    archiver.settings = archiver.client.wait_for_reply(options)
    assert archiver.complete_jobs() == [list(range(10))]


def test_exclusion_of_a_discarded_frame_keeps_its_discard(harness, admin, run):
    commit_marks(admin, [3])
    create_hits_only_run(admin, run, [3])
    commit_marks(admin, [3])
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [[3]]
    hits_run = admin.call(control.GetRun("hits"))
    admin.wait_for_reply(control.ExcludeFrames(hits_run.run_id, BitMap([1, 2]).serialize(), "ice"))
    state = harness.active_node.core.machine.state
    non_hits = DiscardPolicy(state).find_non_hits(state.runs[run.run_id].frame_set, BitMap(range(10)))
    assert list(non_hits) == sorted({*range(10)} - {3})


@pytest.mark.parametrize("is_packed", [False, True])
def test_result_from_before_declarations_were_stored_permits_no_discard(harness, admin, run, is_packed):
    commit_marks(admin, [3])
    remove_declaration(harness, run)
    if is_packed:
        harness.advance_time(PACK_DELAY + 2)
        harness.restart_coordinator()
    release_frames(harness, keeps_only_hits=True)
    assert get_counts(admin, run) == (10, 10, 0)


def store_in_format(monkeypatch, format_version, *value_types):
    def encode_stored(value, encode=schema.encode_stored):
        return bytes([format_version]) + encode(value)[1:] if isinstance(value, value_types) else encode(value)

    for module in (schema, batches):
        monkeypatch.setattr(module, "encode_stored", encode_stored)


@pytest.mark.parametrize(("is_declared", "expected_frames"), [(False, list(range(10))), (True, [3])])
def test_discards_of_format_6_are_decided_again_once(harness, admin, run, monkeypatch, is_declared, expected_frames):
    def restart_archiver():
        harness.nodes.remove(node := harness.active_node)  # `restart_coordinator` expects an unchanged state.
        harness.start_node(node.name)
        archiver.client.connect(harness.active_node)
        archiver.settings = archiver.client.wait_for_reply(options)

    store_in_format(monkeypatch, 6, schema.ArchiveRecord)
    commit_marks(admin, [3])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    options = msgspec.structs.replace(archiver.settings.options, marker_inode=1, directory_identity="host:1:1")
    archiver.settings = archiver.client.wait_for_reply(options)
    assert archiver.complete_jobs() == [[3]]
    monkeypatch.undo()
    restart_archiver()
    if not is_declared:
        remove_declaration(harness, run)
    assert not admin.get_status(run).is_archived
    assert archiver.complete_jobs() == [expected_frames]
    assert admin.get_status(run).is_archived
    restart_archiver()
    assert archiver.complete_jobs() == []


@pytest.mark.parametrize(
    ("format_version", "has_takeover", "expected_frames"),
    [(6, True, list(range(10))), (6, False, [3]), (7, True, [3])],
)
def test_result_that_format_6_has_packed_after_a_takeover_permits_no_discard(
    harness, admin, run, monkeypatch, format_version, has_takeover, expected_frames
):
    """Format 6 packed a result of version 0.4.1 with the bytes of a declaration. An upgrade is a takeover."""
    store_in_format(monkeypatch, format_version, PackedWedges)
    commit_marks(admin, [3])
    if has_takeover:
        harness.restart_coordinator()
    harness.advance_time(PACK_DELAY + 2)
    harness.restart_coordinator()
    assert harness.active_node.core.machine.state.runs[run.run_id].parts.entries
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [expected_frames]


@pytest.mark.parametrize("is_old", [False, True])
def test_only_a_stored_declaration_makes_a_later_inferred_result_incomplete(harness, admin, is_old):
    run = admin.create_run("longer")
    admin.save_frames(run, range(20))
    commit_marks(admin, [3])
    if is_old:
        remove_declaration(harness, run)
    harness.advance_time(PACK_DELAY + 2)
    harness.restart_coordinator()
    admin.connect(harness.active_node)
    commit_marks(admin, [13], is_inferred=True)
    assert admin.wait_for_reply(control.ListResults(run.run_id, 1)).results[0].is_complete == is_old


def test_selection_by_an_undeclared_result_is_no_evidence_after_the_deletion_of_its_run(harness, admin, run):
    commit_marks(admin, [3], is_inferred=True)
    create_hits_only_run(admin, run, [3])
    commit_marks(admin, [3])
    admin.wait_for_reply(control.DeleteRun(run.run_id, True))
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [list(range(10))]


@pytest.mark.parametrize("has_second_run", [False, True])
def test_text_of_an_exclusion_reason_permits_no_discard(harness, admin, run, has_second_run):
    if has_second_run:
        commit_marks(admin, [3])
        run = admin.create_run("second", source=run)
    admin.wait_for_reply(control.ExcludeFrames(run.run_id, BitMap([5]).serialize(), control.NON_HIT_REASON))
    commit_marks(admin, [3])
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [[3, 5]]


def test_reprocessed_run_inherits_no_exclusion_of_a_discarded_frame_that_was_sent_again(harness, admin, run):
    commit_marks(admin, [3])
    release_frames(harness, keeps_only_hits=True)
    second = admin.create_run("second", source=run)
    admin.save_frames(run, [5])
    harness.advance_time(3)
    third = admin.create_run("third", source=second, keeps_exclusions=True)
    assert list(BitMap(range(10)) - get_gap_frames(admin.get_status(third).excluded_frames)) == [3, 5]


def test_result_without_a_declaration_is_incomplete_if_its_processor_declares_other_wedges(admin):
    run = admin.create_run("longer")
    admin.save_frames(run, range(20))
    for is_inferred in (False, True):
        admin.commit_result(admin.claim_wedge(), hit_frames=BitMap().serialize(), is_inferred=is_inferred)
    results = admin.call(control.ListResults(run.run_id, 0)).results
    assert [result.is_complete for result in results] == [True, False]


@pytest.mark.parametrize("name", ["hits", "staged.index"])
@pytest.mark.parametrize("frames", [[1, 2], [2, 3]], ids=["non-hits", "with a hit"])
def test_exclusion_of_a_non_hit_reaches_the_archive_and_the_reprocessed_run(harness, admin, run, name, frames):
    def list_exclusions(info):
        gaps = admin.get_status(info).excluded_frames
        return {each.reason: list(get_gap_frames(gap for gap in gaps if gap.reason == each.reason)) for each in gaps}

    commit_marks(admin, [3])
    if name == "hits":
        create_hits_only_run(admin, run, [3])
    else:
        admin.call(admin.format_staged_run("staged", source_run_id=run.run_id))
        commit_marks(admin, [3])
    state = harness.active_node.core.machine.state
    old_version = compute_version(state, source := state.runs_by_name[name], None)
    admin.wait_for_reply(control.ExcludeFrames(source.run_id, BitMap(frames).serialize(), "ice"))
    assert compute_version(state, source, None) != old_version
    expected = {"ice": frames, control.NON_HIT_REASON: sorted({*range(10)} - {3, *frames})}
    assert list_exclusions(source.info) == expected
    harness.restart_coordinator()
    assert list_exclusions(source.info) == expected
    assert list_exclusions(admin.create_run("again", source=source.info, keeps_exclusions=True)) == {"ice": frames}


@pytest.mark.parametrize("has_stage_result", [False, True])
def test_exclusion_of_a_non_hit_stays_with_the_stage_of_a_deleted_parent(harness, admin, run, has_stage_result):
    commit_marks(admin, [3])
    non_hit_frames = BitMap({*range(10)} - {3}).serialize()
    parent = admin.call(admin.format_staged_run("hits", source_run_id=run.run_id, non_hit_frames=non_hit_frames))
    commit_marks(admin, [3])
    if has_stage_result:
        admin.commit_result(admin.wait_for_reply(msgspec.structs.replace(admin.format_claim(), processor="index")))
    admin.wait_for_reply(control.ExcludeFrames(parent.run_id, BitMap([1, 2]).serialize(), "ice"))
    admin.wait_for_reply(control.DeleteRun(parent.run_id, force=True))
    harness.restart_coordinator()
    again = admin.create_run("again", source=admin.call(control.GetRun("hits.index")), keeps_exclusions=True)
    assert [(gap.reason, *get_gap_frames([gap])) for gap in admin.get_status(again).excluded_frames] == [("ice", 1, 2)]


def test_run_whose_non_hits_are_all_excluded_again_still_has_selected_frames(harness, admin, run):
    commit_marks(admin, [3])
    create_hits_only_run(admin, run, [3])
    info = harness.active_node.core.machine.state.runs_by_name["hits"].info
    admin.wait_for_reply(control.ExcludeFrames(info.run_id, (BitMap(range(10)) - BitMap([3])).serialize(), "dry"))
    assert admin.get_status(info).has_selected_frames
    harness.restart_coordinator()
    assert admin.get_status(info).has_selected_frames
