"""The ways in which a detector marks a pixel invalid. Every reader gets them from here.

- The pixel mask of the start message is nonzero. The detector may or may not have applied it to the images.
- The value is a marker: one of the two largest of an integer type, the smallest of a signed type, or not finite.
- The value is above `saturation_value`, below `underload_value`, or is `error_value`.
"""

import functools
import math
from typing import TYPE_CHECKING, Any

import numpy as np

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT

if TYPE_CHECKING:
    from numpy.typing import NDArray

MAX_INTEGER_LIMIT = 2**31 - 256  # CrystFEL parses a limit as a 32-bit float, and stores it as a 32-bit integer.
INVALID_FLOAT = -(2.0**31)  # The marker in the images that programs read.
# A start message has this entry if the pixels are a JUNGFRAU's gain bits and ADC values, to which no rule here applies.
ENCODING_FIELD, RAW_JUNGFRAU_ENCODING = "pixel_encoding", "jungfrau_raw"


def has_raw_pixels(start: StartMessage | None) -> bool:
    return start is not None and start.fields.get(ENCODING_FIELD) == RAW_JUNGFRAU_ENCODING


def require_photon_counts(start: StartMessage | None) -> None:
    """Raise `InvalidRequestError` for a run of raw values, in which a program would take each pedestal for photons."""
    if has_raw_pixels(start):
        raise InvalidRequestError(
            "the run has raw JUNGFRAU values instead of photon counts; to convert them, use "
            f"`wedgeline run reprocess RUN NEW --attach {CALIBRATION_ATTACHMENT}=FILE`"
        )


@functools.lru_cache(maxsize=2)
def load_pixel_mask(start: StartMessage | None, channel: str | None, shape: tuple[int, ...]) -> "NDArray[Any] | None":
    """Return the read-only mask of `channel` (default: the first), or None if the start message has no mask.

    A channel without a mask of its own, such as the difference of two thresholds, gets the union of all masks.
    Raises `ProtocolError` for a mask that cannot be decoded or does not have `shape`.
    """
    if start is None or not (items := start.fields.get("pixel_mask")):
        return None
    if not isinstance(items, dict):
        raise ProtocolError("pixel_mask of the start message is unusable: it is not a map from channel name to array")
    if channel is None:
        channel = next(iter(start.channels), None)
    masks = [start.load_array("pixel_mask", name, shape) for name in items if name == channel or channel not in items]
    mask: NDArray[Any] = functools.reduce(np.bitwise_or, map(convert_mask, masks))
    mask.flags.writeable = False
    return mask


def convert_mask(mask: "NDArray[Any]") -> "NDArray[np.uint32]":
    """Return a copy of `mask` as the 32-bit field of NXmx, in which every nonzero element stays nonzero."""
    keeps_bits = mask.dtype.kind in "iu" and (mask.itemsize <= 4 or (mask.min() >= 0 and mask.max() < 2**32))
    return (mask if keeps_bits else mask != 0).astype(np.uint32, order="C")


def require_pixel_mask(
    start: StartMessage | None, channel: str | None, shape: tuple[int, ...]
) -> "NDArray[Any] | None":
    """Like `load_pixel_mask`, but an unusable mask is no error if the detector has applied it to the images."""
    try:
        return load_pixel_mask(start, channel, shape)
    except ProtocolError as error:
        if start is not None and start.pixel_mask_enabled:
            return None
        raise ProtocolError(
            f"{error}, and the detector has not applied it; use `wedgeline run reprocess` with a corrected start.cbor"
        ) from None


def get_valid_range(start: StartMessage | None, dtype: np.dtype[Any]) -> tuple[float, float]:
    """Return the lowest and the highest valid value. A floating-point type without a stated limit gives infinity.

    A limit inside the range of `dtype` is a value of that type, so a comparison has the same outcome at any precision.
    """
    start = start or StartMessage.create_empty()
    lowest = -math.inf if start.underload_value is None else start.underload_value
    highest = math.inf if start.saturation_value is None else start.saturation_value
    if dtype.kind == "f":
        lowest, highest = _round_to_type(lowest, dtype), _round_to_type(highest, dtype)
    else:
        lowest = math.ceil(max(lowest, np.iinfo(dtype).min + (dtype.kind == "i")))
        highest = math.floor(min(highest, np.iinfo(dtype).max - 2))
    if start.error_value is not None and start.error_value <= 0:  # NXmx can exclude a value only by a limit.
        lowest = max(lowest, _get_adjacent_value(start.error_value, 1, dtype))
    elif start.error_value is not None:
        highest = min(highest, _get_adjacent_value(start.error_value, -1, dtype))
    return lowest, highest


def _round_to_type(value: float, dtype: np.dtype[Any]) -> float:
    with np.errstate(over="ignore"):
        return float(dtype.type(value))


def _get_adjacent_value(value: int, direction: int, dtype: np.dtype[Any]) -> float:
    if dtype.kind != "f":
        return value + direction
    return float(np.nextafter(dtype.type(_round_to_type(value, dtype)), dtype.type(direction * math.inf)))


def get_integer_limits(start: StartMessage | None, dtype: np.dtype[Any]) -> tuple[int, int]:
    """Return the valid range for a reader that takes only integers: rounded outward, and above `INVALID_FLOAT`."""
    lowest, highest = get_valid_range(start, dtype)
    largest_value = float(np.finfo(np.float32).max)
    return math.floor(min(max(lowest, -MAX_INTEGER_LIMIT), largest_value)), math.ceil(min(highest, largest_value))


def find_valid_values(image: "NDArray[Any]", start: StartMessage | None) -> "NDArray[np.bool_]":
    """Like `find_valid_pixels`, without the pixel mask."""
    lowest, highest = get_valid_range(start, image.dtype)
    is_valid = (image >= lowest) & (image <= highest)
    return is_valid & np.isfinite(image) if image.dtype.kind == "f" else is_valid


def find_valid_pixels(
    image: "NDArray[Any]", start: StartMessage | None, channel: str | None = None
) -> "NDArray[np.bool_]":
    is_valid = find_valid_values(image, start)
    if (mask := require_pixel_mask(start, channel, image.shape)) is not None:
        is_valid &= mask == 0
    return is_valid
