"""A migration takes every intact record that is not evidently wrong, and keeps and reports all else."""

import json
import shutil
import struct

import h5py
import numpy as np
import pytest

from tests.compatibility.old_directories import (
    list_old_files,
    migrate_directory,
    read_records,
    read_user_view,
    unpack_fixture,
)
from tests.unit.formats.test_damaged_files import flip_bit, zero_global_heap
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.formats.file_checksum import FOOTER, append_checksum
from wedgeline.formats.json_checksum import CHECKSUM_KEY

UINT16_TYPE = bytes.fromhex("10000000 02000000 0000 1000")
ALL_FRAMES = list(range(10))
WEDGE_NAME = "released_data_000001.h5"


def unpack_export(tmp_path, version):
    return unpack_fixture(f"exports/{version}", tmp_path / version)


def migrate_run(directory):
    """Return the text of all findings of damage, the manifest and the frames."""
    findings = migrate_directory(directory)
    assert "failed" not in findings, findings
    [(manifest, frames, _, _)] = read_records(directory).values()
    assert migrate_directory(directory) == {}
    return "\n".join(findings.get("damaged", ())), manifest, frames


def read_kept_files(directory):
    paths = (path for path in directory.glob("*.unconverted-*") if path.suffix != ".txt")
    return {path.name.partition(".unconverted-")[0]: path.read_bytes() for path in paths}


def remove_origin(path):
    """Make a file of 0.3 look like one of 0.2.0. Opening it for writing also cuts off its trailer."""
    with h5py.File(path, "r+") as file:
        for name in ("registry_id", "frame_set_id", "has_start_message"):
            del file["/entry/frames"].attrs[name]


def change_row(path, field):
    with h5py.File(path, "r+") as file:
        rows = file["/entry/frames/index"][()]
        rows[field][1] ^= np.uint8(1)
        file["/entry/frames/index"][...] = rows


@pytest.mark.parametrize("version", ["0.2.0", "0.3.3"])
def test_corrupt_pixels_cost_only_their_frame(tmp_path, version):
    with h5py.File(path := unpack_export(tmp_path, version) / WEDGE_NAME) as file:
        offset = file["/entry/data/data"].id.get_chunk_info(1).byte_offset + 30
    flip_bit(path, offset)
    old_bytes = path.read_bytes()
    text, manifest, frames = migrate_run(path.parent)
    assert "lists the frames 5, which are corrupt" in text and "no file has the frames 5," in text
    assert (list(frames), [gap.first_frame for gap in manifest.lost_frames]) == ([0, 1, 2, 3, 4, 6, 7, 8, 9], [5])
    assert read_kept_files(path.parent) == {WEDGE_NAME: old_bytes}


@pytest.mark.parametrize("target", ["byte order", "metadata", "geometry", "filter mask", "global heap"])
@pytest.mark.parametrize("version", ["0.2.0", "0.3.3"])
def test_damage_outside_the_frames_is_repaired(tmp_path, version, target):
    expected_view = read_user_view(directory := unpack_export(tmp_path, version))
    data = (path := directory / WEDGE_NAME).read_bytes()
    with h5py.File(path) as file:
        images = file["/entry/data/data"].id
        chunk = images.get_chunk_info(0)
        offset = {
            "byte order": data.index(UINT16_TYPE, h5py.h5o.get_info(images).addr) + 1,
            "metadata": file["/entry/metadata/pulse_id"].id.get_chunk_info(0).byte_offset,
            "geometry": file["/entry/instrument/detector/distance"].id.get_offset(),
            "filter mask": data.index(struct.pack("<II4QQ", chunk.size, 0, 0, 0, 0, 0, chunk.byte_offset)) + 4,
        }.get(target)
    flip_bit(path, offset) if offset else zero_global_heap(path)
    assert migrate_run(directory)[0] == ""
    assert (read_user_view(directory), list_old_files(directory)) == (expected_view, [])
    with h5py.File(path) as file:
        assert list(file["/entry/metadata/pulse_id"]) == [4, 5, 6, 7]


@pytest.mark.parametrize("content", [b"", b"damaged"])
def test_unreadable_file_is_kept(tmp_path, content):
    (path := unpack_export(tmp_path, "0.3.3") / WEDGE_NAME).write_bytes(content)
    text, _, frames = migrate_run(path.parent)
    assert "cannot be read" in text and list(frames) == [0, 1, 2, 3, 8, 9]
    assert read_kept_files(path.parent) == {WEDGE_NAME: content}


@pytest.mark.parametrize("field", ["checksum", "number", "size", "offset"])
def test_corrupt_row_costs_only_its_frame(tmp_path, field):
    """The frames are not images, so only the order of the rows shows a wrong number."""
    remove_origin(path := unpack_fixture("copied_archives/0.3.3", tmp_path) / "run_data_000000.h5")
    change_row(path, field)
    text, _, frames = migrate_run(tmp_path)
    assert frames == {number: bytes([number]) * 1_000_000 for number in ALL_FRAMES if number != 1}
    assert "no file has the frames 1," in text and list(read_kept_files(tmp_path)) == [path.name]


def test_replaced_file_gives_the_frames_that_its_successor_lacks(tmp_path):
    path = unpack_export(tmp_path, "0.3.3") / WEDGE_NAME
    shutil.copy(path, f"{path}.damaged-0123abcd")
    with h5py.File(path) as file:
        offsets = [file["/entry/data/data"].id.get_chunk_info(index).byte_offset + 30 for index in (1, 2)]
    flip_bit(path, offsets[0])
    flip_bit(path.with_name(f"{path.name}.damaged-0123abcd"), offsets[1])
    text, _, frames = migrate_run(path.parent)
    assert (text, list(frames), list_old_files(path.parent)) == ("", ALL_FRAMES, [])


@pytest.mark.parametrize(
    ("version", "foreign_version", "name"),
    [
        ("0.3.3", "0.3.2", WEDGE_NAME),
        ("0.3.3", "0.2.0", WEDGE_NAME),
        ("0.2.0", "0.1.0", f"{WEDGE_NAME}.damaged-0123abcd"),
        ("0.2.0", "0.2.0", "released_data_000003.h5"),
    ],
    ids=["other origin", "other checksum", "other bytes", "other wedge"],
)
def test_file_of_another_run_is_kept_and_not_taken(tmp_path, version, foreign_version, name):
    directory, foreign_path = unpack_export(tmp_path, version), unpack_export(tmp_path / "other", foreign_version)
    shutil.copy(foreign_path / WEDGE_NAME, directory / name)
    text, _, frames = migrate_run(directory)
    assert list(frames) == ([0, 1, 2, 3, 8, 9] if name == WEDGE_NAME else ALL_FRAMES)
    assert name in text and read_kept_files(directory) == {name: (foreign_path / WEDGE_NAME).read_bytes()}


def test_file_without_an_origin_that_matches_the_master_file_is_verified(tmp_path):
    remove_origin((directory := unpack_export(tmp_path, "0.3.3")) / WEDGE_NAME)
    assert migrate_directory(directory) == {}


def test_file_of_0_2_beside_a_master_file_without_checksums_is_reported_as_unverified(tmp_path):
    shutil.copy(unpack_export(tmp_path, "0.2.0") / WEDGE_NAME, directory := unpack_export(tmp_path, "0.3.1"))
    [text] = migrate_directory(directory)["unverified"]
    assert "1 wedge file from before 0.3.0" in text and "nothing shows which run" in text


def test_file_of_0_2_with_a_corrupt_row_and_another_checksum_is_reported(tmp_path):
    shutil.copy(unpack_export(tmp_path, "0.2.0") / WEDGE_NAME, directory := unpack_export(tmp_path, "0.3.3"))
    change_row(directory / WEDGE_NAME, "checksum")
    assert "gave the frames 4-7, but does not match the checksum" in migrate_run(directory)[0]


def test_description_without_a_checksum_is_reported_as_unverified(tmp_path):
    [text] = migrate_directory(unpack_export(tmp_path, "0.3.0"))["unverified"]
    assert "released_run.json have no checksum" in text


@pytest.mark.parametrize(
    ("version", "changes"),
    [
        ("0.3.3", {"run_id": 1}),
        ("0.3.0", {"metadata": {"a": 1}}),
        ("0.3.0", {"wedge_size": 5}),
        ("0.3.0", {"registry_id": "other"}),
        ("0.2.0", {"wedge_size": 5}),
    ],
)
def test_damaged_description_is_kept_and_costs_no_frame(tmp_path, version, changes):
    expected_view = read_user_view(directory := unpack_export(tmp_path, version))
    (path := directory / "released_run.json").write_text(json.dumps(json.loads(path.read_text()) | changes))
    old_bytes = path.read_bytes()
    text, manifest, _ = migrate_run(directory)
    assert "the settings and the metadata of the run may be wrong" in text
    assert (read_user_view(directory), manifest.descriptor.wedge_size) == (expected_view, 4)
    assert read_kept_files(directory) == {path.name: old_bytes}


def test_absent_description_can_be_put_back_later(tmp_path):
    path = unpack_export(tmp_path, "0.3.3") / "released_run.json"
    old_bytes = path.read_bytes()
    path.unlink()
    text, manifest, frames = migrate_run(path.parent)
    assert ("released_run.json is absent" in text, manifest.descriptor.processor, list(frames)) == (
        True,
        None,
        ALL_FRAMES,
    )
    path.write_bytes(old_bytes)
    text, manifest, frames = migrate_run(path.parent)
    assert (text, manifest.descriptor.processor, list(frames)) == ("", "none", ALL_FRAMES)
    assert (manifest.is_finished, len(manifest.excluded_frames)) == (True, 1)


@pytest.mark.parametrize("is_absent", [False, True])
def test_damaged_master_file_makes_the_count_uncertain(tmp_path, is_absent):
    path = unpack_fixture("archives/0.3.3", tmp_path) / "archive/images/images_master.h5"
    path.unlink() if is_absent else flip_bit(path, path.stat().st_size - FOOTER.size - 100)
    text, manifest, _ = migrate_run(path.parent)
    assert "the frame count is uncertain" in text and (manifest.frame_count, manifest.is_frame_count_uncertain) == (
        12,
        True,
    )
    assert [gap.reason for gap in manifest.excluded_frames] == [
        "not delivered"
    ]  # The index of the results has them too.


def test_uncertain_count_stays_uncertain(tmp_path):
    with h5py.File(path := unpack_export(tmp_path, "0.3.3") / "released_master.h5", "r+") as file:
        file["/entry/frames"].attrs["is_frame_count_uncertain"] = 1
    append_checksum(path)
    text, manifest, _ = migrate_run(path.parent)
    assert (text, manifest.is_finished, manifest.is_frame_count_uncertain) == ("", True, True)


@pytest.mark.parametrize("version", ["0.2.0", "0.3.3"])
def test_master_file_is_kept_if_the_start_message_is_damaged(tmp_path, version):
    path = unpack_export(tmp_path, version) / "released_attachments/start.cbor"
    flip_bit(path, path.read_bytes().index(b"incident_wavelength") + len("incident_wavelength") + 2)
    text, _, frames = migrate_run(path.parents[1])
    assert "beam/incident_wavelength" in text and list(frames) == ALL_FRAMES
    assert list(read_kept_files(path.parents[1])) == ["released_master.h5"]


def test_one_wedge_file_is_kept_if_only_wedge_files_have_the_geometry(tmp_path):
    directory = unpack_export(tmp_path, "0.3.3")
    for name in ("released_attachments/start.cbor", "released_master.h5"):
        (directory / name).unlink()
    text, _, frames = migrate_run(directory)
    assert "attachment start.cbor is absent" in text and list(frames) == ALL_FRAMES
    assert list(read_kept_files(directory)) == ["released_data_000000.h5"]


def test_dangling_symbolic_links_are_kept(tmp_path):
    shutil.rmtree((archive := unpack_fixture("linked_archives/0.2.0", tmp_path) / "archive") / "deleted")
    texts = migrate_directory(archive)["damaged"]
    assert sum("is a link to an absent file" in text for text in texts) == 3


def write_results(path, index, **changes):
    index = {key: value for key, value in index.items() if key != CHECKSUM_KEY} | changes
    path.with_name(f"{path.name}.index.json").write_text(json.dumps(index))


@pytest.mark.parametrize("is_accepted", [True, False], ids=["lost", "given up by a restore"])
def test_superseded_results_return_only_if_they_are_accepted(tmp_path, is_accepted):
    path = unpack_fixture("archives/0.3.3", tmp_path) / "archive/images/images_results.bin"
    index = json.loads(path.with_name(f"{path.name}.index.json").read_text())
    shutil.copy(path, superseded_path := path.with_name(f"{path.name}.superseded-0123abcd"))
    write_results(superseded_path, index)
    path.write_bytes(b"result 0")
    write_results(path, index, results=index["results"][:1], size=8, lost_wedges=[[1, 1]] if is_accepted else [])
    text, _, _ = migrate_run(path.parent)
    assert path.read_bytes() == (b"result 0result 1" if is_accepted else b"result 0")
    assert read_kept_files(path.parent).get(superseded_path.name) == (None if is_accepted else b"result 0result 1")
    assert bool(text) != is_accepted


@pytest.mark.parametrize("suffix", ["", ".index.json"])
def test_damaged_results_are_kept(tmp_path, suffix):
    path = unpack_fixture("archives/0.3.3", tmp_path) / "archive/images/images_results.bin"
    flip_bit(path.with_name(path.name + suffix), 2)
    old_bytes = path.read_bytes()
    text, _, _ = migrate_run(path.parent)
    assert text and read_kept_files(path.parent)[path.name] == old_bytes
    assert path.read_bytes() == (b"" if suffix else b"result 1")


def test_old_backup_of_a_lost_file_cannot_overwrite_the_frames_that_are_written_again(tmp_path):
    (unpack_fixture("copied_archives/0.3.3", tmp_path) / "run_data_000000.h5").unlink()
    migrate_directory(tmp_path)
    directory, frames = RunDirectory.open(tmp_path, "run"), [(number, b"frame") for number in range(5)]
    directory.add_frames(0, frames.copy)
    (tmp_path / "run_data_000000.h5").unlink()  # As `rsync` does when it replaces the file.
    assert list(directory.iter_frames(0)) == frames
