"""Counts spots that are so dense that they hide each other from every test of search_kernel.py.

Rules:
- A tile is *rough* if it has `MIN_VARIANCE_RATIO` times the variance of noise, or `MIN_OUTLIER_COUNT` pairs that are
  outliers.
- A maximum is *prominent* if it exceeds the mean of its tile significantly, and each path from it to the border of its
  5 x 5 pixels descends significantly, and by `MIN_DESCENT` of its height above the lowest of them. The crest of a ring
  or a streak is a path that does not.
- The prominent maxima of a rough tile count only if it has `MIN_TILE_SPOT_COUNT`, so a hot pixel on a ring does not.
"""

import math
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from wedgeline.peakfinder.noise import NoiseModel
from wedgeline.peakfinder.saturation import SaturationRule
from wedgeline.peakfinder.search_kernel import MAXIMUM_RADIUS, TILE_SIZE

MIN_VARIANCE_RATIO = 2.5
MIN_OUTLIER_COUNT = 12
DESCENT_SNR_FACTOR = 0.7  # A descent is significant at this fraction of `min_snr`.
MIN_DESCENT = 0.35  # The pixels along the crest of a ring that is 0.7 pixels wide differ by up to a quarter.
MIN_TILE_SPOT_COUNT = 4
WINDOW_SIZE = TILE_SIZE + 2 * MAXIMUM_RADIUS  # A window is a tile with a border.
_SQUARE_STEPS = np.indices((5, 5)).reshape(2, -1).T - MAXIMUM_RADIUS
_DISTANCES = np.abs(_SQUARE_STEPS).max(axis=1)
_NEIGHBOR_INDEXES = np.flatnonzero(_DISTANCES == 1)  # This array and the next have indexes into `_SQUARE_STEPS`.
# Each row has the border pixels that touch one neighbor. Those of a neighbor with only three are repeated.
_EXIT_INDEXES = np.array(
    [
        np.resize(np.flatnonzero((np.abs(_SQUARE_STEPS - step).max(axis=1) == 1) & (_DISTANCES == 2)), 5)
        for step in _SQUARE_STEPS[_NEIGHBOR_INDEXES]
    ]
)


@np.errstate(all="ignore")
def count_dense_spots(panels: NDArray[Any], tiles: NDArray[np.float32], rule: SaturationRule, noise: NoiseModel) -> int:
    """Return the number of prominent maxima in the rough tiles. `tiles` is that field of `SearchResult`."""
    if min(panels.shape[1:]) < WINDOW_SIZE:
        return 0
    means, variances, outlier_counts = np.moveaxis(tiles, -1, 0)
    noise = noise._replace(min_photon_count=1)  # These tests are of single pixels, which hold whole photons.

    def compute_margins(levels: NDArray[np.float32]) -> Any:
        return noise.compute_margin(levels, DESCENT_SNR_FACTOR * noise.min_snr)

    is_rough = (variances > MIN_VARIANCE_RATIO * noise.compute_variance(means)) | (outlier_counts >= MIN_OUTLIER_COUNT)
    if not is_rough.any():
        return 0
    windows = _read_windows(panels, np.argwhere(is_rough), rule)
    indexes = _find_maxima(windows, means[is_rough] + compute_margins(means[is_rough]))
    peaks, squares = windows.take(indexes), windows.take(indexes + (_SQUARE_STEPS @ (WINDOW_SIZE, 1))[:, None])
    saddles = np.minimum(squares[_NEIGHBOR_INDEXES], squares[_EXIT_INDEXES].max(axis=1)).max(axis=0)
    is_prominent = peaks - saddles > np.maximum(compute_margins(saddles), MIN_DESCENT * (peaks - squares.min(axis=0)))
    counts = np.bincount(indexes[is_prominent] // WINDOW_SIZE**2)
    return int(counts[counts >= MIN_TILE_SPOT_COUNT].sum())


def _read_windows(panels: NDArray[Any], positions: NDArray[np.intp], rule: SaturationRule) -> NDArray[np.float32]:
    """Return the window of each tile in `positions`, shifted to lie within its panel. An invalid pixel is NaN."""
    corners = np.clip(positions[:, 1:] * TILE_SIZE - MAXIMUM_RADIUS, 0, np.subtract(panels.shape[1:], WINDOW_SIZE))
    values, is_unmasked = (
        sliding_window_view(array, (WINDOW_SIZE, WINDOW_SIZE), axis=(1, 2))[positions[:, 0], *corners.T]
        for array in (panels, rule.is_unmasked)
    )
    windows: NDArray[np.float32] = values.astype(np.float32)
    windows[~is_unmasked | (values < rule.lowest_value) | (values > rule.highest_value)] = math.nan
    return windows


def _find_maxima(windows: NDArray[np.float32], thresholds: NDArray[np.float32]) -> NDArray[np.intp]:
    """Return the flat index of each largest of 3 x 3 pixels that exceeds the threshold of its window.

    Of equal pixels, the first in row-major order is the maximum. The borders of the windows have none.
    """
    is_candidate = windows > thresholds[:, None, None]
    is_candidate[:, :MAXIMUM_RADIUS] = is_candidate[:, -MAXIMUM_RADIUS:] = False
    is_candidate[:, :, :MAXIMUM_RADIUS] = is_candidate[:, :, -MAXIMUM_RADIUS:] = False
    pixels, flags = windows.ravel(), is_candidate.ravel()
    for step in (1, WINDOW_SIZE - 1, WINDOW_SIZE, WINDOW_SIZE + 1):
        flags[step:] &= pixels[step:] > pixels[:-step]
        flags[:-step] &= pixels[:-step] >= pixels[step:]
    return np.flatnonzero(flags)
