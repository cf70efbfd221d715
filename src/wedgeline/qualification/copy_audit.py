"""Checks on the running cluster that everything has two copies, and that no more than that stays on the disks."""

import contextlib
import subprocess
from collections.abc import Callable

import msgspec

from wedgeline import Run, RunNotFoundError, UnavailableError
from wedgeline.audit.verification import VerificationReport
from wedgeline.client.run_reader import PAGE_SIZE
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.config import load_config
from wedgeline.protocol.control import FrameTable, GetFrameTable
from wedgeline.protocol.placement import ReceiverState
from wedgeline.qualification import history
from wedgeline.qualification.archive_audit import get_removed_frames
from wedgeline.qualification.context import Context, poll_until_no_error, retry_call
from wedgeline.qualification.evidence import unpack_numbers
from wedgeline.qualification.processor import INLINE_RESULT_SIZE

METADATA_COPY_COUNT = 5
TABLE_BYTES_PER_FRAME = 24  # These two constants bound the size of a packed run.
TABLE_BYTES_PER_WEDGE = 256
PADDING_BYTES_PER_COPY = 8192  # An entry's header and alignment, and the blocks that it shares with dropped records.
TRAILER_BYTES_PER_RECEIVER = 1 << 20  # Each run may use this many trailer bytes on each receiver.


def verify_run(context: Context, run: Run) -> VerificationReport:
    command = [*WEDGELINE_COMMAND, "verify", run.name, "--json", "--cluster", str(context.cluster_file)]
    process = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if not process.stdout:
        raise UnavailableError(
            f"`wedgeline verify {run.name}` exited with {process.returncode}: {process.stderr[-300:]}"
        )
    return msgspec.json.decode(process.stdout, type=VerificationReport)


def wait_for_two_copies(context: Context, is_live: bool) -> str | None:
    """Return None once status and `wedgeline verify` find two copies of everything, or the problem at the timeout.

    With `is_live`, frames are still arriving, so status always has some records that it has not counted yet.
    """
    timeout = context.scenario.checks.timeout
    awaits_reports = is_live and context.scenario.checks.awaits_reports
    problem = poll_until_no_error(lambda: _wait_for_reports(context), timeout) if awaits_reports else None
    return problem or poll_until_no_error(lambda: _find_missing_copies(context, is_live), timeout)


def _wait_for_reports(context: Context) -> None:
    """`verify` covers only the frames that the registry knows. A read of unsaved frames waits until it knows all."""
    for run in context.list_data_runs():
        for first_frame in range(0, context.scenario.load.frame_count, PAGE_SIZE):
            with contextlib.suppress(RunNotFoundError):
                context.client.registry.call(GetFrameTable(run.info.run_id, first_frame, PAGE_SIZE), FrameTable)


def _find_missing_copies(context: Context, is_live: bool) -> str | None:
    status = context.client.get_status()
    # Nothing restores a result that has lost both copies. The checker decides whether it may have.
    lost_counts = {run.name: run.lost_result_count for run in status.runs if context.scenario.has_double_losses}
    if status.under_replicated_record_count or status.lost_record_count > sum(lost_counts.values()):
        return f"{status.under_replicated_record_count} records have one copy and {status.lost_record_count} have none"
    if not is_live and status.uncounted_record_count:
        return f"the copies of {status.uncounted_record_count} records are not counted yet"
    for run in context.list_data_runs():
        report = verify_run(context, run)
        is_valid = report.is_valid or (
            not (report.lost_frames or report.under_replicated_frames or report.under_replicated_object_count)
            and report.lost_object_count == lost_counts.get(run.name)
            and not report.unreachable_receivers
        )
        if not is_valid and context.find_run(run.name):
            return f"`wedgeline verify {run.name}` reports {report!s:.600}"
    return None


def _check_space(context: Context, subject: str, measure_bytes: Callable[[], tuple[int, int]]) -> None:
    """Record the stored bytes and their limit, once they are within it or at the timeout."""
    events = []

    def describe_excess() -> str | None:
        events.append(history.SpaceChecked(subject, *measure_bytes()))
        return subject if events[-1].stored_bytes > events[-1].limit_bytes else None

    problem = poll_until_no_error(describe_excess, context.scenario.checks.timeout)
    if not events:
        raise UnavailableError(f"cannot measure {subject}: {problem}")
    context.recorder.record(events[-1])


def check_stored_bytes(context: Context, audits: dict[Run, history.Audited], is_only_user: bool) -> None:
    """With `is_only_user`, the cluster has no other runs, so the space that its receivers use is checked too."""
    reports: list[VerificationReport] = []

    def compute_target(run: Run, audit: history.Audited) -> int:
        released_frames, _ = get_removed_frames(context, run)
        frames = zip(unpack_numbers(audit.numbers).tolist(), unpack_numbers(audit.sizes).tolist(), strict=True)
        data_bytes = sum(size for number, size in frames if number not in released_frames)
        data_bytes += len(audit.results) * context.scenario.processing.result_size
        metadata_bytes = sum(pointer.size for pointer in run.info.attachments.values())
        metadata_bytes += audit.status.saved_frame_count * TABLE_BYTES_PER_FRAME
        metadata_bytes += (len(audit.results) + len(audit.revoked_tokens) + 1) * TABLE_BYTES_PER_WEDGE
        metadata_bytes += len(audit.results) * INLINE_RESULT_SIZE // 3
        return int(2 * data_bytes + METADATA_COPY_COUNT * metadata_bytes)

    def measure_records() -> tuple[int, int]:
        target_bytes = sum(compute_target(run, audit) for run, audit in audits.items())
        reports[:] = [verify_run(context, run) for run in audits]
        return sum(report.read_bytes for report in reports), target_bytes

    def measure_segments() -> tuple[int, int]:
        receivers = retry_call(context.client.get_status).receivers
        healths = [entry.health for entry in receivers if entry.health and entry.state != ReceiverState.RETIRED]
        return sum(health.used_bytes for health in healths), sum(
            report.read_bytes
            + PADDING_BYTES_PER_COPY * 2 * (report.frame_count - report.released_frame_count + report.object_count)
            + TRAILER_BYTES_PER_RECEIVER * len(healths)
            for report in reports
        )

    _check_space(context, "the copies of the stored runs", measure_records)
    if is_only_user:
        _check_space(context, "the segments of the stored runs", measure_segments)


def check_empty_disks(context: Context) -> None:
    """Call when every run with frames of a cluster on this host is deleted. The other runs keep their descriptors."""
    kept_prefixes = tuple(f"{run.info.run_id:016x}-" for run in retry_call(context.client.list_runs))

    def measure_files() -> tuple[int, int]:
        byte_count = 0
        for receiver in load_config(context.cluster_file).receivers:
            for path in receiver.data_directories[0].glob("*-*.*"):
                with contextlib.suppress(FileNotFoundError):
                    byte_count += 0 if path.name.startswith(kept_prefixes) else path.stat().st_size
        return byte_count, 0

    _check_space(context, "the files of the deleted runs", measure_files)
