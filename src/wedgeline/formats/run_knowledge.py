"""What a dump or a manifest says about a run, and the manifest that follows from several of those and the frames found.

Each source describes one moment of the run's history. The newer fact wins where the sources show which that is, and no
source erases a fact by merely lacking it:
- Exclusions, results and losses only ever add. A loss ends when the record is found intact.
- A count is final only if a source has a declared count, no source is known to be newer, and no frame lies beyond it.
  Any other count is the highest known extent, and is marked as uncertain.
- A pause for a check holds, unless a source of a later registry position has none.
- A result covers the frames that were saved at its commit. Any other frame of its wedge is late, whenever it is found.
- label_knowledge.py has the rules for labels.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Self

from msgspec import UNSET
from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.formats.label_knowledge import LabelKnowledge, infer_labels, merge_labels
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers, list_intervals
from wedgeline.protocol.labels import LabelRecord
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import decode_bitmap
from wedgeline.protocol.status import UNREPORTED_REASON, Gap

FINISH_REASON = "its registry was lost"
ABSENT_REASON = "no receiver holds it: it was never saved, or was released to an archive or discarded"
LOST_REASON = "it was saved, but no receiver holds it: it was released to an archive, deleted or lost"
RELEASED_REASON = "it was released to an archive other than this directory"
UNLISTED_REASON = "a receiver or a disk that may hold it could not be read"
UNREADABLE_REASON = "no receiver returned an intact copy"
CONFLICT_REASON = "the receivers hold other versions of it, and it is unknown which was saved"
DELETED_REASON = "the run was deleted before its registry was lost"
OBSERVED_REASONS = CONFLICT_REASON, UNREADABLE_REASON, UNLISTED_REASON  # Each export determines these anew.

Reasons = dict[str, BitMap]  # Frame numbers by reason.


def group_gaps(gaps: Iterable[Gap]) -> Reasons:
    reasons: Reasons = {}
    for gap in gaps:
        reasons.setdefault(gap.reason, BitMap()).add_range(gap.first_frame, gap.last_frame + 1)
    return reasons


def select_reasons(reasons: Reasons, frames: BitMap) -> Reasons:
    return {reason: numbers & frames for reason, numbers in reasons.items()}


def unite_frames(reasons: Iterable[Reasons]) -> BitMap:
    return BitMap().union(*(numbers for each in reasons for numbers in each.values()))


def assign_reasons(frames: BitMap, candidates: Iterable[Reasons]) -> list[Gap]:
    """Return those of `frames` that have a reason, each with the first of `candidates` that covers it.

    As in the registry, any other reason takes precedence over that of a non-hit.
    """
    gaps, pairs = [], [pair for reasons in candidates for pair in reasons.items()]
    for reason, numbers in sorted(pairs, key=lambda pair: pair[0] == NON_HIT_REASON):
        gaps += [Gap(*bounds, reason) for bounds in list_intervals(frames & numbers)]
        frames = frames - numbers
    return sorted(gaps, key=lambda gap: gap.first_frame)


def get_extent(frames: BitMap) -> int:
    return frames.max() + 1 if frames else 0


@dataclass(frozen=True)
class RunKnowledge:
    extent: int = 0
    is_count_declared: bool = False  # `extent` is the final frame count.
    finish_reason: str | None = None
    saved_frames: BitMap = field(default_factory=BitMap)
    discarded_frames: BitMap = field(default_factory=BitMap)
    gap_reasons: Reasons = field(default_factory=dict)  # The reasons concern frames that were never saved.
    released_frames: Reasons = field(default_factory=dict)
    exclusions: Reasons = field(default_factory=dict)
    gap_exclusions: Reasons = field(default_factory=dict)  # They end if the frame was saved later, and is found.
    accepted_wedges: BitMap = field(default_factory=BitMap)
    expected_frame_count: int | None = None
    pause_reason: str | None = None
    late_frames: BitMap = field(default_factory=BitMap)  # The field has the meaning of `Manifest.late_frames`.
    labels: dict[str, str] | None = None  # None means that this source does not know them.
    label_version: int = 0
    status_positions: tuple[Position, Position] | None = None  # This and the next four are as in `Manifest`.
    earlier_wedges: BitMap = field(default_factory=BitMap)
    lost_frames: Reasons = field(default_factory=dict)
    migration_warnings: Sequence[str] = ()
    code_difference: str | None = None
    label_records: Sequence[LabelRecord] = ()

    @classmethod
    def from_manifest(cls, manifest: Manifest) -> Self:
        exclusions = group_gaps(manifest.excluded_frames)
        # A result excludes the rest of its wedge, also past the extent, as frames that no sender has saved.
        unsent_frames = exclusions.get(UNREPORTED_REASON, BitMap()) - BitMap(range(manifest.frame_count))
        rejected_frames = get_gap_frames(manifest.excluded_frames) - manifest.find_gap_exclusions() - unsent_frames
        return cls(
            manifest.frame_count,
            manifest.is_finished and not manifest.is_frame_count_uncertain,
            manifest.finish_reason,
            manifest.get_saved_frames(),
            get_interval_numbers(manifest.discarded_frames),
            group_gaps(gap for gap in manifest.gaps if not gap.is_pending and gap.reason not in OBSERVED_REASONS),
            group_gaps(manifest.earlier_frames),
            select_reasons(exclusions, rejected_frames),
            exclusions,
            get_interval_numbers(manifest.accepted_wedges),
            manifest.descriptor.expected_frame_count,
            manifest.pause_reason,
            get_interval_numbers(manifest.late_frames),
            manifest.labels,
            manifest.label_version,
            manifest.status_positions or None,
            get_interval_numbers(manifest.earlier_wedges),
            group_gaps(manifest.lost_frames),
            manifest.migration_warnings or (),
            manifest.code_difference or None,
            manifest.label_records or (),
        )

    def find_uncovered_frames(self, wedge_size: int) -> BitMap:
        """Return the frames that the results of this source lack although their wedges have them, or may get them."""
        ranges = list_intervals(self.accepted_wedges)
        frames = get_interval_numbers(
            (first * wedge_size, min((last + 1) * wedge_size, MAX_FRAME_COUNT) - 1) for first, last in ranges
        )
        return (frames - BitMap(range(self.extent))) | (frames & unite_frames([self.gap_exclusions]))


@dataclass
class FoundFrames:
    """What the export has found of one frame set."""

    frames: BitMap = field(default_factory=BitMap)  # The wedge files hold these frames.
    stub_frames: BitMap = field(default_factory=BitMap)
    unreadable_frames: BitMap = field(default_factory=BitMap)
    conflicting_frames: BitMap = field(default_factory=BitMap)  # They have a version in a version directory.
    # The field has the meaning of `Manifest.confirmed_frames`.
    confirmed_frames: BitMap = field(default_factory=BitMap)
    written_bytes: int = 0
    result_wedges: BitMap = field(default_factory=BitMap)  # The directory has the results of these wedges.
    has_unlisted_records: bool = False  # A receiver or a disk could not be read.


def _select_current(knowledge: Sequence[RunKnowledge]) -> list[RunKnowledge]:
    """Return the parts of `knowledge` that no part of a later registry position has superseded."""
    position = max((each.status_positions[0] for each in knowledge if each.status_positions), default=Position())
    return [each for each in knowledge if not each.status_positions or each.status_positions[1] >= position]


def find_declared_count(knowledge: Sequence[RunKnowledge]) -> int | None:
    """Return the final frame count that `knowledge` has, unless another part of it knows a later frame.

    Among parts whose order is unknown, a declared count other than the expected one is the newer, because the registry
    withdraws only the expected count.
    """
    counts = {each.extent for each in _select_current(knowledge) if each.is_count_declared}
    count = max(counts - {each.expected_frame_count for each in knowledge} or counts, default=None)
    return count if count is not None and all(get_extent(each.saved_frames) <= count for each in knowledge) else None


def _list_labels(knowledge: Iterable[RunKnowledge]) -> list[LabelKnowledge]:
    return [LabelKnowledge(each.labels, each.label_version, each.label_records) for each in knowledge]


def _select_pause_source(knowledge: Sequence[RunKnowledge]) -> RunKnowledge:
    """Return the part of `knowledge` whose `pause_reason` and `status_positions` count."""
    newest = max(knowledge, key=lambda each: each.status_positions or (Position(), Position()), default=RunKnowledge())
    return next((each for each in _select_current(knowledge) if each.pause_reason), newest)


def infer_knowledge(descriptor: RunDescriptor, known: Mapping[int, Sequence[RunKnowledge]]) -> RunKnowledge:
    """Return what a run has by its creation and by inheritance. `known` is about it and the older runs, by run id."""
    source_id = descriptor.parent_run_id or descriptor.source_run_id or 0
    labels = infer_labels(descriptor, *(_list_labels(known.get(key, ())) for key in (descriptor.run_id, source_id)))
    exclusions = {reason: decode_bitmap(data) for reason, data in (descriptor.initial_exclusions or {}).items()}
    for parent in known.get(descriptor.parent_run_id or 0, ()):
        for reason, frames in parent.exclusions.items():
            exclusions[reason] = exclusions.get(reason, BitMap()) | frames
    return RunKnowledge(
        exclusions=exclusions, labels=labels.labels, label_version=labels.version, label_records=labels.records
    )


def create_manifest(
    descriptor: RunDescriptor, own: Sequence[RunKnowledge], shared: Sequence[RunKnowledge], found: FoundFrames
) -> Manifest:
    """`own` is about this run, and `shared` about every run over its frames."""
    seen_extent = get_extent(found.frames | found.stub_frames | found.unreadable_frames | found.conflicting_frames)
    declared_count = find_declared_count(shared)
    if declared_count is not None and seen_extent <= declared_count:
        frame_count, is_uncertain = declared_count, False
    else:
        frame_count, is_uncertain = max([seen_extent, *(each.extent for each in shared)]), True
    undecided_frames = found.conflicting_frames - found.confirmed_frames
    present_frames = found.frames - found.unreadable_frames - undecided_frames
    discarded_frames = found.stub_frames.union(*(each.discarded_frames for each in shared)) - present_frames
    absent_frames = BitMap(range(frame_count)) - present_frames - discarded_frames
    saved_frames = absent_frames & BitMap().union(*(each.saved_frames for each in shared))
    saved_frames -= found.conflicting_frames
    earlier_frames = assign_reasons(saved_frames - found.unreadable_frames, (each.released_frames for each in shared))
    observed_reasons = {UNREADABLE_REASON: found.unreadable_frames, CONFLICT_REASON: found.conflicting_frames}
    unlisted_reasons = {UNLISTED_REASON: absent_frames} if found.has_unlisted_records else {}
    gap_reasons = [observed_reasons, *(each.gap_reasons for each in shared), unlisted_reasons]
    known_losses = [
        {key: value for key, value in each.lost_frames.items() if key not in OBSERVED_REASONS} for each in shared
    ]
    loss_reasons = [observed_reasons, *known_losses, unlisted_reasons]
    finish_reasons = [each.finish_reason for each in shared if each.finish_reason not in (None, FINISH_REASON)]
    unsaved_frames = absent_frames - saved_frames - found.unreadable_frames - found.conflicting_frames
    # An operator can exclude frames before they are taken, and an uncertain count may yet reach them.
    possible_frames = BitMap(range(MAX_FRAME_COUNT if is_uncertain else frame_count))
    rejected_frames = unite_frames(each.exclusions for each in own) & possible_frames
    uncovered_frames = BitMap().union(*(each.find_uncovered_frames(descriptor.wedge_size) for each in own))
    uncovered_frames &= BitMap(range(frame_count))
    late_frames = (uncovered_frames - unsaved_frames).union(*(each.late_frames for each in own)) - rejected_frames
    exclusions = [each.exclusions for each in own]
    exclusions += [select_reasons(each.gap_exclusions, unsaved_frames | late_frames) for each in own]
    exclusions.append({UNREPORTED_REASON: uncovered_frames - unite_frames(exclusions)})
    gaps = assign_reasons(absent_frames - saved_frames, [*gap_reasons, {ABSENT_REASON: absent_frames}])
    pause_source = _select_pause_source(own)
    labels = merge_labels(descriptor.run_id, _list_labels(own), _list_labels(shared))
    return Manifest(
        descriptor=descriptor,
        frame_count=frame_count,
        is_finished=True,
        finish_reason=next(iter(finish_reasons), FINISH_REASON if is_uncertain else None),
        is_frame_count_uncertain=is_uncertain,
        gaps=gaps,
        lost_frames=assign_reasons(
            saved_frames - get_gap_frames(earlier_frames), [*loss_reasons, {LOST_REASON: saved_frames}]
        ),
        earlier_frames=earlier_frames,
        excluded_frames=assign_reasons(possible_frames, exclusions),
        rejected_gaps=list_intervals(rejected_frames & get_gap_frames(gaps)) or UNSET,
        late_frames=list_intervals(late_frames),
        discarded_frames=list_intervals(discarded_frames),
        accepted_wedges=list_intervals(BitMap().union(*(each.accepted_wedges for each in own))),
        earlier_wedges=list_intervals(BitMap().union(*(each.earlier_wedges for each in own)) - found.result_wedges),
        code_difference=next(filter(None, (each.code_difference for each in own)), None) or UNSET,
        pause_reason=pause_source.pause_reason,
        status_positions=pause_source.status_positions or UNSET,
        migration_warnings=list(dict.fromkeys(text for each in own for text in each.migration_warnings)) or UNSET,
        labels=labels.labels,
        label_version=labels.version,
        label_records=list(labels.records) or UNSET,
        conflicting_frames=list_intervals(undecided_frames),
        confirmed_frames=list_intervals(found.confirmed_frames),
    )


def get_lost_chunks(manifest: Manifest) -> dict[int, list[tuple[int, int]]]:
    return manifest.lost_chunks or ({0: manifest.lost_metadata_frames} if manifest.lost_metadata_frames else {})


def replace_lost_chunks(manifest: Manifest, lost_chunks: Mapping[int, list[tuple[int, int]]]) -> Manifest:
    frames = BitMap().union(*map(get_interval_numbers, lost_chunks.values()))
    lost_chunks = dict(sorted(lost_chunks.items()))
    return replace(manifest, lost_chunks=lost_chunks or UNSET, lost_metadata_frames=list_intervals(frames) or UNSET)


def _find_present_frames(manifest: Manifest) -> BitMap:
    absent_frames = get_gap_frames(manifest.lost_frames + manifest.earlier_frames)
    return manifest.get_saved_frames() - absent_frames - get_interval_numbers(manifest.discarded_frames)


def merge_manifests(manifests: Sequence[Manifest]) -> Manifest:
    """Return the one manifest of a directory that has several of one run, among them a recovered one.

    A frame that only the others list as saved counts as lost, which readers and the master file check against the
    files. The generation is above that of each, so that no derived file of one of them passes for current.
    """
    recovered, found = [each for each in manifests if each.is_recovered], FoundFrames()
    # `export frames` names the wedge files of a reprocessed run differently. One set of names counts: the fullest.
    primary = max(recovered, key=lambda each: len(_find_present_frames(each)))
    for manifest in (each for each in recovered if each.data_name == primary.data_name):
        absences = manifest.gaps + manifest.lost_frames
        found.frames |= _find_present_frames(manifest)
        found.conflicting_frames |= get_interval_numbers(manifest.conflicting_frames)
        found.confirmed_frames |= get_interval_numbers(manifest.confirmed_frames or ())
        found.unreadable_frames |= group_gaps(absences).get(UNREADABLE_REASON, BitMap())
        found.has_unlisted_records |= UNLISTED_REASON in group_gaps(absences)
    found.frames -= get_gap_frames(
        gap for each in recovered if each.data_name == primary.data_name for gap in each.lost_frames
    )
    found.unreadable_frames -= found.frames
    knowledge = list(map(RunKnowledge.from_manifest, manifests))
    confirmed_ids = {key for each in recovered for key in each.confirmed_chunk_ids or ()}
    merged = replace(
        create_manifest(primary.descriptor, knowledge, knowledge, found),
        generation=max(each.successor_generation for each in manifests),
        data_name=primary.data_name,
        file_wedge_size=primary.file_wedge_size,
        metadata_chunk_count=max(each.metadata_chunk_count for each in manifests),
        confirmed_chunk_ids=sorted(confirmed_ids) or UNSET,
        masked_chunk_ids=sorted({key for each in recovered for key in each.masked_chunk_ids or ()} - confirmed_ids)
        or UNSET,
    )
    if not any(each.is_finished for each in manifests):
        merged = replace(merged, is_finished=False, finish_reason=None, is_frame_count_uncertain=False)
    lost_chunks: dict[int, list[tuple[int, int]]] = {}
    for key, intervals in (item for each in manifests for item in get_lost_chunks(each).items()):
        lost_chunks[key] = list_intervals(get_interval_numbers([*lost_chunks.get(key, ()), *intervals]))
    held_ids = confirmed_ids - {key for each in recovered for key in get_lost_chunks(each)}
    return replace_lost_chunks(merged, {key: value for key, value in lost_chunks.items() if key not in held_ids})
