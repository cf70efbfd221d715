"""The resolution of peaks, from the geometry in a run's start message."""

import math

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.geometry_checks import list_geometry_problems
from wedgeline.formats.stream_v2 import StartMessage

PEAK_FRACTION = 0.8  # The outermost peaks are left out, because a false peak is as likely there as anywhere.


class ResolutionModel:
    """Knows no resolution if the geometry of `start` is incomplete or impossible, or does not fit `shape`."""

    def __init__(self, start: StartMessage, shape: tuple[int, ...]) -> None:
        try:
            modules = start.get_modules(shape)
        except InvalidRequestError:
            modules = []
        if not start.incident_wavelength or any(problem.is_fatal for problem in list_geometry_problems(start)):
            modules = []
        self._wavelength = start.incident_wavelength or math.nan
        # Each array has one row for each module. A region is in panels, rows and columns.
        self._origins = np.array([(0, *(module.data_origin or ()))[-3:] for module in modules], np.int32).reshape(-1, 3)
        self._sizes = np.array([(1, *(module.data_size or ()))[-3:] for module in modules], np.int32).reshape(-1, 3)
        self._corners = np.array([np.add(module.corner, (0, 0, start.distance or 0)) for module in modules])
        self._row_steps = np.array([module.slow_axis for module in modules]) * (start.pixel_size_y or 0)
        self._column_steps = np.array([module.fast_axis for module in modules]) * (start.pixel_size_x or 0)

    def compute_resolution(self, peaks: NDArray[np.int32]) -> float | None:
        """Return the d-spacing in angstroms that encloses `PEAK_FRACTION` of those `peaks` that lie on a module."""
        if not (len(peaks) and len(self._origins)):
            return None
        is_inside = np.ones((len(self._origins), len(peaks)), bool)
        for coordinates, origins, sizes in zip(peaks.T, self._origins.T, self._sizes.T, strict=True):
            is_inside &= (coordinates >= origins[:, None]) & (coordinates < (origins + sizes)[:, None])
        module_indexes, peak_indexes = np.divmod(np.flatnonzero(is_inside), len(peaks))
        if not len(peak_indexes):
            return None
        centers = peaks[peak_indexes] - self._origins[module_indexes] + 0.5
        rays = self._corners[module_indexes] + centers[:, 1:2] * self._row_steps[module_indexes]
        rays += centers[:, 2:] * self._column_steps[module_indexes]
        angles = np.sort(np.arctan2(np.hypot(rays[:, 0], rays[:, 1]), rays[:, 2]))
        sine = math.sin(angles[math.ceil(PEAK_FRACTION * len(angles)) - 1] / 2)
        return self._wavelength / (2 * sine) if sine else None
