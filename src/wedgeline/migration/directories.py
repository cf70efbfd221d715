"""`wedgeline migrate`: upgrades an archive or an export in place, in parallel processes.

The directories that share wedge files are migrated together, so that they go on sharing them. Each process needs free
space for one wedge file. A run is completed once all its wedges are converted, and a failure stops only the runs that
it concerns.
"""

import contextlib
import logging
import multiprocessing
import os
import signal
import threading
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, BrokenExecutor, Executor, Future, ProcessPoolExecutor, wait
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar

from wedgeline.archive.pool import disable_blas_threads
from wedgeline.errors import InvalidRequestError, StorageError, WedgelineError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.migration import old_layout
from wedgeline.migration.planning import DirectoryPlan, RunPlan, plan_directory
from wedgeline.migration.results import update_exported_results
from wedgeline.migration.runs import complete_run
from wedgeline.migration.wedges import OldWedge, convert_wedge, get_inode
from wedgeline.protocol.gaps import format_gaps
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.storage.migration_lock import lock_for_migration

# Only this many tasks are submitted at a time, so that the completion of a run does not wait behind all other wedges.
TASKS_PER_PROCESS = 2

logger = logging.getLogger(__name__)

_Item = TypeVar("_Item")


class Finding(NamedTuple):
    """`unverified`: no damage is known, and no checksum exists. `failed`: the run needs another migration."""

    kind: Literal["unverified", "damaged", "earlier archive", "failed"]
    directory: Path
    run_name: str | None
    text: str


@dataclass
class MigrationReport:
    migrated_run_count: int = 0
    current_run_count: int = 0  # These runs had the present format, and only their derived files were checked.
    converted_wedge_count: int = 0
    converted_bytes: int = 0
    findings: list[Finding] = field(default_factory=list)


def migrate_path(
    path: Path,
    process_count: int,
    report_finding: Callable[[Finding], None] = lambda _: None,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
    repairs_current_runs: bool = True,
) -> MigrationReport:
    """`path` is an archive, the directory of one of its runs, or an export. One process means this process.

    With `repairs_current_runs`, the derived files of the runs that need no migration are brought up to date too.
    """
    if not path.is_dir():
        raise InvalidRequestError(f"{path} is not a directory; name an archive, a run's directory in it, or an export")
    with _lock_archive(path), _create_executor(process_count) as executor:
        with name_path_in_errors("read", path):
            directories = _list_directories(path)
        migration = _Migration(executor, TASKS_PER_PROCESS * process_count, report_finding, report_progress)
        try:
            plans = migration.plan_directories(directories)
            if not (any(plan.runs for plan in plans) or migration.report.findings or (path / MARKER_NAME).exists()):
                raise InvalidRequestError(f"neither {path} nor a directory in it has the files of a run")
            for plan in () if repairs_current_runs else plans:
                plan.runs[:] = [run for run in plan.runs if run.is_unmigrated or run.has_old_wedge_files]
            migration.execute_plans(plans)
            migration.update_exported_results(directories if repairs_current_runs else [])
        except BrokenExecutor:
            raise StorageError("a process of the migration was killed; nothing is lost, repeat the command") from None
    return migration.report


def _lock_archive(path: Path) -> contextlib.AbstractContextManager[None]:
    for archive_path in (path, path.resolve().parent):
        if (archive_path / MARKER_NAME).exists():
            report_wait = partial(logger.warning, "waiting for another migration of %s to end", archive_path)
            return lock_for_migration(archive_path, report_wait)
    return contextlib.nullcontext()


def _list_subdirectories(path: Path) -> list[Path]:
    """`lost+found` and the runs of another account's cluster are not readable."""
    paths = (each for each in sorted(path.iterdir()) if each.is_dir() and not each.name.startswith("."))
    return [each for each in paths if os.access(each, os.R_OK | os.X_OK)]


def _list_directories(path: Path) -> list[Path]:
    """For one run of an archive, also return the directories with which it shares an old file."""
    archive_path = path.resolve().parent
    if not (archive_path / MARKER_NAME).exists() or (path / MARKER_NAME).exists():
        return list({each.resolve(): each for each in reversed([path, *_list_subdirectories(path)])}.values())[::-1]

    def list_inodes(directory: Path) -> list[tuple[int, int]]:
        wedges = old_layout.list_wedge_paths(directory).values()
        return [get_inode(each) for paths_by_index in wedges for paths in paths_by_index.values() for each in paths]

    if not list_inodes(path):
        return [path]
    groups = _group_by_shared_keys(
        list({path.resolve(), *map(Path.resolve, _list_subdirectories(archive_path))}), list_inodes
    )
    return sorted(next(group for group in groups if path.resolve() in group))


def _group_by_shared_keys(items: list[_Item], list_keys: Callable[[_Item], Iterable[Hashable]]) -> list[list[_Item]]:
    """Return the connected components of `items`, of which two are adjacent if they have a key in common."""
    parents, first_indexes = list(range(len(items))), dict[Hashable, int]()

    def find_root(index: int) -> int:
        while parents[index] != index:
            index = parents[index]
        return index

    for index, item in enumerate(items):
        for key in list_keys(item):
            low_root, high_root = sorted((find_root(first_indexes.setdefault(key, index)), find_root(index)))
            parents[high_root] = low_root
    groups = defaultdict(list)
    for index, item in enumerate(items):
        groups[find_root(index)].append(item)
    return list(groups.values())


def _get_writing_order(wedge: OldWedge) -> tuple[bool, bool]:
    """The run that stored the frames writes the shared file, which then has its name and its geometry."""
    return wedge.series.data_name != wedge.series.run_name, wedge.paths[0].is_symlink()


class _Migration:
    def __init__(
        self,
        executor: Executor,
        max_task_count: int,
        report_finding: Callable[[Finding], None],
        report_progress: Callable[[int, int], None],
    ) -> None:
        self.report = MigrationReport()
        self._executor = executor
        self._max_task_count = max_task_count
        self._report_finding = report_finding
        self._report_progress = report_progress
        self._runs: dict[Path, list[RunPlan]] = {}  # The plans are keyed by directory.
        # This counts the unconverted wedges for each directory and run name.
        self._pending_counts: Counter[tuple[Path, str]] = Counter()
        self._failed_runs: set[tuple[Path, str]] = set()
        self._ready_runs: deque[RunPlan] = deque()

    def _add_finding(self, finding: Finding) -> None:
        self.report.findings.append(finding)
        self._report_finding(finding)

    def plan_directories(self, directories: list[Path]) -> list[DirectoryPlan]:
        """What no checksum confirms is reported here, because only the unchanged old files show it."""
        plans = []
        for directory, future in [(each, self._executor.submit(_prepare_directory, each)) for each in directories]:
            try:
                plans.append(plan := future.result())
            except WedgelineError as error:
                self._add_finding(Finding("failed", directory, None, str(error)))
                continue
            self._runs[directory] = plan.runs
            for run in plan.runs:
                for text in run.limits:
                    self._add_finding(Finding("unverified", directory, run.layout.run_name, text))
        return plans

    def _list_users(self, wedges: list[OldWedge]) -> list[RunPlan]:
        series = (wedge.series for wedge in wedges)
        return [run for each in series for run in self._runs[each.directory] if each.data_name in run.data_names]

    def execute_plans(self, plans: list[DirectoryPlan]) -> None:
        wedges = [wedge for plan in plans for wedge in plan.wedges]
        groups = _group_by_shared_keys(
            wedges, lambda wedge: [(wedge.wedge_index, get_inode(each)) for each in wedge.paths]
        )
        queued_groups = deque(sorted(group, key=_get_writing_order) for group in groups)
        self._pending_counts.update(map(_get_key, self._list_users(wedges)))
        self._ready_runs.extend(run for plan in plans for run in plan.runs if not self._pending_counts[_get_key(run)])
        tasks: dict[Future[Any], RunPlan | list[OldWedge]] = {}
        while tasks or queued_groups or self._ready_runs:
            while len(tasks) < self._max_task_count and (queued_groups or self._ready_runs):
                if self._ready_runs:
                    run = self._ready_runs.popleft()
                    tasks[self._executor.submit(complete_run, run)] = run
                elif self._failed_runs.issuperset(map(_get_key, self._list_users(group := queued_groups.popleft()))):
                    continue
                else:
                    tasks[self._executor.submit(convert_wedge, group)] = group
            for future in wait(tasks, return_when=FIRST_COMPLETED).done:
                self._handle_outcome(tasks.pop(future), future)
            self._report_progress(max(0, len(groups) - len(queued_groups) - len(tasks)), len(groups))

    def update_exported_results(self, directories: list[Path]) -> None:
        """Undo what a backup has done to the outputs of `export results` in `directories`."""
        for directory, future in [(each, self._executor.submit(update_exported_results, each)) for each in directories]:
            try:
                future.result()
            except WedgelineError as error:
                self._add_finding(Finding("failed", directory, None, str(error)))

    def _handle_outcome(self, task: RunPlan | list[OldWedge], future: Future[Any]) -> None:
        runs = [task] if isinstance(task, RunPlan) else self._list_users(task)
        try:
            outcome = future.result()
        except WedgelineError as error:
            for key in dict.fromkeys(map(_get_key, runs)):
                if key not in self._failed_runs:
                    self._failed_runs.add(key)
                    self._add_finding(Finding("failed", *key, str(error)))
            return
        if isinstance(task, RunPlan):
            problems, earlier_gaps = outcome
            is_migrated = task.is_unmigrated or task.has_old_wedge_files
            self.report.migrated_run_count += is_migrated
            self.report.current_run_count += not is_migrated
            for text in problems:
                self._add_finding(Finding("damaged", *_get_key(task), text))
            if earlier_gaps:
                text = f"frames {format_gaps(earlier_gaps)} are {earlier_gaps[0].reason}; migrate that archive too"
                self._add_finding(Finding("earlier archive", *_get_key(task), text))
            return
        self.report.converted_wedge_count += outcome is not None
        self.report.converted_bytes += outcome or 0
        for run in runs:
            self._pending_counts[_get_key(run)] -= 1
            if not self._pending_counts[_get_key(run)]:
                self._ready_runs.append(run)


def _get_key(run: RunPlan) -> tuple[Path, str]:
    return run.layout.path, run.layout.run_name


def _prepare_directory(path: Path) -> DirectoryPlan:
    plan = plan_directory(path)
    if any(run.is_unmigrated for run in plan.runs):
        with name_path_in_errors("write to", path):
            old_layout.remove_partial_files(path)
    return plan


class _InlineExecutor(Executor):
    def submit(self, function: Callable[..., _Item], /, *arguments: Any, **keywords: Any) -> Future[_Item]:
        future: Future[_Item] = Future()
        try:
            future.set_result(function(*arguments, **keywords))
        except WedgelineError as error:
            future.set_exception(error)
        return future


@contextlib.contextmanager
def _create_executor(process_count: int) -> Iterator[Executor]:
    """Threads would not help, because h5py holds one lock for every call into HDF5."""
    if process_count == 1:
        yield _InlineExecutor()
        return
    disable_blas_threads()
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), _initialize_process)
    try:
        yield executor
    finally:
        executor.shutdown(cancel_futures=True)


def _initialize_process() -> None:
    """Make the process end at once, and silently, with its parent or on Ctrl-C. Any step can be interrupted."""

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_DFL)
    threading.Thread(target=exit_with_parent, daemon=True).start()
