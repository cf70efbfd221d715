"""Rewrites the images of a scratch wedge file where a program would read them wrongly or slowly.

The frames can then no longer be restored from that file, so exports and the archive are never rewritten.

- Floating-point pixels that are invalid by value become `INVALID_FLOAT`. One NaN makes DIALS miss every spot of its
  image. Both DIALS and CrystFEL also read the limits as integers, so the limits are rounded outward, which masks no
  valid value, and the marker covers the invalid values between a limit and its rounded value.
- The images of a detector with several panels get one chunk for each tile. CrystFEL reads each panel through a new
  dataset handle, so it decompresses every chunk that the panel overlaps. Panels on a grid are the tiles.
"""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from wedgeline.errors import StorageError
from wedgeline.formats.compression import bind_encoder, encode_chunk_header, get_filter, get_max_blocks_size
from wedgeline.formats.fletcher32 import FLETCHER32, ChunkWriter, compute_fletcher32
from wedgeline.formats.hdf5 import create_file, get_tile_shape, h5py
from wedgeline.formats.nxmx import Channel, get_channel_path
from wedgeline.formats.nxmx_detector import DETECTOR_PATH
from wedgeline.formats.pixel_validity import INVALID_FLOAT, find_valid_values, get_integer_limits
from wedgeline.formats.pixels import PixelData
from wedgeline.formats.stream_v2 import StartMessage

if TYPE_CHECKING:
    from numpy.typing import NDArray

_PANEL_BOUND = re.compile(rb"^[ \t]*(?!bad)([^\s;/]+)/(m(?:in|ax)_[fs]s)[ \t]*=[ \t]*([0-9]{0,9})", re.M)

Region = tuple[range, range]  # The rows and the columns of a panel.


def list_panels(start: StartMessage | None, attachments: Iterable[bytes]) -> list[Region]:
    """Return the panels of a CrystFEL geometry among the program's `attachments`, or else the detector's modules.

    They decide only how fast the program reads, so a bound that cannot be parsed is taken as 0.
    """
    panel_lists = [_parse_panels(content) for content in attachments if b"/min_fs" in content]
    modules = []
    for module in start.modules if start else ():
        (row, column), (height, width) = ((0, 0, *(each or ()))[-2:] for each in (module.data_origin, module.data_size))
        modules.append((range(row, row + height), range(column, column + width)))
    return next((panels for panels in panel_lists if len(panels) > 1), modules)


def _parse_panels(geometry: bytes) -> list[Region]:
    panels: defaultdict[bytes, Counter[bytes]] = defaultdict(Counter)
    for name, key, value in _PANEL_BOUND.findall(geometry):
        panels[name][key] = int(value or 0)
    return [
        (range(bounds[b"min_ss"], bounds[b"max_ss"] + 1), range(bounds[b"min_fs"], bounds[b"max_fs"] + 1))
        for bounds in panels.values()
    ]


def _choose_tile_shape(image_shape: tuple[int, ...], panels: Sequence[Region]) -> tuple[int, ...]:
    """Return the largest tile that no panel cuts, unless that has fewer pixels than the default tile."""
    default_shape = get_tile_shape(image_shape)
    sizes = [
        math.gcd(size, *(bound for panel in panels for bound in (panel[axis].start, panel[axis].stop)))
        for axis, size in enumerate(image_shape[-2:])
    ]
    return (*default_shape[:-2], *sizes) if math.prod(sizes) >= math.prod(default_shape) else default_shape


def rewrite_images(path: Path, channels: list[Channel], start: StartMessage | None, panels: Sequence[Region]) -> None:
    needs_tiles = len(panels) > 1
    if not (needs_tiles or any(np.dtype(channel.dtype).kind == "f" for channel in channels)):
        return
    with create_file(path, "r+") as file:
        for index, channel in enumerate(channels):
            if needs_tiles or np.dtype(channel.dtype).kind == "f":
                tile_shape = _choose_tile_shape(channel.shape, panels)
                _rewrite_dataset(file, get_channel_path(index), channel, start, tile_shape)
        if channels and (dtype := np.dtype(channels[0].dtype)).kind == "f":
            for name, limit in zip(
                ("underload_value", "saturation_value"), get_integer_limits(start, dtype), strict=True
            ):
                file[DETECTOR_PATH].pop(name, None)
                file[DETECTOR_PATH][name] = float(limit)


def _rewrite_dataset(
    file: h5py.File, path: str, channel: Channel, start: StartMessage | None, tile_shape: tuple[int, ...]
) -> None:
    source = file[path]
    is_float = source.dtype.kind == "f"
    target = file.create_dataset(
        None,
        source.shape,
        np.promote_types(source.dtype, np.float32) if is_float else source.dtype,  # float16 cannot hold the marker.
        chunks=(1, *tile_shape),
        fillvalue=INVALID_FLOAT if is_float else channel.mask_value,
        fletcher32=True,
        **get_filter(channel.compression and "bslz4"),
    )
    target.attrs.update(source.attrs)
    writer = _TileWriter(target, tile_shape, channel.compression is not None)
    for image_index in range(len(source)):
        if (image := _read_image(source, channel, image_index)) is not None:
            if is_float:
                image = np.where(find_valid_values(image, start), image, np.float32(INVALID_FLOAT))
            writer.write_image(image_index, image)
    del file[path]
    file[path] = target


def _read_image(dataset: h5py.Dataset, channel: Channel, image_index: int) -> "NDArray[Any] | None":
    """Return None if the image is unwritten. HDF5's own filters would take five times as long."""
    chunk_start = (image_index,) + (0,) * len(channel.shape)
    if not dataset.id.get_chunk_info_by_coord(chunk_start).size:
        return None
    filter_mask, stored_chunk = dataset.id.read_direct_chunk(chunk_start)
    chunk = memoryview(stored_chunk)[: -FLETCHER32.size]
    if filter_mask or compute_fletcher32(chunk) != stored_chunk[-FLETCHER32.size :]:
        raise StorageError(f"image {image_index} of {dataset.file.filename} differs from what was written")
    return PixelData(channel.shape, np.dtype(channel.dtype), channel.compression, chunk).to_array()


class _TileWriter:
    """Writes each tile of an image as one chunk of `dataset`, without HDF5's filters."""

    def __init__(self, dataset: h5py.Dataset, tile_shape: tuple[int, ...], is_compressed: bool) -> None:
        self._dataset_id, self._is_compressed, self._chunk_writer = dataset.id, is_compressed, ChunkWriter()
        self._tile = np.zeros(tile_shape, dataset.dtype)
        self._header = encode_chunk_header(self._tile.nbytes)
        self._chunk = memoryview(bytearray(self._header) + bytes(get_max_blocks_size(self._tile.nbytes)))
        self._compress_tile = bind_encoder(self._tile, self._chunk[len(self._header) :])
        axes = [
            [slice(start, min(start + step, size)) for start in range(0, size, step)]
            for size, step in zip(dataset.shape[1:], tile_shape, strict=True)
        ]
        # For each tile: its first pixel, its part of the image, and the part of `_tile` that this fills.
        self._regions = [
            (
                [axis.start for axis in region],
                region,
                self._tile[tuple(slice(axis.stop - axis.start) for axis in region)],
            )
            for region in itertools.product(*axes)
        ]

    def write_image(self, image_index: int, image: "NDArray[Any]") -> None:
        """A tile at the edge keeps pixels of the previous tile outside the image, where HDF5 ignores them."""
        header_size, chunk = len(self._header), self._tile.data.cast("B")
        for start, region, tile_part in self._regions:
            tile_part[...] = image[region]
            if self._is_compressed:
                chunk = self._chunk[: header_size + self._compress_tile()]
            self._chunk_writer.write_chunk(self._dataset_id, (image_index, *start), chunk)
