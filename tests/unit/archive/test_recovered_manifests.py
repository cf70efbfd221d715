"""A manifest that `export cluster` has written, beside those of archivers and of backups."""

import shutil

import pytest
from msgspec.structs import replace

import wedgeline
from tests.support.run_directories import add_frames, create_directory
from wedgeline.errors import StaleTokenError
from wedgeline.formats.added_metadata_files import read_added_metadata
from wedgeline.formats.manifest import Manifest
from wedgeline.protocol.added_metadata import MetadataChunk, encode_chunk
from wedgeline.protocol.status import Gap

TOKEN = 1 << 32


@pytest.fixture
def directory(tmp_path):
    add_frames(directory := create_directory(tmp_path / "run"), [0, 1, 2])
    return directory


def write_recovered_manifest(directory, **fields):
    return directory.update_manifest(lambda old: replace(old, is_finished=True, confirmed_frames=[], **fields))


@pytest.mark.parametrize("newer_source", ["export", "backup"])
def test_backup_and_export_erase_no_fact_of_each_other(directory, tmp_path, newer_source):
    older = {"frame_count": 2, "labels": {"sample": "old"}, "label_version": 1, "excluded_frames": [Gap(0, 0, "ice")]}
    newer = {"frame_count": 3, "labels": {"sample": "new"}, "label_version": 2, "excluded_frames": [Gap(2, 2, "jet")]}
    backup = create_directory(tmp_path / "backup")
    if newer_source == "export":
        backup.write_manifest(Manifest(descriptor=directory.descriptor, **older), TOKEN)
        write_recovered_manifest(directory, **newer)
    else:
        backup.write_manifest(Manifest(descriptor=directory.descriptor, is_finished=True, **newer), TOKEN)
        write_recovered_manifest(directory, is_frame_count_uncertain=True, **older)
    shutil.copytree(backup.layout.manifest_directory, directory.layout.manifest_directory, dirs_exist_ok=True)
    status = wedgeline.open_archive(directory.path).get_run("run").get_status()
    assert (status.frame_count, status.is_frame_count_uncertain, status.labels) == (3, False, {"sample": "new"})
    assert (status.excluded_frames, status.lost_frames) == ([Gap(0, 0, "ice"), Gap(2, 2, "jet")], [])
    assert directory.regenerate_derived_files().master.gaps == []


def test_only_a_writer_with_a_valid_lease_replaces_a_recovered_manifest(directory):
    def refuse_lease():
        raise StaleTokenError("the lease has ended")

    directory.write_manifest(Manifest(descriptor=directory.descriptor), TOKEN)
    recovered = write_recovered_manifest(directory, frame_count=3)
    archived = Manifest(descriptor=directory.descriptor, frame_count=1)
    with pytest.raises(StaleTokenError):
        directory.write_manifest(archived, TOKEN + 5, refuse_lease)
    assert directory.read_manifest() == recovered
    directory.write_manifest(archived, TOKEN, lambda: None)
    assert (directory.read_manifest().frame_count, len(directory.layout.list_manifest_paths())) == (1, 1)


def test_loss_of_added_metadata_ends_when_a_backup_restores_its_chunk(directory):
    manifest = write_recovered_manifest(
        directory, lost_chunks={1: [(0, 0)], 2: [(1, 2)]}, lost_metadata_frames=[(0, 2)]
    )
    directory.add_metadata_chunks({2: encode_chunk(MetadataChunk(1, {"on": [True, False]}))})
    assert list(read_added_metadata(directory.layout, manifest).lost_frames) == [0]
