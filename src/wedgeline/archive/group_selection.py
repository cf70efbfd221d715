"""`export results --group`: the part of each result that belongs to one group."""

import logging
from collections.abc import Sequence

from pyroaring import BitMap

from wedgeline.client.readable_run import ReadableRun
from wedgeline.client.result_groups import Groups, ResultGrouper
from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.formats.crystfel import FORMAT_LINE
from wedgeline.formats.result_file import ResultFormat
from wedgeline.formats.result_selection import select_chunks, select_experiments
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.groups import (
    CONFLICT_GROUP,
    MAX_RESULT_GROUP_COUNT,
    MISSING_GROUP,
    OVERFLOW_GROUP,
    get_sort_key,
    split_joint_name,
)
from wedgeline.protocol.records import format_numbers
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

logger = logging.getLogger(__name__)


def detect_format(payload: bytes) -> ResultFormat:
    return "crystfel" if payload.startswith(FORMAT_LINE) else "dials"


class GroupSelection:
    """The frames of the group `name` in each result of a run. `group_by` defaults to the run's own."""

    def __init__(self, run: ReadableRun, name: str, group_by: Sequence[str] | None) -> None:
        self._run = run
        self._grouper = ResultGrouper(run, group_by)
        self._groups: dict[int, Groups] = {}  # The groups are keyed by wedge index.
        self._has_new_values = False  # Values were added since `_groups` was last computed in full.
        self.name = name
        self.keys = self._grouper.keys
        # A result has other frames in the group than it had when it was last selected. The caller clears this.
        self.has_moved_frames = False
        if not self.keys:
            raise InvalidRequestError(
                f"run {run.name} was created without group_by, so it has no groups; name a key with --group-by"
            )
        if name == OVERFLOW_GROUP:
            raise InvalidRequestError(f"{OVERFLOW_GROUP} is a sum of several groups; name one of their values")

    def update_groups(self, entries: list[AcceptedResult]) -> None:
        """Find the groups of the new ones of `entries`, and of all of them if metadata has been added."""
        self._has_new_values |= self._grouper.refresh_values(DEFAULT_TIMEOUT)
        entries = [entry for entry in entries if self._has_new_values or entry.wedge_index not in self._groups]
        for entry, groups in zip(entries, self._grouper.iter_groups(entries, DEFAULT_TIMEOUT), strict=True):
            self.has_moved_frames |= self._groups.get(entry.wedge_index, groups).get(self.name) != groups.get(self.name)
            self._groups[entry.wedge_index] = groups
        self._has_new_values = False

    def require_group(self) -> None:
        """Refuse a group that no result has, and warn of the frames whose group is unknown."""
        names = {name for groups in self._groups.values() for name in groups}
        if names.isdisjoint((self.name, OVERFLOW_GROUP)):
            raise InvalidRequestError(
                f"no result of run {self._run.name} has a frame whose {','.join(self.keys)} is {self.name!r:.200}; "
                f"its groups are {sorted(names, key=get_sort_key)!r:.1000}"
            )
        unknown_names = {
            name
            for name in names - {self.name}
            if name == CONFLICT_GROUP or MISSING_GROUP in split_joint_name(name, len(self.keys))
        }
        if frames := BitMap().union(
            *(groups[name] for groups in self._groups.values() for name in unknown_names & groups.keys())
        ):
            logger.warning(
                "%d frames (%s) of run %s have no value, or conflicting values, of %s, so the export omits them",
                len(frames),
                format_numbers(frames),
                self._run.name,
                " or ".join(self.keys),
            )

    def select_frames(self, entry: AcceptedResult, payload: bytes, result_format: ResultFormat) -> bytes:
        """Return the group's part of `payload`. `update_groups` must have had `entry`."""
        groups = self._groups[entry.wedge_index]
        if OVERFLOW_GROUP in groups and self.name not in (*groups, MISSING_GROUP):
            raise PreconditionError(
                f"wedge {entry.wedge_index} has more than {MAX_RESULT_GROUP_COUNT} values of {','.join(self.keys)}, so "
                f"its frames of group {self.name!r:.200} are unknown; reprocess the run with a wedge size of at most "
                "that"
            )
        frames = groups.get(self.name, BitMap())
        if result_format == "crystfel":
            return select_chunks(payload, frames, BitMap().union(*groups.values()))
        return select_experiments(payload, frames, self._run.info.file_wedge_size, self.name)
