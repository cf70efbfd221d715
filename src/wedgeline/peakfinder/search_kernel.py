"""The kernel that finds the peaks of one panel. It needs no geometry, so a wrong beam center cannot cost a hit.

Rules:
- The background of a tile of 32 x 32 pixels is the mean of its pixels. Its variance comes from the differences of pairs
  of pixels that are two rows apart, so that a gradient or the edge of a shadow does not count as noise. Both are
  measured again without the pixels above the threshold, up to `MAX_MEASUREMENT_COUNT` times.
- The threshold is `level + snr * sigma + gain * snr² / 4`. For photon counts, that is a distance of `snr` standard
  deviations after the square-root transform, which stays true where a pixel has far less than one photon.
- A candidate exceeds its tile's threshold, and is the maximum of the 5 x 5 pixels around it.
- A candidate's own level comes from the brightest straight line through it, where a line is as bright as its darker
  half. A powder ring, a streak or the edge of a shadow continues on both sides. A neighboring peak lies on one.
- A peak is a candidate with `min_pixel_count` pixels above its own threshold among the 3 x 3 around it.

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
from typing import NamedTuple

import numpy as np
from llvmlite import ir
from numpy.typing import NDArray

from wedgeline.formats.kernels.builder import F32, I32, I64, FunctionBuilder, Value, Variable
from wedgeline.peakfinder.row_kernel import FLOAT_SIZE, FLOATS, LANE_COUNT

TILE_SIZE = 32
PAIR_DISTANCE = 2  # Rows. Adjacent pixels share charge or light, so their difference would understate the noise.
MAX_MEASUREMENT_COUNT = 4
MAXIMUM_RADIUS = 2
DIRECTION_COUNT = 32
LINE_DISTANCES = range(3, 13)  # Each half of a line has one pixel at each of these distances from the candidate.
MIN_HALF_LINE_LENGTH = 3  # A half with fewer valid pixels is ignored.
# The pixels of a line miss the crest of a narrow ring, so the line's excess over the tile's mean is multiplied by this.
LINE_FACTOR = 1.5
MARGIN = LINE_DISTANCES[-1]  # The search of a tile reads up to this many pixels beyond it.
BUFFER_ROW_COUNT = 2 * TILE_SIZE  # A power of two, and at least `TILE_SIZE + 2 * MARGIN`.
PADDING = LANE_COUNT  # This many NaNs precede the buffer and follow each of its rows. It is at least `MARGIN`.
PEAK_SIZE = 8  # A peak is its row and its column, as 32-bit integers.
_TILE_ROW, _SQUARE_ROW = ir.VectorType(F32, TILE_SIZE), ir.VectorType(F32, 8)
_INDEXES, _INDEX_SIZE = ir.VectorType(I32, LANE_COUNT), 4


def get_buffer_stride(width: int) -> int:
    """Return the number of floats from one row of the ring buffer to the next."""
    return width + -width % TILE_SIZE + PADDING


def compute_line_steps() -> NDArray[np.int32]:
    """Return the row and the column of each pixel of each line, indexed by axis, half, distance and direction."""
    angles = np.arange(DIRECTION_COUNT) * math.pi / DIRECTION_COUNT
    distances = np.outer([1, -1], LINE_DISTANCES)[..., None]
    return np.asarray(np.rint([distances * np.sin(angles), distances * np.cos(angles)]), np.int32)


def _reduce_vector(vector: Value, combine: Callable[[Value, Value], Value]) -> Value:
    """Combine the two halves of `vector` until one element remains, and return that element."""
    while (count := vector.type.count) > 1:
        vector = combine(vector.shuffle(vector, range(count // 2)), vector.shuffle(vector, range(count // 2, count)))
    return vector.get_element(0)


class _Background(NamedTuple):
    mean: Value
    variance: Value
    threshold: Value  # NaN if `pair_count` is 0.
    maximum: Value
    pair_count: Value  # A float.


class _Search:
    """Generates the steps of the search. `row` and `column` are always positions in the panel."""

    def __init__(self, code: FunctionBuilder, buffer: Value, stride: Value, line_offsets: Value, parameters: Value):
        self._code, self._line_offsets = code, line_offsets
        self._rows, self._stride = buffer + PADDING * FLOAT_SIZE, stride
        self._min_snr, self._gain, self._min_pixel_count = (
            code.load(parameters + index * FLOAT_SIZE, F32) for index in range(3)
        )

    def _create_vector(self, value: float) -> Variable:
        return self._code.create_variable(self._code.create_constant(value, FLOATS))

    def _get_index(self, row: Value, column: Value | int) -> Value:
        return (row & BUFFER_ROW_COUNT - 1) * self._stride + column

    def get_address(self, row: Value, column: Value | int) -> Value:
        return self._rows + self._get_index(row, column) * FLOAT_SIZE

    def _compute_threshold(self, level: Value, variance: Value) -> Value:
        noise = self._min_snr * self._code.compute_square_root(variance)
        return level + noise + self._gain * self._min_snr * self._min_snr * 0.25

    def measure_tile(self, row: Value, column: Value, limit: Value | None = None) -> _Background:
        """Measure the pairs of valid pixels, and the maximum of all. With `limit`, use only the pairs up to it."""
        code, row_size, start = self._code, self._stride * FLOAT_SIZE, self.get_address(row, column)
        sums, squares, counts, maxima = (self._create_vector(value) for value in (0, 0, 0, -math.inf))
        zeros, limits = code.create_constant(0, FLOATS), None if limit is None else limit.broadcast(FLOATS)
        with code.loop_range(start, start + row_size * TILE_SIZE, row_size * (2 * PAIR_DISTANCE)) as address:
            terms, maximum = [], code.create_constant(-math.inf, FLOATS)
            for row_index, column_index in itertools.product(range(PAIR_DISTANCE), range(0, TILE_SIZE, LANE_COUNT)):
                first_address = address + row_size * row_index + column_index * FLOAT_SIZE
                first, second = (code.load(first_address + row_size * step, FLOATS) for step in (0, PAIR_DISTANCE))
                difference = first - second
                if limits is None:
                    is_included = difference == difference
                    maximum = code.select_maximum(first, code.select_maximum(second, maximum))
                else:
                    larger = code.select_maximum(first, second)
                    is_included = (first <= limits) & (second <= limits)
                    maximum = code.select_maximum(code.select(is_included, larger, maximum), maximum)
                terms.append(
                    [code.select(is_included, term, zeros) for term in (first + second, difference * difference, 1)]
                )
            for total, total_terms in zip((sums, squares, counts), zip(*terms, strict=True), strict=True):
                total.increment(functools.reduce(operator.add, total_terms))
            maxima.assign(code.select_maximum(maximum, maxima))
        pair_count = _reduce_vector(counts, operator.add)
        mean, variance = (_reduce_vector(total, operator.add) / (pair_count * 2) for total in (sums, squares))
        threshold = self._compute_threshold(mean, variance)
        return _Background(mean, variance, threshold, _reduce_vector(maxima, code.select_maximum), pair_count)

    def clip_background(self, row: Value, column: Value, first_background: _Background) -> _Background:
        """Measure the tile again until no measured pixel exceeds the threshold."""
        code = self._code
        variables = [code.create_variable(value) for value in first_background]
        background, measurement_count = _Background(*variables), code.create_variable(1)
        with code.loop_forever() as break_if:
            clipped_background = self.measure_tile(row, column, background.threshold)
            break_if(clipped_background.pair_count == 0)
            for variable, value in zip(variables, clipped_background, strict=True):
                variable.assign(value)
            measurement_count.increment(1)
            break_if((background.maximum <= background.threshold) | (measurement_count == MAX_MEASUREMENT_COUNT))
        return background

    @contextlib.contextmanager
    def loop_strong_pixels(self, row: Value, column: Value, threshold: Value) -> Iterator[tuple[Value, Value]]:
        """Yield the row and the column of each pixel of the tile above `threshold`."""
        code, thresholds = self._code, threshold.broadcast(_TILE_ROW)
        with code.loop_range(row, row + TILE_SIZE, 1) as pixel_row:
            bits = code.create_variable(
                (code.load(self.get_address(pixel_row, column), _TILE_ROW) > thresholds).pack_bits()
            )
            with code.loop_while(lambda: bits != 0):
                pixel_column = column + bits.count_trailing_zeros()
                bits.assign(bits & bits - 1)
                yield pixel_row, pixel_column

    def _compare_square(self, row: Value, column: Value, radius: int, compare: Callable[[Value], Value]) -> Value:
        """Return the results of `compare` for the square around a pixel, as bits in row-major order."""
        bits, size = self._code.create_constant(0), 2 * radius + 1
        for index in range(size):
            values = self._code.load(self.get_address(row + (index - radius), column - radius), _SQUARE_ROW)
            bits |= (compare(values).pack_bits() & (1 << size) - 1) << index * size
        return bits

    def has_strong_pixels(self, row: Value, column: Value, threshold: Value) -> Value:
        thresholds = threshold.broadcast(_SQUARE_ROW)
        bits = self._compare_square(row, column, 1, lambda values: values > thresholds)
        return bits.count_set_bits().convert(F32) >= self._min_pixel_count

    def is_local_maximum(self, row: Value, column: Value) -> Value:
        """Of equal pixels, the first in row-major order is the maximum."""
        center = self._code.load(self.get_address(row, column), F32).broadcast(_SQUARE_ROW)
        larger_bits = self._compare_square(row, column, MAXIMUM_RADIUS, lambda values: values > center)
        equal_bits = self._compare_square(row, column, MAXIMUM_RADIUS, lambda values: values == center)
        return larger_bits | equal_bits & (1 << (2 * MAXIMUM_RADIUS + 1) ** 2 // 2) - 1 == 0

    def _measure_half_lines(self, row: Value, column: Value, offsets: Value) -> Value:
        """Return the means of `LANE_COUNT` half lines, or infinity for one that is too short."""
        code, step = self._code, DIRECTION_COUNT * _INDEX_SIZE
        center_index, buffer_size = (
            value.broadcast(_INDEXES) for value in (self._get_index(row, column), self._stride * BUFFER_ROW_COUNT)
        )
        center = code.load(self.get_address(row, column), F32).broadcast(FLOATS)
        sums, counts = self._create_vector(0), self._create_vector(0)
        with code.loop_range(offsets, offsets + len(LINE_DISTANCES) * step, step) as address:
            indexes = center_index + code.load(address, _INDEXES)
            indexes = code.select(indexes < 0, indexes + buffer_size, indexes)
            indexes = code.select(indexes >= buffer_size, indexes - buffer_size, indexes)
            values = code.gather(self._rows, indexes, F32)
            is_valid = values == values
            # A brighter peak or a hot pixel on the line counts only as much as the candidate.
            sums.assign(code.select(is_valid, sums + code.select_minimum(values, center), sums))
            counts.assign(code.select(is_valid, counts + 1, counts))
        return code.select(counts >= MIN_HALF_LINE_LENGTH, sums / counts, math.inf)

    def compute_local_threshold(self, row: Value, column: Value, background: _Background) -> Value:
        code, half_size = self._code, len(LINE_DISTANCES) * DIRECTION_COUNT * _INDEX_SIZE
        levels = code.create_variable(background.mean.broadcast(FLOATS))
        with code.loop_range(0, DIRECTION_COUNT * _INDEX_SIZE, LANE_COUNT * _INDEX_SIZE) as offset:
            halves = (self._measure_half_lines(row, column, self._line_offsets + offset + o) for o in (0, half_size))
            lines = code.select_minimum(*halves)
            levels.assign(code.select((lines > levels) & (lines < math.inf), lines, levels))
        excess = (_reduce_vector(levels, code.select_maximum) - background.mean) * LINE_FACTOR
        return self._compute_threshold(background.mean + excess, background.variance + self._gain * excess)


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
    line_offsets: Value,
    parameters: Value,
    peaks: Value,
    max_peak_count: Value,
    pair_count_address: Value,
) -> Value:
    """Write up to `max_peak_count` peaks, which is positive, to `peaks`, and return their number.

    - `convert_row` is the address of `row_kernel.convert_row`, which gets `limits` and rows of `pixels` and `mask`.
    - `buffer` has `PADDING + BUFFER_ROW_COUNT * get_buffer_stride(width)` floats, fewer than 2^30. They are NaN before
      the first call, and only calls with the same `width` write them.
    - `line_offsets` has `row * stride + column` for each step of `compute_line_steps`.
    - `parameters` has `min_snr`, `gain` and `min_pixel_count` as 32-bit floats.
    - The number of valid pairs in the searched tiles is added to the 64-bit integer at `pair_count_address`.
    """
    stride = (width + (TILE_SIZE - 1) & -TILE_SIZE) + PADDING
    search = _Search(code, buffer, stride, line_offsets, parameters)
    peak_count, next_row = code.create_variable(0), code.create_variable(-MARGIN)
    with code.loop_range(0, height, TILE_SIZE) as tile_row:
        with code.loop_range(next_row, tile_row + (TILE_SIZE + MARGIN), 1) as row:
            output = search.get_address(row, 0)
            with code.branch_if_else((row >= 0) & (row < height)) as (is_inside, is_outside):
                with is_inside:
                    code.call_function(
                        convert_row, pixels + row * row_size, width, mask + row * mask_row_size, limits, output
                    )
                with is_outside, code.loop_range(0, width, LANE_COUNT) as column:
                    code.store(output + column * FLOAT_SIZE, code.create_constant(math.nan, FLOATS))
        next_row.assign(tile_row + (TILE_SIZE + MARGIN))
        with code.loop_range(0, width, TILE_SIZE) as tile_column:
            background = search.measure_tile(tile_row, tile_column)
            code.store(pair_count_address, code.load(pair_count_address, I64) + background.pair_count.convert(I64))
            with code.branch_if(background.maximum > background.threshold):
                background = search.clip_background(tile_row, tile_column, background)
                with (
                    search.loop_strong_pixels(tile_row, tile_column, background.threshold) as (row, column),
                    # The local threshold is at least the tile's, so this test only saves time.
                    code.branch_if(search.has_strong_pixels(row, column, background.threshold)),
                    code.branch_if(search.is_local_maximum(row, column)),
                ):
                    threshold = search.compute_local_threshold(row, column, background)
                    with code.branch_if(search.has_strong_pixels(row, column, threshold)):
                        code.store(peaks + peak_count * PEAK_SIZE, row | column << 32)
                        peak_count.increment(1)
                        code.return_if(peak_count == max_peak_count, peak_count)
    return peak_count
