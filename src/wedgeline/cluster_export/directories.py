"""Finds the run directories of a registry below an output directory."""

from collections import defaultdict
from pathlib import Path

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.formats.export_layout import ExportLayout, list_run_names
from wedgeline.formats.manifest import read_manifest
from wedgeline.storage.fenced_file import name_path_in_errors

VERSION_INFIX = ".version-"


def format_version_id(registry_id: str, version_number: int) -> str:
    """Return the registry id in the descriptor of a *version directory*, which holds conflicting versions of frames.

    It differs from the id in the run's own files, so that no reader takes those frames for the run's.
    """
    return f"{registry_id}{VERSION_INFIX}{version_number}"


def is_version_directory(directory: RunDirectory) -> bool:
    return VERSION_INFIX in directory.descriptor.registry_id


def find_run_directories(root: Path) -> defaultdict[str, list[RunDirectory]]:
    """Return each `root/RUN` that has an intact manifest, by registry id. Raise if one needs `wedgeline migrate`."""
    directories = defaultdict[str, list[RunDirectory]](list)
    with name_path_in_errors("read", root):
        for description_path in root.glob("*/*_run.json"):
            ExportLayout(description_path.parent, description_path.name.removesuffix("_run.json")).require_migrated()
        for path in sorted({path.parent for path in root.glob("*/*_manifests")}):
            for run_name in list_run_names(path):
                if read_manifest(ExportLayout(path, run_name)):
                    directory = RunDirectory.open(path, run_name)
                    directories[directory.descriptor.registry_id.partition(VERSION_INFIX)[0]].append(directory)
    for group in directories.values():  # A user's copy of a run's directory comes after the directory itself.
        group.sort(key=lambda directory: directory.path.name.partition("@")[0] != directory.layout.run_name)
    return directories
