"""What the mount tables show about the file system of the archive."""

import errno
import os
import shutil
from types import SimpleNamespace

import pytest

from wedgeline.archive.destination import (
    UNCONFIRMED_NAME,
    Destination,
    MarkerReplacedError,
    check_file_system,
    open_archive,
)
from wedgeline.audit.export_audit import create_host_path
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.protocol import control
from wedgeline.storage import mounts


def answer_request(request):
    return control.ArchiveSettings(request, 1) if request.marker_id else control.MarkerRequest(False)


CLIENT = SimpleNamespace(registry=SimpleNamespace(call_any=answer_request))


@pytest.fixture
def mount_point(tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "CONFIGURATION_DIRECTORY", tmp_path)
    monkeypatch.setattr(mounts, "MOUNTS_PATH", tmp_path / "mounts")
    (tmp_path / "fstab").write_text(f"server:/data {tmp_path}/gpfs nfs defaults\n")
    (tmp_path / "gpfs").mkdir()
    return tmp_path / "gpfs"


@pytest.mark.parametrize("stale_markers", [[], [MARKER_NAME]])
def test_first_start_refuses_a_mount_point_that_is_not_mounted(mount_point, stale_markers):
    for name in stale_markers:
        (mount_point / name).write_text("stale")
    with pytest.raises(StorageError, match="is not mounted"):
        open_archive(CLIENT, mount_point, False, True)
    assert [path.name for path in mount_point.iterdir()] == stale_markers


def test_later_mount_is_a_conflict_that_names_the_hidden_files(mount_point):
    mounts.MOUNTS_PATH.write_text((mount_point.parent / "fstab").read_text())
    conflict = Destination(mount_point, "id", create_host_path(mount_point.parents[-1])).find_marker_conflict()
    assert f"the files {mount_point}/* were written to the file system / of " in conflict
    assert f"mounting {mount_point} hides them" in conflict


def test_host_that_lacks_the_mount_of_the_marker_is_no_conflict(mount_point):
    destination = Destination(mount_point, "id", create_host_path(mount_point))
    assert destination.find_marker_conflict() == ""
    mounts.MOUNTS_PATH.write_text((mount_point.parent / "fstab").read_text())
    assert f"lacks the file {MARKER_NAME}" in destination.find_marker_conflict()


@pytest.mark.parametrize("has_local_links", [False, True])
def test_start_tests_the_hard_links_of_the_file_system(tmp_path, monkeypatch, caplog, has_local_links):
    def create_link(source, target, create_real_link=os.link):
        if not has_local_links or source.parent != target.parent:
            raise PermissionError(errno.EPERM, os.strerror(errno.EPERM))
        create_real_link(source, target)

    monkeypatch.setattr(os, "link", create_link)
    if has_local_links:
        check_file_system(tmp_path)
        assert "no hard links between directories" in caplog.text
    else:
        with pytest.raises(StorageError, match="has no hard links"):
            check_file_system(tmp_path)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("mount_table", "file_names", "is_unconfirmed"),
    [
        ("", [], True),
        ("", ["NOT_MOUNTED"], True),
        ("", ["raw/", "processed/", "processed/logs/"], True),
        ("", ["beamtime/", "beamtime/notes.txt"], True),
        ("tmpfs {0}/local tmpfs", [], True),  # An automounter creates its mount points only when it mounts.
        ("/dev/sdb {0}/local/beamtime xfs", ["beamtime/"], False),
        ("server:/data {0} nfs4", [], False),
    ],
)
def test_new_archive_in_a_local_directory_is_unconfirmed(mount_point, mount_table, file_names, is_unconfirmed):
    mounts.MOUNTS_PATH.write_text(mount_table.format(mount_point.parent))
    (parent := mount_point.with_name("local")).mkdir()
    for name in file_names:
        (parent / name).mkdir() if name.endswith("/") else (parent / name).touch()
    destination = Destination(
        parent / "beamtime", open_archive(CLIENT, parent / "beamtime", False, True).options.marker_id
    )
    expected_mount = parent if mount_table.startswith("tmpfs") else "/"
    expected_text = f"the archive began in a directory of the local file system {expected_mount} of "
    assert destination.describe_unconfirmed_mount().startswith(expected_text) == is_unconfirmed
    unmounted_path = destination.path.rename(parent / "unmounted")
    destination.path.mkdir()
    assert destination.describe_unconfirmed_mount() is None
    unmounted_path.rename(destination.path)
    (destination.path / UNCONFIRMED_NAME).unlink(missing_ok=True)
    assert destination.describe_unconfirmed_mount() == ""


def test_job_notices_that_the_path_leads_to_a_copy(tmp_path):
    options = open_archive(CLIENT, path := tmp_path / "archive", False, True).options
    destination = Destination(path, options.marker_id, marker_inode=options.marker_inode)
    assert destination.validate_marker() == options.marker_id
    shutil.copytree(path.rename(tmp_path / "original"), path)
    with pytest.raises(MarkerReplacedError):
        destination.validate_marker()
