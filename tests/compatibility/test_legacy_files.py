"""An intact file without a checksum passes its verification, although this version would write it differently."""

import shutil
from pathlib import Path

import h5py
import pytest

from tests.compatibility.exported_data import ARCHIVE_DIRECTORY
from tests.compatibility.legacy_files import list_cases
from tests.unit.formats.test_damaged_files import UINT16_TYPE, flip_bit, is_verified
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.legacy_files import is_complete_master
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.stream_v2 import START_ATTACHMENT


def unpack_case(directory, version, name):
    shutil.unpack_archive(Path(__file__).with_name("legacy_archives") / f"{version}.tar.xz", directory)
    start = load_start_message({START_ATTACHMENT: (directory / f"{name}.cbor").read_bytes()})
    return ExportLayout(directory, name), start


def unpack_export(directory, version):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"{version}.tar.xz", directory)
    layout = ExportLayout(directory, "released")
    return layout, load_start_message({START_ATTACHMENT: (layout.attachment_directory / START_ATTACHMENT).read_bytes()})


def is_verified_master(layout, start):
    lists = read_frame_lists(layout.master_path)
    return lists is not None and is_complete_master(layout, lists, start)


@pytest.mark.parametrize("name", list_cases())
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_intact_files_are_verified(tmp_path, version, name):
    layout, start = unpack_case(tmp_path, version, name)
    for known_start in (start, None):
        assert is_verified(layout.get_wedge_path(0), known_start)
        assert version == "0.1.0" or is_verified_master(layout, known_start)


@pytest.mark.parametrize("version", ["0.1.0", "0.1.0-0490d7a", "0.2.0"])
def test_intact_export_is_verified(tmp_path, version):
    layout, start = unpack_export(tmp_path, version)
    assert all(is_verified(layout.get_wedge_path(index), start) for index in range(3))
    assert is_verified_master(layout, start)


@pytest.mark.parametrize(
    "name",
    [
        "title",
        "sample/name",
        "start_time",
        "end_time_estimated",
        "metadata/pulse_id",
        "frames/has_metadata/pulse_id",
        "instrument/beam/incident_wavelength",
        "instrument/detector/pixel_mask",
        "instrument/detector/saturation_value",
    ],
)
@pytest.mark.parametrize("is_master", [False, True])
def test_changed_value_fails_the_verification(tmp_path, is_master, name):
    layout, start = unpack_export(tmp_path, "0.2.0")
    with h5py.File(layout.master_path if is_master else layout.get_wedge_path(0), "r+") as file:
        dataset = file["entry"][name]
        dataset[()] = "other" if dataset.dtype.hasobject else dataset[()] + 1
    assert not (is_verified_master(layout, start) if is_master else is_verified(layout.get_wedge_path(0), start))


def test_changed_length_of_the_bytes_fails_the_verification(tmp_path):
    layout, start = unpack_export(tmp_path, "0.2.0")
    with h5py.File(layout.get_wedge_path(0), "r+") as file:
        file["/entry/frames/bytes"].resize((len(file["/entry/frames/bytes"]) + 1,))
    assert not is_verified(layout.get_wedge_path(0), start)


@pytest.mark.parametrize("target", ["byte order", "wedge link", "source link"])
def test_master_file_that_returns_other_pixels_fails_the_verification(tmp_path, target):
    layout, start = unpack_export(tmp_path, "0.2.0")
    with h5py.File(layout.master_path, "r+") as file:
        address = h5py.h5o.get_info(file["/entry/data/data"].id).addr
        if target == "wedge link":
            del file["/entry/frames/wedges/000001"]
            file["/entry/frames/wedges/000001"] = h5py.ExternalLink(layout.get_wedge_path(0).name, "/")
        elif target == "source link":
            del file["/entry/frames/sources/channel_0_000001%"]
    if target == "byte order":
        flip_bit(layout.master_path, layout.master_path.read_bytes().index(UINT16_TYPE, address) + 1)
    assert not is_verified_master(layout, start)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_master_file_without_a_link_to_an_exported_wedge_fails_the_verification(tmp_path, version):
    layout, start = unpack_export(tmp_path, version)
    with h5py.File(layout.master_path, "r+") as file:
        del file["/entry/frames/wedges/000001"]
    assert not is_verified_master(layout, start)


@pytest.mark.parametrize("name", ["is_finished", "wedge_size", "sources/channel_0_000001%%"])
def test_master_file_with_a_damaged_link_name_fails_the_verification(tmp_path, name):
    layout, start = unpack_export(tmp_path, "0.2.0")
    with h5py.File(layout.master_path, "r+") as file:
        file["/entry/frames"].move(name, f"{name[:-1]}x")
    assert not is_verified_master(layout, start)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_master_file_with_another_wedge_size_fails_the_verification(tmp_path, version):
    layout, start = unpack_export(tmp_path, version)
    with h5py.File(layout.master_path, "r+") as file:
        file["/entry/frames/wedge_size"][()] += 1
    assert not is_verified_master(layout, start)


@pytest.mark.parametrize(("name", "value"), [("expected_frame_count", 10), ("finish_reason", "end message")])
def test_master_file_of_0_1_with_an_optional_field_is_verified(tmp_path, name, value):
    layout, start = unpack_export(tmp_path, "0.1.0-0490d7a")
    with h5py.File(layout.master_path, "r+") as file:
        file["/entry/frames"][name] = value
    assert is_verified_master(layout, start)
