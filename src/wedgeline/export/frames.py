"""Exports the frames of a run: chooses the wedges, records what was verified and writes the master file."""

import logging
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run, format_gaps
from wedgeline.errors import IncompleteRunError, UnavailableError, WedgelineError
from wedgeline.export.directory import export_attachments
from wedgeline.export.intervals import get_gap_frames, list_intervals, list_unexcluded_gaps
from wedgeline.export.master import MasterWriter, get_frame_extent
from wedgeline.export.pool import ExportPool, resolve_process_count
from wedgeline.export.wedges import WedgeOutcome
from wedgeline.formats.nxmx import list_missing_fields, load_start_message
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import find_wedges
from wedgeline.protocol.status import Gap, RunStatus, WedgeState

logger = logging.getLogger(__name__)

UNREADABLE_REASON = "no receiver and no archive file returned a valid copy"
MAX_PENDING_COUNT = 1024
POLL_INTERVAL = 0.5
MASTER_INTERVAL = 10.0  # While following, and at least ten times what the last write of the master file took.


class FrameExport(msgspec.Struct, kw_only=True):
    """`verified_*` and `written_*` cover this process's partition. The other fields cover the whole directory."""

    master_file: str
    is_finished: bool
    frame_count: int
    wedge_file_count: int
    has_images: bool
    verified_wedge_count: int
    verified_frame_count: int
    written_wedge_count: int
    written_bytes: int
    gaps: list[Gap]
    unexported_frames: list[tuple[int, int]]  # First and last, inclusive.
    other_format_frames: list[tuple[int, int]]
    excluded_frames: list[Gap]  # Exported like any other if they are saved.
    discarded_frames: list[tuple[int, int]]
    lost_attachments: list[str]
    missing_start_fields: list[str]
    warnings: list[str]


class _WedgeQueue:
    """Exports each selected wedge of the partition once, and records the frames that come back verified."""

    def __init__(
        self,
        run: Run,
        record_frames: Callable[[BitMap, BitMap], None],
        pool: ExportPool,
        master_writer: MasterWriter,
        partition: Partition,
        report_progress: Callable[[int, int], None],
    ) -> None:
        self._run = run
        self._pool = pool
        self._partition = partition
        self._report_progress = report_progress
        self._record_frames = record_frames
        self._master_writer = master_writer
        self._started_wedges = BitMap()
        self._waiting_wedges = BitMap()
        self._frame_count: int | None = None
        self.skipped_frames = BitMap()
        self._verified_frames, self._examined_frames = BitMap(), BitMap()  # Since the last record.
        self.verified_wedge_count = self.verified_frame_count = self.written_wedge_count = self.written_bytes = 0

    @property
    def remaining_count(self) -> int:
        return len(self._waiting_wedges) + self._pool.pending_count

    def select_wedges(self, wedge_indexes: BitMap, status: RunStatus) -> None:
        """Replace the waiting wedges. Those that are in progress or done stay so."""
        self._frame_count = status.frame_count
        self._waiting_wedges = BitMap(
            index for index in wedge_indexes - self._started_wedges if index in self._partition
        )

    def run_for(self, seconds: float) -> None:
        """Work until `seconds` have passed or no wedge remains. A wedge that timed out can be selected again."""
        deadline = time.monotonic() + seconds
        while self.remaining_count and time.monotonic() < deadline:
            while self._waiting_wedges and self._pool.pending_count < MAX_PENDING_COUNT:
                self._submit_wedge(self._waiting_wedges.min())
            if indexed_outcome := self._pool.wait_for_outcome(deadline - time.monotonic()):
                self._record_outcome(*indexed_outcome)
            self._report_progress(self.verified_wedge_count, self.verified_wedge_count + self.remaining_count)
        self._send_record()

    def _send_record(self) -> None:
        if self._examined_frames:
            self._record_frames(self._verified_frames, self._examined_frames - self._verified_frames)
            self._verified_frames = BitMap()
            self._examined_frames = BitMap()

    def _record_outcome(self, wedge_index: int, outcome: WedgeOutcome | WedgelineError) -> None:
        if isinstance(outcome, UnavailableError):
            self._started_wedges.remove(wedge_index)
            raise outcome
        self._examined_frames |= BitMap(self._get_frame_numbers(wedge_index))
        if isinstance(outcome, WedgelineError):
            self._send_record()
            raise outcome
        if outcome.summary:
            self._master_writer.add_summary(wedge_index, outcome.summary)
        self._verified_frames |= outcome.verified_frames
        self.skipped_frames |= outcome.skipped_frames
        self.verified_wedge_count += 1
        self.verified_frame_count += len(outcome.verified_frames)
        self.written_wedge_count += outcome.written_bytes > 0
        self.written_bytes += outcome.written_bytes

    def _get_frame_numbers(self, wedge_index: int) -> range:
        first_frame, stop = wedge_index * self._run.wedge_size, (wedge_index + 1) * self._run.wedge_size
        return range(first_frame, stop if self._frame_count is None else min(stop, self._frame_count))

    def _submit_wedge(self, wedge_index: int) -> None:
        self._pool.submit_wedge(wedge_index, self._get_frame_numbers(wedge_index))
        self._waiting_wedges.remove(wedge_index)
        self._started_wedges.add(wedge_index)


def export_frames(
    client: Client,
    run_name: str,
    output_directory: Path,
    follow: bool = False,
    allow_incomplete: bool = False,
    partition: Partition | None = None,
    job_count: int | None = None,
    report_progress: Callable[[int, int], None] = lambda completed_count, total_count: None,
) -> FrameExport:
    """Write or verify the file of each wedge whose index is in `partition`, then write the master file.

    With `follow`, export each wedge once its frames are all saved, until the run is finished, through any outage.
    The work is done in spawned processes, so a calling script needs an `if __name__ == "__main__"` guard.
    """
    job_count = resolve_process_count("the number of jobs", job_count)
    run = client.get_run(run_name)
    status = run.get_status()
    if not (follow or allow_incomplete):
        _require_complete(status)
    directory, lost_attachments = export_attachments(client, run, output_directory)
    record_frames = partial(directory.record_frames, client, run.info.run_id)
    start = load_start_message(directory.read_attachments(run.info))
    master_writer = MasterWriter(directory, start)
    with ExportPool(client.config, run.info, directory, job_count) as pool:
        queue = _WedgeQueue(run, record_frames, pool, master_writer, partition or Partition(), report_progress)
        if follow:
            status = _follow_run(run, queue, master_writer)
        if allow_incomplete or not _describe_missing(status):
            queue.select_wedges(_list_nonempty_wedges(status), status)
        while queue.remaining_count:
            queue.run_for(POLL_INTERVAL)
    discarded_frames = BitMap(run.get_discarded_frames())
    unlisted_frames = queue.skipped_frames - discarded_frames - get_gap_frames(status.lost_frames)
    status.lost_frames += [Gap(first, last, UNREADABLE_REASON) for first, last in list_intervals(unlisted_frames)]
    master = master_writer.write_master(status, discarded_frames)
    if not allow_incomplete:
        _require_complete(status)
    return FrameExport(
        master_file=str(directory.master_path),
        is_finished=status.is_finished,
        frame_count=master.frame_count,
        wedge_file_count=master.wedge_file_count,
        has_images=bool(master.channels),
        verified_wedge_count=queue.verified_wedge_count,
        verified_frame_count=queue.verified_frame_count,
        written_wedge_count=queue.written_wedge_count,
        written_bytes=queue.written_bytes,
        gaps=master.gaps,
        unexported_frames=list_intervals(master.unexported_frames),
        other_format_frames=list_intervals(master.other_format_frames),
        excluded_frames=status.excluded_frames,
        discarded_frames=list_intervals(master.discarded_frames),
        lost_attachments=lost_attachments,
        missing_start_fields=list_missing_fields(start) if master.channels else [],
        warnings=master.warnings,
    )


def _follow_run(run: Run, queue: _WedgeQueue, master_writer: MasterWriter) -> RunStatus:
    """Return the status of the finished run, once every wedge whose frames are all saved and reachable is exported."""
    next_master_time, master_wedge_count, was_finished = 0.0, 0, False
    while True:
        next_poll_time = time.monotonic() + POLL_INTERVAL
        try:
            states = run.get_wedge_map()
            status = run.get_status()  # After the map, so that a short last wedge in the map has its frame count here.
            whole_wedges = BitMap(
                index for index, state in enumerate(states) if state not in (WedgeState.FILLING, WedgeState.GAP)
            )
            queue.select_wedges(whole_wedges - find_wedges(get_gap_frames(status.lost_frames), run.wedge_size), status)
            is_done = was_finished and not queue.remaining_count
            queue.run_for(POLL_INTERVAL)
        except UnavailableError as error:
            logger.warning("the export waits for the cluster: %s", error)
            continue
        if is_done:
            return status
        was_finished = status.is_finished
        if queue.verified_wedge_count > master_wedge_count and (start_time := time.monotonic()) >= next_master_time:
            master_writer.write_master(status, run.get_discarded_frames())
            master_wedge_count = queue.verified_wedge_count
            next_master_time = start_time + max(MASTER_INTERVAL, 10 * (time.monotonic() - start_time))
        if not was_finished:
            time.sleep(max(next_poll_time - time.monotonic(), 0))


def _list_nonempty_wedges(status: RunStatus) -> BitMap:
    return find_wedges(get_gap_frames(status.gaps).flip(0, get_frame_extent(status)), status.wedge_size)


def _describe_missing(status: RunStatus) -> list[str]:
    gaps = list_unexcluded_gaps(status.gaps, status.excluded_frames)
    phrases = [
        "" if status.is_finished else "it is not finished (--follow waits for that)",
        f"frames {format_gaps(gaps)} are missing" if gaps else "",
        f"frames {format_gaps(status.lost_frames)} have no reachable copy" if status.lost_frames else "",
    ]
    return [phrase for phrase in phrases if phrase]


def _require_complete(status: RunStatus) -> None:
    if missing := _describe_missing(status):
        raise IncompleteRunError(
            f"run {status.name} is incomplete: {'; '.join(missing)}. Pass --allow-incomplete to export what exists"
        )
