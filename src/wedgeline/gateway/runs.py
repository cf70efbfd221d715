"""The runs that hold one series.

A series normally has one run, whose frame numbers are the image ids. A finished run accepts no frame past its frame
count, so such images go to a continuation run, whose frame 0 is the image `first_image_id`. The metadata of the runs
is the only record of this chain, so it survives a restart of the gateway. A run that another sender holds is continued
in the same way, before it is finished.
"""

import contextlib
import itertools
import logging
import re
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent import futures
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from pyroaring import AbstractBitMap

from wedgeline.client.client import Client
from wedgeline.client.creation import build_run_request, register_run
from wedgeline.client.run import Run
from wedgeline.errors import InvalidRequestError, RunExistsError, RunNotFoundError, UnavailableError, WedgelineError
from wedgeline.formats.geometry_checks import list_geometry_problems
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage
from wedgeline.gateway.attachments import AttachmentReads, log_missing_attachment
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImagePayload
from wedgeline.gateway.earlier_runs import (
    NO_TIMEOUT,
    SOURCE,
    find_continuation_start,
    find_earlier_runs,
    list_gateway_runs,
)
from wedgeline.gateway.series import END_REASON, DetectorSeries
from wedgeline.gateway.settings import MAX_BASE_NAME_LENGTH, GatewaySettings, format_run_name
from wedgeline.gateway.user_data import describe_user_data, is_store_only
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload
from wedgeline.sender.api import Sender
from wedgeline.sender.remote import RemotePayload

logger = logging.getLogger(__name__)

# Images can be saved without an attachment, or in a new run. They wait for the better outcome within these limits.
FALLBACK_TIMEOUT = 30.0
FALLBACK_OCCUPANCY = 0.5
ATTACHMENT_POLL_INTERVAL = 1.0
_PART_SUFFIX = re.compile(r"-part\d+(\.\d+)?$")


@dataclass(slots=True)
class RunPart:
    run: Run
    first_image_id: int
    frame_count: int | None = None  # Set if the run is finished.
    sender: Sender | None = None
    stop_image_id: int = MAX_FRAME_COUNT  # The `first_image_id` of its continuation.
    has_end_message: bool = False  # It was finished after the end message of its series.

    @property
    def is_open(self) -> bool:
        """Whether it is the run for further images. An unfinished run with a continuation has another sender."""
        return self.frame_count is None and self.stop_image_id == MAX_FRAME_COUNT

    @property
    def image_ids(self) -> range:
        stop = MAX_FRAME_COUNT if self.frame_count is None else self.first_image_id + self.frame_count
        return range(self.first_image_id, min(stop, self.stop_image_id))

    def report_gaps(self, sender: Sender, image_ids: AbstractBitMap, reason: str) -> None:
        """Report those of `image_ids` that belong to this run."""
        first_index, stop_index = (
            image_ids.range_cardinality(0, bound) for bound in (self.first_image_id, self.image_ids.stop)
        )
        sender.report_gaps(image_ids[first_index:stop_index].shift(-self.first_image_id), reason)


class SeriesRuns:
    """Used by one thread. Every method blocks for as long as the registry is down."""

    def __init__(
        self,
        client: Client,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        series: DetectorSeries,
        attachments: AttachmentReads,
        on_outcome: Callable[[ImageBatch, WedgelineError | None], None],
        on_new_chain: Callable[[str], None],
    ) -> None:
        self._client, self._settings, self._buffer, self._series = client, settings, buffer, series
        self._attachments = attachments
        self._on_outcome = on_outcome
        self._on_new_chain = on_new_chain  # Called with a `chain_id` before its first run is created.
        self.parts: list[RunPart] = []
        self._reprocessed_run_ids: set[int] = set()

    def adopt_earlier_runs(self) -> None:
        """Continue the chain of runs with the ids of this series, unless its images show that they differ."""
        list_images = partial(self._buffer.list_images, self._series.queue)
        key, later_chain_ids = self._series.key, self._series.later_chain_ids
        runs = find_earlier_runs(self._client, self._settings, key, list_images, later_chain_ids)
        self._set_parts([RunPart(run, run.metadata["first_image_id"]) for run in runs])

    def bypass_held_run(self) -> None:
        """Let the queued images go to a continuation of the run that another sender holds, or else to a new chain."""
        first_image_id = min((image_id for image_id, _ in self._buffer.list_images(self._series.queue)), default=0)
        part = next((part for part in self.parts if part.is_open and part.first_image_id < first_image_id), None)
        if part:
            part.stop_image_id = first_image_id
        else:
            self.parts = []

    def store_late_start(self) -> None:
        """Attachments are immutable, so a run that was created before its start message arrived is reprocessed."""
        start, payload = self._series.start, self._series.start_payload
        if start is None or payload is None:
            return
        for run in (part.run for part in self.parts):
            if START_ATTACHMENT in run.attachments or run.info.run_id in self._reprocessed_run_ids:
                continue
            reprocess = partial(self._create_run_with_start, run, start, payload)
            base_name = self._settings.truncate_run_name(run.name, MAX_BASE_NAME_LENGTH)
            new_run = _create_with_unused_name(f"{base_name}-with-start", reprocess)
            self._reprocessed_run_ids.add(run.info.run_id)
            message = f"the start message arrived late, so run {new_run.name} holds the images with it"
            logger.warning(message, extra={"event": "late_start", "run": run.name})

    def is_fallback_due(self, start_time: float) -> bool:
        return time.monotonic() - start_time > FALLBACK_TIMEOUT or self._buffer.get_occupancy() > FALLBACK_OCCUPANCY

    def refresh_frame_counts(self) -> bool:
        """Return whether a run has been finished since the last call."""
        is_changed = False
        for part in self.parts:
            if part.frame_count is None:
                status = part.run.get_status(0, NO_TIMEOUT)
                part.frame_count = status.frame_count
                part.has_end_message = (status.finish_reason or "").startswith(END_REASON)
                is_changed |= part.frame_count is not None
        return is_changed

    def open_part(self, image_id: int) -> tuple[RunPart, Sender]:
        """Return the run for `image_id`, which is created if necessary, and its sender."""
        part = next((part for part in self.parts if image_id in part.image_ids), None) or self._create_part(image_id)
        if part.sender is None:
            part.sender = part.run.open_sender(self._settings.buffer_bytes, "refuse", timeout=NO_TIMEOUT)
            part.sender.attach_buffer(self._buffer.get_occupancy, partial(self._forward_outcome, part.first_image_id))
            self._series.queue.wedge_size = self.parts[-1].run.wedge_size
            self._series.queue.wedge_offset = max(other.first_image_id for other in self.parts)
        return part, part.sender

    def report_gaps(self, image_ids: AbstractBitMap, reason: str) -> None:
        while image_ids:
            part, sender = self.open_part(image_ids.min())
            part.report_gaps(sender, image_ids, reason)
            image_ids = image_ids[image_ids.rank(part.image_ids.stop - 1) :]

    def close_senders(self, only_finished_runs: bool = False) -> None:
        """Wait until every frame is acknowledged or has failed. Failures go to `on_outcome`."""
        for part in self.parts:
            if part.sender is not None and not (only_finished_runs and part.frame_count is None):
                with contextlib.suppress(WedgelineError):
                    part.sender.close()
                part.sender = None

    def finish_runs(self, reason: str, only_deleted_runs: bool = False) -> None:
        """A run that another sender holds is left to that sender, or to `AbandonedRunFinisher`."""
        if not only_deleted_runs:
            self._confirm_frame_counts()
        has_ended = any(part.has_end_message for part in self.parts)  # Then this series has only its late images.
        is_truncated = self._series.is_truncated and not has_ended
        may_continue = self._series.may_continue and not has_ended
        for part in (part for part in self.parts if part.frame_count is None):
            run = self._find_existing_run(part.run)
            if run is None or (only_deleted_runs and run is part.run):
                continue
            with contextlib.suppress(RunNotFoundError):
                if part.is_open:
                    finish_run(self._client, run, reason, is_truncated, may_continue)
                elif not run.get_status(0, NO_TIMEOUT).sender_count:
                    finish_run(self._client, run, reason, is_truncated=False, may_continue=True)

    def list_remaining_parts(self) -> list[RunPart]:
        """Return the parts to continue after a `RunNotFoundError`: none, unless only earlier parts are deleted."""
        parts = [part for part in self.parts if self._find_existing_run(part.run) is part.run]
        return parts if 0 < len(parts) < len(self.parts) and parts[-1] is self.parts[-1] else []

    def _find_existing_run(self, run: Run) -> Run | None:
        """Return `run` or, if it is deleted, the oldest stage or reprocessed run over its frames."""
        with contextlib.suppress(RunNotFoundError):
            run.get_status(0, NO_TIMEOUT)
            return run
        runs = list_gateway_runs(self._client)
        return next((other for other in runs if other.info.frame_set_id == run.info.frame_set_id), None)

    def _create_run_with_start(self, run: Run, start: StartMessage, payload: Payload, name: str) -> Run:
        """As `Run.reprocess`, which cannot create the run without a processor that `store_only` requires."""
        client, metadata = self._client, run.metadata | _describe_start(start)
        processor = None if is_store_only(metadata) else run.processor or self._settings.processor
        request = build_run_request(name, processor, run.wedge_size, metadata, run.info.expected_frame_count)
        attachments = {**run.attachments, START_ATTACHMENT: payload}
        info = register_run(client.registry, client.records, request, attachments, NO_TIMEOUT, source=run.info)
        return Run(client.registry, client.records, info)

    def _confirm_frame_counts(self) -> None:
        """A run lacks no last frames if its continuation begins where it ends."""
        for part in self.parts:
            if part.frame_count is not None and part.first_image_id + part.frame_count == part.stop_image_id:
                with contextlib.suppress(RunNotFoundError):
                    part.run.finish(part.frame_count, timeout=None)

    def _set_parts(self, parts: list[RunPart]) -> None:
        for part, successor in itertools.pairwise(sorted(parts, key=lambda part: part.first_image_id)):
            part.stop_image_id = successor.first_image_id
        self.parts = parts

    def _forward_outcome(
        self,
        first_image_id: int,
        frame_numbers: list[int],
        payloads: Sequence[Payload | RemotePayload],
        error: WedgelineError | None,
    ) -> None:
        images = cast(list[ImagePayload], payloads)  # They are those that the writer has sent.
        self._on_outcome(ImageBatch([first_image_id + number for number in frame_numbers], images), error)

    def _wait_for_attachment_files(self) -> dict[str, Payload]:
        start_time = time.monotonic()
        while futures.wait(self._attachments.values(), ATTACHMENT_POLL_INTERVAL).not_done:
            if self.is_fallback_due(start_time):
                break
        payloads: dict[str, Payload] = {}
        for name, future in self._attachments.items():
            if not future.done():
                path = self._settings.attachment_paths[name]
                log_missing_attachment(f"reading {path} has blocked for {time.monotonic() - start_time:.0f} s")
            elif (payload := future.result()) is not None:
                payloads[name] = payload
        return payloads

    def _copy_attachments(self, run: Run) -> dict[str, Payload]:
        """Omit an attachment that is lost, since it would block the frames of the continuation for ever."""
        attachments: dict[str, Payload] = {}
        start_time = time.monotonic()
        for name in run.attachments:
            timeout = ATTACHMENT_POLL_INTERVAL
            while name not in attachments:
                try:
                    attachments[name] = run.objects.read_attachment(name, timeout)
                except UnavailableError as error:
                    if self.is_fallback_due(start_time):
                        log_missing_attachment(f"attachment {name} of run {run.name} has no reachable copy: {error}")
                        break
                    timeout += ATTACHMENT_POLL_INTERVAL
        return attachments

    def _find_run_with_start(self) -> Run:
        """Return the oldest run over the frames of the series that has its start message, or else the first run."""
        first_run = self.parts[0].run
        if START_ATTACHMENT in first_run.attachments:
            return first_run
        frame_set_ids = {part.run.info.frame_set_id for part in self.parts}
        runs = (run for run in self._client.list_runs(NO_TIMEOUT) if run.info.frame_set_id in frame_set_ids)
        return next((run for run in runs if run.metadata.get("start_message") == START_ATTACHMENT), first_run)

    def _create_part(self, image_id: int) -> RunPart:
        series, settings, start = self._series, self._settings, self._series.start
        metadata: dict[str, Any]
        part_number = max((part.run.metadata["part"] for part in self.parts), default=0) + 1
        if self.parts:
            first_run, source_run = self.parts[0].run, self._find_run_with_start()
            earlier_parts = [part for part in self.parts if part.first_image_id <= image_id]
            previous = max(reversed(earlier_parts), key=lambda part: part.first_image_id, default=self.parts[0])
            first_image_id = previous.image_ids.stop if earlier_parts else 0  # Part 1 can be deleted.
            name = _PART_SUFFIX.sub("", first_run.name) if first_run.metadata["part"] > 1 else first_run.name
            base_name = f"{settings.truncate_run_name(name, 112)}-part{part_number}"
            metadata = source_run.metadata | {"continues": previous.run.name}
            processor = first_run.processor
            wedge_size = first_run.wedge_size
            attachments = self._copy_attachments(source_run)
        else:
            first_image_id = 0
            base_name = format_run_name(settings.name_template, series.key, start, series.arrival_time)
            base_name = settings.truncate_run_name(base_name, MAX_BASE_NAME_LENGTH)
            metadata = {"source": SOURCE, **series.key._asdict(), "chain_id": secrets.token_hex(8)}
            self._on_new_chain(metadata["chain_id"])
            metadata |= _describe_start(start) | {"endpoints": list(settings.endpoints)}
            processor = settings.processor
            wedge_size = settings.wedge_size
            attachments = self._wait_for_attachment_files()
        if start and series.start_payload is not None and START_ATTACHMENT not in attachments:
            metadata |= _describe_start(start)
            attachments[START_ATTACHMENT] = series.start_payload
        processor = None if is_store_only(metadata) else processor
        metadata |= {"part": part_number, "first_image_id": first_image_id}
        if series.later_chain_ids:
            metadata["later_chain_ids"] = sorted(series.later_chain_ids)
        armed_count = metadata["number_of_images"]
        is_count_valid = armed_count is not None and 0 <= armed_count <= MAX_FRAME_COUNT
        expected_count = max(armed_count - first_image_id, 0) if is_count_valid else None
        create_run = partial(
            self._client.create_run,
            processor=processor,
            wedge_size=wedge_size,
            metadata=metadata,
            attachments=attachments,
            expected_frame_count=expected_count,
            timeout=NO_TIMEOUT,  # A timeout would lead to a new reservation, which stores the start message again.
            on_gap=settings.on_gap,
            stages=settings.stages if processor else (),
            group_by=settings.group_by,
        )
        run = _create_with_unused_name(base_name, create_run)
        fields = {key: value for key, value in metadata.items() if key != "user_data"}
        logger.info("created a run", extra={"event": "run_created", "run": run.name, "processor": processor, **fields})
        self._set_parts([*self.parts, RunPart(run, first_image_id)])
        for problem in list_geometry_problems(start) if start else ():
            logger.warning(problem.description, extra={"event": "wrong_geometry", "run": run.name})
        return self.parts[-1]


def _create_with_unused_name(base_name: str, create_run: Callable[[str], Run]) -> Run:
    attempt = 1
    while True:
        with contextlib.suppress(RunExistsError):
            return create_run(base_name if attempt == 1 else f"{base_name}.{attempt}")
        attempt += 1


def finish_run(client: Client, run: Run, reason: str, is_truncated: bool, may_continue: bool) -> None:
    """Finish at the highest image or gap, or at the first image of a continuation that another gateway has created.

    With `is_truncated`, the rest of the armed count is a gap. With `may_continue`, a lower count is uncertain.
    """
    saved_count, expected_count = run.get_status(0, NO_TIMEOUT).saved_frame_count, run.info.expected_frame_count
    if expected_count is None:
        reason += f"; saved {saved_count} frames, and the expected count is unknown"
    else:
        reason += f"; saved {saved_count} of {expected_count} expected frames"
    if START_ATTACHMENT not in run.attachments:
        reason += "; the start message is missing"
    frame_count = expected_count if is_truncated else None
    if may_continue and (stop_image_id := find_continuation_start(client, run)) is not None:
        frame_count = stop_image_id - run.metadata["first_image_id"]
    finish = partial(run.finish, reason=reason, timeout=None, stopped_early=True)
    try:
        finish(frame_count, may_lack_last_frames=may_continue and frame_count is None)
    except InvalidRequestError:  # It has a higher frame, or a user has finished it.
        finish(may_lack_last_frames=may_continue)
    status = run.get_status(0, NO_TIMEOUT)
    logger.log(
        logging.WARNING if status.missing_frame_count or saved_count != expected_count else logging.INFO,
        "finished a run",
        extra={
            "event": "run_finished",
            "run": run.name,
            "reason": reason,
            "saved_frame_count": status.saved_frame_count,
            "missing_frame_count": status.missing_frame_count,
            "expected_frame_count": expected_count,
        },
    )


def _describe_start(start: StartMessage | None) -> dict[str, Any]:
    return {
        "start_message": "missing" if start is None else START_ATTACHMENT,
        "number_of_images": start and start.number_of_images,
        **describe_user_data(start and start.fields.get("user_data")),
    }
