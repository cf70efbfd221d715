"""DECTRIS Stream V2 messages. Parsing copies no pixel bytes and needs no optional dependency.

A stored frame is one whole image message, and the start message is the attachment `START_ATTACHMENT`.
Every function raises `ProtocolError` for a malformed message.
"""

import contextlib
import io
import math
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from typing import TYPE_CHECKING, Annotated, Any, Literal, NamedTuple, TypeAlias, TypeGuard, TypeVar

import msgspec
import numpy as np

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.cbor import Tag, decode_cbor
from wedgeline.protocol.records import Payload

if TYPE_CHECKING:
    from numpy.typing import NDArray

START_ATTACHMENT = "start.cbor"
MAX_ARRAY_SIZE = 1 << 30  # Bytes after decompression.
MAX_BLOCK_SIZE = 2**31 - 1
MAX_UNIQUE_ID_LENGTH = 1024
ARRAY_TAG = 40
SELF_DESCRIBED_TAG = 55799
COMPRESSION_TAG = 56500
DTYPES: dict[int, np.dtype[Any]] = {  # RFC 8746 typed arrays, little-endian.
    tag: np.dtype(name)
    for tag, name in {64: "u1", 69: "<u2", 70: "<u4", 72: "i1", 77: "<i2", 78: "<i4", 85: "<f4", 86: "<f8"}.items()
}
_CHUNK_HEADER = struct.Struct(">QI")  # Uncompressed size and block size, in bytes.
_BLOCK_HEADER = struct.Struct(">I")  # Compressed size of the block.

Compression: TypeAlias = Literal["bslz4", "lz4"]
Unsigned: TypeAlias = Annotated[int, msgspec.Meta(ge=0)]
_T = TypeVar("_T")


class SeriesKey(NamedTuple):
    """Identifies a series. Neither field is sufficient alone, and a message can lack either."""

    series_unique_id: str | None
    series_id: int | None


@dataclass(frozen=True)
class PixelData:
    """One two-dimensional array. `chunk` is a view of the message, and is a valid HDF5 chunk for `get_filter`."""

    shape: tuple[int, int]  # Rows, columns.
    dtype: np.dtype[Any]
    compression: Compression | None
    chunk: memoryview

    def to_array(self) -> "NDArray[Any]":
        """Return the pixels as a new, writable array."""
        if self.compression is None:
            return np.frombuffer(self.chunk, self.dtype).reshape(self.shape).copy()
        self.validate_chunk()
        from wedgeline.formats.hdf5 import h5py  # Needs the optional dependencies.

        options = get_filter(self.compression)
        with h5py.File(io.BytesIO(), "w") as file:
            dataset = file.create_dataset("data", self.shape, self.dtype, chunks=self.shape, **options)
            dataset.id.write_direct_chunk((0, 0), self.chunk)
            dataset.id.close()  # An open dataset can ignore the filter of a chunk that was written directly.
            try:
                array: NDArray[Any] = file["data"][()]
            except OSError:
                raise ProtocolError(f"the {self.compression} data of the image is corrupt") from None
        return array

    def validate_chunk(self) -> None:
        """Check that every compressed block lies inside `chunk`, which the HDF5 filters assume."""
        if self.compression is None:
            return
        size, block_size = _CHUNK_HEADER.unpack_from(self.chunk)
        # Bitshuffle compresses groups of 8 elements, and stores the remainder as it is.
        group_size = 8 * self.dtype.itemsize if self.compression == "bslz4" else 1
        if not 0 < block_size <= MAX_BLOCK_SIZE or block_size % group_size:
            raise ProtocolError(f"the {self.compression} data of the image has an invalid block size of {block_size}")
        remainder = size % group_size
        offset = _CHUNK_HEADER.size
        for _ in range(math.ceil((size - remainder) / block_size)):
            if offset + _BLOCK_HEADER.size > len(self.chunk):
                raise ProtocolError(f"the {self.compression} data of the image is truncated")
            offset += _BLOCK_HEADER.size + _BLOCK_HEADER.unpack_from(self.chunk, offset)[0]
        if offset + remainder > len(self.chunk):
            raise ProtocolError(f"the {self.compression} data of the image is truncated")


class GoniometerAxis(msgspec.Struct, frozen=True):
    start: float | None = None
    increment: float | None = None


class StartMessage(msgspec.Struct, frozen=True, eq=False):
    """A field that is absent, or whose value has an unexpected type, is None or empty. `fields` has every raw value.

    Instances are compared and hashed by identity, so that they can be cache keys.
    """

    series: SeriesKey
    fields: dict[str, Any]
    pixel_mask: dict[str, PixelData]  # By channel. A nonzero pixel is masked.
    flatfield: dict[str, PixelData]
    threshold_energy: dict[str, float]  # eV.
    arm_date: datetime | None = None
    beam_center_x: float | None = None  # Pixels.
    beam_center_y: float | None = None
    channels: list[str] = []
    count_time: float | None = None  # Seconds.
    countrate_correction_enabled: bool | None = None
    detector_description: str | None = None
    detector_serial_number: str | None = None
    detector_translation: tuple[float, float, float] | None = None  # Meters.
    flatfield_enabled: bool | None = None
    frame_time: float | None = None
    goniometer: dict[str, GoniometerAxis] = {}
    image_dtype: str | None = None
    image_size_x: Unsigned | None = None
    image_size_y: Unsigned | None = None
    incident_energy: float | None = None  # eV.
    incident_wavelength: float | None = None  # Angstroms.
    number_of_images: Unsigned | None = None
    pixel_mask_enabled: bool | None = None
    pixel_size_x: float | None = None  # Meters.
    pixel_size_y: float | None = None
    saturation_value: Unsigned | None = None
    sensor_material: str | None = None
    sensor_thickness: float | None = None  # Meters.
    virtual_pixel_interpolation_enabled: bool | None = None


@dataclass(frozen=True)
class ImageMessage:
    series: SeriesKey
    image_id: int
    fields: dict[str, Any] = field(repr=False)

    @cached_property
    def channels(self) -> dict[str, PixelData]:
        """In the order of the message; never empty. Parsed on use, so that the gateway stores unknown encodings too."""
        return {name: _parse_pixel_data(name, item) for name, item in self.fields["data"].items()}

    def get_channel(self, channel: str | None = None) -> PixelData:
        """Return the named channel, or the first one for None."""
        if channel is None:
            return next(iter(self.channels.values()))
        if channel not in self.channels:
            raise InvalidRequestError(f"the image has no channel {channel!r}: use one of {list(self.channels)}")
        return self.channels[channel]


@dataclass(frozen=True)
class EndMessage:
    series: SeriesKey


_OPTIONAL_START_FIELDS = {info.name: info.type for info in msgspec.structs.fields(StartMessage) if not info.required}


def get_filter(compression: Compression | None) -> dict[str, Any]:
    """Return the arguments of h5py's `create_dataset` under which `PixelData.chunk` is a valid chunk."""
    from wedgeline.formats.hdf5 import hdf5plugin  # Needs the optional dependencies.

    if compression is None:
        return {}
    return dict(hdf5plugin.Bitshuffle(cname="lz4") if compression == "bslz4" else hdf5plugin.LZ4())


def _is_unsigned(item: object) -> TypeGuard[int]:
    return type(item) is int and item >= 0  # `isinstance` would accept a boolean.


def _parse_pixel_data(name: str, item: object) -> PixelData:
    match item:
        case Tag(40, [[row_count, column_count], Tag(type_tag, content)]) if (
            type_tag in DTYPES and _is_unsigned(row_count) and _is_unsigned(column_count)
        ):
            dtype = DTYPES[type_tag]
        case _:
            raise ProtocolError(f"channel {name!r:.100} is not a two-dimensional array of a supported type")
    compression: Compression | None
    match content:
        case memoryview() as chunk:
            compression, size = None, len(chunk)
        case Tag(56500, ["bslz4" | "lz4" as compression, modifier, memoryview() as chunk]) if len(
            chunk
        ) >= _CHUNK_HEADER.size and (compression == "lz4" or modifier == dtype.itemsize):
            size = _CHUNK_HEADER.unpack_from(chunk)[0]
        case _:
            raise ProtocolError(f"channel {name!r:.100} is not raw, bslz4 or lz4 data of type {dtype}")
    if min(row_count, column_count) < 1 or size != row_count * column_count * dtype.itemsize or size > MAX_ARRAY_SIZE:
        raise ProtocolError(
            f"channel {name!r:.100} has {size} bytes, expected {row_count} x {column_count} pixels of type {dtype} "
            f"and at most {MAX_ARRAY_SIZE} bytes"
        )
    return PixelData((row_count, column_count), dtype, compression, chunk)


def _parse_channel_map(item: object, parse_entry: Callable[[str, object], _T]) -> dict[str, _T]:
    """Omit each channel whose entry is malformed."""
    entries = {}
    for name, value in item.items() if isinstance(item, dict) else ():
        with contextlib.suppress(ProtocolError, msgspec.ValidationError):
            entries[name] = parse_entry(name, value)
    return entries


def _parse_start_fields(series: SeriesKey, fields: dict[str, Any]) -> StartMessage:
    values = {}
    for name, field_type in _OPTIONAL_START_FIELDS.items():
        value = fields.get(name)
        try:
            values[name] = msgspec.convert(value.value if isinstance(value, Tag) else value, field_type)
        except msgspec.ValidationError:
            continue
    return StartMessage(
        series,
        fields,
        _parse_channel_map(fields.get("pixel_mask"), _parse_pixel_data),
        _parse_channel_map(fields.get("flatfield"), _parse_pixel_data),
        _parse_channel_map(fields.get("threshold_energy"), lambda _, value: msgspec.convert(value, float)),
        **values,
    )


def parse_message(payload: Payload) -> StartMessage | ImageMessage | EndMessage:
    fields = decode_cbor(memoryview(payload).cast("B"))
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
        case {"type": "image", "image_id": image_id, "data": dict(data)} if _is_unsigned(image_id) and data:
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


def parse_image(payload: Payload) -> ImageMessage:
    return _parse_as(payload, ImageMessage, "image")


def decode_image(payload: Payload, channel: str | None = None) -> "NDArray[Any]":
    """Return the pixels of one channel of an image message; the first channel for None."""
    return parse_image(payload).get_channel(channel).to_array()
