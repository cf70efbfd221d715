"""The reflection tables of DIALS, which are MessagePack or HDF5, either of them optionally compressed with gzip.

A table stays in the encoding that DIALS wrote, because the user's version of DIALS may read no other.

- MessagePack: `[type, version, table]`. A column of `table["data"]` is `[type, [row count, C array or list]]`.
- HDF5: the last group below `/dials` has one or more groups with a dataset for each column. DIALS concatenates
  several groups, and then numbers their experiments consecutively.
"""

import contextlib
import gzip
import io
import zlib
from collections.abc import Container, Iterator, Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.dials import InvalidDialsOutputError
from wedgeline.formats.hdf5 import h5py

TABLE_SUFFIXES = (".refl", ".refl.gz")
GZIP_SIGNATURE = b"\x1f\x8b"
HDF5_SIGNATURE = b"\x89HDF\r\n\x1a\n"
_SHOEBOX_TYPE = "Shoebox<>"  # Its rows differ in size. Scaling and merging do not read it.
_DECODING_ERRORS = (
    msgspec.DecodeError,
    zlib.error,
    EOFError,
    OSError,
    RuntimeError,
    LookupError,
    TypeError,
    ValueError,
)


def find_table_name(experiments_name: str, file_names: Container[str]) -> str:
    """Return the member of `file_names` that has the reflections of the experiment list `experiments_name`."""
    stem = experiments_name.removesuffix(".expt")
    for suffix in TABLE_SUFFIXES:
        if stem + suffix in file_names:
            return stem + suffix
    raise InvalidDialsOutputError(f"{stem}.refl is absent or truncated")


def validate_table(name: str, content: bytes) -> None:
    with _decompress_table(name, content) as data:
        if data.startswith(HDF5_SIGNATURE):
            _read_hdf5_table(data)
        else:
            msgspec.msgpack.decode(data, type=list[msgspec.Raw])


def read_columns(name: str, content: bytes, dtypes: Mapping[str, str]) -> dict[str, NDArray[Any]]:
    """Return each column that `dtypes` names as a one-dimensional array of that type."""
    with _decompress_table(name, content) as data:
        if data.startswith(HDF5_SIGNATURE):
            columns, _ = _read_hdf5_table(data)
            return {key: np.ravel(columns[key] if columns else []).astype(dtype) for key, dtype in dtypes.items()}
        _, _, table = msgspec.msgpack.decode(data)
        return {key: np.frombuffer(table["data"][key][1][1], dtype) for key, dtype in dtypes.items()}


def select_reflections(name: str, content: bytes, experiment_indexes: list[int]) -> bytes:
    """Keep the rows whose `id` is in the ascending `experiment_indexes`, and renumber it from 0. Omit the shoeboxes."""
    with _decompress_table(name, content) as data:
        select_rows = _select_hdf5_rows if data.startswith(HDF5_SIGNATURE) else _select_msgpack_rows
        selection = select_rows(data, experiment_indexes)
    return gzip.compress(selection, mtime=0) if content.startswith(GZIP_SIGNATURE) else selection


@contextlib.contextmanager
def _decompress_table(name: str, content: bytes) -> Iterator[bytes]:
    """Yield the uncompressed `content`, and report any decoding error of the block as one of the file `name`."""
    try:
        yield gzip.decompress(content) if content.startswith(GZIP_SIGNATURE) else content
    except _DECODING_ERRORS as error:
        raise InvalidDialsOutputError(
            f"{name} is absent or truncated, or is not a reflection table in MessagePack or HDF5: {error!r:.200}"
        ) from None


def _read_hdf5_table(data: bytes) -> tuple[dict[str, NDArray[Any]], dict[int, str]]:
    """Return every column but the shoeboxes, and the identifier of each experiment by its `id`."""
    parts: list[dict[str, NDArray[Any]]] = []
    identifiers: dict[int, str] = {}
    next_id = 0
    with h5py.File(io.BytesIO(data)) as file:
        groups = list(list(file["dials"].values())[-1].values())
        for group in groups:
            part = {key: item[()] for key, item in group.items() if isinstance(item, h5py.Dataset)}
            names = dict(zip(map(int, group.attrs["experiment_ids"]), group.attrs["identifiers"], strict=True))
            if len(groups) > 1 and part:
                old_ids = np.unique(part["id"][part["id"] >= 0])
                new_ids = next_id + np.searchsorted(old_ids, part["id"])
                part["id"] = np.where(part["id"] >= 0, new_ids, -1).astype("<i4")
                names = {new_id: names[old_id] for new_id, old_id in enumerate(old_ids, next_id) if old_id in names}
                next_id += len(old_ids)
            identifiers |= names
            if part:
                parts.append(part)
    return {key: np.concatenate([part[key] for part in parts]) for key in (parts[0] if parts else ())}, identifiers


def _select_hdf5_rows(data: bytes, experiment_indexes: list[int]) -> bytes:
    columns, identifiers = _read_hdf5_table(data)
    rows, new_ids = _find_rows(columns["id"], experiment_indexes)
    identifiers = _renumber_identifiers(identifiers, experiment_indexes)
    with h5py.File(io.BytesIO(data)) as source, h5py.File(buffer := io.BytesIO(), "w") as file:
        file.attrs.update(source.attrs)
        group = file.create_group("dials/processing/group_0")
        group.attrs.update(identifiers=list(identifiers.values()), experiment_ids=np.array(list(identifiers), "<u8"))
        for key, column in columns.items():
            group[key] = new_ids if key == "id" else column[rows]
    return buffer.getvalue()


def _select_msgpack_rows(data: bytes, experiment_indexes: list[int]) -> bytes:
    file_type, version, table = msgspec.msgpack.decode(data)
    rows, new_ids = _find_rows(np.frombuffer(table["data"]["id"][1][1], "<i4"), experiment_indexes)
    columns = {}
    for key, (column_type, (row_count, values)) in table["data"].items():
        if column_type == _SHOEBOX_TYPE:
            continue
        if key == "id":
            values = new_ids.tobytes()
        elif isinstance(values, list):
            values = [values[row] for row in rows]
        elif row_count:
            values = np.frombuffer(values, np.uint8).reshape(row_count, -1)[rows].tobytes()
        columns[key] = [column_type, [len(rows), values]]
    identifiers = _renumber_identifiers(table.get("identifiers", {}), experiment_indexes)
    return msgspec.msgpack.encode(
        [file_type, version, {"identifiers": identifiers, "nrows": len(rows), "data": columns}]
    )


def _find_rows(ids: NDArray[Any], experiment_indexes: list[int]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the indexes of the rows of these experiments, and their new column `id`."""
    rows = np.flatnonzero(np.isin(ids, experiment_indexes))
    return rows, np.searchsorted(experiment_indexes, ids[rows]).astype("<i4")


def _renumber_identifiers(identifiers: dict[int, str], experiment_indexes: list[int]) -> dict[int, str]:
    return {new_id: identifiers[index] for new_id, index in enumerate(experiment_indexes) if index in identifiers}
