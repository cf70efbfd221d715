"""Creates the runs of one series, with their names, metadata and attachments."""

import contextlib
import logging
import secrets
import time
from collections.abc import Callable, Mapping
from concurrent import futures
from typing import Any

from wedgeline.client.client import Client
from wedgeline.client.creation import build_run_request, build_stage_requests, register_run
from wedgeline.client.run import Run
from wedgeline.errors import InvalidRequestError, RunExistsError
from wedgeline.formats.geometry_checks import list_geometry_problems
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.gateway.attachments import AttachmentReads, log_missing_attachment
from wedgeline.gateway.buffer import ImageBuffer
from wedgeline.gateway.earlier_runs import JOINED_ENDPOINTS_KEY, RunIndex
from wedgeline.gateway.granted_run import GrantedRun
from wedgeline.gateway.ledger import merge_ranges
from wedgeline.gateway.next_run_settings import apply_geometry
from wedgeline.gateway.run_pause import PAUSE_REASON_KEY
from wedgeline.gateway.series import UNCONVERTED_PART_KEY, DetectorSeries, SeriesStart
from wedgeline.gateway.settings import MAX_BASE_NAME_LENGTH, NO_TIMEOUT, GatewaySettings, format_run_name
from wedgeline.gateway.user_data import describe_user_data, is_store_only
from wedgeline.protocol.control import format_numbered_name
from wedgeline.protocol.next_run import REQUESTED_NAME_KEY
from wedgeline.protocol.records import Payload

logger = logging.getLogger(__name__)

# Images can be saved without an attachment, or in another run. They wait for the better outcome within these limits.
ATTACHMENT_TIMEOUT = 30.0
FALLBACK_OCCUPANCY = 0.5
ATTACHMENT_POLL_INTERVAL = 1.0


class RunCreator:
    """A run with frames of its own needs only a spare grant and two receivers. Any other run needs the registry."""

    def __init__(
        self,
        index: RunIndex,
        settings: GatewaySettings,
        buffer: ImageBuffer,
        series: DetectorSeries,
        attachments: AttachmentReads,
    ) -> None:
        self._index = index
        self._default_settings, self._buffer, self._series, self._attachments = settings, buffer, series, attachments

    @property
    def _settings(self) -> GatewaySettings:
        return hand_over.settings if (hand_over := self._series.hand_over) else self._default_settings

    def create_series_run(
        self, client: Client, start: SeriesStart | None, flags: Mapping[str, bool], is_unordered: bool
    ) -> GrantedRun:
        """Create the run of the series. `flags` are added to its metadata."""
        series = self._series
        name = format_run_name(self._settings.name_template, series.key, start and start.message, series.arrival_time)
        if start and series.hand_over:
            name = series.hand_over.next_run.name
        name = self._settings.truncate_run_name(name, MAX_BASE_NAME_LENGTH)
        if start and UNCONVERTED_PART_KEY in start.metadata:
            name += "-unconverted"
        if series.is_side:
            return self._create_run(client, f"{name}-side", start, flags)
        extra: dict[str, Any] = dict(flags)
        problems = [each.status.problem for each in series.earlier_settings if each.is_discarded]
        if problems and not series.hand_over:
            extra["settings_error"] = problems[0]
        series.lost_series_ids = merge_ranges([*series.lost_series_ids, *self._index.ledger.take_lost_ids()])
        if series.lost_series_ids:
            extra["lost_series_ids"] = series.lost_series_ids
        numbers = self._index.ledger.find_skipped_frame_numbers(series.key.series_id)
        if numbers and start and UNCONVERTED_PART_KEY not in start.metadata:
            extra["skipped_frame_numbers"] = numbers
        with contextlib.closing(series.creation_turn):
            return self._create_run(client, name, start, extra, is_unordered)

    def create_refusal_run(self, client: Client, run: Run) -> GrantedRun:
        """Create the run for the images that `run` refuses. Nothing shows that they belong to a start message."""
        return self._create_run(
            client, self._add_suffix(run, "refused"), self._series.own_start, {"refused_by": run.name}
        )

    def create_run_with_start(self, client: Client, run: Run, start: SeriesStart, flags: Mapping[str, bool]) -> Run:
        """Create a run over the frames of `run`, which lacks `start` for good because attachments are immutable."""
        metadata = run.metadata | _describe_start(start) | dict(flags)
        processor = self._select_processor(metadata)
        attachments = {**run.attachments, START_ATTACHMENT: start.payload}

        def create_run(name: str) -> Run:
            request = build_run_request(name, processor, run.wedge_size, metadata, self._series.armed_count)
            stages = build_stage_requests(request, attachments, self._settings.stages if processor else ())
            info = register_run(
                client.registry, client.records, request, attachments, NO_TIMEOUT, stages, source=run.info
            )
            return Run(client.registry, client.records, info)

        new_run = _create_with_unused_name(self._add_suffix(run, "with-start"), create_run)
        message = f"the start message arrived late, so run {new_run.name} holds the images with it"
        logger.warning(message, extra={"event": "late_start", "run": run.name})
        return new_run

    def _add_suffix(self, run: Run, suffix: str) -> str:
        if isinstance(run, GrantedRun):
            run.wait_for_binding()
        return f"{self._settings.truncate_run_name(run.name, MAX_BASE_NAME_LENGTH)}-{suffix}"

    def _select_processor(self, metadata: dict[str, Any]) -> str | None:
        """Without the start message, the geometry, the mask and `store_only` are unknown, so nothing is processed.

        A processor could give wrong results without an attachment too, such as by a default in place of a mask.
        """
        is_described = metadata["start_message"] == START_ATTACHMENT and not metadata.get("is_ambiguous")
        is_processed = is_described and not is_store_only(metadata) and UNCONVERTED_PART_KEY not in metadata
        return (
            self._settings.processor
            if is_processed and not {"attachment_error", "refused_by"} & metadata.keys()
            else None
        )

    def _create_run(
        self, client: Client, name: str, start: SeriesStart | None, extra: Mapping[str, Any], is_unordered: bool = False
    ) -> GrantedRun:
        series, hand_over = self._series, self._series.hand_over if start else None
        settings = hand_over.settings if hand_over else self._default_settings
        geometry_error = None
        if start and hand_over:
            try:
                start = apply_geometry(start, hand_over.next_run.geometry)
            except InvalidRequestError as error:
                geometry_error = str(error)
                extra = {**extra, "geometry_error": geometry_error}
        metadata = {"source": settings.protocol, **series.key._asdict(), "origin_id": secrets.token_hex(8)}
        metadata["first_image_id"] = 0
        metadata |= {"endpoints": list(settings.endpoints), **settings.metadata, **_describe_start(start), **extra}
        if hand_over and name == hand_over.next_run.name:  # An unconverted part has a suffix.
            metadata[REQUESTED_NAME_KEY] = name
        earlier_endpoints = self._index.earlier_joined_endpoints if series.lacks_earlier_endpoints else None
        if joined_endpoints := series.joined_endpoints.union(earlier_endpoints or ()):
            metadata[JOINED_ENDPOINTS_KEY] = sorted(joined_endpoints)
        attachments = self._wait_for_attachment_files()
        if hand_over:
            attachments |= {key: text.encode() for key, text in hand_over.next_run.attachments.items()}
        if start:
            attachments |= {**start.attachments, START_ATTACHMENT: start.payload}
        if missing_paths := [path for key, path in settings.attachment_paths.items() if key not in attachments]:
            paths = ", ".join(map(ascii, map(str, missing_paths)))
            metadata["attachment_error"] = f"the gateway could not read {paths:.1000}"
        processor = None if geometry_error else self._select_processor(metadata)
        if pause_reason := series.pause.get_full_reason():
            metadata[PAUSE_REASON_KEY] = pause_reason
        expected_count = series.armed_count if start and "refused_by" not in extra else None
        request = build_run_request(
            name,
            processor,
            settings.wedge_size,
            metadata,
            expected_count,
            settings.on_gap,
            settings.group_by,
            settings.labels,
        )
        stages = build_stage_requests(request, attachments, settings.stages if processor else ())
        problems = list_geometry_problems(start.message) if start else []
        run = self._index.grants.start_run(client, request, attachments, stages, is_unordered, series.creation_turn)
        series.pause.add_run(run, client.records, pause_reason)
        self._index.ledger.record_run(run.info.run_id)
        fields = {"processor": processor, "number_of_images": expected_count, **series.key._asdict()}

        def log_creation() -> None:
            if hand_over and REQUESTED_NAME_KEY in metadata:
                hand_over.record.record_run(run.name, geometry_error)
            if start and start.on_created:
                start.on_created()
            logger.info("created a run", extra={"event": "run_created", "run": run.name, **fields})
            for problem in problems:
                logger.warning(problem.description, extra={"event": "wrong_geometry", "run": run.name})

        run.call_when_bound(log_creation)
        return run

    def _wait_for_attachment_files(self) -> dict[str, Payload]:
        start_time = time.monotonic()
        while futures.wait(self._attachments.values(), ATTACHMENT_POLL_INTERVAL).not_done:
            if time.monotonic() - start_time > ATTACHMENT_TIMEOUT or self._buffer.get_occupancy() > FALLBACK_OCCUPANCY:
                break
        payloads: dict[str, Payload] = {}
        for name, future in self._attachments.items():
            if not future.done():
                path = self._settings.attachment_paths[name]
                log_missing_attachment(f"reading {path} has blocked for {time.monotonic() - start_time:.0f} s")
            elif (payload := future.result()) is not None:
                payloads[name] = payload
        return payloads


def _create_with_unused_name(base_name: str, create_run: Callable[[str], Run]) -> Run:
    attempt = 1
    while True:
        with contextlib.suppress(RunExistsError):
            return create_run(format_numbered_name(base_name, attempt))
        attempt += 1


def _describe_start(start: SeriesStart | None) -> dict[str, Any]:
    if start is None:
        return {"start_message": "missing", "number_of_images": None}
    return {
        "start_message": START_ATTACHMENT,
        "start_fingerprint": start.fingerprint,
        "number_of_images": start.message.number_of_images,
        **describe_user_data(start.message.fields.get("user_data")),
        **start.metadata,
    }
