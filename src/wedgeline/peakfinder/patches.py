"""Finds patches of spots that are too faint or too close for any of them to stand out from the others.

Their sum still stands out from the background around the patch.

Rules:
- The search runs on the cells of search_kernel.py, and then at further *scales*, each with cells of twice the size.
  A *window* is a square of cells. Its *center* is its middle 2 x 2 cells, and its *border* is its outermost cells.
- Each cell of the border is averaged with the opposite one, which cancels a gradient. The *contrast* of a window is the
  excess of its center over the median of those pairs. The brightest cell of the center, which one spot can fill, does
  not count.
- A window holds a *patch* if its contrast is significant, and is `MIN_CONTRAST_RATIO` times the range that the pairs
  have beyond their noise. A ring, a streak or the edge of a shadow crosses the border, so it is no patch.
- A patch fills half of the center with `MIN_FILL_CONTRAST` of the contrast, which the crossing of two lines does not.
- A patch ends before the border. A broad maximum of the background has *tails* instead: three quarters of the cells
  inside the border still have `MAX_TAIL_CONTRAST` of the contrast.
- The possible spots of a patch are its maxima that are significant against the brightest cell of the border. One wide
  spot is no patch, because it has fewer than `MIN_PATCH_SPOT_COUNT`. Nor is a piece of a sharp ring between two
  shadows, because its maxima form a line.
- The noise of smooth scatter has maxima too. So the inside of a patch must be *rough*: it differs from its own smooth
  shape by more than noise. Spots that overlap so far that it does not are indistinguishable from scatter.
- Scatter at the beam stop can be a patch too. Only other frames can tell: see defects.py.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from wedgeline.peakfinder.noise import NoiseModel
from wedgeline.peakfinder.saturation import SaturationRule
from wedgeline.peakfinder.search import NEIGHBOR_SNR_FACTOR
from wedgeline.peakfinder.search_kernel import CELL_SIZE

SCALE_COUNT = 3  # The border of the largest window encloses 192 x 192 pixels.
MARGIN = 3  # A window has this many cells on each side of its center.
WINDOW_SIZE = 2 * MARGIN + 2
MIN_CONTRAST_RATIO = 2
PAIR_RANGE_SIGMAS = 2.8  # Noise alone gives the pairs of a border a range of this many standard deviations of a cell.
MIN_CANDIDATE_SIGMAS = 2  # Only a center that exceeds its four compass pairs by this much is measured.
SPOT_SNR_FACTOR = 0.8  # Within a patch, a spot is significant at this fraction of `min_snr`.
MIN_PATCH_SPOT_COUNT = 4
MIN_PATCH_WIDTH = 2  # Pixels. This width and the aspect ratio are those of the standard deviations of the spots.
MAX_ASPECT_RATIO = 4
MIN_FILL_CONTRAST = 1 / 3
MAX_TAIL_CONTRAST = 0.1
MAX_WINDOW_COUNT = 8  # Of each scale, the pixels of only this many windows with the highest contrast are examined.
# A pixel is inner if its smooth level is this many standard deviations high, and is no edge, as that of the beam stop.
MIN_AREA_SIGMAS = 0.4
EDGE_DISTANCE, MIN_EDGE_RATIO = 4, 0.15
MAX_SQUARE = 9  # A hot pixel counts with at most this many variances.
MIN_ROUGHNESS, ROUGHNESS_SNR = 1.0, 4  # Noise gives the residuals 0.93 of its variance.
_IS_BORDER = np.pad(np.zeros((WINDOW_SIZE - 2,) * 2, bool), 1, constant_values=True)
_IS_TAIL = np.pad(np.pad(np.zeros((WINDOW_SIZE - 4,) * 2, bool), 1, constant_values=True), 1)
_PAIR_COUNT = int(_IS_BORDER.sum()) // 2

Cells = NDArray[np.float32]  # The means of the cells by panel, row and column. An invalid cell is NaN.


class Patch(NamedTuple):
    scale: int
    position: tuple[int, ...]  # The panel, the row and the column of its window in the cells of that scale.
    contrast: float
    sites: frozenset[int]  # Its possible spots, as indexes into the flattened image.


class _Windows(NamedTuple):
    """Each field has one value for each window."""

    contrasts: NDArray[np.float32]  # A contrast is NaN if more than half of the border is invalid.
    medians: NDArray[np.float32]
    pair_ranges: NDArray[np.float32]
    brightest_cells: NDArray[np.float32]
    has_tails: NDArray[np.bool_]


@np.errstate(all="ignore")
def compute_scales(cells: Cells) -> list[Cells]:
    """Return the cells of each scale, with `MARGIN` invalid ones around each panel.

    `cells` is that field of `SearchResult`. It covers whole tiles, so its sizes can be halved for each scale.
    """
    scales = []
    for scale in range(SCALE_COUNT):
        if scale:
            cells = _average_cells(cells[:, ::2], cells[:, 1::2])
            cells = _average_cells(cells[:, :, ::2], cells[:, :, 1::2])
        scales.append(np.full(np.add(cells.shape, (0, 2 * MARGIN, 2 * MARGIN)), math.nan, np.float32))
        scales[-1][:, MARGIN:-MARGIN, MARGIN:-MARGIN] = cells
    return scales


@np.errstate(all="ignore")
def find_patches(panels: NDArray[Any], cells: Cells, rule: SaturationRule, noise: NoiseModel) -> list[Patch]:
    patches = []
    for scale, scale_cells in enumerate(compute_scales(cells)):
        cell_size = CELL_SIZE << scale
        if not (positions := _find_candidates(scale_cells, cell_size, noise)).size:
            continue
        windows = _measure_windows(scale_cells, positions)
        sigmas = np.sqrt(noise.compute_variance(windows.medians)) / cell_size
        min_contrasts = MIN_CONTRAST_RATIO * (windows.pair_ranges - PAIR_RANGE_SIGMAS * sigmas)
        is_enclosed = windows.contrasts > np.maximum(min_contrasts, noise.min_snr * sigmas / 2)
        indexes, examined_count = np.flatnonzero(is_enclosed & ~windows.has_tails), 0
        for index in indexes[np.argsort(-windows.contrasts[indexes], kind="stable")]:
            panel, *corner = positions[:, index].tolist()
            contrast, center_size = windows.contrasts[index], 2 << scale
            center = cells[panel, corner[0] << scale :, corner[1] << scale :][:center_size, :center_size]
            if np.count_nonzero(center > windows.medians[index] + MIN_FILL_CONTRAST * contrast) < center.size / 2:
                continue
            if (examined_count := examined_count + 1) > MAX_WINDOW_COUNT:
                break
            rows, columns = (slice(max(0, i + 1 - MARGIN) * cell_size, (i + 1 + MARGIN) * cell_size) for i in corner)
            spots = _find_spots(panels, (panel, rows, columns), windows.brightest_cells[index], rule, noise)
            if len(spots) >= MIN_PATCH_SPOT_COUNT and not _is_linear(spots):
                sites = frozenset(np.ravel_multi_index((panel, *spots.T), panels.shape).tolist())
                patches.append(Patch(scale, (panel, *corner), float(contrast), sites))
    return patches


@np.errstate(all="ignore")
def measure_contrasts(patch: Patch, frames: list[list[Cells]]) -> NDArray[np.float32]:
    """Return the contrast in the window of `patch` for each of `frames`, which are results of `compute_scales`.

    It is NaN for a frame of another shape that lacks the window.
    """
    (panel, row, column), windows = patch.position, np.full((len(frames), WINDOW_SIZE, WINDOW_SIZE), math.nan, "f4")
    for window, scales in zip(windows, frames, strict=True):
        cells = scales[patch.scale][panel : panel + 1, row : row + WINDOW_SIZE, column : column + WINDOW_SIZE]
        if cells.size == window.size:
            window[:] = cells
    return _measure_windows(windows, np.outer((1, 0, 0), range(len(frames)))).contrasts


def _average_cells(first: Cells, second: Cells) -> Cells:
    """An invalid cell takes the value of the other one."""
    means: Cells = (np.fmin(first, second) + np.fmax(first, second)) / np.float32(2)
    return means


def _find_candidates(cells: Cells, cell_size: int, noise: NoiseModel) -> NDArray[np.intp]:
    """Return the panels, rows and columns of the windows whose center is brighter than each adjacent window's."""
    width, flat_cells = cells.shape[2], cells.ravel()
    sums = flat_cells[:-1] + flat_cells[1:]
    sums = sums[:-width] + sums[width:]
    start, stop = MARGIN * (width + 1), len(sums) - MARGIN * (width + 1)
    centers = sums[start:stop]
    is_rejected = np.isnan(centers)
    for step in (1, width - 1, width, width + 1):
        is_rejected |= (centers <= sums[start - step : stop - step]) | (centers < sums[start + step : stop + step])
    indexes, last_offset = np.flatnonzero(~is_rejected), (WINDOW_SIZE - 1) * (width + 1)
    offsets = np.array([0, MARGIN, WINDOW_SIZE - 1, MARGIN * width])[:, None]
    pairs = _average_cells(flat_cells.take(indexes + offsets), flat_cells.take(indexes + (last_offset - offsets)))
    levels = np.fmax.reduce(pairs)
    margins = MIN_CANDIDATE_SIGMAS * np.sqrt(noise.compute_variance(levels)) / cell_size
    return np.array(np.unravel_index(indexes[centers[indexes] / 4 - levels > margins], cells.shape))


def _measure_windows(cells: Cells, positions: NDArray[np.intp]) -> _Windows:
    windows = sliding_window_view(cells, (WINDOW_SIZE, WINDOW_SIZE), axis=(1, 2))[*positions]
    borders, indexes = windows[:, _IS_BORDER], np.arange(len(windows))
    pairs = np.sort(_average_cells(borders, borders[:, ::-1])[:, :_PAIR_COUNT])  # NaN sorts last.
    pair_counts = np.count_nonzero(pairs == pairs, axis=1)
    medians = pairs[indexes, pair_counts // 2]
    contrasts = np.sort(windows[:, MARGIN:-MARGIN, MARGIN:-MARGIN].reshape(-1, 4))[:, :3].mean(axis=1) - medians
    contrasts[np.count_nonzero(borders == borders, axis=1) < _PAIR_COUNT] = math.nan
    has_tails = (medians + MAX_TAIL_CONTRAST * contrasts < windows[:, _IS_TAIL].T).mean(axis=0) > 3 / 4
    pair_ranges = pairs[indexes, pair_counts - 1] - pairs[:, 0]
    return _Windows(contrasts, medians, pair_ranges, np.fmax.reduce(borders, axis=1), has_tails)


def _find_spots(
    panels: NDArray[Any], region: tuple[int, slice, slice], level: np.float32, rule: SaturationRule, noise: NoiseModel
) -> NDArray[np.intp]:
    """Return the largest of each 3 x 3 pixels in `region` that exceed `level` significantly, also without that one.

    Return none if there are too few, or if the region is not rough.
    """
    values = panels[region]
    excesses = np.where(
        values > rule.highest_value, np.inf, values.astype(np.float32) - level
    )  # Its rim has no maxima.
    is_valid = rule.is_unmasked[region] & (values >= rule.lowest_value)
    excesses[~is_valid] = 0
    is_valid &= values <= rule.highest_value
    sums = excesses[:-2] + excesses[1:-1] + excesses[2:]
    sums = sums[:, :-2] + sums[:, 1:-1] + sums[:, 2:]
    centers = excesses[1:-1, 1:-1]
    is_spot = sums > noise.compute_margin(level, SPOT_SNR_FACTOR * noise.min_snr, 9)
    is_spot &= sums - centers > noise.compute_margin(level, NEIGHBOR_SNR_FACTOR * noise.min_snr, 8)
    for row, column in (
        (0, 0),
        (0, 1),
        (0, 2),
        (1, 0),
    ):  # Of equal pixels, the first in row-major order is the largest.
        is_spot &= centers > excesses[row:, column:][: len(sums), : sums.shape[1]]
        is_spot &= centers >= excesses[2 - row :, 2 - column :][: len(sums), : sums.shape[1]]
    if np.count_nonzero(is_spot) < MIN_PATCH_SPOT_COUNT or not _is_rough(excesses, is_valid, level, noise):
        return np.empty((0, 2), np.intp)
    return np.argwhere(is_spot) + np.array([region[1].start + 1, region[2].start + 1], np.intp)


def _sum_neighborhoods(values: NDArray[Any]) -> NDArray[np.float32]:
    """Return the sum of the 5 x 5 values around each one."""
    padded = np.zeros(np.add(values.shape, 4), np.float32)
    padded[2:-2, 2:-2] = values
    sums = padded[:-4] + padded[1:-3] + padded[2:-2] + padded[3:-1] + padded[4:]
    return np.asarray(sums[:, :-4] + sums[:, 1:-3] + sums[:, 2:-2] + sums[:, 3:-1] + sums[:, 4:])


def _is_rough(excesses: NDArray[Any], is_valid: NDArray[np.bool_], level: np.float32, noise: NoiseModel) -> bool:
    """Return whether the inner pixels of the bright area differ from their own smooth shape by more than noise."""
    counts = _sum_neighborhoods(is_valid)
    means = _sum_neighborhoods(np.where(is_valid, excesses, 0)) / counts
    residuals = np.where(is_valid, excesses - means, 0)
    residuals -= _sum_neighborhoods(residuals) / counts  # The second pass removes the curvature of a bright, wide spot.
    variances, step = noise.compute_variance(level + means), EDGE_DISTANCE
    inner = np.s_[step:-step, step:-step]
    is_inner = (is_valid & (means > MIN_AREA_SIGMAS * np.sqrt(noise.compute_variance(level))))[inner]
    height, width = is_inner.shape
    for row, column in np.ndindex(3, 3):
        is_inner &= means[row * step :, column * step :][:height, :width] > MIN_EDGE_RATIO * means[inner]
    squares = np.minimum(residuals[inner][is_inner] ** 2 / variances[inner][is_inner], MAX_SQUARE)
    return bool(len(squares) and squares.mean() > MIN_ROUGHNESS + ROUGHNESS_SNR * math.sqrt(2 / len(squares)))


def _is_linear(spots: NDArray[np.intp]) -> bool:
    minor_variance, major_variance = np.linalg.eigvalsh(np.cov(spots.T, bias=True))
    return bool(minor_variance < max(MIN_PATCH_WIDTH**2, major_variance / MAX_ASPECT_RATIO**2))
