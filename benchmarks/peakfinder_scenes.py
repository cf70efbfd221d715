"""Modelled stills for the hit finder, each with a random background, rings, shadows, hot pixels and crystal."""

import math
from typing import NamedTuple

import numpy as np

from wedgeline.synthetic.crystals import EDGE_RESOLUTION, WAVELENGTH, compute_still

SPOT_STEPS = np.indices((13, 13)).reshape(2, -1).T - 6


class Scene(NamedTuple):
    image: np.ndarray  # Photon counts, as int16.
    pixel_mask: np.ndarray
    radii: np.ndarray  # The distance of each pixel from the beam, in pixels.
    spot_centers: np.ndarray  # The row and the column of each reflection. A blank has none.
    properties: dict


def draw_log_uniform(generator, lowest, highest):
    return math.exp(generator.uniform(math.log(lowest), math.log(highest)))


def compute_spots(generator, size, center, width):
    """Return the centers and the expected photons of a crystal's spots, with a standard deviation of `width` pixels."""
    distance = size / 2 / math.tan(2 * math.asin(WAVELENGTH / (2 * EDGE_RESOLUTION)))
    still = compute_still(generator, laser_on=False)
    centers = (center - distance * still.rays[:, 1::-1] / still.rays[:, 2:])[:, None]
    pixels = np.rint(centers).astype(int) + SPOT_STEPS
    profiles = np.exp(-((pixels - centers) ** 2).sum(axis=2) / (2 * width**2))
    photons = still.intensities[:, None] * profiles / profiles.sum(axis=1, keepdims=True)
    is_inside = ((pixels >= 0) & (pixels < size)).all(axis=2)
    image = np.bincount((pixels @ (size, 1))[is_inside], photons[is_inside], size * size).reshape(size, size)
    return centers[:, 0], image


def create_scene(seed, size=2048):
    """Half of the seeds give a crystal. Many are so weak that no hit finder can see them."""
    generator = np.random.default_rng(seed)
    center = size / 2 + generator.uniform(-0.05, 0.05, 2) * size
    rows, columns = (
        indexes - offset for indexes, offset in zip(np.indices((size, size), sparse=True), center, strict=True)
    )
    radii = np.hypot(rows, columns).astype(np.float32)
    background = draw_log_uniform(generator, 0.05, 100)  # Photons in a pixel of the water ring.
    profile_radii = np.arange(0, size, 1 / 16)
    profile = (
        0.05 + 0.6 * np.exp(-profile_radii / size / 0.193) + np.exp(-(((profile_radii / size - 0.29) / 0.0435) ** 2))
    )
    profile *= background
    ring_count = int(generator.integers(1, 7)) if generator.random() < 0.5 else 0
    for _ in range(ring_count):
        height = draw_log_uniform(generator, 0.5, 50) * math.sqrt(background + 1)
        radius, width = generator.uniform(0.05, 0.55) * size, draw_log_uniform(generator, 0.7, 8)
        profile += height * np.exp(-(((profile_radii - radius) / width) ** 2) / 2)
    photons = profile.astype(np.float32)[np.rint(radii * 16).astype(np.int32)]
    photons *= 1 - 0.3 * (columns / size) ** 2  # Polarization.

    def get_distances_from_line():
        angle = generator.uniform(0, 2 * math.pi)
        return rows * math.cos(angle) + columns * math.sin(angle)

    if has_streak := generator.random() < 0.25:  # The edge of a liquid jet reflects the beam.
        height = draw_log_uniform(generator, 10, 1000) * math.sqrt(background + 1)
        width = generator.uniform(1, 4)
        photons += height * np.exp(-radii / 100 - (get_distances_from_line() / width) ** 2 / 2)
    spot_width, strength = draw_log_uniform(generator, 0.4, 2), draw_log_uniform(generator, 0.003, 3)
    spot_centers = np.empty((0, 2))
    if generator.random() < 0.5:
        spot_centers, spots = compute_spots(generator, size, center, spot_width)
        photons += strength * spots
    if has_shadows := generator.random() < 0.5:  # The holder of the beam stop, and a nozzle.
        photons[abs(get_distances_from_line()) < generator.uniform(5, 30)] *= 0.05
        photons[get_distances_from_line() > generator.uniform(0.15, 0.45) * size] *= generator.uniform(0, 0.6)
    photons[radii < 30] *= 0.02
    image = np.minimum(generator.poisson(photons), 30_000).astype(np.int16)
    hot_pixel_count = int(draw_log_uniform(generator, 1e-6, 2e-4) * image.size)  # The mask lacks them.
    image.put(generator.integers(image.size, size=hot_pixel_count), 10 ** generator.uniform(1, 4.4, hot_pixel_count))
    pixel_mask = np.zeros(image.shape, np.uint8)
    pixel_mask[255::256] = pixel_mask[::256] = pixel_mask[:, 255::256] = pixel_mask[:, ::256] = 1  # Chip borders.
    properties = {"background": background, "ring_count": ring_count, "has_streak": has_streak}
    properties |= {"has_shadows": has_shadows, "hot_pixel_count": hot_pixel_count}
    properties |= {"spot_width": spot_width, "strength": strength}
    return Scene(image, pixel_mask, radii, spot_centers, properties)
