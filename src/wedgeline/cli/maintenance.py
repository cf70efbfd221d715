"""`wedgeline verify` and `wedgeline drain`."""

import sys
import time

from rich.console import Console

from wedgeline.audit import verification
from wedgeline.cli.common import DEFAULT_TIMEOUT, EXIT_FAILURE, ClusterFile, JsonFlag, Timeout, print_json
from wedgeline.cli.progress import show_progress
from wedgeline.cli.terminal import escape_text
from wedgeline.client.client import connect
from wedgeline.errors import PreconditionError
from wedgeline.protocol.gaps import format_intervals
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.status import ClusterStatus, ReceiverStatus
from wedgeline.units import format_size

POLL_INTERVAL = 0.2
DRAIN_STALL_TIMEOUT = 5.0  # The command stops waiting for a drain that has been unable to end for this long.


def verify_run(
    run: str, /, *, json: JsonFlag = False, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None
) -> int:
    """Read every copy of a run from disk and check each checksum. Exits with 1 unless all have two valid copies."""
    with connect(cluster, timeout) as client, show_progress("MB") as report_progress:
        target = client.get_run(run)
        total_megabytes = 2 * target.get_status(0).saved_bytes // 10**6
        report = verification.verify_run(client, target, lambda size: report_progress(size // 10**6, total_megabytes))
    if json:
        print_json(report)
        return 0 if report.is_valid else EXIT_FAILURE
    print(f"Read {format_size(report.read_bytes)}: {report.frame_count:,} frames and {report.object_count:,} objects.")
    for label, value in (
        ("Corrupt copies, now quarantined", report.corrupt_copy_count),
        ("Released frames, read from the archive", report.released_frame_count),
        ("Archive", report.archive_problems),
        ("Frames with one valid copy", format_intervals(report.under_replicated_frames)),
        ("Frames with no valid copy", format_intervals(report.lost_frames)),
        ("Discarded frames with no metadata", format_intervals(report.lost_metadata_frames)),
        ("Objects with one valid copy", report.under_replicated_object_count),
        ("Objects with no valid copy", report.lost_object_count),
        *((f"Could not read {name}", error) for name, error in report.unreachable_receivers.items()),
    ):
        if value:
            print(escape_text(f"{label}: {value}"))
    if not report.is_valid:
        print("Repair restores what has one valid copy. Run this command again when status shows that it is done.")
        return EXIT_FAILURE
    print(f"Everything {'else ' if report.released_frame_count else ''}has two valid copies.")
    return 0


def drain_receiver(
    receiver: str,
    /,
    *,
    dead: bool = False,
    cancel: bool = False,
    detach: bool = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> int:
    """Move a receiver's copies away, and wait until everything has two copies on receivers that stay.

    The drain is refused if the copies do not fit on the other receivers, besides the space that new frames need.

    Parameters
    ----------
    dead
        The receiver will never return: retire it at once, and copy from the other receivers. This cannot be undone.
    cancel
        Return a draining receiver to service. The copies that were made meanwhile are dropped.
    detach
        Do not wait. The drain also continues after Ctrl-C.
    """
    with connect(cluster, timeout) as client:
        client.drain_receiver(receiver, dead, timeout, cancel=cancel)
        if cancel:
            print(f"{receiver} is in service.")
        if cancel or detach:
            return 0
        stall_deadline, was_up = time.monotonic() + DRAIN_STALL_TIMEOUT, True
        with Console(stderr=True).status("Draining") as spinner:
            while True:
                status = client.get_status()
                state = next(entry for entry in status.receivers if entry.name == receiver)
                remaining_count = status.under_replicated_record_count if dead else state.remaining_record_count
                is_counted = not dead or not status.uncounted_record_count or any(r.sender_count for r in status.runs)
                if state.state == ReceiverState.RETIRED and not remaining_count and is_counted:
                    break
                if state.state == ReceiverState.ACTIVE:
                    raise PreconditionError(f"the drain of {receiver} was cancelled")
                if not (obstacle := _describe_obstacle(status, state)):
                    stall_deadline = time.monotonic() + DRAIN_STALL_TIMEOUT
                elif time.monotonic() > stall_deadline:
                    raise PreconditionError(obstacle)
                if was_up and not state.is_up and state.state == ReceiverState.DRAINING:
                    print(f"Waiting for {receiver}, which is down. If it will not return, use --dead.", file=sys.stderr)
                was_up = state.is_up
                spinner.update(f"Draining {receiver}: {remaining_count:,} records remain")
                time.sleep(POLL_INTERVAL)
    if status.lost_record_count:
        print(f"{receiver} is retired, but {status.lost_record_count:,} records have no reachable copy; see status.")
        return EXIT_FAILURE
    print(f"{receiver} is retired. It can be stopped and removed from the cluster file.")
    return 0


def _describe_obstacle(status: ClusterStatus, receiver: ReceiverStatus) -> str | None:
    """Return why the drain of `receiver` cannot end without an operator."""
    name, is_draining = receiver.name, receiver.state == ReceiverState.DRAINING
    holds_earlier_records = (
        other.health and other.health.earlier_registry_bytes
        for other in status.receivers
        if other.state != ReceiverState.RETIRED
    )
    if is_draining and not receiver.remaining_record_count and any(holds_earlier_records):
        return (
            f"{name} stays draining, because records from before a reset of the registry remain; run "
            "`wedgeline export cluster DIR`, then `wedgeline cluster purge DIR`"
        )
    if is_draining and not receiver.remaining_record_count and receiver.has_unexamined_disk:
        return (
            f"{name} stays draining, because a disk that has been absent since the reset of the registry may hold "
            f"earlier records; mount it and restart {name}, or give it up with `wedgeline receiver accept-disks {name}`"
        )
    if status.repair_shortfall_bytes:
        return (
            f"{name} is {receiver.state}, but the other receivers lack {format_size(status.repair_shortfall_bytes)} "
            "for its copies, besides the space that stays free for new frames; copying continues when you delete a "
            "run, or restart or add a receiver"
            + (f"; `wedgeline drain {name} --cancel` ends it" if is_draining else "")
        )
    quarantined_count = receiver.health.quarantined_record_count if receiver.health else 0
    has_last_copy = status.lost_record_count or receiver.unreadable_frame_count
    if has_last_copy and 0 < receiver.remaining_record_count <= quarantined_count:
        return (
            f"{name} stays draining, because it has the only copy of {receiver.remaining_record_count:,} records and "
            f"cannot read them; repair its disk, or give them up with `wedgeline drain {name} --dead`"
        )
    if is_draining and 0 < receiver.remaining_record_count <= status.lost_record_count:
        return (
            f"{name} stays draining, because its absent disk may hold {status.lost_record_count:,} records without "
            f"a reachable copy; mount the disk and restart {name}, repair it if it has read errors, "
            f"or give them up with `wedgeline drain {name} --dead`"
        )
    return None
