"""Every encoding of a DIALS reflection table is validated, merged and reduced to a group alike."""

import gzip
import io
import json
import pickle

import h5py
import msgspec
import numpy as np
import pytest
from pyroaring import BitMap

from wedgeline.formats.dials import InvalidDialsOutputError, create_archive
from wedgeline.formats.reflection_table import validate_table
from wedgeline.formats.result_selection import select_experiments
from wedgeline.merging.dials_reader import read_archive

COLUMNS = {
    "id": np.array([0, 1, 1], "<i4"),
    "flags": np.full(3, 256, "<u8"),
    "miller_index": np.arange(9, dtype="<i4").reshape(3, 3),
    "intensity.sum.value": np.array([10.0, 20.0, 30.0]),
}


def encode_msgpack():
    data = {name: ["type", [3, values.tobytes()]] for name, values in COLUMNS.items()}
    table = {"identifiers": {0: "first", 1: "second"}, "nrows": 3, "data": data}
    return msgspec.msgpack.encode(["dials::af::reflection_table", 1, table])


def encode_hdf5(parts=((slice(3), ["first", "second"]),)):
    with h5py.File(buffer := io.BytesIO(), "w") as file:
        for index, (rows, identifiers) in enumerate(parts):
            group = file.create_group(f"dials/processing/group_{index}")
            group.attrs.update(identifiers=identifiers, experiment_ids=np.arange(len(identifiers), dtype="<u8"))
            group.update({name: values[rows] - index * (name == "id") for name, values in COLUMNS.items()})
            group["shoebox/panel"] = [0]
    return buffer.getvalue()


TABLES = {
    "MessagePack": (".refl", encode_msgpack()),
    "gzip": (".refl.gz", gzip.compress(encode_msgpack())),
    "HDF5": (".refl", encode_hdf5()),
    "HDF5 with two groups": (".refl", encode_hdf5([(slice(1), ["first"]), (slice(1, 3), ["second"])])),
}


@pytest.fixture(params=TABLES)
def table(request):
    return TABLES[request.param]


def create_result(suffix, content):
    crystal = {"real_space_a": [50, 0, 0], "real_space_b": [0, 60, 0], "real_space_c": [0, 0, 70]}
    document = {
        "experiment": [{"imageset": index, "crystal": 0} for index in range(2)],
        "imageset": [{"images": ["run_data_000000.h5"], "single_file_indices": [index]} for index in range(2)],
        "crystal": [crystal | {"space_group_hall_symbol": " P 2 2"}],
    }
    return create_archive(
        {
            "run_000000_frames.json": b'{"0": "integrate_ok", "1": "integrate_ok"}',
            "run_000000_integrated.expt": json.dumps(document).encode(),
            f"run_000000_integrated{suffix}": content,
        }
    )


def test_table_is_merged(table):
    crystals, observations = read_archive(create_result(*table))
    assert (len(crystals), observations.crystal_indexes.tolist()) == (2, [0, 1, 1])
    assert observations.intensities.tolist() == [10, 20, 30]
    assert observations.miller_indexes.T.tolist() == COLUMNS["miller_index"].tolist()


def test_selection_keeps_the_encoding(table):
    result = select_experiments(create_result(*table), BitMap([1]), 100, "on")
    _, observations = read_archive(result)
    assert (observations.crystal_indexes.tolist(), observations.intensities.tolist()) == ([0, 0], [20, 30])
    assert table[0].encode() + b"\0" in result and table[1][:3] in result


@pytest.mark.parametrize("removed_size", [1, 100])
def test_truncated_table_is_refused(table, removed_size):
    validate_table(*table)
    with pytest.raises(InvalidDialsOutputError, match="truncated"):
        validate_table(table[0], table[1][:-removed_size])


def test_pickled_table_is_refused():
    with pytest.raises(InvalidDialsOutputError, match="not a reflection table in MessagePack or HDF5"):
        validate_table("integrated.refl", pickle.dumps(COLUMNS))
