"""`export results --group`: the part of each result that belongs to one group."""

from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.formats.crystfel import FORMAT_LINE
from wedgeline.formats.result_file import ResultFormat
from wedgeline.formats.result_selection import select_chunks, select_experiments
from wedgeline.protocol.control import AcceptedResult, RunInfo
from wedgeline.protocol.groups import MAX_RESULT_GROUP_COUNT, MISSING_GROUP, OVERFLOW_GROUP, get_sort_key
from wedgeline.protocol.records import decode_bitmap


def validate_group(run: RunInfo, group: str) -> None:
    if run.group_by is None:
        raise InvalidRequestError(f"run {run.name} was created without group_by, so it has no groups")
    if group == OVERFLOW_GROUP:
        raise InvalidRequestError(f"{OVERFLOW_GROUP} is a sum of several groups; name one of their values")


def require_group(run: RunInfo, entries: list[AcceptedResult], group: str) -> None:
    names = {name for entry in entries for name in entry.groups or ()}
    if names.isdisjoint((group, OVERFLOW_GROUP)):
        raise InvalidRequestError(
            f"no result of run {run.name} has a frame whose {run.group_by} is {group!r:.200}; "
            f"its groups are {sorted(names, key=get_sort_key)!r:.1000}"
        )


def detect_format(payload: bytes) -> ResultFormat:
    return "crystfel" if payload.startswith(FORMAT_LINE) else "dials"


def select_group(run: RunInfo, entry: AcceptedResult, payload: bytes, group: str, result_format: ResultFormat) -> bytes:
    groups = {name: decode_bitmap(frames) for name, frames in (entry.groups or {}).items()}
    if OVERFLOW_GROUP in groups and group not in (*groups, MISSING_GROUP):
        raise PreconditionError(
            f"wedge {entry.wedge_index} has more than {MAX_RESULT_GROUP_COUNT} values of {run.group_by}, so its frames "
            f"of group {group!r:.200} are unknown; reprocess the run with a wedge size of at most that"
        )
    frames = groups.get(group, BitMap())
    if result_format == "crystfel":
        return select_chunks(payload, frames, BitMap().union(*groups.values()))
    return select_experiments(payload, frames, run.file_wedge_size, group)
