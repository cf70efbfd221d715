"""Reads the gain maps of the detector's modules, in ADU/keV.

The vendor's file has one module: 3, 4 or 6 planes of little-endian float64, without a header. SwissFEL's HDF5 file has
the same planes for a stack of modules in `/gains`, and can have a `/pixel_mask`. The planes are G0, G1, G2, HG0, HG1
and HG2.
"""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.pixels import MAX_MODULE_COUNT
from wedgeline.jungfrau.detector import MODULE_SHAPE

PLANE_COUNTS = (3, 4, 6)
# For each number of planes, those of the three gain stages in high-gain mode.
HIGH_GAIN_PLANES = {4: [3, 1, 2], 6: [3, 4, 5]}
# The possible median gain of each stage. Typical values are 40, -1.5 and -0.1, and 100 for HG0. A gain in ADU per
# photon is several times higher, and one in keV/ADU far lower.
MEDIAN_GAIN_RANGES = ((1, 75), (-100, -0.01), (-10, -0.001))
MEDIAN_HIGH_GAIN_RANGE = (1, 190)
# SwissFEL's 64-bit masks label the double-size pixels and the edges of modules with these bits, which mark no defect.
SWISSFEL_LABEL_BITS = 0b11 << 21
_PLANE_SIZE = 8 * math.prod(MODULE_SHAPE)


class ModuleGains(NamedTuple):
    path: Path
    gains: NDArray[np.float32]  # One plane for each gain stage.
    is_masked: NDArray[np.bool_]
    is_high_gain: bool = False
    is_copy_of_g0: bool = False  # The file's plane HG0 is in use, and equals its plane G0.


def read_gain_files(paths: Sequence[Path], is_high_gain: bool) -> list[ModuleGains]:
    """Return the gains of each module, in the order of `paths`."""
    modules = []
    for path in paths:
        try:
            planes, is_masked = _read_hdf5_file(path) if h5py.is_hdf5(path) else _read_binary_file(path)
        except OSError as error:
            raise InvalidRequestError(f"cannot read the gain file {path}: {error.strerror or error}") from None
        if is_high_gain and len(planes) not in HIGH_GAIN_PLANES:
            raise InvalidRequestError(
                f"the gain file {path} has {len(planes)} planes, expected 4 or 6: the darks were taken with high gain"
            )
        stage_planes = planes[HIGH_GAIN_PLANES[len(planes)]] if is_high_gain else planes[:3]
        for index, module_mask in enumerate(is_masked):
            is_copy = is_high_gain and np.array_equal(stage_planes[0, index], planes[0, index], equal_nan=True)
            with np.errstate(all="ignore"):
                gains = stage_planes[:, index].astype(np.float32)
            modules.append(ModuleGains(path, gains, module_mask, is_high_gain, is_copy))
    return modules


def validate_gains(module: ModuleGains) -> None:
    """Refuse values that are no gains, such as pedestals or another number format."""
    if module.is_copy_of_g0:
        raise InvalidRequestError(
            f"the plane HG0 of the gain file {module.path} is a copy of G0, expected measured gains: "
            "the darks were taken with high gain"
        )
    ranges = (MEDIAN_HIGH_GAIN_RANGE, *MEDIAN_GAIN_RANGES[1:]) if module.is_high_gain else MEDIAN_GAIN_RANGES
    for stage, (plane, (lowest, highest)) in enumerate(zip(module.gains, ranges, strict=True)):
        if not lowest <= (median := np.median(np.nan_to_num(plane))) <= highest:
            raise InvalidRequestError(
                f"the gain file {module.path} has a median of {median:g} in G{stage}, "
                f"expected {lowest:g} to {highest:g} ADU/keV"
            )


def _read_binary_file(path: Path) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """Return the gains by plane, module, row and column, and whether each pixel is masked."""
    with path.open("rb") as file:
        content = file.read(max(PLANE_COUNTS) * _PLANE_SIZE + 1)
    if len(content) / _PLANE_SIZE not in PLANE_COUNTS:
        raise InvalidRequestError(
            f"the gain file {path} has {path.stat().st_size or len(content):,} bytes, "
            f"expected HDF5, or 3, 4 or 6 planes of {_PLANE_SIZE:,} bytes"
        )
    return np.frombuffer(content, "<f8").reshape(-1, 1, *MODULE_SHAPE), np.zeros((1, *MODULE_SHAPE), bool)


def _open_item(file: h5py.File, name: str, path: Path) -> Any:
    """Return None only if `file` has no such name. HDF5 reads a virtual dataset whose source is absent as zeros."""
    if (item := file.get(name)) is None and file.get(name, getlink=True) is not None:
        raise InvalidRequestError(f"/{name} of the gain file {path} is a link whose target cannot be opened")
    if isinstance(item, h5py.Dataset) and item.is_virtual:
        raise InvalidRequestError(f"/{name} of the gain file {path} is a virtual dataset, expected its values there")
    return item


def _read_hdf5_file(path: Path) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """Like `_read_binary_file`."""
    with h5py.File(path, "r", locking=False) as file:
        gains, mask = (_open_item(file, name, path) for name in ("gains", "pixel_mask"))
        if not isinstance(gains, h5py.Dataset) or gains.dtype.kind != "f":
            raise InvalidRequestError(f"the gain file {path} has no dataset /gains of floating-point numbers")
        module_count, extra_row_count = divmod(math.prod((gains.shape or ())[1:-1]), MODULE_SHAPE[0])
        if (
            not 0 < module_count <= MAX_MODULE_COUNT
            or extra_row_count
            or gains.shape[0] not in PLANE_COUNTS
            or gains.shape[-1] != MODULE_SHAPE[1]
        ):
            raise InvalidRequestError(
                f"/gains of {path} has the shape {gains.shape}, "
                f"expected 3, 4 or 6 planes of stacked modules of {MODULE_SHAPE}"
            )
        shape = (module_count, *MODULE_SHAPE)
        if mask is None:
            return gains[()].reshape(-1, *shape), np.zeros(shape, bool)
        if not isinstance(mask, h5py.Dataset) or mask.shape != gains.shape[1:] or mask.dtype.kind not in "biu":
            raise InvalidRequestError(f"/pixel_mask of {path} is not an array of {gains.shape[1:]} integers")
        mask_bits = mask[()] & ~SWISSFEL_LABEL_BITS if mask.dtype == np.int64 else mask[()]
        return gains[()].reshape(-1, *shape), mask_bits.reshape(shape) != 0
