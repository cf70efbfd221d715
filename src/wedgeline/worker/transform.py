"""`worker --transform`: a function that replaces each image before the wedge file is written."""

import functools
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.pixel_validity import ENCODING_FIELD, find_valid_pixels, has_raw_pixels
from wedgeline.formats.stream_v2 import StartMessage, parse_image
from wedgeline.formats.wedge_file import get_image_times
from wedgeline.worker.wedge import Wedge

Transform = Callable[[Frame, Wedge], NDArray[Any]]


@functools.lru_cache(maxsize=2)
def describe_transformed_images(start: StartMessage | None) -> StartMessage:
    """The geometry and the pixel mask still apply. The encoding and the valid range of the original values do not."""
    start = start or StartMessage.create_empty()
    fields = {name: value for name, value in start.fields.items() if name != ENCODING_FIELD}
    return msgspec.structs.replace(start, fields=fields, saturation_value=None, underload_value=None, error_value=None)


def iter_transformed_frames(transform: Transform, wedge: Wedge) -> Iterator[Frame]:
    """A pixel is invalid if it is in any channel of its frame, or if `transform` returns it masked or not finite.

    Every channel counts, because the worker cannot know which of them a function has read.
    """
    encoder, start = None, load_start_message(wedge.attachments)
    for frame in wedge.iter_frames():
        source = frame.to_array()
        is_valid = find_valid_pixels(source, start) if has_raw_pixels(start) else wedge.find_valid_pixels(source)
        message = parse_image(frame.payload)
        for channel in set(message.channels) - {message.default_channel}:
            if (pixels := frame.to_array(channel)).shape == is_valid.shape:
                is_valid &= wedge.find_valid_pixels(pixels, channel)
        result = transform(frame, wedge)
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
