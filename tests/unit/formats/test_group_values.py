"""Group names, metadata keys, and the selection of a group from a DIALS result."""

import io
import json
import re
import tarfile

import msgspec
import numpy as np
import pytest
from pyroaring import BitMap

from wedgeline.client.grouping import find_metadata_value
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.dials import InvalidDialsOutputError, create_archive, validate_archive
from wedgeline.formats.frame_metadata import MetadataCollector
from wedgeline.formats.result_selection import select_experiments
from wedgeline.protocol import groups


def test_distinct_values_have_distinct_bounded_names_that_are_not_reserved():
    values = ["", "None", False, 0, "(no value)", "\\(no value)", "(other values)", "é" * 500, "é" * 501, "\ud800"]
    names = [groups.format_group_name(value) for value in values]
    assert names[:4] == ["", "None", "False", "0"]
    assert len(set(names).difference(groups.RESERVED_GROUPS)) == len(values)
    assert max(len(name.encode()) for name in names) <= groups.MAX_GROUP_NAME_SIZE
    assert groups.format_group_name(None) == groups.MISSING_GROUP


@pytest.mark.parametrize("metadata", [{"a": {"b.c": 7}}, {"a b": 7}, {"a": {"b": {"c": 7}}}, 7])
def test_key_is_the_name_of_the_exported_dataset(metadata):
    collector = MetadataCollector(1)
    collector.add_row(0, metadata)
    (key,) = collector.create_table().columns
    assert find_metadata_value(metadata, key) == 7
    assert find_metadata_value(metadata, f"{key}.other") is None


@pytest.mark.parametrize("key", ["", "a\n", "a" * 201, 5])
def test_invalid_key_is_refused(key):
    with pytest.raises(InvalidRequestError, match="group_by"):
        groups.validate_group_key(key)


def test_dials_selection_renumbers_experiments_and_reflections():
    """Frame 7 has the first and the third crystal, and frame 8 has the second."""
    document = {
        "experiment": [{"imageset": image_set, "crystal": crystal} for crystal, image_set in enumerate([0, 1, 0])],
        "imageset": [{"images": ["run_data_000001.h5"], "single_file_indices": [index]} for index in (2, 3)],
        "crystal": ["a", "b", "c"],
    }
    columns = {
        "id": ["int", [4, np.array([2, 1, 0, 2], "<i4").tobytes()]],
        "intensity": ["double", [4, np.arange(4.0).tobytes()]],
    }
    table = {"identifiers": {0: "a", 1: "b", 2: "c"}, "nrows": 4, "data": columns}
    files = {
        "run_frames.json": json.dumps({7: "integrate_ok", 8: "integrate_ok"}).encode(),
        "run_integrated.expt": json.dumps(document).encode(),
        "run_integrated.refl": msgspec.msgpack.encode(["table", 1, table]),
    }
    selection = select_experiments(create_archive(files), BitMap([7]), 5, "light")
    validate_archive(selection)
    with tarfile.open(fileobj=io.BytesIO(selection)) as archive:
        names = [name.replace("run_", "run_light-6b1a5cf7_") for name in files]
        outcomes, experiments, reflections = (archive.extractfile(name).read() for name in names)
    assert json.loads(outcomes) == {"7": "integrate_ok"}
    assert json.loads(experiments) == {
        "experiment": [{"imageset": 0, "crystal": 0}, {"imageset": 0, "crystal": 1}],
        "imageset": document["imageset"][:1],
        "crystal": ["a", "c"],
    }
    assert msgspec.msgpack.decode(reflections)[2] == {
        "identifiers": {0: "a", 1: "c"},
        "nrows": 3,
        "data": {
            "id": ["int", [3, np.array([1, 0, 1], "<i4").tobytes()]],
            "intensity": ["double", [3, np.array([0.0, 2.0, 3.0]).tobytes()]],
        },
    }
    with pytest.raises(InvalidDialsOutputError):
        select_experiments(create_archive(files | {"run_integrated.refl": b"\x90"}), BitMap([7]), 5, "light")


def test_dials_archives_of_groups_share_no_file_name():
    names = ["light", "Light", "5 ps", "5/ps", "../é", "é" * 64, "é" * 63 + "a"]
    outcomes = dict.fromkeys(range(len(names)), "indexing_failed")
    payload = create_archive({"run_frames.json": json.dumps(outcomes).encode()})
    file_names = ["run_frames.json"]
    for index, name in enumerate(names):
        selection = select_experiments(payload, BitMap([index]), 10, name)
        with tarfile.open(fileobj=io.BytesIO(selection)) as archive:
            file_names += archive.getnames()
    assert len({name.lower() for name in file_names}) == len(names) + 1
    for name in file_names:
        assert re.fullmatch(r"run[\w-]{,50}_frames\.json", name, re.ASCII)


@pytest.mark.parametrize(
    ("values", "name"),
    [
        ([1, 1.0], "1"),
        ([0, -0.0], "0"),
        ([0.1, np.float32(0.1).item()], "0.1"),
        ([0.3, 0.1 + 0.2], "0.3"),
        ([2.5e-9, np.float32(2.5e-9).item()], "2.5e-09"),
        ([123456792, 123456792.0], "123456792"),
        ([1e300], "1e+300"),
        ([0.123456789012], "0.123456789012"),
        ([[1, 0.1], [1.0, np.float32(0.1).item()]], "[1, 0.1]"),
        (["1.0"], "1.0"),
        ([True], "True"),
        ([None, float("nan")], groups.MISSING_GROUP),
    ],
)
def test_equal_numbers_have_one_name(values, name):
    assert set(map(groups.format_group_name, values)) == {name}


def test_numbers_sort_by_value_before_text():
    names = ["-10", "-1", "2.5e-09", "2", "10", "100", "False", "True", "dark", "nan", groups.MISSING_GROUP]
    assert list(groups.sort_groups(dict.fromkeys(reversed(names)))) == names
