"""DECTRIS Stream V2 messages, the one stored representation of images. Parsing copies no pixel bytes.

A stored frame is one whole image message, and the start message is the attachment `START_ATTACHMENT`. They come from a
detector, or from `ImageFormat`. Every function raises `ProtocolError` for a malformed message.
"""

import contextlib
import functools
import json
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple, TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.fork_safety import cached_property
from wedgeline.formats.cbor import MAX_DEPTH, Tag, convert_to_builtins, decode_cbor
from wedgeline.formats.cbor_heads import MAP, TAG
from wedgeline.formats.geometry import Finite, Module, Positive, Unsigned, Vector, resolve_modules
from wedgeline.formats.pixels import PixelData, is_unsigned, parse_pixel_data, parse_typed_array
from wedgeline.protocol.records import START_ATTACHMENT as START_ATTACHMENT
from wedgeline.protocol.records import Payload

if TYPE_CHECKING:
    from numpy.typing import NDArray

MAX_UNIQUE_ID_LENGTH = 1024
SELF_DESCRIBED_TAG = 55799
ARRAY_FIELDS = ("pixel_mask", "flatfield", "countrate_correction_lookup_table")

_T = TypeVar("_T")


class SeriesKey(NamedTuple):
    """Identifies a series. Neither field is sufficient alone, and a message can lack either."""

    series_unique_id: str | None
    series_id: int | None


class GoniometerAxis(msgspec.Struct, frozen=True):
    start: Finite | None = None
    increment: Finite | None = None


class StartMessage(msgspec.Struct, frozen=True, eq=False):
    """A field that is absent, or has an unexpected type or range, is None or empty. `fields` has every raw value.

    Instances are compared and hashed by identity, so that they can be cache keys.
    """

    series: SeriesKey
    fields: dict[str, Any]
    unusable_fields: dict[str, str]  # The optional fields below whose values were refused, with the reason.
    pixel_mask: dict[str, PixelData]  # The masks are keyed by channel. A nonzero pixel is masked.
    flatfield: dict[str, PixelData]
    threshold_energy: dict[str, float]  # eV.
    arm_date: Annotated[datetime, msgspec.Meta(tz=True)] | None = None
    beam_center_x: Finite | None = None  # Pixels.
    beam_center_y: Finite | None = None
    channels: list[str] = []
    count_time: Positive | None = None  # Seconds.
    countrate_correction_enabled: bool | None = None
    detector_description: str | None = None
    detector_serial_number: str | None = None
    detector_translation: Vector | None = None  # Meters.
    flatfield_enabled: bool | None = None
    frame_time: Positive | None = None
    goniometer: dict[str, GoniometerAxis] = {}
    image_dtype: str | None = None
    image_size_x: Unsigned | None = None
    image_size_y: Unsigned | None = None
    incident_energy: Positive | None = None  # eV.
    incident_wavelength: Positive | None = None  # Angstroms.
    number_of_images: Unsigned | None = None
    pixel_mask_enabled: bool | None = None
    pixel_size_x: Positive | None = None  # Meters.
    pixel_size_y: Positive | None = None
    saturation_value: Annotated[int, msgspec.Meta(gt=0)] | Positive | None = None
    sensor_material: str | None = None
    sensor_thickness: Positive | None = None  # Meters.
    virtual_pixel_interpolation_enabled: bool | None = None
    # Extensions of the DECTRIS format.
    error_value: int | None = None
    instrument_name: str | None = None
    modules: list[Module] = []
    source_name: str | None = None
    underload_value: Annotated[int, msgspec.Meta(ge=-(2**63))] | Finite | None = None

    @classmethod
    def create_empty(cls) -> "StartMessage":
        return cls(SeriesKey(None, None), {}, {}, {}, {}, {})

    @property
    def distance(self) -> float | None:
        """Meters. Real detectors send a negative z for a downstream position."""
        return self.detector_translation and abs(self.detector_translation[2])

    def get_modules(self, shape: tuple[int, ...]) -> list[Module]:
        """Return the modules, or none if a field is missing. Raises `InvalidRequestError` unless they fit `shape`."""
        if self.distance is None or self.pixel_size_x is None or self.pixel_size_y is None:
            return []
        if self.modules:
            return resolve_modules(self.modules, shape)
        if self.beam_center_x is None or self.beam_center_y is None:
            return []
        corner = (self.beam_center_x * self.pixel_size_x, self.beam_center_y * self.pixel_size_y, 0.0)
        return resolve_modules([Module(corner)], shape)

    def load_array(self, field_name: str, channel: str, shape: tuple[int, ...]) -> "NDArray[Any]":
        """Decode the entry of `channel` in `pixel_mask` or `flatfield`, which must have `shape`."""
        items = self.fields.get(field_name)
        try:
            pixels = parse_pixel_data(channel, items.get(channel) if isinstance(items, dict) else None)
            if pixels.shape != shape:
                raise ProtocolError(f"channel {channel!r:.100} has the shape {pixels.shape}, expected {shape}")
            return pixels.to_array()
        except ProtocolError as error:
            raise ProtocolError(f"{field_name} of the start message is unusable: {error}") from None

    def load_lookup_table(self) -> "NDArray[Any] | None":
        name = "countrate_correction_lookup_table"
        try:
            return None if self.fields.get(name) is None else parse_typed_array(name, self.fields[name]).to_array()
        except ProtocolError:
            raise ProtocolError(f"{name} of the start message is not a valid typed array") from None


@dataclass(frozen=True)
class ImageMessage:
    series: SeriesKey
    image_id: int
    fields: dict[str, Any] = field(repr=False)

    @property
    def series_date(self) -> str | None:
        """The value of `series_date` as text, to compare it with that of other images. None if the image has none."""
        value = self.fields.get("series_date")
        value = value.value if isinstance(value, Tag) else value
        return str(value) if isinstance(value, str | int | float) else None

    @property
    def metadata(self) -> Any:
        """The image's `user_data`, or an empty dict if it has none. JSON text of an object or array is parsed."""
        return parse_json_text(self.raw_metadata)

    @property
    def raw_metadata(self) -> Any:
        """Like `metadata`, but JSON text stays text."""
        user_data = self.fields.get("user_data")
        return {} if user_data is None else convert_to_builtins(user_data)

    @cached_property
    def channels(self) -> dict[str, PixelData]:
        """In the order of the message; never empty. Parsed on use, so that the gateway stores unknown encodings too."""
        return {name: parse_pixel_data(name, item) for name, item in self.fields["data"].items()}

    @property
    def default_channel(self) -> str:
        return next(iter(self.channels))

    def get_channel(self, channel: str | None = None) -> PixelData:
        """Return the named channel, or the first one for None."""
        if channel is None:
            return self.channels[self.default_channel]
        if channel not in self.channels:
            raise InvalidRequestError(f"the image has no channel {channel!r}: use one of {list(self.channels)}")
        return self.channels[channel]


@dataclass(frozen=True)
class EndMessage:
    series: SeriesKey


_OPTIONAL_START_FIELDS = {info.name: info.type for info in msgspec.structs.fields(StartMessage) if not info.required}


def parse_json_text(user_data: Any) -> Any:
    """Return the object or array of which `user_data` is JSON text, or else `user_data`.

    Control systems often set `header_appendix` and `image_appendix` as text. Python's writes NaN, which is accepted.
    The result has only what a CBOR message can have: valid Unicode, 64-bit integers and `MAX_DEPTH` levels.
    """
    if not isinstance(user_data, str):
        return user_data
    try:
        document = user_data.removeprefix("\N{BYTE ORDER MARK}")
        value = json.loads(document, parse_int=lambda text: int(text) if -(2**63) <= int(text) < 2**64 else text)
        msgspec.json.encode(value)  # It refuses a lone surrogate.
    except (ValueError, RecursionError):
        return user_data
    return value if isinstance(value, dict | list) and _is_within_depth(value, MAX_DEPTH) else user_data


def _is_within_depth(value: Any, max_depth: int) -> bool:
    children = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return max_depth >= 0 and all(_is_within_depth(child, max_depth - 1) for child in children)


def _parse_channel_map(item: object, parse_entry: Callable[[str, object], _T]) -> dict[str, _T]:
    """Omit each channel whose entry is malformed."""
    entries = {}
    for name, value in item.items() if isinstance(item, dict) else ():
        with contextlib.suppress(ProtocolError, msgspec.ValidationError):
            entries[name] = parse_entry(name, value)
    return entries


def _parse_start_fields(series: SeriesKey, fields: dict[str, Any]) -> StartMessage:
    values, unusable_fields = {}, {}
    for name, field_type in _OPTIONAL_START_FIELDS.items():
        if (value := fields.get(name)) is not None:
            try:
                values[name] = msgspec.convert(value.value if isinstance(value, Tag) else value, field_type)
            except msgspec.ValidationError as error:
                unusable_fields[name] = str(error)
    if (translation := values.get("detector_translation")) and translation[2] == 0:
        del values["detector_translation"]
        unusable_fields["detector_translation"] = "Expected a nonzero z, which is the distance"
    return StartMessage(
        series,
        fields,
        unusable_fields,
        _parse_channel_map(fields.get("pixel_mask"), parse_pixel_data),
        _parse_channel_map(fields.get("flatfield"), parse_pixel_data),
        _parse_channel_map(fields.get("threshold_energy"), lambda _, value: msgspec.convert(value, float)),
        **values,
    )


def parse_message(payload: Payload) -> StartMessage | ImageMessage | EndMessage:
    view = memoryview(payload).cast("B")
    fields = decode_cbor(view, "user_data") if not view or view[0] >> 5 in (MAP, TAG) else None
    if isinstance(fields, Tag) and fields.number == SELF_DESCRIBED_TAG:
        fields = fields.value
    if not isinstance(fields, dict):
        raise ProtocolError("the message is not a CBOR map")
    series = SeriesKey(fields.get("series_unique_id"), fields.get("series_id"))
    if not isinstance(series.series_unique_id, str | None) or not isinstance(series.series_id, int | None):
        raise ProtocolError("series_unique_id is not a text string, or series_id is not an integer")
    if len(series.series_unique_id or "") > MAX_UNIQUE_ID_LENGTH:
        raise ProtocolError(f"series_unique_id is longer than {MAX_UNIQUE_ID_LENGTH} characters")
    match fields:
        case {"type": "image", "image_id": image_id, "data": dict(data)} if is_unsigned(image_id) and data:
            return ImageMessage(series, image_id, fields)
        case {"type": "image"}:
            raise ProtocolError("the image message has no valid image_id or no data")
        case {"type": "start"}:
            return _parse_start_fields(series, fields)
        case {"type": "end"}:
            return EndMessage(series)
    raise ProtocolError(f"the message type is {fields.get('type')!r:.100}, expected start, image or end")


def _parse_as(payload: Payload, message_class: type[_T], type_name: str) -> _T:
    try:
        message = parse_message(payload)
    except ProtocolError as error:
        raise ProtocolError(f"the payload is not a Stream V2 {type_name} message: {error}") from None
    if not isinstance(message, message_class):
        raise ProtocolError(f"the payload is not a Stream V2 {type_name} message: it is a {type(message).__name__}")
    return message


def parse_start(payload: Payload) -> StartMessage:
    return _parse_as(payload, StartMessage, "start")


@functools.lru_cache(maxsize=2)
def parse_cached_start(payload: bytes) -> StartMessage:
    """Return one instance for equal payloads, so that what is derived from it is computed once for each run."""
    return parse_start(payload)


def parse_image(payload: Payload) -> ImageMessage:
    return _parse_as(payload, ImageMessage, "image")


def decode_image(payload: Payload, channel: str | None = None) -> "NDArray[Any]":
    """Return the pixels of one channel of an image message; the first channel for None."""
    return parse_image(payload).get_channel(channel).to_array()
