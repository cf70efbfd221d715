"""`open_archive`: finds the runs in an archive, in an export, or in the directory of one run."""

import contextlib
import functools
import os
from collections import defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Self

from wedgeline.client.archived_results import ArchivedResults
from wedgeline.client.archived_run import ArchivedRun, load_manifest
from wedgeline.errors import InvalidRequestError, RunNotFoundError, StorageError
from wedgeline.formats.export_layout import DATA_DIRECTORY_NAME, MARKER_NAME, WEDGE_SUFFIX, ExportLayout
from wedgeline.formats.file_version import is_present_format, require_present_format
from wedgeline.formats.label_knowledge import inherit_labels
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.wedge_file import read_contents
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.labels import match_labels, validate_labels
from wedgeline.protocol.limits import validate_type
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.fenced_file import name_path_in_errors

_RUN_SUFFIXES = ("_manifests", "_run.json")  # A directory with a file of such a name has a run, or has had one.
_OWN_SUBDIRECTORY_SUFFIXES = ("_manifests", "_attachments", "_results", "_frame_metadata", ".versions")


def open_archive(directory: str | os.PathLike[str]) -> "Archive":
    """Open an archive, an export, the directory of one run, or a directory with copies of those of several runs."""
    if not isinstance(directory, str | os.PathLike):
        raise InvalidRequestError(f"directory is {type(directory).__name__}, expected a path")
    return Archive(Path(directory).expanduser().absolute())


def _format_unique_name(name: str, descriptor: RunDescriptor) -> str:
    return f"{name}@{descriptor.run_id}-{descriptor.creation_time:.0f}"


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


def _find_unfinished_copy(path: Path) -> set[str]:
    """`path` has no run. Return the name of its wedge files if it has some, because they precede the manifests."""
    wedge_path = min(path.glob(f"*_data_*{WEDGE_SUFFIX}"), default=None)
    if wedge_path and is_present_format(wedge_path) and read_contents(wedge_path):  # A detector's have such names too.
        return {wedge_path.name.rpartition("_data_")[0]}
    return set()


def _scan_directories(root: Path, is_nested: bool = False) -> dict[str, list[ExportLayout]]:
    """Return the directories of each run name, down to two levels below `root`, without reading a run's files."""
    layouts: defaultdict[str, list[ExportLayout]] = defaultdict(list)
    with name_path_in_errors("read", root):
        own_names, is_archive = _list_run_names(root), os.path.exists(root / MARKER_NAME)
        own_subdirectories = {name + suffix for name in own_names for suffix in _OWN_SUBDIRECTORY_SUFFIXES}
        skipped_names = {*own_subdirectories, *([DATA_DIRECTORY_NAME] if own_names else [])}
        entries = (each for each in os.scandir(root) if each.name not in skipped_names and each.is_dir())
        paths = sorted(root / entry.name for entry in entries if not entry.name.startswith("."))
    for name in own_names:
        layouts[name].append(ExportLayout(root, name))
    unreadable_paths = []
    for path in paths:
        try:
            names = _list_run_names(path) or _find_unfinished_copy(path)
        except FileNotFoundError:
            continue
        except PermissionError:  # Only root can read the lost+found of a file system.
            unreadable_paths += [] if path.name == "lost+found" else [path]
            continue
        for name in names:
            layouts[name].append(ExportLayout(path, name))
        if not (names or is_archive or is_nested):
            for name, nested_layouts in _scan_directories(path, is_nested=True).items():
                layouts[name] += nested_layouts
    if layouts or is_archive or not is_nested:  # Otherwise nothing suggests that `root` has runs.
        for path in unreadable_paths:  # Only a read of this run, or of all runs, fails.
            name = path.name.partition("@")[0]
            layouts[name].append(ExportLayout(path, name))
    return dict(layouts)


def _get_run_state(manifest: Manifest) -> tuple[object, ...]:
    """Return what `manifest` says about the run itself, as opposed to the files of its directory."""
    count = manifest.frame_count, manifest.is_finished, manifest.is_frame_count_uncertain
    omissions = get_gap_frames(manifest.gaps), get_gap_frames(manifest.excluded_frames), manifest.pause_reason
    return *count, *omissions, manifest.get_labels(), manifest.metadata_chunk_count


def _select_copy(copies: list[tuple[ExportLayout, Manifest]]) -> tuple[ExportLayout, Manifest]:
    """`copies` are of one run, oldest first. Of those in the newest state, return the last with the most results."""

    def count_results(copy: tuple[ExportLayout, Manifest]) -> int:
        with name_path_in_errors("read the results in", copy[0].path):
            return len(ArchivedResults(*copy, copy[0].list_batch_paths()).entries)

    if len(copies) == 1:
        return copies[0]
    state = _get_run_state(copies[-1][1])
    return max((copy for copy in reversed(copies) if _get_run_state(copy[1]) == state), key=count_results)


class Archive:
    """The reading half of `Client`, over a directory. It holds no resource, and writes nothing. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.path = path
        if not path.is_dir():
            problem = "is not a directory" if path.exists() else "does not exist"
            raise InvalidRequestError(f"{path} {problem}; name an archive, an export or the directory of one run")
        self._layouts = _scan_directories(self.path)
        self._names_by_id: dict[tuple[str, int], str] = {}  # Each key has the ids of a registry and of a run.
        self._loaded_names: set[str] = set()  # Each of these names was in `_layouts` when its runs were loaded.
        if not (self._layouts or (path / MARKER_NAME).exists()):
            for file_path in (*path.glob("*_master.h5"), *path.glob("*/*_master.h5")):
                require_present_format(file_path)
            raise InvalidRequestError(
                f"{path} has no run, because neither it nor a subdirectory has RUN_manifests; name an archive, an "
                "export or the directory of one run, which must be copied with its subdirectories"
            )

    def __repr__(self) -> str:
        return f"Archive(path={os.fspath(self.path)!r})"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Do nothing. A program can thus treat an archive like a `Client`."""

    def _load_runs(self, name: str) -> list[tuple[ArchivedRun, Manifest]]:
        """Return each run that has had `name`."""
        copies: defaultdict[float, list[tuple[ExportLayout, Manifest]]] = defaultdict(list)
        pairs = [(layout, load_manifest(layout)) for layout in self._layouts.get(name, ())]
        for layout, manifest in sorted(pairs, key=lambda pair: pair[1].generation):
            copies[manifest.descriptor.creation_time].append((layout, manifest))
            self._names_by_id[manifest.descriptor.registry_id, manifest.descriptor.run_id] = name
            self._loaded_names.add(name)
        create_run = functools.partial(ArchivedRun, find_run=self._find_run, read_labels=self._read_labels)
        return [
            (create_run(layout, each, _format_unique_name(name, each.descriptor) if len(copies) > 1 else name), each)
            for layout, each in map(_select_copy, copies.values())
        ]

    def _has_current_layouts(self, name: str) -> bool:
        """Whether no directory `NAME` or `NAME@ID` has come or gone since the scan. That costs less than a scan."""
        paths = {layout.path for layout in self._layouts.get(name, ())}
        with name_path_in_errors("read", self.path):
            for parent in {self.path, *(path.parent for path in paths - {self.path})}:
                known_names = {path.name for path in paths if path.parent == parent}
                changed_names = known_names.symmetric_difference(os.listdir(parent))
                if any(each.partition("@")[0] == name for each in changed_names):
                    return False
        return bool(paths)

    def _list_named_runs(self, name: str) -> list[ArchivedRun]:
        if not self._has_current_layouts(name):
            self._layouts = _scan_directories(self.path)
        return [run for run, _ in self._load_runs(name)]

    def _find_run(self, name: str, is_match: Callable[[ArchivedRun], bool]) -> ArchivedRun | None:
        """Return the run that has had `name` and matches. The directory is listed only if no known run does."""
        known_run = next((run for run, _ in self._load_runs(name) if is_match(run)), None)
        return known_run or next(filter(is_match, self._list_named_runs(name)), None)

    def _read_source_manifest(self, dependent: Manifest, run_id: int) -> Manifest | None:
        """Return the manifest of the run `run_id` over the same frames, unless it has no readable directory."""
        key = dependent.descriptor.registry_id, run_id
        if key not in self._names_by_id:  # Only a manifest has the id of its run.
            likely_names = dependent.descriptor.name.rpartition(".")[0], dependent.data_name
            for name in (*likely_names, *self._layouts.keys() - self._loaded_names):
                with contextlib.suppress(StorageError):
                    self._load_runs(name)
                if key in self._names_by_id:
                    break
        with contextlib.suppress(StorageError):
            for _, manifest in self._load_runs(self._names_by_id.get(key, "")):
                if (manifest.descriptor.registry_id, manifest.descriptor.run_id) == key:
                    return manifest
        return None

    def _read_labels(self, manifest: Manifest) -> dict[str, str]:
        """The directory of a deleted run gets no further manifest, so a correction is only in those of its sources."""
        manifests, seen_ids = [manifest], {manifest.descriptor.run_id, None}
        for each in manifests:
            run_ids = {each.descriptor.parent_run_id, each.descriptor.source_run_id} - seen_ids
            seen_ids |= run_ids
            manifests += filter(None, (self._read_source_manifest(each, run_id) for run_id in filter(None, run_ids)))
        return inherit_labels(manifest, manifests[1:])

    def get_run(self, name: str, timeout: float = DEFAULT_TIMEOUT) -> ArchivedRun:
        """Return the run `name`. If several runs have had that name, each is `NAME@ID`, as `list_runs` shows."""
        validate_type("run name", name, str)
        plain_name = name.partition("@")[0]
        runs = self._list_named_runs(plain_name)
        if name != plain_name:
            runs = [run for run in runs if _format_unique_name(plain_name, run.descriptor) == name]
        if len(runs) > 1:
            names = ", ".join(f"{run.name} (in {run.path.name})" for run in runs)
            raise InvalidRequestError(f"{len(runs)} runs in {self.path} have had the name {name}; name one of {names}")
        if not runs:
            known_names = ", ".join(sorted(self._layouts)) or "none"
            raise RunNotFoundError(f"{self.path} has no run {name!r:.200}; its runs are: {known_names:.300}")
        return runs[0]

    def list_runs(
        self, timeout: float = DEFAULT_TIMEOUT, *, where: Mapping[str, str] | None = None
    ) -> list[ArchivedRun]:
        """Return the runs that have all the labels in `where`, by default every run, oldest first.

        A directory without a readable manifest is an error, because its run may be one of them.
        """
        where = validate_labels(where, "where")
        self._layouts = layouts = _scan_directories(self.path)
        pairs = [pair for name in layouts for pair in self._load_runs(name)]
        runs = [run for run, manifest in pairs if not where or match_labels(self._read_labels(manifest), where)]
        return sorted(runs, key=lambda run: (run.descriptor.creation_time, run.info.run_id))
