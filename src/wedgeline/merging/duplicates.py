"""Refuses to merge two runs that have the same frames, because their crystals would count twice."""

import functools
import itertools
from collections import defaultdict

from pyroaring import BitMap

from wedgeline.client.readable_run import ReadableRun, Result
from wedgeline.errors import InvalidRequestError, RunNotFoundError
from wedgeline.merging.merger import find_crystal_frames
from wedgeline.merging.selection import format_run_names
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

COMPARISON_MARGIN = 100  # Frames on each side of a wedge that are compared too, because a wedge can have only one.
CONCURRENT_READ_COUNT = 32  # Frame 0 of this many runs is looked up at a time, because each takes a round trip.

_Checksum = tuple[int, int]  # The size and the checksum of a frame.


class DuplicateDetector:
    """Refuses two runs over one frame set, and two runs with equal frames, such as a run and its import.

    The saved frames decide, so this also covers two imports of one directory. An import can be incomplete or still
    arriving, so a pair of runs is compared before each of their results until their common frames show a difference.
    Frame 0 shows that for nearly all pairs, so the runs are indexed by it, and those pairs cost nothing. Equal frames
    count only once one of them has a crystal, because any two runs can start with blank images.

    An archive without its wedge files has no checksums. The origin that an import records then decides, and a run from
    before 0.4.2, which has no such record, gets a warning.
    """

    def __init__(self, remedy: str) -> None:
        self._remedy = remedy
        self._runs_by_frame_set: dict[tuple[str, int], ReadableRun] = {}
        # The key None is that of the runs whose frame 0 is absent, or has not been read yet.
        self._runs_by_first_frame: defaultdict[_Checksum | None, set[ReadableRun]] = defaultdict(set)
        self._first_frames: dict[ReadableRun, _Checksum] = {}
        self._runs_by_origin: defaultdict[str, list[ReadableRun]] = defaultdict(list)
        self._has_unknown_origin = False
        self._uncompared_names: set[str] = set()  # These runs have crystals in frames whose checksums are unknown.
        self._unread_runs: set[ReadableRun] = set()
        self._different_pairs: set[frozenset[ReadableRun]] = set()
        self._common_checksums: defaultdict[frozenset[ReadableRun], set[_Checksum]] = defaultdict(set)

    def add_run(self, run: ReadableRun) -> None:
        if (other := self._runs_by_frame_set.get(key := (run.registry_id, run.info.frame_set_id))) is not None:
            raise self._create_error(other, run)
        self._runs_by_frame_set[key] = run
        self._runs_by_first_frame[None].add(run)
        self._unread_runs.add(run)
        self._runs_by_origin[run.info.format_origin(run.registry_id)].append(run)
        self._has_unknown_origin |= run.info.import_origin is None

    def list_warnings(self) -> list[str]:
        if not (self._has_unknown_origin and self._uncompared_names):
            return []
        return [
            f"the frames of runs {format_run_names(sorted(self._uncompared_names))} cannot be compared with those of "
            "the others, because their wedge files are absent; if one run is an import of another from before 0.4.2, "
            "its crystals are merged twice"
        ]

    def validate_result(self, run: ReadableRun, result: Result) -> None:
        if len(self._runs_by_frame_set) == 1:
            return
        start = result.wedge_index * run.wedge_size
        numbers = range(max(0, start - COMPARISON_MARGIN), start + run.wedge_size + COMPARISON_MARGIN)
        get_checksums = functools.cache(lambda each: _fetch_checksums(each, numbers))
        get_crystal_frames = functools.cache(lambda: find_crystal_frames(run, result))
        for other in self._runs_by_origin[run.info.format_origin(run.registry_id)]:
            for number in get_crystal_frames() & get_checksums(other).keys() if other is not run else ():
                checksum, other_checksum = get_checksums(run).get(number), get_checksums(other)[number]
                if checksum is None or other_checksum in (None, checksum):
                    raise self._create_error(other, run)
        if run not in self._first_frames:
            self._unread_runs.add(run)
        self._index_unread_runs()
        if first_frame := self._first_frames.get(run):
            other_runs = self._runs_by_first_frame[first_frame] | self._runs_by_first_frame[None]
        else:
            other_runs = set(self._runs_by_frame_set.values())
        for other in other_runs - {run}:
            if (pair := frozenset((run, other))) in self._different_pairs:
                continue
            checksums = {number: checksum for number, checksum in get_checksums(run).items() if checksum}
            if self._has_unknown_origin and len(checksums) < len(get_checksums(run)):
                self._uncompared_names.update([run.name] if get_crystal_frames() - checksums.keys() else [])
            if not checksums:
                return
            common_numbers = {number for number in checksums if get_checksums(other).get(number)}
            if any(checksums[number] != get_checksums(other)[number] for number in common_numbers):
                self._different_pairs.add(pair)
                continue
            self._common_checksums[pair].update(checksums[number] for number in common_numbers)
            # One repeated payload proves nothing.
            if len(self._common_checksums[pair]) > 1 and common_numbers & get_crystal_frames():
                raise self._create_error(other, run)

    def _index_unread_runs(self) -> None:
        runs, executor = list(self._unread_runs), DaemonExecutor(CONCURRENT_READ_COUNT, "wedgeline-merge")
        try:
            for run, checksums in zip(
                runs, executor.map(_fetch_checksums, runs, itertools.repeat(range(1))), strict=True
            ):
                self._unread_runs.remove(run)
                if checksum := checksums.get(0):
                    self._first_frames[run] = checksum
                    self._runs_by_first_frame[None].remove(run)
                    self._runs_by_first_frame[checksum].add(run)
        finally:
            executor.shutdown(wait=False, cancel_futures=True)

    def _create_error(self, first: ReadableRun, second: ReadableRun) -> InvalidRequestError:
        return InvalidRequestError(
            f"runs {first.name} and {second.name} have the same frames, so their crystals would be merged twice; "
            + self._remedy
        )


def _fetch_checksums(run: ReadableRun, numbers: range) -> dict[int, _Checksum | None]:
    """Return the size and checksum of each saved frame by number, or None where the source lacks them."""
    try:
        frames = BitMap(range(numbers.start, min(numbers.stop, MAX_FRAME_COUNT)))
        rows = run.iter_frame_rows(frames, DEFAULT_TIMEOUT, awaits_reports=False)
        return {number: (size, checksum) if size else None for number, size, checksum in rows}
    except RunNotFoundError:  # A drained run can be deleted during the merge.
        return {}
