"""The JUNGFRAU example converts with the vendor's gain maps, and refuses a calibration that would mask reflections."""

import io
from types import SimpleNamespace

import numpy as np
import pytest

from examples import jungfrau

SHAPE = (4, 8)
PEDESTALS = (3000, 14000, 14500)
GAINS = (40.0, -1.5, -0.1, 100.0, -3.0, -0.2)
ENERGY = {"photon_energy_kev": 10}
IMAGE = np.resize(np.array([3400, 0x4000 + 13_700, 0xC000 + 14_400, 3000], "uint16"), SHAPE)


def encode_planes(values):
    np.save(buffer := io.BytesIO(), np.stack([np.broadcast_to(value, SHAPE) for value in values]))
    return buffer.getvalue()


def convert_image(metadata, plane_count=3, pedestals=PEDESTALS):
    attachments = {"pedestals.npy": encode_planes(pedestals), "gains.npy": encode_planes(GAINS[:plane_count])}
    wedge = SimpleNamespace(attachments=attachments, metadata=metadata)
    return jungfrau.convert_to_photons(SimpleNamespace(to_array=lambda: IMAGE), wedge)[0, :3]


@pytest.mark.parametrize(
    ("plane_count", "metadata", "expected_photons"),
    [
        (4, ENERGY, [1, 20, 100]),
        (6, ENERGY, [1, 20, 100]),
        (3, {"user_data": ENERGY}, [1, 20, 100]),
        (4, ENERGY | {"is_high_gain": True}, [0.4, 20, 100]),
        (6, ENERGY | {"user_data": {"is_high_gain": True}}, [0.4, 10, 50]),
    ],
)
def test_gain_planes_follow_the_mode(plane_count, metadata, expected_photons):
    assert convert_image(metadata, plane_count) == pytest.approx(expected_photons)


@pytest.mark.parametrize(
    ("plane_count", "metadata", "message"),
    [
        (5, ENERGY, "gains.npy has 5 planes"),
        (3, ENERGY | {"is_high_gain": True}, "gains.npy has 3 planes"),
        (3, {"user_data": "text"}, "no photon_energy_kev"),
    ],
)
def test_unusable_calibration_names_its_cause(plane_count, metadata, message):
    with pytest.raises(ValueError, match=message):
        convert_image(metadata, plane_count)


def test_gain_stage_that_only_a_defective_pixel_reached_is_refused():
    plane = np.full(SHAPE, np.nan)
    plane[0, 0] = 14000
    with pytest.raises(ValueError, match="pedestal in gain stage G1"):
        convert_image(ENERGY, pedestals=(3000, plane, 14500))
