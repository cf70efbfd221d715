"""Looks up the frames that the next grant of a wedge would omit. Nothing here changes or stores anything.

An *optional* frame is a gap for which no wedge waits. A gap is optional for a run in each of these cases:
- An operator has made it optional for that run, or for one of its *ancestors*: its parent, the run that it reprocesses,
  the original run of its frames, and the ancestors of those.
- An ancestor excludes it, and it has had a sender, which is no longer expected to save it.
- The run has `on_gap="exclude"`, and a sender has reported the gap. Once the run is finished, so is a gap that is not
  pending, if the finish states `stopped_early`, or if the count is declared and the last writer has sent all it had,
  unless the run has continued since that close.
- Its wedge has been granted before, so that a failed attempt is always repeated.

A stage also omits each frame that its parent excludes, saved or not.
"""

from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from pyroaring import BitMap

from wedgeline.protocol.status import UNREPORTED_REASON
from wedgeline.registry import bitmaps
from wedgeline.registry.model import writers
from wedgeline.registry.model.frame_set import FrameSet

if TYPE_CHECKING:
    from wedgeline.registry.model.run import Run


def classify_omissions(run: "Run", numbers: BitMap) -> dict[str, BitMap]:
    """Return, by reason, the `numbers` that `run` has not excluded yet, and that a grant would omit now."""
    numbers = numbers - run.excluded
    omissions = _classify_frames(numbers, run.parent.exclusions.by_reason.items()) if run.parent else {}
    if gaps := numbers - run.frame_set.saved - bitmaps.compute_union(omissions.values()):
        for reason, frames in classify_optional_frames(run, gaps).items():
            bitmaps.add_numbers(omissions, reason, frames)
    return omissions


def classify_optional_frames(run: "Run", gaps: BitMap) -> dict[str, BitMap]:
    """Return, by reason, the `gaps` that are optional for `run`."""
    return _classify_frames(gaps, _iter_optional_frames(run, gaps))


def classify_stated_gaps(run: "Run", gaps: BitMap) -> dict[str, BitMap]:
    """Return, by reason, the `gaps` that are optional for every run that has `run` as an ancestor."""
    return _classify_frames(gaps, _iter_stated_gaps(run.frame_set, gaps, [run, *run.list_ancestors()], None))


def _classify_frames(numbers: BitMap, candidates: Iterable[tuple[str, BitMap]]) -> dict[str, BitMap]:
    """Give each of `numbers` the reason of the first of `candidates` that holds it."""
    frames_by_reason: dict[str, BitMap] = {}
    for reason, frames in candidates:
        if selection := numbers & frames:
            bitmaps.add_numbers(frames_by_reason, reason, selection)
            numbers = numbers - selection
    return frames_by_reason


def _iter_optional_frames(run: "Run", gaps: BitMap) -> Iterator[tuple[str, BitMap]]:
    frame_set = run.frame_set
    yield from _iter_stated_gaps(frame_set, gaps, [run, *run.list_ancestors()], run)
    if run.info.on_gap == "exclude":
        yield from frame_set.failures.items()
        yield UNREPORTED_REASON, _select_unsent_frames(frame_set, gaps)
    wedge_size = run.info.wedge_size
    if gaps and run.granted.range_cardinality(gaps.min() // wedge_size, gaps.max() // wedge_size + 1):
        wedge_indexes = bitmaps.find_overlapping_blocks(gaps, wedge_size) & run.granted
        yield UNREPORTED_REASON, bitmaps.expand_blocks(wedge_indexes, wedge_size)


def _iter_stated_gaps(
    frame_set: FrameSet, gaps: BitMap, runs: list["Run"], own_run: "Run | None"
) -> Iterator[tuple[str, BitMap]]:
    for run in runs:
        yield from run.optional_gaps.by_reason.items()
        if run is not own_run and (frames := gaps & run.excluded):
            frames -= frame_set.select_pending_frames(frames - frame_set.find_failed_frames())
            frames -= writers.select_unassigned_frames(frame_set, frames - run.exclusions.gaps)
            frames &= bitmaps.create_range(0, frame_set.extent)
            yield from ((reason, frames & numbers) for reason, numbers in run.exclusions.by_reason.items())


def _select_unsent_frames(frame_set: FrameSet, gaps: BitMap) -> BitMap:
    finish, frame_count = frame_set.record.finish, frame_set.frame_count
    if finish is None or frame_count is None:
        return BitMap()
    gaps = gaps & bitmaps.create_range(0, frame_count)
    gaps -= frame_set.select_pending_frames(gaps)
    if finish.stopped_early:
        return gaps
    if not gaps or frame_set.record.frame_count is None or writers.has_outdated_close(frame_set):
        return BitMap()
    return writers.select_by_last_writer(frame_set, gaps, lambda record: record.has_sent_all)
