"""Finds the peaks of images. This module owns every buffer that the kernels access."""

import ctypes
import math
from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.kernels import compiler
from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE
from wedgeline.formats.peakfinder_parameters import MAX_PEAK_COUNT, PeakfinderParameters
from wedgeline.formats.pixels import DTYPES
from wedgeline.peakfinder import row_kernel, search_kernel
from wedgeline.peakfinder.search_kernel import CELLS_PER_TILE, MAX_SITE_COUNT, TILE_SIZE

MAX_COLUMN_COUNT = 1 << 16  # The ring buffer then has 17 MB.
NEIGHBOR_SNR_FACTOR = 0.55  # By default, the neighbors of a maximum are significant at this fraction of `min_snr`.


class SearchResult(NamedTuple):
    peaks: NDArray[np.int32]  # The panel, the row and the column of each peak. There are at most `MAX_PEAK_COUNT`.
    searched_pixel_count: int  # The valid pixels that were measured. It is too low if `peaks` has reached its limit.
    isolated_count: int  # search_kernel.py defines isolated maxima, clusters and saturated sites.
    cluster_count: int
    site_count: int
    rim_count: int  # This many peaks have a saturated neighbor.
    tiles: NDArray[np.float32]  # That output of `search_kernel.search_panel`, by panel, row, column and field.
    cells: NDArray[np.float32]  # That output too, by panel, row and column. A cell that was not searched is NaN.
    # These are the first `MAX_SITE_COUNT` isolated maxima and saturated sites, as indexes into the flattened image.
    isolated_sites: NDArray[np.int64]
    sites: NDArray[np.int64]


class _Region(NamedTuple):
    """A rectangle of tiles, with the bounds that `search_kernel.search_panel` takes."""

    panel: int
    top: int
    bottom: int
    left: int
    right: int


def _get_kernel_dtype(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Not every CPU can convert 16-bit floats, so NumPy does."""
    return np.dtype("f4") if dtype == "f2" else dtype


def compile_kernels() -> None:
    """Compile the search for every dtype now. Otherwise the first `PeakSearch` for a dtype does."""
    compiler.load_kernel(search_kernel.search_panel)
    for dtype in DTYPES.values():
        compiler.load_kernel(row_kernel.convert_row, _get_kernel_dtype(dtype))


def _convert_limits(lowest: float, highest: float, dtype: np.dtype[Any]) -> NDArray[Any]:
    type_limits = np.finfo(dtype) if dtype.kind == "f" else np.iinfo(dtype)
    convert = float if dtype.kind == "f" else int  # A comparison with a NumPy float would first round to its type.
    lowest, highest = max(lowest, convert(type_limits.min)), min(highest, convert(type_limits.max))
    return np.array([lowest, highest] if lowest <= highest else [1, 0], dtype)


def _pack_mask(pixel_mask: NDArray[Any] | None, width: int) -> NDArray[np.uint8]:
    """Return a set bit for each unmasked pixel, in rows of whole vectors. Without a mask, one row serves for all."""
    is_unmasked = np.ones((1, width), bool) if pixel_mask is None else pixel_mask.reshape(-1, width) == 0
    bits = np.packbits(is_unmasked, axis=1, bitorder="little")
    return np.ascontiguousarray(np.pad(bits, ((0, 0), (0, -bits.shape[1] % (row_kernel.STEP_LENGTH // 8)))))


def _create_ring_buffer(stride: int) -> NDArray[np.float32]:
    size = search_kernel.PADDING + search_kernel.BUFFER_ROW_COUNT * stride
    memory = np.full(size + CACHE_LINE_SIZE, math.nan, np.float32)
    return memory[-memory.ctypes.data % CACHE_LINE_SIZE // memory.itemsize :][:size]


class PeakSearch:
    """Searches images of one shape and dtype, one at a time. Each image of a stack is a panel of its own.

    A pixel is valid if it lies within `valid_range`, which includes both limits, and `pixel_mask` is 0 there.
    `is_mask_known` is false if the detector has replaced the pixels of its mask by markers, and has sent no mask.
    """

    def __init__(
        self,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        parameters: PeakfinderParameters,
        valid_range: tuple[float, float] = (-math.inf, math.inf),
        pixel_mask: NDArray[Any] | None = None,
        is_mask_known: bool = True,
    ) -> None:
        if len(shape) not in (2, 3) or min(shape) < 1 or shape[-1] > MAX_COLUMN_COUNT:
            raise ValueError(f"shape is {shape}, expected 2 or 3 positive sizes and at most {MAX_COLUMN_COUNT} columns")
        if dtype not in DTYPES.values():
            raise ValueError(f"dtype is {dtype}, expected a little-endian integer or float")
        if pixel_mask is not None and pixel_mask.shape != shape:
            raise ValueError(f"pixel_mask has the shape {pixel_mask.shape}, expected {shape}")
        self._shape, self._dtype, self._kernel_dtype = shape, dtype, _get_kernel_dtype(dtype)
        self._search_panel = compiler.load_kernel(search_kernel.search_panel)
        convert_row: Any = compiler.load_kernel(row_kernel.convert_row, self._kernel_dtype)
        self._mask = _pack_mask(pixel_mask, shape[-1])
        self._mask_row_size = 0 if pixel_mask is None else self._mask.shape[1]
        self.unmasked_pixel_count = math.prod(shape) - (0 if pixel_mask is None else int(np.count_nonzero(pixel_mask)))
        stride = search_kernel.get_buffer_stride(shape[-1])
        row_steps, column_steps = search_kernel.compute_ray_steps()
        self._arrays = (
            _convert_limits(*valid_range, self._kernel_dtype),
            _create_ring_buffer(stride),
            np.ascontiguousarray(row_steps * stride + column_steps, np.int32),
            np.array([parameters.min_snr, 0, 0, parameters.min_pixel_count, is_mask_known], np.float32),
        )
        self._positions = np.empty((MAX_PEAK_COUNT, 2), np.int32)
        self._sites = np.empty((2, MAX_SITE_COUNT), np.int64)  # The saturated sites precede the isolated maxima.
        panel_count, tile_counts = math.prod(shape[:-2]), [-(-size // TILE_SIZE) for size in shape[-2:]]
        self._tiles = np.zeros((panel_count, *tile_counts, search_kernel.TILE_FIELD_COUNT), np.float32)
        self._cells_shape = (panel_count, *(count * CELLS_PER_TILE for count in tile_counts))
        self._neighbor_snr = float(np.float32(parameters.min_snr) * np.float32(NEIGHBOR_SNR_FACTOR))
        self._gain = parameters.gain
        self._addresses = ctypes.cast(convert_row, ctypes.c_void_p).value, *(a.ctypes.data for a in self._arrays)

    def search_image(self, image: NDArray[Any], gain: float | None = None) -> SearchResult:
        """`gain` replaces that parameter."""
        height, width = self._shape[-2:]
        regions = [_Region(panel, 0, height, 0, width) for panel in range(math.prod(self._shape[:-2]))]
        return self._search_regions(image, regions, 0, gain)

    def confirm_peaks(
        self, image: NDArray[Any], peaks: NDArray[np.int32], min_neighbor_snr: float, gain: float | None = None
    ) -> NDArray[np.int32]:
        """Return those of the `peaks` of `search_image` whose neighbors are also significant at `min_neighbor_snr`."""
        (height, width), columns = self._shape[-2:], defaultdict[tuple[int, int], list[int]](list)
        for panel, row, column in peaks.tolist():
            columns[panel, row & -TILE_SIZE].append(column & -TILE_SIZE)
        regions = [
            _Region(panel, top, min(top + TILE_SIZE, height), min(lefts), min(max(lefts) + TILE_SIZE, width))
            for (panel, top), lefts in columns.items()
        ]
        return self._search_regions(image, regions, min_neighbor_snr, gain).peaks

    def _search_regions(
        self, image: NDArray[Any], regions: list[_Region], min_neighbor_snr: float, gain: float | None
    ) -> SearchResult:
        if (image.shape, image.dtype) != (self._shape, self._dtype):
            raise ValueError(f"image is {image.dtype} {image.shape}, expected {self._dtype} {self._shape}")
        image = np.ascontiguousarray(image, self._kernel_dtype)
        height, width = self._shape[-2:]
        row_size, mask_row_size = width * image.itemsize, self._mask_row_size
        self._arrays[-1][1:3] = max(self._neighbor_snr, min_neighbor_snr), gain or self._gain
        counters, cells = (ctypes.c_int64 * 5)(), np.full(self._cells_shape, math.nan, np.float32)
        image_address, mask_address, output_address, sites_address = (
            array.ctypes.data for array in (image, self._mask, self._positions, self._sites)
        )
        panels: list[int] = []
        for panel, *bounds in regions:
            first_row = panel * height
            panels += [panel] * self._search_panel(
                image_address + first_row * row_size,
                height,
                width,
                row_size,
                mask_address + first_row * mask_row_size,
                mask_row_size,
                *self._addresses,
                output_address + len(panels) * search_kernel.PEAK_SIZE,
                MAX_PEAK_COUNT - len(panels),
                ctypes.addressof(counters),
                sites_address,
                sites_address + self._sites.strides[0],
                self._tiles.ctypes.data + panel * self._tiles.strides[0],
                cells.ctypes.data + panel * cells.strides[0],
                first_row * width,
                *bounds,
            )
            if len(panels) == MAX_PEAK_COUNT:
                break
        peaks = np.column_stack([np.array(panels, np.int32), self._positions[: len(panels)]])
        pair_count, isolated_count, cluster_count, site_count, rim_count = counters
        sites, isolated_sites = self._sites[0, :site_count].copy(), self._sites[1, :isolated_count].copy()
        return SearchResult(
            peaks,
            2 * pair_count,
            isolated_count,
            cluster_count,
            site_count,
            rim_count,
            self._tiles.copy(),
            cells,
            isolated_sites,
            sites,
        )
