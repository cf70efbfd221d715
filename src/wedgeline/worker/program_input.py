"""Rewrites the images of a scratch wedge file where a program would read them wrongly or slowly.

The frames can then no longer be restored from that file, so exports and the archive are never rewritten.

- Floating-point pixels that are invalid by value become `INVALID_FLOAT`. One NaN makes DIALS miss every spot of its
  image. Both DIALS and CrystFEL also read the limits as integers, so the limits are rounded outward, which masks no
  valid value, and the marker covers the invalid values between a limit and its rounded value.
- The images of a detector with several panels get one chunk for each tile. CrystFEL reads each panel through a new
  dataset handle, so it decompresses every chunk that the panel overlaps.
"""

import re
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from wedgeline.formats.compression import get_filter
from wedgeline.formats.hdf5 import create_file, get_tile_shape, h5py
from wedgeline.formats.nxmx import Channel, get_channel_path
from wedgeline.formats.nxmx_detector import DETECTOR_PATH
from wedgeline.formats.pixel_validity import INVALID_FLOAT, find_valid_values, get_integer_limits
from wedgeline.formats.stream_v2 import StartMessage

_CRYSTFEL_PANEL = re.compile(rb"^[ \t]*(?!bad)[^\s;/]+/min_fs[ \t]*=", re.M)


def has_several_panels(start: StartMessage | None, attachments: Iterable[bytes]) -> bool:
    """`attachments` are those that the program reads, of which one may be a CrystFEL geometry."""
    panel_counts = [len(_CRYSTFEL_PANEL.findall(content)) for content in attachments if b"/min_fs" in content]
    return max([len(start.modules) if start else 0, *panel_counts]) > 1


def rewrite_images(path: Path, channels: list[Channel], start: StartMessage | None, needs_tiles: bool) -> None:
    if not (needs_tiles or any(np.dtype(channel.dtype).kind == "f" for channel in channels)):
        return
    with create_file(path, "r+") as file:
        for index, channel in enumerate(channels):
            if needs_tiles or np.dtype(channel.dtype).kind == "f":
                _rewrite_dataset(file, get_channel_path(index), channel, start)
        if channels and (dtype := np.dtype(channels[0].dtype)).kind == "f":
            for name, limit in zip(
                ("underload_value", "saturation_value"), get_integer_limits(start, dtype), strict=True
            ):
                file[DETECTOR_PATH].pop(name, None)
                file[DETECTOR_PATH][name] = float(limit)


def _rewrite_dataset(file: h5py.File, path: str, channel: Channel, start: StartMessage | None) -> None:
    source = file[path]
    is_float = source.dtype.kind == "f"
    target = file.create_dataset(
        None,
        source.shape,
        np.promote_types(source.dtype, np.float32) if is_float else source.dtype,  # float16 cannot hold the marker.
        chunks=(1, *get_tile_shape(channel.shape)),
        fillvalue=INVALID_FLOAT if is_float else channel.mask_value,
        fletcher32=True,
        **get_filter(channel.compression),
    )
    target.attrs.update(source.attrs)
    for image_index in range(len(source)):
        if source.id.get_chunk_info_by_coord((image_index,) + (0,) * len(channel.shape)).size:
            image = source[image_index]
            if is_float:
                image = np.where(find_valid_values(image, start), image, np.float32(INVALID_FLOAT))
            target[image_index] = image
    del file[path]
    file[path] = target
