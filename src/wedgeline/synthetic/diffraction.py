"""Modelled still images: Poisson photon counts around a water ring, and the Bragg spots of one crystal.

Every crystal has the cell `UNIT_CELL` in the space group P422 and the same structure factors, so the stills can be
indexed and merged. The pixel mask marks hot pixels, which the images still contain.
"""

import itertools
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.geometry import Geometry
from wedgeline.formats.image_format import ImageFormat

UNIT_CELL = (79.1, 79.1, 38.0)  # Angstroms. Every angle is 90 degrees.
WAVELENGTH = 1.3
EDGE_RESOLUTION = 2.5  # Angstroms, at the middle of the nearest edge. It determines the distance.
PIXEL_SIZE = 75e-6
MEAN_SPOT_INTENSITY = 1500.0  # Photons in a fully recorded reflection at low resolution.
B_FACTOR = 15.0
PROFILE_RADIUS = 2.5e-4  # The standard deviation of a reciprocal lattice point, in inverse angstroms.
SPOT_RADIUS = 3  # Pixels. A spot is a Gaussian with a standard deviation of one pixel.
HOT_PIXEL_FRACTION = 1e-4
HOT_PIXEL_COUNT = 100  # Photons.
MAX_COUNT = 60_000
ADU_PER_PHOTON = 492.0
READ_NOISE = 12.0  # ADU.


class DiffractionModel:
    """Each method is a pure function of `shape`, `seed` and its arguments."""

    def __init__(self, shape: tuple[int, int], seed: int = 0) -> None:
        self.shape = shape
        self._seed = seed
        edge_angle = 2 * math.asin(WAVELENGTH / (2 * EDGE_RESOLUTION))
        self._distance = min(shape) / 2 / math.tan(edge_angle)  # Pixels.
        generator = np.random.default_rng(seed)
        self._is_hot = generator.random(shape, np.float32) < HOT_PIXEL_FRACTION
        self._lattice_points, self._intensities = _list_reflections(generator)
        self.pedestal = 3000 + 250 * generator.standard_normal(shape, np.float32)  # ADU.
        rows, columns = np.indices(shape, np.float32, sparse=True)
        radius = np.hypot(rows - shape[0] / 2, columns - shape[1] / 2) / min(shape)
        self._background = 0.05 + 0.6 * np.exp(-radius / 0.193) + np.exp(-(((radius - 0.29) / 0.0435) ** 2))
        geometry = Geometry(
            wavelength=WAVELENGTH,
            distance=self._distance * PIXEL_SIZE,
            pixel_size=PIXEL_SIZE,
            sensor_thickness=10e-6,  # The model has no parallax.
            beam_center=(shape[1] / 2, shape[0] / 2),
        )
        self.image_format = ImageFormat(
            shape, "uint16", pixel_mask=self._is_hot * np.uint8(8), geometry=geometry, saturation_value=MAX_COUNT - 1
        )

    def compute_blank(self, index: int) -> NDArray[np.uint16]:
        image = np.asarray(np.random.default_rng([self._seed, 1, index]).poisson(self._background), np.uint16)
        image[self._is_hot] = HOT_PIXEL_COUNT
        return image

    def add_crystal(self, image: NDArray[np.uint16], index: int) -> NDArray[np.uint16]:
        """Return a copy of `image` with the spots of a crystal, whose orientation depends on `index`."""
        generator = np.random.default_rng([self._seed, 2, index])
        # The reflection list is centrosymmetric, so an improper rotation gives a valid pattern too.
        rays = self._lattice_points @ np.linalg.qr(generator.normal(size=(3, 3))).Q + (0, 0, 1 / WAVELENGTH)
        excitation_errors = (np.linalg.norm(rays, axis=1) - 1 / WAVELENGTH) / PROFILE_RADIUS
        is_excited = abs(excitation_errors) < 3
        rays, intensities = rays[is_excited], (self._intensities * np.exp(-(excitation_errors**2) / 2))[is_excited]
        centers = np.array(self.shape) / 2 - self._distance * rays[:, 1::-1] / rays[:, 2:]
        image = image.copy()
        for step in itertools.product(range(-SPOT_RADIUS, SPOT_RADIUS + 1), repeat=2):
            pixels = np.floor(centers).astype(int) + step
            fractions = np.exp(-((pixels + 0.5 - centers) ** 2).sum(axis=1) / 2) / (2 * math.pi)
            is_inside = ((pixels >= 0) & (pixels < self.shape)).all(axis=1)
            counts = generator.poisson((intensities * fractions)[is_inside]).astype(np.uint16)
            np.add.at(image, tuple(pixels[is_inside].T), counts)
        return image

    def convert_to_adc(self, photons: NDArray[np.uint16], index: int) -> NDArray[np.uint16]:
        """Return what an integrating detector reads: `pedestal`, plus `ADU_PER_PHOTON` for each photon, plus noise."""
        noise = np.random.default_rng([self._seed, 3, index]).standard_normal(self.shape, np.float32)
        values = self.pedestal + np.float32(ADU_PER_PHOTON) * photons + READ_NOISE * noise
        return np.asarray(np.clip(values, 0, MAX_COUNT), np.uint16)


def _list_reflections(generator: np.random.Generator) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the reciprocal lattice points that can reach a corner of the detector, and their intensities."""
    max_length = 1.3 / EDGE_RESOLUTION
    limits = (np.array(UNIT_CELL) * max_length).astype(int)
    indexes = np.indices(tuple(2 * limits + 1)).reshape(3, -1).T - limits
    lengths = np.linalg.norm(indexes / UNIT_CELL, axis=1)
    is_listed = (lengths > 0) & (lengths < max_length)
    indexes, lengths = indexes[is_listed], lengths[is_listed]
    unique_indexes = (*np.sort(abs(indexes[:, :2])).T, abs(indexes[:, 2]))  # The Laue group is 4/mmm.
    wilson_factors = generator.exponential(size=tuple(limits + 1))[unique_indexes]
    return indexes / UNIT_CELL, MEAN_SPOT_INTENSITY * wilson_factors * np.exp(-B_FACTOR * lengths**2 / 2)
