"""Completes the lists of a run's status, of which one reply holds only the start."""

import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from operator import attrgetter

from pyroaring import BitMap

from wedgeline.errors import RunNotFoundError
from wedgeline.protocol import control
from wedgeline.protocol.gaps import mark_pending_gaps
from wedgeline.protocol.records import decode_bitmap, decode_optional_bitmap, iter_ranges
from wedgeline.protocol.status import Gap, RunListName, RunStatus
from wedgeline.rpc.registry_client import RegistryClient


def complete_lists(
    registry: RegistryClient, run_id: int, status: RunStatus, gap_limit: int | None, timeout: float | None
) -> None:
    """Give each list of `status` and of its stages all of its entries, or its first `gap_limit`."""
    for list_name in _select_short_lists(status, gap_limit):
        entries, is_whole = _fetch_list(registry, run_id, list_name, gap_limit, timeout)
        setattr(status, list_name, entries)
        if is_whole:
            status.truncated_lists.remove(list_name)
    for stage in status.stage_statuses:
        if _select_short_lists(stage, gap_limit):
            with contextlib.suppress(RunNotFoundError):  # The deletion of a stage must not pass for that of its parent.
                info = registry.call(control.GetRun(stage.name), control.RunInfo, timeout)
                if info.parent_run_id == run_id:
                    complete_lists(registry, info.run_id, stage, gap_limit, timeout)


def fetch_excluded_frames(registry: RegistryClient, run_id: int, reason: str, timeout: float | None) -> BitMap:
    """Return the frames that the run excludes for `reason`."""
    frames = BitMap()
    for page in _iter_pages(registry, run_id, RunListName.EXCLUDED_FRAMES, timeout):
        frames.update(*(decode_bitmap(data) for page_reason, _, data in page.classes if page_reason == reason))
    return frames


def fetch_wedge_map(call: Callable[[control.GetWedgeMap], control.WedgeMap], run_id: int) -> tuple[bytes, BitMap]:
    """Return one `WedgeState` byte for each wedge, and the indexes of the skipped wedges."""
    states, skipped_wedges = bytearray(), BitMap()
    while True:
        page = call(control.GetWedgeMap(run_id, len(states)))
        states += page.states
        skipped_wedges |= decode_optional_bitmap(page.skipped_wedges)
        if page.is_last_page:
            return bytes(states), skipped_wedges


def _iter_pages(
    registry: RegistryClient, run_id: int, list_name: RunListName, timeout: float | None
) -> Iterator[control.ListPage]:
    next_number: int | None = 0
    while next_number is not None:
        page = registry.call(control.GetListPage(run_id, list_name, next_number), control.ListPage, timeout)
        yield page
        next_number = page.next_number


def _select_short_lists(status: RunStatus, gap_limit: int | None) -> list[RunListName]:
    return [name for name in status.truncated_lists if gap_limit is None or len(getattr(status, name)) < gap_limit]


def _fetch_list(
    registry: RegistryClient, run_id: int, list_name: RunListName, limit: int | None, timeout: float | None
) -> tuple[list[Gap] | list[int], bool]:
    """Return the first `limit` entries of the list, and whether those are all."""
    classes: defaultdict[tuple[str, bool], BitMap] = defaultdict(BitMap)
    unconfirmed_frames, is_incomplete = BitMap(), False
    for page in _iter_pages(registry, run_id, list_name, timeout):
        for reason, is_pending, data in page.classes:
            classes[reason, is_pending] |= decode_bitmap(data)
        if page.unconfirmed_frames:
            unconfirmed_frames |= decode_bitmap(page.unconfirmed_frames)
        is_incomplete |= page.is_incomplete
        # One range more than `limit` proves that no later page continues the last one that is returned.
        if limit is not None and sum(map(_count_ranges, classes.values())) > limit:
            break
    read_count = None if limit is None else limit + 1
    entries: list[Gap] | list[int]
    if list_name is RunListName.LOST_RESULT_WEDGES:
        entries = list(itertools.islice(BitMap().union(*classes.values()), read_count))
    else:
        entries = [
            Gap(numbers.start, numbers.stop - 1, reason, is_pending)
            for (reason, is_pending), frames in classes.items()
            for numbers in itertools.islice(iter_ranges(frames), read_count)
        ]
        entries.sort(key=attrgetter("first_frame"))
        mark_pending_gaps(unconfirmed_frames, entries)
    return entries[:limit], not is_incomplete and len(entries) <= (math.inf if limit is None else limit)


def _count_ranges(numbers: BitMap) -> int:
    return numbers.difference_cardinality(numbers.shift(1))
