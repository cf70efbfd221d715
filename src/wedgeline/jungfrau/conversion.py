"""Converts raw values to photon counts."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.compression import compress_blocks
from wedgeline.formats.geometry_correction import ENERGY_WAVELENGTH_PRODUCT
from wedgeline.jungfrau.calibration import Calibration, MaskBit
from wedgeline.jungfrau.detector import ADC_BIT_COUNT, MAX_ADC_VALUE, PADDING_VALUE, SATURATED_VALUES

COUNT_DTYPE = np.dtype("<i2")
INVALID_COUNT = -(2**15)
SATURATED_COUNT = 2**15 - 1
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
    """Thread-safe. `rows` limits it to those rows of the module stack, where module `m` starts at row `512 * m`."""

    def __init__(self, calibration: Calibration, photon_energy_kev: float, rows: range | None = None) -> None:
        column_count = calibration.shape[-1]
        row_count = calibration.pixel_mask.size // column_count
        rows = range(row_count) if rows is None else rows
        if not (rows.step == 1 and 0 <= rows.start < rows.stop <= row_count):
            raise InvalidRequestError(f"rows is {rows}, expected a part of the {row_count} rows of the calibration")
        pixels = slice(rows.start * column_count, rows.stop * column_count)
        self._pedestals = calibration.pedestals.reshape(3, -1)[:, pixels].copy()
        self._gains = calibration.gains.reshape(3, -1)[:, pixels] * np.float32(
            _convert_photon_energy(photon_energy_kev)
        )
        self._pedestals[:, calibration.pixel_mask.reshape(-1)[pixels] | MaskBit.DOUBLE_SIZE != MaskBit.DOUBLE_SIZE] = (
            np.nan
        )

    def convert(self, raw: NDArray[Any]) -> NDArray[np.int16]:
        """Return the photon counts of `raw` as a new array of the same shape."""
        values = raw.reshape(-1)
        codes, indexes = values >> ADC_BIT_COUNT, np.arange(values.size)
        stages = np.minimum(codes, 2)
        with np.errstate(all="ignore"):
            counts = np.rint(
                ((values & MAX_ADC_VALUE) - self._pedestals[stages, indexes]) / self._gains[stages, indexes]
            )
        counts[np.isin(values, SATURATED_VALUES) & ~np.isnan(counts)] = SATURATED_COUNT
        counts[np.isnan(counts) | (codes == 2) | (values == PADDING_VALUE)] = INVALID_COUNT
        return counts.clip(INVALID_COUNT, SATURATED_COUNT).astype(COUNT_DTYPE).reshape(raw.shape)  # type: ignore[no-any-return]

    def compress_blocks(self, raw: NDArray[Any], output: memoryview) -> int:
        """Do `compress_blocks(self.convert(raw), output)`."""
        return compress_blocks(self.convert(raw), output)
