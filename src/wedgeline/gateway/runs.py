"""The runs that hold one series.

A series normally has one run, whose frame numbers are the image ids. A finished run accepts no frame past its frame
count, so such images go to a continuation run, whose frame 0 is the image `first_image_id`. The metadata of the runs
is the only record of this chain, so it survives a restart of the gateway.
"""

import contextlib
import itertools
import logging
import secrets
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

from pyroaring import AbstractBitMap, BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import ProtocolError, RunExistsError, UnavailableError, WedgelineError
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_image
from wedgeline.gateway.series import DetectorSeries, Image
from wedgeline.gateway.settings import GatewaySettings, format_run_name
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload
from wedgeline.sender.api import Sender

logger = logging.getLogger(__name__)

SOURCE = "stream-v2"
NO_TIMEOUT = 1e9  # A detector never resends, so a buffered frame waits out any outage.
EVIDENCE_TIMEOUT = 2.0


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


class SeriesRuns:
    """Used by one thread. Every method blocks for as long as the registry is down."""

    def __init__(
        self, client: Client, settings: GatewaySettings, series: DetectorSeries, attachments: Future[dict[str, bytes]]
    ) -> None:
        self._client, self._settings, self._series = client, settings, series
        self._attachments = attachments
        self.parts: list[RunPart] = []

    def find_earlier_runs(self, images: list[Image]) -> None:
        """Adopt the newest chain of runs with the ids of this series, unless `images` show that the ids were reused."""
        identity = {"source": SOURCE, **self._series.key._asdict()}
        originals: dict[int, Run] = {}  # A run that reprocesses another inherits its metadata and frame set.
        for run in self._client.list_runs(NO_TIMEOUT):
            if identity.items() <= run.metadata.items():
                originals.setdefault(run.info.frame_set_id, run)
        runs = list(originals.values())
        runs = [run for run in runs if run.metadata.get("chain_id") == runs[-1].metadata.get("chain_id")]
        if [run.metadata.get("part") for run in runs] != list(range(1, len(runs) + 1)):
            return  # A part was deleted.
        self.parts = [RunPart(run, run.metadata["first_image_id"]) for run in runs]
        self.refresh_frame_counts()
        if images and not all(_is_same_series(part, images) for part in self.parts):
            self.parts = []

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
            part.sender = part.run.open_sender(self._settings.buffer_bytes, "block", timeout=NO_TIMEOUT)
        return part, part.sender

    def report_gaps(self, image_ids: AbstractBitMap, reason: str) -> None:
        while image_ids:
            part, sender = self.open_part(image_ids.min())
            count = image_ids.rank(part.image_ids.stop - 1)
            sender.report_gaps(image_ids[:count].shift(-part.first_image_id), reason)
            image_ids = image_ids[count:]

    def close_senders(self, only_finished_runs: bool = False) -> None:
        """Wait until every frame is acknowledged or has failed. Failures are on the futures of the frames."""
        for part in self.parts:
            if part.sender is not None and not (only_finished_runs and part.frame_count is None):
                with contextlib.suppress(WedgelineError):
                    part.sender.close()
                part.sender = None

    def finish_open_run(self, reason: str) -> None:
        if self.parts and self.parts[-1].frame_count is None:
            finish_run(self.parts[-1].run, reason)

    def _create_part(self) -> RunPart:
        attachments: dict[str, Payload]
        metadata: dict[str, Any]
        if self.parts:
            first_run, first_image_id = self.parts[0].run, self.parts[-1].image_ids.stop
            base_name = f"{first_run.name.encode()[:112].decode(errors='ignore')}-part{len(self.parts) + 1}"
            processor, wedge_size, attachments = first_run.processor, first_run.wedge_size, _read_attachments(first_run)
            metadata = first_run.metadata | {"continues": self.parts[-1].run.name}
        else:
            series, settings, first_image_id = self._series, self._settings, 0
            base_name = format_run_name(settings.name_template, series.key, series.start, series.arrival_time)
            processor, wedge_size, attachments = (
                settings.processor,
                settings.wedge_size,
                dict(self._attachments.result()),
            )
            metadata = _describe_series(series) | {"endpoints": list(settings.endpoints)}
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
                    name, processor, wedge_size, metadata, attachments, expected_count, timeout=NO_TIMEOUT
                )
                break
        logger.info("created a run", extra={"event": "run_created", "run": run.name, **metadata})
        self.parts.append(RunPart(run, first_image_id))
        return self.parts[-1]


def finish_run(run: Run, reason: str) -> None:
    """Finish at the highest image that arrived. The images after it were either lost or never taken."""
    saved_count, expected_count = run.get_status(0, NO_TIMEOUT).saved_frame_count, run.info.expected_frame_count
    if expected_count is None:
        reason += f"; saved {saved_count} frames, and the expected count is unknown"
    else:
        reason += f"; saved {saved_count} of {expected_count} expected frames"
    if START_ATTACHMENT not in run.attachments:
        reason += "; the start message is missing"
    run.finish(reason=reason, timeout=None, stopped_early=True)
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
    }


def _read_attachments(run: Run) -> dict[str, Payload]:
    """Omit an attachment that is lost, since it would block the frames of the continuation for ever."""
    attachments: dict[str, Payload] = {}
    for name in run.attachments:
        try:
            attachments[name] = run.attachments[name]
        except UnavailableError as error:
            if not run.get_status(0, NO_TIMEOUT).lost_object_count:
                raise
            fields = {"event": "missing_attachment", "run": run.name, "error": f"attachment {name}: {error}"}
            logger.error("the continuation of the run lacks an attachment that has no reachable copy", extra=fields)
    return attachments


def _get_series_date(payload: Payload) -> object:
    try:
        return parse_image(payload).fields.get("series_date")
    except ProtocolError:
        return None


def _read_frame_if_reachable(run: Run, frame_number: int) -> bytes | None:
    """A lost frame is no evidence, and must not block the images that are still buffered."""
    with contextlib.suppress(UnavailableError):
        return run.read_frame(frame_number, EVIDENCE_TIMEOUT)
    run.get_status(0, NO_TIMEOUT)  # If the registry was the cause, this waits for it.
    with contextlib.suppress(UnavailableError):
        return run.read_frame(frame_number, EVIDENCE_TIMEOUT)
    return None


def _is_same_series(part: RunPart, images: list[Image]) -> bool:
    """`images` have the series ids of `part`. Return False only on evidence that the detector has reused those ids.

    A saved frame with the same number and other bytes is evidence. So is another `series_date`, unless that field
    varies within one series, as it does with some detector software.
    """
    status = part.run.get_status(None, NO_TIMEOUT)
    readable_frames = BitMap(range(status.saved_frame_count + status.missing_frame_count))
    for gap in (*status.gaps, *status.lost_frames):
        readable_frames.remove_range(gap.first_frame, gap.last_frame + 1)
    for image_id, payload in images:
        is_saved = image_id in part.image_ids and image_id - part.first_image_id in readable_frames
        if is_saved and (saved_payload := _read_frame_if_reachable(part.run, image_id - part.first_image_id)):
            return saved_payload == bytes(payload)
    sample_numbers = {readable_frames.min(), readable_frames.max()} if readable_frames else ()
    saved_payloads = filter(None, (_read_frame_if_reachable(part.run, number) for number in sample_numbers))
    saved_dates = [_get_series_date(payload) for payload in saved_payloads]
    new_dates = [_get_series_date(payload) for _, payload in images]
    if not saved_dates or saved_dates[0] != saved_dates[-1] or new_dates[0] != new_dates[-1]:
        return True
    return saved_dates[0] == new_dates[0]
