"""Each way of marking a pixel invalid reaches processors, external programs and the generated CrystFEL geometry."""

import json

import h5py
import numpy as np
import pytest

from examples import hit_finder
from wedgeline import Frame
from wedgeline.errors import ProtocolError
from wedgeline.formats.crystfel_geometry import format_geometry
from wedgeline.formats.pixel_validity import find_valid_pixels
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.peakfinder.processor import find_hits
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array
from wedgeline.worker.wedge import Wedge

SHAPE = (32, 48)
SERIES = SyntheticSeries(1, SHAPE)
IS_MARKED = np.zeros(SHAPE, bool)
IS_MARKED[3::8, 3::8] = True  # 24 isolated pixels, which are a hit if they count as peaks.


def encode_mask(value, dtype="uint32"):
    return encode_array(IS_MARKED * np.array(value, dtype), "bslz4")


@pytest.mark.parametrize(
    ("dtype", "value", "start_fields", "is_invalid"),
    [
        ("uint16", 900, {}, False),
        ("uint16", 900, {"saturation_value": 900}, False),
        ("uint16", 900, {"pixel_mask": {"threshold_1": encode_mask(0), "threshold_2": encode_mask(1)}}, False),
        ("uint16", 900, {"pixel_mask": {"threshold_1": encode_mask(8)}}, True),
        ("uint16", 900, {"pixel_mask": {"threshold_1": encode_mask(1 << 8)}}, True),
        ("uint16", 900, {"pixel_mask": {"threshold_1": encode_mask(-(2**31), "int32")}}, True),
        ("uint16", 900, {"pixel_mask": {"low": encode_mask(0), "high": encode_mask(2)}}, True),
        ("uint16", 900, {"saturation_value": 899}, True),
        ("uint16", 900, {"error_value": 900}, True),
        ("uint8", 255, {}, True),
        ("uint16", 65534, {}, True),
        ("uint32", 2**32 - 1, {"saturation_value": None}, True),
        ("int16", 32767, {}, True),
        ("int16", -32768, {}, True),
        ("int32", -1, {"error_value": -1}, True),
        ("int32", -2, {"underload_value": 0}, True),
        ("float32", np.nan, {}, True),
        ("float32", np.inf, {"saturation_value": None}, True),
    ],
)
def test_marked_pixels_reach_every_reader(tmp_path, dtype, value, start_fields, is_invalid):
    image = np.ones(SHAPE, dtype)
    image[IS_MARKED] = value
    payload = SERIES.encode_image(0, data={"threshold_1": encode_array(image, "bslz4")})
    start = SERIES.encode_start(**{"pixel_mask": None, "pixel_mask_enabled": False} | start_fields)
    wedge = Wedge(
        run_name="run",
        wedge_index=0,
        frame_numbers=range(1),
        iter_frames=lambda: iter([Frame(0, payload)]),
        attachments={"start.cbor": start},
        metadata={"peakfinder": {"min_pixel_count": 1}},
    )
    expected = ~(IS_MARKED & is_invalid)
    np.testing.assert_array_equal(wedge.find_valid_pixels(image), expected)
    write_wedge_file(tmp_path / "wedge.h5", "run", range(1), [(0, payload)], parse_start(start))
    with h5py.File(tmp_path / "wedge.h5") as file:
        np.testing.assert_array_equal(hit_finder.find_valid_pixels(image, file["/entry/instrument/detector"]), expected)
    assert json.loads(find_hits(wedge))["peak_count"] == (0 if is_invalid else 24)


@pytest.mark.parametrize("item", [b"\0", encode_array(np.zeros((48, 32), "uint32"), None)])
def test_unusable_mask_is_an_error_unless_the_detector_applied_it(item):
    image, fields = np.ones(SHAPE, "uint16"), {"pixel_mask": {"threshold_1": item}}
    assert find_valid_pixels(image, parse_start(SERIES.encode_start(**fields))).all()
    with pytest.raises(ProtocolError, match=r"pixel_mask of the start message is unusable.*has not applied it"):
        find_valid_pixels(image, parse_start(SERIES.encode_start(**fields, pixel_mask_enabled=False)))


@pytest.mark.parametrize(("dtype", "limits"), [("uint8", (0, 253)), ("uint32", (0, 9000)), ("int16", (-32767, 9000))])
def test_generated_geometry_names_the_mask_and_the_valid_range(tmp_path, dtype, limits):
    series = SyntheticSeries(1, SHAPE, dtype=dtype)
    start = parse_start(series.encode_start(saturation_value=9000))
    (channel,) = write_wedge_file(tmp_path / "wedge.h5", "run", range(1), [(0, series.encode_image(0))], start).channels
    values = dict(line.split(" = ") for line in format_geometry(channel, start).splitlines() if line)
    assert (int(values["flag_lessthan"]), int(values["flag_morethan"])) == limits
    assert (float(values["panel0/corner_x"]), float(values["panel0/corner_y"])) == pytest.approx((24, 16))
    with h5py.File(tmp_path / "wedge.h5") as file:
        np.testing.assert_array_equal(file[values["mask0_data"]], series.pixel_mask)
