"""Tells the defects of a detector from spots, which one frame cannot do: a defect is also in the other frames.

Rules:
- The *reference frames* are the last `REFERENCE_FRAME_COUNT` frames of the run that this process has searched. So a
  shorter wedge also has those of earlier wedges.
- A frame is no evidence about itself. Without another reference frame, nothing is a defect.
- A marker is a *dead pixel* if every searched frame of the wedge and every reference frame has it. A detector applies
  one mask to a whole run, so the first frame that this process has searched must also have a marker at or beside it.
- A maximum is a *hot pixel* if it is isolated in `MIN_HOT_FRACTION` of the other reference frames. In the rest, noise
  can have given it a neighbor.
- A patch is *background* if its window has `MIN_BACKGROUND_CONTRAST` of its contrast in `MIN_HOT_FRACTION` of the other
  *sampled frames*, of which there must be half of `REFERENCE_FRAME_COUNT`. One crystal can last for many consecutive
  frames, so the sample is spread over all frames of the run that this process has searched.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.peakfinder.patches import Cells, Patch, compute_scales, measure_contrasts

REFERENCE_FRAME_COUNT = 16
MIN_HOT_FRACTION = 0.75
MIN_BACKGROUND_CONTRAST = 1 / 3  # The intensity of the beam differs between frames.


class Features(NamedTuple):
    """The features of a frame that defects can cause, as indexes into the flattened image."""

    marker_sites: frozenset[int]
    isolated_sites: NDArray[np.int64]


@dataclass
class RunEvidence:
    """What outlasts a wedge."""

    reference_frames: dict[int, Features] = field(default_factory=dict)  # They are keyed by frame number.
    # The scales of the cells of each sampled frame are keyed by its number.
    sampled_frames: dict[int, list[Cells]] = field(default_factory=dict)
    # The first frame is above the valid range in these pixels. It is None while there is none, or if the mask is known.
    first_markers: NDArray[np.bool_] | None = None


class DefectFinder:
    """Collects the evidence of one wedge, and adds to that of its run."""

    def __init__(self, evidence: RunEvidence) -> None:
        self.evidence, self._references = evidence, evidence.reference_frames
        self._shared_markers: frozenset[int] | None = None  # None means that no frame was added.

    def add_frame(self, frame_number: int, features: Features, cells: Cells) -> None:
        markers = features.marker_sites
        self._shared_markers = markers if self._shared_markers is None else self._shared_markers & markers
        self._references.pop(frame_number, None)  # An earlier attempt can have added it.
        self._references[frame_number] = features._replace(isolated_sites=np.sort(features.isolated_sites))
        if len(self._references) > REFERENCE_FRAME_COUNT:
            del self._references[next(iter(self._references))]
        samples = self.evidence.sampled_frames
        numbers = sorted({frame_number, *samples}, key=_hash_frame_number)
        if frame_number in numbers[:REFERENCE_FRAME_COUNT] and frame_number not in samples:
            samples[frame_number] = compute_scales(cells)
        for number in numbers[REFERENCE_FRAME_COUNT:]:
            samples.pop(number, None)

    def count_patch_spots(self, frame_number: int, patches: Sequence[Patch]) -> int:
        """Return the number of possible spots in those `patches` of the frame `frame_number` that are no background."""
        others = [scales for number, scales in self.evidence.sampled_frames.items() if number != frame_number]
        sites: set[int] = set()
        for patch in patches:
            if len(others) >= REFERENCE_FRAME_COUNT // 2:
                is_similar = measure_contrasts(patch, others) >= MIN_BACKGROUND_CONTRAST * patch.contrast
                if np.count_nonzero(is_similar) >= MIN_HOT_FRACTION * len(others):
                    continue
            sites |= patch.sites
        return len(sites)

    def find_dead_pixels(self) -> frozenset[int]:
        if not self._shared_markers or len(self._references) < 2 or (markers := self.evidence.first_markers) is None:
            return frozenset()
        shared_sites = self._shared_markers.intersection(*(each.marker_sites for each in self._references.values()))
        sites, steps = np.fromiter(shared_sites, np.int64), np.arange(-1, 2)
        squares = sites[:, None] + (steps[:, None] * markers.shape[-1] + steps).ravel()
        return frozenset(sites[markers.take(squares, mode="clip").any(axis=1)].tolist())

    def count_hot_pixels(self, frame_number: int, sites: frozenset[int]) -> int:
        """Return how many of `sites`, which are maxima of the frame `frame_number`, are hot pixels."""
        others = [each.isolated_sites for number, each in self._references.items() if number != frame_number]
        if not (sites and others):
            return 0
        indexes = np.fromiter(sites, np.int64)
        counts = np.sum([each.searchsorted(indexes, "right") - each.searchsorted(indexes) for each in others], axis=0)
        return int(np.count_nonzero(counts >= MIN_HOT_FRACTION * len(others)))


def _hash_frame_number(frame_number: int) -> int:
    """Return a Fibonacci hash. The smallest hashes of any range of numbers are spread evenly over it."""
    return frame_number * 0x9E3779B9 % (1 << 32)
