"""Counts a spot with a saturated center as one peak.

Saturated pixels are invalid, so the search finds several maxima on their rim. The maxima that touch one *enclosed*
region of values above the valid range are one peak. A region is enclosed if it ends within `MAX_REGION_RADIUS` pixels
of the maximum. A gap between modules and the rows of a lost packet have such values too, but they are not enclosed, so
the peaks along them stay separate.
"""

import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

MAX_REGION_RADIUS = 24
_STEPS = list(itertools.product((-1, 0, 1), repeat=2))
_ROW_STEPS, _COLUMN_STEPS = np.array(_STEPS).T

Pixel = tuple[int, int]


def _find_enclosed_region(panel: NDArray[Any], peak: Pixel, highest_value: float) -> set[Pixel]:
    """Return the pixels above `highest_value` that are connected to `peak`, or none if they are not enclosed."""
    height, width = panel.shape
    region: set[Pixel] = set()
    pending_pixels = [peak]
    while pending_pixels:
        center_row, center_column = pending_pixels.pop()
        for row_step, column_step in _STEPS:
            row, column = pixel = center_row + row_step, center_column + column_step
            if 0 <= row < height and 0 <= column < width and pixel not in region and panel[pixel] > highest_value:
                if max(abs(row - peak[0]), abs(column - peak[1])) > MAX_REGION_RADIUS:
                    return set()
                region.add(pixel)
                pending_pixels.append(pixel)
    return region


def merge_saturated_peaks(peaks: NDArray[np.int32], panels: NDArray[Any], highest_value: float) -> NDArray[np.int32]:
    """Return `peaks` with only the first maximum of each enclosed region. A peak is a panel, a row and a column."""
    rows = np.clip(peaks[:, 1:2] + _ROW_STEPS, 0, panels.shape[1] - 1)
    columns = np.clip(peaks[:, 2:3] + _COLUMN_STEPS, 0, panels.shape[2] - 1)
    is_on_rim = (panels[peaks[:, :1], rows, columns] > highest_value).any(axis=1)
    is_kept = np.ones(len(peaks), bool)
    counted_pixels: dict[int, set[Pixel]] = {}
    for index in np.flatnonzero(is_on_rim):
        panel_index, row, column = peaks[index].tolist()
        counted = counted_pixels.setdefault(panel_index, set())
        if any((row + row_step, column + column_step) in counted for row_step, column_step in _STEPS):
            is_kept[index] = False
        else:
            counted |= _find_enclosed_region(panels[panel_index], (row, column), highest_value)
    return peaks[is_kept]
