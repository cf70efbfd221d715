"""Keeps write-once versions of the files that `export results` has written into a run's directory.

Each export replaces such a file under one name, so a backup of the directory can have an earlier state of it, and after
the run's deletion that would erase results. A *version* is a read-only copy of the file and its index in
`FILE.versions/`, under a name that is never reused.

Rules:
- One file *covers* another if it has the same run, format and group, and every result of the other.
- A version is removed, and the file is replaced, only for an intact version that covers it.
- A file that does not match its index is never copied or replaced, because its user may have edited it.
"""

import contextlib
import operator
import shutil
from pathlib import Path

from wedgeline.archive.write_once import (
    create_subdirectory,
    create_unique_name,
    publish_once,
    remove_unpublished_files,
    write_staged_file,
)
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import is_run_directory
from wedgeline.formats.json_checksum import encode_with_checksum
from wedgeline.formats.result_file import (
    SUPERSEDED_INFIX,
    ResultFile,
    ResultIndex,
    format_checksum,
    get_index_path,
    get_version_directory,
    list_result_files,
    read_index,
)
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, name_path_in_errors, update_file

VERSION_SUFFIX = ".version"  # With the suffix of the file, a recursive search for `*.stream` would find both.


def has_indexed_bytes(path: Path, index: ResultIndex) -> bool:
    """Return whether the disk has exactly the bytes that `index` describes at `path`."""
    evict_file(path)
    with path.open("rb") as file:
        has_results = all(format_checksum(file.read(part.size)) == part.checksum for part in index.results)
        return has_results and not file.read(1)


def _read_verified_index(path: Path) -> ResultIndex | None:
    """Return None unless `path` is an intact output of `export results`."""
    with contextlib.suppress(FileNotFoundError):
        if (index := read_index(path)) and index.generation is None:
            has_intact_index = ResultFile(path, index.creation_time).has_intact_index()
            return index if has_intact_index and has_indexed_bytes(path, index) else None
    return None


def _covers_file(index: ResultIndex, other: ResultIndex) -> bool:
    keys, other_keys = ({(part.wedge_index, part.token) for part in each.results} for each in (index, other))
    get_identity = operator.attrgetter("creation_time", "format", "group", "group_by")
    return get_identity(index) == get_identity(other) and keys >= other_keys


def _find_covering_version(path: Path, index: ResultIndex) -> tuple[Path, ResultIndex] | None:
    """Return the newest intact version of the file `path` that covers `index`."""
    for version_path in list_result_files(get_version_directory(path)):
        if (version_index := _read_verified_index(version_path)) and _covers_file(version_index, index):
            return version_path, version_index
    return None


def _stage_copy(source_path: Path, index: ResultIndex, path: Path, staging: Staging) -> Path:
    """Copy `source_path` to the temporary file of `path`, read it back from the disk, and return it."""
    temporary_path = shutil.copyfile(source_path, staging.get_temporary_path(path))
    if not has_indexed_bytes(temporary_path, index):
        raise StorageError(f"{path} differs from what was written to it; check the file system")
    return temporary_path


def restore_result_file(path: Path) -> None:
    """Replace the file `path` with its newest version that covers it, if a backup has brought back an earlier state."""

    def find_later_version() -> tuple[Path, ResultIndex] | None:
        if get_version_directory(path).is_dir() and (index := _read_verified_index(path)):
            version = _find_covering_version(path, index)
            return version if version and version[1] != index else None
        return None

    def replace_files(staging: Staging) -> None:
        if version := find_later_version():
            _stage_copy(*version, path, staging)
            write_staged_file(get_index_path(path), encode_with_checksum(version[1]), staging)
            staging.remove_file(get_index_path(path))  # The index never describes another file's bytes.
            staging.publish_file(path)
            staging.publish_file(get_index_path(path))

    with name_path_in_errors("read", path):
        is_outdated = find_later_version() is not None
    if is_outdated:
        update_file(path, replace_files)


def save_result_version(path: Path) -> None:
    """Publish a version of the file `path`, unless it has a current one or is not in a run's directory."""
    directory = get_version_directory(path)

    def read_unsaved_index() -> ResultIndex | None:
        if is_run_directory(path.parent) and (index := _read_verified_index(path)) and index.results:
            version = _find_covering_version(path, index)
            return None if version and version[1] == index else index
        return None

    def publish_version(staging: Staging) -> None:
        if (index := read_unsaved_index()) is None:
            return
        create_subdirectory(path.parent, directory)
        old_paths, version_path = list_result_files(directory), directory / create_unique_name(VERSION_SUFFIX)
        temporary_path, index_path = _stage_copy(path, index, version_path, staging), get_index_path(version_path)
        publish_once(temporary_path, version_path)
        publish_once(write_staged_file(index_path, encode_with_checksum(index), staging), index_path)
        for old_path in old_paths:
            if (old_index := _read_verified_index(old_path)) and _covers_file(index, old_index):
                staging.remove_file(old_path)
                staging.remove_file(get_index_path(old_path))
        remove_unpublished_files(directory)

    with name_path_in_errors("read", path):
        is_unsaved = read_unsaved_index() is not None
    if is_unsaved:
        update_file(path, publish_version)


def list_output_files(directory: Path) -> list[Path]:
    """Return the result files in `directory`, except hidden files, superseded files and symbolic links."""
    return [
        path
        for path in list_result_files(directory)
        if not (path.name.startswith(".") or SUPERSEDED_INFIX in path.name or path.is_symlink())
    ]


def update_result_versions(directory: Path) -> None:
    """Restore, and then save, each output of `export results` in `directory`."""
    for path in list_output_files(directory):
        restore_result_file(path)
        save_result_version(path)
