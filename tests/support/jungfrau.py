"""Small calibrations, and the conversion of raw JUNGFRAU values written plainly."""

import cbor2
import numpy as np

from wedgeline import Frame, ImageFormat
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.jungfrau.calibration import Calibration

G1, G2 = 0x4000, 0xC000  # The gain bits of a raw value.
INVALID, SATURATED = -32768, 32767
PEDESTALS = (3000, 14_000, 14_500)
GAINS = (40.0, -1.5, -0.1, 100.0, -3.0, -0.2)  # G0, G1, G2, HG0, HG1 and HG2.
RAW_VALUES = (3400, G1 + 13_700, G2 + 14_400, 3000)
PHOTON_COUNTS = (1, 20, 100, 0)  # Those of `RAW_VALUES` at 10 keV.


def create_planes(values, shape):
    return np.stack([np.full(shape, value, float) for value in values])


def create_uniform_calibration(shape, pixel_mask=None, **fields):
    mask = np.zeros(shape) if pixel_mask is None else pixel_mask
    planes = (create_planes(values, shape) for values in (PEDESTALS, GAINS[:3], (12, 4, 3)))
    return Calibration(*planes, mask, **fields)


def create_raw_image(shape):
    return np.resize(np.array(RAW_VALUES, "u2"), shape)


def encode_raw_start(image_format, **fields):
    """Return the start message of a raw run."""
    return cbor2.dumps(cbor2.loads(image_format.encode_start()) | {"pixel_encoding": "jungfrau_raw"} | fields)


def create_raw_frame(number, image, metadata=None):
    return Frame(number, ImageEncoder(ImageFormat(image.shape, image.dtype)).encode_image(number, image, metadata))


def compute_expected_counts(raw, calibration, photon_energy_kev):
    gain_codes = raw >> 14
    pedestals, gains = (
        np.choose(np.minimum(gain_codes, 2), planes) for planes in (calibration.pedestals, calibration.gains)
    )
    with np.errstate(all="ignore"):
        counts = np.rint(((raw & 0x3FFF) - pedestals) / (gains * np.float32(photon_energy_kev)))
    counts[np.isin(raw, (0x3FFF, G1, G2))] = SATURATED
    is_in_range = (gain_codes > 0) | (np.abs(gains) > 1)
    is_calibrated = is_in_range & (
        np.isfinite(pedestals) & np.isfinite(gains) & (gains != 0) & np.isin(calibration.pixel_mask, (0, 512))
    )
    counts[~is_calibrated | (gain_codes == 2) | (raw == 0xFFFF)] = INVALID
    return counts.clip(INVALID, SATURATED).astype("i2")
