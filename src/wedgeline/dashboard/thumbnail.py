"""Reduces an image to a small PNG file, as seen from the source.

Each thumbnail pixel is the maximum of its valid image pixels, because a mean would hide a Bragg spot.
"""

import contextlib
import math
import struct
import zlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.geometry import Module, resolve_modules
from wedgeline.formats.pixel_validity import find_valid_pixels
from wedgeline.formats.stream_v2 import StartMessage

MAX_SIDE_LENGTH = 400
WHITE_INDEX, INVALID_INDEX = 254, 255
INVALID_COLOR = (36, 58, 96)
_PALETTE = bytes(np.linspace(0, 255, WHITE_INDEX + 1).astype(np.uint8).repeat(3)) + bytes(INVALID_COLOR)


class Thumbnail(NamedTuple):
    png: bytes
    black_value: float
    white_value: float


def create_thumbnail(image: NDArray[Any], start: StartMessage | None, channel: str | None = None) -> Thumbnail:
    values = reduce_image(image, start, channel)
    black_value, white_value = _choose_contrast(values[np.isfinite(values)])
    levels = np.clip((values - black_value) / (white_value - black_value), 0, 1) * WHITE_INDEX
    indexes = np.where(np.isfinite(values), levels, INVALID_INDEX).astype(np.uint8)
    return Thumbnail(_encode_png(indexes), black_value, white_value)


def reduce_image(image: NDArray[Any], start: StartMessage | None, channel: str | None = None) -> NDArray[np.float64]:
    """Return the modules at their positions, with negative infinity where no pixel is valid."""
    is_valid = find_valid_pixels(image, start, channel)
    image = np.where(is_valid, image, -np.inf if image.dtype.kind == "f" else np.iinfo(image.dtype).min)
    placements = _place_modules(image.shape, start)
    corners = np.array([corner for placement in placements for corner in placement.list_corners()])
    origin, extent = corners.min(axis=0), np.ptp(corners, axis=0).round()
    step = max(math.ceil(extent.max() / MAX_SIDE_LENGTH), 1)
    result = np.full(np.maximum(np.ceil(extent / step), 1).astype(int), -np.inf)
    for region, size, corner, axes in placements:
        starts = [np.arange(0, length, min(step, length)) for length in size]
        maxima, has_valid_pixel = (_reduce_blocks(array[region].reshape(size), starts) for array in (image, is_valid))
        midpoints = [
            (indexes + np.append(indexes[1:], length)) / 2 for indexes, length in zip(starts, size, strict=True)
        ]
        positions = (np.stack(np.meshgrid(*midpoints, indexing="ij"), -1) @ axes + corner - origin) / step
        targets = np.minimum(positions[has_valid_pixel].astype(int), np.subtract(result.shape, 1))
        np.maximum.at(result, tuple(targets.T), maxima[has_valid_pixel].astype(float))
    return result


class _Placement(NamedTuple):
    """A module in the rows and columns of the assembled image."""

    region: tuple[slice, ...]
    size: tuple[int, ...]
    corner: NDArray[np.float64]
    axes: NDArray[np.float64]  # The slow axis, then the fast axis.

    def list_corners(self) -> list[NDArray[np.float64]]:
        return [self.corner + (row, column) @ self.axes for row in (0, self.size[0]) for column in (0, self.size[1])]


def _place_modules(shape: tuple[int, ...], start: StartMessage | None) -> list[_Placement]:
    """Without positions in `start`, the modules of a stack form a grid."""
    *_, row_count, column_count = shape
    module_count = math.prod(shape[:-2])
    grid_width = max(round(math.sqrt(module_count * row_count / column_count)), 1)
    cells = [divmod(index, grid_width) for index in range(module_count)]
    modules = resolve_modules([Module((-column * column_count, -row * row_count, 0)) for row, column in cells], shape)
    pixel_size = 1.0
    if start is not None and start.modules and start.pixel_size_x:
        with contextlib.suppress(InvalidRequestError):
            modules, pixel_size = resolve_modules(start.modules, shape), start.pixel_size_x
    placements = []
    for module in modules:
        assert module.data_origin is not None and module.data_size is not None
        region = tuple(map(slice, module.data_origin, np.add(module.data_origin, module.data_size)))
        corner, *axes = -np.array([module.corner, module.slow_axis, module.fast_axis], float)[:, 1::-1]
        placements.append(_Placement(region, module.data_size[-2:], corner / pixel_size, np.array(axes)))
    return placements


def _reduce_blocks(array: NDArray[Any], starts: list[NDArray[Any]]) -> NDArray[Any]:
    row_maxima = np.stack([rows.max(axis=0) for rows in np.split(array, starts[0][1:])])
    return np.maximum.reduceat(row_maxima, starts[1], axis=1)


def _choose_contrast(values: NDArray[np.float64]) -> tuple[float, float]:
    """Keep the brightest background below mid-gray, so that only spots are white and a blank looks blank."""
    if not values.size:
        return 0.0, 1.0
    low, high = np.percentile(values, [1, 98]).tolist()
    return low, low + (3 * (high - low) or float(values.max()) - low or max(abs(low), 1.0))


def _encode_png(indexes: NDArray[np.uint8]) -> bytes:
    height, width = indexes.shape
    chunks = [
        b"IHDR" + struct.pack(">2I5B", width, height, 8, 3, 0, 0, 0),  # Eight bits for each index into a palette.
        b"PLTE" + _PALETTE,
        b"IDAT" + zlib.compress(np.pad(indexes, ((0, 0), (1, 0))).tobytes(), 1),  # Each row starts with filter type 0.
        b"IEND",
    ]
    parts = [(len(chunk) - 4).to_bytes(4) + chunk + zlib.crc32(chunk).to_bytes(4) for chunk in chunks]
    return b"".join([b"\x89PNG\r\n\x1a\n", *parts])
