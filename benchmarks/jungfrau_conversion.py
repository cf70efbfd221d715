"""What a raw JUNGFRAU frame costs on one core: `python -m benchmarks.jungfrau_conversion`.

It times conversion, masking and compression beside a plain read of the same bytes, and beside aare's conversion alone.
aare must be importable; it is no dependency. Every count is first compared with aare's.
"""

import statistics
import time
from collections.abc import Callable

import aare
import cyclopts
import numpy as np

from wedgeline.formats.compression import (
    compress_blocks,
    decompress_chunk,
    encode_chunk_header,
    get_max_blocks_size,
)
from wedgeline.formats.kernels import compiler
from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE, I64, create_vector_type
from wedgeline.jungfrau.calibration import Calibration, MaskBit
from wedgeline.jungfrau.conversion import COUNT_DTYPE, Converter
from wedgeline.jungfrau.detector import ADC_BIT_COUNT, GAIN_CODES, INVALID_COUNT, MAX_ADC_VALUE, MODULE_SHAPE
from wedgeline.synthetic.diffraction import DiffractionModel

PHOTON_ENERGY_KEV = 12.4
PEDESTALS, GAINS, NOISE = (1500, 14_000, 14_500), (40, -1.5, -0.1), (12, 5, 5)  # ADU, ADU/keV and ADU.
SWITCH_COUNTS = (25, 600)  # A pixel enters G1 and G2 at these photon counts.
MASKED_FRACTION = 1e-3
FRAME_COUNT = 16  # With the tables, far more than any cache holds.


def create_calibration(module_count: int, generator: np.random.Generator) -> Calibration:
    shape = (module_count, *MODULE_SHAPE)
    pedestals = np.stack([generator.normal(mean, 200, shape) for mean in PEDESTALS])
    gains = np.stack([mean * generator.normal(1, 0.03, shape) for mean in GAINS])
    mask = (generator.random(shape) < MASKED_FRACTION) * MaskBit.NOISY.value
    return Calibration(pedestals, gains, np.zeros_like(gains), mask)


def create_raw_frames(calibration: Calibration, brightness: float, generator: np.random.Generator) -> np.ndarray:
    """Every frame is a hit. `brightness` multiplies the photon counts."""
    model = DiffractionModel((calibration.pixel_mask.size // 2048, 2048))
    frames = []
    for index in range(FRAME_COUNT):
        photons = model.add_crystal(model.compute_blank(index), index).reshape(calibration.shape)
        photons = photons if brightness == 1 else generator.poisson(photons * brightness)
        stages = np.searchsorted(SWITCH_COUNTS, photons, "right")
        signal = photons * PHOTON_ENERGY_KEV * np.choose(stages, calibration.gains)
        values = np.choose(stages, calibration.pedestals) + signal + generator.normal(0, np.take(NOISE, stages))
        adc_values = np.rint(values).clip(1, MAX_ADC_VALUE - 1).astype("u2")
        frames.append(adc_values | np.take(GAIN_CODES, stages).astype("u2") << ADC_BIT_COUNT)
    return np.stack(frames)


def read_memory(code, raw, tables, size):
    """The roofline: load the raw values and the table of G0, and compute nothing."""
    vector_type = create_vector_type(I64, CACHE_LINE_SIZE)
    total = code.create_variable(code.create_constant(0, vector_type))
    with code.loop_range(0, size, CACHE_LINE_SIZE) as offset:
        for address in (raw + offset, *(tables + offset * 4 + index * CACHE_LINE_SIZE for index in range(4))):
            total.increment(code.load(address, vector_type))
    return code.sum_elements(total)


def time_frames(process_frame: Callable[[np.ndarray], object], frames: np.ndarray) -> float:
    """Return the median CPU milliseconds of a frame. They include the thread that aare starts."""
    durations = []
    for frame in [*frames, *frames]:
        start_time = time.process_time()
        process_frame(frame)
        durations.append(time.process_time() - start_time)
    return 1000 * statistics.median(durations)


def main(module_count: int = 8, brightness: float = 1, repeat_count: int = 3) -> None:
    generator = np.random.default_rng(0)
    calibration = create_calibration(module_count, generator)
    frames = create_raw_frames(calibration, brightness, generator)
    converter, output = Converter(calibration, PHOTON_ENERGY_KEV), bytearray(get_max_blocks_size(frames[0].nbytes))
    pedestals = calibration.pedestals.reshape(3, -1, MODULE_SHAPE[1])
    gains = calibration.gains.reshape(pedestals.shape) * np.float32(PHOTON_ENERGY_KEV)

    def convert_with_aare(frame: np.ndarray) -> np.ndarray:
        return aare.apply_calibration(frame.reshape(1, *pedestals.shape[1:]), pd=pedestals, cal=gains, n_threads=1)

    sizes = []
    for frame in frames:
        sizes.append(converter.compress_blocks(frame, memoryview(output)))
        chunk = memoryview(encode_chunk_header(frame.nbytes) + output[: sizes[-1]])
        expected = np.where(
            calibration.pixel_mask, INVALID_COUNT, np.rint(convert_with_aare(frame)).reshape(frame.shape)
        )
        assert np.array_equal(decompress_chunk(chunk, "bslz4", frame.shape, COUNT_DTYPE), expected)
        assert np.array_equal(converter.convert(frame), expected)
    tables, read_kernel = np.ones(4 * frames[0].nbytes, "u1"), compiler.load_kernel(read_memory)
    variants = {
        "aare": convert_with_aare,
        "one pass": lambda frame: converter.compress_blocks(frame, memoryview(output)),
        "two passes": lambda frame: compress_blocks(converter.convert(frame), memoryview(output)),
        "convert only": converter.convert,
        "read only": lambda frame: read_kernel(frame.ctypes.data, tables.ctypes.data, frame.nbytes),
    }
    print(
        f"{compiler.target.cpu_name}, {module_count} modules, {(frames > MAX_ADC_VALUE).mean():.3%} outside G0: "
        f"all {frames.size:,} counts equal aare's; compression ratio {frames.nbytes / sum(sizes):.2f}"
    )
    for _ in range(repeat_count):
        durations = {name: time_frames(function, frames) for name, function in variants.items()}
        columns = ", ".join(f"{name} {duration:.2f}" for name, duration in durations.items())
        print(f"ms: {columns}; one pass / aare = {durations['one pass'] / durations['aare']:.3f}")


if __name__ == "__main__":
    cyclopts.run(main)
