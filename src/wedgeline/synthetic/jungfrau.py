"""A modelled JUNGFRAU: the raw values that its modules read for known photon counts, and its true calibration.

The photons are those of `DiffractionModel` on the detector's plane, which includes the gaps between modules. A pixel at
a border between two chips collects two pixels of that plane. Every array is a pure function of `JungfrauSettings`, the
module's index and the detector's frame number, so separate processes can each model some of the modules.

Modules are numbered as slsDetectorPackage numbers them: they fill the first column, then the next.
"""

import functools
import math
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.crystfel_geometry import format_geometry
from wedgeline.formats.image_format import ImageFormat
from wedgeline.formats.nxmx import Channel
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.jungfrau.conversion import COUNT_DTYPE, INVALID_COUNT
from wedgeline.jungfrau.detector import ADC_BIT_COUNT, CHIP_SIZE, GAIN_CODES, MAX_ADC_VALUE, MODULE_SHAPE, PIXEL_SIZE
from wedgeline.jungfrau.geometry import MODULE_GAPS, create_geometry
from wedgeline.protocol.limits import validate_range
from wedgeline.synthetic.crystals import WAVELENGTH, is_laser_on
from wedgeline.synthetic.diffraction import DiffractionModel

GainStage: TypeAlias = Literal[0, 1, 2]

SPREAD_MODULE_SHAPE = (514, 1030)  # This is the size of a module in single pixels.
MAX_MODULE_COUNT = 64
PHOTON_ENERGY = 12.39842 / WAVELENGTH  # keV.
# Each of the following has one entry for each of the gain stages G0, G1 and G2.
GAIN_BITS = np.array([code << ADC_BIT_COUNT for code in GAIN_CODES], np.uint16)
MIN_PHOTON_COUNTS = (0, 25, 700)  # A pixel switches to the stage at this count.
MEAN_GAINS = (41.0, -1.45, -0.11)  # ADU per keV.
MEAN_PEDESTALS = (2500.0, 14500.0, 14800.0)  # ADU.
READ_NOISE = np.array([12.0, 4.0, 3.0], np.float32)  # ADU. It is 0.03, 0.3 and 3 photons.
COUNT_TOLERANCES = np.array([0, 2, 20])  # Read noise changes a converted count by at most this many photons.
GAIN_SPREAD = 0.03  # The relative standard deviation of the gains of pixels.
PEDESTAL_SPREAD = 250.0  # ADU.
BAD_PIXEL_FRACTION = 1e-4
BAD_PIXEL_VALUE = 0x4000 | 9000  # A bad pixel always reads this value in G1, which looks like 400 photons.
BLANK_COUNT = 8  # The backgrounds repeat after this many frames, because computing one is slower than sending it.

_MODULE_PIXEL_COUNT = math.prod(MODULE_SHAPE)


class JungfrauSettings(msgspec.Struct, frozen=True, kw_only=True, rename="simulated_{}".format):
    module_count: int = 8
    seed: int = 0
    hit_rate: float = 0.1
    repeats_crystals: bool = False  # If set, there are only `BLANK_COUNT` crystals, so that every image can be cached.

    def __post_init__(self) -> None:
        validate_range("the number of modules", self.module_count, 1, MAX_MODULE_COUNT)
        validate_range("seed", self.seed, 0, 2**64 - 1)
        validate_range("hit_rate", self.hit_rate, 0, 1)

    def to_json_parameters(self) -> dict[str, str]:
        """Return values for `rx_jsonpara`, from which a processor can restore these settings."""
        return {key: msgspec.json.encode(value).decode() for key, value in msgspec.to_builtins(self).items()}

    @classmethod
    def from_json_parameters(cls, parameters: Any) -> Self:
        if not isinstance(parameters, dict) or "simulated_seed" not in parameters:
            raise InvalidRequestError(
                "the run was not sent by `wedgeline simulate --sls`, so its crystals are not known"
            )
        return msgspec.convert(parameters, cls, strict=False)

    @property
    def grid_shape(self) -> tuple[int, int]:
        """The rows and columns of modules. The detector is as square as possible: 8 modules are 4 rows of 2."""
        column_counts = range(1, max(math.isqrt(self.module_count // 2), 1) + 1)
        column_count = max(count for count in column_counts if self.module_count % count == 0)
        return self.module_count // column_count, column_count

    def get_grid_position(self, module_index: int) -> tuple[int, int]:
        column, row = divmod(module_index, self.grid_shape[0])
        return row, column

    def is_hit(self, frame_number: int) -> bool:
        return xxh3_64_intdigest(frame_number.to_bytes(8), self.seed) < self.hit_rate * 2**64

    def get_crystal_index(self, frame_number: int) -> int | None:
        """Return the index of the frame's crystal in `DiffractionModel`, or None if the frame is no hit."""
        if not self.is_hit(frame_number):
            return None
        return frame_number % BLANK_COUNT if self.repeats_crystals else frame_number


class ModuleCalibration(NamedTuple):
    pedestals: NDArray[np.float32]  # ADU. The array is indexed by gain stage, row and column, as is the next.
    gains: NDArray[np.float32]  # ADU per keV.
    bad_pixels: NDArray[np.bool_]


class JungfrauModel:
    """The arrays that the methods return may be cached, so do not change them. `frame_number` is the detector's."""

    def __init__(self, settings: JungfrauSettings) -> None:
        self.settings = settings
        row_count, column_count = (
            count * (length + gap) - gap
            for count, length, gap in zip(settings.grid_shape, SPREAD_MODULE_SHAPE, MODULE_GAPS, strict=True)
        )
        self.plane = DiffractionModel((row_count, column_count), settings.seed)
        self._noise = np.random.default_rng([settings.seed, 4]).standard_normal(2 * _MODULE_PIXEL_COUNT, np.float32)
        self.get_calibration = functools.cache(self._compute_calibration)
        self._get_blank = functools.cache(self._compute_blank)
        self._get_spots = functools.lru_cache(BLANK_COUNT)(self.plane.compute_spots)

    def get_module_origin(self, module_index: int) -> tuple[int, int]:
        """Return the row and column of the module's first pixel on the detector's plane."""
        row, column = self.settings.get_grid_position(module_index)
        return row * (SPREAD_MODULE_SHAPE[0] + MODULE_GAPS[0]), column * (SPREAD_MODULE_SHAPE[1] + MODULE_GAPS[1])

    def locate_pixels(
        self, module_index: int, rows: NDArray[Any], columns: NDArray[Any]
    ) -> tuple[NDArray[np.bool_], NDArray[Any]]:
        """Return which of these pixels of the plane lie on the module, and the flat offsets of those in its image."""
        first_row, first_column = self.get_module_origin(module_index)
        rows, columns = rows - first_row, columns - first_column
        is_inside = (rows >= 0) & (rows < SPREAD_MODULE_SHAPE[0]) & (columns >= 0) & (columns < SPREAD_MODULE_SHAPE[1])
        return is_inside, _PIXEL_INDEXES[rows[is_inside]] * MODULE_SHAPE[1] + _PIXEL_INDEXES[columns[is_inside]]

    def compute_photons(self, module_index: int, frame_number: int) -> NDArray[np.uint16]:
        """Return the photons that each pixel of the module collects, whether or not the pixel is bad."""
        photons = self._get_blank(module_index, frame_number % BLANK_COUNT)[0].copy()
        photons.put(*self._compute_spot_pixels(module_index, frame_number))
        return photons

    def compute_raw_image(self, module_index: int, frame_number: int) -> NDArray[np.uint16]:
        """Return what the module reads for `compute_photons`."""
        image = self._get_blank(module_index, frame_number % BLANK_COUNT)[1]
        if self.settings.is_hit(frame_number):
            offsets, photons = self._compute_spot_pixels(module_index, frame_number)
            image = image.copy()
            image.put(offsets, self._read_pixels(module_index, frame_number % BLANK_COUNT, offsets, photons))
        return image

    def compute_dark_image(self, module_index: int, frame_number: int, stage: GainStage) -> NDArray[np.uint16]:
        """Return what the module reads without photons, if it is forced into `stage`. Each frame has its own noise."""
        calibration = self.get_calibration(module_index)
        noise = self._get_noise(module_index, frame_number).reshape(MODULE_SHAPE)
        image: NDArray[np.uint16] = np.rint(calibration.pedestals[stage] + READ_NOISE[stage] * noise).astype(np.uint16)
        image |= GAIN_BITS[stage]
        image[calibration.bad_pixels] = BAD_PIXEL_VALUE
        return image

    def compare_counts(self, module_index: int, frame_number: int, counts: NDArray[Any]) -> NDArray[np.bool_]:
        """Return for each pixel whether its converted count is right: the known photons, or invalid if it is bad."""
        photons = self.compute_photons(module_index, frame_number)
        is_close = abs(counts.astype(int) - photons) <= COUNT_TOLERANCES[get_gain_stages(photons)]
        return np.asarray(np.where(self.get_calibration(module_index).bad_pixels, counts == INVALID_COUNT, is_close))

    def write_gain_files(self, directory: Path) -> list[Path]:
        """Write the vendor's gain file for each module, and return the paths. Their names sort in module order."""
        paths = [directory / f"gains-{index:02}.bin" for index in range(self.settings.module_count)]
        for index, path in enumerate(paths):
            self.get_calibration(index).gains.astype("<f8").tofile(path)
        return paths

    def write_geometry_file(self, directory: Path) -> Path:
        """Write the detector's geometry in CrystFEL's format, and return the path."""
        shape, distance = (self.settings.module_count, *MODULE_SHAPE), self.plane.distance * PIXEL_SIZE
        geometry = create_geometry(*self.settings.grid_shape, wavelength=WAVELENGTH, distance=distance)
        start = parse_start(ImageFormat(shape, COUNT_DTYPE, geometry=geometry).encode_start())
        path = directory / "detector.geom"
        path.write_text(format_geometry(Channel(start.channels[0], shape, COUNT_DTYPE.str, "bslz4"), start))
        return path

    def _compute_calibration(self, module_index: int) -> ModuleCalibration:
        generator = np.random.default_rng([self.settings.seed, 5, module_index])
        # The deviations are clipped, so that no ADC value of a dark image is out of range.
        deviations = generator.standard_normal((2, 3, *MODULE_SHAPE), np.float32).clip(-4, 4)
        return ModuleCalibration(
            np.array(MEAN_PEDESTALS, np.float32)[:, None, None] + PEDESTAL_SPREAD * deviations[0],
            np.array(MEAN_GAINS, np.float32)[:, None, None] * (1 + GAIN_SPREAD * deviations[1]),
            generator.random(MODULE_SHAPE, np.float32) < BAD_PIXEL_FRACTION,
        )

    def _compute_blank(self, module_index: int, blank_index: int) -> tuple[NDArray[np.uint16], NDArray[np.uint16]]:
        """Return the photons and the raw values."""
        row, column = self.get_module_origin(module_index)
        means = self.plane.background[row : row + SPREAD_MODULE_SHAPE[0], column : column + SPREAD_MODULE_SHAPE[1]]
        for axis, length in enumerate(MODULE_SHAPE):
            means = np.add.reduceat(means, np.searchsorted(_PIXEL_INDEXES, np.arange(length)), axis)
        generator = np.random.default_rng([self.settings.seed, 6, module_index, blank_index])
        photons = np.asarray(generator.poisson(means), np.uint16)
        image = self._read_pixels(module_index, blank_index, np.arange(_MODULE_PIXEL_COUNT), photons.ravel())
        return photons, image.reshape(MODULE_SHAPE)

    def _compute_spot_pixels(self, module_index: int, frame_number: int) -> tuple[NDArray[Any], NDArray[np.uint16]]:
        """Return the flat offsets of the module's pixels in Bragg spots, and their photons with the background."""
        if (crystal_index := self.settings.get_crystal_index(frame_number)) is None:
            return np.empty(0, int), np.empty(0, np.uint16)
        plane_offsets, counts = self._get_spots(crystal_index, is_laser_on(crystal_index))
        is_inside, offsets = self.locate_pixels(module_index, *np.divmod(plane_offsets, self.plane.shape[1]))
        offsets, offset_indexes = np.unique(offsets, return_inverse=True)
        background = self._get_blank(module_index, frame_number % BLANK_COUNT)[0].take(offsets)
        return offsets, (background + np.bincount(offset_indexes, counts[is_inside])).astype(np.uint16)

    def _read_pixels(
        self, module_index: int, noise_index: int, offsets: NDArray[Any], photons: NDArray[np.uint16]
    ) -> NDArray[np.uint16]:
        calibration = self.get_calibration(module_index)
        stages = get_gain_stages(photons)
        entries = stages * _MODULE_PIXEL_COUNT + offsets
        values = calibration.pedestals.take(entries) + calibration.gains.take(entries) * photons * PHOTON_ENERGY
        values += READ_NOISE[stages] * self._get_noise(module_index, noise_index)[offsets]
        raw_values = np.rint(values).clip(0, MAX_ADC_VALUE).astype(np.uint16) | GAIN_BITS[stages]
        return np.where(calibration.bad_pixels.take(offsets), np.uint16(BAD_PIXEL_VALUE), raw_values)

    def _get_noise(self, module_index: int, noise_index: int) -> NDArray[np.float32]:
        """Return a standard normal value for each pixel. Taking a slice is much faster than drawing new values."""
        start = xxh3_64_intdigest(noise_index.to_bytes(8), module_index) % _MODULE_PIXEL_COUNT
        return self._noise[start : start + _MODULE_PIXEL_COUNT]


def get_gain_stages(photons: NDArray[np.uint16]) -> NDArray[np.intp]:
    """Return the gain stage, from 0 to 2, in which a pixel reads each count."""
    return (photons >= MIN_PHOTON_COUNTS[1]).astype(np.intp) + (photons >= MIN_PHOTON_COUNTS[2])


def _list_pixel_indexes() -> NDArray[np.intp]:
    """Return the index of the module's pixel at each distance from its edge. This serves rows and columns."""
    indexes = np.arange(MODULE_SHAPE[1])
    is_double = np.isin(indexes % CHIP_SIZE, (0, CHIP_SIZE - 1))
    is_double[[0, -1]] = False
    return np.repeat(indexes, 1 + is_double)


_PIXEL_INDEXES = _list_pixel_indexes()
IS_DOUBLE_SIZE = np.outer(np.bincount(_PIXEL_INDEXES[: SPREAD_MODULE_SHAPE[0]]), np.bincount(_PIXEL_INDEXES)) > 1
