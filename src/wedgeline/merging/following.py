"""Feeds the accepted results of runs to a `Merger`. It holds no lease and writes nothing, so it can be killed."""

import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING

import msgspec
from pyroaring import BitMap

from wedgeline.archive.losses import LostRecords, iter_readable
from wedgeline.client.archive_reader import ArchiveReadError, NoResultsError
from wedgeline.client.client import Client
from wedgeline.client.readable_run import ReadableRun, Result
from wedgeline.client.result_groups import Groups, ResultGrouper
from wedgeline.client.sources import RunSource
from wedgeline.errors import InvalidRequestError, RunNotFoundError, StorageError, UnavailableError
from wedgeline.merging.duplicates import DuplicateDetector
from wedgeline.merging.merger import Merger
from wedgeline.merging.selection import RunKey, RunSelection, get_run_key
from wedgeline.merging.statistics import HistoryPoint, MergeStatistics, RunProgress, create_history_point
from wedgeline.protocol.acquisition_facts import get_settings_error
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.groups import MISSING_GROUP, normalize_group_by, split_joint_name
from wedgeline.protocol.records import find_wedges, format_numbers
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.units import format_count

if TYPE_CHECKING:
    from wedgeline.client.archived_status import ArchivedRunStatus
    from wedgeline.protocol.status import RunStatus

POLL_INTERVAL = 0.5
CONCURRENT_POLL_COUNT = 32  # A poll takes several round trips to the registry, so those of many runs overlap.
BACKLOG_REPORT_INTERVAL = 2.0  # Seconds of merging between two reports while results are waiting.
HISTORY_GROWTH = 1.15  # The ratio of the crystal counts of consecutive points. A million crystals give under 100.


class _RunCursor:
    """Yields each accepted result of a run. A result that is unreadable is tried again at each poll.

    Metadata can be added after a result. If that moves a frame to another group, the result is yielded again.
    """

    def __init__(
        self, source: RunSource, run: ReadableRun, grouper: ResultGrouper, follows: bool, detector: DuplicateDetector
    ) -> None:
        self.run = run
        self._source = source
        self._grouper = grouper
        self._follows = follows
        self._detector = detector
        self._cursor = 0  # This is the cursor of the last result that was listed.
        self._pending_entries: dict[int, AcceptedResult] = {}  # The entries are keyed by wedge index.
        self._read_wedges = BitMap()
        # While following a run with groups, this maps each merged wedge to its entry and the groups that it is in.
        self._merged_groups: dict[int, tuple[AcceptedResult, Groups]] = {}
        self._has_new_values = False  # Metadata was added, and `_merged_groups` has not been compared with it yet.
        self._is_drained = False
        self._completed_wedge_count = 0  # The run had this many completed wedges at the last complete poll.
        self._lost_wedges: list[int] = []
        self._blocking_frame_count = 0  # The run had this many blocking frames when `_blocked_wedges` was computed.
        self._blocked_wedges = BitMap()
        self._is_frame_count_uncertain = False
        self._late_frame_count = 0
        self._pause_reason: str | None = None
        self._code_difference: str | None = None
        self._parent_code_difference: str | None = None
        self._settings_error = get_settings_error(run.info)
        self._is_short_of_armed_count = False
        self._status: RunStatus | ArchivedRunStatus | None = None  # This is the status of the last `poll_run`.

    def get_progress(self) -> RunProgress:
        return RunProgress(
            len(self._read_wedges),
            self._is_drained,
            self._lost_wedges,
            list(self._blocked_wedges - self._read_wedges),  # An archive's results can be ahead of its manifest.
            self._is_frame_count_uncertain,
            self._grouper.chunk_count,
            self._late_frame_count,
            self._pause_reason,
            self._code_difference,
            self._settings_error,
            self._is_short_of_armed_count,
            self._parent_code_difference,
        )

    def poll_run(self) -> None:
        """List what `iter_new_results` must read. The cursors of different runs may do this at the same time.

        A drained run gets further results if its gaps are filled or excluded.
        """
        try:
            # The status is read before the listing, which is therefore complete if the run is drained.
            self._status = status = self.run.get_status(0)
            self._is_drained &= status.is_drained and status.completed_wedge_count == self._completed_wedge_count
            self._update_gaps(status)
            if not (self._is_drained and isinstance(self._source, Client)):  # A parent's copy can arrive at any time.
                self._parent_code_difference = self.run.get_parent_code_difference() or self._parent_code_difference
            self._list_moved_entries()
            if self._may_have_unread_results():
                self._list_new_entries(status.completed_wedge_count)
        except RunNotFoundError:
            if not self._is_drained:  # A drained run can be deleted during the merge.
                raise

    def _may_have_unread_results(self) -> bool:
        """A lost result can return, from a backup or because its file reaches a copy after the manifest."""
        return not self._is_drained or bool(self._lost_wedges)

    def _update_gaps(self, status: "RunStatus | ArchivedRunStatus") -> None:
        """`status` lists no gap. A cluster's drained run gets no new gap, so those are read only if their size changes.

        A copy of an archive can skip any state, but its status costs no request.
        """
        self._is_frame_count_uncertain = status.is_frame_count_uncertain
        self._late_frame_count, self._pause_reason = status.late_frame_count, status.pause_reason
        self._code_difference, self._is_short_of_armed_count = status.code_difference, status.is_short_of_armed_count
        has_same_count = status.blocking_frame_count == self._blocking_frame_count
        if not status.blocking_frame_count or status.processor is None:
            self._blocked_wedges, self._blocking_frame_count = BitMap(), 0
        elif not (self._is_drained and has_same_count and isinstance(self._source, Client)):
            status = self.run.get_status()
            frames = get_gap_frames(gap for gap in status.gaps if not gap.is_pending)
            frames -= get_gap_frames(status.excluded_frames)
            frames |= get_gap_frames(status.blocking_frames)  # A gap that only a stage excludes blocks it too.
            self._blocked_wedges = find_wedges(frames, self.run.wedge_size)
            self._blocking_frame_count = status.blocking_frame_count

    def iter_new_results(self) -> Iterator[tuple[Result, Groups | None]]:
        """Yield each result with the groups that it had when it was last yielded, or with None the first time."""
        status, self._status = self._status, None  # Each call needs its own `poll_run`.
        if status is None or not self._may_have_unread_results():
            return
        unreachable_wedges = BitMap()  # A receiver that is down may hold their results.

        def is_lost(lost_records: LostRecords, entry: AcceptedResult) -> bool:
            if (is_absent := lost_records.has_object(entry.pointer)) and not lost_records.is_final:
                unreachable_wedges.add(entry.wedge_index)
            return is_absent

        waiting_wedges = self._grouper.find_pending_wedges(list(self._pending_entries.values()))
        entries = [entry for entry in self._pending_entries.values() if entry.wedge_index not in waiting_wedges]
        run_id, is_none_lost = self.run.info.run_id, not (status.lost_result_count or self._lost_wedges)
        pairs = iter_readable(self._source, run_id, entries, self._read_results, is_lost, is_none_lost=is_none_lost)
        for entry, result in pairs:
            self._detector.validate_result(self.run, result)
            del self._pending_entries[entry.wedge_index]
            self._read_wedges.add(entry.wedge_index)
            _, old_groups = self._merged_groups.get(entry.wedge_index, (None, None))
            if self._follows and self._grouper.keys:
                groups = {name: BitMap(frames) for name, frames in result.groups.items()}
                self._merged_groups[entry.wedge_index] = entry, groups
            yield result, old_groups
        if unreachable_wedges and self._follows:
            raise UnavailableError(
                f"the results of wedges {format_numbers(unreachable_wedges)} are on no reachable receiver; "
                "start those that are down, or merge without --follow"
            )
        lost_wedges = BitMap(self._pending_entries) - waiting_wedges
        listed_count = len(self._read_wedges | lost_wedges | waiting_wedges)
        if listed_count < status.completed_wedge_count:  # A packed table or a batch is lost.
            lost_wedges |= BitMap(self.run.get_status().lost_result_wedges) - self._read_wedges
        self._lost_wedges = list(lost_wedges)
        self._is_drained = status.is_drained and not waiting_wedges
        self._completed_wedge_count = status.completed_wedge_count

    def _read_results(self, entries: list[AcceptedResult], timeout: float) -> Iterator[Result]:
        try:
            yield from self.run.read_results(entries, timeout, self._grouper)
        except ArchiveReadError as error:
            if error.is_loss:
                raise
            # The archive is not mounted here, so the results are not lost, and waiting does not help.
            raise StorageError(f"cannot merge run {self.run.name} on this host: {error}") from None

    def _list_new_entries(self, completed_wedge_count: int) -> None:
        """List all results again if some are unaccounted for: the files of an archive can be copied in any order."""
        after = self._cursor
        self._add_entries(self.run.list_accepted_results(after=after))
        if after and len(self._read_wedges | BitMap(self._pending_entries)) < completed_wedge_count:
            self._add_entries(self.run.list_accepted_results())

    def _add_entries(self, entries: list[AcceptedResult]) -> None:
        new_entries = (entry for entry in entries if entry.wedge_index not in self._read_wedges)
        self._pending_entries.update((entry.wedge_index, entry) for entry in new_entries)
        self._cursor = entries[-1].cursor if entries else self._cursor

    def _list_moved_entries(self) -> None:
        """Make each merged result pending again whose frames have changed groups."""
        self._has_new_values |= self._grouper.refresh_values(DEFAULT_TIMEOUT)
        merged = list(self._merged_groups.values()) if self._has_new_values else []
        all_groups = self._grouper.iter_groups([entry for entry, _ in merged], DEFAULT_TIMEOUT)
        for (entry, old_groups), groups in zip(merged, all_groups, strict=True):
            if groups != old_groups:
                self._pending_entries[entry.wedge_index], self._is_drained = entry, False
        self._has_new_values = False


class _RestartError(Exception):
    """The sums of the merger cannot be corrected, so every result must be added again."""


class _Merge:
    """The runs that `merger` has the results of, and how far each has been read."""

    def __init__(
        self, source: RunSource, selection: RunSelection, merger: Merger, group_by: Sequence[str] | None, follows: bool
    ) -> None:
        self._source = source
        self._selection = selection
        self._merger = merger
        self._group_by = group_by
        self._follows = follows
        self._detector = DuplicateDetector(selection.duplicate_remedy)
        self._cursors: dict[RunKey, _RunCursor] = {}
        self._grouped_run: tuple[ReadableRun, list[str]] | None = None  # This is the first run with keys, and those.
        # No merged frame has a value for these keys. This is None until a result with groups is merged.
        self._unknown_keys: list[str] | None = None
        self._reporter = _Reporter(merger, records_history=follows)

    def _update_runs(self) -> None:
        runs = self._selection.list_runs()
        if self._cursors.keys() - set(map(get_run_key, runs)):
            raise _RestartError
        for run in [run for run in runs if get_run_key(run) not in self._cursors]:
            self._detector.add_run(run)
            grouper = ResultGrouper(run, self._group_by)
            if grouper.keys:
                first_run, keys = self._grouped_run = self._grouped_run or (run, grouper.keys)
                if keys != grouper.keys:
                    raise InvalidRequestError(
                        f"run {first_run.name} is grouped by {first_run.info.group_by!r} and run {run.name} by "
                        f"{run.info.group_by!r}, so their groups cannot be merged; choose the keys with --group-by"
                    )
            self._cursors[get_run_key(run)] = _RunCursor(self._source, run, grouper, self._follows, self._detector)
        self._cursors = {key: self._cursors[key] for key in map(get_run_key, runs)}  # A report has this order.
        if not (runs or self._follows):
            raise RunNotFoundError("; ".join(self._selection.warnings))

    def _get_progress(self) -> dict[str, RunProgress]:
        return {cursor.run.name: cursor.get_progress() for cursor in self._cursors.values()}

    def _create_report(self, is_final: bool, outage_warnings: list[str]) -> MergeStatistics:
        key_warnings = [
            f"no merged frame has the metadata key {key!r}; check its spelling, or add its values"
            for key in self._unknown_keys or ()
        ]
        warnings = key_warnings + self._selection.warnings + self._detector.list_warnings() + outage_warnings
        return self._reporter.create_report(is_final, self._get_progress(), warnings)

    def _update_unknown_keys(self, result: Result) -> None:
        if self._grouped_run and result.groups and self._unknown_keys != []:
            keys = self._grouped_run[1]
            rows = [dict(zip(keys, split_joint_name(name, len(keys)), strict=True)) for name in result.groups]
            candidates = self._unknown_keys or keys
            self._unknown_keys = [key for key in candidates if all(row[key] == MISSING_GROUP for row in rows)]

    def _iter_polls(self, outage_warnings: list[str]) -> Iterator[tuple[_RunCursor, Callable[[], None]]]:
        """Yield each cursor with a function that completes its poll. Later polls start early once one has succeeded."""
        executor = DaemonExecutor(CONCURRENT_POLL_COUNT, "wedgeline-merge")
        window: deque[tuple[_RunCursor, Callable[[], None]]] = deque()
        try:
            for index, cursor in enumerate(self._cursors.values()):
                if outage_warnings and cursor.get_progress().is_drained:
                    continue  # Its timeout would delay the warning.
                if outage_warnings or index == 0 or not isinstance(self._source, Client):
                    yield cursor, cursor.poll_run
                    continue
                window.append((cursor, executor.submit(cursor.poll_run).result))
                if len(window) == CONCURRENT_POLL_COUNT:
                    yield window.popleft()
            yield from window
        finally:
            executor.shutdown(wait=False, cancel_futures=True)

    def _iter_additions(self, cursor: _RunCursor, complete_poll: Callable[[], None]) -> Iterator[None]:
        """Add the new results of one run, and yield after each."""
        try:
            complete_poll()
            for result, old_groups in cursor.iter_new_results():
                if old_groups is None:
                    self._merger.add_result(cursor.run, result)
                elif self._merger.can_move_crystals:
                    self._merger.move_crystals(cursor.run, result, old_groups)
                else:
                    raise _RestartError
                self._update_unknown_keys(result)
                self._reporter.extend_history()
                yield
        except RunNotFoundError:
            if self._selection.where:  # The run has been deleted, so it no longer matches.
                raise _RestartError from None
            raise

    def iter_reports(self) -> Iterator[MergeStatistics]:
        follows, is_cluster = self._follows, isinstance(self._source, Client)
        # The files of a run reach a copy of an archive one at a time, and a selection can meet a new run at any poll.
        may_lack_files = not is_cluster and bool(self._selection.where or self._selection.moved_run_names)
        passing_errors = (UnavailableError, StorageError, NoResultsError) if may_lack_files else (UnavailableError,)
        awaited_source = "the cluster" if is_cluster else "files"
        while True:
            outage_warnings: list[str] = []
            try:
                self._update_runs()
            except passing_errors as error:
                if not follows:
                    raise
                outage_warnings.append(f"the selection of runs waits for {awaited_source}: {error}")
            previous_progress, report_time = self._get_progress(), time.monotonic() + BACKLOG_REPORT_INTERVAL
            for cursor, complete_poll in self._iter_polls(outage_warnings):
                try:
                    for _ in self._iter_additions(cursor, complete_poll):
                        if follows and time.monotonic() >= report_time:
                            yield self._create_report(False, outage_warnings)
                            report_time = time.monotonic() + BACKLOG_REPORT_INTERVAL
                except passing_errors as error:
                    if not follows:
                        raise
                    outage_warnings.append(f"the merge of run {cursor.run.name} waits for {awaited_source}: {error}")
            progress = self._get_progress()
            is_drained = not outage_warnings and all(each.is_drained for each in progress.values())
            awaits_results = any(
                progress[name].lost_wedges for name in self._selection.moved_run_names & progress.keys()
            )
            is_final = not follows or (is_drained and not (self._selection.where or awaits_results))
            if is_final and follows and len(progress) > 1 and progress != previous_progress:
                continue  # One run can have become undrained while the results of another were read.
            yield self._create_report(is_final, outage_warnings)
            if is_final:
                return
            time.sleep(POLL_INTERVAL)


def follow_runs(
    client: RunSource,
    run_names: Sequence[str],
    merger: Merger,
    follow: bool = True,
    *,
    where: Mapping[str, str] | None = None,
    exclude: Sequence[str] = (),
    group_by: str | Sequence[str] | None = None,
) -> Iterator[MergeStatistics]:
    """Add the results of runs to `merger`, and yield its statistics. `client` is a cluster or an opened archive.

    With `follow`, yield after each poll, whether or not anything has changed, until every run is drained. An outage of
    the cluster is then a warning. Without it, yield once, with the results that are accepted now, and no history.

    In place of `run_names`, `where` selects runs by their labels, except those whose names match a shell pattern in
    `exclude`. With `follow`, each poll selects again, and the iteration never ends. If a run no longer matches,
    `merger` is cleared and gets the results of the others again. `group_by` replaces the keys of the runs.
    """
    keys = normalize_group_by(group_by)
    selection = RunSelection(client, run_names, where, exclude)
    while True:
        try:
            yield from _Merge(client, selection, merger, keys, follow).iter_reports()
            return
        except _RestartError:
            merger.clear()


def _iter_run_warnings(name: str, progress: RunProgress) -> Iterator[str]:
    if progress.lost_wedges:
        yield (
            f"the results of wedges {format_numbers(progress.lost_wedges)} of run {name} are lost, and are not "
            "merged; restore their files from a backup, or compute them again with `wedgeline run reprocess`"
        )
    if progress.blocked_wedges:
        yield (
            f"wedges {format_numbers(progress.blocked_wedges)} of run {name} lack frames, so they have no result and "
            "are not merged; send those frames again, or exclude them"
        )
    if progress.is_frame_count_uncertain:
        yield f"run {name} has an uncertain frame count, so it may have had further frames"
    if progress.late_frame_count:
        yield (
            f"run {name} has {format_count(progress.late_frame_count, 'late frame')}, which no result covers; "
            "`wedgeline run reprocess` processes them"
        )
    if progress.settings_error:
        yield f"run {name} may have the wrong labels, geometry or processor: {progress.settings_error}"
    if progress.pause_reason:
        yield f"run {name} is paused: {progress.pause_reason}"
    if progress.code_difference:
        yield f"run {name} may mix the results of two programs: {progress.code_difference}"
    if progress.parent_code_difference:
        yield f"the parent of run {name} may have found its hits with two programs: {progress.parent_code_difference}"


class _Reporter:
    """Adds progress and history to the statistics of `merger`, which it computes only after a new result."""

    def __init__(self, merger: Merger, records_history: bool) -> None:
        self._merger = merger
        self._records_history = records_history
        self._history: list[HistoryPoint] = []
        self._statistics: MergeStatistics | None = None

    def extend_history(self) -> None:
        """Call this after each result."""
        self._statistics = None
        last_count = self._history[-1].total.crystal_count if self._history else 0
        if self._records_history and self._merger.crystal_count > last_count * HISTORY_GROWTH:
            self._statistics = self._merger.get_statistics(is_final=False)
            self._history.append(create_history_point(self._statistics))

    def create_report(self, is_final: bool, runs: dict[str, RunProgress], warnings: list[str]) -> MergeStatistics:
        if self._statistics is None or is_final:
            self._statistics = self._merger.get_statistics(is_final)
        history, current_point = self._history.copy(), create_history_point(self._statistics)
        if history and history[-1] != current_point:
            history.append(current_point)
        run_warnings = [warning for name, progress in runs.items() for warning in _iter_run_warnings(name, progress)]
        # Users often arm generously, so one warning names all such runs.
        if short_names := ", ".join(name for name, progress in runs.items() if progress.is_short_of_armed_count):
            run_warnings.append(f"these runs have fewer frames than were armed, and may lack the rest: {short_names}")
        warnings = self._statistics.warnings + run_warnings + warnings
        return msgspec.structs.replace(self._statistics, runs=runs, history=history, warnings=warnings)
