"""The read-back of a run, and the check that everything has two copies."""

import math
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from wedgeline import Run, UnavailableError
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.qualification import history
from wedgeline.qualification.context import POLL_SECONDS, Context, describe_result, read_status, retry_call
from wedgeline.qualification.lease_client import REVOCATION_KINDS

FRAME_THREAD_COUNT = 4
HISTORY_THREAD_COUNT = 64  # Each call waits for one etcd transaction, which concurrent calls share.
PAGE_BYTES = 256 << 20
MAX_PAGE_FRAME_COUNT = 10_000

_Item = TypeVar("_Item")


def audit_run(context: Context, run: Run) -> history.Audited:
    """Wait until `run` is drained, then read every frame, every result and the history of every wedge."""
    load, timeout = context.scenario.load, context.scenario.checks.timeout
    errors: list[str] = []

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
        return read_with_retries(
            f"frames {numbers.start}-{numbers.stop - 1}",
            lambda: [
                (frame.number, history.compute_frame_digest(frame.payload), len(frame.payload))
                for frame in run.iter_frames(numbers)
            ],
        )

    def read_revoked_tokens(wedge_index: int) -> list[int]:
        events = read_with_retries(f"history of wedge {wedge_index}", lambda: run.get_wedge_history(wedge_index).events)
        return [event.token for event in events if event.kind in REVOCATION_KINDS]

    _wait_until_drained(run, timeout)
    wedge_indexes = range(math.ceil(load.frame_count / load.wedge_size))
    with ThreadPoolExecutor(HISTORY_THREAD_COUNT) as executor:
        tokens = [token for page in executor.map(read_revoked_tokens, wedge_indexes) for token in page]
    status, status_event = retry_call(lambda: read_status(run, None))
    page_size = max(min(PAGE_BYTES // load.frame_size, MAX_PAGE_FRAME_COUNT), 1)
    pages = [range(load.frame_count)[first : first + page_size] for first in range(0, load.frame_count, page_size)]
    with ThreadPoolExecutor(FRAME_THREAD_COUNT) as executor:
        frames = [frame for page in executor.map(read_frames, pages) for frame in page]
    results = read_with_retries("results", lambda: [describe_result(result) for result in run.iter_results()])
    return history.Audited(
        status_event,
        status.is_drained,
        _count_lost_frames(run, 0 if errors else timeout),
        history.pack_numbers(number for number, _, _ in frames),
        history.pack_numbers(digest for _, digest, _ in frames),
        sum(size for _, _, size in frames),
        results,
        tokens,
        errors,
        time.time(),
    )


def _count_lost_frames(run: Run, timeout: float) -> int:
    """Status also counts frames whose two receivers are only down, so only a count that outlasts `timeout` is final."""
    deadline = time.monotonic() + timeout
    while (count := retry_call(lambda: run.get_status(0)).lost_frame_count) and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
    return count


def _wait_until_drained(run: Run, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            run.wait_until_complete(max(deadline - time.monotonic(), 0), allow_gaps=True)
            return
        except UnavailableError:
            time.sleep(POLL_SECONDS)


def wait_for_two_copies(context: Context, cluster_file: Path, is_live: bool) -> str | None:
    """Return None once status and `wedgeline verify` find two copies of everything, or the problem at the timeout.

    With `is_live`, frames are still arriving, so status always has some records that it has not counted yet.
    """
    deadline = time.monotonic() + context.scenario.checks.timeout
    while (problem := _find_missing_copies(context, cluster_file, is_live)) and time.monotonic() < deadline:
        time.sleep(0.5)
    return problem


def _find_missing_copies(context: Context, cluster_file: Path, is_live: bool) -> str | None:
    try:
        status = context.client.get_status()
    except UnavailableError as error:
        return str(error)
    if status.under_replicated_record_count or status.lost_record_count:
        return f"{status.under_replicated_record_count} records have one copy and {status.lost_record_count} have none"
    if not is_live and status.uncounted_record_count:
        return f"the copies of {status.uncounted_record_count} records are not counted yet"
    for run in context.list_data_runs():
        command = [*WEDGELINE_COMMAND, "verify", run.name, "--cluster", str(cluster_file)]
        verification = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if verification.returncode and context.find_run(run.name):
            output = " ".join((verification.stdout + verification.stderr).split())
            return f"`wedgeline verify {run.name}` exited with {verification.returncode}: {output[-300:]}"
    return None
