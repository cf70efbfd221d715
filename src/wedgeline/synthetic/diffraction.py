"""Modelled still images: Poisson photon counts around a water ring, and the Bragg spots of one crystal.

The crystals are those of `crystals`, so the stills can be indexed and merged.
The pixel mask marks hot pixels, which the images still contain.

The background is calibrated so that `bslz4` compresses the images as it does real JUNGFRAU ones: photon counts 5.8
times, and raw values 1.3 times. See journal/measurements/image-calibration.md.
"""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.geometry import Geometry
from wedgeline.formats.image_format import ImageFormat
from wedgeline.synthetic.crystals import EDGE_RESOLUTION, WAVELENGTH, compute_still

PIXEL_SIZE = 75e-6
WATER_RING_COUNT = 6.0  # Photons in a pixel. It sets the compression ratio of photon counts.
SPOT_RADIUS = 3  # Pixels. A spot is a Gaussian with a standard deviation of one pixel.
HOT_PIXEL_FRACTION = 1e-4
HOT_PIXEL_COUNT = 100  # Photons.
MAX_COUNT = 60_000
ADU_PER_PHOTON = 492.0
MEAN_PEDESTAL = 1500.0  # ADU, as is the next. They set the compression ratio of raw values.
PEDESTAL_SPREAD = 250.0
READ_NOISE = 12.0  # ADU.

_SPOT_STEPS = np.array(list(itertools.product(range(-SPOT_RADIUS, SPOT_RADIUS + 1), repeat=2)))


class DiffractionModel:
    """Each method is a pure function of `shape`, `seed` and its arguments."""

    def __init__(self, shape: tuple[int, int], seed: int = 0) -> None:
        self.shape = shape
        self._seed = seed
        edge_angle = 2 * math.asin(WAVELENGTH / (2 * EDGE_RESOLUTION))
        self.distance = min(shape) / 2 / math.tan(edge_angle)  # Pixels.
        generator = np.random.default_rng(seed)
        self._is_hot = generator.random(shape, np.float32) < HOT_PIXEL_FRACTION
        self.pedestal = MEAN_PEDESTAL + PEDESTAL_SPREAD * generator.standard_normal(shape, np.float32)
        rows, columns = np.indices(shape, np.float32, sparse=True)
        radius = np.hypot(rows - shape[0] / 2, columns - shape[1] / 2) / min(shape)
        profile = 0.05 + 0.6 * np.exp(-radius / 0.193) + np.exp(-(((radius - 0.29) / 0.0435) ** 2))
        self.background = WATER_RING_COUNT * profile
        geometry = Geometry(
            wavelength=WAVELENGTH,
            distance=self.distance * PIXEL_SIZE,
            pixel_size=PIXEL_SIZE,
            sensor_thickness=10e-6,  # The model has no parallax.
            beam_center=(shape[1] / 2, shape[0] / 2),
        )
        self.image_format = ImageFormat(
            shape, "uint16", pixel_mask=self._is_hot * np.uint8(8), geometry=geometry, saturation_value=MAX_COUNT - 1
        )

    def compute_blank(self, index: int) -> NDArray[np.uint16]:
        image = np.asarray(np.random.default_rng([self._seed, 1, index]).poisson(self.background), np.uint16)
        image[self._is_hot] = HOT_PIXEL_COUNT
        return image

    def add_crystal(
        self, image: NDArray[np.uint16], index: int, laser_on: bool = False, gain: float = 1
    ) -> NDArray[np.uint16]:
        """Return a copy of `image` plus `gain` for each photon of a crystal, whose orientation depends on `index`."""
        offsets, counts = self.compute_spots(index, laser_on)
        image = image.copy()
        image.put(offsets, np.minimum(image.take(offsets) + gain * counts, MAX_COUNT).astype(np.uint16))
        return image

    def compute_spots(self, index: int, laser_on: bool) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the distinct flat offsets of the pixels in the spots of crystal `index`, and their photon counts."""
        generator = np.random.default_rng([self._seed, 2, index])
        still = compute_still(generator, laser_on)
        centers = (np.array(self.shape) / 2 - self.distance * still.rays[:, 1::-1] / still.rays[:, 2:])[:, None]
        # The array is indexed by reflection, by pixel of its spot, and by axis.
        pixels = np.floor(centers).astype(int) + _SPOT_STEPS
        rows, columns = np.moveaxis(pixels, 2, 0)
        squared_distances = (rows + 0.5 - centers[..., 0]) ** 2 + (columns + 0.5 - centers[..., 1]) ** 2
        expected_counts = still.intensities[:, None] * np.exp(-squared_distances / 2) / (2 * math.pi)
        is_inside = (rows >= 0) & (rows < self.shape[0]) & (columns >= 0) & (columns < self.shape[1])
        offsets, offset_indexes = np.unique((rows * self.shape[1] + columns)[is_inside], return_inverse=True)
        counts = generator.poisson(np.bincount(offset_indexes, expected_counts[is_inside]))  # Spots can overlap.
        return offsets, counts

    def convert_to_adc(self, photons: NDArray[np.uint16], index: int) -> NDArray[np.uint16]:
        """Return what an integrating detector reads: `pedestal`, plus `ADU_PER_PHOTON` for each photon, plus noise."""
        noise = np.random.default_rng([self._seed, 3, index]).standard_normal(self.shape, np.float32)
        values = self.pedestal + np.float32(ADU_PER_PHOTON) * photons + READ_NOISE * noise
        return np.asarray(np.clip(values, 0, MAX_COUNT), np.uint16)
