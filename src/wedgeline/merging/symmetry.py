"""What merging needs from a space group.

A *key* is the number (h * KEY_BASE + k) * KEY_BASE + l. It is linear in h, k and l, so one matrix product gives the
keys of all symmetry mates, and the key of a Friedel mate is the negative. The largest one names the unique reflection.
"""

import math

import gemmi
import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.merging.cells import compare_cells, compute_metrics, convert_metrics
from wedgeline.merging.crystals import Crystal, Floats, Integers

MAX_MILLER_INDEX = 2047
KEY_BASE = 8192  # A hexagonal operator can double an index, and an index has a sign.
# A cell fits if no operator changes it by more than these. A right angle can therefore be off by half of the second.
FIT_LENGTH_TOLERANCE = 0.05
FIT_ANGLE_TOLERANCE = 5.0
# The mean of many cells is far more precise than one. It fits within these, plus `MEAN_ERROR_FACTOR` standard errors.
MEAN_LENGTH_TOLERANCE = 0.01
MEAN_ANGLE_TOLERANCE = 1.0
MEAN_ERROR_FACTOR = 4
MAX_OBLIQUITY = 1.5  # Degrees by which a lattice can miss a higher symmetry and still be indexed in either way.
MAX_POSSIBLE_COUNT = 50_000_000


def decode_keys(keys: Integers) -> NDArray[np.int32]:
    """Return one row of h, k and l for each key."""
    offset = KEY_BASE // 2
    shifted_keys = keys + offset * (KEY_BASE * KEY_BASE + KEY_BASE + 1)
    return (np.stack(np.unravel_index(shifted_keys, (KEY_BASE,) * 3), axis=1) - offset).astype(np.int32)


class Symmetry:
    def __init__(self, symbol: str) -> None:
        space_group = gemmi.find_spacegroup_by_name(symbol) if symbol.isascii() and symbol.strip(" 0") else None
        if space_group is None:
            raise InvalidRequestError(f"{symbol!r} is not a space group; give a symbol such as P43212, or its number")
        self.space_group: gemmi.SpaceGroup = space_group
        self.symbol = space_group.xhm()
        self._operations = self.space_group.operations()
        self._rotations = np.array([operation.rot for operation in self._operations.sym_ops]) / gemmi.Op.DEN
        self._key_weights = self._rotations @ np.array([KEY_BASE * KEY_BASE, KEY_BASE, 1.0])

    def compute_keys(self, miller_indexes: Floats) -> Integers:
        """Return the key of the unique reflection for each column of h, k and l."""
        keys = np.zeros(miller_indexes.shape[1])
        for weights in self._key_weights:  # `einsum` uses no BLAS threads, which cost more than they gain here.
            mate_keys = np.einsum("i,ij->j", weights, miller_indexes)
            np.maximum(keys, np.abs(mate_keys, out=mate_keys), out=keys)
        return keys.astype(np.int64)

    def find_absences(self, miller_indexes: NDArray[np.int32]) -> NDArray[np.bool_]:
        return np.asarray(self._operations.systematic_absences(miller_indexes) | ~miller_indexes.any(1))

    def check_crystals(self, crystals: list[Crystal]) -> NDArray[np.bool_]:
        """Tell for each crystal whether its cell, centering and unique axis fit the space group."""
        cells = np.array([crystal.cell for crystal in crystals]).reshape(-1, 1, 6)
        metrics = compute_metrics(cells)
        mates = convert_metrics(self._transform_metrics(metrics))
        is_fitting = compare_cells(cells, mates, FIT_LENGTH_TOLERANCE, FIT_ANGLE_TOLERANCE).all(1)
        centerings = (None, self.space_group.centring_type())
        has_centering = np.array([crystal.centering in centerings for crystal in crystals], bool)
        has_axis = np.array([self._has_unique_axis(crystal) for crystal in crystals], bool)
        return np.asarray(is_fitting & has_centering & has_axis & (np.linalg.det(np.nan_to_num(metrics[:, 0])) > 1))

    def _has_unique_axis(self, crystal: Crystal) -> bool:
        """Return False if the crystal declares the lattice of the space group with another unique axis."""
        system = self.space_group.crystal_system_str().replace("trigonal", "hexagonal")
        if crystal.lattice_type != system or system not in ("monoclinic", "tetragonal", "hexagonal"):
            return True
        axis = self.space_group.monoclinic_unique_axis() if system == "monoclinic" else "c"
        return crystal.unique_axis in (None, axis)

    def check_mean_cell(self, cell: Floats, standard_error: Floats) -> bool:
        """Return whether no operator changes the mean `cell` by more than chance and a small calibration error can."""
        mates = convert_metrics(self._transform_metrics(compute_metrics(cell)))
        length_tolerance = MEAN_LENGTH_TOLERANCE + MEAN_ERROR_FACTOR * float((standard_error / cell)[:3].max())
        # The change of a right angle is twice its deviation.
        angle_tolerance = MEAN_ANGLE_TOLERANCE + 2 * MEAN_ERROR_FACTOR * float(standard_error[3:].max())
        return bool(compare_cells(cell, mates, length_tolerance, angle_tolerance).all())

    def constrain_cell(self, cell: Floats) -> gemmi.UnitCell:
        """Return the nearest cell that has the symmetry exactly, so that symmetry mates have the same resolution."""
        metric = self._transform_metrics(compute_metrics(cell)).mean(0)
        return gemmi.UnitCell(*convert_metrics(metric).round(6).tolist())

    def list_possible_resolutions(self, cell: gemmi.UnitCell, d_min: float) -> Floats:
        """Return 1/d^2 of each unique reflection up to slightly beyond `d_min`."""
        if 2 / 3 * math.pi * cell.volume / d_min**3 / len(self._rotations) > MAX_POSSIBLE_COUNT:
            raise InvalidRequestError(f"there are too many reflections up to {d_min:.3g} A; pass a larger --d-min")
        miller_indexes = gemmi.make_miller_array(cell, self.space_group, d_min * 0.999)
        return np.asarray(cell.calculate_1_d2_array(miller_indexes), np.float64)

    def find_ambiguities(self, cell: gemmi.UnitCell) -> list[str]:
        """Return the reindexing operators that preserve the lattice, but not the intensities."""
        operations = gemmi.find_twin_laws(cell, self.space_group, MAX_OBLIQUITY, False)
        return [operation.as_hkl().triplet() for operation in operations]

    def _transform_metrics(self, metrics: Floats) -> Floats:
        return np.asarray(self._rotations.transpose(0, 2, 1) @ metrics @ self._rotations)
