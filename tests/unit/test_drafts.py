"""Which drafts an archiver accepts."""

import io
import os
import shutil
from dataclasses import replace

import h5py
import numpy as np
import pytest

from wedgeline.archive.drafts import remove_unneeded_drafts, take_draft
from wedgeline.archive.wedge_store import WedgeStore
from wedgeline.formats import wedge_comparison, wedge_file
from wedgeline.formats.export_layout import ExportLayout, get_draft_path
from wedgeline.formats.nxmx import get_template, load_start_message
from wedgeline.formats.wedge_comparison import find_difference
from wedgeline.formats.wedge_file import FileOrigin, iter_intact_frames, write_wedge_file
from wedgeline.protocol.records import compute_checksum
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SERIES = SyntheticSeries(4, (64, 64))
FRAMES = [(0, SERIES.encode_image(0)), (1, b"opaque"), (3, SERIES.encode_image(3))]
ROWS = [(number, len(payload), compute_checksum(payload)) for number, payload in FRAMES]
ARGUMENTS = {
    "run_name": "run",
    "frame_numbers": range(4),
    "start": load_start_message({"start.cbor": SERIES.encode_start()}),
    "origin": FileOrigin("registry", 1),
}


@pytest.fixture
def draft_path(tmp_path):
    path = get_draft_path(tmp_path / "run_data_000000.h5")
    write_wedge_file(path, frames=FRAMES, **ARGUMENTS)
    return path


def is_accepted(directory, frame_numbers=range(4), rows=ROWS):
    start = ARGUMENTS["start"]
    store = WedgeStore(ExportLayout(directory, "run", "run"), ARGUMENTS["origin"], 4, start, start)
    contents = take_draft(store, 0, frame_numbers, rows, directory / "taken")
    assert not list(directory.glob("*.draft"))
    assert os.path.lexists(directory / "taken") == (contents is not None)
    return contents is not None


def test_right_draft_is_accepted_once(draft_path, tmp_path):
    assert is_accepted(tmp_path)
    assert list(iter_intact_frames(tmp_path / "taken")) == FRAMES
    (tmp_path / "taken").unlink()
    assert not is_accepted(tmp_path)


def test_draft_of_a_short_last_wedge_is_accepted(draft_path, tmp_path):
    write_wedge_file(draft_path, frames=FRAMES[:2], **ARGUMENTS)
    assert is_accepted(tmp_path, range(2), ROWS[:2])


@pytest.mark.parametrize(
    "change",
    [
        {"frames": FRAMES[:2]},
        {"frames": [*FRAMES[:2], (2, b"further"), FRAMES[2]]},
        {"frames": [FRAMES[0], (1, b"other"), FRAMES[2]]},
        {"run_name": "other"},
        {"frame_numbers": range(5)},
        {"start": None},
        {"origin": FileOrigin("other", 1)},
        {"omits_payloads": True},
    ],
    ids=lambda change: next(iter(change)),
)
def test_draft_from_other_arguments_is_refused(draft_path, tmp_path, change):
    write_wedge_file(draft_path, **{"frames": FRAMES, **ARGUMENTS, **change})
    assert not is_accepted(tmp_path)


def change_geometry(file):
    file["/entry/instrument/detector/x_pixel_size"][()] *= 2


def change_unit(file):
    file["/entry/instrument/detector/x_pixel_size"].attrs["units"] = "km"


def fill_gap(file):
    file["/entry/data/data"][2] = np.ones((64, 64))


def change_format_version(file):
    file["/entry/frames"].attrs["format_version"] = 99


def link_to_other_file(file):
    file.flush()
    other_path = shutil.copy(file.filename, f"{file.filename}.other")
    del file["/entry/instrument"]
    file["/entry/instrument"] = h5py.ExternalLink(other_path, "/entry/instrument")


@pytest.mark.parametrize("change", [change_geometry, change_unit, fill_gap, change_format_version, link_to_other_file])
def test_draft_with_the_right_frames_and_other_content_is_refused(draft_path, tmp_path, change):
    with h5py.File(draft_path, "r+") as file:
        change(file)
    assert not is_accepted(tmp_path)


def change_module(file):
    file["/entry/instrument/detector/module/module_offset"].attrs.modify("offset", [1.0, 2.0, 3.0])


def replace_instrument(file):
    file.move("/entry/instrument", "/entry/old")
    file.copy("/entry/old", "/entry/instrument")
    change_geometry(file)
    del file["/entry/old"]


def add_cycle(file):
    file["/entry/sample/cycle"] = file["/entry"]


@pytest.mark.parametrize(
    "change", [None, change_geometry, change_unit, change_module, replace_instrument, link_to_other_file, add_cycle]
)
def test_comparison_finds_a_change_without_the_checksum_of_the_file(draft_path, change):
    contents = write_wedge_file(outline := io.BytesIO(), frames=FRAMES, omits_payloads=True, **ARGUMENTS)
    if change:
        with h5py.File(draft_path, "r+") as file:
            change(file)
    difference = find_difference(draft_path, outline, get_template(contents.channels, ARGUMENTS["start"]))
    assert (difference is None) == (change is None)


def test_unchanged_instrument_is_compared_as_bytes(draft_path, tmp_path, monkeypatch):
    names, describe_object = [], wedge_comparison.describe_object
    monkeypatch.setattr(
        wedge_comparison, "describe_object", lambda item: names.append(item.name) or describe_object(item)
    )
    assert is_accepted(tmp_path)
    assert "/entry/frames" in names and "/entry/instrument/detector" not in names


def test_draft_whose_frame_map_has_other_contents_is_refused(draft_path, tmp_path, monkeypatch):
    encode_contents = wedge_file.encode_contents
    with monkeypatch.context() as patches:
        patches.setattr(wedge_file, "encode_contents", lambda each: encode_contents(replace(each, frame_count=3)))
        write_wedge_file(draft_path, frames=FRAMES, **ARGUMENTS)
    assert not is_accepted(tmp_path)


@pytest.mark.parametrize(
    "create_entry", [os.link, os.symlink, lambda _, path: os.mkfifo(path), lambda _, path: path.mkdir()]
)
def test_draft_that_is_not_a_file_of_its_own_is_refused(draft_path, tmp_path, create_entry):
    create_entry(draft_path.rename(tmp_path / "other"), draft_path)
    assert not is_accepted(tmp_path)


def test_draft_of_another_account_is_refused(draft_path, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: draft_path.parent.stat().st_uid + 1)
    assert not is_accepted(tmp_path)


def test_only_drafts_of_existing_files_are_removed(tmp_path):
    files = ExportLayout(tmp_path, "run.h5.draft")
    kept_paths = {files.get_wedge_path(0), *(get_draft_path(files.get_wedge_path(1), token) for token in (None, 7))}
    for path in (*kept_paths, *(get_draft_path(files.get_wedge_path(0), token) for token in (None, 7))):
        path.touch()
    remove_unneeded_drafts(files)
    assert set(tmp_path.iterdir()) == kept_paths
