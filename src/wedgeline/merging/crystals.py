"""The crystals of one result, in a form that does not depend on the program that integrated them."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import WedgelineError

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]


class InvalidResultError(WedgelineError):
    """A result is neither a valid CrystFEL stream nor a valid archive of DIALS output."""


@dataclass(frozen=True)
class Crystal:
    frame_number: int | None  # The frame number is None if the result does not give it.
    cell: list[float]  # The lengths are in angstroms, and the angles in degrees.
    # The centering is the letter of a Hall symbol: "R" is a rhombohedral lattice on hexagonal axes.
    centering: str | None
    # `lattice_type` and `unique_axis` are as the indexer declares them, such as "monoclinic" and "b".
    lattice_type: str | None = None
    unique_axis: str | None = None


@dataclass(frozen=True)
class Observations:
    """Each array has one column for each observation."""

    crystal_indexes: Integers  # The indexes refer to the list of the result's crystals.
    miller_indexes: Floats  # The three rows are h, k and l. Matrix products are faster with floats.
    intensities: Floats

    @classmethod
    def create_empty(cls) -> "Observations":
        return cls(np.empty(0, np.int64), np.empty((3, 0)), np.empty(0))
