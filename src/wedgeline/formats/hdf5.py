"""Imports h5py with working bitshuffle and LZ4 filters, and has the helpers that every HDF5 writer uses."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import quote

import h5py
import hdf5plugin

from wedgeline.errors import StorageError

# hdf5plugin skips a filter that HDF5 finds in HDF5_PLUGIN_PATH. That copy is not linked to h5py's HDF5 library, and
# creating a dataset with it fails.
for _filter_name in ("bshuf", "lz4"):
    if not hdf5plugin.get_config().registered_filters.get(_filter_name, "").startswith(hdf5plugin.PLUGIN_PATH):
        hdf5plugin.register(_filter_name)

__all__ = ["h5py", "hdf5plugin"]

TILE_SIZE = 128  # Pixels a side. Smaller chunks cost more in HDF5 calls than they save in decompression.


@contextmanager
def create_file(path: Path | BinaryIO, mode: str = "w") -> Iterator[h5py.File]:
    """Open `path` for writing. A write error, which h5py reports as one of two types, becomes a `StorageError`."""
    try:
        with h5py.File(path, mode, rdcc_nbytes=0, locking=False) as file:
            yield file
    except (OSError, RuntimeError) as error:
        errno = getattr(error, "errno", None)  # HDF5's own message for it has several lines of internal values.
        reason = os.strerror(errno) if errno else " ".join(str(error).split())
        raise StorageError(f"could not write {path}: {reason}") from None


def get_tile_shape(image_shape: tuple[int, ...]) -> tuple[int, ...]:
    """Return a chunk shape with which a reader of one panel decompresses little more than that panel."""
    return (*(1 for _ in image_shape[:-2]), *(min(size, TILE_SIZE) for size in image_shape[-2:]))


def create_group(parent: h5py.Group, name: str, nexus_class: str) -> h5py.Group:
    group = parent.require_group(name)
    group.attrs["NX_class"] = nexus_class
    return group


def write_field(group: h5py.Group, name: str, value: Any, units: str | None = None, **attributes: Any) -> None:
    """Write nothing for None: an absent field is better than an invented value."""
    if value is not None:
        dataset = group.create_dataset(name, data=replace_nul(value) if isinstance(value, str) else value)
        dataset.attrs.update(attributes | ({"units": units} if units else {}))


def replace_nul(text: str) -> str:
    return text.replace("\0", "\ufffd")  # An HDF5 string cannot hold NUL.


def escape_name(text: str) -> str:
    """Return a link name without `/` or `.` that no other `text` gives."""
    return quote(text, safe="").replace(".", "%2E") or "%"
