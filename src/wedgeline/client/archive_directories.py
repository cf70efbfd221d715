"""Finds the directories of runs below a path, and chooses among several copies of one run."""

import os
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from wedgeline.client.archived_results import ArchivedResults
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.export_layout import DATA_DIRECTORY_NAME, MARKER_NAME, WEDGE_SUFFIX, ExportLayout
from wedgeline.formats.file_version import is_present_format
from wedgeline.formats.manifest import Manifest, select_manifest
from wedgeline.formats.wedge_file import read_contents
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.storage.fenced_file import name_path_in_errors

_RUN_SUFFIXES = ("_manifests", "_run.json")  # A directory with a file of such a name has a run, or has had one.
_OWN_SUBDIRECTORY_SUFFIXES = ("_manifests", "_attachments", "_results", "_frame_metadata", ".versions")


class DirectoryScan(NamedTuple):
    layouts: dict[str, list[ExportLayout]]  # The directories are keyed by run name.
    warnings: list[str]  # Each names a directory that is not in `layouts`, and may be meant to be.


def _list_run_names(path: Path) -> set[str]:
    names = (name for name in os.listdir(path) if name.endswith(_RUN_SUFFIXES) and not name.startswith("."))
    run_names = {name.rpartition("_")[0] for name in names}
    # An archiver creates the directory of the manifests before it publishes the first one.
    layouts = (ExportLayout(path, name) for name in run_names)
    return {each.run_name for each in layouts if each.description_path.exists() or _has_manifests(each)}


def _has_manifests(layout: ExportLayout) -> bool:
    """In an archive, `NAME_manifests` can also be the directory of a run of that name."""
    path = layout.manifest_directory
    return bool(layout.list_manifest_paths()) and not ExportLayout(path, path.name).manifest_directory.exists()


def _describe_omission(path: Path, has_run: bool, run_names: set[str]) -> str | None:
    """Links to the wedge files of one of `run_names` are no copy of that run. The search's depth bounds its cost."""
    if any(path.glob("*/*_manifests")) or (not has_run and any(path.glob("*/*/*_manifests"))):
        return f"the runs below {path} are omitted; to include them, move their directories to {path.parent}"
    wedge_path = None if has_run else min(path.glob(f"*_data_*{WEDGE_SUFFIX}"), default=None)
    if wedge_path is None or (name := wedge_path.name.rpartition("_data_")[0]) in run_names:
        return None
    if is_present_format(wedge_path) and read_contents(wedge_path):  # A detector's files have such names too.
        return f"{path} is omitted, because it has wedge files but no {name}_manifests; copy it again"
    return None


def scan_directories(root: Path, lists_omissions: bool = True) -> DirectoryScan:
    """Find the runs in `root`, in its subdirectories, and in those of them that are copies of a whole archive."""
    layouts: defaultdict[str, list[ExportLayout]] = defaultdict(list)
    with name_path_in_errors("read", root):
        own_names = _list_run_names(root)
        own_subdirectories = {name + suffix for name in own_names for suffix in _OWN_SUBDIRECTORY_SUFFIXES}
        skipped_names = {*own_subdirectories, *([DATA_DIRECTORY_NAME] if own_names else [])}
        entries = [each for each in os.scandir(root) if each.name not in skipped_names and each.name[0] != "."]
        paths = sorted(root / entry.name for entry in entries if entry.is_dir())
        links = sorted(root / each.name for each in entries if each.is_symlink() and not os.path.exists(each))
    for name in own_names:
        layouts[name].append(ExportLayout(root, name))
    warnings = [
        f"{path} is omitted, because it links to an absent path" for path in links if path.suffix != WEDGE_SUFFIX
    ]
    other_paths, is_archive = [], os.path.exists(root / MARKER_NAME)
    for path in paths:
        try:
            names = _list_run_names(path)
        except FileNotFoundError:
            continue
        except PermissionError:  # Only a read of this run, or of all runs, fails.
            names = {path.name.partition("@")[0]} - {"lost+found"}  # Only root can read that of a file system.
        for name in names:
            layouts[name].append(ExportLayout(path, name))
        if not names and os.path.exists(path / MARKER_NAME) and not is_archive:
            nested_scan = scan_directories(path, lists_omissions)
            warnings += nested_scan.warnings
            for name, nested_layouts in nested_scan.layouts.items():
                layouts[name] += nested_layouts
        elif not (names and is_archive):  # An archive can have thousands of runs, and archivers nest none.
            other_paths.append((path, bool(names)))
    if not lists_omissions:
        return DirectoryScan(dict(layouts), [])
    run_names = set(layouts)
    for path, has_run in other_paths:
        try:
            warnings += filter(None, [_describe_omission(path, has_run, run_names)])
        except OSError as error:
            warnings.append(f"{path} is omitted, because it cannot be read: {error}")
    return DirectoryScan(dict(layouts), warnings)


def _get_run_state(manifest: Manifest) -> tuple[object, ...]:
    """Return what `manifest` says about the run itself, as opposed to the files of its directory."""
    count = manifest.frame_count, manifest.is_finished, manifest.is_frame_count_uncertain
    omissions = get_gap_frames(manifest.gaps), get_gap_frames(manifest.excluded_frames), manifest.pause_reason
    return *count, *omissions, manifest.get_labels(), manifest.metadata_chunk_count


def select_copy(copies: list[tuple[ExportLayout, Manifest]]) -> tuple[ExportLayout, Manifest]:
    """`copies` are of one run, highest generation first. Return the fullest of those that have its newest state."""

    def count_records(copy: tuple[ExportLayout, Manifest]) -> tuple[int, int]:
        layout, manifest = copy
        with name_path_in_errors("read the results in", layout.path):
            results = ArchivedResults(layout, manifest, layout.list_batch_paths())
        return len(results.entries), -len(manifest.get_pending_frames())

    if len(copies) == 1 or (newest := select_manifest([manifest for _, manifest in copies])) is None:
        return copies[0]
    if not (current_copies := [copy for copy in copies if _get_run_state(copy[1]) == _get_run_state(newest)]):
        raise InvalidRequestError(
            f"the copies of run {newest.descriptor.name} in {', '.join(str(layout.path) for layout, _ in copies)} each "
            "lack a change that another has; open one of them, or run `wedgeline export cluster` on the archive itself"
        )
    return max(current_copies, key=count_records)
