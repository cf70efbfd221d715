"""Parses the messages of one endpoint, and gathers consecutive images of one series into a batch. No I/O."""

import re
from typing import NamedTuple

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import EndMessage, ImageMessage, SeriesKey, StartMessage, parse_message
from wedgeline.gateway.buffer import ImageBatch
from wedgeline.gateway.layout import ImageLayout, create_layout
from wedgeline.gateway.series import SeriesStart
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.messages import Message
from wedgeline.protocol.records import Payload, compute_checksum

LEGACY_MESSAGE = re.compile(rb'\s*\{.{0,4096}?"htype"', re.DOTALL)
LEGACY_FORMAT_ERROR = "the detector sends the legacy stream format (Stream V1); set its stream `format` to `cbor`"


class ImagesReceived(NamedTuple):
    key: SeriesKey
    batch: ImageBatch
    series_date: str | None = None  # Every image of `batch` has this date.


class MessageRejected(Message, frozen=True):
    size: int | None
    error: str
    is_lost: bool = False  # The message could not be read, so it may have been a valid image.


class ConnectionEnded(Message, frozen=True):
    """The detector has discarded the messages that it had queued for the connection."""


Event = ImagesReceived | SeriesStart | EndMessage | MessageRejected | ConnectionEnded


def create_series_start(message: StartMessage, payload: Payload) -> SeriesStart:
    """The copies that several endpoints send may differ in bytes, so the bytes count only without `arm_date`."""
    identity = f"{message.arm_date} {message.detector_serial_number!a} {message.number_of_images}".encode()
    return SeriesStart(message, payload, f"{compute_checksum(identity if message.arm_date else payload):016x}")


class MessageParser:
    def __init__(self) -> None:
        self._layout: ImageLayout | None = None
        self._layout_key: SeriesKey | None = None
        self._is_legacy = False

    def parse_messages(self, payloads: list[Payload]) -> list[Event]:
        events: list[Event] = []
        index = 0
        while index < len(payloads):
            event: Event
            if self._layout and (image_ids := self._layout.find_image_ids(payloads, index)):
                batch = ImageBatch(image_ids, [*payloads[index : index + len(image_ids)]])
                event = ImagesReceived(self._layout.series, batch, self._layout.series_date)
                index += len(image_ids)
            else:
                event = self._parse_message(payloads[index])
                index += 1
            previous = events[-1] if events else None
            if (
                isinstance(event, ImagesReceived)
                and isinstance(previous, ImagesReceived)
                and (event.key, event.series_date) == (previous.key, previous.series_date)
            ):
                previous.batch.numbers.extend(event.batch.numbers)
                previous.batch.payloads.extend(event.batch.payloads)
            else:
                events.append(event)
        return events

    def _parse_message(self, payload: Payload) -> Event:
        try:
            message = parse_message(payload)
        except ProtocolError as error:
            # Only some parts of a legacy message are JSON. The others hold pixels.
            self._is_legacy = self._is_legacy or bool(LEGACY_MESSAGE.match(payload))
            return MessageRejected(len(payload), LEGACY_FORMAT_ERROR if self._is_legacy else str(error))
        self._is_legacy = False
        if isinstance(message, StartMessage):
            self._layout_key = None
            return create_series_start(message, payload)
        if not isinstance(message, ImageMessage):
            return message
        if message.image_id >= MAX_FRAME_COUNT:
            return MessageRejected(len(payload), f"image_id is {message.image_id}, expected below {MAX_FRAME_COUNT}")
        if self._layout_key != message.series:  # Compiling costs as much as many parses.
            self._layout_key = message.series
            self._layout = create_layout(payload, message)
        return ImagesReceived(message.series, ImageBatch([message.image_id], [payload]), message.series_date)
