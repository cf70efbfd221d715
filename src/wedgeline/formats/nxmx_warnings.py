"""Names each value that stops a reader of a master file, and each part of the start message that the file lacks."""

from collections.abc import Iterator

import numpy as np

from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.cbor import convert_to_builtins
from wedgeline.formats.geometry_checks import DETECTOR_AXIS_NAMES, list_geometry_problems
from wedgeline.formats.nxmx import Channel, list_missing_fields
from wedgeline.formats.pixel_validity import has_raw_pixels, load_pixel_mask
from wedgeline.formats.stream_v2 import START_ATTACHMENT, StartMessage

DIALS_SENSOR_MATERIALS = ("Si", "Silicon", "CdTe", "GaAs")
_ONLY_IN_ATTACHMENT = f"it is only in the attachment {START_ATTACHMENT}"


def list_warnings(channels: list[Channel], start: StartMessage | None) -> list[str]:
    """Return one sentence for each problem. `list_missing_fields` names the required fields that have no value."""
    if not channels:
        return []
    if has_raw_pixels(start):
        return ["the images are raw JUNGFRAU values instead of photon counts, so the files are not marked as NXmx"]
    warnings = []
    if (dtype := np.dtype(channels[0].dtype)).kind in "iu" and dtype.itemsize == 8:
        warnings.append(f"the images have the type {dtype}, which DIALS cannot read")
    if dtype.kind == "f":
        warnings.append(
            f"the images have the type {dtype}, and are exported unchanged: DIALS finds no spot in one that has a NaN "
            "or infinite pixel, and truncates the valid range to integers; `worker --command` converts them for it"
        )
    if start is None:
        return [
            *warnings,
            f"the attachment {START_ATTACHMENT} is absent or is not a Stream V2 start message, so the files have no "
            "geometry and an empty pixel_mask",
        ]
    return [*warnings, *_check_values(channels[0], start), *dict.fromkeys(_check_arrays(channels, start))]


def _check_values(channel: Channel, start: StartMessage) -> Iterator[str]:
    for name, reason in start.unusable_fields.items():
        effect = "NXmx readers need it" if name in list_missing_fields(start) else "it has no NXmx field"
        value = convert_to_builtins(start.fields[name])
        yield f"{name} of the start message is {value!r:.100}, which is unusable ({reason:.200}); {effect}"
    if start.sensor_material not in (None, *DIALS_SENSOR_MATERIALS):
        yield f"sensor_material is {start.sensor_material!r:.100}; DIALS needs one of {list(DIALS_SENSOR_MATERIALS)}"
    yield from (problem.description for problem in list_geometry_problems(start))
    if start.arm_date is None:
        yield "the start message has no usable arm_date, so /entry/start_time is the creation time of the run"
    try:
        start.get_modules(channel.shape)
    except InvalidRequestError as error:
        yield f"the modules have no positions, which NXmx readers need: {error}"
    for name, axis in start.goniometer.items():
        if axis.increment and name not in DETECTOR_AXIS_NAMES:
            yield (
                f"goniometer axis {name!r:.100} rotates by {axis.increment:g} degrees per image, but its direction "
                "is unknown: readers treat the images as stills, and the angles are in /entry/sample/goniometer"
            )


def _check_arrays(channels: list[Channel], start: StartMessage) -> Iterator[str]:
    for channel in channels:
        try:
            if load_pixel_mask(start, channel.name, channel.shape) is None and start.pixel_mask_enabled is False:
                yield "the detector has neither applied nor sent its pixel_mask; set its header_detail to all"
        except ProtocolError as error:
            yield f"{error}; the files have an empty pixel_mask"
    shapes = {channel.name: channel.shape for channel in channels}
    for field_name in ("pixel_mask", "flatfield"):
        items = start.fields.get(field_name)
        for name in items if isinstance(items, dict) else ():
            if name not in shapes:
                yield f"{field_name} has the entry {name!r:.100}, which is no channel's; {_ONLY_IN_ATTACHMENT}"
    flatfields = start.fields.get("flatfield")
    for name, shape in shapes.items():
        try:
            if flatfields and (not isinstance(flatfields, dict) or name in flatfields):
                start.load_array("flatfield", name, shape)
        except ProtocolError as error:
            yield f"{error}; {_ONLY_IN_ATTACHMENT}"
    try:
        start.load_lookup_table()
    except ProtocolError as error:
        yield f"{error}; {_ONLY_IN_ATTACHMENT}"
