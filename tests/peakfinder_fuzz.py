"""Compares the search kernel with a reference in NumPy, on random images between inaccessible pages.

`python -m tests.peakfinder_fuzz SEED CASE_COUNT` makes a long run. An access outside a buffer ends the process.
"""

import functools
import itertools
import math
import sys
from unittest import mock

import numpy as np

from tests.codec_fuzz import allocate_guarded, list_targets
from wedgeline.formats.kernels import compiler
from wedgeline.formats.peakfinder_parameters import PeakfinderParameters
from wedgeline.formats.pixels import DTYPES
from wedgeline.peakfinder import search
from wedgeline.peakfinder.search_kernel import compute_ray_steps

F32 = np.float32
BORDER = 48
RAY_ROWS, RAY_COLUMNS = compute_ray_steps()[:, :12]


def add_in_order(values):
    return functools.reduce(np.add, values)


def add_halves(values):
    return values[0] if len(values) == 1 else add_halves(values[: len(values) // 2] + values[len(values) // 2 :])


def compute_margin(parameters, snr, variance):
    return snr * np.sqrt(variance) + F32(parameters.gain) * snr * snr * F32(1 / 6)


def measure_tile(tile, parameters):
    """Return the mean, the variance, the threshold and the number of valid pairs. The order of additions matters."""
    first, second = np.moveaxis(tile.reshape(8, 2, 4, 16), 1, 0)
    background, is_included = (math.nan,) * 3, np.isfinite(first - second)
    pair_count = is_included.sum()
    for _ in range(4):
        if not is_included.any():
            break
        mean, variance = (
            add_halves(add_in_order(map(add_in_order, np.where(is_included, terms, F32(0)))))
            / F32(2 * is_included.sum())
            for terms in (first + second, (first - second) ** 2)
        )
        margin = compute_margin(parameters, F32(parameters.min_snr), variance * F32(2))
        threshold = mean + margin * F32(0.5)
        was_first_measurement, background = math.isnan(background[0]), (mean, variance, threshold)
        is_below = (first <= threshold) & (second <= threshold) & ((first - second) ** 2 <= margin * margin)
        if not was_first_measurement and is_below[is_included].all():
            break
        is_included = is_below
    return *background, pair_count


def is_peak(image, is_saturated, row, column, mean, variance, parameters):
    center, square = image[row, column], image[row - 2 : row + 3, column - 2 : column + 3]
    if np.nanargmax(square) != 12:
        return False
    rays = np.minimum(image[row + RAY_ROWS, column + RAY_COLUMNS], center).reshape(4, 3, -1).swapaxes(0, 1)
    counts = np.isfinite(rays).sum(axis=0, dtype=F32)
    segments = np.where(counts > 0, add_in_order(np.nan_to_num(rays)) / counts, F32(-math.inf))
    excess = max(segments.min(axis=0).max() - mean, F32(0)) * F32(1.5)
    level, variance = mean + excess, variance + F32(parameters.gain) * excess
    neighbors, center = np.delete(square[1:4, 1:4], 4) - level, center - level
    neighbor_count, neighbors = F32(np.isfinite(neighbors).sum()), np.nan_to_num(neighbors)
    snr = F32(parameters.min_snr)
    pair_margin, neighbor_snr = compute_margin(parameters, snr, variance * F32(2)), snr * F32(0.55)
    may_be_single = parameters.min_pixel_count == 1 or is_saturated[row - 1 : row + 2, column - 1 : column + 2].any()
    if may_be_single and center > compute_margin(parameters, snr, variance):
        return True
    if center + neighbors.max() > pair_margin and neighbors.max() > compute_margin(parameters, neighbor_snr, variance):
        return True
    sum_margin = compute_margin(parameters, neighbor_snr, variance * neighbor_count)
    return center * F32(2) > pair_margin and add_halves(neighbors) > sum_margin


def search_reference(image, is_valid, is_saturated, parameters):
    """Return the sorted peaks, and the number of searched pixels."""
    floats = np.where(is_valid, np.clip(image.astype(F32), F32(-1e15), F32(1e15)), F32(math.nan))
    peaks, searched_count = [], 0
    for panel_index, panel in enumerate(floats.reshape(-1, *image.shape[-2:])):
        padded = np.pad(panel, BORDER, constant_values=math.nan)
        padded_saturation = np.pad(is_saturated.reshape(-1, *panel.shape)[panel_index], BORDER)
        for top, left in itertools.product(*(range(BORDER, BORDER + size, 32) for size in panel.shape)):
            tile = padded[top : top + 32, left : left + 32]
            mean, variance, threshold, pair_count = measure_tile(tile, parameters)
            searched_count += 2 * pair_count
            peaks += [
                [panel_index, row - BORDER, column - BORDER]
                for row, column in (np.argwhere(tile > threshold) + np.array([top, left])).tolist()
                if is_peak(padded, padded_saturation, row, column, mean, variance, parameters)
            ]
    return sorted(peaks), searched_count


def find_saturated_sites(is_saturated, parameters):
    """Return the flat index of each saturated pixel with no earlier saturated neighbor, and enough later ones."""
    padded = np.pad(is_saturated.reshape(-1, *is_saturated.shape[-2:]), ((0, 0), (1, 1), (1, 1)))
    squares = np.lib.stride_tricks.sliding_window_view(padded, (3, 3), axis=(1, 2)).reshape(-1, 9)
    is_large = squares[:, 4:].sum(axis=1) >= parameters.min_pixel_count
    return np.flatnonzero(squares[:, 4] & ~squares[:, :4].any(axis=1) & is_large).tolist()


def create_image(generator, shape, dtype):
    if generator.random() < 0.15:  # Any bits, which include NaN, infinity and the limits of each type.
        return generator.integers(0, 256, (*shape, dtype.itemsize), np.uint8).view(dtype)[..., 0]
    photons = np.full(shape, 10 ** generator.uniform(-2, 1.5))
    rows, columns = np.indices(shape, sparse=True)[-2:]
    for _ in range(generator.integers(12)):
        row, column = generator.uniform(-1, shape[-2:])
        radius = generator.uniform(5, 60) if generator.random() < 0.15 else 0  # A ring, or a spot.
        distances = (np.hypot(rows - row, columns - column) - radius) / generator.uniform(0.3, 2.5)
        photons = photons + 10 ** generator.uniform(0, 2.5) * np.exp(-(distances**2) / 2)
    image = generator.poisson(photons) + generator.choice([0, 0, -20, 1000])
    if dtype.kind == "f":
        image = image + generator.normal(0, 0.3, shape)
        image[generator.random(shape) < 0.01] = generator.choice([math.nan, math.inf, -math.inf, 1e300, 1e-42])
    return image.astype(dtype)


def copy_guarded(generator, array):
    copy = allocate_guarded(generator, array.shape, array.dtype)
    copy[...] = array
    return copy


def create_guarded_search(generator, *arguments):
    """Return a `PeakSearch` whose mask and ring buffer lie next to an inaccessible page."""
    pack_mask, create_ring_buffer = search._pack_mask, search._create_ring_buffer
    with (
        mock.patch.object(search, "_pack_mask", lambda *values: copy_guarded(generator, pack_mask(*values))),
        mock.patch.object(
            search, "_create_ring_buffer", lambda size: copy_guarded(generator, create_ring_buffer(size))
        ),
    ):
        return search.PeakSearch(*arguments)


def compare_case(generator, dtype):
    """Return the number of peaks."""
    sizes = (int(generator.integers(1, generator.choice([6, 40, 140]))) for _ in range(2))
    shape = (*([int(generator.integers(1, 4))] if generator.random() < 0.3 else []), *sizes)
    pixel_mask = generator.random(shape) < generator.choice([0.01, 0.3, 0.9]) if generator.random() < 0.6 else None
    lowest, highest = (
        int(generator.choice(values)) if generator.random() < 0.3 else default
        for values, default in (([-300, 0, 2, 300], -math.inf), ([-1, 100, 1040, 2**40], math.inf))
    )
    parameters = PeakfinderParameters(
        min_snr=float(generator.choice([1, 3, 5, 5, 100])),
        min_pixel_count=int(generator.choice([1, 2, 2])),
        gain=float(generator.choice([1e-9, 1, 1, 1, 3, 1e9])),
    )
    peak_search = create_guarded_search(generator, shape, dtype, parameters, (lowest, highest), pixel_mask)
    peak_count = 0
    for _ in range(2):  # The second image finds the rows of the first in the ring buffer.
        image = copy_guarded(generator, create_image(generator, shape, dtype))
        values = image.astype(np.longdouble)
        is_valid = np.isfinite(values) & (values >= lowest) & (values <= highest)
        is_saturated = (values > highest) | (values == math.inf)
        if pixel_mask is not None:
            is_valid &= ~pixel_mask
            is_saturated &= ~pixel_mask
        peaks, searched_count, *_, sites = peak_search.search_image(image)
        if searched_count:  # An empty valid range has no upper limit, and its frames are unclassified anyway.
            assert sorted(sites.tolist()) == find_saturated_sites(is_saturated, parameters), (shape, dtype, parameters)
        result, expected_result = (
            (sorted(peaks.tolist()), searched_count),
            search_reference(image, is_valid, is_saturated, parameters),
        )
        assert result == expected_result, (shape, dtype, parameters, lowest, highest, result, expected_result)
        assert np.array_equal(peak_search.confirm_peaks(image, peaks, 0), peaks)
        peak_count += len(peaks)
    return peak_count


def run_cases(seed, case_count):
    """Return the number of peaks. The cases cycle through every dtype on every target."""
    generator, peak_count = np.random.default_rng(seed), 0
    combinations = itertools.cycle(itertools.product(list_targets(), DTYPES.values()))
    for target, dtype in itertools.islice(combinations, case_count):
        with mock.patch.object(compiler, "target", target), np.errstate(all="ignore"):
            peak_count += compare_case(generator, dtype)
    return peak_count


if __name__ == "__main__":
    print(run_cases(*map(int, sys.argv[1:])))
