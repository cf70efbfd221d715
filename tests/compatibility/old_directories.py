"""Unpacks and migrates the fixtures, and reads a directory as users do: through h5py and the joined results."""

import contextlib
import json
import os
import tarfile
from pathlib import Path

import h5py

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.formats.export_layout import list_run_names
from wedgeline.formats.file_version import is_earlier_format
from wedgeline.migration.directories import migrate_path

FIXTURE_ROOT = Path(__file__).parent
OLD_NAME_PARTS = (".copies", ".rewritten", ".damaged-", ".superseded-", ".lost", ".replaced", ".lock", ".partial")


def unpack_fixture(name, directory):
    """Return `directory`, which gets the fixture `name` without the data of receivers."""
    with tarfile.open(FIXTURE_ROOT / f"{name}.tar.xz") as file:
        members = [member for member in file if not member.name.startswith("receiver-")]
        file.extractall(directory, members, filter="fully_trusted")
    return directory


def migrate_directory(path):
    """Return the texts of the findings, by kind."""
    findings = {}
    for finding in migrate_path(path, 1).findings:
        findings.setdefault(finding.kind, []).append(finding.text)
    return findings


def read_user_view(root):
    """Return the images, the geometry, the frame lists and the results of every file below `root`, by path."""
    view = {}
    for path in sorted(root.rglob("*.h5")):
        if path.parent.parent.name != "data":
            with h5py.File(path, locking=False) as file:
                view[str(path.relative_to(root))] = _read_values(file, path.name.endswith("_master.h5"))
    for path in root.rglob("*.bin"):
        entries = json.loads(Path(f"{path}.index.json").read_text())["results"]
        fields = [[entry[key] for key in ("wedge_index", "offset", "token", "counters")] for entry in entries]
        view[str(path.relative_to(root))] = path.read_bytes(), fields
    for path in root.rglob("*_attachments/*"):
        view[str(path.relative_to(root))] = path.read_bytes()
    return view


def _read_values(file, is_master):
    names = ["data/data", "channels/channel_1", "instrument/detector/distance"]
    if is_master:
        names += [f"frames/{name}" for name in ("frame_count", "is_finished", "gaps")]
    return {name: file["entry"][name][()].tolist() for name in names if name in file["entry"]}


def read_records(root):
    """Return the manifest, the frames, the stubs and the results of each run below `root`, from its record files."""
    records = {}
    for path in {path.parent for path in root.rglob("*_manifests")}:
        for name in list_run_names(path):
            directory = RunDirectory.open(path, name)
            indexes = directory.layout.list_wedge_indexes()
            records[str(path.relative_to(root)), name] = (
                directory.read_manifest(),
                dict(frame for index in indexes for frame in directory.iter_frames(index)),
                [stub for index in indexes for stub in directory.read_wedge(index).stubs],
                [(entry.wedge_index, payload) for entry, payload in directory.open_results().iter_results()],
            )
    return records


def list_old_files(root):
    return [
        path
        for directory, directory_names, file_names in os.walk(root)
        for path in (Path(directory, name) for name in directory_names + file_names)
        if path.is_symlink() or is_earlier_format(path) or any(part in path.name for part in OLD_NAME_PARTS)
    ]


def count_record_files(root):
    """Return the number of distinct files with frames."""
    return len({path.stat().st_ino for path in root.rglob("data/*/[!.]*.h5")})


def get_file_states(root):
    """An archiver may be at work, so a file can vanish after it is listed."""
    states = {}
    for path in (Path(directory, name) for directory, _, names in os.walk(root) for name in names):
        with contextlib.suppress(FileNotFoundError):
            states[path] = (status := path.stat()).st_ino, status.st_mtime_ns
    return states
