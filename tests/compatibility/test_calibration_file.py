"""Every version of the JUNGFRAU calibration file opens, and damage to it is found. Never regenerate a fixture."""

from pathlib import Path

import numpy as np
import pytest

from tests.support.jungfrau import GAINS, PEDESTALS
from wedgeline import InvalidRequestError
from wedgeline.jungfrau.calibration import FILE_VERSION, Calibration, decode_calibration, encode_calibration
from wedgeline.jungfrau.detector import ReadoutMode

FIXTURE_DIRECTORY = Path(__file__).parent / "calibrations"


def create_expected_calibration():
    offsets = np.arange(128).reshape(2, 2, 32) / 128
    pedestals = np.stack([value + offsets for value in PEDESTALS])
    pedestals[2, 1, 1, 5] = np.nan
    gains, noise = (np.stack([value * (1 + offsets) for value in values]) for values in (GAINS[:3], (12, 4, 3)))
    mask = np.isnan(pedestals[2]) * 2
    return Calibration(pedestals, gains, noise, mask, ReadoutMode(True, 0, 15), (1234, None), {"dark_runs": ["dark"]})


def assert_expected_content(calibration):
    np.testing.assert_equal(vars(calibration), vars(create_expected_calibration()))


@pytest.mark.parametrize("version", range(1, FILE_VERSION + 1))
def test_fixture_opens(version):
    assert_expected_content(decode_calibration((FIXTURE_DIRECTORY / f"{version}.calibration").read_bytes()))


def test_every_damaged_byte_and_every_truncation_is_found():
    content = encode_calibration(create_expected_calibration())
    assert_expected_content(decode_calibration(content))
    for offset in range(len(content)):
        for damaged in (content[:offset], content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]):
            with pytest.raises(InvalidRequestError, match=r"^FILE (is not a file|has the format version|is truncated)"):
                decode_calibration(damaged, "FILE")
