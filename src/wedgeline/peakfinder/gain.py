"""Estimates the pixel value of one photon from the background of an image, to notice a `gain` that is too high.

Photon counts that are multiplied by a gain have a variance of that gain times their mean, and no two of them differ by
less than the gain unless they are equal. An offset spoils only the first figure, and a flat-field correction or read
noise only the second. So the estimate is the larger one. The variance is that of bins of pixels, because a pixel that
shares each photon's charge with its neighbors has less.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

SAMPLED_BAND_COUNT = 8  # A band is two rows of bins.
BIN_SIZE = 4  # A bin has this many rows and columns.
BLOCK_LENGTH = 16  # The bins of a band are measured in blocks, of which the median ignores spots and hot pixels.
_MAX_FLOAT = float(np.finfo(np.float32).max)


def find_lower_gain(
    panels: NDArray[Any], is_unmasked: NDArray[np.bool_], valid_range: tuple[float, float], limit: float
) -> float | None:
    """Return the estimate if it is below `limit`, or None if it is not, or if the valid pixels have no noise."""
    lowest, highest = (min(max(bound, -_MAX_FLOAT), _MAX_FLOAT) for bound in valid_range)
    rows, unmasked_rows = (array.reshape(-1, array.shape[-1]) for array in (panels, is_unmasked))
    band_starts = np.arange(0, len(rows) - 2 * BIN_SIZE + 1, 2 * BIN_SIZE)
    for step in dict.fromkeys([max(len(band_starts) // SAMPLED_BAND_COUNT, 1), 1]):  # A sparse image needs every band.
        indexes = band_starts[step // 2 :: step] + np.arange(2 * BIN_SIZE).reshape(2, BIN_SIZE, 1)
        with np.errstate(all="ignore"):
            pairs = rows[indexes].astype(np.float32, copy=False)
            is_valid = unmasked_rows[indexes] & (pairs >= lowest) & (pairs <= highest)
            np.copyto(pairs, 0, where=~(is_valid[0] & is_valid[1]))
            if (is_different := pairs[0] != pairs[1]).any():
                if (gain := _measure_dispersion(pairs)) < limit:
                    gain = max(float(np.abs(pairs[0] - pairs[1])[is_different].min()), gain)
                return gain if gain < limit else None
    return None


def _measure_dispersion(pairs: NDArray[np.float32]) -> float:
    """Return the variance over the mean. `pairs` is indexed by the bin of a pair, its row, the band and the column."""
    columns = pairs.sum(axis=1).reshape(2, -1)
    first, second = np.add.reduceat(columns, np.arange(0, columns.shape[1], BIN_SIZE), axis=1)
    starts = np.arange(0, len(first), BLOCK_LENGTH)
    squares, sums = (np.add.reduceat(terms, starts) for terms in ((first - second) ** 2, first + second))
    has_offset = sums < -np.sqrt(2 * BLOCK_LENGTH * squares)  # The mean is more than one sigma below zero.
    dispersions = np.where(sums > 0, squares / sums, np.where(has_offset, 0, math.inf))[squares > 0]
    return float(np.median(dispersions)) if len(dispersions) else 0.0
