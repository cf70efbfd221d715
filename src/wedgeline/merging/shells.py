"""Resolution shells of equal reciprocal volume, and the figures of merged reflections in each."""

import math

import msgspec
import numpy as np

from wedgeline.merging.crystals import Floats, Integers
from wedgeline.merging.statistics import Figures, Shell
from wedgeline.merging.sums import MergedReflections

SHELL_COUNT = 10
MIN_PAIR_COUNT = 3  # Two pairs always have a correlation of 1 or -1.
# Symmetry mates can differ in 1/d^2 by rounding. The limits are shifted by more, so that mates are in the same shell.
LIMIT_MARGIN = 1e-6


class Shells:
    """Resolutions are 1/d^2. The shells span the `observed` reflections, or reach up to `d_min` if it is given."""

    def __init__(self, observed: Floats, possible: Floats, d_min: float | None) -> None:
        lowest = observed.min() * (1 - LIMIT_MARGIN)
        highest = (observed.max() if d_min is None else d_min**-2) * (1 + LIMIT_MARGIN)
        self._limits = np.linspace(lowest**1.5, highest**1.5, SHELL_COUNT + 1) ** (2 / 3)
        self._possible_counts: list[int] = np.histogram(possible, self._limits)[0].tolist()
        shell_indexes = np.searchsorted(self._limits[1:-1], observed, side="right")
        self._members: list[Integers] = [np.flatnonzero(shell_indexes == index) for index in range(SHELL_COUNT)]

    def compute_total(self, reflections: MergedReflections) -> Figures:
        return _compute_figures(reflections.counts, reflections.sums, sum(self._possible_counts))

    def compute_shells(self, reflections: MergedReflections) -> list[Shell]:
        shells = []
        for index, members in enumerate(self._members):
            counts, sums = reflections.counts.take(members, axis=0), reflections.sums.take(members, axis=0)
            figures = _compute_figures(counts, sums, self._possible_counts[index])
            d_max, d_min = (self._limits[index : index + 2] ** -0.5).tolist()
            shells.append(Shell(d_max=d_max, d_min=d_min, **msgspec.structs.asdict(figures)))
        return shells


def _compute_figures(counts: Floats, sums: Floats, possible_count: int) -> Figures:
    is_observed = counts.T > 0
    observation_count, unique_count = int(counts.sum()), int(np.count_nonzero(is_observed[0] | is_observed[1]))
    is_paired = is_observed[0] & is_observed[1]
    half_means = sums.compress(is_paired, axis=0) / counts.compress(is_paired, axis=0)
    return Figures(
        observation_count=observation_count,
        unique_count=unique_count,
        possible_count=possible_count,
        completeness=unique_count / max(possible_count, 1),
        multiplicity=observation_count / max(unique_count, 1),
        cc_half=_compute_correlation(half_means[:, 0], half_means[:, 1]),
    )


def _compute_correlation(first: Floats, second: Floats) -> float | None:
    if len(first) < MIN_PAIR_COUNT or not (np.ptp(first) and np.ptp(second)):
        return None
    first, second = first - first.mean(), second - second.mean()
    return float((first * second).sum()) / math.sqrt((first * first).sum() * (second * second).sum())
