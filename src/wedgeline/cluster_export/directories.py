"""Finds the run directories of a registry below an output directory."""

import contextlib
import logging
import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.errors import InvalidRequestError, PreconditionError, StorageError, WedgelineError
from wedgeline.formats.export_layout import MARKER_NAME, ExportLayout, list_run_names
from wedgeline.formats.manifest import read_manifest
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.storage.mounts import describe_missing_mount

logger = logging.getLogger(__name__)

VERSION_INFIX = ".version-"


def format_version_id(registry_id: str, version_number: int) -> str:
    """Return the registry id in the descriptor of a *version directory*, which holds conflicting versions of frames.

    It differs from the id in the run's own files, so that no reader takes those frames for the run's.
    """
    return f"{registry_id}{VERSION_INFIX}{version_number}"


def is_version_directory(directory: RunDirectory) -> bool:
    return VERSION_INFIX in directory.descriptor.registry_id


def validate_mount(root: Path) -> None:
    """Refuse an output directory whose file system is not mounted, because the mount would hide the only copy."""
    os.path.exists(root / MARKER_NAME)  # This triggers an automount.
    if problem := describe_missing_mount(root):
        raise PreconditionError(problem)


def find_run_directories(root: Path, problems: dict[str, None]) -> defaultdict[str, list[RunDirectory]]:
    """Return each `root/RUN` that has an intact manifest, by registry id. Raise if one needs `wedgeline migrate`.

    Each one that cannot be read is added to `problems`.
    """
    directories = defaultdict[str, list[RunDirectory]](list)
    with name_path_in_errors("read", root):
        for description_path in root.glob("*/*_run.json"):
            ExportLayout(description_path.parent, description_path.name.removesuffix("_run.json")).require_migrated()
    for path in sorted({path.parent for path in root.glob("*/*_manifests")}):
        try:
            with name_path_in_errors("read", path):
                for run_name in list_run_names(path):
                    if read_manifest(ExportLayout(path, run_name)):
                        directory = RunDirectory.open(path, run_name)
                        directories[directory.descriptor.registry_id.partition(VERSION_INFIX)[0]].append(directory)
        except (StorageError, InvalidRequestError) as error:
            problems[str(error)] = None
    for group in directories.values():  # A user's copy of a run's directory comes after the directory itself.
        group.sort(key=lambda directory: directory.path.name.partition("@")[0] != directory.layout.run_name)
    return directories


@contextlib.contextmanager
def record_run_error(problems: dict[str, None], summary: str) -> Iterator[None]:
    """Add any error of the block to `problems`, after `summary`, so that it stops no other run."""
    try:
        yield
    except Exception as error:
        if not isinstance(error, WedgelineError | OSError):
            logger.exception("internal error")
        problems[f"{summary}: {error}"] = None
