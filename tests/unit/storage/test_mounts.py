"""The evidence that a directory is a mount point without its file system."""

import pytest

from wedgeline.storage import mounts


@pytest.fixture
def write_file(tmp_path, monkeypatch):
    def write_text(name, text):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text.replace("ROOT", str(tmp_path)))

    for constant, name in [("MOUNTS_PATH", "mounts"), ("CONFIGURATION_DIRECTORY", "etc"), ("RUNTIME_DIRECTORY", "run")]:
        monkeypatch.setattr(mounts, constant, tmp_path / name)
    return write_text


@pytest.mark.parametrize(
    "contents",
    [
        {"etc/systemd/system/data.mount": "[Mount]\nWhat=/dev/sdb\nWhere = ROOT/data \n"},
        {"etc/systemd/system/local-fs.target.wants/data.automount": "[Automount]\nWhere=ROOT/data\n"},
        {"run/systemd/system/data.mount": "[Mount]\nWhere=ROOT/data"},
        {"etc/auto.master": "+auto.master\nROOT/data /etc/auto.data\n"},
        {"etc/auto.master.d/site.autofs": "/- auto.direct\n", "etc/auto.direct": "ROOT/data server:/data\n"},
        {"etc/auto.master": "/- file:ROOT/map\n", "map": "ROOT/data server:/data\n"},
    ],
)
def test_configured_mount_is_missing_until_it_is_mounted(tmp_path, write_file, contents):
    for name, text in contents.items():
        write_file(name, text)
    path = tmp_path / "data/frames"
    assert mounts.describe_missing_mount(path) == (
        f"{path} is on {path.parent}, which is in {tmp_path / list(contents)[-1]} but is not mounted: mount it"
    )
    assert mounts.describe_missing_mount(tmp_path / "data-2") is None
    write_file("mounts", "/dev/sdb ROOT/data ext4 rw 0 0\n")
    assert mounts.describe_missing_mount(path) is None


def test_automount_is_missing_until_a_file_system_covers_it(tmp_path, write_file):
    write_file("mounts", trigger := "systemd-1 ROOT/data autofs rw 0 0\n")
    assert "is on the automount" in mounts.describe_missing_mount(tmp_path / "data")
    write_file("mounts", trigger + "/dev/sdb ROOT/data ext4 rw 0 0\n")
    assert mounts.describe_missing_mount(tmp_path / "data") is None


def test_masked_unit_and_comments_are_no_evidence(tmp_path, write_file):
    write_file("etc/systemd/system/local-fs.target.wants/data.mount", "Where=ROOT/data\n")
    (tmp_path / "etc/systemd/system/data.mount").symlink_to("/dev/null")
    write_file("etc/systemd/system/other.mount", "#Where=ROOT/data\n")
    write_file("etc/auto.master", "#ROOT/data /etc/auto.data\n")
    assert mounts.describe_missing_mount(tmp_path / "data") is None
