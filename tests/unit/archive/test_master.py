"""A reader of the master file gets the right pixels or an error, whichever HDF5 version it has.

WEDGELINE_HDF5_1_PYTHON names a Python whose h5py is built on HDF5 1.x, such as h5py 3.15.
"""

import json
import os
import resource
import subprocess
import sys
from pathlib import PurePosixPath

import cbor2
import h5py
import msgspec
import numpy as np
import pytest
from pyroaring import BitMap

from tests.support import flip_master_bits
from tests.support.run_directories import create_descriptor
from wedgeline.archive.master_writer import MasterWriter
from wedgeline.archive.wedge_union import WedgeSummary
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

WEDGE_SIZE = 2
SHAPE = (16, 20)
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
def python(request):
    python = sys.executable if request.param == "installed HDF5" else os.environ.get("WEDGELINE_HDF5_1_PYTHON")
    if python is None:
        pytest.skip("WEDGELINE_HDF5_1_PYTHON is not set")
    return python


@pytest.fixture
def read_values(python):
    def run_reader(directory, selections, keeps_dataset=True):
        output = subprocess.check_output(
            [python, "-c", READER_PROGRAM, json.dumps([str(directory.master_path), selections, keeps_dataset])],
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)),
        )
        return json.loads(output)

    return run_reader


def write_export(path, wedge_indexes, dtype="uint16", start_fields=None, user_data=None, warnings=None):
    """Every pixel of frame `n` is `n` in the first channel, and `n + 100` in the second.

    `user_data` is by frame number. `warnings` gets those of the master file.
    """
    directory, series = ExportLayout(path, "run"), SyntheticSeries(1, SHAPE, channels=("one", "two"))
    start = None if start_fields is None else parse_start(series.encode_start(**start_fields))
    summaries = {}
    for wedge_index in wedge_indexes:
        numbers, frames = range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE), []
        for number in numbers:
            values = {"one": number, "two": number + 100}
            data = {name: encode_array(np.full(SHAPE, value, dtype), None) for name, value in values.items()}
            frames.append((number, series.encode_image(number, data=data, user_data=(user_data or {}).get(number))))
        wedge_contents = write_wedge_file(path := directory.get_wedge_path(wedge_index), "run", numbers, frames, start)
        summaries[wedge_index] = WedgeSummary.create(path, (0, 0, 0), wedge_contents)
    manifest = Manifest(
        descriptor=msgspec.structs.replace(create_descriptor(), creation_time=86400.0, wedge_size=WEDGE_SIZE),
        data_name="run",
        frame_count=(max(wedge_indexes) + 1) * WEDGE_SIZE,
        is_finished=True,
    )
    contents = MasterWriter(directory, start, manifest, summaries, BitMap()).write_master()
    if warnings is not None:
        warnings += contents.warnings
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
def test_fill_value_of_an_intermediate_dataset_is_unreadable(tmp_path, monkeypatch, dtype):
    """This is what HDF5 1.x reads in place of a file that it cannot open, so it is checked with any version."""
    monkeypatch.setattr("wedgeline.archive.virtual_dataset.MAX_SOURCE_COUNT", 2)
    with h5py.File(write_export(tmp_path, [0, 2]).master_path) as file:
        dataset = file["/sources/channel_0_000002%"].astype(dtype)
        assert (dataset[4] == 4).all()
        with pytest.raises(OSError, match="normalization"):
            dataset[2]


def test_renamed_master_file_still_gives_right_pixels_or_an_error(tmp_path, read_values):
    directory = write_export(tmp_path, range(2))
    directory.get_wedge_path(1).unlink()
    renamed_directory = ExportLayout(tmp_path, "renamed")
    directory.master_path.rename(renamed_directory.master_path)
    assert read_values(renamed_directory, [(0, 2), (2, 3)]) == [[0, 1], None]


@pytest.mark.parametrize("max_source_count", [128, 2])
def test_each_source_name_is_an_external_link_to_its_images(tmp_path, monkeypatch, max_source_count):
    monkeypatch.setattr("wedgeline.archive.virtual_dataset.MAX_SOURCE_COUNT", max_source_count)
    frame_numbers = []
    with h5py.File(write_export(tmp_path, [0, 1, 3, 4]).master_path) as file:
        sources = file["/entry/data/data"].virtual_sources()
        for source, guard in zip(sources[::2], sources[1::2], strict=True):
            link = file.get(source.dset_name, getlink=True)
            assert vars(file.get(guard.dset_name, getlink=True)) == vars(link)
            assert guard.vspace.get_select_bounds() == source.vspace.get_select_bounds()
            (first_frame, *_), (last_frame, *_) = source.vspace.get_select_bounds()
            images = slice(first_frame, last_frame + 1) if link.filename == "run_master.h5" else slice(None)
            with h5py.File(tmp_path / link.filename) as source_file:
                frame_numbers += source_file[link.path].astype("u2")[images, 0, 0].tolist()
                if first_frame == 4:  # dxtbx ends its count at a source without chunks.
                    assert source_file[link.path].id.get_num_chunks() == 0
    assert frame_numbers == [0, 1, 2, 3, MASK_VALUE, MASK_VALUE, 6, 7, 8, 9]


def test_flipped_bit_in_a_master_file_gives_right_pixels_or_an_error(tmp_path, python):
    path = write_export(tmp_path, [0, 2]).master_path
    counts = json.loads(subprocess.check_output([python, flip_master_bits.__file__, path, "0", "1201"]))
    assert "wrong" not in counts
    assert counts["error"] > 20


@pytest.mark.parametrize("wedge_indexes", [[0], [0, 2], range(150)])
def test_no_object_on_the_path_to_a_source_has_a_continuation_chunk(tmp_path, wedge_indexes):
    with h5py.File(write_export(tmp_path, wedge_indexes, start_fields={}).master_path) as file:
        names = [source.dset_name[:-1] for source in file["/entry/data/data"].virtual_sources()[::2]]
        paths = {str(path) for name in names for path in (name, *PurePosixPath(name).parents)}
        assert {h5py.h5o.get_info(file[path].id).hdr.nchunks for path in paths} == {1}


def test_guards_share_no_global_heap_collection_with_their_sources(tmp_path):
    data = write_export(tmp_path, [0, 2]).master_path.read_bytes()
    patterns = [b"000000/entry/data/data", b"/guards/channel_0", b"000000/entry/channels", b"/guards/channel_1"]
    assert len({data.rindex(b"GCOL", 0, data.index(pattern)) for pattern in patterns}) == len(patterns)


def test_required_items_of_nxmx_are_in_every_file(tmp_path):
    fields = {"arm_date": cbor2.CBORTag(0, "2026-02-10T15:49:04+01:00"), "frame_time": 1.0, "source_name": "SLS"}
    directory = write_export(tmp_path, range(2), start_fields=fields, warnings=(warnings := []))
    assert warnings == []
    for path, start_second in ((directory.master_path, 4), (directory.get_wedge_path(1), 6)):
        expected = {
            "start_time": f"2026-02-10T14:49:0{start_second}Z",
            "end_time_estimated": "2026-02-10T14:49:08Z",
            "instrument/time_zone": "+01:00",
            "instrument/name": "unknown",
            "source/name": "SLS",
        }
        with h5py.File(path) as file:
            assert {name: file["entry"][name].asstr()[()] for name in expected} == expected


def test_every_part_of_the_start_message_is_in_the_master_file(tmp_path):
    fields = {
        "pixel_mask": {
            name: encode_array(np.full(SHAPE, bits, "u4"), "lz4") for name, bits in [("one", 3), ("two", 4)]
        },
        "flatfield": {"two": encode_array(np.full(SHAPE, 1.5, "f4"), "bslz4")},
        "countrate_correction_lookup_table": cbor2.CBORTag(70, np.arange(3, dtype="u4").tobytes()),
        "goniometer": {"omega": {"start": -30.0, "increment": 2.0}},
        "user_data": {"sample": "lysozyme"},
    }
    with h5py.File(write_export(tmp_path, [0], start_fields=fields).master_path) as file:
        detector = file["/entry/instrument/detector"]
        names = ["pixel_mask", "two_channel/pixel_mask", "two_channel/flatfield"]
        assert [detector[name][0, 0] for name in names] == [3, 4, 1.5]
        assert list(detector["countrate_correction_lookup_table"]) == [0, 1, 2]
        assert [file[f"/entry/sample/goniometer/omega_{name}"][()] for name in ("start", "increment")] == [-30, 2]
        assert json.loads(file["/entry/start_message/data"][()])["user_data"] == {"sample": "lysozyme"}


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("incident_wavelength", 0.0),
        ("incident_wavelength", "1.0"),
        ("sensor_thickness", -1.0),
        ("sensor_material", "Ge"),
        ("pixel_size_x", float("nan")),
        ("beam_center_y", float("inf")),
        ("detector_translation", [0.0, 0.0, 0.0]),
        ("saturation_value", 0),
        ("arm_date", "yesterday"),
        ("goniometer", {"omega": {"start": 0.0, "increment": 0.1}}),
        ("modules", [{"corner": [0.0, 0.0, 0.0]}] * 2),
        ("pixel_mask", {"one": encode_array(np.zeros((2, 2), "u4"), None)}),
        ("pixel_mask", b"\0"),
        ("flatfield", {"two": b"\0"}),
        ("flatfield", {"three": encode_array(np.ones(SHAPE, "f4"), None)}),
        ("countrate_correction_lookup_table", b"\0"),
    ],
)
def test_unusable_value_is_named_and_blocks_no_image(tmp_path, name, value):
    directory = write_export(tmp_path, [0], start_fields={name: value}, warnings=(warnings := []))
    assert name in warnings[0]
    with h5py.File(directory.master_path) as file:
        assert file["/entry/data/data"][:, 0, 0].tolist() == [0, 1]


def test_image_metadata_becomes_datasets_indexed_by_frame_number(tmp_path):
    user_data = {
        0: {"pulse_id": 2**40, "laser_on": True, "delay": 1, "label": 7, "motor": {"x/y": 0.5}},
        1: {"pulse_id": 2**40 + 1, "laser_on": False, "delay": 2, "spectrum": [0.5] * 1000},
        5: {"pulse_id": 2**40 + 5, "laser_on": True, "delay": 2.5, "label": "dark"},
    }
    directory = write_export(tmp_path, [0, 2], start_fields={}, user_data=user_data, warnings=(warnings := []))
    assert ["spectrum" in warning for warning in warnings] == [True]
    with h5py.File(directory.master_path) as file:
        metadata = file["/entry/metadata"]
        assert metadata["pulse_id"][()].tolist() == [2**40, 2**40 + 1, 0, 0, 0, 2**40 + 5]
        assert file["/entry/frames/has_metadata/pulse_id"][()].tolist() == [1, 1, 0, 0, 0, 1]
        np.testing.assert_array_equal(metadata["laser_on"][()], np.array([1, 0, 0, 0, 0, 1], "u1"), strict=True)
        np.testing.assert_array_equal(metadata["delay"], [1, 2, np.nan, np.nan, np.nan, 2.5])
        assert metadata["label"].asstr()[()].tolist() == ["7", "", "", "", "", "dark"]
        assert metadata["motor.x%2Fy"][0] == 0.5
    with h5py.File(directory.get_wedge_path(2)) as file:
        assert file["/entry/metadata/pulse_id"][()].tolist() == [0, 2**40 + 5]
