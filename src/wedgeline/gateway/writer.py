"""Saves one series. A frame that fails is sent again, to another run if necessary."""

import contextlib
import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial

from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.errors import (
    FrameConflictError,
    FrameRefusedError,
    PartitionHeldError,
    RunNotFoundError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.gateway.buffer import BufferBudget
from wedgeline.gateway.runs import SeriesRuns
from wedgeline.gateway.series import DetectorSeries, Image
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.units import format_size

logger = logging.getLogger(__name__)

IDLE_INTERVAL = 0.5
HANDOFF_TIMEOUT = 0.02
RETRY_DELAY = 1.0
STATUS_TIMEOUT = 1.0
ASSUMED_BYTES_PER_PIXEL = 0.25  # After compression. Used until the first image arrives.
OVERFLOW_REASON = f"the gateway's buffer was full, or the image was larger than {MAX_FRAME_SIZE >> 20} MiB"


class SeriesWriter:
    """`predecessors` are the writers of closed series with the same key, whose runs this one may continue."""

    def __init__(
        self,
        client: Client,
        settings: GatewaySettings,
        budget: BufferBudget,
        series: DetectorSeries,
        attachments: Future[dict[str, bytes]],
        predecessors: Sequence["SeriesWriter"],
    ) -> None:
        self.series = series
        self._has_work, self._is_idle = threading.Event(), threading.Event()
        self.is_saved = False
        self.has_crashed = False
        self.is_too_large = False
        self.saved_ids = BitMap()
        self._client, self._budget, self._predecessors = client, budget, list(predecessors)
        self._runs = SeriesRuns(client, settings, series, attachments)
        self._needs_arming = series.start is not None
        self._needs_lookup = series.start is None and not series.is_independent
        self._failures: deque[tuple[Image, BaseException]] = deque()
        self._reported_drops = BitMap()
        self._free_bytes: int | None = None  # At arming. None once it has been compared with a real image.
        self._error: WedgelineError | None = None

    def notify_and_wait(self) -> None:
        """Wake the thread. If it was idle, wait briefly until it has passed the new images to the sender.

        Each ZeroMQ call releases the GIL, so two threads that run at once switch for every frame (journal/gateway.md).
        """
        was_idle = self._is_idle.is_set()
        self._is_idle.clear()
        self._has_work.set()
        if was_idle and self.series.images:
            self._is_idle.wait(HANDOFF_TIMEOUT)

    def get_log_fields(self) -> dict[str, object]:
        names = [part.run.name for part in self._runs.parts]
        return {"run": names[-1] if names else None, **self.series.key._asdict()}

    def is_waiting(self) -> bool:
        """Tell whether the cluster owes this series an acknowledgment, a run or its finish. Thread-safe."""
        series = self.series
        has_unsaved_images = len(self.saved_ids) + len(series.dropped_ids) < len(series.received_ids)
        return has_unsaved_images or self._needs_arming or series.close_reason is not None

    def is_runnable(self) -> bool:
        """Tell whether `save_series` has work that it may do now. Only while it is not running."""
        self._predecessors = [writer for writer in self._predecessors if not (writer.is_saved or writer.has_crashed)]
        has_unreported_drops = len(self.series.dropped_ids) > len(self._reported_drops)
        return not self._predecessors and (self.is_waiting() or has_unreported_drops)

    def describe_problem(self) -> str:
        """Say why frames wait. Thread-safe."""
        for part in self._runs.parts:
            if (sender := part.sender) and (problem := sender.get_status().problem):
                return problem
        return str(
            self._error
            or f"waiting for the cluster ({self._client.registry.describe_problems()}); see `wedgeline status`"
        )

    def save_series(self, is_thread_needed: Callable[[], bool]) -> None:
        """Return when the series is saved, or with no sender open when it is idle and `is_thread_needed`."""
        self.has_crashed = True
        while not self.is_saved:
            try:
                self._save_available_images(is_thread_needed)
                if not self.is_runnable():
                    break
            except WedgelineError as error:
                self._recover_from_error(error)
        if self.is_saved and self.series.start_payload is not None:
            self._budget.release(len(self.series.start_payload))
        self.has_crashed = False

    def _save_available_images(self, is_thread_needed: Callable[[], bool]) -> None:
        series, runs = self.series, self._runs
        if self._needs_lookup:
            self._find_earlier_runs()
        runs.refresh_frame_counts()
        if self._needs_arming:
            runs.open_part(0)
            self._needs_arming = False
            self._check_space_at_arming()
        self._error = None
        while True:
            close_reason = series.close_reason  # Read first: no image is added after it is set.
            self._send_images()
            self._report_drops()
            if close_reason is not None:
                break
            self._is_idle.set()
            if not self._has_work.wait(IDLE_INTERVAL):
                if is_thread_needed():
                    self._is_idle.clear()
                    runs.close_senders()
                    self._raise_failure()
                    return
                runs.close_senders(only_finished_runs=True)  # An open sender keeps a finished run from draining.
            self._has_work.clear()
        runs.close_senders()
        self._raise_failure()
        if runs.refresh_frame_counts() and series.dropped_ids:  # Gaps past its frame count were not recorded.
            self._reported_drops.clear()
            return
        runs.finish_open_run(close_reason)
        self.is_saved = True

    def _find_earlier_runs(self) -> None:
        images = self.series.images
        self._runs.find_earlier_runs([images[0], images[-1]] if images else [])
        self._needs_lookup = False
        if self.series.received_ids:
            if self._runs.parts:
                message, event = "images of an earlier series arrived, and are added to its runs", "late_frames"
            else:
                message, event = "images arrived without a start message, and get a run of their own", "missing_start"
            logger.warning(message, extra={"event": event, **self.get_log_fields()})

    def _send_images(self) -> None:
        images, record_outcome = self.series.images, self._record_outcome
        if images and self._free_bytes is not None:
            self._check_space(len(images[0][1]), "the size of the first image")
            self._free_bytes = None
        image_ids = range(0)
        for _ in range(len(images)):
            image_id, payload = image = images[0]
            if image_id not in image_ids:
                part, sender = self._runs.open_part(image_id)
                image_ids, first_image_id = part.image_ids, part.first_image_id
            sender.send_frame(image_id - first_image_id, payload, False).add_done_callback(
                partial(record_outcome, image)
            )
            images.popleft()
        self._raise_failure()

    def _record_outcome(self, image: Image, future: Future[None]) -> None:
        if (error := future.exception()) is None:
            self.saved_ids.add(image[0])
            self._budget.release(len(image[1]))
        else:
            self._failures.append((image, error))
            self._has_work.set()

    def _raise_failure(self) -> None:
        if self._failures:
            raise self._failures[0][1]

    def _report_drops(self) -> None:
        if len(self.series.dropped_ids) > len(self._reported_drops):
            image_ids = self.series.dropped_ids - self._reported_drops
            self._runs.report_gaps(image_ids, OVERFLOW_REASON)
            self._reported_drops |= image_ids

    def _recover_from_error(self, error: WedgelineError) -> None:
        """Take back the frames that failed. If the runs can no longer take them, start a new chain of runs."""
        self._error = error
        logger.warning(
            "saving failed and is retried", extra={"event": "retry", "error": str(error), **self.get_log_fields()}
        )
        self._runs.close_senders()
        while self._failures:
            self.series.images.appendleft(self._failures.pop()[0])
        self._reported_drops.clear()
        if isinstance(error, RunNotFoundError | FrameConflictError | PartitionHeldError):
            self._runs.parts = []
        elif not isinstance(error, FrameRefusedError):  # That one means that somebody finished the run.
            time.sleep(RETRY_DELAY)

    def _check_space_at_arming(self) -> None:
        start = self.series.start
        if start is not None and start.number_of_images and not self.is_too_large:
            with contextlib.suppress(UnavailableError):  # Frames must not wait for the registry because of a warning.
                self._free_bytes = self._client.get_status(STATUS_TIMEOUT).free_frame_bytes
            pixel_count = (start.image_size_x or 0) * (start.image_size_y or 0) * max(len(start.channels), 1)
            self._check_space(
                min(pixel_count * ASSUMED_BYTES_PER_PIXEL, MAX_FRAME_SIZE), "an estimate from the pixel count"
            )

    def _check_space(self, image_size: float, basis: str) -> None:
        start, free_bytes = self.series.start, self._free_bytes
        needed_bytes = round(image_size * ((start and start.number_of_images) or 0))
        if free_bytes is not None and needed_bytes > free_bytes and not self.is_too_large:
            self.is_too_large = True
            logger.warning(
                f"the run will not fit: it needs {format_size(needed_bytes)} by {basis}, and "
                f"{format_size(free_bytes)} is free; delete exported runs or add a receiver",
                extra={"event": "run_too_large", "needed_bytes": needed_bytes, "free_bytes": free_bytes}
                | self.get_log_fields(),
            )
