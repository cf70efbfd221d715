"""The modelled sample: its cell, its known intensities, and the reflections that one still of a crystal records.

Every crystal has the cell `UNIT_CELL` in the space group P422. The intensities depend on no seed, so all synthetic runs
can be merged. The laser changes each of them, so the two groups of `laser_on` have different known intensities.
"""

import functools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

UNIT_CELL = (79.1, 79.1, 38.0)  # Angstroms. Every angle is 90 degrees.
WAVELENGTH = 1.3
EDGE_RESOLUTION = 2.5  # Angstroms, at the middle of the nearest edge of the detector.
CORNER_RESOLUTION = EDGE_RESOLUTION / 1.3  # No reflection beyond it reaches the detector.
MEAN_SPOT_INTENSITY = 1500.0  # Photons in a fully recorded reflection at low resolution.
B_FACTOR = 15.0
LASER_EFFECT = 0.3  # The standard deviation of the logarithm of an intensity's ratio with and without the laser.
PROFILE_RADIUS = 2.5e-4  # The standard deviation of a reciprocal lattice point, in inverse angstroms.
MAX_EXCITATION_ERROR = 3  # The error is in units of `PROFILE_RADIUS`.

_INDEX_LIMITS = (np.array(UNIT_CELL) / CORNER_RESOLUTION).astype(int)


class Still(NamedTuple):
    """The reflections of one crystal that are close to the Ewald sphere. The beam travels along +z."""

    rotation: NDArray[np.float64]  # Its rows are the directions of the three axes of the cell.
    miller_indexes: NDArray[Any]
    rays: NDArray[np.float64]  # The diffracted wave vectors, in inverse angstroms.
    intensities: NDArray[np.float64]  # Expected photons: the known intensity times the partiality.


def is_laser_on(frame_number: int) -> bool:
    return frame_number % 2 == 0


def get_known_intensities(miller_indexes: NDArray[np.int64], laser_on: bool) -> NDArray[np.float64]:
    """Return the photons in the fully recorded reflection of each row of `miller_indexes`."""
    unique_indexes: Any = (
        *np.sort(abs(miller_indexes[:, :2])).T,
        abs(miller_indexes[:, 2]),
    )  # The Laue group is 4/mmm.
    squared_lengths = ((miller_indexes / UNIT_CELL) ** 2).sum(axis=1)
    wilson_factors = _create_wilson_factors(laser_on)[unique_indexes]
    return np.asarray(MEAN_SPOT_INTENSITY * wilson_factors * np.exp(-B_FACTOR * squared_lengths / 2))


def compute_still(generator: np.random.Generator, laser_on: bool) -> Still:
    """Return the still of a crystal whose orientation is drawn uniformly from `generator`."""
    orthogonal, triangular = np.linalg.qr(generator.normal(size=(3, 3)))
    rotation = orthogonal * np.sign(triangular.diagonal())
    rotation *= np.sign(np.linalg.det(rotation))
    miller_indexes, lattice_points, sphere_heights = _list_lattice_points()
    # A point is on the Ewald sphere if its z coordinate is its entry in `sphere_heights`. For a point near the sphere,
    # the difference between them is its distance from the sphere.
    heights = np.einsum("i,ij->j", rotation[:, 2].astype(np.float32), lattice_points)
    excitation_errors = (heights - sphere_heights) / PROFILE_RADIUS
    excited = np.flatnonzero(abs(excitation_errors) < MAX_EXCITATION_ERROR)
    miller_indexes, partialities = miller_indexes[excited], np.exp(-(excitation_errors[excited] ** 2) / 2)
    rays = miller_indexes / UNIT_CELL @ rotation + (0, 0, 1 / WAVELENGTH)
    return Still(rotation, miller_indexes, rays, get_known_intensities(miller_indexes, laser_on) * partialities)


@functools.cache
def _create_wilson_factors(laser_on: bool) -> NDArray[np.float64]:
    generator, shape = np.random.default_rng(0), tuple(_INDEX_LIMITS + 1)
    factors = generator.exponential(size=shape)
    return factors * generator.lognormal(-(LASER_EFFECT**2) / 2, LASER_EFFECT, shape) if laser_on else factors


@functools.cache
def _list_lattice_points() -> tuple[NDArray[Any], NDArray[np.float32], NDArray[np.float32]]:
    """Return the Miller indexes as rows, their coordinates as columns, and the z of the Ewald sphere at each length."""
    miller_indexes = np.indices(tuple(2 * _INDEX_LIMITS + 1)).reshape(3, -1).T - _INDEX_LIMITS
    lengths = np.linalg.norm(miller_indexes / UNIT_CELL, axis=1)
    is_listed = (lengths > 0) & (lengths < 1 / CORNER_RESOLUTION)
    lattice_points = np.ascontiguousarray((miller_indexes[is_listed] / UNIT_CELL).T, np.float32)
    sphere_heights = -WAVELENGTH * lengths[is_listed] ** 2 / 2
    return miller_indexes[is_listed], lattice_points, sphere_heights.astype(np.float32)
