"""The names of a run's files in an export or in the archive, and the marker that identifies an archive."""

import contextlib
import os
import re
from dataclasses import dataclass
from pathlib import Path

MARKER_NAME = ".wedgeline-archive"
MAX_MARKER_LENGTH = 256
DRAFT_SUFFIX = ".draft"
COPY_SUFFIX = ".rewritten"


def get_wedge_file_name(run_name: str, wedge_index: int) -> str:
    return f"{run_name}_data_{wedge_index:06d}.h5"


def get_draft_path(wedge_path: Path, token: int | None = None) -> Path:
    """A draft has the `token` of its worker's lease in its name until it is complete."""
    return wedge_path.with_name(f"{wedge_path.name}{'' if token is None else f'.{token}'}{DRAFT_SUFFIX}")


def get_copy_directory(wedge_path: Path) -> Path:
    """Each version of a copy has its own name there, so a backup of the run's directory overwrites no newer one."""
    return wedge_path.with_name(f"{wedge_path.name}.copies")


def list_copy_paths(wedge_path: Path) -> list[Path]:
    """Return the copies that an archiver has made of `wedge_path`. Version 0.3.2 wrote one beside it."""
    paths = [wedge_path.with_name(f"{wedge_path.name}{COPY_SUFFIX}")]
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        paths += sorted(path for path in get_copy_directory(wedge_path).iterdir() if path.suffix == COPY_SUFFIX)
    return list(filter(os.path.exists, paths))


def get_results_file_name(run_name: str) -> str:
    return f"{run_name}_results.bin"


def read_marker(archive_directory: Path) -> str:
    """Return the id in the marker. It is empty if there is no marker, and in a marker of version 0.2.0."""
    try:
        return (archive_directory / MARKER_NAME).read_text(errors="replace").strip()[:MAX_MARKER_LENGTH]
    except (FileNotFoundError, NotADirectoryError):
        return ""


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
    def earlier_frames_path(self) -> Path:
        return self.path / f"{self.run_name}_earlier.json"

    @property
    def results_path(self) -> Path:
        return self.path / get_results_file_name(self.run_name)

    @property
    def has_own_wedge_files(self) -> bool:
        """Otherwise they have the name, and can have the geometry, of the original run."""
        return self.data_name in (None, self.run_name)

    def get_wedge_path(self, wedge_index: int) -> Path:
        return self.path / get_wedge_file_name(self.data_name or self.run_name, wedge_index)

    def list_wedge_indexes(self) -> list[int]:
        pattern = re.compile(re.escape(self.data_name or self.run_name) + r"_data_([0-9]+)\.h5")
        return sorted({int(match[1]) for match in map(pattern.fullmatch, os.listdir(self.path)) if match})
