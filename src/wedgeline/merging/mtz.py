"""Merged intensities as an MTZ file."""

import re
from collections.abc import Mapping
from urllib.parse import quote

import gemmi
import numpy as np
from numpy.typing import NDArray

from wedgeline.merging.sums import MergedReflections

MAX_DATASET_NAME_LENGTH = 64
_LABEL_SUFFIX = re.compile(r"[A-Za-z0-9_.+-]{1,21}")  # A column label has at most 30 characters, and no space.


def encode_mtz(
    space_group: gemmi.SpaceGroup,
    cell: gemmi.UnitCell,
    miller_indexes: NDArray[np.int32],
    total: MergedReflections,
    groups: Mapping[str, MergedReflections],
) -> bytes:
    """The columns IMEAN, SIGIMEAN and N have all crystals. Those of a group end in _VALUE, or else in _~POSITION.

    The dataset of each column names its group. No label or name has `#` or `!`, which start a comment in libccp4's
    header parser.
    """
    mtz = gemmi.Mtz(with_base=True)
    mtz.title = "Unscaled Monte Carlo merge by wedgeline"
    mtz.spacegroup = space_group
    datasets = {"": ("merged", total)}
    for position, (value, reflections) in enumerate(groups.items(), 1):
        name = f"merged_{quote(value, safe=',+()', errors='backslashreplace')}"[:MAX_DATASET_NAME_LENGTH]
        datasets[f"_{value}" if _LABEL_SUFFIX.fullmatch(value) else f"_~{position}"] = name, reflections
    columns = list(miller_indexes.T.astype(np.float64))
    for suffix, (name, reflections) in datasets.items():
        mtz.add_dataset(name)
        for label, column_type in (("IMEAN", "J"), ("SIGIMEAN", "Q"), ("N", "I")):
            mtz.add_column(label + suffix, column_type)
        columns += [reflections.compute_means(), reflections.compute_standard_errors(), reflections.counts.sum(1)]
    mtz.set_cell_for_all(cell)
    mtz.set_data(np.stack(columns, axis=1).astype(np.float32))
    mtz.ensure_asu()
    mtz.sort()
    return mtz.write_to_bytes()
