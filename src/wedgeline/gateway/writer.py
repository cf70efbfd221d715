"""Saves one series. A frame that fails is sent again, to another run if necessary."""

import contextlib
import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import cast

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
from wedgeline.gateway.attachments import AttachmentReads
from wedgeline.gateway.buffer import HeldImage, ImageBatch, ImageBuffer
from wedgeline.gateway.runs import SeriesRuns
from wedgeline.gateway.series import DetectorSeries
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.sender.core import OVERFLOW_MESSAGE
from wedgeline.units import format_size

logger = logging.getLogger(__name__)

IDLE_INTERVAL = 0.5
RETRY_DELAY = 1.0
PARTITION_RETRY_DELAY = 0.25
STATUS_TIMEOUT = 1.0
ASSUMED_BYTES_PER_PIXEL = 0.25  # After compression. Used until the first image arrives.
DROP_REASON = f"the gateway's buffer was full, its reader ended, or the image was over {MAX_FRAME_SIZE >> 20} MiB"
SKIP_REASON = "the detector skipped the image, or it was malformed, or was lost with a connection or an earlier gateway"


class SeriesWriter:
    """`predecessors` are the writers of closed series with the same key, whose runs this one may continue."""

    def __init__(
        self,
        client: Client,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        series: DetectorSeries,
        attachments: AttachmentReads,
        predecessors: Sequence["SeriesWriter"],
        on_new_chain: Callable[[str], None],
    ) -> None:
        self.series = series
        self._has_work = threading.Event()
        self.is_saved = False
        self.is_too_large = False
        self.saved_ids = BitMap()
        self._client, self._buffer, self._predecessors = client, buffer, list(predecessors)
        self._runs = SeriesRuns(client, settings, buffer, series, attachments, self._record_outcome, on_new_chain)
        self._needs_arming = series.start is not None
        self._needs_lookup = series.start is None and not series.is_independent
        self._failures: deque[tuple[ImageBatch, WedgelineError]] = deque()
        self._reported_drops, self._reported_skips = BitMap(), BitMap()
        self._free_bytes: int | None = None  # At arming. None once it has been compared with a real image.
        self.error: str | None = None
        self._partition_wait_start: float | None = None

    def wake_if_needed(self) -> None:
        series = self.series
        if not self._has_work.is_set() and (series.queue.frame_count or series.close_reason or self._has_new_gaps()):
            self._has_work.set()

    def shed_frames(self, byte_count: int) -> bool:
        """As `Sender.shed_frames`. Thread-safe."""
        if not self.series.queue.missing_frames or self.series.queue.wedge_size == 1:
            return False
        for part in self._runs.parts:
            if (sender := part.sender) is None:
                continue
            if self._has_new_drops():  # The writer's thread may not have run since the wedge broke.
                part.report_gaps(sender, self.series.queue.missing_frames - self._reported_drops, DROP_REASON)
            if sender.shed_frames(byte_count):
                return True
        return False

    def may_write_chain(self, chain_id: object) -> bool:
        """Tell whether this series has, or may yet get, runs of the chain, given that their ids match. Thread-safe."""
        return all(part.run.metadata.get("chain_id") == chain_id for part in self._runs.parts)

    def get_log_fields(self) -> dict[str, object]:
        names = [part.run.name for part in self._runs.parts]
        return {"run": names[-1] if names else None, **self.series.key._asdict()}

    def is_waiting(self) -> bool:
        """Tell whether the cluster owes this series an acknowledgment, a run or its finish. Thread-safe."""
        series = self.series
        has_unsaved_images = len(self.saved_ids) + len(series.queue.missing_frames) < len(series.received_ids)
        return has_unsaved_images or self._needs_arming or series.close_reason is not None

    def is_runnable(self) -> bool:
        """Tell whether `save_series` has work that it may do now. Only while it is not running."""
        self._predecessors = [writer for writer in self._predecessors if not writer.is_saved]
        return not self._predecessors and (self.is_waiting() or self._has_new_gaps())

    def describe_problem(self) -> str:
        """Say why frames wait. Thread-safe."""
        for part in self._runs.parts:
            if (sender := part.sender) and (problem := sender.get_status().problem):
                return problem
        return (
            self.error
            or f"waiting for the cluster ({self._client.registry.describe_problems()}); see `wedgeline status`"
        )

    def save_series(self, is_thread_needed: Callable[[], bool]) -> None:
        """Return when the series is saved, or with no sender open when it is idle and `is_thread_needed`."""
        while not self.is_saved:
            try:
                self._save_available_images(is_thread_needed)
                if not self.is_runnable():
                    break
            except Exception as error:  # Even a defect or a lack of memory must not give up the buffered images.
                self._recover_from_error(error)
        if self.is_saved and self.series.start_payload is not None:
            self._buffer.release_messages([self.series.start_payload])
            self.series.start = self.series.start_payload = None  # A reference cycle keeps this writer alive.

    def _has_new_drops(self) -> bool:
        return len(self.series.queue.missing_frames) > len(self._reported_drops)

    def _has_new_gaps(self) -> bool:
        return self._has_new_drops() or len(self.series.skipped_ids) > len(self._reported_skips)

    def _save_available_images(self, is_thread_needed: Callable[[], bool]) -> None:
        series, runs = self.series, self._runs
        if self._needs_lookup:
            self._find_earlier_runs()
        runs.refresh_frame_counts()
        if self._needs_arming:
            runs.open_part(0)
            self._needs_arming = False
            self._check_space_at_arming()
        self.error = None
        while True:
            self._has_work.clear()
            close_reason = series.close_reason  # Read first: no image is added after it is set.
            self._send_images()
            if close_reason is not None:
                break
            if not self._has_work.wait(IDLE_INTERVAL):
                if is_thread_needed():
                    runs.close_senders()
                    self._raise_failure()
                    return
                runs.close_senders(only_finished_runs=True)  # An open sender keeps a finished run from draining.
        runs.close_senders()
        self._raise_failure()
        if runs.refresh_frame_counts() and series.queue.missing_frames:  # Gaps past its frame count were not recorded.
            self._reported_drops.clear()
            return
        runs.finish_runs(close_reason)
        self.is_saved = True

    def _find_earlier_runs(self) -> None:
        self._runs.adopt_earlier_runs()
        self._needs_lookup = False
        if self.series.received_ids:
            if self._runs.parts:
                message, event = "images of an earlier series arrived, and are added to its runs", "late_frames"
            else:
                message, event = "images arrived without a start message, and get a run of their own", "missing_start"
            logger.warning(message, extra={"event": event, **self.get_log_fields()})

    def _send_images(self) -> None:
        while not self._failures and (batch := self._buffer.take_batch(self.series.queue)):
            self._send_batch(batch)
            self._report_drops()  # At once, because the sender sheds only wedges whose gap it knows.
            if self._free_bytes is not None:
                self._check_space(len(batch.payloads[0]), "the size of the first image")
                self._free_bytes = None
        self._raise_failure()
        self._report_drops()
        self._report_skips()
        self._runs.store_late_start()

    def _send_batch(self, batch: ImageBatch) -> None:
        image_ids, payloads = batch
        sent_count = 0
        try:
            part, sender = self._runs.open_part(image_ids[0])
            part_ids = part.image_ids
            is_consecutive = image_ids == list(range(image_ids[0], image_ids[0] + len(image_ids)))
            if is_consecutive and image_ids[-1] in part_ids and HeldImage not in map(type, payloads):
                sender.send_frames(image_ids[0] - part_ids.start, cast(list[Payload], payloads), copy=False)
                return
            for image_id, payload in zip(image_ids, payloads, strict=True):
                if image_id not in part_ids:
                    part, sender = self._runs.open_part(image_id)
                    part_ids = part.image_ids
                if isinstance(payload, HeldImage):
                    sender.send_remote_frame(image_id - part_ids.start, payload)
                else:
                    sender.send_frame(image_id - part_ids.start, payload, copy=False)
                sent_count += 1
        except Exception:
            self._buffer.return_batch(self.series.queue, ImageBatch(image_ids[sent_count:], payloads[sent_count:]))
            raise

    def _record_outcome(self, batch: ImageBatch, error: WedgelineError | None) -> None:
        payload = batch.payloads[0]
        is_shed = isinstance(error, FrameRefusedError) and str(error).startswith(OVERFLOW_MESSAGE)
        if error is None:
            self._partition_wait_start = None
            self.saved_ids.update(batch.numbers)
            self._buffer.release_messages(batch.payloads)
        elif is_shed or (isinstance(payload, HeldImage) and payload.holder.loss_reason):
            self._buffer.drop_batch(self.series.queue, batch)
        else:
            self._failures.append((batch, error))
            self._has_work.set()

    def _raise_failure(self) -> None:
        if self._failures:
            raise self._failures[0][1]

    def _report_drops(self) -> None:
        if self._has_new_drops():
            image_ids = self.series.queue.missing_frames - self._reported_drops
            self._runs.report_gaps(image_ids, DROP_REASON)
            self._reported_drops |= image_ids

    def _report_skips(self) -> None:
        if len(self.series.skipped_ids) > len(self._reported_skips):
            image_ids = self.series.skipped_ids - self._reported_skips
            for part in self._runs.parts:
                if part.is_open:  # The gaps of a finished run are final, and keep their reasons.
                    _, sender = self._runs.open_part(part.first_image_id)
                    part.report_gaps(sender, image_ids - self.series.received_ids, SKIP_REASON)
            self._reported_skips |= image_ids

    def _recover_from_error(self, error: Exception) -> None:
        """Take back the frames that failed. If the runs can no longer take them, they go to new ones."""
        self.error = str(error)
        fields = {"event": "retry", "error": self.error, **self.get_log_fields()}
        logger.warning("saving failed and is retried", extra=fields, exc_info=not isinstance(error, WedgelineError))
        self._runs.close_senders()
        while self._failures:
            self._buffer.return_batch(self.series.queue, self._failures.pop()[0])
        self._reported_drops.clear()
        self._reported_skips.clear()
        if isinstance(error, PartitionHeldError):
            # The session of a gateway whose host has failed stays open until the registry notices its silence.
            self._partition_wait_start = self._partition_wait_start or time.monotonic()
            if not self._runs.is_fallback_due(self._partition_wait_start):
                time.sleep(PARTITION_RETRY_DELAY)
                return
            self._runs.bypass_held_run()
            self._partition_wait_start = None
        elif isinstance(error, RunNotFoundError | FrameConflictError):
            remaining_parts = []
            with contextlib.suppress(WedgelineError):
                if isinstance(error, FrameConflictError):
                    self._runs.finish_runs("another series reused its ids")
                else:
                    reason = self.series.close_reason or "the original run was deleted during the series"
                    self._runs.finish_runs(reason, only_deleted_runs=True)
                    remaining_parts = self._runs.list_remaining_parts()
            self._runs.parts = remaining_parts
            self._partition_wait_start = None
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
