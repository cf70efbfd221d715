"""A migration that is killed at any step, or that meets a full disk, loses nothing and can be repeated."""

import errno
import os
import shutil
import subprocess

import pytest

from tests.compatibility.old_directories import (
    count_record_files,
    list_old_files,
    migrate_directory,
    read_records,
    read_user_view,
    unpack_fixture,
)
from wedgeline.formats.frame_map import FrameMap, read_frame_map
from wedgeline.storage import fenced_file

CHANGING_FUNCTIONS = ("link", "mkdir", "rename", "replace", "rmdir", "unlink")
PART_COUNT = 3  # Each test resumes every third state.


def keep_first_wedge(archive):
    """Reduce a fixture to two runs that share one wedge file. The other frames are then reported as lost."""
    for path in archive.iterdir():
        if path.is_dir() and path.name not in ("original", "corrected"):
            shutil.rmtree(path)
    for path in archive.glob("*/*_data_00000[12].h5"):
        path.unlink()
    return archive


def create_hard_links(directory):
    archive = keep_first_wedge(unpack_fixture("shared_archives/0.3.3", directory) / "archive")
    for suffix in ("", ".index.json"):  # A backup has overwritten the results, and only their copy is left.
        path = archive / f"original/original_results.bin{suffix}"
        path.rename(path.with_name(f"original_results.bin.superseded-copy-1{suffix}"))
    return archive


def create_symbolic_links(directory):
    return keep_first_wedge(unpack_fixture("linked_archives/0.2.0", directory) / "archive")


def create_copies_and_damage(directory):
    unpack_fixture("copied_archives/0.3.3", directory)
    os.truncate(directory / "run_data_000000.h5", 100_000)
    (directory / "run_run.json").write_bytes((directory / "run_run.json").read_bytes().replace(b'"run"', b'"ruo"', 1))
    return directory


def list_states(root, monkeypatch):
    """Migrate `root`, and return a copy of it from before each call that finds other names than the one before."""
    snapshots, seen_listings = [], set()

    def wrap_function(function):
        def take_snapshot(*arguments, **keywords):
            paths = (path for path in root.rglob("*") if ".partial" not in str(path))
            if (listing := frozenset((path, path.lstat().st_ino) for path in paths)) not in seen_listings:
                seen_listings.add(listing)
                snapshots.append(root.with_name(f"state-{len(snapshots)}"))
                subprocess.run(["cp", "-a", root, snapshots[-1]], check=True)
            return function(*arguments, **keywords)

        return take_snapshot

    with monkeypatch.context() as patches:
        for name in CHANGING_FUNCTIONS:
            patches.setattr(os, name, wrap_function(getattr(os, name)))
        migrate_directory(root)
    return snapshots


def describe_outcome(root):
    kept_names = {path.name.partition(".unconverted-")[0] for path in root.rglob("*.unconverted-*")}
    old_names = [path.name for path in list_old_files(root) if ".unconverted-" not in path.name]
    old_names = [name for name in old_names if not name.endswith(".partial")]
    return read_records(root), read_user_view(root), count_record_files(root), kept_names, old_names


@pytest.mark.parametrize("part", range(PART_COUNT))
@pytest.mark.parametrize("create_directory", [create_hard_links, create_symbolic_links, create_copies_and_damage])
def test_migration_that_is_killed_at_any_step_has_the_same_outcome(tmp_path, monkeypatch, create_directory, part):
    monkeypatch.setattr(fenced_file, "IDLE_WRITER_TIMEOUT", 0)  # The writer of a copied staging directory is gone.
    root = create_directory(tmp_path / "directory")
    snapshots = list_states(root, monkeypatch)
    expected_outcome = describe_outcome(root)
    assert len(snapshots) > 20
    for snapshot in snapshots[part::PART_COUNT]:
        assert "failed" not in migrate_directory(snapshot), snapshot
        assert describe_outcome(snapshot) == expected_outcome, snapshot
    for snapshot in snapshots:
        shutil.rmtree(snapshot)


def test_full_disk_fails_the_run_and_keeps_its_old_files(tmp_path, monkeypatch):
    def raise_error(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    expected_view = read_user_view(unpack_fixture("exports/0.3.3", tmp_path))
    with monkeypatch.context() as patches:
        patches.setattr(os, "link", raise_error)
        [text] = migrate_directory(tmp_path)["failed"]
    assert "No space left" in text and read_user_view(tmp_path) == expected_view
    assert not (tmp_path / "released_manifests").exists()
    assert (migrate_directory(tmp_path), read_user_view(tmp_path)) == ({}, expected_view)


def has_frames(path):
    """A wedge file of 0.3.3 with frames is larger than 200 kB. A present one lists them in its frame map."""
    frame_map = read_frame_map(path, FrameMap[list]) if path.is_file() else None
    return path.stat().st_size > 200_000 or bool(frame_map and frame_map.frames)


def test_migration_needs_space_for_one_wedge_file(tmp_path, monkeypatch):
    archive, file_counts, link = unpack_fixture("shared_archives/0.3.3", tmp_path) / "archive", [], os.link

    def count_files(*arguments, **keywords):
        file_counts.append(len({path.stat().st_ino for path in archive.rglob("*") if has_frames(path)}))
        link(*arguments, **keywords)

    monkeypatch.setattr(os, "link", count_files)
    migrate_directory(archive)
    assert (max(file_counts), file_counts[-1]) == (9, 8)
