"""The kernel that finds the peaks of one panel. It needs no geometry, so a wrong beam center cannot cost a hit.

Rules:
- The background of a tile of 32 x 32 pixels is the mean of its pixels. Its variance comes from the differences of pairs
  of pixels that are two rows apart, so that a gradient or the edge of a shadow does not count as noise. Both are
  measured again, up to `MAX_MEASUREMENT_COUNT` times, without the pairs that could hold the maximum of a peak or that
  differ significantly. So neither a hot nor a cold pixel raises the noise.
- A sum of pixels is *significant* at `snr` if it exceeds its background by `snr * sigma + gain * snr² / 6`. The second
  term is the skew of the Poisson distribution, which dominates where a pixel has less than one photon.
- The maximum of a peak is the largest of the 5 x 5 pixels around it, and holds at least half of the excess that makes
  two pixels significant at `min_snr`.
- A *narrow* peak has a neighbor with which its maximum is significant at `min_snr`. That neighbor must also be
  significant by itself, and in a *wide* peak the sum of all eight, at `neighbor_snr`. A maximum that is significant at
  `min_snr` and lacks such neighbors is *isolated*, as a hot pixel is.
- A maximum beside an unmasked pixel above the valid range needs no other neighbor, if it is significant at `min_snr` by
  itself. It may be all that remains of a sharp spot whose center is saturated. Unless `is_mask_known`, it may also be
  a hot pixel beside a dead one, and so it is a *saturated site* instead of a peak.
- The upper left corner of each region of at least `min_pixel_count` unmasked pixels above the valid range is a
  saturated site too.
- A peak must pass these tests against the brightest ray that starts at its maximum, where a ray is as bright as its
  darkest segment. A powder ring, a streak or the lit side of a shadow continues along some ray, even where it ends at
  that pixel. A neighboring peak does not cover a whole ray.
- Dense spots do cover a ray, and they raise the variance of their tile. So a maximum that is no peak is a *cluster* if
  it passes the same tests against the brightest pixel of a circle around it, with the noise that this circle shows. A
  ring or a streak crosses every circle. A tile is *crowded* if it has far more bright pixels than dark ones, unlike
  photon counts and read noise. There, lower maxima count too, and need no neighbor.
- Only differences of pixels count, so a constant offset changes nothing.

The kernel reads the panel once, into a ring buffer of floats that fits the second-level cache. Every invalid pixel and
every position outside the panel is NaN there, so the search needs no bounds check. The arithmetic is in 32 bits and in
a fixed order, so every CPU finds the same peaks. journal/decisions/peakfinder.md has the alternatives.
"""

import contextlib
import functools
import itertools
import math
import operator
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray

from wedgeline.formats.kernels.builder import F32, I32, I64, FunctionBuilder, Value, Variable
from wedgeline.peakfinder.row_kernel import FLOAT_SIZE, SATURATED_BITS

LANE_COUNT = 16  # The same on every CPU, because the order of additions determines their result.
FLOATS = ir.VectorType(F32, LANE_COUNT)
TILE_SHIFT = 5
TILE_SIZE = 1 << TILE_SHIFT  # A multiple of `row_kernel.STEP_LENGTH`.
TILE_FIELD_COUNT = 3
CELL_SHIFT = 3
CELL_SIZE = 1 << CELL_SHIFT
CELLS_PER_TILE = TILE_SIZE // CELL_SIZE  # This many cells span one side of a tile.
PAIR_DISTANCE = 2  # Rows. Adjacent pixels share charge or light, so their difference would understate the noise.
MAX_MEASUREMENT_COUNT = 4
MAXIMUM_RADIUS = 2
RAY_COUNT = 64
SEGMENT_LENGTH = 3
RAY_DISTANCES = range(14, 2, -1)  # A ray has one pixel at each of these distances from the maximum, in four segments.
# The pixels of a ray miss the crest of a narrow ring, so the ray's excess over the tile's mean is multiplied by this.
RAY_FACTOR = 1.5
CIRCLE_RADII = (2.2, 3, 4, 5.5, 7)  # The first circle just excludes the eight neighbors.
CIRCLE_RANGE_SIGMAS = 4  # The pixels of a circle span about this many standard deviations of their noise.
MAX_DISPERSION = 2  # A pixel is also dark if photon counts above it would explain the variance to within this factor.
BRIGHT_SIGMAS = 1.5  # A bright or dark pixel differs from the mean of its tile by this many standard deviations.
MIN_BRIGHT_RATIO = 3  # A crowded tile has more than this many bright pixels for each dark one.
MAX_DARK_EXCESS = 4  # A tile is not crowded if its first rows have this many more dark pixels than that ratio allows.
BALANCE_ROW_COUNT = 8  # The bright and the dark pixels are compared after each group of this many rows.
MARGIN = max(RAY_DISTANCES)  # The search of a tile reads up to this many pixels beyond it.
BUFFER_ROW_COUNT = 2 * TILE_SIZE  # A power of two, and at least `TILE_SIZE + 2 * MARGIN`.
PADDING = LANE_COUNT  # This many NaNs precede the buffer and follow each of its rows. It is at least `MARGIN`.
PEAK_SIZE = 8  # A peak is its row and its column, as 32-bit integers.
SITE_SIZE = 8  # A site is the index of a pixel in the flattened image, as a 64-bit integer.
MAX_SITE_COUNT = 1 << 17
PAIR_COUNT, ISOLATED_COUNT, CLUSTER_COUNT, SITE_COUNT, RIM_COUNT = range(5)  # These index the 64-bit counters.
_TILE_ROW, _EIGHT_FLOATS, _FOUR_FLOATS, _RAYS = (ir.VectorType(F32, count) for count in (TILE_SIZE, 8, 4, RAY_COUNT))
_INDEXES, _INDEXES_SIZE = ir.VectorType(I32, RAY_COUNT), 4 * RAY_COUNT

_Integer = TypeVar("_Integer", int, Value)


def get_buffer_stride(width: _Integer) -> _Integer:
    """Return the number of floats from one row of the ring buffer to the next."""
    return (width + (TILE_SIZE - 1) & -TILE_SIZE) + PADDING


def compute_ray_steps() -> NDArray[np.int32]:
    """Return the row and the column of each pixel of each ray, indexed by axis, distance and ray.

    The distances are `RAY_DISTANCES` and then `CIRCLE_RADII`.
    """
    angles, distances = np.arange(RAY_COUNT) * 2 * math.pi / RAY_COUNT, np.r_[RAY_DISTANCES, CIRCLE_RADII][:, None]
    return np.asarray(np.rint([distances * np.sin(angles), distances * np.cos(angles)]), np.int32)


def _reduce_vector(vector: Value, combine: Callable[[Value, Value], Value]) -> Value:
    """Combine the two halves of `vector` until one element remains, and return that element."""
    while (count := vector.type.count) > 1:
        vector = combine(vector.shuffle(vector, range(count // 2)), vector.shuffle(vector, range(count // 2, count)))
    return vector.get_element(0)


def _reduce_cells(vector: Value, combine: Callable[[Value, Value], Value]) -> Value:
    """Combine adjacent elements of `vector`, which is a row of a tile, until one remains for each cell."""
    while (count := vector.type.count) > CELLS_PER_TILE:
        vector = combine(vector.shuffle(vector, range(0, count, 2)), vector.shuffle(vector, range(1, count, 2)))
    return vector


class _Background(NamedTuple):
    """The measurement of a tile. Every value is a float."""

    mean: Value
    variance: Value
    threshold: Value  # The maximum of a peak exceeds it. It is NaN if `pair_count` is 0.
    square_limit: Value  # The squared difference of a pair exceeds it if that difference is significant.
    maximum: Value
    max_square: Value  # The largest squared difference of a measured pair.
    pair_count: Value

    def has_outlier(self) -> Value:
        return (self.maximum > self.threshold) | (self.max_square > self.square_limit)


class _Significance(NamedTuple):
    """The tests of the 3 x 3 pixels around a maximum. Every value is a boolean."""

    is_center_significant: Value
    has_enough_pixels: Value  # Its valid pixels make it a peak.
    has_saturated_neighbor: Value

    def is_peak(self) -> Value:
        return self.has_enough_pixels | self.is_center_significant & self.has_saturated_neighbor


class _Search:
    """Generates the steps of the search. `row` and `column` are always positions in the panel."""

    def __init__(self, code: FunctionBuilder, buffer: Value, stride: Value, ray_offsets: Value, parameters: Value):
        self._code, self._ray_offsets = code, ray_offsets
        self._rows, self._stride = buffer + PADDING * FLOAT_SIZE, stride
        self._min_snr, self._neighbor_snr, self._gain, self._min_pixel_count, is_mask_known = (
            code.load(parameters + index * FLOAT_SIZE, F32) for index in range(5)
        )
        self.is_mask_known = is_mask_known > 0

    def _create_vector(self, value: float, vector_type: ir.VectorType = FLOATS) -> Variable:
        return self._code.create_variable(self._code.create_constant(value, vector_type))

    def _get_index(self, row: Value, column: Value | int) -> Value:
        return (row & BUFFER_ROW_COUNT - 1) * self._stride + column

    def get_address(self, row: Value, column: Value | int) -> Value:
        return self._rows + self._get_index(row, column) * FLOAT_SIZE

    def _compute_margin(self, snr: Value, variance: Value) -> Value:
        """Return the excess above which a sum with `variance` is significant at `snr`."""
        return snr * self._code.compute_square_root(variance) + self._gain * snr * snr * (1 / 6)

    def measure_tile(self, row: Value, column: Value, previous: _Background | None = None) -> _Background:
        """Measure the pairs of valid pixels, and the maximum of all. Omit the outliers of a `previous` measurement."""
        code, row_size, start = self._code, self._stride * FLOAT_SIZE, self.get_address(row, column)
        sums, squares, counts, maxima, max_squares = (self._create_vector(value) for value in (0, 0, 0, -math.inf, 0))
        zeros = code.create_constant(0, FLOATS)
        limits = [value.broadcast(FLOATS) for value in (previous.threshold, previous.square_limit)] if previous else []
        with code.loop_range(start, start + row_size * TILE_SIZE, row_size * (2 * PAIR_DISTANCE)) as address:
            terms, maximum = [], code.create_constant(-math.inf, FLOATS)
            for row_index, column_index in itertools.product(range(PAIR_DISTANCE), range(0, TILE_SIZE, LANE_COUNT)):
                first_address = address + row_size * row_index + column_index * FLOAT_SIZE
                first, second = (code.load(first_address + row_size * step, FLOATS) for step in (0, PAIR_DISTANCE))
                difference = first - second
                square = difference * difference
                if not limits:
                    is_included = difference == difference
                    maximum = code.select_maximum(first, code.select_maximum(second, maximum))
                else:
                    is_included = (first <= limits[0]) & (second <= limits[0]) & (square <= limits[1])
                    larger = code.select(is_included, code.select_maximum(first, second), maximum)
                    maximum = code.select_maximum(larger, maximum)
                terms.append([code.select(is_included, term, zeros) for term in (first + second, square, 1)])
            for total, total_terms in zip((sums, squares, counts), zip(*terms, strict=True), strict=True):
                total.increment(functools.reduce(operator.add, total_terms))
            maxima.assign(code.select_maximum(maximum, maxima))
            max_squares.assign(functools.reduce(code.select_maximum, [*(each[1] for each in terms), max_squares]))
        pair_count = _reduce_vector(counts, operator.add)
        mean, variance = (_reduce_vector(total, operator.add) / (pair_count * 2) for total in (sums, squares))
        margin = self._compute_margin(self._min_snr, variance * 2)
        maximum, max_square = (_reduce_vector(vector, code.select_maximum) for vector in (maxima, max_squares))
        return _Background(mean, variance, mean + margin * 0.5, margin * margin, maximum, max_square, pair_count)

    def clip_background(self, row: Value, column: Value, first_background: _Background) -> _Background:
        """Measure the tile again until no measured pair is an outlier."""
        code = self._code
        variables = [code.create_variable(value) for value in first_background]
        background, measurement_count = _Background(*variables), code.create_variable(1)
        with code.branch_if(first_background.has_outlier()), code.loop_forever() as break_if:
            clipped_background = self.measure_tile(row, column, background)
            break_if(clipped_background.pair_count == 0)
            for variable, value in zip(variables, clipped_background, strict=True):
                variable.assign(value)
            measurement_count.increment(1)
            is_final = (background.maximum <= background.threshold) & (background.max_square <= background.square_limit)
            break_if(is_final | (measurement_count == MAX_MEASUREMENT_COUNT))
        return background

    def measure_cells(self, row: Value, column: Value) -> Value:
        """Return the means of a row of cells of a tile, each without its brightest pixel, which may be a hot one.

        The mean is NaN if fewer than half of the cell's pixels are valid.
        """
        code = self._code
        rows = [code.load(self.get_address(row + step, column), _TILE_ROW) for step in range(CELL_SIZE)]
        zeros = code.create_constant(0, _TILE_ROW)
        sums, counts = (
            _reduce_cells(functools.reduce(operator.add, terms), operator.add)
            for terms in zip(
                *([code.select(each == each, term, zeros) for term in (each, 1)] for each in rows), strict=True
            )
        )
        maxima = code.create_constant(-math.inf, _TILE_ROW)
        for values in rows:
            maxima = code.select_maximum(values, maxima)
        means = (sums - _reduce_cells(maxima, code.select_maximum)) / (counts - 1)
        return code.select(counts >= CELL_SIZE**2 // 2, means, math.nan)

    def find_bright_threshold(self, row: Value, column: Value, background: _Background) -> Value:
        """Return the value that the bright pixels of a crowded tile exceed, or infinity for any other tile."""
        code, threshold = self._code, self._code.create_variable(self._code.create_constant(math.inf, F32))
        with code.branch_if(background.variance > self._gain * self._gain):
            margin, balance = code.compute_square_root(background.variance) * BRIGHT_SIGMAS, code.create_variable(0)
            highest = background.mean + margin
            lowest = background.mean - code.select_minimum(margin, background.variance / (self._gain * MAX_DISPERSION))
            first_row = code.create_variable(row)
            with code.loop_while(
                lambda: (first_row < row + TILE_SIZE) & (balance > -MAX_DARK_EXCESS * MIN_BRIGHT_RATIO)
            ):
                for step in range(BALANCE_ROW_COUNT):
                    values = code.load(self.get_address(first_row + step, column), _TILE_ROW)
                    bright_count, dark_count = (
                        flags.pack_bits().count_set_bits()
                        for flags in (values > highest.broadcast(_TILE_ROW), values < lowest.broadcast(_TILE_ROW))
                    )
                    balance.increment(bright_count - dark_count * MIN_BRIGHT_RATIO)
                first_row.increment(BALANCE_ROW_COUNT)
            threshold.assign(code.select(balance > 0, highest, math.inf))
        return threshold

    @contextlib.contextmanager
    def _loop_columns(self, column: Value, column_bits: Value) -> Iterator[Value]:
        """Yield `column` plus the index of each set bit."""
        bits = self._code.create_variable(column_bits)
        with self._code.loop_while(lambda: bits != 0):
            pixel_column = column + bits.count_trailing_zeros()
            bits.assign(bits & bits - 1)
            yield pixel_column

    @contextlib.contextmanager
    def loop_pixels_above(self, row: Value, column: Value, threshold: Value) -> Iterator[tuple[Value, Value]]:
        """Yield the row and the column of each pixel of the tile that exceeds `threshold`."""
        code, thresholds = self._code, threshold.broadcast(_TILE_ROW)
        with code.loop_range(row, row + TILE_SIZE, 1) as pixel_row:
            is_above = code.load(self.get_address(pixel_row, column), _TILE_ROW) > thresholds
            with self._loop_columns(column, is_above.pack_bits()) as pixel_column:
                yield pixel_row, pixel_column

    @contextlib.contextmanager
    def loop_saturated_corners(self, row: Value, column: Value) -> Iterator[tuple[Value, Value]]:
        """Yield each saturated pixel of the tile that has no earlier saturated neighbor, and enough later ones."""
        code = self._code

        def load_bits(*steps: tuple[int, int]) -> Value:
            addresses = (self.get_address(pixel_row + step[0], column + step[1]) for step in steps)
            rows = (code.load(address, ir.VectorType(I32, TILE_SIZE)) for address in addresses)
            return functools.reduce(operator.or_, ((values == SATURATED_BITS).pack_bits() for values in rows))

        with code.loop_range(row, row + TILE_SIZE, 1) as pixel_row, code.branch_if((bits := load_bits((0, 0))) != 0):
            bits &= load_bits((-1, -1), (-1, 0), (-1, 1), (0, -1)) ^ -1
            bits &= code.select(self._min_pixel_count < 2, bits, load_bits((0, 1), (1, -1), (1, 0), (1, 1)))
            with self._loop_columns(column, bits) as pixel_column:
                yield pixel_row, pixel_column

    def is_local_maximum(self, row: Value, column: Value) -> Value:
        """Of equal pixels, the first in row-major order is the maximum."""
        code, size = self._code, 2 * MAXIMUM_RADIUS + 1
        center, bits = code.load(self.get_address(row, column), F32).broadcast(_EIGHT_FLOATS), code.create_constant(0)
        for step in range(-MAXIMUM_RADIUS, MAXIMUM_RADIUS + 1):
            values = code.load(self.get_address(row + step, column - MAXIMUM_RADIUS), _EIGHT_FLOATS)
            earlier_count = size if step < 0 else 0 if step > 0 else MAXIMUM_RADIUS
            bits |= (values > center).pack_bits() | (values == center).pack_bits() & (1 << earlier_count) - 1
        return bits & (1 << size) - 1 == 0

    def measure_significance(self, row: Value, column: Value, level: Value, variance: Value) -> _Significance:
        """Test the 3 x 3 pixels around a maximum against a background of `level` and `variance`."""
        code, neighbor_snr = self._code, self._neighbor_snr
        upper, middle, lower = (
            code.load(self.get_address(row + step, column - 1), _FOUR_FLOATS) for step in (-1, 0, 1)
        )
        neighbors = upper.shuffle(lower, range(8)).shuffle(middle.shuffle(middle, range(8)), (0, 1, 2, 8, 10, 4, 5, 6))
        is_valid = neighbors == neighbors
        excesses = code.select(is_valid, neighbors - level.broadcast(_EIGHT_FLOATS), 0)
        center, second = middle.get_element(1) - level, _reduce_vector(excesses, code.select_maximum)
        pair_margin = self._compute_margin(self._min_snr, variance * 2)
        sum_margin = self._compute_margin(neighbor_snr, variance * is_valid.pack_bits().count_set_bits().convert(F32))
        has_saturated_neighbor = (neighbors.reinterpret(ir.VectorType(I32, 8)) == SATURATED_BITS).pack_bits() != 0
        is_center_significant = center > self._compute_margin(self._min_snr, variance)
        is_single = is_center_significant & (self._min_pixel_count < 2)
        is_narrow = (center + second > pair_margin) & (second > self._compute_margin(neighbor_snr, variance))
        is_wide = (center * 2 > pair_margin) & (_reduce_vector(excesses, operator.add) > sum_margin)
        return _Significance(is_center_significant, is_single | is_narrow | is_wide, has_saturated_neighbor)

    def _gather_pixels(self, row: Value, column: Value, offsets: Value) -> Value:
        """Return the pixel of each ray at one distance."""
        code = self._code
        center_index, buffer_size = (
            value.broadcast(_INDEXES) for value in (self._get_index(row, column), self._stride * BUFFER_ROW_COUNT)
        )
        indexes = center_index + code.load(offsets, _INDEXES)
        indexes = code.select(indexes < 0, indexes + buffer_size, indexes)
        indexes = code.select(indexes >= buffer_size, indexes - buffer_size, indexes)
        return code.gather(self._rows, indexes, F32)

    def _measure_segments(self, row: Value, column: Value, offsets: Value) -> Value:
        """Return the mean of one segment of each ray, or minus infinity for one without a valid pixel."""
        code = self._code
        center = code.load(self.get_address(row, column), F32).broadcast(_RAYS)
        sums, counts = self._create_vector(0, _RAYS), self._create_vector(0, _RAYS)
        with code.loop_range(offsets, offsets + SEGMENT_LENGTH * _INDEXES_SIZE, _INDEXES_SIZE) as address:
            values = self._gather_pixels(row, column, address)
            is_valid = values == values
            # A brighter peak or a hot pixel on the ray counts only as much as the maximum.
            sums.assign(code.select(is_valid, sums + code.select_minimum(values, center), sums))
            counts.assign(code.select(is_valid, counts + 1, counts))
        return code.select(counts > 0, sums / counts, -math.inf)

    def exceeds_rays(self, row: Value, column: Value, background: _Background) -> Value:
        """Return whether a maximum is a peak on its brightest ray.

        Each further segment can only lower the level of a ray. So a strong peak is accepted after the first segment.
        """
        code, offsets = self._code, self._code.create_variable(self._ray_offsets)
        rays = self._create_vector(math.inf, _RAYS)
        is_peak = code.create_variable(code.create_constant(0) != 0)
        with code.loop_forever() as break_if:
            rays.assign(code.select_minimum(self._measure_segments(row, column, offsets), rays))
            excess = code.select_maximum(_reduce_vector(rays, code.select_maximum) - background.mean, 0) * RAY_FACTOR
            variance = background.variance + self._gain * excess
            is_peak.assign(self.measure_significance(row, column, background.mean + excess, variance).is_peak())
            offsets.increment(SEGMENT_LENGTH * _INDEXES_SIZE)
            break_if(is_peak | (offsets == self._ray_offsets + len(RAY_DISTANCES) * _INDEXES_SIZE))
        return is_peak

    def exceeds_circle(self, row: Value, column: Value, may_be_single: Value) -> Value:
        """Return whether a maximum is a peak on one of the circles, up to the first that is no darker than the last."""
        code, start = self._code, self._ray_offsets + len(RAY_DISTANCES) * _INDEXES_SIZE
        offsets, is_cluster = code.create_variable(start), code.create_variable(code.create_constant(0) != 0)
        previous_level = code.create_variable(code.load(self.get_address(row, column), F32))
        with code.loop_forever() as break_if:
            values = self._gather_pixels(row, column, offsets)
            level = _reduce_vector(code.select_maximum(values, -math.inf), code.select_maximum)
            span = level - _reduce_vector(code.select_minimum(values, math.inf), code.select_minimum)
            break_if(((level < previous_level) & (span >= 0)) ^ 1)  # The span is negative without a valid pixel.
            variance = span * (span * CIRCLE_RANGE_SIGMAS**-2 + self._gain)
            significance = self.measure_significance(row, column, level, variance)
            is_cluster.assign(significance.has_enough_pixels | may_be_single & significance.is_center_significant)
            previous_level.assign(level)
            offsets.increment(_INDEXES_SIZE)
            break_if(is_cluster | (offsets == start + len(CIRCLE_RADII) * _INDEXES_SIZE))
        return is_cluster


def search_panel(
    code: FunctionBuilder,
    pixels: Value,
    height: Value,
    width: Value,
    row_size: Value,
    mask: Value,
    mask_row_size: Value,
    convert_row: Value,
    limits: Value,
    buffer: Value,
    ray_offsets: Value,
    parameters: Value,
    peaks: Value,
    max_peak_count: Value,
    counters: Value,
    sites: Value,
    isolated_sites: Value,
    tiles: Value,
    cells: Value,
    first_index: Value,
    top: Value,
    bottom: Value,
    left: Value,
    right: Value,
) -> Value:
    """Write up to `max_peak_count` peaks, which is positive, to `peaks`, and return their number.

    - `convert_row` is the address of `row_kernel.convert_row`, which gets `limits` and rows of `pixels` and `mask`.
    - `buffer` has `PADDING + BUFFER_ROW_COUNT * get_buffer_stride(width)` floats, fewer than 2^30. They are NaN before
      the first call, and only calls with the same `width` write them.
    - `ray_offsets` has `row * stride + column` for each step of `compute_ray_steps`, as 32-bit integers.
    - `parameters` has `min_snr`, `neighbor_snr`, `gain`, `min_pixel_count` and `is_mask_known` as 32-bit floats.
    - The valid pairs, isolated maxima, clusters, saturated sites and peaks with a saturated neighbor of the searched
      tiles are added to `counters`.
    - `sites` gets the saturated sites, and `isolated_sites` the isolated maxima, while their counter is below
      `MAX_SITE_COUNT`. The first pixel of the panel has the index `first_index`.
    - `tiles` gets the `TILE_FIELD_COUNT` floats of each searched tile of the panel, in row-major order: its mean, its
      variance, and the number of pairs that were omitted from those as outliers.
    - `cells` gets the mean of each cell of `CELL_SIZE` x `CELL_SIZE` pixels of those tiles, in row-major order.
    - The tiles are searched from the row `top` and the column `left`, which are multiples of `TILE_SIZE`, up to but
      excluding `bottom` and `right`, which are at most `height` and `width`.
    """

    def increment_counter(index: int, amount: Value | int = 1) -> Value:
        code.store(counters + 8 * index, (count := code.load(counters + 8 * index, I64)) + amount)
        return count

    def add_site(row: Value, column: Value, output: Value = sites, counter_index: int = SITE_COUNT) -> None:
        with code.branch_if((site_index := increment_counter(counter_index)) < MAX_SITE_COUNT):
            code.store(output + site_index * SITE_SIZE, first_index + row * width + column)

    def classify_maximum(row: Value, column: Value, background: _Background, is_crowded: Value) -> None:
        significance = search.measure_significance(row, column, background.mean, background.variance)
        is_above = code.load(search.get_address(row, column), F32) > background.threshold
        is_peak = code.create_variable(is_above & significance.is_peak())
        with code.branch_if(is_peak):  # No ray lowers the background, so the test against the tile only saves time.
            is_peak.assign(search.exceeds_rays(row, column, background))
        with code.branch_if(is_peak & (significance.has_enough_pixels | search.is_mask_known)):
            code.store(peaks + peak_count * PEAK_SIZE, row | column << 32)
            peak_count.increment(1)
            increment_counter(RIM_COUNT, significance.has_saturated_neighbor.extend())
            code.return_if(peak_count == max_peak_count, peak_count)
        with code.branch_if(is_peak & ((significance.has_enough_pixels | search.is_mask_known) ^ 1)):
            add_site(row, column)
        with code.branch_if(significance.is_center_significant & (significance.is_peak() ^ 1)):
            add_site(row, column, isolated_sites, ISOLATED_COUNT)
        may_be_cluster = significance.has_enough_pixels | is_crowded
        with code.branch_if(may_be_cluster & (is_peak ^ 1)):
            increment_counter(CLUSTER_COUNT, search.exceeds_circle(row, column, is_above ^ 1).extend())

    search = _Search(code, buffer, get_buffer_stride(width), ray_offsets, parameters)
    tiles_per_row = width + (TILE_SIZE - 1) >> TILE_SHIFT
    peak_count, next_row = code.create_variable(0), code.create_variable(top - MARGIN)
    with code.loop_range(top, bottom, TILE_SIZE) as tile_row:
        with code.loop_range(next_row, tile_row + (TILE_SIZE + MARGIN), 1) as row:
            output = search.get_address(row, 0)
            with code.branch_if_else((row >= 0) & (row < height)) as (is_inside, is_outside):
                with is_inside:
                    row_mask = mask + row * mask_row_size
                    code.call_function(convert_row, pixels + row * row_size, width, row_mask, limits, output)
                with is_outside, code.loop_range(0, width, LANE_COUNT) as column:
                    code.store(output + column * FLOAT_SIZE, code.create_constant(math.nan, FLOATS))
        next_row.assign(tile_row + (TILE_SIZE + MARGIN))
        with code.loop_range(left, right, TILE_SIZE) as tile_column:
            background = search.measure_tile(tile_row, tile_column)
            increment_counter(PAIR_COUNT, background.pair_count.convert(I64))
            with (
                code.branch_if(background.pair_count < TILE_SIZE**2 // 2),
                search.loop_saturated_corners(tile_row, tile_column) as (row, column),
            ):
                add_site(row, column)
            has_outlier, pair_count = background.has_outlier(), background.pair_count
            background = search.clip_background(tile_row, tile_column, background)
            with code.loop_range(tile_row, tile_row + TILE_SIZE, CELL_SIZE) as row:
                cell_index = (row >> CELL_SHIFT) * tiles_per_row * CELLS_PER_TILE + (tile_column >> CELL_SHIFT)
                code.store(cells + cell_index * FLOAT_SIZE, search.measure_cells(row, tile_column))
            tile_index = (tile_row >> TILE_SHIFT) * tiles_per_row + (tile_column >> TILE_SHIFT)
            for index, value in enumerate((background.mean, background.variance, pair_count - background.pair_count)):
                code.store(tiles + (tile_index * TILE_FIELD_COUNT + index) * FLOAT_SIZE, value)
            bright_threshold = search.find_bright_threshold(tile_row, tile_column, background)
            threshold = code.select_minimum(bright_threshold, background.threshold)
            with (
                code.branch_if(has_outlier | (is_crowded := bright_threshold < math.inf)),
                search.loop_pixels_above(tile_row, tile_column, threshold) as (row, column),
                code.branch_if(search.is_local_maximum(row, column)),
            ):
                classify_maximum(row, column, background, is_crowded)
    return peak_count
