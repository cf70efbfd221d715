"""The read-back of a run."""

import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from pyroaring import BitMap

from wedgeline import Run, RunStatus, UnavailableError
from wedgeline.client.lease import decode_frame_numbers
from wedgeline.protocol.control import AcceptedResult, FrameTable, GetFrameTable
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import unpack_rows
from wedgeline.qualification import history
from wedgeline.qualification.archive_audit import get_removed_frames
from wedgeline.qualification.context import (
    POLL_SECONDS,
    Context,
    describe_result,
    poll_until_no_error,
    read_status,
    retry_call,
)
from wedgeline.qualification.lease_client import REVOCATION_KINDS

FRAME_THREAD_COUNT = 4
HISTORY_THREAD_COUNT = 64  # Each call waits for one etcd transaction, which concurrent calls share.
PAGE_BYTES = 256 << 20
MAX_PAGE_FRAME_COUNT = 10_000

_Item = TypeVar("_Item")


def audit_run(context: Context, run: Run) -> history.Audited:
    """Wait until `run` is drained, then read every frame, every result and the history of every wedge."""
    load, timeout = context.scenario.load, context.scenario.checks.timeout
    reads_payloads = context.scenario.checks.read_back == "payloads"
    errors: list[str] = []
    unreadable_wedges: list[int] = []

    def read_with_retries(subject: str, read_items: Callable[[], list[_Item]]) -> list[_Item]:
        deadline = time.monotonic() + timeout
        while True:
            try:
                return read_items()
            except UnavailableError as error:
                if errors or time.monotonic() >= deadline:
                    errors.append(f"cannot read {subject}: {error}")
                    return []
                time.sleep(POLL_SECONDS)

    def read_frames(numbers: range) -> list[tuple[int, int, int]]:
        digest_frames = _digest_payloads if reads_payloads else _fetch_checksums
        subject = f"frames {numbers.start}-{numbers.stop - 1}"
        return read_with_retries(subject, lambda: digest_frames(context, run, numbers))

    def read_revoked_tokens(wedge_index: int) -> list[int]:
        events = read_with_retries(f"history of wedge {wedge_index}", lambda: run.get_wedge_history(wedge_index).events)
        return [event.token for event in events if event.kind in REVOCATION_KINDS]

    def read_results() -> list[history.ResultRecord]:
        """After a double loss, `iter_results` yields the readable results and then raises."""
        entries = run.list_accepted_results() if context.scenario.has_double_losses else []
        results = [_describe_lost_result(entry, entry.cursor) for entry in entries if entry.is_lost]
        unreadable_wedges[:] = sorted(result.wedge_index for result in results)
        try:
            for result in run.iter_results():
                results.append(describe_result(result))
        except UnavailableError:
            if not unreadable_wedges:
                raise
        if unreadable_wedges and len(results) != len(entries):
            raise UnavailableError(f"{len(results)} results were read or are lost, expected {len(entries)}")
        return sorted(results, key=lambda result: result.cursor) if unreadable_wedges else results

    poll_until_no_error(lambda: None if run.get_status(0).is_drained else "the run is not drained", timeout)
    wedge_indexes = range(math.ceil(load.frame_count / run.wedge_size))
    with ThreadPoolExecutor(HISTORY_THREAD_COUNT) as executor:
        tokens = [token for page in executor.map(read_revoked_tokens, wedge_indexes) for token in page]
    status, status_event = retry_call(lambda: read_status(run, None))
    page_size = max(min(PAGE_BYTES // load.frame_size, MAX_PAGE_FRAME_COUNT), 1)
    page_size = page_size if reads_payloads else MAX_PAGE_FRAME_COUNT
    pages = [range(load.frame_count)[first : first + page_size] for first in range(0, load.frame_count, page_size)]
    frames, released_frames, discarded_frames = read_pages(pages, read_frames, lambda: get_removed_frames(context, run))
    results = read_with_retries("results", read_results)
    final_status = _wait_for_loss_counts(run, len(unreadable_wedges), 0 if errors else timeout)
    return history.Audited(
        status_event,
        status.is_drained,
        final_status.lost_frame_count,
        history.pack_numbers(number for number, _, _ in frames),
        history.pack_numbers(digest for _, digest, _ in frames),
        sum(size for _, _, size in frames),
        results,
        tokens,
        errors,
        time.time(),
        history.pack_numbers(size for _, _, size in frames),
        history.pack_numbers(get_gap_frames(status.excluded_frames)),
        history.pack_numbers(released_frames),
        history.pack_numbers(discarded_frames),
        unreadable_wedges,
        final_status.lost_result_wedges,
        final_status.is_complete,
        reads_payloads,
    )


def read_pages(
    pages: list[range],
    read_frames: Callable[[range], list[tuple[int, int, int]]],
    fetch_removed_frames: Callable[[], tuple[BitMap, BitMap]],
) -> tuple[list[tuple[int, int, int]], BitMap, BitMap]:
    """Return the number, digest and size of each frame, then the released frames and the discarded frames.

    A read skips a frame that is released and discarded. An old disk can restore that frame before the sets are fetched,
    so it is read again. A restored frame is never discarded again.
    """
    old_released_frames, old_discarded_frames = fetch_removed_frames()
    with ThreadPoolExecutor(FRAME_THREAD_COUNT) as executor:
        frames = [frame for page in executor.map(read_frames, pages) for frame in page]
    released_frames, discarded_frames = fetch_removed_frames()
    restored_frames = (old_released_frames & old_discarded_frames) - (released_frames & discarded_frames)
    for number in restored_frames - BitMap(number for number, _, _ in frames):
        frames += read_frames(range(number, number + 1))
    return sorted(frames), released_frames, discarded_frames


def _digest_payloads(_: Context, run: Run, numbers: range) -> list[tuple[int, int, int]]:
    """Return the number, digest and size of each saved frame."""
    frames = run.iter_frames(numbers)
    return [(frame.number, history.compute_frame_digest(frame.payload), len(frame.payload)) for frame in frames]


def _fetch_checksums(context: Context, run: Run, numbers: range) -> list[tuple[int, int, int]]:
    """Like `_digest_payloads`, but from the registry's frame table."""
    table = context.client.registry.call(GetFrameTable(run.info.run_id, numbers.start, len(numbers)), FrameTable).table
    return [(number, checksum & history.FRAME_DIGEST_MASK, size) for number, size, checksum in unpack_rows(table)]


def _describe_lost_result(entry: AcceptedResult, cursor: int) -> history.ResultRecord:
    hit_frames = None if entry.hit_frames is None else tuple(decode_frame_numbers(entry.hit_frames))
    excluded_frames = tuple(decode_frame_numbers(entry.excluded_frames))
    token, digest = entry.pointer.object_id, entry.pointer.row[2]
    return history.ResultRecord(entry.wedge_index, token, cursor, digest, hit_frames, excluded_frames)


def _wait_for_loss_counts(run: Run, lost_result_count: int, timeout: float) -> RunStatus:
    """Status also counts records whose receivers are only down, so only a count that outlasts `timeout` is final."""
    deadline = time.monotonic() + timeout
    while True:
        status = retry_call(run.get_status)
        if (status.lost_frame_count, status.lost_result_count) == (
            0,
            lost_result_count,
        ) or time.monotonic() >= deadline:
            return status
        time.sleep(POLL_SECONDS)
