"""The ways in which a detector marks a pixel invalid. Every reader gets them from here.

- The pixel mask of the start message is nonzero. The detector may or may not have applied it to the images.
- The value is a marker: one of the two largest of an integer type, the smallest of a signed type, or not finite.
- The value is above `saturation_value`, below `underload_value`, or is `error_value`.
"""

import functools
import math
from typing import TYPE_CHECKING, Any

import numpy as np

from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import StartMessage

if TYPE_CHECKING:
    from numpy.typing import NDArray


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
    """Return the lowest and the highest valid value. A floating-point type without a stated limit gives infinity."""
    lowest, highest = -math.inf, math.inf
    if dtype.kind != "f":
        lowest, highest = np.iinfo(dtype).min + (dtype.kind == "i"), np.iinfo(dtype).max - 2
    if start is None:
        return lowest, highest
    if start.underload_value is not None:
        lowest = max(lowest, start.underload_value)
    if start.saturation_value is not None:
        highest = min(highest, start.saturation_value)
    if start.error_value is not None and start.error_value <= 0:  # NXmx can exclude a value only by a limit.
        lowest = max(lowest, start.error_value + 1)
    elif start.error_value is not None:
        highest = min(highest, start.error_value - 1)
    return lowest, highest


def find_valid_pixels(
    image: "NDArray[Any]", start: StartMessage | None, channel: str | None = None
) -> "NDArray[np.bool_]":
    lowest, highest = get_valid_range(start, image.dtype)
    is_valid = (image >= lowest) & (image <= highest)
    if image.dtype.kind == "f":
        is_valid &= np.isfinite(image)
    if (mask := require_pixel_mask(start, channel, image.shape)) is not None:
        is_valid &= mask == 0
    return is_valid
