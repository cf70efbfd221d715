"""The format of the images that a program sends, and their encoding as Stream V2 messages.

The format is stored as the run's start message, so readers cannot tell these images from a detector's. An image message
is a pure function of the start message, the frame number, the pixels and the metadata, so a repeat has the same bytes.
"""

import copy
import math
import operator
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass, field
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any, Literal

import cbor2
import msgspec
import numpy as np
from numpy.ma import MaskedArray  # NumPy would import this on first use, without `FORK_LOCK`.

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.compression import (
    BLOCK_SIZE,
    EncoderVersion,
    compress_array,
    compress_blocks,
    encode_chunk_header,
    get_max_blocks_size,
    load_encoder,
)
from wedgeline.formats.geometry import Geometry, resolve_modules
from wedgeline.formats.geometry_checks import validate_geometry
from wedgeline.formats.pixel_validity import convert_mask
from wedgeline.formats.pixels import MAX_MODULE_COUNT, TYPE_TAGS, create_array_item
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage, parse_start
from wedgeline.protocol.limits import MAX_METADATA_SIZE, validate_range, validate_type

if TYPE_CHECKING:
    from numpy.typing import DTypeLike, NDArray

CHANNEL_NAME = "default"
MAX_HEADER_SIZE = MAX_METADATA_SIZE + 1024
MAX_IMAGE_SIZE = 250 << 20  # An incompressible image grows by 0.5%, and its message must still be a valid frame.
MAX_METADATA_DEPTH = 32
ENCODER_FIELD = "image_encoder_version"
STORED_FORMAT_KEYS = frozenset({"shape", "dtype", "compression", "geometry"})
OPTIONAL_FIELDS = ("saturation_value", "underload_value", "frame_time", "instrument_name", "source_name")
_BYTES_HEAD = b"\x5a"  # A byte string whose size follows in `_SIZE_LENGTH` bytes.
_SIZE_LENGTH = 4


@dataclass(frozen=True, eq=False)
class ImageFormat:
    """What all images of a run share. NXmx readers such as DIALS need `geometry`."""

    shape: tuple[int, ...]  # Rows and columns; or modules, rows and columns.
    dtype: "DTypeLike"
    compression: Literal["bslz4"] | None = "bslz4"
    pixel_mask: "NDArray[Any] | None" = field(default=None, repr=False)  # A nonzero pixel is invalid.
    geometry: Geometry | None = None
    _: KW_ONLY
    saturation_value: float | None = None  # The highest valid value.
    underload_value: float | None = None  # The lowest valid value.
    frame_time: float | None = None  # Seconds from one image to the next.
    instrument_name: str | None = None
    source_name: str | None = None
    channel: str = CHANNEL_NAME  # The name under which each image message holds the pixels.
    # The encoder of the run that this format was read from. A new run always gets the latest.
    encoder_version: Any = field(default=EncoderVersion.KERNEL, init=False, repr=False)

    def __post_init__(self) -> None:
        shape, dtype = _validate_shape(self.shape), _validate_dtype(self.dtype)
        validate_range("the size of an image in bytes", math.prod(shape) * dtype.itemsize, 1, MAX_IMAGE_SIZE)
        if self.compression not in ("bslz4", None):
            raise InvalidRequestError(f"compression is {self.compression!r}, expected 'bslz4' or None")
        validate_type("channel", self.channel, str)
        values = {name: _convert_value(name, getattr(self, name)) for name in OPTIONAL_FIELDS}
        for name, reason in parse_start(cbor2.dumps({"type": "start", **values})).unusable_fields.items():
            raise InvalidRequestError(f"{name} is {values[name]!r:.100}: {reason}")
        values |= {"shape": shape, "dtype": dtype}
        if self.pixel_mask is not None:
            values["pixel_mask"] = _validate_mask(self.pixel_mask, shape)
        if self.geometry is not None:
            values["geometry"] = geometry = convert_geometry(self.geometry, shape)
            start = parse_start(cbor2.dumps({"type": "start", **create_geometry_fields(geometry)}))
            validate_geometry(start, is_strict=False)  # A geometry can be corrected later, so it stops no acquisition.
        for name, value in values.items():
            object.__setattr__(self, name, value)
        if self.compression is not None:  # Now, because a compilation at the first image would delay a detector.
            load_encoder(dtype.itemsize, EncoderVersion.KERNEL)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ImageFormat) and self._create_start_fields() == other._create_start_fields()

    @classmethod
    def from_start(cls, start: StartMessage) -> "ImageFormat | None":
        """Return None unless `encode_start` wrote the message."""
        stored_format = start.fields.get("image_format")
        if not isinstance(stored_format, dict) or not {"shape", "dtype"} <= stored_format.keys() <= STORED_FORMAT_KEYS:
            return None  # A detector may have a field of that name too.
        channel = next(iter(start.channels), CHANNEL_NAME)
        mask = start.pixel_mask.get(channel)
        optional_values = {name: getattr(start, name) for name in OPTIONAL_FIELDS}
        geometry = stored_format.get("geometry")
        stored_format = stored_format | {"geometry": None, "channel": channel}
        image_format = cls(**stored_format, pixel_mask=mask.to_array() if mask else None, **optional_values)
        # Without the check of its units, whose warning would mislead a caller that is correcting them.
        object.__setattr__(image_format, "geometry", geometry and convert_geometry(geometry, image_format.shape))
        return image_format.bind_to_start(start)

    def bind_to_start(self, start: StartMessage) -> "ImageFormat":
        """Return a copy that has the encoder of the run whose start message is `start`."""
        image_format, version = copy.copy(self), start.fields.get(ENCODER_FIELD, EncoderVersion.LIBRARY)
        object.__setattr__(image_format, "encoder_version", version)
        return image_format

    def encode_start(self) -> bytes:
        fields = {"type": "start", "arm_date": datetime.now(UTC), ENCODER_FIELD: EncoderVersion.KERNEL.value}
        return cbor2.dumps(fields | self._create_start_fields())

    def _create_start_fields(self) -> dict[str, Any]:
        dtype_name = np.dtype(self.dtype).name
        fields = {
            "channels": [self.channel],
            "image_dtype": dtype_name,
            "image_size_x": self.shape[-1],
            "image_size_y": self.shape[-2],
            "image_format": {
                "shape": self.shape,
                "dtype": dtype_name,
                "compression": self.compression,
                "geometry": msgspec.to_builtins(self.geometry),
            },
            **{name: getattr(self, name) for name in OPTIONAL_FIELDS},
        }
        if (mask := self.pixel_mask) is not None:
            item = create_array_item(mask.shape, mask.dtype, "bslz4", compress_array(mask))
            fields |= {"pixel_mask": {self.channel: item}, "pixel_mask_enabled": False}
        if self.geometry is not None:
            fields |= create_geometry_fields(self.geometry)
        return {name: value for name, value in fields.items() if value is not None}


def create_geometry_fields(geometry: Geometry) -> dict[str, Any]:
    """Return the fields of a start message that hold `geometry`. A field whose value is None must be absent."""
    return {
        "incident_wavelength": geometry.wavelength,
        "detector_translation": (0.0, 0.0, geometry.distance),
        "pixel_size_x": geometry.pixel_size,
        "pixel_size_y": geometry.pixel_size,
        "sensor_material": geometry.sensor_material,
        "sensor_thickness": geometry.sensor_thickness,
        "beam_center_x": geometry.beam_center and geometry.beam_center[0],
        "beam_center_y": geometry.beam_center and geometry.beam_center[1],
        "modules": msgspec.to_builtins(geometry.modules) or None,
    }


def encode_attachments(image_format: ImageFormat, other_attachments: Mapping[str, object]) -> dict[str, bytes]:
    """Return the attachments that store `image_format` in a new run."""
    if not isinstance(image_format, ImageFormat):
        raise InvalidRequestError(f"image_format is {type(image_format).__name__}, expected an ImageFormat")
    if START_ATTACHMENT in other_attachments:
        raise InvalidRequestError(f"image_format is stored as the attachment {START_ATTACHMENT}; pass only one of them")
    return {START_ATTACHMENT: image_format.encode_start()}


class ImageEncoder:
    """Thread-safe. A message is a header, which ends with the head of a byte string, and then the chunk of pixels.

    Several threads can share one image. Each writes the *piece* for a range of blocks, and the message is the result of
    `create_prefix` followed by the pieces in order. Its bytes do not depend on the ranges.
    """

    def __init__(self, image_format: ImageFormat) -> None:
        self.shape = image_format.shape
        self.dtype = np.dtype(image_format.dtype)
        self.is_compressed = image_format.compression is not None
        if image_format.encoder_version not in list(EncoderVersion):
            raise InvalidRequestError(
                f"the run's start message has {ENCODER_FIELD} {image_format.encoder_version!r:.100}, "
                f"expected 1 to {max(EncoderVersion)}; send its images with the version of wedgeline that created it"
            )
        self.version = EncoderVersion(image_format.encoder_version)
        if self.is_compressed:
            load_encoder(self.dtype.itemsize, self.version)
        self.image_size = math.prod(self.shape) * self.dtype.itemsize
        self.block_count = math.ceil(self.image_size / BLOCK_SIZE)
        self._chunk_header = encode_chunk_header(self.image_size) if self.is_compressed else b""
        self._max_chunk_size = len(self._chunk_header) + self.get_max_piece_size(range(self.block_count))
        self.max_message_size = MAX_HEADER_SIZE + self._max_chunk_size
        empty_item = create_array_item(self.shape, self.dtype, image_format.compression, b"")
        # This is encoded only once, because cbor2 discards an exception that a signal handler raises during a tag.
        self._data_head = cbor2.dumps({image_format.channel: empty_item})[:-1] + _BYTES_HEAD

    def validate_array(self, array: object) -> "NDArray[Any]":
        if not isinstance(array, np.ndarray):
            raise InvalidRequestError(f"the image is {type(array).__name__}, expected a NumPy array")
        if isinstance(array, MaskedArray):
            raise InvalidRequestError("the image is a masked array, whose mask would be lost; pass array.filled(value)")
        if array.shape != self.shape:
            raise InvalidRequestError(f"the image has the shape {array.shape}, expected {self.shape}")
        if array.dtype != self.dtype:
            raise InvalidRequestError(f"the image has the dtype {array.dtype}, expected {self.dtype}")
        return array

    def encode_header(self, frame_number: int, metadata: Mapping[str, Any] | None) -> bytes:
        user_data = None
        if not isinstance(metadata, Mapping | None):
            raise InvalidRequestError(f"metadata is {type(metadata).__name__}, expected a mapping")
        if metadata:
            user_data = _convert_value("metadata", metadata)
            validate_range("the size of metadata", len(cbor2.dumps(user_data)), 0, MAX_METADATA_SIZE)
        return self.encode_unvalidated_header(frame_number, user_data)

    def encode_unvalidated_header(self, frame_number: int, user_data: object, **times: tuple[int, int]) -> bytes:
        """The `user_data` of a detector's image has no limits, so the header may exceed `MAX_HEADER_SIZE`."""
        fields: dict[str, Any] = {"type": "image", "image_id": frame_number, **times}
        if user_data is not None:
            fields["user_data"] = user_data
        return cbor2.dumps(fields | {"data": None})[:-1] + self._data_head

    def get_max_message_size(self, header: bytes) -> int:
        return len(header) + _SIZE_LENGTH + self._max_chunk_size

    def get_prefix_size(self, header: bytes) -> int:
        return len(header) + _SIZE_LENGTH + len(self._chunk_header)

    def create_prefix(self, header: bytes, piece_size_sum: int) -> bytes:
        """Return the part of a message that precedes its pieces."""
        return header + (len(self._chunk_header) + piece_size_sum).to_bytes(_SIZE_LENGTH) + self._chunk_header

    def get_max_piece_size(self, blocks: range) -> int:
        """Return the size of the output buffer that `write_piece` requires."""
        size = min(blocks.stop * BLOCK_SIZE, self.image_size) - min(blocks.start * BLOCK_SIZE, self.image_size)
        return get_max_blocks_size(size) if self.is_compressed else size

    def write_piece(self, array: "NDArray[Any]", blocks: range, output: memoryview) -> int:
        """Write `blocks` of a validated, C-contiguous `array` to `output`, and return their size. Releases the GIL."""
        if not array.flags.c_contiguous:
            raise ValueError(f"array has the strides {array.strides}, expected a C-contiguous array")
        block_length = BLOCK_SIZE // self.dtype.itemsize
        pixels = np.asarray(array).reshape(-1)[blocks.start * block_length : blocks.stop * block_length]
        if self.is_compressed:
            return compress_blocks(pixels, output, self.version)
        np.copyto(np.frombuffer(output, self.dtype, pixels.size), pixels)
        return pixels.nbytes

    def write_message(self, header: bytes, array: "NDArray[Any]", output: memoryview) -> int:
        """Write the message of a validated `array` to `output`, and return its size. Releases the GIL."""
        offset = self.get_prefix_size(header)
        size = self.write_piece(np.ascontiguousarray(array), range(self.block_count), output[offset:])
        output[:offset] = self.create_prefix(header, size)
        return offset + size

    def create_message(self, header: bytes, array: "NDArray[Any]") -> bytes:
        output = np.empty(self.get_max_message_size(header), "u1").data
        return bytes(output[: self.write_message(header, array, output)])

    def encode_image(
        self, frame_number: int, array: "NDArray[Any]", metadata: Mapping[str, Any] | None = None
    ) -> bytes:
        return self.create_message(self.encode_header(frame_number, metadata), self.validate_array(array))


def _validate_shape(shape: tuple[int, ...]) -> tuple[int, ...]:
    try:
        sizes = tuple(map(operator.index, shape))
    except TypeError:
        sizes = ()
    if len(sizes) not in (2, 3) or min(sizes) < 1:
        raise InvalidRequestError(f"shape is {shape!r:.100}, expected (rows, columns) or (modules, rows, columns)")
    validate_range("the number of modules", math.prod(sizes[:-2]), 1, MAX_MODULE_COUNT)
    return sizes


def _validate_dtype(dtype: "DTypeLike") -> np.dtype[Any]:
    try:
        if dtype is not None and np.dtype(dtype) in TYPE_TAGS:
            return np.dtype(dtype)
    except (TypeError, ValueError):
        pass
    raise InvalidRequestError(f"dtype is {dtype!r:.100}, expected little-endian {', '.join(map(str, TYPE_TAGS))}")


def _validate_mask(pixel_mask: "NDArray[Any]", shape: tuple[int, ...]) -> "NDArray[np.uint32]":
    mask = np.asarray(pixel_mask)
    if mask.shape != shape or mask.dtype.kind not in "biu":
        raise InvalidRequestError(
            f"pixel_mask has the shape {mask.shape} and the dtype {mask.dtype}, "
            f"expected {shape} and integers or booleans"
        )
    mask = convert_mask(mask)
    mask.flags.writeable = False
    return mask


def convert_geometry(geometry: Geometry, shape: tuple[int, ...] | None) -> Geometry:
    """Check the types of `geometry`, and its modules against `shape` if that is known. Return it in built-in types."""
    try:
        fields = msgspec.to_builtins(geometry, enc_hook=lambda value: _convert_value("geometry", value))
        geometry = msgspec.convert(fields, Geometry)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"geometry is invalid: {error}") from None
    if shape and geometry.modules:
        resolve_modules(geometry.modules, shape)
    elif shape and math.prod(shape[:-2]) > 1:
        raise InvalidRequestError(f"geometry has no modules, expected {shape[0]} for the shape {shape}")
    if (geometry.beam_center is None) != bool(geometry.modules):
        raise InvalidRequestError("geometry must have exactly one of beam_center and modules")
    return msgspec.structs.replace(geometry, modules=tuple(geometry.modules))


def _convert_value(name: str, value: Any, depth: int = 0) -> Any:
    """Return `value` in the types that decoding gives back, with the keys of each map in ascending order."""
    if depth > MAX_METADATA_DEPTH:
        raise InvalidRequestError(f"{name:.100} is nested more than {MAX_METADATA_DEPTH} levels deep")
    if isinstance(value, np.generic | np.ndarray):
        validate_range(f"the number of elements of {name}", value.size, 0, MAX_METADATA_SIZE)
        if value.dtype.kind in "mM":  # `tolist` would drop a unit below the microsecond.
            raise InvalidRequestError(f"{name} is {value.dtype}, expected a number in a fixed unit, such as seconds")
        value = value.tolist()
    if isinstance(value, Mapping):
        if not all(isinstance(key, str) for key in value):
            raise InvalidRequestError(f"{name} has a key that is not a string")
        return {
            _convert_value(name, key): _convert_value(f"{name}[{key!r:.100}]", value[key], depth + 1)
            for key in sorted(value)
        }
    if isinstance(value, list | tuple):
        validate_range(f"the number of elements of {name}", len(value), 0, MAX_METADATA_SIZE)
        return [_convert_value(name, element, depth + 1) for element in value]
    if isinstance(value, int):
        validate_range(name, value, -(2**63), 2**64 - 1)
    elif isinstance(value, str):
        if value != value.encode(errors="replace").decode():
            raise InvalidRequestError(f"{name} has the text {value!r:.100}, which is not valid Unicode")
    elif not isinstance(value, float | bytes | None):
        raise InvalidRequestError(f"{name} is {type(value).__name__}, expected a number, text, bytes, list or mapping")
    return value
