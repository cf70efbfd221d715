"""Converts raw JUNGFRAU images to photons, with pedestals from a dark run and the detector's gain maps.

Store a dark run that has images in each of the three gain stages (`processor=None`), and compute its pedestals:

    python examples/jungfrau.py dark-001 pedestals.npy

Give later runs the metadata `photon_energy_kev`, and the attachments pedestals.npy and gains.npy (ADU per keV). Both
have one image for each gain stage. Then, from the root of the repository:

    examples/dials/worker.sh --transform examples.jungfrau:convert_to_photons
"""

import functools
import io
import sys

import numpy as np

import wedgeline

__version__ = "2"  # Part of the fingerprint: change it when the results change.

ADC_BIT_COUNT = 14
GAIN_CODES = (0b00, 0b01, 0b11)  # The two highest bits of a pixel in each gain stage. 0b10 is invalid.
PADDING_VALUE = 0xFFFF  # The receiver fills the pixels of a lost packet with it.
SATURATED_VALUE = 0xC000  # The last gain stage counts downward, and has reached an ADC value of 0.


def split_pixels(image):
    """Return the ADC values, and for each gain stage whether a pixel is in it. An invalid pixel is in none."""
    gain_codes = image >> ADC_BIT_COUNT
    is_measured = (image != PADDING_VALUE) & (image != SATURATED_VALUE)
    return image & (2**ADC_BIT_COUNT - 1), np.stack([is_measured & (gain_codes == code) for code in GAIN_CODES])


def compute_pedestals(frames):
    """Return the mean ADC value of each pixel in each gain stage, or NaN if it was never in that stage."""
    sums = counts = 0.0
    for frame in frames:
        adc_values, is_in_stage = split_pixels(frame.to_array())
        sums += adc_values * is_in_stage
        counts += is_in_stage
    return (sums / np.where(counts > 0, counts, np.nan)).astype(np.float32)


@functools.lru_cache(maxsize=4)
def load_array(content):
    return np.load(io.BytesIO(content)).astype(np.float32)


def convert_to_photons(frame, wedge):
    """A pixel that is in no gain stage, or has no pedestal there, becomes NaN, which the worker marks as invalid."""
    adc_values, is_in_stage = split_pixels(frame.to_array())
    pedestal, gain = (
        np.select(is_in_stage, load_array(wedge.attachments[name]), np.nan) for name in ("pedestals.npy", "gains.npy")
    )
    return (adc_values - pedestal) / (gain * wedge.metadata["photon_energy_kev"])


def save_pedestals(run_name, output_path):
    with wedgeline.connect() as client:
        run = client.get_run(run_name)
        if not (frame_count := run.get_status().frame_count):
            sys.exit(f"run {run_name} is empty or not finished")
        np.save(output_path, compute_pedestals(run.iter_frames(range(frame_count))))


if __name__ == "__main__":
    save_pedestals(*sys.argv[1:])
