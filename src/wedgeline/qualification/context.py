"""What the roles of one qualification share.

The roles may run on different hosts and may be restarted, so they coordinate through the cluster alone:

- The empty run NAME holds the origin time. The driver creates it first and finishes it last.
- The empty run NAME.sender-I says that sender I has started.
- The run NAME.K holds the frames of run K, and its start time. NAME.K.again reprocesses it.
  NAME.K.hits is its stage.
- The empty run NAME.K.sender-I says that sender I has ended its work on run K.
"""

import contextlib
import functools
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from wedgeline import Client, Result, Run, RunExistsError, RunNotFoundError, RunStatus, UnavailableError
from wedgeline.protocol.status import Health
from wedgeline.qualification import history
from wedgeline.qualification.scenario import Scenario

MARKER_PROCESSOR = "qualification-marker"
POLL_SECONDS = 0.2

_Value = TypeVar("_Value")


def retry_call(function: Callable[[], _Value]) -> _Value:
    """Repeat `function` until it does not time out."""
    while True:
        try:
            return function()
        except UnavailableError:
            time.sleep(POLL_SECONDS)


def poll_until_no_error(describe_problem: Callable[[], str | None], timeout: float) -> str | None:
    """Poll until `describe_problem` returns None, or return the problem at `timeout`. A timed-out call is a problem."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            problem = describe_problem()
        except UnavailableError as error:
            problem = str(error)
        if problem is None or time.monotonic() >= deadline:
            return problem
        time.sleep(2 * POLL_SECONDS)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def describe_result(result: Result) -> history.ResultRecord:
    digest = history.compute_result_digest(result.payload)
    hit_frames = None if result.hit_frames is None else tuple(result.hit_frames)
    return history.ResultRecord(
        result.wedge_index, result.token, result.cursor, digest, hit_frames, tuple(result.excluded_frames)
    )


def read_status(run: Run, gap_limit: int | None) -> tuple[RunStatus, history.StatusRead]:
    start_time = time.time()
    status = run.get_status(gap_limit)
    damage_count = status.lost_frame_count + status.lost_result_count + status.blocking_frame_count
    return status, history.StatusRead(
        run.name,
        start_time,
        time.time(),
        status.watermark,
        status.saved_frame_count,
        status.completed_wedge_count,
        status.backlog_wedge_count,
        status.worker_count,
        [(gap.first_frame, gap.last_frame + 1) for gap in status.gaps],
        [(gap.first_frame, gap.last_frame + 1) for gap in status.gaps if not gap.is_pending],
        damage_count if status.health == Health.OK else 0,
    )


@dataclass(frozen=True)
class Context:
    scenario: Scenario
    name: str
    client: Client
    recorder: history.Recorder
    cluster_file: Path
    output_directory: Path
    # Held from the loss of two disks until the lost frames are sent again, and during a read-back or a deletion.
    double_loss_lock: threading.Lock = field(default_factory=threading.Lock)

    @property
    def archive_directory(self) -> Path:
        return self.output_directory / "archive"

    @property
    def log_directory(self) -> Path:
        return self.output_directory / "logs"

    def find_run(self, name: str) -> Run | None:
        try:
            return retry_call(lambda: self.client.get_run(name))
        except RunNotFoundError:
            return None

    def list_data_runs(self) -> list[Run]:
        """Return the runs with frames that are not deleted, oldest first."""
        return [run for run in retry_call(self.client.list_runs) if run.metadata.get("qualification") == self.name]

    def ensure_run(self, name: str, processor: str = MARKER_PROCESSOR, **options: Any) -> Run:
        """Create the run, or return it if an earlier call did."""
        try:
            return retry_call(lambda: self.client.create_run(name, processor, **options))
        except RunExistsError:
            return retry_call(lambda: self.client.get_run(name))

    def create_marker(self, name: str) -> None:
        """The empty run is finished with a count of 0, so that status neither waits for frames nor warns of any."""
        with contextlib.suppress(RunNotFoundError):
            retry_call(functools.partial(self.ensure_run(name).finish, 0))

    @contextlib.contextmanager
    def tolerate_outage(self, run_name: str) -> Iterator[None]:
        """Abandon the block after a timeout, or if the run is gone. The checker decides whether it may be gone."""
        try:
            yield
        except UnavailableError:
            pass
        except RunNotFoundError:
            self.recorder.record(history.RunMissing(run_name, time.time()))


def get_marker_name(run_name: str, sender_index: int) -> str:
    return f"{run_name}.sender-{sender_index}"
