"""Imports h5py with working bitshuffle and LZ4 filters, and has the helpers that every HDF5 writer uses."""

import functools
import os
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import quote

import h5py
import hdf5plugin
import numpy as np

from wedgeline.errors import StorageError
from wedgeline.formats.checked_file import open_checked_file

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
TEXT_DTYPE = h5py.string_dtype()
_SCALAR_SPACE = h5py.h5s.create_simple(())
MAX_COMPACT_SIZE = 1024  # Bytes. A numeric field up to this size is stored in its object header.


@contextmanager
def create_file(path: Path | BinaryIO, mode: str = "w", content: bytes = b"") -> Iterator[h5py.File]:
    """Open `path` for writing. A write error, which h5py reports as one of two types, becomes a `StorageError`.

    With `content` and the mode "r+", the file is new, and starts as a copy of that HDF5 file.
    """
    try:
        is_new = bool(content) or mode == "w"
        with open_checked_file(path, is_new) if isinstance(path, Path) else nullcontext(path) as target:
            if content:
                target.write(content)
            with h5py.File(target, mode, libver=LIBRARY_VERSIONS, rdcc_nbytes=0, locking=False) as file:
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
    write_attributes(group, NX_class=nexus_class)
    return group


def write_attributes(item: h5py.Group | h5py.Dataset, **values: Any) -> None:
    """Do what `item.attrs.update` does for text and numbers, in a third of its time."""
    _write_attributes(item.id, values)


def _write_attributes(object_id: Any, values: dict[str, Any]) -> None:
    for name, value in values.items():
        if h5py.h5a.exists(object_id, name.encode()):
            h5py.h5a.delete(object_id, name.encode())
        array = np.asarray(value, TEXT_DTYPE if isinstance(value, str) else None, order="C")
        attribute_id = h5py.h5a.create(object_id, name.encode(), _create_file_type(array.dtype), _get_space(array))
        attribute_id.write(array, _create_memory_type(array.dtype))


def write_field(group: h5py.Group, name: str, value: Any, units: str | None = None, **attributes: Any) -> None:
    """Write the text or the numbers `value`. A checksum covers numbers. HDF5 has none for text.

    Nothing is written for None, because an absent field is better than an invented value.
    """
    if value is None:
        return
    is_text = isinstance(value, str)
    array = np.asarray(replace_nul(value), TEXT_DTYPE) if is_text else np.asarray(value, order="C")
    if array.dtype.hasobject and not is_text:
        raise TypeError(f"the field {name} has the value {value!r:.100}, expected text or numbers")
    # h5py's `create_dataset` takes three times as long, and cannot give a scalar the compact layout.
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_obj_track_times(False)
    if array.nbytes > MAX_COMPACT_SIZE:
        properties.set_chunk(array.shape)
        properties.set_fletcher32()
    elif not is_text:
        properties.set_layout(h5py.h5d.COMPACT)
    data_type, space = _create_file_type(array.dtype), _get_space(array)
    dataset_id = h5py.h5d.create(group.id, name.encode(), data_type, space, dcpl=properties)
    dataset_id.write(h5py.h5s.ALL, h5py.h5s.ALL, array, _create_memory_type(array.dtype))
    _write_attributes(dataset_id, attributes | ({"units": units} if units else {}))


def _get_space(array: "np.ndarray[Any, Any]") -> h5py.h5s.SpaceID:
    return h5py.h5s.create_simple(array.shape) if array.shape else _SCALAR_SPACE


@functools.lru_cache(maxsize=32)
def _create_file_type(dtype: "np.dtype[Any]") -> h5py.h5t.TypeID:
    return h5py.h5t.py_create(dtype, logical=True)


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
