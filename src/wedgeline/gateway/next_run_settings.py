"""Validates the settings of the next run before its series, so that no frame can depend on them, and applies them."""

import dataclasses
import functools

import msgspec

from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.geometry import Geometry
from wedgeline.formats.geometry_checks import list_geometry_problems
from wedgeline.formats.geometry_correction import adjust_geometry
from wedgeline.formats.image_format import ImageFormat
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_start
from wedgeline.gateway.hand_over import HandOver, StatusRecord
from wedgeline.gateway.series import SeriesStart
from wedgeline.gateway.settings import MAX_BASE_NAME_LENGTH, GatewaySettings
from wedgeline.jungfrau.conversion import PHOTON_ENERGY_KEY
from wedgeline.protocol import limits
from wedgeline.protocol.limits import validate_name, validate_range
from wedgeline.protocol.next_run import GeometryChange, NextRun, NextRunStatus
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT

MAX_ATTACHMENT_COUNT = limits.MAX_ATTACHMENT_COUNT // 2  # The rest is for the start message and a calibration.
DETECTOR_GEOMETRY_KEY = "detector_geometry"  # This metadata has the values that the settings have replaced.


def create_hand_over(next_run: NextRun, defaults: GatewaySettings, has_geometry_file: bool) -> HandOver:
    """Raise `InvalidRequestError` unless a gateway with the options `defaults` can create the run of `next_run`."""
    stages = defaults.stages if next_run.stages is None else [Stage(*entry) for entry in next_run.stages.items()]
    settings = dataclasses.replace(  # This validates the result.
        defaults,
        processor=defaults.processor if next_run.processor is None else next_run.processor,
        stages=stages,
        group_by=defaults.group_by if next_run.group_by is None else next_run.group_by,
        labels={**defaults.labels, **next_run.labels},
        metadata={**defaults.metadata, **next_run.metadata},
    )
    validate_name("run name", next_run.name)
    max_length = len(settings.truncate_run_name("x" * MAX_BASE_NAME_LENGTH, MAX_BASE_NAME_LENGTH))
    validate_range("the length of name", len(next_run.name.encode()), 1, max_length)
    for name in next_run.attachments:
        validate_name("attachment name", name)
        if name == START_ATTACHMENT or name.startswith(CALIBRATION_ATTACHMENT):
            raise InvalidRequestError(f"the attachment name {name} is reserved; choose another")
    if next_run.attachments:
        attachment_count = len({*next_run.attachments, *defaults.attachment_paths})
        validate_range("the number of attachments", attachment_count, 0, MAX_ATTACHMENT_COUNT)
    change = next_run.geometry or GeometryChange()
    if defaults.protocol == "sls":
        _validate_jungfrau_settings(next_run, change, has_geometry_file)
    example = adjust_geometry(_encode_example_start(), change.distance, change.beam_center, change.wavelength)
    warnings = [problem.description for problem in list_geometry_problems(parse_start(example))]
    return HandOver(next_run, settings, StatusRecord(NextRunStatus(next_run.name, warnings=warnings)))


def _validate_jungfrau_settings(next_run: NextRun, change: GeometryChange, has_geometry_file: bool) -> None:
    if change.wavelength is not None or PHOTON_ENERGY_KEY in next_run.metadata:
        raise InvalidRequestError(
            f"with --protocol sls, set neither geometry.wavelength nor metadata.{PHOTON_ENERGY_KEY}; "
            f"use `rx_jsonpara {PHOTON_ENERGY_KEY}`, which also applies to the conversion of the pixels"
        )
    if change.beam_center is not None:
        raise InvalidRequestError(
            "a JUNGFRAU has modules in place of geometry.beam_center; move them in the gateway's --geometry file"
        )
    if change.distance is not None and not has_geometry_file:
        raise InvalidRequestError("geometry.distance needs the positions of the modules; give the gateway --geometry")


@functools.cache
def _encode_example_start() -> bytes:
    geometry = Geometry(wavelength=1.0, distance=0.1, pixel_size=75e-6, sensor_thickness=450e-6, beam_center=(1.0, 1.0))
    return ImageFormat((2, 2), "uint16", geometry=geometry).encode_start()


def apply_geometry(start: SeriesStart, change: GeometryChange | None) -> SeriesStart:
    """Return `start` with the values of `change`. Raise `InvalidRequestError` if its own geometry excludes them."""
    if change is None or not (values := msgspec.to_builtins(change)):
        return start
    try:
        payload = adjust_geometry(start.payload, change.distance, change.beam_center, change.wavelength)
    except Exception as error:  # Whatever the detector has put into its start message, its images must be saved.
        problem = (
            f"the requested {' and '.join(values)} could not be applied, so the run has no processor: {error!s:.1000}"
        )
        raise InvalidRequestError(problem) from None
    message = start.message
    detector_values = {
        "distance": message.distance,
        "beam_center": [message.beam_center_x, message.beam_center_y],
        "wavelength": message.incident_wavelength,
    }
    metadata = {**start.metadata, DETECTOR_GEOMETRY_KEY: {key: detector_values[key] for key in values}}
    return start._replace(message=parse_start(payload), payload=payload, metadata=metadata)
