"""One run directory, without a registry."""

import errno
import itertools
import os
import shutil
import stat

import h5py
import pytest

from tests.support.run_directories import (
    MASK_VALUE,
    SERIES,
    add_frames,
    create_descriptor,
    create_directory,
    create_result,
    read_frame_numbers,
)
from wedgeline.archive import wedge_store
from wedgeline.archive.run_directory import RunDirectory, choose_run_directory
from wedgeline.archive.write_once import publish_once
from wedgeline.errors import PreconditionError, StorageError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.result_file import read_index
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.protocol.status import Gap


@pytest.fixture
def directory(tmp_path):
    return create_directory(tmp_path / "run")


def read_values(path):
    with h5py.File(path) as file:
        return file["/entry/data/data"][:, 0, 0].tolist()


def corrupt_image(path, image_index):
    with h5py.File(path) as file:
        chunk = file["/entry/data/data"].id.get_chunk_info_by_coord((image_index, 0, 0))
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.seek(chunk.byte_offset + chunk.size // 2)
        value = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([value ^ 1]))


def test_only_a_whole_first_file_has_the_primary_name(directory):
    add_frames(directory, [0, 1, 2])
    add_frames(directory, [3, 5])
    add_frames(directory, [6], frame_count=7)
    assert [len(directory.layout.list_data_paths(index)) for index in range(3)] == [0, 1, 0]
    link_path = directory.layout.get_wedge_path(1)
    assert (link_path.lstat().st_nlink, link_path.is_symlink()) == (1, False)
    assert read_values(link_path) == [3, MASK_VALUE, 5]
    assert [number for number, _ in iter_intact_frames(link_path)] == [3, 5]


def test_record_files_are_read_only(directory):
    add_frames(directory, [0, 1, 2])
    add_frames(directory, [3])
    directory.add_results([create_result(0)])
    layout = directory.layout
    paths = [layout.get_wedge_path(0), *layout.list_data_paths(1), *layout.list_batch_paths()]
    paths += [*layout.list_manifest_paths(), *layout.attachment_directory.iterdir()]
    assert len(paths) == 5 and not any(stat.S_IMODE(path.stat().st_mode) & 0o222 for path in paths)


def test_filled_gap_gets_a_new_name_and_the_superseded_file_is_removed(directory):
    add_frames(directory, [0, 2])
    old_paths = directory.layout.list_data_paths(0)
    add_frames(directory, [1])
    (path,) = directory.layout.list_data_paths(0)
    assert path not in old_paths
    assert read_values(directory.layout.get_wedge_path(0)) == [0, 1, 2]


def test_file_with_an_unreadable_frame_stays_until_a_successor_has_that_frame(directory):
    add_frames(directory, [0, 1])
    corrupt_image(damaged_path := directory.layout.list_data_paths(0)[0], 1)
    assert list(add_frames(directory, [2]).frames) == [0, 2]
    assert damaged_path.exists()
    add_frames(directory, [1])
    assert not damaged_path.exists() and read_frame_numbers(directory) == {0, 1, 2}


def test_damaged_primary_file_becomes_a_link(directory):
    add_frames(directory, [0, 1, 2])
    corrupt_image(directory.layout.get_wedge_path(0), 1)
    add_frames(directory, [1])
    assert len(directory.layout.list_data_paths(0)) == 1
    assert read_values(directory.layout.get_wedge_path(0)) == [0, 1, 2]


def test_file_that_a_backup_overwrites_after_its_verification_is_not_published(directory, monkeypatch):
    def truncate_and_publish(temporary_path, *arguments):
        os.truncate(temporary_path, 1000)  # The backup was taken while the file was being written.
        publish_once(temporary_path, *arguments)

    add_frames(directory, [0, 1])
    monkeypatch.setattr(wedge_store, "publish_once", truncate_and_publish)
    with pytest.raises(StorageError, match="overwritten after its verification"):
        add_frames(directory, [2])
    assert read_frame_numbers(directory) == {0, 1}


def test_copy_of_a_wedge_file_with_any_number_in_its_name_is_ignored(directory, tmp_path):
    add_frames(directory, [0, 1, 2])
    shutil.copy(directory.layout.get_wedge_path(0), directory.path / "run_data_9999999999.h5")
    again = create_directory(tmp_path / "again", name="again", run_id=2, original_name="run")
    again.link_wedge_files(directory.layout)
    assert list(again.regenerate_derived_files().frames) == [0, 1, 2]


@pytest.mark.parametrize("numbers", [[0, 1, 2], [0, 1]])
@pytest.mark.parametrize("name", ["again_master.h5", "again_data_000000.h5"])
def test_file_of_another_run_in_the_working_directory_gives_no_pixels(directory, tmp_path, monkeypatch, numbers, name):
    add_frames(directory, numbers)
    again = create_directory(tmp_path / "again", name="again", run_id=2, original_name="run")
    again.link_wedge_files(directory.layout)
    again.regenerate_derived_files()
    (link_path := tmp_path / name).symlink_to(again.path / name)
    assert read_values(link_path)[:2] == [0, 1]
    add_frames(other := create_directory(tmp_path / "other", run_id=7), [0, 1, 2])
    monkeypatch.chdir(other.path)
    with pytest.raises((OSError, KeyError)):
        read_values(link_path)
    assert read_values(again.path / name)[:2] == [0, 1]


def test_joined_file_with_a_result_that_no_batch_has_is_kept(directory):
    for wedge_index in range(2):
        directory.add_results([create_result(wedge_index)])
        directory.regenerate_derived_files()
    assert not list(directory.path.glob("*.superseded-*"))
    directory.layout.list_batch_paths()[0].unlink()
    for _ in range(2):
        directory.regenerate_derived_files()
    kept_path, _ = sorted(directory.path.glob("*.superseded-*"))
    assert (kept_path.read_bytes(), len(read_index(kept_path).results)) == (b"result 0\nresult 1\n", 2)


def test_link_file_is_no_evidence(directory):
    add_frames(directory, [0, 1])
    directory.layout.list_data_paths(0)[0].unlink()
    assert directory.read_wedge(0).files == []


def test_earlier_manifest_in_a_backup_does_not_count(directory, tmp_path):
    directory.write_manifest(Manifest(descriptor=directory.descriptor, frame_count=3, gaps=[Gap(1, 1, "not sent")]))
    shutil.copytree(directory.path, tmp_path / "backup")
    directory.write_manifest(Manifest(descriptor=directory.descriptor, frame_count=6, is_finished=True))
    assert len(directory.layout.list_manifest_paths()) == 1
    shutil.copytree(tmp_path / "backup/run_manifests", directory.layout.manifest_directory, dirs_exist_ok=True)
    manifest = RunDirectory.open(directory.path, "run").read_manifest()
    assert (manifest.frame_count, manifest.gaps) == (6, [])


def test_derived_files_are_regenerated_from_the_record_files_alone(directory):
    add_frames(directory, [0, 1, 2])
    add_frames(directory, [4])
    directory.add_results([create_result(1)])
    directory.add_results([create_result(0)])
    directory.write_manifest(Manifest(descriptor=directory.descriptor, frame_count=9, accepted_wedges=[(0, 2)]))
    layout = directory.layout
    layout.get_wedge_path(1).unlink()
    layout.description_path.unlink()
    RunDirectory.open(directory.path, "run").regenerate_derived_files()
    assert read_values(layout.master_path) == [0, 1, 2, MASK_VALUE, 4, *[MASK_VALUE] * 4]
    assert layout.results_path.read_bytes() == b"result 0\nresult 1\n"
    assert read_index(layout.results_path).lost_wedges == [(2, 2)]
    assert layout.read_identity().run_id == 1


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_reprocessed_run_has_the_frames_with_its_own_geometry(directory, tmp_path, monkeypatch, has_hard_links):
    def link_within_directory(source, target, create_link=os.link):
        if source.parent != target.parent:
            raise PermissionError(errno.EPERM, os.strerror(errno.EPERM))
        create_link(source, target)

    if not has_hard_links:
        monkeypatch.setattr(os, "link", link_within_directory)
    add_frames(directory, [0, 1, 2])
    add_frames(directory, [3, 4])
    start_message = SERIES.encode_start(incident_wavelength=2.5)
    again = create_directory(tmp_path / "again", start_message, name="again", run_id=2, original_name="run")
    again.link_wedge_files(directory.layout)
    again.regenerate_derived_files()
    assert again.layout.get_wedge_path(0).samefile(directory.layout.get_wedge_path(0)) == has_hard_links
    shutil.rmtree(directory.path)
    assert read_values(again.path / "again_data_000001.h5") == [3, 4, MASK_VALUE]
    for name, is_corrected in (("again_data_000001.h5", True), ("run_data_000001.h5", False)):
        with h5py.File(again.path / name) as file:
            assert (file["/entry/instrument/beam/incident_wavelength"][()] == 2.5) == is_corrected


def test_directory_of_another_run_is_never_written_to(directory, tmp_path):
    descriptor = create_descriptor(run_id=7)
    with pytest.raises(PreconditionError, match="not an export of this run"):
        RunDirectory(directory.path, descriptor).claim()
    assert choose_run_directory(tmp_path, descriptor).path.name == "run@7-86407"
    assert choose_run_directory(tmp_path, directory.descriptor).path == directory.path


@pytest.mark.parametrize("lookup_count", [1, 2])
def test_directory_that_another_slot_creates_during_the_choice_is_the_runs_own(tmp_path, monkeypatch, lookup_count):
    def create_directory_after_lookup(function):
        def look_up_path(path, *arguments, **options):
            try:
                return function(path, *arguments, **options)
            finally:
                if path == tmp_path / "run" and next(lookup_counter) == lookup_count:
                    os.mkdir(path)

        return look_up_path

    lookup_counter = itertools.count(1)
    for name in ("stat", "lstat"):
        monkeypatch.setattr(os, name, create_directory_after_lookup(getattr(os, name)))
    assert choose_run_directory(tmp_path, create_descriptor()).path.name == "run"


def test_name_of_a_removed_directory_stays_with_its_run(tmp_path):
    (tmp_path / MARKER_NAME).write_text("marker")
    shutil.rmtree((directory := create_directory(tmp_path / "run")).path)
    assert choose_run_directory(tmp_path, create_descriptor(run_id=7)).path.name == "run@7-86407"
    assert choose_run_directory(tmp_path, directory.descriptor).path == directory.path


def test_wedge_file_of_another_run_is_refused(directory, tmp_path):
    add_frames(other := create_directory(tmp_path / "other", run_id=7), [0, 1, 2])
    shutil.copy(other.layout.get_wedge_path(0), directory.path)
    with pytest.raises(StorageError, match="not those of run run; move it away"):
        add_frames(directory, [0])
    assert not directory.regenerate_derived_files().frames


def test_unmigrated_directory_is_refused(tmp_path):
    (tmp_path / "run_run.json").write_text('{"name": "run", "run_id": 1, "creation_time": 86401.0}')
    with pytest.raises(PreconditionError, match="wedgeline migrate"):
        RunDirectory.open(tmp_path, "run")
    with pytest.raises(PreconditionError, match="wedgeline migrate"):
        RunDirectory(tmp_path, create_descriptor()).claim()
