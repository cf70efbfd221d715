"""Counts a spot that invalid pixels cut as one peak.

A lost packet, the border of a chip or a saturated region that touches a gap leaves a maximum on each of its sides. Two
maxima are *joined* if the straight line between them crosses an invalid pixel and shows no dip: each of its valid
pixels is at least as bright as the weaker maximum. The pixel beside each maximum is exempt, because of its noise.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.peakfinder.saturation import SaturationRule

MAX_DISTANCE = 12  # Rows or columns. This spans two lost packets of a JUNGFRAU, and the flanks of a spot.


def _list_near_pairs(peaks: NDArray[np.int32], height: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the two indexes of each pair of peaks that are in one panel and within `MAX_DISTANCE`."""
    rows = peaks[:, 0].astype(np.int64) * (height + MAX_DISTANCE) + peaks[:, 1]
    order = np.argsort(rows, kind="stable")
    counts = np.searchsorted(rows[order], rows[order] + MAX_DISTANCE, "right") - np.arange(1, len(peaks) + 1)
    first = np.repeat(np.arange(len(peaks)), counts)
    second = first + 1 + np.arange(len(first)) - np.repeat(np.cumsum(counts) - counts, counts)
    first, second = order[first], order[second]
    is_near = np.abs(peaks[first, 2] - peaks[second, 2]) <= MAX_DISTANCE
    return first[is_near], second[is_near]


def merge_cut_peaks(peaks: NDArray[np.int32], panels: NDArray[Any], rule: SaturationRule) -> NDArray[np.int32]:
    """Return `peaks` with only the first maximum of each set of joined ones. A peak is a panel, a row and a column."""
    first, second = _list_near_pairs(peaks, panels.shape[1])
    if not len(first):
        return peaks
    starts, spans = peaks[first, :, None], (peaks[second] - peaks[first])[:, :, None]
    lengths = np.abs(spans).max(axis=1)
    steps = np.minimum(np.arange(MAX_DISTANCE + 1), lengths)
    lines = tuple(np.moveaxis(starts + np.rint(spans * (steps / lengths)[:, None]).astype(np.intp), 1, 0))
    values = panels[lines]
    is_valid = rule.is_unmasked[lines] & (values >= rule.lowest_value) & (values <= rule.highest_value)
    is_valid &= np.isfinite(values)
    is_dip = is_valid & (values < np.minimum(values[:, :1], values[:, -1:])) & (steps > 1) & (steps < lengths - 1)
    is_joined = ~is_valid.all(axis=1) & ~is_dip.any(axis=1)
    first, second, labels = first[is_joined], second[is_joined], np.arange(len(peaks))
    while (labels[first] != labels[second]).any():
        np.minimum.at(labels, np.r_[first, second], labels[np.r_[second, first]])
    return peaks[np.unique(labels)]
