"""The runs that hold one series.

Rules:
- Frame numbers are image ids, in every run.
- A series resumes the latest run with its ids, unless a start message, or the bytes or the date of an image, prove
  that the ids repeat. So neither a restart of the gateway nor an undeclared finish splits a series.
- The images that the run refuses go to a *refusal run*, which has no processor. A run refuses the images past its
  declared frame count, and all images while another sender holds it.
- A run is *ambiguous* if its constant `series_date` changes, if its series is not ordered and its ids repeat, or if it
  is resumed by images with a `series_date` and its own is neither recorded nor readable. It is paused with a reason,
  which status shows, before it gets a further image. A run that is ambiguous at its creation has no processor. A series
  that only repeats saved images of a resumed run does not make that run ambiguous.
- A series without `series_unique_id` is ambiguous too if it gains images after a point at which a start message may
  have been lost, unless a constant `series_date` shows that they are its own. Every detector repeats its `series_id`.
- The registry records the `series_date` of a run, so a successor needs none of its images. No image waits for that.
- The registry records that a run is unordered before the run gets a further image. So the gateway that gets the first
  proof of repeated ids flags that run, whichever gateway has written it. No image of a binding run waits for
  that, because the registry counts a run that it binds by itself as unordered, until its gateway denies that.
  A successor therefore sends its own mark, whatever status shows.
- A new series with a start message needs no answer from the registry, up to its finish. While its run is *binding*,
  or if the registry does not answer when the series closes, the finish is stored on the receivers too, so the run can
  be completed without this gateway. A series that ends short of its armed count tries to store its finish before it
  calls the registry, because a successor that lacks this fact declares the armed count.
- An undeclared finish lasts until the next sender opens the run. The writer of that sender must finish the run again.
"""

import contextlib
import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from wedgeline.client.run import Run
from wedgeline.errors import InvalidRequestError, RunNotFoundError, UnavailableError, WedgelineError
from wedgeline.formats.series_finish import SeriesFinish
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.gateway.attachments import AttachmentReads
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImagePayload
from wedgeline.gateway.earlier_runs import (
    JOINED_ENDPOINTS_KEY,
    RunIndex,
    find_armed_count,
    find_series_dates,
    find_start_fingerprint,
    get_saved_ids,
    has_other_image,
    has_whole_frame,
    list_gateway_runs,
)
from wedgeline.gateway.finish_object import FinishObject
from wedgeline.gateway.granted_run import GrantedRun
from wedgeline.gateway.overlap import POLL_INTERVAL, is_same_acquisition
from wedgeline.gateway.run_creation import FALLBACK_OCCUPANCY, RunCreator
from wedgeline.gateway.series import DetectorSeries, Finish, FrameCount
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_TEXT_LENGTH
from wedgeline.protocol.records import Payload
from wedgeline.protocol.status import RunStatus
from wedgeline.sender.api import Sender
from wedgeline.sender.remote import RemotePayload

logger = logging.getLogger(__name__)

MARK_TIMEOUT = 1.0  # Each attempt takes at most this many seconds. The occupancy of the buffer is then checked again.
AMBIGUITY_REASON = (
    "the detector has used the ids of this series for another series too, so the run may hold images of both; "
    "compare the series_date of its images, and give each series its own series_unique_id"
)
UNREADABLE_DATE_REASON = (
    "the saved images could not be read when the gateway resumed this run, so it may hold images of two series with "
    "the same ids; compare the series_date of its images"
)
LOST_START_REASON = (
    "the series has neither a series_unique_id nor a constant series_date, and messages were lost before some of its "
    "images, so those may be of a later series with the same series_id; compare their start_time and the scan's record"
)
REPEAT_FINISH = Finish(FrameCount.UNDECLARED, "another series has the same ids")
DELETION_FINISH = Finish(FrameCount.UNDECLARED, "the original run was deleted during the series")


@dataclass(slots=True)
class _Destination:
    run: Run
    sender: Sender | None = None
    stop_image_id: int = MAX_FRAME_COUNT  # The run refuses this image id and all higher ones.
    is_flagged: bool = False  # The run has been paused as ambiguous.
    # This is the fingerprint of the run's start message, or of the start message of a run over its frames.
    start_fingerprint: str | None = None
    # The run had these `series_dates` when it was resumed. None means that they were neither recorded nor readable.
    stored_dates: list[str] | None = field(default_factory=list)
    recorded_dates: list[str] = field(default_factory=list)  # This writer has last sent these to the registry.
    stored_incomplete_count: int = 0  # Earlier gateways have stored this many incomplete frames in the run.
    recorded_incomplete_count: int = 0  # This writer has reported this many more.
    incomplete_ids: BitMap = field(default_factory=BitMap)  # This writer has sent these incomplete frames.
    incomplete_call: "Future[control.Reply] | None" = None  # This is the latest report of their count.
    overload_call: "Future[control.Reply] | None" = None  # This is the latest report of overloaded readers.
    is_resumed: bool = False
    finish_object: FinishObject | None = None  # A resumed run has one once it has had a sender.
    is_marked_unordered: bool = False  # The registry has recorded `has_unordered_frames`.
    is_mark_requested: bool = False  # The client repeats that request until the registry answers.


class SeriesRuns:
    """One thread uses this object, except where stated. A call to the registry blocks while that is down."""

    def __init__(
        self,
        index: RunIndex,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        series: DetectorSeries,
        attachments: AttachmentReads,
        on_outcome: Callable[[ImageBatch, WedgelineError | None], None],
    ) -> None:
        self._index, self._settings, self._buffer, self._series = index, settings, buffer, series
        self.client = index.client  # Each run belongs to its registry.
        self._creator = RunCreator(index, settings, buffer, series, attachments)
        self._on_outcome = on_outcome
        self._main: _Destination | None = None
        self._refusal: _Destination | None = None
        self._are_ids_repeated = False  # An earlier run has proved that the ids of this series repeat.
        self._has_conflict = False  # A run has proved that the images of this series are of two series.
        self._is_start_foreign = False  # The images are not those of the start message that the series has.
        self.flagged_run_count = 0

    def list_runs(self) -> list[Run]:
        """Return the main run and the refusal run, as far as they exist. Any thread may call this."""
        return [destination.run for destination in self._list_destinations()]

    def list_senders(self) -> list[Sender]:
        """Return the open senders. Any thread may call this."""
        return [sender for destination in self._list_destinations() if (sender := destination.sender)]

    def get_main_sender(self) -> Sender | None:
        """Return the open sender of the main run, unless that run refuses images. Any thread may call this."""
        return main.sender if (main := self._main) and main.stop_image_id == MAX_FRAME_COUNT else None

    def get_binding_run(self) -> GrantedRun | None:
        """Return the main run if the registry has yet to answer its creation. Any thread may call this."""
        run = main.run if (main := self._main) else None
        return run if isinstance(run, GrantedRun) and run.is_binding else None

    def find_unanswered_run(self, timeout: float) -> GrantedRun | None:
        """Return the main run if a stored finish can complete it, and the registry does not answer within `timeout`."""
        if self._main and isinstance(run := self._main.run, GrantedRun) and self.can_store_finish():
            if not run.is_binding:
                run.probe_registry(timeout)
            if run.awaits_answer:
                return run
        return None

    def is_registry_available(self, timeout: float) -> bool:
        with contextlib.suppress(UnavailableError):
            for run in self.list_runs():
                self.client.registry.call(control.GetRun(run.info.run_id), control.RunInfo, timeout)
            return True
        return False

    def can_store_finish(self) -> bool:
        """Return whether a stored finish can complete the main run."""
        if (main := self._main) is None or main.finish_object is None:
            return False
        if isinstance(main.run, GrantedRun) and main.run.awaits_answer:
            return True
        return main.stop_image_id == MAX_FRAME_COUNT and (main.is_marked_unordered or not self._is_unordered())

    def has_pending_update(self) -> bool:
        """Return whether there is a run to flag or a late start message to store. Thread-safe."""
        main = self._main
        return main is not None and (bool(self._list_runs_to_flag()) or self._has_late_start(main))

    def resume_earlier_run(self, has_several_endpoints: bool, has_several_connections: bool) -> None:
        """Select the latest run with the ids of the series, or record that those ids repeat."""
        series, fingerprint = self._series, self._series.start_fingerprint
        runs = self._index.find_runs(self.client, series.key, has_start=fingerprint is not None)
        self._are_ids_repeated = any(run.metadata.get("are_ids_repeated") for run in runs)
        if not (runs := [run for run in runs if "refused_by" not in run.metadata]):
            return
        latest = runs[-1]
        status, stored_fingerprint = (
            latest.get_status(None, NO_TIMEOUT),
            find_start_fingerprint(self.client, latest),
        )
        # The readers of those endpoints may not have joined this gateway yet.
        if JOINED_ENDPOINTS_KEY in latest.metadata:
            has_several_endpoints = has_several_connections = True
        if fingerprint is None:
            is_start_compatible = True
        elif stored_fingerprint is None:  # Another connection may have held back the start message of the run.
            is_start_compatible = has_several_connections and not is_declared(status)
        else:  # Each endpoint sends one start message for each series.
            is_start_compatible = has_several_endpoints and fingerprint == stored_fingerprint
        may_resume = is_start_compatible and not series.follows_open_series
        saved_ids = get_saved_ids(status)
        images = [] if series.own_start else self._buffer.list_images(series.queue)
        if may_resume and not has_other_image(latest, saved_ids, images):
            stored_dates = find_series_dates(latest, status, saved_ids)
            stored_date = _get_constant_date(stored_dates)
            if stored_date is None or not series.dates.values or stored_date in series.dates.values:
                self._resume_run(latest, status, saved_ids, stored_fingerprint, stored_dates)
                if hand_over := series.hand_over:
                    series.hand_over = None
                    hand_over.record.discard_settings(f"their series continues run {latest.name}")
                if (armed_count := find_armed_count(self.client, latest)) is not None:
                    series.armed_count = armed_count
                return
        if not self._are_ids_repeated:  # After the first proof, each writer has flagged its own run.
            for run in runs:
                status = run.get_status(0, NO_TIMEOUT)
                if status.has_unordered_frames and status.pause_reason is None:
                    self._flag_run(run)
        self._are_ids_repeated = True

    def join_predecessor(self) -> None:
        """Apply `overlap.py` to a JUNGFRAU's acquisition that has resumed no run so far."""
        series, start = self._series, self._series.start
        if start is None or not series.port_indexes:
            return
        run = self._index.predecessor_runs.wait_for_run(
            start, series.arrival_time, lambda: self._buffer.get_occupancy() <= FALLBACK_OCCUPANCY
        )
        if run and is_same_acquisition(run, start) and not series.hand_over:
            with contextlib.suppress(RunNotFoundError):
                status = run.get_status(None, NO_TIMEOUT)
                self._resume_run(run, status, get_saved_ids(status), start.fingerprint, [])
                series.creation_turn.close()
                fields = {"event": "run_shared", "run": run.name}
                logger.info("the previous gateway has created the run of this acquisition", extra=fields)

    def _resume_run(
        self, run: Run, status: RunStatus, saved_ids: BitMap, fingerprint: str | None, stored_dates: list[str] | None
    ) -> None:
        if start := self._series.pause.unchecked_start:
            status = self._wait_for_saved_frame(run, status, start.image_id)
            saved_ids = get_saved_ids(status)
            if has_whole_frame(run, saved_ids - BitMap(range(start.image_id))):
                self._series.pause.unchecked_start = None
        self._main = _Destination(
            run,
            is_flagged=status.pause_reason is not None,
            start_fingerprint=fingerprint,
            stored_dates=stored_dates,
            stored_incomplete_count=status.incomplete_frame_count,
            is_resumed=True,
        )
        self._series.stored_ids, self._series.pause.fixed_reason = saved_ids, status.pause_reason
        self._series.pause.add_run(run, self.client.records, status.pause_reason)

    def _wait_for_saved_frame(self, run: Run, status: RunStatus, image_id: int) -> RunStatus:
        """Return the status once another sender has reached `image_id` or has closed. It holds the run until then."""
        deadline = time.monotonic() + self._settings.silence_timeout
        while status.sender_count and max(get_saved_ids(status)[-1:], default=-1) < image_id:
            if time.monotonic() > deadline or self._buffer.get_occupancy() > FALLBACK_OCCUPANCY:
                break
            time.sleep(POLL_INTERVAL)
            status = run.get_status(None, NO_TIMEOUT)
        return status

    def get_duplicate_ids(self) -> AbstractBitMap | None:
        """Return the ids that need not be sent, or None unless the series has `own_start` and is resumed."""
        is_resumed = self._main is not None and self._main.is_resumed
        return self._series.stored_ids if is_resumed and self._series.own_start else None

    def refresh_duplicate_ids(self) -> bool:
        """Return whether a conflict means that the earlier gateway has saved the frame too, with other pieces."""
        if self._main is None or self.get_duplicate_ids() is None:
            return False
        previous_ids = self._series.stored_ids
        self._read_stored_frames(self._main)
        if self._series.stored_ids == previous_ids:  # The receivers have yet to report that frame.
            time.sleep(MARK_TIMEOUT)
        return True

    def _read_stored_frames(self, main: _Destination) -> None:
        self._series.stored_ids = get_saved_ids(status := main.run.get_status(None, NO_TIMEOUT))
        earlier_count = status.incomplete_frame_count - main.recorded_incomplete_count
        main.stored_incomplete_count = max(main.stored_incomplete_count, earlier_count)

    def check_ambiguity(self) -> None:
        """Flag the run if what the tracker has learned makes it ambiguous. Call it before each batch is sent."""
        if (main := self._main) is None:
            return
        self._series.pause.wait_until_durable()
        # The resumed run has another start message.
        if self._has_late_start(main) and main.start_fingerprint is not None:
            self.leave_conflicting_run(keeps_start=True)
            self.open_sender(0)
        elif destinations := self._list_runs_to_flag():
            reason = LOST_START_REASON if self._may_lack_start_of_other_series() else UNREADABLE_DATE_REASON
            if self._has_evidence_of_two_series():
                reason = AMBIGUITY_REASON
            for destination in destinations:
                self._flag_run(destination.run, reason)
                destination.is_flagged = True
        else:
            self.mark_unordered_run()
        self._record_series_dates()

    def _record_series_dates(self) -> None:
        """Request the record without waiting. The client repeats the call until the registry answers."""
        main, series = self._main, self._series
        if main is None or main.stored_dates is None or not series.dates.values:
            return
        values = [*main.stored_dates, *series.dates.values, *filter(None, [series.dates.constant_value])]
        values = [values[0], next((date for date in values if date != values[0]), values[0])][: len(values)]
        is_duplicate = main.is_resumed and series.received_ids.issubset(series.stored_ids)
        if values != main.recorded_dates and not is_duplicate and max(map(len, values)) <= MAX_TEXT_LENGTH:
            main.recorded_dates = values
            self.client.registry.start_call(control.RecordSeriesFacts(main.run.info.run_id, series_dates=values))

    def record_incomplete_frames(self, image_ids: list[int]) -> None:
        """Report the incomplete ones of `image_ids` without waiting. Call before they go to the open sender.

        The report precedes the frames, so that a kill leaves none of them saved and uncounted. It replaces the previous
        one, so that none accumulate in an outage of the registry.
        """
        main, series = self._main, self._series
        if main is None or not series.incomplete_ids:
            return
        main.incomplete_ids.update(
            each for each in image_ids if each in series.incomplete_ids and each < main.stop_image_id
        )
        count = main.incomplete_ids.difference_cardinality(series.queue.missing_frames)
        if count > main.recorded_incomplete_count:
            main.recorded_incomplete_count, total_count = count, main.stored_incomplete_count + count
            request = control.RecordSeriesFacts(main.run.info.run_id, incomplete_frame_count=total_count)
            previous_call, main.incomplete_call = main.incomplete_call, self.client.registry.start_call(request)
            if previous_call:
                previous_call.cancel()

    def report_overload(self, reader_count: int) -> None:
        """The report replaces the previous one, so that none accumulate in an outage of the registry. Thread-safe."""
        if main := self._main:
            if main.overload_call:
                main.overload_call.cancel()
            request = control.RecordSeriesFacts(main.run.info.run_id, overloaded_reader_count=reader_count)
            main.overload_call = self.client.registry.start_call(request)

    def mark_unordered_run(self) -> None:
        """Record in the registry that the run is unordered, if it is.

        An open sender works without the registry, so its images wait for the mark only up to `FALLBACK_OCCUPANCY`.
        The request is then sent without waiting for it. Call this again after the sender has closed.
        """
        main = self._main
        while main and not main.is_marked_unordered and not main.is_flagged and self._is_unordered():
            request = control.RecordSeriesFacts(main.run.info.run_id, has_unordered_frames=True)
            if self.get_binding_run() or (main.sender and self._buffer.get_occupancy() > FALLBACK_OCCUPANCY):
                if not main.is_mark_requested:
                    self.client.registry.start_call(request)
                    main.is_mark_requested = True
                return
            with contextlib.suppress(UnavailableError):
                timeout = MARK_TIMEOUT if main.sender else NO_TIMEOUT
                self.client.registry.call(request, control.Done, timeout)
                main.is_marked_unordered = True

    def store_late_start(self) -> None:
        main, start = self._main, self._series.start
        if main and start and self._has_late_start(main) and main.start_fingerprint is None:
            self._creator.create_run_with_start(self.client, main.run, start, self._get_flags())
            main.start_fingerprint, main.is_flagged = start.fingerprint, False

    def open_sender(self, image_id: int) -> tuple[Sender, range]:
        """Return the sender of the run for `image_id`, which is created if necessary, and the ids that it takes."""
        if self._main is None:
            start = None if self._is_start_foreign else self._series.start or self._series.own_start
            is_unordered, fingerprint = self._is_unordered(), start.fingerprint if start else None
            run = self._creator.create_series_run(self.client, start, self._get_flags(), is_unordered)
            self._main = _Destination(run, start_fingerprint=fingerprint, is_marked_unordered=is_unordered)
            self._main.finish_object = run.finish_object
            self.check_ambiguity()
        destination, image_ids = self._main, range(self._main.stop_image_id)
        if image_id not in image_ids:
            if self._refusal is None or image_id >= self._refusal.stop_image_id:
                self._finish_destination(self._refusal, REPEAT_FINISH)
                self._refusal = _Destination(self._creator.create_refusal_run(self.client, self._main.run))
                message = f"run {self._main.run.name} refuses images, so they are stored without being processed"
                logger.warning(message, extra={"event": "refused_images", "run": self._refusal.run.name})
            destination, image_ids = self._refusal, range(image_ids.stop, self._refusal.stop_image_id)
        if destination.sender is None:
            self._reserve_finish_object(destination)
            destination.sender = destination.run.open_sender(self._settings.buffer_bytes, "refuse", timeout=NO_TIMEOUT)
            destination.sender.attach_buffer(self._buffer.get_occupancy, self._forward_outcome)
            self._series.queue.wedge_size = destination.run.wedge_size
            if destination is self._main and self.get_duplicate_ids() is not None:
                self._read_stored_frames(destination)  # The earlier gateway could add to it until now.
        return destination.sender, image_ids

    def _reserve_finish_object(self, destination: _Destination) -> None:
        """The predecessor may have written its own object. Only a further image proves that finish to be void."""
        has_new_images = not self._series.received_ids.issubset(self._series.stored_ids)
        if destination.is_resumed and destination.finish_object is None and has_new_images:
            request = control.ReserveFinish(destination.run.info.run_id)
            object_id = self.client.registry.call(request, control.FinishReservation, NO_TIMEOUT).object_id
            destination.finish_object = FinishObject(self.client, destination.run.info, object_id)

    def report_drops(self, image_ids: AbstractBitMap, reason: str) -> None:
        while image_ids:
            sender, accepted_ids = self.open_sender(image_ids.min())
            accepted_count = image_ids.rank(accepted_ids.stop - 1)
            sender.report_gaps(image_ids[:accepted_count], reason)
            image_ids = image_ids[accepted_count:]

    def report_skips(self, image_ids: AbstractBitMap, reason: str) -> None:
        """The gaps of a run with a declared frame count keep their reasons."""
        if image_ids and self._main and self._main.stop_image_id == MAX_FRAME_COUNT:
            self.open_sender(0)[0].report_gaps(image_ids, reason)

    def refresh_frame_counts(self) -> bool:
        """Return whether the frame count of a run has been declared since the last call."""
        is_changed = False
        for destination in self._list_destinations():
            if destination.stop_image_id == MAX_FRAME_COUNT:
                status = destination.run.get_status(0, NO_TIMEOUT)
                if is_declared(status) and status.frame_count is not None:
                    destination.stop_image_id, is_changed = status.frame_count, True
        return is_changed

    def close_senders(self, only_declared_runs: bool = False) -> None:
        """Wait until every frame is acknowledged or has failed. Failures go to `on_outcome`."""
        for destination in self._list_destinations():
            if not (only_declared_runs and destination.stop_image_id == MAX_FRAME_COUNT):
                _close_sender(destination)

    def finish_runs(self, finish: Finish) -> None:
        for destination in self._list_destinations():
            self._finish_destination(destination, finish)

    def store_finish(self, finish: Finish, saved_ids: AbstractBitMap, timeout: float) -> None:
        """Store on the receivers what `finish_runs` would send for the main run, whose images all have an outcome."""
        series, main = self._series, self._main
        if main is None or main.finish_object is None or main.finish_object.is_stored:
            return
        known_ids = series.received_ids | series.skipped_ids | series.stored_ids
        extent, saved_count = known_ids.max() + 1 if known_ids else 0, len(series.stored_ids | saved_ids)
        description = _describe_finish(main.run, finish, saved_count, extent, series.armed_count)
        main.finish_object.store_finish(
            replace(
                description,
                has_unordered_frames=self._is_unordered(),
                incomplete_frame_count=main.stored_incomplete_count + main.recorded_incomplete_count,
            ),
            timeout,
        )
        logger.info("the receivers have the finish of a run", extra={"event": "finish_stored", "run": main.run.name})

    def bypass_held_run(self) -> None:
        """Send all further images to a refusal run. The sender that holds the run is left to finish it."""
        if self._main:
            self._main.stop_image_id, self._refusal = 0, None

    def leave_conflicting_run(self, keeps_start: bool = False) -> None:
        """Flag the run, which has an image or a start message of another series. Further images go to a new run."""
        self.close_senders()
        if self._main:
            self._flag_run(self._main.run)
        self.finish_runs(REPEAT_FINISH)
        self._are_ids_repeated = self._has_conflict = True
        self._is_start_foreign = not keeps_start and self._series.start is not None
        self._main = self._refusal = None

    def forget_deleted_runs(self) -> None:
        """Further images go to a new run. A stage or a reprocessed run over the frames of a deleted one is finished."""
        for destination in self._list_destinations():
            if self._find_existing_run(destination.run) is not destination.run:
                self._finish_destination(destination, self._series.finish or DELETION_FINISH)
                if destination is self._main:
                    self._main = None
                else:
                    self._refusal = None

    def follow_registry_reset(self) -> None:
        """Further images go to a new run in the new registry."""
        self._index.replace_client(self.client)
        self.client, self._main, self._refusal = self._index.client, None, None

    def _list_destinations(self) -> list[_Destination]:
        return [destination for destination in (self._main, self._refusal) if destination]

    def _is_unordered(self) -> bool:
        """Return whether the run gets an image or a start message that only its ids have assigned to it."""
        series, main = self._series, self._main
        is_resumed_without_start = main is not None and main.is_resumed and series.start_fingerprint is None
        adds_nothing = is_resumed_without_start and series.received_ids.issubset(series.stored_ids)
        return self._has_conflict or not (series.is_ordered or adds_nothing)

    def _is_ambiguous(self) -> bool:
        is_date_unchecked = (main := self._main) is not None and main.stored_dates is None and self._series.dates.values
        is_unverified = (bool(is_date_unchecked) and self._is_unordered()) or self._may_lack_start_of_other_series()
        return self._has_evidence_of_two_series() or is_unverified

    def _may_lack_start_of_other_series(self) -> bool:
        series, main = self._series, self._main
        if series.key.series_unique_id:
            return False
        if main and main.is_resumed and series.start_fingerprint is None:
            has_equal_dates = main.stored_dates and {*main.stored_dates} == {*series.dates.values}
            return not has_equal_dates and not series.received_ids.issubset(series.stored_ids)
        return series.has_images_after_break and len(series.dates.values) != 1

    def _has_evidence_of_two_series(self) -> bool:
        series = self._series
        has_other_date = series.dates.has_other_date(
            _get_constant_date(self._main.stored_dates) if self._main else None
        )
        return has_other_date or ((series.are_ids_repeated or self._are_ids_repeated) and self._is_unordered())

    def _list_runs_to_flag(self) -> list[_Destination]:
        return [each for each in self._list_destinations() if not each.is_flagged] if self._is_ambiguous() else []

    def _has_late_start(self, main: _Destination) -> bool:
        start = self._series.start
        return start is not None and not self._is_start_foreign and main.start_fingerprint != start.fingerprint

    def _get_flags(self) -> dict[str, bool]:
        are_ids_repeated = self._series.are_ids_repeated or self._are_ids_repeated
        flags = {"are_ids_repeated": are_ids_repeated, "is_ambiguous": self._is_ambiguous()}
        return {name: value for name, value in flags.items() if value}

    def _flag_run(self, run: Run, reason: str = AMBIGUITY_REASON) -> None:
        """Pause `run`, and every other run over its frames."""
        request = control.SetPaused(run.info.run_id, True, reason, run.info.frame_set_id)
        with contextlib.suppress(RunNotFoundError):
            self.client.registry.call(request, control.Done, NO_TIMEOUT)
        self.flagged_run_count += 1
        logger.error(reason, extra={"event": "ambiguous_series", "run": run.name})

    def _finish_destination(self, destination: _Destination | None, finish: Finish) -> None:
        if destination is None:
            return
        _close_sender(destination)
        armed_count = self._series.armed_count if destination is self._main else None
        with contextlib.suppress(RunNotFoundError):
            if destination.stop_image_id == MAX_FRAME_COUNT:
                if run := self._find_existing_run(destination.run):
                    finish_run(run, finish, armed_count)
            elif destination.finish_object and destination.finish_object.was_sent:  # The registry has applied it.
                _log_finish(destination.run, finish.reason, armed_count)

    def _find_existing_run(self, run: Run) -> Run | None:
        """Return `run` or, if it is deleted, the oldest stage or reprocessed run over its frames."""
        with contextlib.suppress(RunNotFoundError):
            run.get_status(0, NO_TIMEOUT)
            return run
        runs = list_gateway_runs(self.client)
        return next((other for other in runs if other.info.frame_set_id == run.info.frame_set_id), None)

    def _forward_outcome(
        self, frame_numbers: list[int], payloads: Sequence[Payload | RemotePayload], error: WedgelineError | None
    ) -> None:
        images = cast(list[ImagePayload], payloads)  # The payloads are the images that the writer has sent.
        self._on_outcome(ImageBatch(list(frame_numbers), images), error)


def _get_constant_date(series_dates: list[str] | None) -> str | None:
    return series_dates[0] if series_dates and series_dates.count(series_dates[0]) == 2 else None


def _close_sender(destination: _Destination) -> None:
    if destination.sender is not None:
        with contextlib.suppress(WedgelineError):
            destination.sender.close()
        destination.sender = None


def is_declared(status: RunStatus) -> bool:
    return status.is_finished and not status.is_frame_count_provisional


def _describe_finish(
    run: Run, finish: Finish, saved_count: int, extent: int, expected_count: int | None
) -> SeriesFinish:
    if expected_count is None:
        reason = f"{finish.reason}; saved {saved_count} frames, and the expected count is unknown"
    else:
        reason = f"{finish.reason}; saved {saved_count} of {expected_count} expected frames"
    if START_ATTACHMENT not in run.attachments:
        reason += "; the start message is missing"
    frame_count = None
    if finish.frame_count is FrameCount.RECEIVED or 0 < saved_count == extent == expected_count:
        frame_count = extent
    elif finish.frame_count is FrameCount.ARMED and expected_count and expected_count >= extent:
        frame_count = expected_count
    return SeriesFinish(frame_count=frame_count, reason=reason)


def finish_run(run: Run, finish: Finish, armed_count: int | None = None) -> None:
    """Apply `finish` to `run`. `armed_count` is for a run that was created without its start message."""
    status = run.get_status(0, NO_TIMEOUT)
    saved_count, extent = status.saved_frame_count, status.saved_frame_count + status.missing_frame_count
    expected_count = armed_count if run.info.expected_frame_count is None else run.info.expected_frame_count
    description = _describe_finish(run, finish, saved_count, extent, expected_count)
    frame_count, reason = description.frame_count, description.reason
    request_finish = partial(run.finish, reason=reason, timeout=None, stopped_early=True, until_next_sender=True)
    try:
        if is_declared(status):  # An earlier, undeclared finish has come to cover the expected frames.
            run.finish(reason=reason, timeout=None, until_next_sender=True)
        else:
            request_finish(frame_count, may_lack_last_frames=frame_count is None)
    except InvalidRequestError:  # Another sender has a higher frame, or a user has declared another count.
        request_finish(may_lack_last_frames=True)
    _log_finish(run, reason, expected_count)


def _log_finish(run: Run, reason: str, expected_count: int | None) -> None:
    status = run.get_status(0, NO_TIMEOUT)
    logger.log(
        logging.WARNING if status.missing_frame_count or status.saved_frame_count != expected_count else logging.INFO,
        "finished a run",
        extra={
            "event": "run_finished",
            "run": run.name,
            "reason": reason,
            "is_declared": is_declared(status),
            "saved_frame_count": status.saved_frame_count,
            "missing_frame_count": status.missing_frame_count,
            "expected_frame_count": expected_count,
        },
    )
