"""Sums over the observations of each unique reflection. Their size depends on the reflections, not on the crystals."""

from dataclasses import dataclass

import numpy as np

from wedgeline.merging.crystals import Floats, Integers

# Intensities are rounded to CrystFEL's precision and summed as whole numbers. Below 2**53 that is exact, so the sums
# do not depend on the order of the results.
INTENSITY_SCALE = 100


class ReflectionIndex:
    """Gives each key a row when it is first seen."""

    def __init__(self) -> None:
        self.keys: Integers = np.empty(0, np.int64)  # The keys are sorted.
        self.rows: Integers = np.empty(0, np.int64)  # Entry i is the row of `keys[i]`.

    def assign_rows(self, keys: Integers) -> Integers:
        distinct_keys, inverse = np.unique(keys, return_inverse=True)
        positions = np.searchsorted(self.keys, distinct_keys)
        is_new = positions == len(self.keys)
        is_new[~is_new] = self.keys[positions[~is_new]] != distinct_keys[~is_new]
        if new_count := np.count_nonzero(is_new):
            self.rows = np.insert(self.rows, positions[is_new], len(self.rows) + np.arange(new_count))
            self.keys = np.insert(self.keys, positions[is_new], distinct_keys[is_new])
            positions += np.cumsum(is_new) - is_new
        return self.rows[positions][inverse]


@dataclass(frozen=True)
class MergedReflections:
    """Each array has a row for each unique reflection, and a column for each half-set."""

    counts: Floats
    sums: Floats
    square_sums: Floats

    def compute_means(self) -> Floats:
        """Return NaN for a reflection without an observation."""
        with np.errstate(invalid="ignore"):
            return np.asarray(self.sums.sum(1) / self.counts.sum(1) / INTENSITY_SCALE)

    def compute_standard_errors(self) -> Floats:
        """Return the standard error of each mean from the scatter: 0 for one observation, and NaN for none."""
        counts = np.where(self.counts.sum(1) > 0, self.counts.sum(1), np.nan)
        variances = (self.square_sums.sum(1) - self.sums.sum(1) ** 2 / counts) / np.maximum(counts - 1, 1)
        return np.asarray(np.sqrt(np.maximum(variances, 0) / counts) / INTENSITY_SCALE)


class IntensitySums:
    def __init__(self) -> None:
        self._values = np.zeros((3, 0))  # The fields of `MergedReflections`, at column 2 * row + half-set.

    def add_observations(self, rows: Integers, half_sets: Integers, intensities: Floats, weight: int = 1) -> None:
        """A `weight` of -1 removes observations that were added."""
        self._reserve_rows(int(rows.max(initial=0)) + 1)
        columns, scaled_intensities = 2 * rows + half_sets, np.rint(intensities * INTENSITY_SCALE)
        np.add.at(self._values[0], columns, float(weight))
        np.add.at(self._values[1], columns, weight * scaled_intensities)
        np.add.at(self._values[2], columns, weight * scaled_intensities**2)

    def add_sums(self, other: "IntensitySums") -> None:
        # The count excludes the spare capacity.
        column_count = int(np.flatnonzero(other._values[0]).max(initial=-1)) + 1
        self._reserve_rows(column_count // 2 + 1)
        self._values[:, :column_count] += other._values[:, :column_count]

    def select_rows(self, rows: Integers) -> MergedReflections:
        self._reserve_rows(int(rows.max(initial=0)) + 1)
        return MergedReflections(*self._values.reshape(3, -1, 2).take(rows, axis=1))

    def _reserve_rows(self, row_count: int) -> None:
        if 2 * row_count > self._values.shape[1]:
            capacity = row_count + row_count // 4
            self._values = np.pad(self._values, ((0, 0), (0, 2 * capacity - self._values.shape[1])))
