"""`open_archive`: finds the runs in an archive, in an export, or in the directory of one run."""

import contextlib
import functools
import logging
import os
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Self

from wedgeline.client.archive_directories import scan_directories, select_copy
from wedgeline.client.archived_run import ArchivedRun, load_manifest
from wedgeline.client.readable_run import ReadableRun
from wedgeline.errors import InvalidRequestError, RunNotFoundError, StorageError
from wedgeline.formats.export_layout import MARKER_NAME, ExportLayout
from wedgeline.formats.file_version import require_present_format
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.labels import match_labels, validate_labels
from wedgeline.protocol.limits import validate_type
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.storage.fenced_file import name_path_in_errors

logger = logging.getLogger(__name__)


def open_archive(directory: str | os.PathLike[str]) -> "Archive":
    """Open an archive, an export, the directory of one run, or a directory with copies of those of several runs."""
    if not isinstance(directory, str | os.PathLike):
        raise InvalidRequestError(f"directory is {type(directory).__name__}, expected a path")
    return Archive(Path(directory).expanduser().absolute())


def list_adjacent_sources(path: Path, manifest: Manifest) -> list[tuple[ExportLayout, Manifest]]:
    """Return the runs in or beside the run directory `path` from which the run of `manifest` inherits."""
    if not (manifest.descriptor.parent_run_id or manifest.descriptor.source_run_id):
        return []
    try:
        sources = Archive(path.resolve().parent, lists_omissions=False)._list_sources(manifest)
    except (StorageError, InvalidRequestError) as error:
        logger.warning("%s can lack later labels and added metadata of its source: %s", path, error)
        return []
    return [(run._layout, source_manifest) for run, source_manifest in sources]


def _format_unique_name(name: str, descriptor: RunDescriptor) -> str:
    return f"{name}@{descriptor.run_id}-{descriptor.creation_time:.0f}"


class Archive:
    """The reading half of `Client`, over a directory. It holds no resource, and writes nothing. Thread-safe."""

    def __init__(self, path: Path, *, lists_omissions: bool = True) -> None:
        self.path = path
        self._lists_omissions = lists_omissions
        if not path.is_dir():
            problem = "is not a directory" if path.exists() else "does not exist"
            raise InvalidRequestError(f"{path} {problem}; name an archive, an export or the directory of one run")
        self.warnings: list[str] = []  # Each names a directory that the latest scan has omitted.
        self._layouts = self._scan_directories()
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

    def _scan_directories(self) -> dict[str, list[ExportLayout]]:
        layouts, warnings = scan_directories(self.path, self._lists_omissions)
        for text in (text for text in warnings if text not in self.warnings):
            logger.warning("%s", text)
        self.warnings = warnings
        return layouts

    def _load_runs(self, name: str) -> list[tuple[ArchivedRun, Manifest]]:
        """Return each run that has had `name`."""
        copies: defaultdict[float, list[tuple[ExportLayout, Manifest]]] = defaultdict(list)
        pairs = [(layout, load_manifest(layout)) for layout in self._layouts.get(name, ())]
        for layout, manifest in sorted(pairs, key=lambda pair: pair[1].generation, reverse=True):
            copies[manifest.descriptor.creation_time].append((layout, manifest))
            self._names_by_id[manifest.descriptor.registry_id, manifest.descriptor.run_id] = name
            self._loaded_names.add(name)
        create_run = functools.partial(ArchivedRun, find_run=self._find_run, list_sources=self._list_sources)
        return [
            (create_run(layout, each, _format_unique_name(name, each.descriptor) if len(copies) > 1 else name), each)
            for layout, each in (select_copy(copies[creation_time]) for creation_time in sorted(copies))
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
            self._layouts = self._scan_directories()
        return [run for run, _ in self._load_runs(name)]

    def _find_run(self, name: str, is_match: Callable[[ArchivedRun], bool]) -> ArchivedRun | None:
        """Return the run that has had `name` and matches. The directory is listed only if no known run does."""
        known_run = next((run for run, _ in self._load_runs(name) if is_match(run)), None)
        return known_run or next(filter(is_match, self._list_named_runs(name)), None)

    def _find_source(self, dependent: Manifest, run_id: int) -> tuple[ArchivedRun, Manifest] | None:
        """Return the run `run_id` over the same frames, unless it has no readable directory."""
        key = dependent.descriptor.registry_id, run_id
        if key not in self._names_by_id:  # Only a manifest has the id of its run.
            likely_names = dependent.descriptor.name.rpartition(".")[0], dependent.data_name
            for name in (*likely_names, *self._layouts.keys() - self._loaded_names):
                with contextlib.suppress(StorageError, InvalidRequestError):
                    self._load_runs(name)
                if key in self._names_by_id:
                    break
        with contextlib.suppress(StorageError):
            for run, manifest in self._load_runs(self._names_by_id.get(key, "")):
                if (manifest.descriptor.registry_id, manifest.descriptor.run_id) == key:
                    return run, manifest
        return None

    def _list_sources(self, manifest: Manifest) -> list[tuple[ArchivedRun, Manifest]]:
        """Return the parent and the source of the run of `manifest`, and theirs, as far as they are readable."""
        sources: list[tuple[ArchivedRun, Manifest]] = []
        dependents, seen_ids = [manifest], {manifest.descriptor.run_id, None}
        for dependent in dependents:
            run_ids = {dependent.descriptor.parent_run_id, dependent.descriptor.source_run_id} - seen_ids
            seen_ids |= run_ids
            for source in filter(None, (self._find_source(dependent, run_id) for run_id in filter(None, run_ids))):
                sources.append(source)
                dependents.append(source[1])
        return sources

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

    def select_current_copies(self, runs: Sequence[ReadableRun]) -> list[ReadableRun]:
        """Return each of `runs` from the copy that counts now, or unchanged if it is gone or has an unreadable copy."""

        def select_current_copy(run: ReadableRun) -> ReadableRun:
            with contextlib.suppress(StorageError):  # A directory that is being copied can still lack its manifest.
                for copy, _ in self._load_runs(run.info.name):
                    if (copy.registry_id, copy.info.run_id) == (run.registry_id, run.info.run_id):
                        return copy
            return run

        with contextlib.suppress(StorageError):  # The next read of a run reports whether that error concerns it.
            self._layouts = self._scan_directories()
        return list(map(select_current_copy, runs))

    def list_runs(
        self, timeout: float = DEFAULT_TIMEOUT, *, where: Mapping[str, str] | None = None
    ) -> list[ArchivedRun]:
        """Return the runs that have all the labels in `where`, by default every run, oldest first.

        A directory without a readable manifest is an error, because its run may be one of them.
        """
        where = validate_labels(where, "where")
        self._layouts = layouts = self._scan_directories()
        pairs = [pair for name in layouts for pair in self._load_runs(name)]
        runs = [run for run, manifest in pairs if not where or match_labels(run.inherit_labels(manifest), where)]
        return sorted(runs, key=lambda run: (run.descriptor.creation_time, run.info.run_id))
