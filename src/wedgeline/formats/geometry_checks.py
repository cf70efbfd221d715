"""Finds a geometry that is well-formed but wrong: a value in other units, or a detector axis that no file describes.

With such a geometry a program finds no crystal, and reports no error. So a value that no experiment has is *fatal*: it
is refused in a correction, and where a program would use it. An unusual value only causes a warning.
"""

import math
import warnings
from collections.abc import Iterator
from typing import NamedTuple

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.stream_v2 import StartMessage

# These axes of `goniometer` move the detector. Its other axes rotate the sample.
DETECTOR_AXIS_NAMES = ("two_theta", "2theta")
MAX_TRANSLATION_ERROR = 1e-3  # Meters.


class Problem(NamedTuple):
    description: str
    is_fatal: bool


class _Quantity(NamedTuple):
    unit: str
    usual_range: tuple[float, float]
    possible_range: tuple[float, float]


_QUANTITIES = {
    "wavelength": _Quantity("angstroms", (0.2, 7), (1e-3, 1e3)),
    "distance": _Quantity("meters", (0.01, 5), (1e-3, 40)),
    "pixel_size": _Quantity("meters", (5e-6, 1e-3), (1e-7, 4e-3)),
    "sensor_thickness": _Quantity("meters", (1e-5, 3e-3), (0, math.inf)),  # CrystFEL does not use it.
    "the largest module corner": _Quantity("meters", (0, 1), (0, 10)),
}


def list_geometry_problems(start: StartMessage) -> list[Problem]:
    return list(dict.fromkeys([*_check_units(start), *_check_axes(start)]))


def validate_geometry(start: StartMessage, remedy: str = "", is_strict: bool = True) -> None:
    """Raise `InvalidRequestError` for the fatal problems if `is_strict`. Otherwise, warn of each problem."""
    problems = list_geometry_problems(start)
    if descriptions := [problem.description for problem in problems if is_strict and problem.is_fatal]:
        raise InvalidRequestError("; ".join(descriptions) + remedy)
    for problem in problems:
        warnings.warn(problem.description, stacklevel=2)


def _check_units(start: StartMessage) -> Iterator[Problem]:
    for name, value in (
        ("wavelength", start.incident_wavelength),
        ("distance", start.distance),
        ("pixel_size", start.pixel_size_x),
        ("pixel_size", start.pixel_size_y),
        ("sensor_thickness", start.sensor_thickness),
        ("the largest module corner", max((math.hypot(*module.corner) for module in start.modules), default=None)),
    ):
        unit, (lowest, highest), (lowest_possible, highest_possible) = _QUANTITIES[name]
        if value is not None and not lowest <= value <= highest:
            description = f"{name} is {value:g} {unit}, expected {lowest:g} to {highest:g}: check its units"
            yield Problem(description, not lowest_possible <= value <= highest_possible)
    beam_center = start.beam_center_x, start.beam_center_y
    if all(value is not None and 0 < value < 0.5 for value in beam_center):
        yield Problem(f"beam_center is {beam_center} pixels, which is inside the first pixel: check its units", False)


def _check_axes(start: StartMessage) -> Iterator[Problem]:
    if start.modules:  # They state each position and orientation in full.
        return
    for name in DETECTOR_AXIS_NAMES:
        if (axis := start.goniometer.get(name)) and (axis.start or axis.increment):
            description = (
                f"the detector axis {name} starts at {axis.start or 0:g} degrees and moves by {axis.increment or 0:g}, "
                "but its direction is unknown, so the files describe a detector that is normal to the beam"
            )
            yield Problem(description, True)
    # DECTRIS detectors repeat the beam center in x and y of the translation.
    for name, offset, center, pixel_size in zip(
        "xy",
        start.detector_translation or (),
        (start.beam_center_x, start.beam_center_y),
        (start.pixel_size_x, start.pixel_size_y),
        strict=False,
    ):
        if offset and center and pixel_size and abs(abs(offset) - abs(center) * pixel_size) > MAX_TRANSLATION_ERROR:
            description = (
                f"detector_translation has {name} = {offset:g} meters, which is ignored: "
                f"the position comes from beam_center_{name}, which is {center * pixel_size:g} meters"
            )
            yield Problem(description, False)
