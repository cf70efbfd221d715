"""The names of a run's files in an export or in the archive, and the marker that identifies an archive.

A *record file* holds frames, results, added metadata, an attachment or a manifest, and is written once. A *derived
file* is computed from the record files, and is replaced freely. docs/archive.md lists both kinds.
"""

import contextlib
import functools
import os
import re
import shutil
from dataclasses import dataclass
from pathlib import Path

import msgspec

from wedgeline.errors import PreconditionError
from wedgeline.protocol.control import RunInfo
from wedgeline.protocol.records import START_ATTACHMENT

DATA_DIRECTORY_NAME = "data"
WEDGE_SUFFIX = ".h5"
BATCH_SUFFIX = ".batch"
CHUNK_FILE_SUFFIX = ".columns"
MANIFEST_SUFFIX = ".json"
MARKER_NAME = ".wedgeline-archive"
NAMES_DIRECTORY_NAME = ".wedgeline-names"
MAX_MARKER_LENGTH = 256
DRAFT_SUFFIX = ".draft"


def get_wedge_file_name(run_name: str, wedge_index: int) -> str:
    return f"{run_name}_data_{wedge_index:06d}.h5"


@functools.lru_cache(maxsize=16)
def _get_wedge_paths(directory: Path, run_name: str, wedge_index: int) -> tuple[Path, Path]:
    """Return the primary path and the data directory. A job asks for them 25 times, and `Path` is slow to build."""
    name = get_wedge_file_name(run_name, wedge_index)
    return directory / name, directory.joinpath(DATA_DIRECTORY_NAME, name.removesuffix(WEDGE_SUFFIX))


def get_export_file_names(run: RunInfo, is_in_archive: bool) -> tuple[str, int]:
    """Return the name and the wedge size of the wedge files in an export of `run`.

    The results of every run over a set of images name the wedge files of the original run.
    """
    if is_in_archive or START_ATTACHMENT in run.attachments:
        return run.file_run_name, run.file_wedge_size
    return run.name, run.wedge_size


def get_draft_path(wedge_path: Path, token: int | None = None) -> Path:
    """A draft has the `token` of its worker's lease in its name until it is complete."""
    return wedge_path.with_name(f"{wedge_path.name}{'' if token is None else f'.{token}'}{DRAFT_SUFFIX}")


def get_results_file_name(run_name: str) -> str:
    return f"{run_name}_results.bin"


def list_batch_paths(results_path: Path) -> list[Path]:
    """Return the batches from which the joined results `RUN_results.bin` are derived."""
    return _list_files(results_path.with_suffix(""), BATCH_SUFFIX)


def remove_run_directory(archive_directory: Path, name: str) -> None:
    """Remove what can be removed of a deleted run that has no backup, and let another run take its name."""
    shutil.rmtree(archive_directory / name, ignore_errors=True)
    with contextlib.suppress(OSError):
        (archive_directory / NAMES_DIRECTORY_NAME / name).unlink()


def read_marker(archive_directory: Path) -> str:
    """Return the id in the marker. It is empty if there is no marker, and in a marker of version 0.2.0."""
    try:
        return (archive_directory / MARKER_NAME).read_text(errors="replace").strip()[:MAX_MARKER_LENGTH]
    except (FileNotFoundError, NotADirectoryError):
        return ""


def _list_names(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _list_files(directory: Path, suffix: str) -> list[Path]:
    """Return the files in descending order of their names. A name with a leading dot is an unfinished file."""
    names = (name for name in _list_names(directory) if name.endswith(suffix) and not name.startswith("."))
    return [directory / name for name in sorted(names, reverse=True)]


def list_run_names(path: Path) -> list[str]:
    """Return the names of the runs that have a manifest in the directory `path`."""
    names = (name.removesuffix("_manifests") for name in _list_names(path) if name.endswith("_manifests"))
    return sorted(name for name in names if ExportLayout(path, name).list_manifest_paths())


def is_run_directory(path: Path) -> bool:
    """Return whether the directory `path` can be listed, and has the manifest of any run."""
    return os.access(path, os.R_OK) and bool(list_run_names(path))


class StoredIdentity(msgspec.Struct, frozen=True):
    """The keys of `RUN_run.json` that identify a run in every layout."""

    run_id: int
    creation_time: float
    format_version: int | None = None  # The version is None in a directory that needs `wedgeline migrate`.


@dataclass(frozen=True)
class ExportLayout:
    path: Path
    run_name: str
    data_name: str | None = None  # The run after which the wedge files are named. The default is `run_name`.

    @property
    def master_path(self) -> Path:
        return self.path / f"{self.run_name}_master.h5"

    @property
    def description_path(self) -> Path:
        return self.path / f"{self.run_name}_run.json"

    @property
    def attachment_directory(self) -> Path:
        return self.path / f"{self.run_name}_attachments"

    @property
    def results_path(self) -> Path:
        return self.path / get_results_file_name(self.run_name)

    @property
    def has_own_wedge_files(self) -> bool:
        """Otherwise they have the name, and can have the geometry, of the original run."""
        return self.data_name in (None, self.run_name)

    @property
    def manifest_directory(self) -> Path:
        return self.path / f"{self.run_name}_manifests"

    @property
    def batch_directory(self) -> Path:
        return self.path / f"{self.run_name}_results"

    @property
    def added_metadata_directory(self) -> Path:
        return self.path / f"{self.run_name}_frame_metadata"

    @property
    def added_metadata_path(self) -> Path:
        return self.path / f"{self.run_name}_frame_metadata.csv"

    def list_added_metadata_paths(self) -> list[Path]:
        return _list_files(self.added_metadata_directory, CHUNK_FILE_SUFFIX)

    def get_wedge_path(self, wedge_index: int) -> Path:
        """Return the wedge's *primary path*, which results name. It is a record file or a link file."""
        return _get_wedge_paths(self.path, self.data_name or self.run_name, wedge_index)[0]

    def get_data_directory(self, wedge_index: int) -> Path:
        """Return the directory of the wedge's other record files."""
        return _get_wedge_paths(self.path, self.data_name or self.run_name, wedge_index)[1]

    def list_data_paths(self, wedge_index: int) -> list[Path]:
        """Return the files in the wedge's data directory, newest first."""
        return _list_files(self.get_data_directory(wedge_index), WEDGE_SUFFIX)

    def list_manifest_paths(self) -> list[Path]:
        """Return the manifests, highest generation first."""
        return _list_files(self.manifest_directory, MANIFEST_SUFFIX)

    def list_batch_paths(self) -> list[Path]:
        return list_batch_paths(self.results_path)

    def list_wedge_indexes(self) -> list[int]:
        """Return the wedges that have a primary path or a data directory."""
        pattern = re.compile(re.escape(self.data_name or self.run_name) + r"_data_([0-9]{6,10})\.h5")
        names = os.listdir(self.path) + [name + WEDGE_SUFFIX for name in _list_names(self.path / DATA_DIRECTORY_NAME)]
        return sorted({int(match[1]) for match in map(pattern.fullmatch, names) if match})

    def read_identity(self) -> StoredIdentity | None:
        """Return the run that `RUN_run.json` names, or None if that file is absent or cannot be decoded."""
        try:
            return msgspec.json.decode(self.description_path.read_bytes(), type=StoredIdentity)
        except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError, UnicodeDecodeError):
            return None

    def require_migrated(self) -> None:
        """Raise `PreconditionError` if the run's files have the layout of a version before 0.4.0."""
        if not self.list_manifest_paths() and (identity := self.read_identity()) and identity.format_version is None:
            raise PreconditionError(
                f"{self.path} was written by a version before 0.4.0; run `wedgeline migrate {self.path}`"
            )
