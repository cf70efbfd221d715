"""Geometry in other units, detector axes that no file describes, and the correction of a start message."""

import cbor2
import pytest

from wedgeline import Geometry, ImageFormat, InvalidRequestError, Module
from wedgeline.formats.geometry_checks import list_geometry_problems
from wedgeline.formats.geometry_correction import adjust_geometry, replace_geometry
from wedgeline.formats.nxmx import Channel
from wedgeline.formats.nxmx_warnings import list_warnings
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SHAPE = (16, 24)
SERIES = SyntheticSeries(1, SHAPE)
VALUES = {"wavelength": 1.3, "distance": 0.12, "pixel_size": 75e-6, "sensor_thickness": 320e-6, "beam_center": (4, 4)}


def create_format(**values):
    return ImageFormat(SHAPE, "uint16", geometry=Geometry(**VALUES | values))


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"distance": 120}, "distance is 120 meters"),
        ({"pixel_size": 0.075}, "pixel_size is 0.075 meters"),
        ({"wavelength": 1.3e-10}, "wavelength is 1.3e-10 angstroms"),
        ({"wavelength": 12400}, "wavelength is 12400 angstroms"),
        ({"beam_center": None, "modules": [Module((30, 40, 0))]}, "module corner is 50 meters"),
    ],
)
def test_impossible_value_is_a_warning_for_a_new_run_and_is_refused_in_a_correction(values, message):
    with pytest.warns(UserWarning, match=message):
        create_format(**values)
    with pytest.raises(InvalidRequestError, match=message):
        replace_geometry(SERIES.encode_start(), Geometry(**VALUES | values))


@pytest.mark.parametrize(
    "values",
    [
        {"distance": 12},
        {"wavelength": 0.13},
        {"wavelength": 12.4},
        {"sensor_thickness": 0.32},
        {"beam_center": (0.078, 0.081)},
    ],
)
def test_unusual_value_is_a_warning(values):
    with pytest.warns(UserWarning, match=f"{next(iter(values))} is .* check its units"):
        replace_geometry(SERIES.encode_start(), Geometry(**VALUES | values))


@pytest.mark.parametrize(
    ("fields", "message", "is_fatal"),
    [
        ({"detector_translation": [0, 0, -120]}, "distance is 120 meters", True),
        ({"goniometer": {"two_theta": {"start": 20.0, "increment": 0.0}}}, "two_theta starts at 20 degrees", True),
        ({"detector_translation": [0.05, 0, -0.12]}, "x = 0.05 meters, which is ignored", False),
    ],
)
def test_problem_of_a_detector_is_an_export_warning_until_the_geometry_is_replaced(fields, message, is_fatal):
    payload = SERIES.encode_start(**fields)
    (warning,) = list_warnings([Channel("threshold_1", SHAPE, "<u2", None)], parse_start(payload))
    assert message in warning and list_geometry_problems(parse_start(payload)) == [(warning, is_fatal)]
    assert list_geometry_problems(parse_start(replace_geometry(payload, Geometry(**VALUES)))) == []


def test_stored_format_with_wrong_units_can_be_read_and_corrected():
    fields = cbor2.loads(create_format().encode_start())
    fields["detector_translation"][2] = fields["image_format"]["geometry"]["distance"] = 120.0
    assert ImageFormat.from_start(parse_start(cbor2.dumps(fields))).geometry.distance == 120
    corrected = adjust_geometry(cbor2.dumps(fields), 0.12, None, None)
    assert ImageFormat.from_start(parse_start(corrected)) == create_format()


@pytest.mark.parametrize("is_indefinite", [False, True])
def test_correction_keeps_the_bytes_of_other_fields(is_indefinite):
    fields = {"type": "start", 7: "x", "arm_date": cbor2.CBORTag(0, "not a date"), "incident_wavelength": 0}
    payload = cbor2.dumps(cbor2.CBORTag(55799, fields), indefinite_containers=is_indefinite)
    corrected = adjust_geometry(payload, None, None, 1.0)
    assert parse_start(corrected).fields == parse_start(payload).fields | {"incident_wavelength": 1.0}
    assert corrected.startswith(payload[:3]) and b"\x07\x61x" in corrected


def test_correction_that_does_not_fit_the_run_is_refused():
    with pytest.raises(InvalidRequestError, match="no valid attachment"):
        adjust_geometry(None, 0.1, None, None)
    with pytest.raises(InvalidRequestError, match="no geometry to adjust"):
        adjust_geometry(ImageFormat(SHAPE, "uint16").encode_start(), 0.1, None, None)
    modules = {"beam_center": None, "modules": [Module((0, 0, 0))]}
    with pytest.raises(InvalidRequestError, match="has modules instead"):
        adjust_geometry(create_format(**modules).encode_start(), None, (1, 2), None)
    with pytest.raises(InvalidRequestError, match="modules has 2 entries"):
        replace_geometry(SERIES.encode_start(), Geometry(**VALUES | modules | {"modules": modules["modules"] * 2}))
