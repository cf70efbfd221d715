"""Replaces the geometry in a start message. Every reader of a run takes the geometry from that message."""

import contextlib
from typing import Any

import msgspec

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.cbor import convert_to_builtins, replace_map_entries
from wedgeline.formats.geometry import Geometry
from wedgeline.formats.geometry_checks import DETECTOR_AXIS_NAMES, validate_geometry
from wedgeline.formats.image_format import ImageFormat, convert_geometry, create_geometry_fields
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage, parse_start
from wedgeline.protocol.payloads import get_byte_view
from wedgeline.protocol.records import Payload

ENERGY_WAVELENGTH_PRODUCT = 12398.419843  # Electronvolts times angstroms.


def replace_geometry(payload: Payload | None, geometry: Geometry) -> bytes:
    """Return the start message `payload` with `geometry`."""
    view, start = _load_start(payload)
    image_format = ImageFormat.from_start(start)
    shape = image_format.shape if image_format else None
    if shape is None and not start.modules and start.image_size_y and start.image_size_x:
        shape = (start.image_size_y, start.image_size_x)
    geometry = convert_geometry(geometry, shape)
    fields = create_geometry_fields(geometry)
    if start.goniometer.keys() & DETECTOR_AXIS_NAMES:
        axes = {name: axis for name, axis in start.goniometer.items() if name not in DETECTOR_AXIS_NAMES}
        fields["goniometer"] = msgspec.to_builtins(axes)
    return _replace_fields(view, start, fields, msgspec.to_builtins(geometry))


def adjust_geometry(
    payload: Payload | None,
    distance: float | None,
    beam_center: tuple[float, float] | None,
    wavelength: float | None,
) -> bytes:
    """Return the start message `payload` with the values that are not None."""
    view, start = _load_start(payload)
    if beam_center is not None and start.modules:
        raise InvalidRequestError(
            "the run's geometry has modules instead of a beam_center; pass moved modules to `reprocess(geometry=...)`"
        )
    fields: dict[str, Any] = {}
    if distance is not None:
        if not distance > 0:
            raise InvalidRequestError(f"distance is {distance:g}, expected a positive number of meters")
        fields["detector_translation"] = (0.0, 0.0, distance)
    if beam_center is not None:
        fields["beam_center_x"], fields["beam_center_y"] = beam_center
        fields.setdefault("detector_translation", start.distance and (0.0, 0.0, start.distance))
    if wavelength is not None:
        fields["incident_wavelength"] = wavelength
    stored_geometry = None
    if (image_format := ImageFormat.from_start(start)) is not None:
        if image_format.geometry is None:
            raise InvalidRequestError(
                "the run has no geometry to adjust; pass a whole one to `reprocess(geometry=...)`"
            )
        values = {"distance": distance, "beam_center": beam_center, "wavelength": wavelength}
        stored_geometry = msgspec.to_builtins(image_format.geometry)
        stored_geometry |= {name: value for name, value in values.items() if value is not None}
    return _replace_fields(view, start, fields, stored_geometry)


def _load_start(payload: Payload | None) -> tuple[memoryview, StartMessage]:
    with contextlib.suppress(ProtocolError):
        view = get_byte_view(f"attachment {START_ATTACHMENT}", b"" if payload is None else payload)
        return view, parse_start(view)
    raise InvalidRequestError(f"the run has no valid attachment {START_ATTACHMENT}, so it has no geometry to change")


def _replace_fields(payload: memoryview, start: StartMessage, fields: dict[str, Any], stored_geometry: object) -> bytes:
    if start.incident_energy and (wavelength := fields.get("incident_wavelength")):
        fields["incident_energy"] = ENERGY_WAVELENGTH_PRODUCT / wavelength
    if ImageFormat.from_start(start) is not None:
        fields["image_format"] = convert_to_builtins(start.fields["image_format"]) | {"geometry": stored_geometry}
    new_payload = replace_map_entries(payload, fields)
    new_start = parse_start(new_payload)
    for name in fields.keys() & new_start.unusable_fields.keys():
        raise InvalidRequestError(f"{name} is {fields[name]!r}: {new_start.unusable_fields[name]}")
    validate_geometry(new_start)
    return new_payload
