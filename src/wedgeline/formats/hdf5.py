"""Imports h5py with working bitshuffle and LZ4 filters, and has the helpers that every HDF5 writer uses."""

import functools
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import quote

import h5py
import hdf5plugin
import numpy as np

from wedgeline.errors import StorageError

# hdf5plugin skips a filter that HDF5 finds in HDF5_PLUGIN_PATH. That copy is not linked to h5py's HDF5 library, and
# creating a dataset with it fails.
for _filter_name in ("bshuf", "lz4"):
    if not hdf5plugin.get_config().registered_filters.get(_filter_name, "").startswith(hdf5plugin.PLUGIN_PATH):
        hdf5plugin.register(_filter_name)

__all__ = ["h5py", "hdf5plugin"]

# A tile has this many pixels a side. Smaller chunks cost more in HDF5 calls than they save in decompression.
TILE_SIZE = 128
# In the file format of HDF5 1.10, the superblock, the object headers and the chunk indexes have checksums. In the
# default format, a flipped bit in a data type, a filter mask or a chunk address gives wrong pixels without an error.
LIBRARY_VERSIONS = ("v110", "v110")
MAX_COMPACT_SIZE = 1024  # Bytes. A numeric field up to this size is stored in its object header.


@contextmanager
def create_file(path: Path | BinaryIO, mode: str = "w") -> Iterator[h5py.File]:
    """Open `path` for writing. A write error, which h5py reports as one of two types, becomes a `StorageError`."""
    try:
        with h5py.File(path, mode, libver=LIBRARY_VERSIONS, rdcc_nbytes=0, locking=False) as file:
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
    """Write `value` where a checksum covers it, unless it is text, for which HDF5 has none.

    Nothing is written for None, because an absent field is better than an invented value.
    """
    if value is None:
        return
    if isinstance(value, str):
        dataset = group.create_dataset(name, data=replace_nul(value))
    elif (array := np.asarray(value, order="C")).dtype.hasobject:
        dataset = group.create_dataset(name, data=array)
    elif array.nbytes > MAX_COMPACT_SIZE:
        dataset = group.create_dataset(name, data=array, chunks=array.shape, fletcher32=True)
    else:
        dataset = _create_compact_dataset(group, name, array)
    dataset.attrs.update(attributes | ({"units": units} if units else {}))


def _create_compact_dataset(group: h5py.Group, name: str, array: "np.ndarray[Any, Any]") -> h5py.Dataset:
    """h5py's `create_dataset` cannot give a scalar the compact layout."""
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_layout(h5py.h5d.COMPACT)
    properties.set_obj_track_times(False)
    data_type, space = h5py.h5t.py_create(array.dtype, logical=True), h5py.h5s.create_simple(array.shape)
    dataset_id = h5py.h5d.create(group.id, name.encode(), data_type, space, dcpl=properties)
    dataset_id.write(h5py.h5s.ALL, h5py.h5s.ALL, array)
    return h5py.Dataset(dataset_id)


def read_field(file: h5py.File, path: str, dtype: "np.dtype[Any]") -> "np.ndarray[Any, Any]":
    """Return the whole numeric dataset `path` as `dtype`, in a third of the time that h5py's `Dataset` takes."""
    dataset_id = h5py.h5d.open(file.id, path.encode())
    array = np.empty(dataset_id.shape, dtype)
    dataset_id.read(h5py.h5s.ALL, h5py.h5s.ALL, array, _create_memory_type(dtype))
    return array


@functools.lru_cache(maxsize=32)
def _create_memory_type(dtype: "np.dtype[Any]") -> h5py.h5t.TypeID:
    return h5py.h5t.py_create(dtype)


def replace_nul(text: str) -> str:
    return text.replace("\0", "\ufffd")  # An HDF5 string cannot hold NUL.


def escape_name(text: str) -> str:
    """Return a link name without `/` or `.` that no other `text` gives."""
    return quote(text, safe="").replace(".", "%2E") or "%"
