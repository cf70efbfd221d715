"""The manifest that follows from the frames found, and from what a dump or an earlier manifest knows."""

import msgspec
import pytest
from pyroaring import BitMap

from wedgeline.formats import run_knowledge as knowledge
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.run_knowledge import FoundFrames, RunKnowledge, create_manifest
from wedgeline.protocol.control import NON_HIT_REASON, RunInfo
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.labels import LabelRecord
from wedgeline.protocol.messages import Position
from wedgeline.protocol.status import Gap

DESCRIPTOR = RunDescriptor.create("registry", RunInfo(1, 2, "run", "processor", 4, [], b"{}", {}), 0.0)


def create_stable_manifest(known, found):
    """Also check that a repeated export, which starts from the result, changes nothing."""
    manifest = create_manifest(DESCRIPTOR, known, known, found)
    repeated = [RunKnowledge.from_manifest(manifest)]
    assert create_manifest(DESCRIPTOR, repeated, repeated, found) == manifest
    return manifest


@pytest.mark.parametrize("step", [1, -1])
def test_newest_labels_count_whichever_source_has_them(step):
    known = [RunKnowledge(labels={"sample": "old"}, label_version=5), RunKnowledge(labels={}, label_version=7)]
    assert create_stable_manifest([RunKnowledge(), *known[::step]], FoundFrames()).labels == {}


@pytest.mark.parametrize(
    ("known", "expected"),
    [
        ([], (6, True)),
        ([RunKnowledge(8, is_count_declared=True)], (8, False)),
        ([RunKnowledge(8)], (8, True)),
        ([RunKnowledge(count, is_count_declared=True, expected_frame_count=8) for count in (8, 6)], (6, False)),
        ([RunKnowledge(count, is_count_declared=True, expected_frame_count=8) for count in (9, 8)], (9, False)),
        ([RunKnowledge(4, is_count_declared=True)], (6, True)),
        ([RunKnowledge(6, is_count_declared=True), RunKnowledge(9, saved_frames=BitMap([8]))], (9, True)),
    ],
)
def test_count_is_final_only_if_it_was_declared_and_no_frame_lies_beyond_it(known, expected):
    manifest = create_stable_manifest(known, FoundFrames(BitMap(range(6))))
    assert (manifest.frame_count, manifest.is_frame_count_uncertain) == expected


def test_each_absent_frame_gets_the_reason_that_is_known():
    known = RunKnowledge(
        saved_frames=BitMap([0, 1, 2, 3]),
        discarded_frames=BitMap([0, 3]),
        gap_reasons={"the buffer was full": BitMap([4, 8])},
        released_frames={knowledge.RELEASED_REASON: BitMap([0, 1])},
    )
    found = FoundFrames(BitMap([3, 8]), unreadable_frames=BitMap([6]), conflicting_frames=BitMap([7]))
    manifest = create_stable_manifest([known], found)
    assert manifest.discarded_frames == [(0, 0)]
    assert manifest.earlier_frames == [Gap(1, 1, knowledge.RELEASED_REASON)]
    assert manifest.lost_frames == [Gap(2, 2, knowledge.LOST_REASON)]
    assert [gap.reason for gap in manifest.gaps] == [
        "the buffer was full",
        knowledge.ABSENT_REASON,
        knowledge.UNREADABLE_REASON,
        knowledge.CONFLICT_REASON,
    ]


def test_exclusion_of_a_gap_does_not_hide_the_frame_that_filled_it():
    old = Manifest(
        descriptor=DESCRIPTOR,
        frame_count=4,
        gaps=[Gap(2, 3, "not delivered")],
        excluded_frames=[Gap(0, 0, "ice"), Gap(2, 3, "not delivered")],
    )
    manifest = create_stable_manifest([RunKnowledge.from_manifest(old)], FoundFrames(BitMap([0, 1, 3])))
    assert manifest.excluded_frames == [Gap(0, 0, "ice"), Gap(2, 2, "not delivered")]


def test_exclusion_of_frames_that_were_not_taken_yet_is_permanent():
    old = Manifest(descriptor=DESCRIPTOR, frame_count=2, excluded_frames=[Gap(3, 7, "ice")])
    manifest = create_stable_manifest([RunKnowledge.from_manifest(old)], FoundFrames(BitMap([0, 1, 2, 3, 5])))
    assert (manifest.excluded_frames, list(manifest.find_gap_exclusions())) == ([Gap(3, 7, "ice")], [])


def test_frames_that_a_result_lacks_are_late_when_they_are_found():
    unsent = [Gap(1, 1, "not delivered")]
    old = Manifest(descriptor=DESCRIPTOR, frame_count=3, gaps=unsent, excluded_frames=unsent, accepted_wedges=[(0, 0)])
    manifest = create_stable_manifest([RunKnowledge.from_manifest(old)], FoundFrames(BitMap(range(6))))
    assert (manifest.late_frames, list(get_gap_frames(manifest.excluded_frames))) == ([(1, 1), (3, 3)], [1, 3])


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("batches", "expected_reason"), [((6, 7), None), ((4, 7), "check"), ((1, 2), "check"), (None, "check")]
)
def test_pause_ends_only_with_a_source_that_is_known_to_be_newer(batches, expected_reason, step):
    paused = RunKnowledge(pause_reason="check", status_positions=(Position(1, 3), Position(1, 5)))
    other = RunKnowledge(status_positions=batches and tuple(Position(1, batch) for batch in batches))
    assert create_stable_manifest([paused, other][::step], FoundFrames()).pause_reason == expected_reason


def test_frame_is_not_called_unsaved_while_a_receiver_is_unread():
    first = create_stable_manifest([], FoundFrames(BitMap([1]), has_unlisted_records=True))
    assert first.gaps == [Gap(0, 0, knowledge.UNLISTED_REASON)]
    second = create_stable_manifest([RunKnowledge.from_manifest(first)], FoundFrames(BitMap([1])))
    assert second.gaps == [Gap(0, 0, knowledge.ABSENT_REASON)]


def test_stage_inherits_the_exclusions_that_only_its_parent_has():
    stage = msgspec.structs.replace(DESCRIPTOR, run_id=3, parent_run_id=1)
    inferred = knowledge.infer_knowledge(stage, {1: [RunKnowledge(exclusions={"ice": BitMap([1])})]})
    assert create_stable_manifest([inferred], FoundFrames(BitMap(range(3)))).excluded_frames == [Gap(1, 1, "ice")]


def test_merge_keeps_every_field_of_a_manifest():
    """A new field of `Manifest` needs a value here, and a rule in `run_knowledge`."""
    fields = {
        "format_version": 1,
        "descriptor": DESCRIPTOR,
        "generation": 5,
        "data_name": "run",
        "file_wedge_size": 4,
        "frame_count": 12,
        "is_finished": True,
        "finish_reason": "the shutter closed",
        "is_frame_count_uncertain": True,
        "gaps": [Gap(8, 8, "unsent"), Gap(9, 9, knowledge.CONFLICT_REASON)],
        "lost_frames": [Gap(2, 2, "corrupt")],
        "earlier_frames": [Gap(3, 3, "in another archive")],
        "excluded_frames": [Gap(1, 1, "not delivered"), Gap(8, 8, "ice")],
        "late_frames": [(1, 1)],
        "discarded_frames": [(4, 4)],
        "accepted_wedges": [(0, 1)],
        "earlier_wedges": [(1, 1)],
        "pause_reason": "check",
        "conflicting_frames": [(9, 9)],
        "confirmed_frames": [(0, 1)],
        "labels": {"sample": "lysozyme"},
        "label_version": 3,
        "metadata_chunk_count": 2,
        "lost_metadata_frames": [(0, 5)],
        "pending_frames": msgspec.UNSET,  # No archiver is left to write them, so they count as lost.
        "code_difference": "numpy",
        "lost_chunks": {7: [(0, 5)]},
        "confirmed_chunk_ids": [6, 7],
        "masked_chunk_ids": [9],
        "status_positions": (Position(1, 2), Position(1, 3)),
        "rejected_gaps": [(8, 8)],
        "migration_warnings": ["no checksum"],
        "label_records": [LabelRecord(1, 3, None, {"sample": "lysozyme"})],
    }
    assert fields.keys() == set(Manifest.__struct_fields__)
    merged = knowledge.merge_manifests([Manifest(**fields), Manifest(descriptor=DESCRIPTOR)])
    assert merged == Manifest(**fields | {"generation": 6})


def test_merge_uses_the_wedge_files_that_have_the_most_frames():
    backup = Manifest(descriptor=DESCRIPTOR, generation=1 << 32, data_name="stage", frame_count=2, confirmed_frames=[])
    export = Manifest(descriptor=DESCRIPTOR, generation=1, data_name="run", frame_count=6, confirmed_frames=[])
    merged = knowledge.merge_manifests([backup, export])
    assert (merged.data_name, merged.frame_count, merged.gaps, merged.lost_frames) == ("run", 6, [], [])


@pytest.mark.parametrize(("declared_batch", "is_uncertain"), [(1, True), (3, False)])
def test_newer_source_says_whether_the_count_is_final(declared_batch, is_uncertain):
    declared = RunKnowledge(6, is_count_declared=True, status_positions=(Position(1, declared_batch),) * 2)
    uncertain = RunKnowledge(6, status_positions=(Position(1, 2),) * 2)
    manifest = create_stable_manifest([declared, uncertain], FoundFrames(BitMap(range(6))))
    assert (manifest.frame_count, manifest.is_frame_count_uncertain) == (6, is_uncertain)


def test_stage_gets_a_label_correction_that_only_its_parent_has():
    old, new = (
        RunKnowledge(labels={"sample": text}, label_version=version) for version, text in enumerate(["old", "new"], 1)
    )
    stage = msgspec.structs.replace(DESCRIPTOR, run_id=3, parent_run_id=1)
    known = [old, knowledge.infer_knowledge(stage, {1: [old, new]})]
    assert create_manifest(stage, known, known, FoundFrames()).labels == {"sample": "new"}


@pytest.mark.parametrize("own_labels", [{}, {"note": "own"}, {"sample": "own"}])
def test_stage_of_a_manifest_without_label_records_keeps_what_differs_from_its_parent(own_labels):
    stage = msgspec.structs.replace(DESCRIPTOR, run_id=3, parent_run_id=1)
    known = {
        1: [RunKnowledge(labels={"sample": text}, label_version=version) for version, text in ((1, "old"), (3, "new"))],
        3: [RunKnowledge(labels={"sample": "old"} | own_labels, label_version=2)],
    }
    for descriptor in (DESCRIPTOR, stage):
        known[descriptor.run_id].append(knowledge.infer_knowledge(descriptor, known))
    assert create_manifest(stage, known[3], known[1] + known[3], FoundFrames()).labels == {"sample": "new"} | own_labels


@pytest.mark.parametrize("newer_run_id", [1, 3])
def test_label_correction_in_one_directory_reaches_the_parent_and_its_stage(newer_run_id):
    descriptors = {1: DESCRIPTOR, 3: msgspec.structs.replace(DESCRIPTOR, run_id=3, parent_run_id=1)}
    own_records, known = {1: [], 3: [LabelRecord(3, 2, 1, {"program": "own"})]}, {}
    for run_id, descriptor in descriptors.items():
        version, labels = (9, {"sample": "new"}) if run_id == newer_run_id else (5, {"sample": "old"})
        records = [*own_records[run_id], LabelRecord(1, version, None, labels)]
        known[run_id] = [RunKnowledge(labels=labels | records[0].changes, label_version=version, label_records=records)]
        known[run_id].append(knowledge.infer_knowledge(descriptor, known))
    manifests = [create_manifest(descriptors[key], known[key], known[1] + known[3], FoundFrames()) for key in known]
    assert [manifest.labels for manifest in manifests] == [{"sample": "new"}, {"sample": "new", "program": "own"}]


def test_non_hits_of_a_completed_wedge_keep_their_reason():
    exclusions = [Gap(0, 1, NON_HIT_REASON), Gap(2, 2, "ice"), Gap(4, 7, NON_HIT_REASON)]
    archived = Manifest(
        descriptor=DESCRIPTOR, frame_count=8, is_finished=True, excluded_frames=exclusions, accepted_wedges=[(0, 0)]
    )
    manifest = create_stable_manifest([RunKnowledge.from_manifest(archived)], FoundFrames(BitMap(range(8))))
    assert (manifest.excluded_frames, manifest.late_frames) == (exclusions, [])
    assert knowledge.merge_manifests([manifest, archived]).excluded_frames == exclusions
