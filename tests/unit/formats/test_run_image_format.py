"""The `ImageFormat` that the messages of a detector describe."""

import pytest

from tests.support.gateway import create_series
from wedgeline.formats.run_image_format import find_image_format
from wedgeline.formats.stream_v2 import START_ATTACHMENT

SERIES = create_series(1)


def find_format(frame=None, **overrides):
    return find_image_format({START_ATTACHMENT: SERIES.encode_start(**overrides)}, lambda: frame)


@pytest.mark.parametrize(
    "overrides",
    [
        {"incident_wavelength": None},
        {"beam_center_x": None},
        {"pixel_size_y": 1e-4},
        {"goniometer": {"two_theta": {"start": 20.0}}},
    ],
)
def test_geometry_that_cannot_be_expressed_is_none(overrides):
    assert find_format().geometry.wavelength == 1
    image_format = find_format(**overrides)
    assert (image_format.shape, image_format.geometry) == (SERIES.shape, None)


def test_missing_dtype_comes_from_an_image_but_not_from_an_opaque_frame():
    assert find_format(SERIES.encode_image(0), image_dtype=None).dtype == "uint16"
    assert find_format(b"opaque", image_dtype=None) is None
