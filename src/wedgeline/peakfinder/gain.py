"""Estimates the pixel value of one photon from the background of an image, to notice a `gain` that is too high.

Photon counts that are multiplied by a gain have a variance of that gain times their mean, and no two of them differ by
less than the gain unless they are equal. An offset spoils only the first figure, and a flat-field correction or read
noise only the second. So the estimate is the larger one.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.peakfinder.search_kernel import PAIR_DISTANCE

SAMPLED_ROW_COUNT = 32
BLOCK_LENGTH = 64  # The pixels of a row are measured in blocks, of which the median ignores spots and hot pixels.


def estimate_gain(panels: NDArray[Any], is_unmasked: NDArray[np.bool_], valid_range: tuple[float, float]) -> float:
    """Return the estimate, or infinity if the valid pixels have no noise to measure."""
    rows, unmasked_rows = (array.reshape(-1, array.shape[-1]) for array in (panels, is_unmasked))
    row_count = len(rows) - PAIR_DISTANCE
    for step in dict.fromkeys([max(row_count // SAMPLED_ROW_COUNT, 1), 1]):  # A nearly empty image needs every row.
        indexes = np.arange(0, row_count, step) + np.array([[0], [PAIR_DISTANCE]])
        with np.errstate(all="ignore"):
            pairs = rows[indexes].astype(np.float32)
            is_valid = unmasked_rows[indexes] & (pairs >= valid_range[0]) & (pairs <= valid_range[1])
            first, second = np.where((is_valid & np.isfinite(pairs)).all(axis=0), pairs, 0).reshape(2, -1)
            if not (differences := np.abs(first - second)).any():
                continue
            starts = np.arange(0, len(first), BLOCK_LENGTH)
            squares, sums = (np.add.reduceat(terms, starts) for terms in (differences**2, first + second))
            has_offset = sums < -np.sqrt(2 * BLOCK_LENGTH * squares)  # The mean is more than one sigma below zero.
            dispersions = np.where(sums > 0, squares / sums, np.where(has_offset, 0, math.inf))[squares > 0]
            dispersion = float(np.median(dispersions)) if len(dispersions) else 0.0
        return max(float(differences[differences > 0].min()), dispersion)
    return math.inf
