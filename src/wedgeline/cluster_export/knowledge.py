"""What a dump or an earlier manifest says about a run, and the manifest that follows from that and the frames found.

Both sources describe one moment of the run's history, so they only ever add. A count is final only if one of them has a
declared count and no frame lies beyond it. Any other count is the highest known extent, and is marked as uncertain.
Nothing says which source is newer, so a pause for a check holds if either has it. Only labels have a version.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Self

from pyroaring import BitMap

from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers, list_intervals
from wedgeline.protocol.status import Gap

FINISH_REASON = "its registry was lost"
ABSENT_REASON = "no receiver holds it: it was never saved, or was released to an archive or discarded"
LOST_REASON = "it was saved, but no receiver holds it: it was released to an archive, deleted or lost"
RELEASED_REASON = "it was released to an archive other than this directory"
UNREADABLE_REASON = "no receiver returned an intact copy"
CONFLICT_REASON = "the receivers hold other versions of it, and it is unknown which was saved"
DELETED_REASON = "the run was deleted before its registry was lost"

Reasons = dict[str, BitMap]  # Frame numbers by reason.


def group_gaps(gaps: Iterable[Gap]) -> Reasons:
    reasons: Reasons = {}
    for gap in gaps:
        reasons.setdefault(gap.reason, BitMap()).add_range(gap.first_frame, gap.last_frame + 1)
    return reasons


def select_reasons(reasons: Reasons, frames: BitMap) -> Reasons:
    return {reason: numbers & frames for reason, numbers in reasons.items()}


def assign_reasons(frames: BitMap, candidates: Iterable[Reasons]) -> list[Gap]:
    """Return those of `frames` that have a reason, each with the first of `candidates` that covers it."""
    gaps = []
    for reasons in candidates:
        for reason, numbers in reasons.items():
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

    @classmethod
    def from_manifest(cls, manifest: Manifest) -> Self:
        final_gaps = [gap for gap in manifest.gaps if not gap.is_pending and gap.reason != CONFLICT_REASON]
        saved_frames = BitMap(range(manifest.frame_count)) - get_gap_frames(manifest.gaps)
        exclusions = group_gaps(manifest.excluded_frames)
        return cls(
            manifest.frame_count,
            manifest.is_finished and not manifest.is_frame_count_uncertain,
            manifest.finish_reason,
            saved_frames,
            get_interval_numbers(manifest.discarded_frames),
            group_gaps(gap for gap in final_gaps if gap.reason != UNREADABLE_REASON),
            group_gaps(manifest.earlier_frames),
            select_reasons(exclusions, saved_frames - manifest.find_gap_exclusions()),
            exclusions,
            get_interval_numbers(manifest.accepted_wedges),
            manifest.descriptor.expected_frame_count,
            manifest.pause_reason,
            get_interval_numbers(manifest.late_frames),
            manifest.labels,
            manifest.label_version,
        )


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


def find_declared_count(knowledge: Sequence[RunKnowledge]) -> int | None:
    """Return the final frame count that `knowledge` has, unless another part of it knows a later frame.

    The registry withdraws a declared count only if that was the expected count, so any other declared count is newer.
    """
    counts = {each.extent for each in knowledge if each.is_count_declared}
    count = max(counts - {each.expected_frame_count for each in knowledge} or counts, default=None)
    return count if count is not None and all(get_extent(each.saved_frames) <= count for each in knowledge) else None


def select_newest_labels(knowledge: Sequence[RunKnowledge]) -> RunKnowledge:
    """Return the first part of `knowledge` with the newest labels, or an empty one if none has labels."""
    candidates = [each for each in knowledge if each.labels is not None]
    return max(candidates, key=lambda each: each.label_version, default=RunKnowledge())


def infer_labels(descriptor: RunDescriptor, known: Mapping[int, Sequence[RunKnowledge]]) -> RunKnowledge:
    """Return the labels that a run has if it has changed none. `known` is about the older runs, by run id."""
    source = select_newest_labels(known.get(descriptor.parent_run_id or descriptor.source_run_id or 0, ()))
    return RunKnowledge(labels=(source.labels or {}) | descriptor.initial_labels)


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
    gap_reasons = [observed_reasons, *(each.gap_reasons for each in shared), {ABSENT_REASON: absent_frames}]
    finish_reasons = [each.finish_reason for each in shared if each.finish_reason not in (None, FINISH_REASON)]
    exclusions = [each.exclusions for each in own]
    unsaved_frames = absent_frames - saved_frames - found.unreadable_frames - found.conflicting_frames
    late_frames = BitMap().union(*(each.late_frames for each in own))
    late_frames -= BitMap().union(*(numbers for reasons in exclusions for numbers in reasons.values()))
    exclusions += [select_reasons(each.gap_exclusions, unsaved_frames | late_frames) for each in own]
    return Manifest(
        descriptor=descriptor,
        frame_count=frame_count,
        is_finished=True,
        finish_reason=next(iter(finish_reasons), FINISH_REASON if is_uncertain else None),
        is_frame_count_uncertain=is_uncertain,
        gaps=assign_reasons(absent_frames - saved_frames, gap_reasons),
        lost_frames=assign_reasons(
            saved_frames - get_gap_frames(earlier_frames), [observed_reasons, {LOST_REASON: saved_frames}]
        ),
        earlier_frames=earlier_frames,
        excluded_frames=assign_reasons(BitMap(range(frame_count)), exclusions),
        late_frames=list_intervals(late_frames),
        discarded_frames=list_intervals(discarded_frames),
        accepted_wedges=list_intervals(BitMap().union(*(each.accepted_wedges for each in own))),
        pause_reason=next(filter(None, (each.pause_reason for each in own)), None),
        labels=select_newest_labels(own).labels,
        label_version=select_newest_labels(own).label_version,
        conflicting_frames=list_intervals(undecided_frames),
        confirmed_frames=list_intervals(found.confirmed_frames),
    )
