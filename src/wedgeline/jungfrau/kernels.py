"""The kernels that sum dark frames, and that convert raw values to photon counts as `jungfrau.conversion` states.

A kernel handles a *group* of `GROUP_LENGTH` pixels at once. Each gain stage has a *table*, which holds for each group
its pedestals and then its gains in ADU per photon, as `F32`. Both list the even pixels before the odd ones, because
that is the cheapest order in which to widen 16-bit values. The three tables follow each other.

Nearly every group has only unsaturated pixels in G0. It needs neither the other tables nor any test, because the table
of G0 gives a count in the range of int16 for every ADC value, and `MASKED_ENTRY` gives `INVALID_COUNT`.
"""

from llvmlite import ir

from wedgeline.formats.kernels.builder import CACHE_LINE_SIZE, F32, I16, I32, I64, FunctionBuilder, Operand, Value
from wedgeline.formats.kernels.chunks import encode_block, get_workspace_size
from wedgeline.jungfrau.detector import (
    ADC_BIT_COUNT,
    GAIN_CODES,
    INVALID_COUNT,
    MAX_ADC_VALUE,
    MODULE_SHAPE,
    PADDING_VALUE,
    SATURATED_COUNT,
    SATURATED_VALUES,
)

GROUP_LENGTH = 32
PIXEL_SIZE = 2  # Bytes of a raw value, and of a count.
TABLE_SCALE = 4  # A table has this many bytes for each byte of raw values.
SUM_COUNT = 3
# The conversion kernels take a multiple of this many pixels, which is the most that the encoder asks for at once.
STEP_LENGTH = 8 * CACHE_LINE_SIZE
MASKED_ENTRY = (2.0**35, 2.0**20)  # The pedestal and the gain of a pixel that has no count.
PREFETCH_DISTANCE = 2048  # Bytes of raw values. journal/decisions/jungfrau-conversion.md compares the prefetches.
_PIXELS, _INTEGERS, _SUMS, _FLOATS = (ir.VectorType(element, GROUP_LENGTH) for element in (I16, I32, I64, F32))
_PAIRS = ir.VectorType(I32, GROUP_LENGTH // 2)
# The last bit of a float of this size has the value 1. So adding it rounds, and leaves the integer in the low bits.
_ROUNDING_OFFSET = 3 << 22


def convert_pixels(code: FunctionBuilder, raw: Value, tables: Value, output: Value, size: Value) -> Value:
    """Write the counts of `size` bytes of raw values to `output`."""
    _convert_groups(code, raw, tables, size * TABLE_SCALE, output, size)
    return size


def encode_counts(
    code: FunctionBuilder, block_size: int, raw: Value, tables: Value, output: Value, size: Value
) -> Value:
    """Like `chunks.encode_blocks` on the result of `convert_pixels`, with the same `output` and result.

    Pixels are converted as the encoder asks for them, so the memory is read while the processor shuffles.
    """
    workspace = code.allocate_memory(get_workspace_size(block_size))
    code.return_if(workspace == 0, -1)
    counts, target = code.allocate_on_stack(STEP_LENGTH * PIXEL_SIZE), code.create_variable(output)
    with code.loop_range(0, size, block_size) as block_offset:
        block, block_table = raw + block_offset, tables + block_offset * TABLE_SCALE

        def get_counts(offset: Value, count_size: int) -> Value:
            _convert_groups(
                code, block + offset, block_table + offset * TABLE_SCALE, size * TABLE_SCALE, counts, count_size
            )
            return counts

        def prefetch_next_table(offset: Value) -> None:
            """Half of it arrives while LZ4 needs no memory. All of it would displace the planes from the cache."""
            for line_offset in (0, CACHE_LINE_SIZE):
                code.prefetch(block_table + offset * 2 + (block_size * TABLE_SCALE + line_offset))

        current_size = code.select_minimum(size - block_offset, block_size)
        encode_block(code, PIXEL_SIZE, get_counts, current_size, target, workspace, prefetch_next_table)
    code.free_memory(workspace)
    return target - output


def add_samples(code: FunctionBuilder, raw: Value, sums: Value, size: Value) -> Value:
    """Add `size` bytes of raw values, which are whole groups, to the `I64` array `sums`.

    Its axes are the gain stage, the group, the power of the ADC value from 0 to 2, and the pixel.
    """
    sum_size = 8 * GROUP_LENGTH
    sums_scale = SUM_COUNT * sum_size // (GROUP_LENGTH * PIXEL_SIZE)
    with code.loop_range(0, size, GROUP_LENGTH * PIXEL_SIZE) as offset:
        values = code.load(raw + offset, _PIXELS)
        for stage, gain_code in enumerate(GAIN_CODES):
            is_sample = (values >> ADC_BIT_COUNT == gain_code) & (values != SATURATED_VALUES[stage])
            is_sample &= values != PADDING_VALUE
            with code.branch_if(is_sample.pack_bits() != 0):
                adc_values = code.select(is_sample, values & MAX_ADC_VALUE, 0).extend(_INTEGERS)
                for power, terms in enumerate([is_sample, adc_values, adc_values * adc_values]):
                    address = sums + (size * stage + offset) * sums_scale + power * sum_size
                    code.store(address, code.load(address, _SUMS) + terms.extend(_SUMS))
    return size


def _convert_groups(
    code: FunctionBuilder, raw: Value, tables: Value, table_size: Value, output: Value, size: Operand
) -> None:
    with code.loop_range(0, size, GROUP_LENGTH * PIXEL_SIZE) as offset:
        address, entry = raw + offset, tables + offset * TABLE_SCALE
        code.prefetch(address + PREFETCH_DISTANCE)
        for line_index in range(TABLE_SCALE):
            code.prefetch(entry + (PREFETCH_DISTANCE * TABLE_SCALE + line_index * CACHE_LINE_SIZE))
        pixels = code.load(address, _PIXELS)
        pairs = pixels.reinterpret(_PAIRS)
        values = (pairs & 0xFFFF).shuffle(pairs >> 16, range(GROUP_LENGTH))
        is_special = pixels ^ 0x8000 >= SATURATED_VALUES[0] - 0x8000  # Flipping the sign bit makes it unsigned.
        with code.branch_if_else(is_special.pack_bits() == 0, is_likely=True) as (if_plain, if_special):
            with if_plain:
                _store_counts(code, output + offset, _compute_photons(values, *_load_entry(code, entry)))
            with if_special:
                _store_counts(code, output + offset, _convert_any_values(code, values, entry, table_size))


def _load_entry(code: FunctionBuilder, entry: Value) -> tuple[Value, Value]:
    """Return the pedestals and the gains of one group."""
    return code.load(entry, _FLOATS), code.load(entry + 4 * GROUP_LENGTH, _FLOATS)


def _compute_photons(adc_values: Value, pedestals: Value, gains: Value) -> Value:
    return (adc_values.convert(_FLOATS) - pedestals) / gains


def _convert_any_values(code: FunctionBuilder, values: Value, entry: Value, table_size: Value) -> Value:
    """Return the unrounded counts of one group, in the range of int16."""
    gain_codes = values >> ADC_BIT_COUNT
    pedestals, gains = _load_entry(code, entry)
    is_valid, is_saturated = gain_codes == GAIN_CODES[0], values == SATURATED_VALUES[0]
    stage_entry = entry
    for stage in (1, 2):
        is_in_stage = gain_codes == GAIN_CODES[stage]
        # Without a pixel in this stage, an entry that is in the cache serves as well.
        stage_entry = code.select(is_in_stage.pack_bits() != 0, entry + table_size * stage, stage_entry)
        stage_pedestals, stage_gains = _load_entry(code, stage_entry)
        pedestals = code.select(is_in_stage, stage_pedestals, pedestals)
        gains = code.select(is_in_stage, stage_gains, gains)
        is_valid |= is_in_stage
        is_saturated |= values == SATURATED_VALUES[stage]
    for line_index in range(TABLE_SCALE):  # Spots and rings continue in the next row.
        code.prefetch(stage_entry + (MODULE_SHAPE[1] * PIXEL_SIZE * TABLE_SCALE + line_index * CACHE_LINE_SIZE))
    photons = _compute_photons(values & MAX_ADC_VALUE, pedestals, gains)
    photons = code.select_minimum(code.select_maximum(photons, INVALID_COUNT), SATURATED_COUNT)
    is_valid &= (values != PADDING_VALUE) & (pedestals != MASKED_ENTRY[0])
    return code.select(is_valid, code.select(is_saturated, SATURATED_COUNT, photons), INVALID_COUNT)


def _store_counts(code: FunctionBuilder, address: Value, photons: Value) -> None:
    counts = (photons + _ROUNDING_OFFSET).reinterpret(_INTEGERS)
    even, odd = (counts.shuffle(counts, range(start, start + _PAIRS.count)) for start in (0, _PAIRS.count))
    code.store(address, even & 0xFFFF | odd << 16)
