"""Makes a calibration from dark frames and gain maps.

- A raw value is a sample of the gain stage that its own gain bits name. So the stages can come in three runs, or mixed
  in one run of the detector's pedestal mode. Padding, the invalid gain code and saturated values are no samples.
- A pixel is masked if it lacks a pedestal or a gain in any stage, or if it is noisy in any stage.
- Conversion discards the values of masked pixels. So darks that would mask most of a half module are refused, and so
  are darks that contain photons.
"""

import math
from collections.abc import Collection, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.kernels.compiler import load_kernel
from wedgeline.jungfrau import kernels
from wedgeline.jungfrau.calibration import Calibration, MaskBit
from wedgeline.jungfrau.conversion import RAW_DTYPE
from wedgeline.jungfrau.detector import CHIP_SIZE, GAIN_CODES, MODULE_SHAPE, ReadoutMode
from wedgeline.jungfrau.gain_files import ModuleGains, validate_gains

MIN_PEDESTAL_FRACTION = 0.5  # Of the pixels of a half module, which one port sends. Defective pixels reach any stage.
NOISE_FACTOR = 5  # A pixel is noisy above this multiple of the median noise of its module, in the same stage.
MIN_MEDIAN_NOISE = 1.0  # ADU. The values are integers, so a lower median says nothing.
# The noise of G0 is 0.3 to 1 keV. A background of 0.05 photons of 12 keV in each pixel exceeds this limit.
MAX_MEDIAN_NOISE_KEV = 2.5
GAIN_MODE_NAMES = (
    "dynamic",
    "forceswitchg1",
    "forceswitchg2",
)  # The detector's `gainmode` for the darks of each stage.
_STAGE_COUNT = len(GAIN_CODES)


class DarkStatistics:
    """The number of samples of each pixel in each gain stage, their sum, and the sum of their squares."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        row_count = math.prod(shape[:-1])
        if shape[-1] != MODULE_SHAPE[1] or row_count % MODULE_SHAPE[0]:
            raise InvalidRequestError(f"the images have the shape {shape}, expected a stack of {MODULE_SHAPE} modules")
        self.shape, self.module_count = shape, row_count // MODULE_SHAPE[0]
        group_count = math.prod(shape) // kernels.GROUP_LENGTH
        self._sums = np.zeros((_STAGE_COUNT, group_count, kernels.SUM_COUNT, kernels.GROUP_LENGTH), np.int64)
        self._add_samples = load_kernel(kernels.add_samples)

    def add_image(self, raw: NDArray[Any]) -> None:
        if raw.shape != self.shape or raw.dtype != RAW_DTYPE:
            raise InvalidRequestError(
                f"the image has the shape {raw.shape} and the dtype {raw.dtype}, expected {self.shape} and {RAW_DTYPE}"
            )
        raw = np.ascontiguousarray(raw)
        self._add_samples(raw.ctypes.data, self._sums.ctypes.data, raw.nbytes)

    def get_sample_counts(self) -> list[int]:
        """Return the median number of samples of a pixel, for each stage."""
        return [int(np.median(stage_sums[:, 0])) for stage_sums in self._sums]

    def compute_moments(self, module_index: int) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the means and the standard deviations of one module. Both are NaN where there is no sample."""
        sums = self._sums.reshape(_STAGE_COUNT, self.module_count, -1, *self._sums.shape[2:])[:, module_index]
        counts, totals, squares = (sums[:, :, index].reshape(-1, *MODULE_SHAPE) for index in range(kernels.SUM_COUNT))
        with np.errstate(invalid="ignore"):
            means = totals / counts
            return means, np.sqrt(np.maximum(squares - totals * means, 0) / np.maximum(counts - 1, 1))


def create_calibration(
    statistics: DarkStatistics,
    modules: Sequence[ModuleGains],
    masked_modules: Collection[int] = (),
    readout_mode: ReadoutMode | None = None,
    module_ids: tuple[int | None, ...] = (),
    provenance: dict[str, Any] | None = None,
) -> Calibration:
    """`masked_modules` are indexes of modules that need no darks, and whose pixels are all masked."""
    validate_modules(statistics.module_count, modules, masked_modules)
    pedestals, gains, noise = np.empty((3, _STAGE_COUNT, len(modules), *MODULE_SHAPE), np.float32)
    mask = np.empty(pedestals.shape[1:], np.uint32)
    for index, module in enumerate(modules):
        gains[:, index] = module.gains
        pedestals[:, index], noise[:, index] = statistics.compute_moments(index)
        if index in masked_modules:
            mask[index] = MaskBit.USER
            continue
        _validate_darks(index, pedestals[:, index], noise[:, index], module.gains)
        mask[index] = _create_mask(pedestals[:, index], noise[:, index], module)
    shape = (_STAGE_COUNT, *statistics.shape)
    return Calibration(
        pedestals.reshape(shape),
        gains.reshape(shape),
        _reduce_precision(noise).reshape(shape),
        mask.reshape(statistics.shape),
        readout_mode or ReadoutMode(),
        module_ids,
        provenance or {},
    )


def validate_modules(module_count: int, modules: Sequence[ModuleGains], masked_modules: Collection[int]) -> None:
    """Check what needs no darks, so that a caller can do it before it reads them."""
    if len(modules) != module_count:
        raise InvalidRequestError(f"the gain files have {len(modules)} modules, but the darks have {module_count}")
    if other_indexes := sorted(set(masked_modules) - set(range(module_count))):
        raise InvalidRequestError(f"--mask-module is {other_indexes[0]}, expected 0 to {module_count - 1}")
    for index, module in enumerate(modules):
        if index not in masked_modules:
            validate_gains(module)


def _validate_darks(module_index: int, pedestals: NDArray[Any], noise: NDArray[Any], gains: NDArray[Any]) -> None:
    rows_with_data = np.flatnonzero(np.isfinite(pedestals).any(axis=(0, 2)))
    row_count = len(rows_with_data)
    is_central = np.array_equal(rows_with_data, np.arange(row_count) + (MODULE_SHAPE[0] - row_count) // 2)
    if is_central and 0 < row_count < MIN_PEDESTAL_FRACTION * MODULE_SHAPE[0]:
        raise InvalidRequestError(
            f"the darks have only the {row_count} central rows of module {module_index}, as after `readnrows "
            f"{row_count}`, so most pixels would be masked; take the darks with `readnrows {MODULE_SHAPE[0]}`"
        )
    fractions = np.isfinite(pedestals).reshape(_STAGE_COUNT, 2, -1).mean(axis=2)
    for half_index, stage_fractions in enumerate(fractions.T):
        rows = f"rows {half_index * CHIP_SIZE} to {(half_index + 1) * CHIP_SIZE - 1} of module {module_index}"
        if not stage_fractions.any():
            raise InvalidRequestError(
                f"the darks have no data for {rows}; take new darks, or pass --mask-module {module_index}"
            )
        if stages := np.flatnonzero(stage_fractions < MIN_PEDESTAL_FRACTION).tolist():
            raise InvalidRequestError(
                f"only {stage_fractions[stages].max():.1%} of the pixels in {rows} have a pedestal in gain stage "
                f"{' and '.join(f'G{stage}' for stage in stages)}, so reflections would be masked; add dark runs with "
                f"gainmode {' and '.join(GAIN_MODE_NAMES[stage] for stage in stages)}, or one in pedestalmode"
            )
    if (noise_kev := np.nanmedian(noise[0]) / np.nanmedian(gains[0])) > MAX_MEDIAN_NOISE_KEV:
        raise InvalidRequestError(
            f"module {module_index} has a median noise of {noise_kev:.1f} keV in G0, expected at most "
            f"{MAX_MEDIAN_NOISE_KEV}: the runs are not dark, or were taken with different settings"
        )


def _create_mask(pedestals: NDArray[Any], noise: NDArray[Any], module: ModuleGains) -> NDArray[Any]:
    # A gain of 0, NaN or the wrong sign marks a pixel whose gain could not be measured.
    signs = np.array([1, -1, -1]).reshape(-1, 1, 1)
    is_calibrated = np.isfinite(pedestals) & np.isfinite(module.gains) & (np.sign(module.gains) == signs)
    max_noise = NOISE_FACTOR * np.maximum(np.nanmedian(noise, axis=(1, 2), keepdims=True), MIN_MEDIAN_NOISE)
    mask: NDArray[Any] = (
        ~is_calibrated.all(axis=0) * MaskBit.DEAD.value
        | (noise > max_noise).any(axis=0) * MaskBit.NOISY.value
        | module.is_masked * MaskBit.USER.value
    )
    for axis_view in (mask, mask.T):
        for border in range(CHIP_SIZE, len(axis_view), CHIP_SIZE):
            axis_view[border - 1 : border + 1] |= MaskBit.DOUBLE_SIZE.value
    return mask


def _reduce_precision(noise: NDArray[np.float32]) -> NDArray[np.float32]:
    """Round to 6 significant bits, which is finer than the statistical error, and makes the file a quarter smaller."""
    mantissas, exponents = np.frexp(noise)
    return np.asarray(np.ldexp(np.rint(mantissas * 64) / 64, exponents), np.float32)
