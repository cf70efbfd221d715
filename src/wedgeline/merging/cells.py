"""Unit cells as arrays whose last axis is a, b, c, alpha, beta, gamma, and their distribution."""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import WedgelineError
from wedgeline.merging.crystals import Floats
from wedgeline.merging.statistics import CellDistribution

CELL_SCALE = 10_000  # Cells are summed as integers in units of 1 / CELL_SCALE, which is exact in any order.
BIN_WIDTH = 0.1
_FIRST_AXES, _SECOND_AXES = [1, 0, 0], [2, 2, 1]  # These pairs of axes enclose alpha, beta and gamma.


class CellMismatchError(WedgelineError):
    """The cells of two runs disagree, or those of one run do not fit the space group."""


def compute_metrics(cells: Floats) -> Floats:
    """Return the metric tensor of each cell."""
    cosines = np.ones((*cells.shape[:-1], 3, 3))
    cosines[..., _FIRST_AXES, _SECOND_AXES] = cosines[..., _SECOND_AXES, _FIRST_AXES] = np.cos(
        np.radians(cells[..., 3:])
    )
    return cosines * cells[..., :3, None] * cells[..., None, :3]


def convert_metrics(metrics: Floats) -> Floats:
    """Return the cell of each metric tensor. That of a degenerate one has NaN."""
    with np.errstate(invalid="ignore", divide="ignore"):
        lengths = np.sqrt(np.diagonal(metrics, axis1=-2, axis2=-1))
        cosines = metrics[..., _FIRST_AXES, _SECOND_AXES] / (lengths[..., _FIRST_AXES] * lengths[..., _SECOND_AXES])
        return np.concatenate([lengths, np.degrees(np.arccos(cosines))], axis=-1)


def compare_cells(first: Floats, second: Floats, length_tolerance: float, angle_tolerance: float) -> NDArray[np.bool_]:
    """Tell for each pair whether it agrees. `length_tolerance` is relative, and `angle_tolerance` is in degrees."""
    differences = np.abs(first - second)
    length_limits = length_tolerance * np.minimum(first, second)[..., :3]
    return np.asarray(
        (differences[..., :3] <= length_limits).all(-1) & (differences[..., 3:] <= angle_tolerance).all(-1)
    )


def format_cell(cell: Iterable[float]) -> str:
    return " ".join(f"{value:.2f}" for value in cell)


class CellSums:
    def __init__(self) -> None:
        self.count = 0
        self._sums = [0] * 6
        self._square_sums = [0] * 6
        self._histograms: list[Counter[int]] = [Counter() for _ in range(6)]

    def add_cell(self, cell: Iterable[float], weight: int = 1) -> None:
        """A `weight` of -1 removes a cell that was added."""
        self.count += weight
        for index, value in enumerate(cell):
            scaled_value = round(value * CELL_SCALE)
            self._sums[index] += weight * scaled_value
            self._square_sums[index] += weight * scaled_value * scaled_value
            self._histograms[index][round(value / BIN_WIDTH)] += weight

    def add_sums(self, other: "CellSums") -> None:
        self.count += other.count
        for index in range(6):
            self._sums[index] += other._sums[index]
            self._square_sums[index] += other._square_sums[index]
            self._histograms[index].update(other._histograms[index])

    def get_mean(self) -> Floats:
        return np.array([total / (self.count * CELL_SCALE) for total in self._sums])

    def get_standard_deviation(self) -> Floats:
        pairs = zip(self._sums, self._square_sums, strict=True)
        roots = [math.sqrt(self.count * square_sum - total * total) for total, square_sum in pairs]
        return np.array([root / (self.count * CELL_SCALE) for root in roots])

    def get_distribution(self) -> CellDistribution | None:
        if not self.count:
            return None
        histograms = [
            [(round(index * BIN_WIDTH, 6), count) for index, count in sorted(histogram.items()) if count]
            for histogram in self._histograms
        ]
        return CellDistribution(self.get_mean().tolist(), self.get_standard_deviation().tolist(), histograms, BIN_WIDTH)
