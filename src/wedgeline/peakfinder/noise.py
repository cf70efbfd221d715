"""The noise of an image at any level of its background.

Its variance is that of photon counts, plus the median of what the tiles have beyond that. The second term covers an
offset and read noise.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.peakfinder_parameters import PeakfinderParameters


class NoiseModel(NamedTuple):
    min_snr: float
    gain: float
    extra_variance: np.float32  # It is NaN if no tile has a valid pair of pixels.
    min_photon_count: float = 0.05  # A darker background has the variance of one with this many photons in a pixel.

    def compute_variance(self, levels: Any) -> Any:
        return np.maximum(self.gain * levels + self.extra_variance, self.gain * self.gain * self.min_photon_count)

    def compute_margin(self, levels: Any, snr: float, pixel_count: int = 1) -> Any:
        """Return the excess above which a sum of `pixel_count` pixels is significant, as in search_kernel.py."""
        return snr * np.sqrt(pixel_count * self.compute_variance(levels)) + self.gain * snr * snr / 6


@np.errstate(all="ignore")
def estimate_noise(tiles: NDArray[np.float32], parameters: PeakfinderParameters) -> NoiseModel:
    """`tiles` is that field of `SearchResult`."""
    means, variances, _ = np.moveaxis(tiles, -1, 0)
    residuals = (variances - parameters.gain * means)[variances >= 0]  # A tile without a valid pair has NaN.
    middle = len(residuals) // 2
    extra_variance = np.partition(residuals, middle)[middle] if len(residuals) else np.float32("nan")
    return NoiseModel(parameters.min_snr, parameters.gain, extra_variance)
