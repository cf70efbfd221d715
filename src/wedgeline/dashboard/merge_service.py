"""Follows the merges of the viewed runs, each in a `wedgeline merge --follow` process that all viewers share.

Rules:
- A request never waits for a merge. It gets the latest report of the process.
- At most `MAX_MERGE_COUNT` merges are kept, each with one report. The least recently viewed one makes room for another,
  but not while its page is open, because two pages would then restart each other's merges. A page is
  closed once its browser tab asks for another merge, or has been silent for `VIEW_EXPIRY_SECONDS`.
- A merge that has ended starts again when the run has further results, fewer lost ones or further added metadata, or
  no longer has the gaps or the uncertain count that the merge has warned of. It also does `RETRY_SECONDS` after a
  failure.
- The kernel kills each process when the dashboard ends.
"""

import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import msgspec

from wedgeline.cluster.parent_death import add_parent_death_signal
from wedgeline.dashboard.merge_views import create_merge_view
from wedgeline.dashboard.monitor import VIEW_EXPIRY_SECONDS
from wedgeline.dashboard.views import MergeView
from wedgeline.merging import Merger, MergeStatistics
from wedgeline.merging.statistics import RunProgress
from wedgeline.protocol.status import RunStatus

MAX_MERGE_COUNT = 4
RETRY_SECONDS = 30.0


class _MergeProcess:
    """`view` starts as that of the `previous` process, so that a restart does not clear the page."""

    def __init__(self, command: list[str], run: RunStatus, previous: "_MergeProcess | None") -> None:
        self.view: MergeView = previous.view if previous else MergeView(f"Starting the merge of {run.name}")
        # This maps the id of each tab that shows the merge to the time of its last request.
        self.tab_times: dict[str, float] = previous.tab_times if previous else {}
        self.view_time = time.monotonic()
        self._lock = threading.Lock()  # The lock guards the next two fields.
        self._process: subprocess.Popen[bytes] | None = None
        self._is_stopped = False
        self._final_progress: RunProgress | None = None
        self._lost_result_count = 0
        self._retry_time: float | None = None
        threading.Thread(target=self._run_command, args=(command, run), name="wedgeline-merge", daemon=True).start()

    def needs_restart(self, run: RunStatus) -> bool:
        if self._retry_time is not None:
            return time.monotonic() >= self._retry_time
        if (progress := self._final_progress) is None:
            return False
        previous_lost_count, self._lost_result_count = self._lost_result_count, run.lost_result_count
        return (
            run.completed_wedge_count > progress.result_count
            or run.lost_result_count < previous_lost_count
            or (run.group_by is not None and run.metadata_chunk_count > progress.metadata_chunk_count)
            or (bool(progress.blocked_wedges) and not run.blocking_frame_count)
            or (progress.is_frame_count_uncertain and not run.is_frame_count_uncertain)
        )

    def stop(self) -> None:
        with self._lock:
            self._is_stopped = True
            if self._process:
                self._process.kill()

    def _run_command(self, command: list[str], run: RunStatus) -> None:
        """The process lives no longer than the thread that starts it, so a request's thread must not start it."""
        statistics = None
        with tempfile.TemporaryFile() as stderr:
            with self._lock:
                if self._is_stopped:
                    return
                self._process = subprocess.Popen(
                    add_parent_death_signal(command), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=stderr
                )
            with self._process as process:
                assert process.stdout is not None
                for line in process.stdout:
                    if line.endswith(b"\n"):  # A killed process can leave part of a report.
                        statistics = msgspec.json.decode(line, type=MergeStatistics)
                        self.view = create_merge_view(run.name, statistics)
            if statistics is not None and (progress := statistics.runs[run.name]).is_drained:
                self._final_progress = msgspec.structs.replace(  # The merge does not count what is lost.
                    progress,
                    result_count=max(progress.result_count, run.completed_wedge_count),
                    metadata_chunk_count=max(progress.metadata_chunk_count, run.metadata_chunk_count),
                )
                return
            stderr.seek(0)
            lines = stderr.read().decode(errors="replace").splitlines()
        error = lines[-1].removeprefix("error: ") if lines else f"its exit status is {process.returncode}"
        self.view = create_merge_view(run.name, statistics, error)
        self._retry_time = time.monotonic() + RETRY_SECONDS


class MergeService:
    """Thread-safe."""

    def __init__(self, config_path: Path, space_group: str, d_min: float | None = None) -> None:
        Merger(space_group, d_min)  # Raises if either is invalid.
        self._command = [sys.executable, "-P", "-m", "wedgeline", "merge", "--follow", "--json"]
        self._command += [f"--space-group={space_group}", f"--cluster={config_path}"]
        if d_min is not None:
            self._command.append(f"--d-min={d_min}")
        self._lock = threading.Lock()
        # The merges are keyed by the name and the creation time of the run.
        self._merges: dict[tuple[str, float], _MergeProcess] = {}

    def get_view(self, run: RunStatus, tab_id: str = "") -> MergeView:
        """`tab_id` identifies the browser tab that shows the merge. A request without one closes no other page."""
        key = (run.name, run.creation_time)
        with self._lock:
            for other in self._merges.values():
                other.tab_times = {
                    other_id: view_time
                    for other_id, view_time in other.tab_times.items()
                    if not (tab_id and other_id == tab_id) and time.monotonic() - view_time < VIEW_EXPIRY_SECONDS
                }
            merge = self._merges.get(key)
            if merge is None and len(self._merges) >= MAX_MERGE_COUNT and not self._evict_merge():
                return MergeView(f"{MAX_MERGE_COUNT} other runs are being merged; close one of their pages")
            if merge is None or merge.needs_restart(run):
                merge = self._merges[key] = _MergeProcess([*self._command, run.name], run, merge)
            merge.view_time = merge.tab_times[tab_id] = time.monotonic()
            return merge.view

    def _evict_merge(self) -> bool:
        """Return False if every merge has an open page."""
        if not (keys := [key for key, merge in self._merges.items() if not merge.tab_times]):
            return False
        self._merges.pop(min(keys, key=lambda key: self._merges[key].view_time)).stop()
        return True
