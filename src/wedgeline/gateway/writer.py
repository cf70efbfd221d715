"""Saves one series. A frame that fails is sent again, to another run if necessary."""

import contextlib
import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import cast

from pyroaring import BitMap

from wedgeline.client.run import Run
from wedgeline.errors import (
    FrameConflictError,
    FrameRefusedError,
    PartitionHeldError,
    RegistryResetError,
    RunNotFoundError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.gateway.attachments import AttachmentReads
from wedgeline.gateway.buffer import HeldImage, ImageBatch, ImageBuffer
from wedgeline.gateway.earlier_runs import RunIndex
from wedgeline.gateway.granted_run import GrantedRun
from wedgeline.gateway.run_creation import FALLBACK_OCCUPANCY
from wedgeline.gateway.runs import SeriesRuns
from wedgeline.gateway.series import DetectorSeries, Finish
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.gateway.space_check import SpaceCheck
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import Payload
from wedgeline.rpc.registry_waits import record_registry_wait
from wedgeline.sender.core import OVERFLOW_MESSAGE

logger = logging.getLogger(__name__)

IDLE_INTERVAL = 0.5
PROBE_TIMEOUT = 1.0  # The finish of a closed series is stored on the receivers after this wait for the registry.
STORE_TIMEOUT = 10.0  # Slow receivers get this long for the finish of an early stop, before only the registry gets it.
RETRY_DELAY = 1.0
PARTITION_RETRY_DELAY = 0.25
DROP_REASON = (
    "the gateway's buffer was full, its readers were behind the detector, a reader or an assembler ended, "
    f"or the image was over {MAX_FRAME_SIZE >> 20} MiB"
)
RESET_REASON = "the image was saved before the registry was reset; `wedgeline export cluster` recovers it"


class SeriesWriter:
    """`predecessors` are the writers of earlier series with the same key. `endpoints` has one for each connection."""

    def __init__(
        self,
        index: RunIndex,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        series: DetectorSeries,
        attachments: AttachmentReads,
        predecessors: Sequence["SeriesWriter"],
        endpoints: Sequence[str],
    ) -> None:
        self.series = series
        self._has_work = threading.Event()
        self.is_saved = False
        # The receivers have all of the closed series in this run, which needs no thread until the registry answers.
        self._stored_run: GrantedRun | None = None
        self.saved_ids = BitMap()
        self._index, self._settings, self._buffer = index, settings, buffer
        self._predecessors, self._endpoints = list(predecessors), endpoints
        self._runs = SeriesRuns(index, settings, buffer, series, attachments, self._record_outcome)
        self._needs_lookup = True
        self._has_selected_run = False  # The writer has resumed or created its run, or has nothing to store in one.
        self._applied_finish: Finish | None = None
        self._failures: deque[tuple[ImageBatch, WedgelineError]] = deque()
        self._reported_drops, self._reported_skips = BitMap(), BitMap()
        self._unreported_reset_ids = BitMap()  # These images were saved under an earlier registry.
        self._space_check = SpaceCheck(series, self.saved_ids.__len__, self.get_log_fields)
        self.error: str | None = None
        self._partition_wait_start: float | None = None

    @property
    def flagged_run_count(self) -> int:
        return self._runs.flagged_run_count

    @property
    def is_too_large(self) -> bool:
        return self._space_check.is_too_large

    @property
    def awaits_only_registry(self) -> bool:
        """Whether the series is saved on the receivers, and the registry has not answered. Thread-safe."""
        return (run := self._stored_run) is not None and run.awaits_answer

    @property
    def lacks_run(self) -> bool:
        """Whether the writer has neither created nor found the run of its series. Thread-safe."""
        return not self._has_selected_run and not self.series.is_side

    def wake_if_needed(self) -> None:
        series = self.series
        if not self._has_work.is_set() and (
            series.queue.frame_count or series.finish or series.is_closed or self._has_news()
        ):
            self._has_work.set()

    def shed_frames(self, byte_count: int) -> bool:
        """Apply `Sender.shed_frames` to the senders of this series, and return its result. Any thread may call this."""
        queue = self.series.queue
        if not queue.missing_frames or queue.wedge_size == 1:
            return False
        if self._has_new_drops() and (sender := self._runs.get_main_sender()):
            with contextlib.suppress(WedgelineError):  # The writer's thread may be closing the sender.
                # That thread may not have run since the wedge broke.
                sender.report_gaps(queue.missing_frames - self._reported_drops, DROP_REASON)
        return any(sender.shed_frames(byte_count) for sender in self._runs.list_senders())

    def report_overload(self, reader_count: int) -> None:
        """Tell the registry, without waiting, that `reader_count` readers are behind the detector. Thread-safe."""
        if not self.series.is_closed:
            self._runs.report_overload(reader_count)

    def may_write_run(self, run: Run) -> bool:
        """Return whether this series has `run`, or may yet resume it, given that their ids match. Thread-safe."""
        if not self._has_selected_run:  # This is read first, because the writer sets it after it has its run.
            return True
        return any(other.info.frame_set_id == run.info.frame_set_id for other in self._runs.list_runs())

    def get_log_fields(self) -> dict[str, object]:
        names = [run.name for run in self._runs.list_runs()]
        return {"run": names[-1] if names else None, **self.series.key._asdict()}

    def is_waiting(self) -> bool:
        """Return whether the cluster owes this series an acknowledgment, a run or its finish. Thread-safe."""
        series = self.series
        has_unsaved_images = len(self.saved_ids | series.queue.missing_frames) < len(series.received_ids)
        has_new_finish = series.is_closed or series.finish not in (None, self._applied_finish)
        return bool(series.queue.frame_count) or has_unsaved_images or not self._has_selected_run or has_new_finish

    def is_runnable(self) -> bool:
        """Return whether `save_series` has work that it may do now. Call it only while that is not running.

        The lookup must find the runs of the predecessors, and may resume the run of a closed one.
        """
        self._predecessors = [
            writer
            for writer in self._predecessors
            if not (writer.is_saved if writer.series.is_closed else writer._has_selected_run)
        ]
        return not self._predecessors and not self.awaits_only_registry and (self.is_waiting() or self._has_news())

    def can_start_without_registry(self) -> bool:
        """Return whether the series is new, and `save_series` would start it from a spare grant."""
        has_start = self.series.start_fingerprint is not None
        return self._needs_lookup and has_start and self._index.can_start_without_registry(self.series.key)

    def describe_problem(self) -> str:
        """Return why frames wait. Thread-safe."""
        for sender in self._runs.list_senders():
            if problem := sender.get_status().problem:
                return problem
        problems = self._runs.client.registry.describe_problems()
        return self.error or f"waiting for the cluster ({problems}); see `wedgeline status`"

    def save_series(self, is_thread_needed: Callable[[], bool]) -> None:
        """Return when the series is saved, when `awaits_only_registry`, or when it is idle and `is_thread_needed`.

        A sender stays open only in the second case, so the number of spare grants bounds those without a thread.
        """
        while not self.is_saved:
            try:
                self._save_available_images(is_thread_needed)
                if not self.is_runnable():
                    break
            except Exception as error:  # Even a defect or a lack of memory must not give up the buffered images.
                self._recover_from_error(error)

    def _has_new_drops(self) -> bool:
        return len(self.series.queue.missing_frames) > len(self._reported_drops)

    def _has_news(self) -> bool:
        """Return whether the runs must be told something other than an image or a finish."""
        has_new_skips = len(self.series.skipped_ids) > len(self._reported_skips)
        return has_new_skips or self._has_new_drops() or self._runs.has_pending_update()

    def _save_available_images(self, is_thread_needed: Callable[[], bool]) -> None:
        series, runs = self.series, self._runs
        if self._needs_lookup:
            self._resume_earlier_run()
        self._store_early_stop()  # A series that was parked may have ended since.
        runs.refresh_frame_counts()
        self._create_missing_run()
        self._has_selected_run = True
        self.error = None
        while True:
            self._has_work.clear()
            # These are read first, because they cover only the images that were queued before them.
            is_closed, finish, start = series.is_closed, series.finish, series.start
            self._send_images()
            # A call to the registry would block while the run is binding, and further images would wait for it.
            if is_closed or (finish is not None and not runs.get_binding_run()):
                break
            if not self._wait_for_work():
                if runs.client.registry.reset_event.is_set():  # Do not wait for an image to fail.
                    raise RegistryResetError("the registry was reset")
                if is_thread_needed() and not runs.get_binding_run():
                    self._close_senders()
                    self._raise_failure()
                    return
                runs.close_senders(only_declared_runs=True)  # An open sender keeps a finished run from draining.
        if is_closed:
            self._store_early_stop()
        if run := runs.find_unanswered_run(PROBE_TIMEOUT) if is_closed else runs.get_binding_run():
            self._save_without_registry(run)
            return
        # This detects a user's declaration. It precedes the close of a sender, which can declare a count too.
        is_newly_declared = runs.refresh_frame_counts()
        self._close_senders()
        self._raise_failure()
        runs.mark_unordered_run()
        if is_newly_declared and series.queue.missing_frames:  # Gaps past its frame count were not recorded.
            self._reported_drops.clear()
            return
        if finish is not None and finish is not self._applied_finish:
            runs.finish_runs(finish)
            self._applied_finish = finish
        if start is not None:  # The start message is stored, and an undeclared series can stay open for any time.
            self._release_start()
        self.is_saved = is_closed

    def _wait_for_work(self) -> bool:
        """Return False after `IDLE_INTERVAL`. The writer of a binding run cannot park until the registry answers."""
        with record_registry_wait() if self._runs.get_binding_run() else contextlib.nullcontext():
            return self._has_work.wait(IDLE_INTERVAL)

    def _store_early_stop(self) -> None:
        """Return when the receivers have the finish, or when they do not answer and the registry does."""
        series, runs = self.series, self._runs
        while (
            series.is_closed and series.has_stopped_early and not series.queue.frame_count and runs.can_store_finish()
        ):
            try:
                self._store_finish(STORE_TIMEOUT)
                return
            except UnavailableError:
                if self._failures or runs.is_registry_available(PROBE_TIMEOUT):
                    return

    def _store_finish(self, timeout: float) -> None:
        for sender in self._runs.list_senders():
            sender.wait_for_outcomes()
        self._raise_failure()
        if self.series.finish is not None:
            self._runs.store_finish(self.series.finish, self.saved_ids, timeout)

    def _save_without_registry(self, run: GrantedRun) -> None:
        """Leave nothing of the closed series only in this process, except the reasons of its gaps."""
        self._store_finish(NO_TIMEOUT)
        if self.saved_ids:  # An acknowledgment proves that the registry has not ended the grant.
            self._release_start()
        self._stored_run = run
        fields = {"event": "saved_without_registry", "saved_frame_count": len(self.saved_ids), **self.get_log_fields()}
        logger.warning("the series is saved, and its run is completed when the registry answers", extra=fields)

    def _release_start(self) -> None:
        if (start := self.series.start) is not None:
            self.series.start = None
            self._buffer.release_messages([start.payload])

    def _close_senders(self) -> None:
        if self._runs.list_senders():  # A sender has cancelled any undeclared finish, even if it only reported gaps.
            self._applied_finish = None
        self._runs.close_senders()

    def _resume_earlier_run(self) -> None:
        self._runs.resume_earlier_run(len(set(self._endpoints)) > 1, len(self._endpoints) > 1)
        self._runs.join_predecessor()
        self._needs_lookup = False
        if self.series.received_ids and self.series.start is None:
            if self._runs.list_runs():
                message, event = "images of an earlier series arrived, and are added to its run", "late_frames"
            else:
                message, event = "images arrived without a start message, and are only stored", "missing_start"
            logger.warning(message, extra={"event": event, **self.get_log_fields()})

    def _create_missing_run(self) -> None:
        """Create the run of an armed series before its first image, so that its start message is saved at once."""
        series = self.series
        needs_run = series.start is not None or (series.received_ids and not self._has_selected_run)
        if needs_run and not self._runs.list_runs():
            self._runs.open_sender(0)
            self._space_check.request_free_space(self._runs.client.registry)

    def _send_images(self) -> None:
        self._create_missing_run()
        while not self._failures and (batch := self._buffer.take_batch(self.series.queue)):
            if not (batch := self._release_duplicates(batch)).numbers:
                continue
            self._send_batch(batch)
            self._report_drops()  # Drops are reported at once, because the sender sheds only wedges whose gap it knows.
            self._space_check.record_image_size(len(batch.payloads[0]))
        self._raise_failure()
        self._runs.store_late_start()
        self._runs.check_ambiguity()
        self._report_drops()
        self._report_skips()

    def _release_duplicates(self, batch: ImageBatch) -> ImageBatch:
        """Return `batch` without the images that another gateway has saved in the resumed run."""
        if not (duplicate_ids := self._runs.get_duplicate_ids()):
            return batch
        parts = batch.split_images([number in duplicate_ids for number in batch.numbers])
        if duplicates := parts.get(True):
            self._record_outcome(duplicates, None)
        return parts.get(False, ImageBatch([], []))

    def _send_batch(self, batch: ImageBatch) -> None:
        image_ids, payloads = batch
        sent_count = 0
        try:
            self._runs.check_ambiguity()
            sender, accepted_ids = self._runs.open_sender(image_ids[0])
            image_ids, payloads = self._release_duplicates(batch)  # A new sender may have found further ones.
            if not image_ids:
                return
            self._runs.record_incomplete_frames(image_ids)
            is_consecutive = image_ids == list(range(image_ids[0], image_ids[0] + len(image_ids)))
            if is_consecutive and image_ids[-1] in accepted_ids and HeldImage not in map(type, payloads):
                sender.send_frames(image_ids[0], cast(list[Payload], payloads), copy=False)
                return
            if all(map(accepted_ids.__contains__, image_ids)) and set(map(type, payloads)) == {HeldImage}:
                sender.send_remote_frames(image_ids, cast(list[HeldImage], payloads), self.series.holder_stripe_size)
                return
            for image_id, payload in zip(image_ids, payloads, strict=True):
                if image_id not in accepted_ids:
                    sender, accepted_ids = self._runs.open_sender(image_id)
                if isinstance(payload, HeldImage):
                    sender.send_remote_frames([image_id], [payload])
                else:
                    sender.send_frame(image_id, payload, copy=False)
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
            self._runs.report_drops(image_ids, DROP_REASON)
            self._reported_drops |= image_ids

    def _report_skips(self) -> None:
        if self._unreported_reset_ids and self._runs.list_runs():
            self._runs.report_skips(self._unreported_reset_ids, RESET_REASON)
            self._unreported_reset_ids = BitMap()
        if len(self.series.skipped_ids) > len(self._reported_skips):
            image_ids = self.series.skipped_ids - self._reported_skips
            absent_ids = image_ids - self.series.received_ids - self.series.stored_ids
            self._runs.report_skips(absent_ids - self.series.redirected_ids, self.series.skip_reason)
            self._runs.report_skips(absent_ids & self.series.redirected_ids, self.series.redirection_reason)
            self._reported_skips |= image_ids

    def _recover_from_error(self, error: Exception) -> None:
        """Take back the frames that failed. If the runs can no longer take them, they go to new ones."""
        self.error = str(error)
        fields = {"event": "retry", "error": self.error, **self.get_log_fields()}
        logger.warning("saving failed and is retried", extra=fields, exc_info=not isinstance(error, WedgelineError))
        self._close_senders()
        while self._failures:
            self._buffer.return_batch(self.series.queue, self._failures.pop()[0])
        self._reported_drops.clear()
        self._reported_skips.clear()
        if isinstance(error, PartitionHeldError):
            with contextlib.suppress(WedgelineError):  # The holder may be saving the same images.
                self._runs.refresh_duplicate_ids()
            # The session of a gateway whose host has failed stays open until the registry notices its silence.
            self._partition_wait_start = self._partition_wait_start or time.monotonic()
            has_timed_out = time.monotonic() - self._partition_wait_start > self._settings.silence_timeout
            if not has_timed_out and self._buffer.get_occupancy() <= FALLBACK_OCCUPANCY:
                time.sleep(PARTITION_RETRY_DELAY)
                return
            self._runs.bypass_held_run()
            self._partition_wait_start = None
        elif isinstance(error, RegistryResetError):
            if self.series.is_closed and self.saved_ids and not self.series.queue.frame_count:
                self._release_start()  # The old run has the start message, and a new run would get no image.
            with contextlib.suppress(WedgelineError):  # The next attempt then has the same error.
                self._runs.follow_registry_reset()
                self._unreported_reset_ids, self._applied_finish = self.saved_ids.copy(), None
        elif isinstance(error, FrameConflictError):
            with contextlib.suppress(WedgelineError):  # The next attempt then has the same conflict.
                if not self._runs.refresh_duplicate_ids():
                    self._runs.leave_conflicting_run()
        elif isinstance(error, RunNotFoundError):
            with contextlib.suppress(WedgelineError):
                self._runs.forget_deleted_runs()
        # `FrameRefusedError` means that somebody has declared the frame count.
        elif not isinstance(error, FrameRefusedError):
            time.sleep(RETRY_DELAY)
