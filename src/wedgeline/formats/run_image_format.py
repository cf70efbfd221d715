"""The `ImageFormat` of a stored run: the one that its creator gave, or the one that a detector's messages describe."""

import contextlib
from collections.abc import Callable, Mapping

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.geometry import Geometry
from wedgeline.formats.geometry_checks import DETECTOR_AXIS_NAMES
from wedgeline.formats.image_format import OPTIONAL_FIELDS, ImageFormat, convert_geometry
from wedgeline.formats.pixel_validity import require_pixel_mask
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage, parse_image, parse_start
from wedgeline.protocol.records import Payload


def find_image_format(
    attachments: Mapping[str, bytes], read_any_frame: Callable[[], Payload | None]
) -> ImageFormat | None:
    """Return the format of a run, or None if it has no start message.

    A detector's start message may lack the shape or the dtype. `read_any_frame` then supplies them, and the result is
    None while it returns None. The format describes the first channel, and its `compression` is the default.
    """
    if START_ATTACHMENT not in attachments:
        return None
    start = parse_start(attachments[START_ATTACHMENT])
    if image_format := ImageFormat.from_start(start):
        return image_format
    shape: tuple[int, ...]
    if start.image_size_y and start.image_size_x and start.image_dtype and start.channels:
        shape, dtype, channel = (start.image_size_y, start.image_size_x), start.image_dtype, start.channels[0]
    elif (payload := read_any_frame()) is not None:
        try:
            image = parse_image(payload)
            channel = next((name for name in start.channels if name in image.channels), image.default_channel)
        except ProtocolError:  # The frames are opaque, or have an unknown encoding.
            return None
        shape, dtype = image.channels[channel].shape, image.channels[channel].dtype.name
    else:
        return None
    values = {name: getattr(start, name) for name in OPTIONAL_FIELDS}
    mask = require_pixel_mask(start, channel, shape)
    image_format = ImageFormat(shape, dtype, pixel_mask=mask, channel=channel, **values)
    # Without the check of its units, whose warning would mislead a caller that is correcting them.
    object.__setattr__(image_format, "geometry", _find_geometry(start, shape))
    return image_format.bind_to_start(start)


def _find_geometry(start: StartMessage, shape: tuple[int, ...]) -> Geometry | None:
    """Return None if `Geometry` cannot express that of `start`: a field is missing, or the detector is rotated."""
    is_rotated = any(
        axis.start or axis.increment for name, axis in start.goniometer.items() if name in DETECTOR_AXIS_NAMES
    )
    if is_rotated or start.pixel_size_x != start.pixel_size_y:
        return None
    wavelength, distance, pixel_size = start.incident_wavelength, start.distance, start.pixel_size_x
    if not (wavelength and distance and pixel_size and start.sensor_thickness):
        return None
    center_x, center_y = start.beam_center_x, start.beam_center_y
    geometry = Geometry(
        wavelength=wavelength,
        distance=distance,
        pixel_size=pixel_size,
        sensor_thickness=start.sensor_thickness,
        sensor_material=start.sensor_material or "Si",
        beam_center=None if start.modules or center_x is None or center_y is None else (center_x, center_y),
        modules=start.modules,
    )
    with contextlib.suppress(InvalidRequestError):
        return convert_geometry(geometry, shape)
    return None
