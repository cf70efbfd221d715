"""`worker --transform`: a function that replaces each image before the wedge file is written."""

import dataclasses
import functools
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.formats.stream_v2 import StartMessage, parse_image
from wedgeline.formats.wedge_file import get_image_times
from wedgeline.worker.wedge import Wedge

Transform = Callable[[Frame, Wedge], NDArray[Any]]


class _TrackedFrame(Frame, frozen=True):
    """Records the channels that a transform reads, whose invalid pixels reach its result."""

    read_channels: set[str | None]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Frame) and (self.number, self.payload) == (other.number, other.payload)

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(Frame(self.number, self.payload))

    def __reduce__(self) -> tuple[type[Frame], tuple[int, bytes]]:
        """Reads of a pickled or deep copy cannot be recorded, so every channel counts as read."""
        self.read_channels.update(parse_image(self.payload).channels)
        return Frame, (self.number, self.payload)

    def to_array(self, channel: str | None = None) -> NDArray[Any]:
        image = super().to_array(channel)
        self.read_channels.add(channel)
        return image


@functools.lru_cache(maxsize=2)
def describe_transformed_images(start: StartMessage | None) -> StartMessage:
    """The geometry and the pixel mask still apply. The valid range of the original values does not."""
    return msgspec.structs.replace(
        start or StartMessage.create_empty(), saturation_value=None, underload_value=None, error_value=None
    )


def iter_transformed_frames(transform: Transform, wedge: Wedge) -> Iterator[Frame]:
    """A pixel is invalid if it was in the first channel or one that `transform` reads, or is masked or not finite.

    For a call that reads no channel, as with a cache, those of the earlier calls in `wedge` count, or else all.
    """
    read_channels: set[str | None] = set()
    wedge_channels: set[str | None] = set()

    def track_frame(frame: Frame) -> Frame:
        return _TrackedFrame(frame.number, frame.payload, read_channels)

    tracked_wedge = dataclasses.replace(wedge, iter_frames=lambda: (track_frame(each) for each in wedge.iter_frames()))
    encoder = None
    for frame in wedge.iter_frames():
        is_valid = wedge.find_valid_pixels(frame.to_array())
        message = parse_image(frame.payload)
        read_channels.clear()
        result = transform(track_frame(frame), tracked_wedge)
        wedge_channels |= read_channels
        other_channels = set(message.channels) - {message.default_channel}
        for channel in other_channels.intersection(read_channels or wedge_channels or other_channels):
            if (pixels := frame.to_array(channel)).shape == is_valid.shape:
                is_valid &= wedge.find_valid_pixels(pixels, channel)
        try:
            image = _mark_invalid_pixels(result, is_valid)
            encoder = encoder or ImageEncoder(ImageFormat(image.shape, image.dtype))
            header = encoder.encode_unvalidated_header(frame.number, message.raw_metadata, **get_image_times(message))
            payload = encoder.create_message(header, encoder.validate_array(image))
        except InvalidRequestError as error:
            raise InvalidRequestError(
                f"the result of --transform for frame {frame.number} is refused: {error}"
            ) from None
        yield Frame(frame.number, payload)


def _mark_invalid_pixels(result: object, is_valid: NDArray[Any]) -> NDArray[Any]:
    if not isinstance(result, np.ndarray) or result.dtype.kind not in "iuf":
        raise InvalidRequestError(
            f"it is {getattr(result, 'dtype', type(result).__name__)}, expected an array of numbers"
        )
    if result.shape != is_valid.shape:
        raise InvalidRequestError(f"it has the shape {result.shape}, expected {is_valid.shape}")
    image = np.array(result, result.dtype.newbyteorder("="))
    image[~is_valid | np.ma.getmask(result)] = np.nan if image.dtype.kind == "f" else np.iinfo(image.dtype).max
    return image
