"""A reader of the master file gets the right pixels or an error, whichever HDF5 version it has.

WEDGELINE_HDF5_1_PYTHON names a Python whose h5py is built on HDF5 1.x, such as h5py 3.15.
"""

import json
import os
import resource
import subprocess
import sys
from types import SimpleNamespace

import h5py
import numpy as np
import pytest

from wedgeline.export.directory import ExportDirectory
from wedgeline.export.master import MasterWriter
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

WEDGE_SIZE = 2
DESCRIPTOR_LIMIT = 40
MASK_VALUE = 65535
# Prints the distinct values of each selection of images, or null for an error.
READER_PROGRAM = """
import json, sys, h5py, numpy
path, selections, keeps_dataset = json.loads(sys.argv[1])
file = h5py.File(path, "r")
dataset = file["/entry/data/data"] if keeps_dataset else None
def read_values(start, stop):
    try:
        return sorted(set((dataset if keeps_dataset else file["/entry/data/data"])[start:stop].ravel().tolist()))
    except OSError:
        return None
print(json.dumps([read_values(*selection) for selection in selections]))
"""


@pytest.fixture(params=["installed HDF5", "HDF5 1.x"])
def read_values(request):
    python = sys.executable if request.param == "installed HDF5" else os.environ.get("WEDGELINE_HDF5_1_PYTHON")
    if python is None:
        pytest.skip("WEDGELINE_HDF5_1_PYTHON is not set")

    def run_reader(directory, selections, keeps_dataset=True):
        output = subprocess.check_output(
            [python, "-c", READER_PROGRAM, json.dumps([str(directory.master_path), selections, keeps_dataset])],
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)),
        )
        return json.loads(output)

    return run_reader


def write_export(path, wedge_indexes, dtype="uint16"):
    """Every pixel of frame `n` is `n`."""
    directory, series = ExportDirectory(path, "run"), SyntheticSeries(1)
    for wedge_index in wedge_indexes:
        numbers = range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE)
        frames = [
            (number, series.encode_image(number, data={"one": encode_array(np.full((3, 4), number, dtype), None)}))
            for number in numbers
        ]
        write_wedge_file(directory.get_wedge_path(wedge_index), "run", numbers, frames, None)
    status = SimpleNamespace(
        name="run",
        wedge_size=WEDGE_SIZE,
        frame_count=(max(wedge_indexes) + 1) * WEDGE_SIZE,
        expected_frame_count=None,
        is_finished=True,
        finish_reason=None,
        gaps=[],
        lost_frames=[],
    )
    MasterWriter(directory, None).write_master(status)
    return directory


def test_more_wedge_files_than_descriptors_give_right_pixels_or_an_error(tmp_path, read_values):
    wedge_count = 4 * DESCRIPTOR_LIMIT
    directory, frame_count = write_export(tmp_path, range(wedge_count)), wedge_count * WEDGE_SIZE
    selections = [(number, number + 1) for number in range(frame_count)]
    expected = [[number] for number in range(frame_count)]
    assert read_values(directory, selections, keeps_dataset=False) == expected
    values = read_values(directory, selections)
    read_count = frame_count - values.count(None)
    assert values == expected[:read_count] + [None] * (frame_count - read_count)
    assert DESCRIPTOR_LIMIT < read_count < frame_count
    assert read_values(directory, [(0, frame_count)]) == [None]


@pytest.mark.parametrize("dtype", ["uint8", "uint16", "uint32"])
def test_absent_or_truncated_wedge_file_is_an_error(tmp_path, read_values, dtype):
    directory = write_export(tmp_path, range(4), dtype)
    directory.get_wedge_path(1).unlink()
    os.truncate(directory.get_wedge_path(2), 1000)
    assert read_values(directory, [(0, 2), (2, 3), (4, 5), (1, 3), (6, 8)]) == [[0, 1], None, None, None, [6, 7]]


def test_wedges_without_a_file_are_masked(tmp_path, read_values):
    directory = write_export(tmp_path, [1, 3, 127, 128, 500])
    assert read_values(directory, [(0, 2), (3, 7), (253, 259), (600, 601), (0, 1002)]) == [
        [MASK_VALUE],
        [3, 6, MASK_VALUE],
        [254, 255, 256, 257, MASK_VALUE],
        [MASK_VALUE],
        [2, 3, 6, 7, 254, 255, 256, 257, 1000, 1001, MASK_VALUE],
    ]


@pytest.mark.parametrize("dtype", ["uint8", "uint16", "int32", "float32", "float64"])
def test_fill_value_of_an_intermediate_dataset_is_unreadable(tmp_path, dtype):
    """This is what HDF5 1.x reads in place of a file that it cannot open, so it is checked with any version."""
    with h5py.File(write_export(tmp_path, [0, 2]).master_path) as file:
        dataset = file["/entry/frames/sources/channel_0_000000"].astype(dtype)
        assert (dataset[4] == 4).all()
        with pytest.raises(OSError, match="normalization"):
            dataset[2]
