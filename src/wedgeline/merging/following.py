"""Feeds the accepted results of runs to a `Merger`. It holds no lease and writes nothing, so it can be killed."""

import itertools
import time
from collections.abc import Iterator, Sequence

import msgspec
from pyroaring import BitMap

from wedgeline.archive.losses import LostRecords, iter_readable
from wedgeline.client.archive_reader import ArchiveReadError
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.client.run_reader import Result
from wedgeline.errors import (
    InvalidRequestError,
    RunNotFoundError,
    StorageError,
    UnavailableError,
)
from wedgeline.merging.merger import Merger
from wedgeline.merging.statistics import HistoryPoint, MergeStatistics, RunProgress, create_history_point
from wedgeline.protocol.control import AcceptedResult, FrameTable, GetFrameTable
from wedgeline.protocol.limits import MAX_WEDGE_SIZE
from wedgeline.protocol.records import format_numbers, unpack_rows
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

POLL_INTERVAL = 0.5
BACKLOG_REPORT_INTERVAL = 2.0  # Seconds of merging between two reports while results are waiting.
HISTORY_GROWTH = 1.15  # The ratio of the crystal counts of consecutive points. A million crystals give under 100.
COMPARISON_MARGIN = 100  # Frames on each side of a wedge that are compared too, because a wedge can have only one.


class _DuplicateDetector:
    """Refuses two runs with equal frames in different frame sets, such as a run and its import.

    The saved frames decide, so this also covers two imports of one directory. An import can be incomplete or still
    arriving, so a pair of runs is compared before each of their results until their common frames show a difference.
    """

    def __init__(self, runs: list[Run]) -> None:
        self._undecided_runs = {run.name: {other.name: other for other in runs if other is not run} for run in runs}
        # The checksums are keyed by a pair of run names.
        self._common_checksums: dict[frozenset[str], set[tuple[int, int]]] = {}

    def validate_wedge(self, run: Run, wedge_index: int) -> None:
        first_frame = max(0, wedge_index * run.wedge_size - COMPARISON_MARGIN)
        frame_count = min(run.wedge_size + 2 * COMPARISON_MARGIN, MAX_WEDGE_SIZE)
        other_runs = self._undecided_runs[run.name]
        checksums = _fetch_checksums(run, first_frame, frame_count) if other_runs else {}
        for other in list(other_runs.values()):
            try:
                other_checksums = _fetch_checksums(other, first_frame, frame_count)
            except RunNotFoundError:  # A drained run can be deleted during the merge.
                del other_runs[other.name]
                continue
            pairs = {(checksums[number], other_checksums[number]) for number in checksums.keys() & other_checksums}
            common_checksums = self._common_checksums.setdefault(frozenset((run.name, other.name)), set())
            if any(first != second for first, second in pairs):
                del other_runs[other.name], self._undecided_runs[other.name][run.name]
                continue
            common_checksums.update(first for first, _ in pairs)
            if len(common_checksums) > 1:  # One repeated payload, such as a blank image, can be in unrelated runs.
                raise _create_duplicate_error(other, run)


def _fetch_checksums(run: Run, first_frame: int, frame_count: int) -> dict[int, tuple[int, int]]:
    """Return the size and checksum of each saved frame by number, except where the registry has lost them."""
    info = run.info
    request = GetFrameTable(info.run_id, first_frame, frame_count, awaits_reports=False)
    rows = unpack_rows(run.registry.call(request, FrameTable, DEFAULT_TIMEOUT).table)
    return {number: (size, checksum) for number, size, checksum in rows if size}


def _create_duplicate_error(first: Run, second: Run) -> InvalidRequestError:
    return InvalidRequestError(
        f"runs {first.name} and {second.name} have the same frames, so their crystals would be merged twice; "
        "name only one of them"
    )


class _RunCursor:
    """Yields each accepted result of a run once. A result that is unreadable is tried again at each poll."""

    def __init__(self, client: Client, run: Run, awaits_receivers: bool, detector: _DuplicateDetector) -> None:
        self.run = run
        self._detector = detector
        self._awaits_receivers = awaits_receivers
        self._client = client
        self._cursor = 0  # This is the cursor of the last result that was listed.
        self._pending_entries: dict[int, AcceptedResult] = {}  # The entries are keyed by wedge index.
        self._read_wedges = BitMap()
        self._is_drained = False
        self._completed_wedge_count = 0  # The run had this many completed wedges at the last complete poll.
        self._lost_wedges: list[int] = []

    def get_progress(self) -> RunProgress:
        return RunProgress(len(self._read_wedges), self._is_drained, self._lost_wedges)

    def iter_new_results(self) -> Iterator[Result]:
        """A drained run gets further results if its gaps are filled or excluded."""
        try:
            # The status is read before the listing, which is therefore complete if the run is drained.
            status = self.run.get_status(0)
            self._is_drained &= status.is_drained and status.completed_wedge_count == self._completed_wedge_count
            if not self._is_drained:
                self._list_new_entries()
        except RunNotFoundError:
            if self._is_drained:  # A drained run can be deleted during the merge.
                return
            raise
        if self._is_drained:
            return
        unreachable_wedges = BitMap()  # A receiver that is down may hold their results.

        def is_lost(lost_records: LostRecords, entry: AcceptedResult) -> bool:
            if (is_absent := lost_records.has_object(entry.pointer)) and not lost_records.is_final:
                unreachable_wedges.add(entry.wedge_index)
            return is_absent

        for entry, result in iter_readable(
            self._client,
            self.run.info.run_id,
            list(self._pending_entries.values()),
            self._read_results,
            is_lost,
        ):
            self._detector.validate_wedge(self.run, entry.wedge_index)
            del self._pending_entries[entry.wedge_index]
            self._read_wedges.add(entry.wedge_index)
            yield result
        if unreachable_wedges and self._awaits_receivers:
            raise UnavailableError(
                f"the results of wedges {format_numbers(unreachable_wedges)} are on no reachable receiver; "
                "start those that are down, or merge without --follow"
            )
        lost_wedges = BitMap(self._pending_entries)
        if len(self._read_wedges) + len(lost_wedges) < status.completed_wedge_count:  # A packed table is lost.
            lost_wedges.update(self.run.get_status().lost_result_wedges)
        self._lost_wedges = list(lost_wedges - self._read_wedges)
        self._is_drained, self._completed_wedge_count = status.is_drained, status.completed_wedge_count

    def _read_results(self, entries: list[AcceptedResult], timeout: float) -> Iterator[Result]:
        try:
            yield from self.run.read_results(entries, timeout)
        except ArchiveReadError as error:
            if error.directory_ids:
                raise
            # The archive is not mounted here, so the results are not lost, and waiting does not help.
            raise StorageError(f"cannot merge run {self.run.name} on this host: {error}") from None

    def _list_new_entries(self) -> None:
        entries = self.run.list_accepted_results(after=self._cursor)
        self._pending_entries.update((entry.wedge_index, entry) for entry in entries)
        self._cursor = entries[-1].cursor if entries else self._cursor


def follow_runs(
    client: Client, run_names: Sequence[str], merger: Merger, follow: bool = True
) -> Iterator[MergeStatistics]:
    """Add the results of the runs to `merger`, and yield its statistics.

    With `follow`, yield after each poll, whether or not anything has changed, until every run is drained. An outage of
    the cluster is then a warning. Without it, yield once, with the results that are accepted now, and no history.
    """
    runs = [client.get_run(name) for name in run_names]
    _validate_runs(runs)
    detector = _DuplicateDetector(runs)
    cursors = [_RunCursor(client, run, awaits_receivers=follow, detector=detector) for run in runs]
    reporter = _Reporter(merger, cursors, records_history=follow)
    while True:
        outage_warnings: list[str] = []
        previous_progress = [cursor.get_progress() for cursor in cursors]
        report_time = time.monotonic() + BACKLOG_REPORT_INTERVAL
        for cursor in cursors:
            if outage_warnings and cursor.get_progress().is_drained:
                continue  # Its timeout would delay the warning.
            try:
                for result in cursor.iter_new_results():
                    merger.add_result(cursor.run, result)
                    reporter.extend_history()
                    if follow and time.monotonic() >= report_time:
                        yield reporter.create_report(False, outage_warnings)
                        report_time = time.monotonic() + BACKLOG_REPORT_INTERVAL
            except UnavailableError as error:
                if not follow:
                    raise
                outage_warnings.append(f"the merge of run {cursor.run.name} waits for the cluster: {error}")
        progress = [cursor.get_progress() for cursor in cursors]
        is_final = not follow or (not outage_warnings and all(each.is_drained for each in progress))
        if is_final and follow and len(cursors) > 1 and progress != previous_progress:
            continue  # One run can have become undrained while the results of another were read.
        yield reporter.create_report(is_final, outage_warnings)
        if is_final:
            return
        time.sleep(POLL_INTERVAL)


def _validate_runs(runs: list[Run]) -> None:
    if not runs:
        raise InvalidRequestError("name at least one run to merge")
    for run in runs:
        if run.processor is None:
            raise InvalidRequestError(f"run {run.name} has no processor, so it has no results to merge")
    for first, second in itertools.combinations(runs, 2):
        if first.info.frame_set_id == second.info.frame_set_id:
            raise _create_duplicate_error(first, second)
        if len({first.info.group_by, second.info.group_by} - {None}) > 1:
            raise InvalidRequestError(
                f"run {first.name} is grouped by {first.info.group_by!r} and run {second.name} by "
                f"{second.info.group_by!r}, so their groups cannot be merged"
            )


class _Reporter:
    """Adds progress and history to the statistics of `merger`, which it computes only after a new result."""

    def __init__(self, merger: Merger, cursors: list[_RunCursor], records_history: bool) -> None:
        self._merger = merger
        self._cursors = cursors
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

    def create_report(self, is_final: bool, outage_warnings: list[str]) -> MergeStatistics:
        if self._statistics is None or is_final:
            self._statistics = self._merger.get_statistics(is_final)
        history, current_point = self._history.copy(), create_history_point(self._statistics)
        if history and history[-1] != current_point:
            history.append(current_point)
        runs = {cursor.run.name: cursor.get_progress() for cursor in self._cursors}
        loss_warnings = [
            f"the results of wedges {format_numbers(progress.lost_wedges)} of run {name} are lost, and are not "
            "merged; `wedgeline run reprocess` computes them again"
            for name, progress in runs.items()
            if progress.lost_wedges
        ]
        warnings = self._statistics.warnings + loss_warnings + outage_warnings
        return msgspec.structs.replace(self._statistics, runs=runs, history=history, warnings=warnings)
