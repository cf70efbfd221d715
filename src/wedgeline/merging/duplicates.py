"""Refuses to merge two runs that have the same frames, because their crystals would count twice."""

import itertools
from collections import defaultdict

from pyroaring import BitMap

from wedgeline.client.readable_run import ReadableRun
from wedgeline.errors import InvalidRequestError, RunNotFoundError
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
    Frame 0 shows that for nearly all pairs, so the runs are indexed by it, and those pairs cost nothing.
    """

    def __init__(self, remedy: str) -> None:
        self._remedy = remedy
        self._runs_by_frame_set: dict[tuple[str, int], ReadableRun] = {}
        # The key None is that of the runs whose frame 0 is absent, or has not been read yet.
        self._runs_by_first_frame: defaultdict[_Checksum | None, set[ReadableRun]] = defaultdict(set)
        self._first_frames: dict[ReadableRun, _Checksum] = {}
        self._unread_runs: set[ReadableRun] = set()
        self._different_pairs: set[frozenset[ReadableRun]] = set()
        self._common_checksums: defaultdict[frozenset[ReadableRun], set[_Checksum]] = defaultdict(set)

    def add_run(self, run: ReadableRun) -> None:
        if (other := self._runs_by_frame_set.get(key := (run.registry_id, run.info.frame_set_id))) is not None:
            raise self._create_error(other, run)
        self._runs_by_frame_set[key] = run
        self._runs_by_first_frame[None].add(run)
        self._unread_runs.add(run)

    def validate_wedge(self, run: ReadableRun, wedge_index: int) -> None:
        if len(self._runs_by_frame_set) == 1:
            return
        if run not in self._first_frames:
            self._unread_runs.add(run)
        self._index_unread_runs()
        if first_frame := self._first_frames.get(run):
            other_runs = self._runs_by_first_frame[first_frame] | self._runs_by_first_frame[None]
        else:
            other_runs = set(self._runs_by_frame_set.values())
        start = wedge_index * run.wedge_size
        numbers = range(max(0, start - COMPARISON_MARGIN), start + run.wedge_size + COMPARISON_MARGIN)
        checksums = None
        for other in other_runs - {run}:
            if (pair := frozenset((run, other))) in self._different_pairs:
                continue
            if not (checksums := checksums or _fetch_checksums(run, numbers)):
                return
            other_checksums = _fetch_checksums(other, numbers)
            common_numbers = checksums.keys() & other_checksums
            if any(checksums[number] != other_checksums[number] for number in common_numbers):
                self._different_pairs.add(pair)
                continue
            self._common_checksums[pair].update(checksums[number] for number in common_numbers)
            if len(self._common_checksums[pair]) > 1:  # One repeated payload, such as a blank image, proves nothing.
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


def _fetch_checksums(run: ReadableRun, numbers: range) -> dict[int, _Checksum]:
    """Return the size and checksum of each saved frame by number, except where the source has lost them."""
    try:
        frames = BitMap(range(numbers.start, min(numbers.stop, MAX_FRAME_COUNT)))
        rows = run.iter_frame_rows(frames, DEFAULT_TIMEOUT, awaits_reports=False)
        return {number: (size, checksum) for number, size, checksum in rows if size}
    except RunNotFoundError:  # A drained run can be deleted during the merge.
        return {}
