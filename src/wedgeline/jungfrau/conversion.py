"""Converts raw values to photon counts.

A count is `(ADC value - pedestal) / (gain * photon energy)` in single precision, rounded to the nearest integer, and to
the even one at a tie. It is signed, because clipping the noise at 0 would add photons. The exceptions are:

- `INVALID_COUNT` for a masked pixel, for the padding of a lost packet and for the invalid gain code. Also for a pixel
  that has no pedestal or no gain in its stage, or whose gain in G0 is so low that its counts would exceed the type.
- `SATURATED_COUNT` for a raw value at the end of its gain stage's range, and for a count above that.

A pixel whose only mask bit is `DOUBLE_SIZE` keeps its count, which is a true measurement. The pixel mask excludes it.
"""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.compression import BLOCK_SIZE, check_encoder_result, get_output_address
from wedgeline.formats.geometry_correction import ENERGY_WAVELENGTH_PRODUCT
from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE
from wedgeline.formats.kernels.compiler import load_kernel
from wedgeline.jungfrau import kernels
from wedgeline.jungfrau.calibration import Calibration, MaskBit
from wedgeline.jungfrau.detector import GAIN_CODES, MAX_ADC_VALUE
from wedgeline.jungfrau.detector import INVALID_COUNT as INVALID_COUNT
from wedgeline.jungfrau.detector import SATURATED_COUNT as SATURATED_COUNT

RAW_DTYPE = np.dtype("<u2")
COUNT_DTYPE = np.dtype("<i2")
PHOTON_ENERGY_KEY = "photon_energy_kev"
PHOTON_ENERGY_RANGE = (0.2, 200.0)  # keV. It excludes a value in eV.


def get_photon_energy(metadata: Mapping[str, Any], wavelength: float | None) -> float:
    """Return the energy in keV: `PHOTON_ENERGY_KEY` of a run's metadata, or else that of `wavelength` in angstroms."""
    if (value := metadata.get(PHOTON_ENERGY_KEY)) is None:
        if wavelength is None:
            raise InvalidRequestError(
                f"the photon energy is unknown: the metadata has no {PHOTON_ENERGY_KEY}, and there is no geometry"
            )
        value = ENERGY_WAVELENGTH_PRODUCT / 1000 / wavelength
    return _convert_photon_energy(value)


def _convert_photon_energy(value: Any) -> float:
    """Accept text too, because `rx_jsonpara` sends every value as text."""
    try:
        energy = math.nan if isinstance(value, bool) else float(value)
    except (TypeError, ValueError, OverflowError):
        energy = math.nan
    lowest, highest = PHOTON_ENERGY_RANGE
    if not lowest <= energy <= highest:
        raise InvalidRequestError(f"{PHOTON_ENERGY_KEY} is {value!r:.100}, expected {lowest:g} to {highest:g} keV")
    return energy


class Converter:
    """Thread-safe. It keeps 24 bytes for each pixel, and no reference to `calibration`."""

    def __init__(self, calibration: Calibration, photon_energy_kev: float) -> None:
        self._pixel_count = calibration.pixel_mask.size
        self._shape = (self._pixel_count // calibration.shape[-1], calibration.shape[-1])
        if self._pixel_count % kernels.STEP_LENGTH:
            raise InvalidRequestError(
                f"the calibration has {self._pixel_count} pixels, expected a multiple of {kernels.STEP_LENGTH}"
            )
        self._tables = _create_tables(calibration, _convert_photon_energy(photon_energy_kev))
        self._tables_address = self._tables.ctypes.data
        # Now, because a compilation at the first frame would delay a detector.
        self._convert_pixels = load_kernel(kernels.convert_pixels)
        self._encode_counts = load_kernel(kernels.encode_counts, BLOCK_SIZE)

    def convert(self, raw: NDArray[Any]) -> NDArray[np.int16]:
        """Return the photon counts of `raw` as a new array of the same shape. Releases the GIL."""
        raw = self._validate_raw(raw)
        counts = np.empty(raw.shape, COUNT_DTYPE)
        self._convert_pixels(raw.ctypes.data, self._tables_address, counts.ctypes.data, raw.nbytes)
        return counts

    def compress_blocks(self, raw: NDArray[Any], output: memoryview) -> int:
        """Do `compression.compress_blocks(self.convert(raw), output)` in one pass. Releases the GIL."""
        raw = self._validate_raw(raw)
        output_address = get_output_address(output, raw.nbytes)
        return check_encoder_result(
            self._encode_counts(raw.ctypes.data, self._tables_address, output_address, raw.nbytes)
        )

    def _validate_raw(self, raw: NDArray[Any]) -> NDArray[Any]:
        """Return `raw` as a C-contiguous array. It may be flat, or have the rows in one axis or in several."""
        raw = np.ascontiguousarray(raw)
        if raw.dtype != RAW_DTYPE:
            raise InvalidRequestError(f"the image has the dtype {raw.dtype}, expected raw values of {RAW_DTYPE}")
        if raw.size != self._pixel_count or raw.shape[-1] not in (raw.size, self._shape[1]):
            raise InvalidRequestError(
                f"the image has the shape {raw.shape}, expected {self._shape[0]} rows of {self._shape[1]} pixels"
            )
        return raw


def _create_tables(calibration: Calibration, photon_energy_kev: float) -> NDArray[np.float32]:
    """Return the tables of `kernels`, aligned to a cache line."""
    memory = np.empty(2 * calibration.gains.nbytes + CACHE_LINE_SIZE, np.uint8)
    tables = memory[-memory.ctypes.data % CACHE_LINE_SIZE :][: 2 * calibration.gains.nbytes].view(np.float32)
    tables = tables.reshape(len(GAIN_CODES), -1, 2, 2, kernels.GROUP_LENGTH // 2)
    is_unmasked = calibration.pixel_mask & ~np.uint32(MaskBit.DOUBLE_SIZE) == 0
    for stage, pedestals in enumerate(calibration.pedestals):
        with np.errstate(all="ignore"):
            gains = calibration.gains[stage] * np.float32(photon_energy_kev)
            max_photons = np.maximum(pedestals, MAX_ADC_VALUE - pedestals) / np.abs(gains)
        has_count = is_unmasked & np.isfinite(gains) & (max_photons < (np.inf if stage else SATURATED_COUNT))
        for index, values in enumerate((pedestals, gains)):
            entries = np.where(has_count, values, np.float32(kernels.MASKED_ENTRY[index]))
            tables[stage, :, index] = entries.reshape(-1, kernels.GROUP_LENGTH // 2, 2).swapaxes(1, 2)
    return tables
