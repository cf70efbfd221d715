"""Counts a spot with a saturated center as one peak.

Saturated pixels are invalid, so the search finds several maxima on their rim. The maxima that touch one *enclosed*
region of unmasked values above the valid range are one peak. A region is enclosed if it ends within `WINDOW_RADIUS`
pixels of the maximum, and before the edge of the panel. A gap between modules and the rows of a lost packet can have
such values too, but they are not enclosed, so the peaks along them stay separate.

The regions of all maxima are filled together. Each row of a maximum's window is one 64-bit integer.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

WINDOW_RADIUS = 24
_ROW_STEPS, _COLUMN_STEPS = np.indices((3, 3)).reshape(2, -1) - 1
_ONE = np.uint64(1)


class SaturationRule(NamedTuple):
    lowest_value: float
    highest_value: float
    is_unmasked: NDArray[np.bool_]  # It is indexed by panel, row and column.


def _dilate_regions(regions: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return `regions` with the eight neighbors of each pixel."""
    wide = regions | regions << _ONE | regions >> _ONE
    dilated: NDArray[np.uint64] = wide.copy()
    dilated[:, 1:] |= wide[:, :-1]
    dilated[:, :-1] |= wide[:, 1:]
    return dilated


def _find_region_ids(peaks: NDArray[np.int32], panels: NDArray[Any], rule: SaturationRule) -> NDArray[np.int64]:
    """Return the flat index of the first pixel of the region that each peak touches, or -1 if that is not enclosed."""
    height, width = window_shape = np.minimum(panels.shape[1:], 2 * WINDOW_RADIUS + 1).tolist()
    tops, lefts = np.clip(peaks[:, 1:] - WINDOW_RADIUS, 0, np.subtract(panels.shape[1:], window_shape)).T
    windows, is_unmasked = (
        sliding_window_view(array, window_shape, axis=(1, 2))[peaks[:, 0], tops, lefts]
        for array in (panels, rule.is_unmasked)
    )
    is_saturated = np.zeros((len(peaks), height, 64), bool)
    is_saturated[..., :width] = (windows > rule.highest_value) & is_unmasked
    saturated = np.packbits(is_saturated, bitorder="little").view("<u8").reshape(len(peaks), height)
    regions, indexes = np.zeros_like(saturated), np.arange(len(peaks))
    regions[indexes, peaks[:, 1] - tops] = _ONE << (peaks[:, 2] - lefts).astype(np.uint64)
    while not np.array_equal(grown := _dilate_regions(regions) & saturated, regions):
        regions = grown
    side_bits = np.bitwise_or.reduce(regions, axis=1) & np.uint64(1 | 1 << width - 1)
    first_rows = (regions != 0).argmax(axis=1)
    first_bits = regions[indexes, first_rows]
    first_columns = np.bitwise_count((first_bits - _ONE) & ~first_bits)
    ids = np.ravel_multi_index((peaks[:, 0], tops + first_rows, lefts + first_columns), panels.shape)
    return np.where(regions[:, 0] | regions[:, -1] | side_bits, -1, ids)


def merge_saturated_peaks(peaks: NDArray[np.int32], panels: NDArray[Any], rule: SaturationRule) -> NDArray[np.int32]:
    """Return `peaks` with only the first maximum of each enclosed region. A peak is a panel, a row and a column."""
    rows = np.clip(peaks[:, 1:2] + _ROW_STEPS, 0, panels.shape[1] - 1)
    columns = np.clip(peaks[:, 2:3] + _COLUMN_STEPS, 0, panels.shape[2] - 1)
    neighbors = peaks[:, :1], rows, columns
    rim_indexes = np.flatnonzero(((panels[neighbors] > rule.highest_value) & rule.is_unmasked[neighbors]).any(axis=1))
    if len(rim_indexes) < 2:
        return peaks
    region_ids = _find_region_ids(peaks[rim_indexes], panels, rule)
    is_repeated = region_ids >= 0
    is_repeated[np.unique(region_ids, return_index=True)[1]] = False
    return np.delete(peaks, rim_indexes[is_repeated], axis=0)
