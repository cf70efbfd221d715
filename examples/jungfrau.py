"""Converts raw JUNGFRAU images to photons, with pedestals from a dark run and the detector's gain maps.

Store dark runs (`processor=None`) that together cover the three gain stages, and compute the pedestals:

    python examples/jungfrau.py dark-G0 dark-G1 dark-G2 pedestals.npy

Give later runs the attachments pedestals.npy and gains.npy (ADU per keV), and the metadata `photon_energy_kev`, which a
detector can set in its `user_data`. gains.npy has the planes G0, G1 and G2, and optionally HG0, or HG0, HG1 and HG2.
The metadata `is_high_gain` selects those further planes. Then, from the root of the repository:

    examples/dials/worker.sh --transform examples.jungfrau:convert_to_photons
"""

import functools
import io
import itertools
import sys

import numpy as np

import wedgeline

__version__ = "3"  # Part of the fingerprint: change it when the results change.

ADC_BIT_COUNT = 14
GAIN_CODES = (0b00, 0b01, 0b11)  # The two highest bits of a pixel in each gain stage. 0b10 is invalid.
PADDING_VALUE = 0xFFFF  # The receiver fills the pixels of a lost packet with it.
SATURATED_VALUE = 0xC000  # The last gain stage counts downward, and has reached an ADC value of 0.
# For each plane count of gains.npy, the planes of the three gain stages in high-gain mode.
HIGH_GAIN_PLANES = {4: [3, 1, 2], 6: [3, 4, 5]}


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


def validate_pedestals(pedestals):
    """Refuse pedestals that lack a gain stage. A few defective pixels switch their gain even in the dark."""
    for stage, plane in enumerate(pedestals):
        if (share := np.isfinite(plane).mean()) < 0.5:
            raise ValueError(
                f"only {share:.1%} of the pixels have a pedestal in gain stage G{stage}, so the strongest reflections "
                f"would be masked; add a dark run in G{stage}"
            )


@functools.lru_cache(maxsize=4)
def load_pedestals(content):
    pedestals = np.load(io.BytesIO(content)).astype(np.float32)
    if len(pedestals) != len(GAIN_CODES):
        raise ValueError(f"pedestals.npy has {len(pedestals)} planes, expected {len(GAIN_CODES)}")
    validate_pedestals(pedestals)
    return pedestals


@functools.lru_cache(maxsize=4)
def load_gains(content, is_high_gain):
    gains = np.load(io.BytesIO(content)).astype(np.float32)
    plane_counts = [*HIGH_GAIN_PLANES] if is_high_gain else [len(GAIN_CODES), *HIGH_GAIN_PLANES]
    if len(gains) not in plane_counts:
        raise ValueError(f"gains.npy has {len(gains)} planes, expected one of {plane_counts} with {is_high_gain=}")
    return gains[HIGH_GAIN_PLANES[len(gains)]] if is_high_gain else gains[: len(GAIN_CODES)]


def convert_to_photons(frame, wedge):
    """A pixel that is in no gain stage, or has no pedestal there, becomes NaN, which the worker marks as invalid."""
    user_data = wedge.metadata.get("user_data")
    settings = (user_data if isinstance(user_data, dict) else {}) | dict(wedge.metadata)
    if "photon_energy_kev" not in settings:
        raise ValueError("the run's metadata has no photon_energy_kev, neither as a key nor in its user_data")
    adc_values, is_in_stage = split_pixels(frame.to_array())
    pedestal = np.select(is_in_stage, load_pedestals(wedge.attachments["pedestals.npy"]), np.nan)
    gains = load_gains(wedge.attachments["gains.npy"], bool(settings.get("is_high_gain")))
    return (adc_values - pedestal) / (np.select(is_in_stage, gains, np.nan) * settings["photon_energy_kev"])


def iter_dark_frames(run):
    status = run.get_status()
    if not (status.is_finished and status.saved_frame_count):
        sys.exit(f"run {run.name} is empty or not finished")
    return run.iter_frames(range(status.frame_count))


def save_pedestals(run_names, output_path):
    with wedgeline.connect() as client:
        frame_iterators = [iter_dark_frames(client.get_run(name)) for name in run_names]
        pedestals = compute_pedestals(itertools.chain(*frame_iterators))
    try:
        validate_pedestals(pedestals)
    except ValueError as error:
        sys.exit(str(error))
    np.save(output_path, pedestals)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(f"usage: {sys.argv[0]} DARK_RUN... OUTPUT.npy")
    save_pedestals(sys.argv[1:-1], sys.argv[-1])
