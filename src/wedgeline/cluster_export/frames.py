"""Writes the frames of single wedges, and reads them back, in several processes.

Two sender sessions can have stored different bytes under one frame number, and only the registry knew which version it
saved. A run's directory therefore owns a version only if no export has seen another, or if a dump or else a confirmed
frame of that directory has its checksum. Each other version is *deferred* to a version directory, which takes any
version that it has room for. If the run's wedge file already has such a version, the manifest masks it.
"""

import contextlib
import functools
import multiprocessing
import os
import threading
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self, TypeVar

from pyroaring import BitMap

from wedgeline.archive.pool import block_interrupts
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.wedge_store import ForeignFileError, LinkHistory, WedgeUpdate, summarize_file
from wedgeline.archive.wedge_union import RecordFile, Wedge, WedgeSummary, get_frame_numbers
from wedgeline.cluster_export.directories import is_version_directory
from wedgeline.cluster_export.source import RecordSource, Versions, group_versions
from wedgeline.cluster_export.survey import Survey
from wedgeline.config import ClusterConfig
from wedgeline.errors import WedgelineError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.records import Row
from wedgeline.protocol.tables import RecordArray
from wedgeline.storage.fenced_file import name_path_in_errors

TASKS_PER_PROCESS = 4  # Submitted ahead of the oldest unfinished one.

_Task = TypeVar("_Task")
_Outcome = TypeVar("_Outcome")


@dataclass(frozen=True)
class Location:
    """A claimed directory. The descriptor in its manifest can lack the ids, if version 0.2.0 has written it."""

    layout: ExportLayout
    wedge_size: int
    descriptor: RunDescriptor = field(compare=False)

    @classmethod
    def create(cls, directory: RunDirectory) -> Self:
        return cls(directory.layout, directory.wedges.wedge_size, directory.descriptor)

    def open_directory(self) -> RunDirectory:
        layout = self.layout
        return RunDirectory(layout.path, self.descriptor, layout.data_name, self.wedge_size, layout.run_name)


@dataclass(frozen=True)
class WriteTask:
    location: Location
    wedge_index: int
    copies: RecordArray
    saved_rows: list[Row]  # A dump lists these rows as saved.
    confirmed_frames: BitMap  # This and the next are the wedge's part of the lists in the manifest.
    conflicting_frames: BitMap
    frame_count: int | None  # If it is declared.
    failed_indexes: set[int]  # The receivers with these indexes have failed in at least one process.


@dataclass(frozen=True)
class WriteOutcome:
    wedge_index: int
    summary: WedgeSummary | None  # The summary describes the wedge's current file.
    written_bytes: int
    unreadable_frames: BitMap  # The directory needs them, but no receiver returned an intact copy.
    confirmed_frames: BitMap  # The directory has the version that the dump lists.
    deferred_copies: RecordArray
    problems: dict[str, None]  # This and the next are as in `RecordSource`.
    failed_indexes: set[int]


@dataclass(frozen=True)
class ReadTask:
    # All these directories have the same wedge size. The first are those of the runs, and the others hold versions.
    run_locations: list[Location]
    version_locations: list[Location]
    wedge_index: int
    rows: set[Row]


@dataclass
class WedgeProcessor:
    """What one process keeps between its tasks."""

    source: RecordSource
    open_directory: Callable[[Location], RunDirectory] = field(
        default_factory=lambda: functools.lru_cache(4)(Location.open_directory)
    )

    def write_wedge(self, task: WriteTask) -> WriteOutcome:
        source, directory = self.source, self.open_directory(task.location)
        source.failed_indexes |= task.failed_indexes
        wedge = old_wedge = directory.read_wedge(task.wedge_index)
        versions = group_versions(task.copies, rotation=task.wedge_index)
        own_rows = _select_own_rows(versions, wedge, task, is_version_directory(directory))
        absent_rows = sorted(own_rows - wedge.rows)

        def plan_update(files: list[RecordFile]) -> WedgeUpdate:
            kept = Wedge.create(files, task.saved_rows)  # A file with a version that the dump contradicts stays too.
            kept_frames = kept.frames
            rows = [row for row in absent_rows if row[0] not in kept_frames]
            choices = [versions[row] for row in rows]
            payloads = source.iter_payloads(directory.descriptor.frame_set_id, task.copies, choices)
            pairs = zip(rows, payloads, strict=True)
            return WedgeUpdate(kept, ((row[0], payload) for row, payload in pairs if payload is not None))

        if absent_rows:
            is_count_valid = task.frame_count is not None and absent_rows[-1][0] < task.frame_count
            numbers = directory.wedges.get_frame_numbers(task.wedge_index, task.frame_count if is_count_valid else None)
            # Nothing remembers the earlier exports, whose backups may have a link file at the primary path.
            history = LinkHistory(BitMap(numbers))
            wedge = directory.wedges.update_wedge(task.wedge_index, numbers, history, plan_update).wedge
        current_file = directory.wedges.confirm_wedge(wedge, has_link=False).current_file
        return WriteOutcome(
            task.wedge_index,
            summarize_file(current_file) if current_file else None,
            sum(row[1] for row in wedge.rows - old_wedge.rows),
            get_frame_numbers(own_rows - wedge.rows),
            get_frame_numbers(wedge.rows.intersection(task.saved_rows)),
            task.copies.take([index for row, indexes in versions.items() if row not in own_rows for index in indexes]),
            source.problems,
            source.failed_indexes,
        )

    def select_held_rows(self, task: ReadTask) -> set[Row]:
        """Return the rows of `task` that the directory of every run has, or else a version directory.

        An operator may keep only some of the runs. Directories that share their files by hard links are read once.
        """
        by_files = {self._identify_files(each, task.wedge_index): each for each in task.run_locations}
        run_rows = [self._read_held_rows(location, task) for location in by_files.values()]
        held_rows = set.intersection(*run_rows) if run_rows else set()
        for location in task.version_locations:
            if held_rows != task.rows:
                held_rows |= self._read_held_rows(location, task)
        return held_rows

    def _identify_files(self, location: Location, wedge_index: int) -> frozenset[tuple[int, int]]:
        with name_path_in_errors("read", location.layout.path):
            statuses = map(Path.stat, list_record_paths(location.layout, wedge_index))
            return frozenset((status.st_dev, status.st_ino) for status in statuses)

    def _read_held_rows(self, location: Location, task: ReadTask) -> set[Row]:
        """Return the rows of `task` of which the directory has an intact and durable frame."""
        directory = self.open_directory(location)
        with contextlib.suppress(ForeignFileError):
            wedge = directory.read_wedge(task.wedge_index)
            directory.wedges.confirm_wedge(wedge, has_link=False)
            return task.rows & wedge.rows
        return set()


def _select_own_rows(versions: Versions, wedge: Wedge, task: WriteTask, takes_any_version: bool) -> set[Row]:
    """Return the `versions` that belong in the directory that has `wedge`: at most one for each frame number."""
    listed_rows = [row for file in wedge.files if file.contents for row in file.contents.rows]
    known_rows = [*listed_rows, *(stub.row for stub in wedge.stubs), *wedge.rows]
    candidates = list(reversed(versions))
    if not takes_any_version:
        version_counts = Counter(row[0] for row in {*versions, *known_rows})
        candidates = [
            row for row in candidates if version_counts[row[0]] == 1 and row[0] not in task.conflicting_frames
        ]
        known_rows = [row for row in known_rows if row[0] in task.confirmed_frames]
    rows = {row[0]: row for row in (*candidates, *known_rows, *task.saved_rows)}  # A later row wins.
    return versions.keys() & rows.values()


_processor: WedgeProcessor | None = None  # Each child process sets its own processor.


def _start_child(config: ClusterConfig, registry_id: str, survey: Survey) -> None:
    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    global _processor
    threading.Thread(target=exit_with_parent, daemon=True).start()
    _processor = WedgeProcessor(RecordSource(config, registry_id, survey))


def _run_in_child(method: Callable[[WedgeProcessor, _Task], _Outcome], task: _Task) -> _Outcome:
    assert _processor is not None
    return method(_processor, task)


class WedgePool:
    """Runs methods of `WedgeProcessor`. Threads would not help, because h5py holds one lock for every call.

    The processes are spawned, so a calling script needs an `if __name__ == "__main__"` guard, unless it uses one job.
    """

    def __init__(self, source: RecordSource, job_count: int, report_progress: Callable[[int, int], None]) -> None:
        """`report_progress` gets the number of completed wedges, and the number that `source` has listed so far."""
        self._report_progress = report_progress
        self._completed_count = 0
        self._processor = WedgeProcessor(source)
        self._job_count = job_count
        context, arguments = multiprocessing.get_context("spawn"), (source.config, source.registry_id, source.survey)
        self._executor = ProcessPoolExecutor(job_count, context, _start_child, arguments)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._executor.shutdown(cancel_futures=True)

    def map_tasks(
        self, method: Callable[[WedgeProcessor, _Task], _Outcome], tasks: Iterable[_Task]
    ) -> Iterator[_Outcome]:
        """Yield the outcomes in the order of `tasks`, of which only a few are consumed ahead."""
        for outcome in self._iter_outcomes(method, tasks):
            self._completed_count += 1
            listed_count = self._processor.source.listed_wedge_count
            self._report_progress(self._completed_count, max(listed_count, self._completed_count))
            yield outcome

    def _iter_outcomes(
        self, method: Callable[[WedgeProcessor, _Task], _Outcome], tasks: Iterable[_Task]
    ) -> Iterator[_Outcome]:
        if self._job_count == 1:
            yield from (method(self._processor, task) for task in tasks)
            return
        futures: deque[Future[Any]] = deque()
        try:
            for task in tasks:
                with block_interrupts():  # A submission can start a process.
                    futures.append(self._executor.submit(_run_in_child, method, task))
                if len(futures) >= TASKS_PER_PROCESS * self._job_count:
                    yield futures.popleft().result()
            while futures:
                yield futures.popleft().result()
        except BrokenProcessPool:
            raise WedgelineError("a process of this command was killed; repeat the command to resume") from None
