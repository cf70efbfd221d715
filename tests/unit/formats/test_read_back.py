"""The read-back of a wedge file by byte ranges, the copy of its contents in the frame map, and shared templates."""

import errno
import itertools
import os
import random
from datetime import datetime, timedelta, timezone
from functools import partial
from pathlib import Path

import h5py
import msgspec
import numpy as np
import pytest

from wedgeline.formats import wedge_file
from wedgeline.formats.frame_map import read_cached_ranges
from wedgeline.formats.nxmx import Channel, get_template
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.formats.wedge_file import (
    MAX_SAMPLE_FRAME_COUNT,
    FileOrigin,
    FrameStub,
    encode_contents,
    read_contents,
    read_stored_contents,
    verify_wedge_file,
    write_wedge_file,
)
from wedgeline.storage import disk_writer
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

SHAPE = (32, 48)
SERIES = SyntheticSeries(4, SHAPE)
CHANNELS = [Channel("threshold_1", SHAPE, "<u2", "bslz4")]
FIXTURE_PATH = Path(__file__).parents[2] / "compatibility" / "wedge_files" / "stored-contents.h5"


def write_file(path, **options):
    metadata = [{"pulse": 2**63, "laser": True, "note": "é"}, {"energy": 0.5, "note": 1, "long": "x" * 2000}]
    frames = [(number, SERIES.encode_image(number, user_data=each)) for number, each in enumerate(metadata)]
    stubs = [FrameStub.create(3, SERIES.encode_image(3, user_data={"pulse": 7}))]
    start, origin = parse_start(SERIES.encode_start()), FileOrigin("registry", 1)
    return write_wedge_file(path, "run", range(4), [*frames, (2, b"opaque")], start, origin, stubs, **options)


def verify_file(path, bad_offset=-1):
    def read_ranges(descriptor, ranges):
        if any(bad_offset in each for each in ranges):
            raise OSError(errno.EIO, "bad sector")
        return read_cached_ranges(descriptor, ranges)

    with path.open("rb") as file:
        return sorted(row[0] for row in verify_wedge_file(path, partial(read_ranges, file.fileno()))[0])


@pytest.mark.parametrize("is_fixture", [False, True])
def test_stored_contents_are_those_that_hdf5_reads(tmp_path, monkeypatch, is_fixture):
    write_file(tmp_path / "wedge.h5")
    expected = read_contents(path := FIXTURE_PATH if is_fixture else tmp_path / "wedge.h5")
    monkeypatch.setattr(wedge_file, "open_wedge_file", None)
    contents = read_stored_contents(path)
    if not is_fixture:  # Only the frame map has the values from before their conversion. The fixture predates that.
        expected.metadata.original_values["note"] = msgspec.msgpack.encode(["é", 1, None, None])
    assert (encode_contents(contents), contents.stubs) == (encode_contents(expected), expected.stubs)
    assert list(contents.metadata.columns) == list(expected.metadata.columns) == ["energy", "laser", "note", "pulse"]
    assert contents.metadata.columns["note"].values.tolist() == ["é", "1", "", ""]
    assert contents.metadata.omitted_keys == {"long"}


def test_file_without_stored_contents_is_read_by_hdf5(tmp_path, monkeypatch):
    monkeypatch.setattr(wedge_file, "encode_contents", lambda _: b"")
    expected = write_file(tmp_path / "wedge.h5")
    assert read_stored_contents(tmp_path / "wedge.h5").rows == expected.rows


def test_file_with_damaged_metadata_has_no_stored_contents(tmp_path):
    write_file(path := tmp_path / "wedge.h5")
    path.write_bytes(path.read_bytes().replace(b"NXdetector", b"NXdetectos"))
    assert read_stored_contents(path) is None


def test_bad_sector_costs_only_its_frame(tmp_path):
    payloads = [random.Random(number).randbytes(5000) for number in range(5)]
    write_wedge_file(path := tmp_path / "wedge.h5", "run", range(5), enumerate(payloads), None)
    assert verify_file(path, path.read_bytes().index(payloads[2]) + 10) == [0, 1, 3, 4]


def test_wrong_known_checksum_fails_the_read_back(tmp_path):
    write_file(path := tmp_path / "wedge.h5", known_rows=[(1, 0, 123)])
    assert verify_file(path) == [0, 2]


def test_chunk_that_skips_a_filter_is_not_intact(tmp_path):
    write_file(path := tmp_path / "wedge.h5")
    with h5py.File(path, "r+") as file:
        images = file["/entry/data/data"].id
        chunk = images.read_direct_chunk((1, 0, 0))[1]
        images.write_direct_chunk((1, 0, 0), chunk + b"so that HDF5 updates the index")
        images.write_direct_chunk((1, 0, 0), chunk, filter_mask=1)
    assert verify_file(path) == [0, 2]


def test_image_after_many_opaque_frames_gets_its_instrument(tmp_path):
    payloads = [*[b"opaque"] * MAX_SAMPLE_FRAME_COUNT, SERIES.encode_image(0)]
    start = parse_start(SERIES.encode_start())
    write_wedge_file(path := tmp_path / "wedge.h5", "run", range(len(payloads)), enumerate(payloads), start)
    with h5py.File(path) as file:
        assert np.array_equal(file["/entry/data/data"][-1], SERIES.compute_image(0))
        assert file["/entry/instrument/beam/incident_wavelength"][()] == start.incident_wavelength
        assert (file["/entry/definition"][()], file["/entry/sample/name"][()]) == (b"NXmx", b"run")


def test_runs_of_one_detector_share_a_template():
    later_date = SERIES.date + timedelta(days=1)
    later_start = SyntheticSeries(9, SHAPE, series_id=2, date=later_date).encode_start(user_data={"row": 2})
    templates = [get_template(CHANNELS, parse_start(each)) for each in (SERIES.encode_start(), later_start)]
    assert templates[0] is templates[1]


@pytest.mark.parametrize(
    "change",
    [
        {"incident_wavelength": 1.0000001},
        {"threshold_energy": {"threshold_1": 1.0}},
        {"source_name": "ring"},
        {"arm_date": datetime.now(timezone(timedelta(hours=2)))},
        {"pixel_mask": {"threshold_1": encode_array(np.eye(*SHAPE, dtype="u4"), "bslz4")}},
        {"flatfield": {"threshold_1": encode_array(np.ones(SHAPE, "f4"), None)}},
        {"modules": [{"corner": [0.0, 0.1, 0.0]}]},
    ],
    ids=lambda change: next(iter(change)),
)
def test_another_value_of_the_instrument_gives_another_template(change):
    starts = [parse_start(SERIES.encode_start(**overrides)) for overrides in ({}, change)]
    assert len({get_template(CHANNELS, start, is_master=True).content for start in starts}) == 2


@pytest.mark.parametrize("has_images", [False, True])
@pytest.mark.parametrize("write_count", range(8))
def test_disk_that_fills_at_any_write_gives_one_error_and_leaks_no_file(tmp_path, monkeypatch, has_images, write_count):
    def write_until_full(*arguments):
        if next(write_numbers) >= write_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_all(*arguments)

    write_numbers, write_all, path = itertools.count(), disk_writer.write_all, tmp_path / "wedge.h5"
    monkeypatch.setattr(disk_writer, "write_all", write_until_full)
    monkeypatch.setattr(disk_writer, "TAIL_SIZE", 8192)
    frames = [(number, SERIES.encode_image(number) if has_images else bytes(9000)) for number in range(8)]
    file_count = h5py.h5f.get_obj_count(types=h5py.h5f.OBJ_FILE)
    with pytest.raises(OSError, match="No space left"), disk_writer.create_synced_file(path) as file:
        write_wedge_file(file, "run", range(8), frames, parse_start(SERIES.encode_start()))
    assert h5py.h5f.get_obj_count(types=h5py.h5f.OBJ_FILE) == file_count
