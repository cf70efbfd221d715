"""The runs that hold one series.

A series normally has one run, whose frame numbers are the image ids. A finished run accepts no frame past its frame
count, so such images go to a continuation run, whose frame 0 is the image `first_image_id`. The metadata of the runs
is the only record of this chain, so it survives a restart of the gateway.
"""

import contextlib
import itertools
import logging
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from pyroaring import AbstractBitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import RunExistsError, RunNotFoundError, UnavailableError, WedgelineError
from wedgeline.formats.geometry_checks import list_geometry_problems
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.gateway.attachments import log_missing_attachment
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer, ImagePayload
from wedgeline.gateway.earlier_runs import NO_TIMEOUT, SOURCE, find_earlier_runs, is_same_series
from wedgeline.gateway.series import DetectorSeries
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


@dataclass(slots=True)
class RunPart:
    run: Run
    first_image_id: int
    frame_count: int | None = None  # Set if the run is finished.
    sender: Sender | None = None

    @property
    def image_ids(self) -> range:
        stop = MAX_FRAME_COUNT if self.frame_count is None else self.first_image_id + self.frame_count
        return range(self.first_image_id, stop)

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
        attachments: Future[dict[str, bytes]],
        on_outcome: Callable[[ImageBatch, WedgelineError | None], None],
    ) -> None:
        self._client, self._settings, self._buffer, self._series = client, settings, buffer, series
        self._attachments = attachments
        self._on_outcome = on_outcome
        self.parts: list[RunPart] = []

    def adopt_earlier_runs(self) -> None:
        """Continue the newest chain of runs with the ids of this series, unless its images show that they differ."""
        runs = find_earlier_runs(self._client, self._settings, self._series.key)
        images = self._buffer.list_images(self._series.queue) if runs else []
        if not images or all(is_same_series(run, images) for run in runs):
            self.parts = [RunPart(run, run.metadata["first_image_id"]) for run in runs]

    def is_fallback_due(self, start_time: float) -> bool:
        return time.monotonic() - start_time > FALLBACK_TIMEOUT or self._buffer.get_occupancy() > FALLBACK_OCCUPANCY

    def refresh_frame_counts(self) -> bool:
        """Return whether a run has been finished since the last call."""
        is_changed = False
        for part in self.parts:
            if part.frame_count is None:
                part.frame_count = part.run.get_status(0, NO_TIMEOUT).frame_count
                is_changed |= part.frame_count is not None
        return is_changed

    def open_part(self, image_id: int) -> tuple[RunPart, Sender]:
        """Return the run for `image_id`, which is created if necessary, and its sender."""
        part = next((part for part in self.parts if image_id in part.image_ids), None) or self._create_part()
        if part.sender is None:
            part.sender = part.run.open_sender(self._settings.buffer_bytes, "refuse", timeout=NO_TIMEOUT)
            part.sender.attach_buffer(self._buffer.get_occupancy, partial(self._forward_outcome, part.first_image_id))
            self._series.queue.wedge_size = self.parts[-1].run.wedge_size
            self._series.queue.wedge_offset = self.parts[-1].first_image_id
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

    def finish_runs(self, reason: str) -> None:
        for part in self.parts:
            with contextlib.suppress(RunNotFoundError):
                if part.frame_count is None:
                    finish_run(part.run, reason, self._series.is_truncated)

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
        while True:
            with contextlib.suppress(TimeoutError):
                return dict(self._attachments.result(ATTACHMENT_POLL_INTERVAL))
            if self.is_fallback_due(start_time):
                paths = ", ".join(map(str, self._settings.attachment_paths.values()))
                log_missing_attachment(f"reading {paths} has blocked for {time.monotonic() - start_time:.0f} s")
                return {}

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

    def _create_part(self) -> RunPart:
        metadata: dict[str, Any]
        if self.parts:
            first_run, first_image_id = self.parts[0].run, self.parts[-1].image_ids.stop
            base_name = f"{self._settings.truncate_run_name(first_run.name, 112)}-part{len(self.parts) + 1}"
            metadata = first_run.metadata | {"continues": self.parts[-1].run.name}
            processor = first_run.processor
            wedge_size = first_run.wedge_size
            attachments = self._copy_attachments(first_run)
        else:
            series, settings, first_image_id = self._series, self._settings, 0
            base_name = format_run_name(settings.name_template, series.key, series.start, series.arrival_time)
            base_name = settings.truncate_run_name(base_name, MAX_BASE_NAME_LENGTH)
            metadata = _describe_series(series) | {"endpoints": list(settings.endpoints)}
            processor = None if is_store_only(metadata) else settings.processor
            wedge_size = settings.wedge_size
            attachments = self._wait_for_attachment_files()
            if series.start_payload is not None:
                attachments[START_ATTACHMENT] = series.start_payload
        metadata |= {"part": len(self.parts) + 1, "first_image_id": first_image_id}
        armed_count = metadata["number_of_images"]
        is_count_valid = armed_count is not None and 0 <= armed_count <= MAX_FRAME_COUNT
        expected_count = max(armed_count - first_image_id, 0) if is_count_valid else None
        for attempt in itertools.count(1):
            name = base_name if attempt == 1 else f"{base_name}.{attempt}"
            with contextlib.suppress(RunExistsError):
                # A timeout would lead to a new reservation, under which the start message would be stored again.
                run = self._client.create_run(
                    name,
                    processor,
                    wedge_size,
                    metadata,
                    attachments,
                    expected_count,
                    timeout=NO_TIMEOUT,
                    on_gap=self._settings.on_gap,
                    stages=self._settings.stages if processor else (),
                    group_by=self._settings.group_by,
                )
                break
        fields = {key: value for key, value in metadata.items() if key != "user_data"}
        logger.info("created a run", extra={"event": "run_created", "run": run.name, "processor": processor, **fields})
        self.parts.append(RunPart(run, first_image_id))
        for problem in list_geometry_problems(self._series.start) if self._series.start else ():
            logger.warning(problem.description, extra={"event": "wrong_geometry", "run": run.name})
        return self.parts[-1]


def finish_run(run: Run, reason: str, is_truncated: bool) -> None:
    """Finish at the highest image or gap. With `is_truncated`, status warns if further images may have been taken."""
    saved_count, expected_count = run.get_status(0, NO_TIMEOUT).saved_frame_count, run.info.expected_frame_count
    if expected_count is None:
        reason += f"; saved {saved_count} frames, and the expected count is unknown"
    else:
        reason += f"; saved {saved_count} of {expected_count} expected frames"
    if START_ATTACHMENT not in run.attachments:
        reason += "; the start message is missing"
    run.finish(reason=reason, timeout=None, stopped_early=True, may_lack_last_frames=is_truncated)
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


def _describe_series(series: DetectorSeries) -> dict[str, Any]:
    return {
        "source": SOURCE,
        **series.key._asdict(),
        "chain_id": secrets.token_hex(8),
        "start_message": "missing" if series.start is None else START_ATTACHMENT,
        "number_of_images": series.start and series.start.number_of_images,
        **describe_user_data(series.start and series.start.fields.get("user_data")),
    }
