"""A calibration, and its file.

The file is `FILE_HEADER` and then one CBOR map, in which each array is compressed like an image. The header has the
XXH3-64 of that map. A calibration does not depend on the photon energy.
"""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import IntFlag
from typing import Any, NamedTuple

import cbor2
import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.cbor import decode_cbor
from wedgeline.formats.compression import compress_array
from wedgeline.formats.pixels import create_array_item, parse_pixel_data
from wedgeline.jungfrau.detector import GAIN_CODES, ReadoutMode, describe_exposure_time, have_other_exposure_times
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT as CALIBRATION_ATTACHMENT
from wedgeline.protocol.records import Payload

FILE_HEADER = struct.Struct(">16sIQ")  # Signature, version and checksum.
SIGNATURE = b"WEDGELINE JFCAL\n"
FILE_VERSION = 1


class MaskBit(IntFlag):
    """The reasons in a pixel mask. The bits have the meanings of NXmx's `pixel_mask`."""

    DEAD = 1 << 1  # A gain stage has no pedestal or no gain.
    NOISY = 1 << 4
    USER = 1 << 8  # A gain file or `--mask-module` masks the pixel.
    DOUBLE_SIZE = 1 << 9


class CalibrationScope(NamedTuple):
    """The detector and the settings to which a calibration applies."""

    shape: tuple[int, ...]
    readout_mode: ReadoutMode
    module_ids: tuple[int | None, ...]
    exposure_length: int

    def validate_exposure_length(self, exposure_length: int) -> None:
        """Raise `InvalidRequestError` if the pedestals are not those of a frame whose `expLength` is that."""
        if have_other_exposure_times(exposure_length, self.exposure_length):
            raise InvalidRequestError(
                f"the frame has an exposure time of {describe_exposure_time(exposure_length)}, but the darks of the "
                f"calibration had {describe_exposure_time(self.exposure_length)}; take darks with that exptime"
            )

    def validate_detector(self, shape: tuple[int, ...], module_ids: Sequence[int | None] = ()) -> None:
        """Raise `InvalidRequestError` if this is the calibration of another detector. An id of None is unknown."""
        if tuple(shape) != self.shape:
            raise InvalidRequestError(f"the calibration has the shape {self.shape}, but the images have {tuple(shape)}")
        for index, (expected_id, module_id) in enumerate(zip(self.module_ids, module_ids, strict=False)):
            if None not in (expected_id, module_id) and expected_id != module_id:
                raise InvalidRequestError(
                    f"module {index} has modId {module_id}, but the calibration is for modId {expected_id}"
                )

    def validate_readout_mode(self, daq_info: int) -> None:
        """Raise `InvalidRequestError` unless this calibration applies to a frame whose `detSpec3` is `daq_info`."""
        if (readout_mode := ReadoutMode.from_daq_info(daq_info)) != self.readout_mode:
            raise InvalidRequestError(
                f"the frame was taken with {readout_mode.describe()}, "
                f"but the calibration is for {self.readout_mode.describe()}"
            )


@dataclass(frozen=True, eq=False)
class Calibration:
    """`pixel_mask` has the shape of an image. The other arrays have one more axis, in front, for G0, G1 and G2."""

    pedestals: NDArray[np.float32] = field(repr=False)  # ADU.
    gains: NDArray[np.float32] = field(repr=False)  # ADU/keV.
    noise: NDArray[np.float32] = field(repr=False)  # The standard deviation of the dark values, in ADU.
    pixel_mask: NDArray[np.uint32] = field(repr=False)  # A nonzero pixel is invalid.
    readout_mode: ReadoutMode = field(default_factory=ReadoutMode)
    module_ids: tuple[int | None, ...] = ()  # The `modId` of each module, as far as the dark runs recorded them.
    provenance: dict[str, Any] = field(default_factory=dict)  # The inputs, for the record.
    exposure_length: int = 0  # This is the `expLength` of the darks, or 0 if they did not record it.

    def __post_init__(self) -> None:
        if np.ndim(self.pixel_mask) not in (2, 3):
            raise InvalidRequestError(f"pixel_mask has the shape {np.shape(self.pixel_mask)}, expected 2 or 3 axes")
        object.__setattr__(self, "pixel_mask", np.ascontiguousarray(self.pixel_mask, np.uint32))
        for name in ("pedestals", "gains", "noise"):
            array, expected_shape = (
                np.ascontiguousarray(getattr(self, name), np.float32),
                (len(GAIN_CODES), *self.shape),
            )
            if array.shape != expected_shape:
                raise InvalidRequestError(f"{name} has the shape {array.shape}, expected {expected_shape}")
            object.__setattr__(self, name, array)

    @property
    def shape(self) -> tuple[int, ...]:
        return self.pixel_mask.shape

    def select_rows(self, rows: range) -> "Calibration":
        """Return the calibration of `rows` of the module stack, in which module `m` starts at row `512 * m`."""
        row_count = self.pixel_mask.size // self.shape[-1]
        if not (rows.step == 1 and 0 <= rows.start < rows.stop <= row_count):
            raise InvalidRequestError(f"rows is {rows}, expected a part of the {row_count} rows of the calibration")
        arrays: list[NDArray[Any]] = [self.pedestals, self.gains, self.noise, self.pixel_mask]
        pedestals, gains, noise, pixel_mask = (
            array.reshape(-1, row_count, self.shape[-1])[:, rows.start : rows.stop] for array in arrays
        )
        return Calibration(
            pedestals, gains, noise, pixel_mask[0], self.readout_mode, exposure_length=self.exposure_length
        )

    @property
    def scope(self) -> CalibrationScope:
        return CalibrationScope(self.shape, self.readout_mode, self.module_ids, self.exposure_length)

    def validate_detector(self, shape: tuple[int, ...], module_ids: Sequence[int | None] = ()) -> None:
        self.scope.validate_detector(shape, module_ids)

    def validate_readout_mode(self, daq_info: int) -> None:
        self.scope.validate_readout_mode(daq_info)


class _FileContent(msgspec.Struct):
    """The CBOR map of a file. Each `Any` is an array item."""

    pedestals: list[Any]
    gains: list[Any]
    noise: list[Any]
    pixel_mask: Any
    readout_mode: ReadoutMode
    module_ids: tuple[int | None, ...]
    provenance: dict[str, Any]
    exposure_length: int = 0


def encode_calibration(calibration: Calibration) -> bytes:
    """Return the content of a calibration file."""

    def encode_array(array: NDArray[Any]) -> cbor2.CBORTag:
        return create_array_item(array.shape, array.dtype, "bslz4", compress_array(array))

    content = _FileContent(
        list(map(encode_array, calibration.pedestals)),
        list(map(encode_array, calibration.gains)),
        list(map(encode_array, calibration.noise)),
        encode_array(calibration.pixel_mask),
        calibration.readout_mode,
        calibration.module_ids,
        calibration.provenance,
        calibration.exposure_length,
    )
    body = cbor2.dumps(msgspec.structs.asdict(content))
    return FILE_HEADER.pack(SIGNATURE, FILE_VERSION, xxhash.xxh3_64_intdigest(body)) + body


def decode_calibration(payload: Payload, source: str = "the calibration") -> Calibration:
    """Raise `InvalidRequestError`, whose message names `source`, unless `payload` is an intact calibration file."""
    view = memoryview(payload).cast("B")
    if len(view) < FILE_HEADER.size or view[: len(SIGNATURE)] != SIGNATURE:
        raise InvalidRequestError(f"{source} is not a file that `wedgeline calibrate jungfrau` wrote")
    _, version, checksum = FILE_HEADER.unpack_from(view)
    if version != FILE_VERSION:
        raise InvalidRequestError(
            f"{source} has the format version {version}, expected {FILE_VERSION}; upgrade wedgeline"
        )
    if xxhash.xxh3_64_intdigest(body := view[FILE_HEADER.size :]) != checksum:
        raise InvalidRequestError(f"{source} is truncated or damaged: its checksum differs from its content")

    def decode_planes(name: str, items: list[Any]) -> NDArray[Any]:
        return np.stack([parse_pixel_data(name, item).to_array() for item in items])

    try:
        content = msgspec.convert(decode_cbor(body), _FileContent)
        return Calibration(
            decode_planes("pedestals", content.pedestals),
            decode_planes("gains", content.gains),
            decode_planes("noise", content.noise),
            parse_pixel_data("pixel_mask", content.pixel_mask).to_array(),
            content.readout_mode,
            content.module_ids,
            content.provenance,
            content.exposure_length,
        )
    except (ProtocolError, ValueError) as error:
        raise InvalidRequestError(f"{source} is invalid: {error}") from None
