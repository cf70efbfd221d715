"""Decides which runs a merge covers: those that are named, or those whose labels match at the moment."""

import time
from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from wedgeline.client.archive import Archive
from wedgeline.client.archived_run import ArchivedRun
from wedgeline.client.readable_run import ReadableRun
from wedgeline.client.sources import RunSource
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.peakfinder_parameters import PEAKFINDER
from wedgeline.protocol.labels import validate_labels

MAX_LISTED_NAME_COUNT = 10
COPY_SCAN_INTERVAL = 10.0  # Seconds between two searches for newer copies of named runs, which list every directory.

RunKey = tuple[str, str, int, Path | None]


def get_run_key(run: ReadableRun) -> RunKey:
    """The key has the run's directory, so that a merge starts again when another copy of that run counts."""
    return run.name, run.registry_id, run.info.run_id, run.path if isinstance(run, ArchivedRun) else None


def format_run_names(names: Sequence[str]) -> str:
    return ", ".join(names[:MAX_LISTED_NAME_COUNT]) + (", ..." if names[MAX_LISTED_NAME_COUNT:] else "")


class RunSelection:
    def __init__(
        self, source: RunSource, run_names: Sequence[str], where: Mapping[str, str] | None, exclude: Sequence[str]
    ) -> None:
        self._source = source
        self._exclude = [exclude] if isinstance(exclude, str) else exclude
        self.where = validate_labels(where, "where")
        self.warnings: list[str] = []  # The warnings describe the last result of `list_runs`.
        if bool(run_names) == bool(self.where):
            raise InvalidRequestError(
                "name at least one run to merge, or select runs with --where KEY=VALUE, but do not do both"
            )
        if exclude and not self.where:
            raise InvalidRequestError("--exclude omits runs that --where selects, so it needs --where")
        self._named_runs = [source.get_run(name) for name in run_names]
        self._scan_time = time.monotonic()
        self.moved_run_names: set[str] = set()  # Another copy of each has come to count, and may still be arriving.
        for run in self._named_runs:
            if run.processor is None:
                raise InvalidRequestError(f"run {run.name} has no processor, so it has no results to merge")

    @property
    def duplicate_remedy(self) -> str:
        return "omit one of them with --exclude" if self.where else "name only one of them"

    def list_runs(self) -> list[ReadableRun]:
        """Return the runs to merge. A run with stages finds hits for them, so its stages are merged in its place."""
        if not self.where:
            if isinstance(self._source, Archive) and time.monotonic() >= self._scan_time + COPY_SCAN_INTERVAL:
                runs = self._source.select_current_copies(self._named_runs)
                old_keys = set(map(get_run_key, self._named_runs))
                self.moved_run_names |= {run.name for run in runs if get_run_key(run) not in old_keys}
                self._named_runs, self._scan_time = runs, time.monotonic()
            return self._named_runs
        matches = list(self._source.list_runs(where=self.where))
        runs_by_pattern = {pattern: _select_by_name(matches, pattern) for pattern in self._exclude}
        excluded_runs = set[ReadableRun]().union(*runs_by_pattern.values())
        runs = [run for run in matches if run not in excluded_runs and _can_have_crystals(run)]
        frame_sets = {(run.registry_id, run.info.frame_set_id) for run in (*runs, *excluded_runs)}
        names = [run.name for run in matches if (run.registry_id, run.info.frame_set_id) not in frame_sets]
        labels = " and ".join(f"{key}={value}" for key, value in self.where.items())
        self.warnings = [] if runs else [f"no run that indexes has the labels {labels}"]
        self.warnings += [
            f"--exclude {pattern} omits nothing, because no run of such a name has the labels {labels}"
            for pattern, named_runs in runs_by_pattern.items()
            if not named_runs
        ]
        self.warnings += self._source.warnings if isinstance(self._source, Archive) else ()
        if names:
            listing = format_run_names(names)
            self.warnings.append(
                f"runs {listing} have the labels {labels}, but are not merged: they only store frames or find hits, "
                "and no stage of theirs is present with those labels"
            )
        return runs


def _select_by_name(runs: Sequence[ReadableRun], pattern: str) -> set[ReadableRun]:
    """Return the runs whose name matches `pattern`, and the stages of such runs, which are merged in their place.

    The parent of a stage need not be among `runs`: it can have other labels, or have been deleted.
    """
    names = {(run.registry_id, run.info.run_id): run.name for run in runs}

    def get_parent_name(run: ReadableRun) -> str:
        if run.info.parent_run_id is None:
            return run.name
        return names.get((run.registry_id, run.info.parent_run_id)) or run.info.name.rpartition(".")[0]

    def is_match(name: str) -> bool:
        """An archive adds "@ID" to a name that several runs have had. The plain name matches each of them."""
        return fnmatchcase(name, pattern) or fnmatchcase(name.partition("@")[0], pattern)

    return {run for run in runs if is_match(run.name) or is_match(get_parent_name(run))}


def _can_have_crystals(run: ReadableRun) -> bool:
    return run.processor not in (None, PEAKFINDER) and not run.info.stage_names
