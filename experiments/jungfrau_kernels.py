"""Variants of the JUNGFRAU kernel: `python -m experiments.jungfrau_kernels`. It needs aare, as does the benchmark.

journal/decisions/jungfrau-conversion.md has the figures. Each variant changes one thing in `kernels.encode_counts`.
"""

from typing import NamedTuple

import cyclopts
import numpy as np

from benchmarks.jungfrau_conversion import PHOTON_ENERGY_KEV, create_calibration, create_raw_frames, time_frames
from wedgeline.formats.compression import (
    BLOCK_SIZE,
    decompress_chunk,
    encode_chunk_header,
    get_address,
    get_max_blocks_size,
)
from wedgeline.formats.kernels import compiler
from wedgeline.formats.kernels.chunks import encode_block, get_workspace_size
from wedgeline.jungfrau import kernels
from wedgeline.jungfrau.conversion import COUNT_DTYPE, Converter
from wedgeline.jungfrau.kernels import _FLOATS, _INTEGERS, _PAIRS, _PIXELS, GROUP_LENGTH


class Variant(NamedTuple):
    """The defaults are the product's kernel."""

    is_interleaved: bool = True  # Otherwise a whole block is converted before it is encoded.
    distance: int = kernels.PREFETCH_DISTANCE
    raw_line_count: int = 0  # Lines of the next block that LZ4 prefetches for each line of planes, as is the next.
    table_line_count: int = 2  # The whole table has 4.
    is_compact: bool = False  # The table of G0 has 16 bits for the pedestal and 16 for the gain.


VARIANTS = {
    "product": Variant(),
    "whole blocks": Variant(is_interleaved=False),
    "no prefetch": Variant(distance=0, table_line_count=0),
    **{f"distance {distance}": Variant(distance=distance) for distance in (0, 512, 1024, 4096)},
    **{f"table lines {count}": Variant(table_line_count=count) for count in (0, 1, 4)},
    **{f"raw, table lines {count}": Variant(raw_line_count=1, table_line_count=count) for count in (0, 1, 2)},
    "compact": Variant(is_compact=True, table_line_count=1),
}


def encode_counts(code, variant, raw, tables, compact_table, output, size):
    counts, target = code.allocate_memory(BLOCK_SIZE + get_workspace_size(BLOCK_SIZE)), code.create_variable(output)
    table, scale = (compact_table, 2) if variant.is_compact else (tables, 4)

    def convert_range(start, count_size):
        with code.loop_range(0, count_size, 64) as count_offset:
            offset, address = start + count_offset, counts + count_offset
            pixels, entry = code.load(raw + offset, _PIXELS), table + offset * scale
            if variant.distance:
                code.prefetch(raw + offset + variant.distance)
                for line_index in range(scale):
                    code.prefetch(entry + (variant.distance * scale + 64 * line_index))
            pairs = pixels.reinterpret(_PAIRS)
            values = (pairs & 0xFFFF).shuffle(pairs >> 16, range(GROUP_LENGTH))
            with code.branch_if_else((pixels ^ 0x8000 >= 0x3FFF - 0x8000).pack_bits() == 0, True) as (plain, special):
                with plain:
                    photons = kernels._compute_photons(values, *load_entry(code, entry, variant.is_compact))
                    kernels._store_counts(code, address, photons)
                with special:
                    photons = kernels._convert_any_values(code, values, tables + offset * 4, size * 4)
                    kernels._store_counts(code, address, photons)
        return counts

    with code.loop_range(0, size, BLOCK_SIZE) as block_offset:
        if not variant.is_interleaved:
            convert_range(block_offset, BLOCK_SIZE)

        def get_counts(offset, count_size):
            return convert_range(block_offset + offset, count_size) if variant.is_interleaved else counts + offset

        def prefetch_input(offset):
            next_offset = block_offset + BLOCK_SIZE
            inputs = (
                (raw + next_offset, variant.raw_line_count),
                (table + next_offset * scale, variant.table_line_count),
            )
            for start, line_count in inputs:
                for line_index in range(line_count):
                    code.prefetch(start + offset * line_count + 64 * line_index)

        encode_block(code, 2, get_counts, code.create_constant(BLOCK_SIZE), target, counts + BLOCK_SIZE, prefetch_input)
    code.free_memory(counts)
    return target - output


def load_entry(code, entry, is_compact):
    if not is_compact:
        return kernels._load_entry(code, entry)
    words = code.load(entry, _INTEGERS)
    return (words & 0xFFFF).convert(_FLOATS) * 0.25, (words >> 16).convert(_FLOATS) * (1 / 64)


def create_compact_table(tables):
    """A masked pixel would need one more instruction. Without it, its count is wrong, and the check below skips it."""
    pedestals, gains = np.rint(tables[0, :, 0] * 4), np.rint(tables[0, :, 1] * 64)
    return pedestals.clip(0, 0xFFFF).astype("u4") | gains.clip(0, 0xFFFF).astype("u4") << 16


def main(module_count: int = 8, brightness: float = 1) -> None:
    generator = np.random.default_rng(0)
    calibration = create_calibration(module_count, generator)
    frames, converter = create_raw_frames(calibration, brightness, generator), Converter(calibration, PHOTON_ENERGY_KEV)
    compact_table, output = create_compact_table(converter._tables), bytearray(get_max_blocks_size(frames[0].nbytes))
    addresses = converter._tables.ctypes.data, compact_table.ctypes.data, get_address(output)
    functions = {}
    for name, variant in VARIANTS.items():
        kernel = compiler.load_kernel(encode_counts, variant)
        functions[name] = lambda frame, kernel=kernel: kernel(frame.ctypes.data, *addresses, frame.nbytes)
        size = functions[name](frames[0])
        chunk = memoryview(encode_chunk_header(frames[0].nbytes) + output[:size])
        errors = decompress_chunk(chunk, "bslz4", frames[0].shape, COUNT_DTYPE) - converter.convert(frames[0])
        assert np.abs(errors[calibration.pixel_mask == 0]).max() <= 1 if variant.is_compact else not errors.any()
    rounds = [{name: time_frames(function, frames) for name, function in functions.items()} for _ in range(3)]
    print(f"{compiler.target.cpu_name}, {module_count} modules, ms for a frame")
    for name in functions:
        print(f"{name}:", *(f"{durations[name]:.2f}" for durations in rounds))


if __name__ == "__main__":
    cyclopts.run(main)
