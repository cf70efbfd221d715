import io

import numpy as np
import pytest
from matplotlib.image import imread

from wedgeline import Geometry, ImageFormat, Module
from wedgeline.dashboard.thumbnail import create_thumbnail, reduce_image
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.synthetic.diffraction import DiffractionModel


def count_white_pixels(image, start):
    return (imread(io.BytesIO(create_thumbnail(image, start).png))[..., 0] == 1).sum()


@pytest.mark.parametrize("is_raw", [False, True])
def test_spots_are_white_and_a_blank_with_hot_pixels_is_not(is_raw):
    model = DiffractionModel((1200, 1200))
    images = [blank := model.compute_blank(0), model.add_crystal(blank, 0)]
    if is_raw:
        images = [model.convert_to_adc(image, 0) for image in images]
    start = parse_start(model.image_format.encode_start())
    blank_count, hit_count = (count_white_pixels(image, start) for image in images)
    assert blank_count == 0 and 100 < hit_count < 2000


def test_modules_are_assembled_by_their_geometry():
    modules = [Module((0, 0, 0)), Module((-6, -2, 0), fast_axis=(0, 1, 0), slow_axis=(1, 0, 0))]
    geometry = Geometry(wavelength=1, distance=1, pixel_size=1, sensor_thickness=1, modules=modules)
    start = parse_start(ImageFormat((2, 2, 2), "int16", geometry=geometry).encode_start())
    image, gap = np.arange(8, dtype="int16").reshape(2, 2, 2), [-np.inf] * 2
    assert reduce_image(image, start).tolist() == [[0, 1, *gap, 7, 5], [2, 3, *gap, 6, 4]]
    assert reduce_image(image, None).tolist() == image.reshape(4, 2).tolist()


@pytest.mark.parametrize("shape", [(1, 1), (1, 5000), (3, 7, 900)])
@pytest.mark.parametrize("value", [np.uint8(0), np.uint16(65535), np.float32("nan"), np.float64(1e300), np.int64(-5)])
def test_constant_image_has_no_white_pixel(shape, value):
    assert count_white_pixels(np.full(shape, value), None) == 0
