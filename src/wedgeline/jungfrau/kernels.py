"""The kernels that sum dark frames, and that convert raw values to photon counts as `jungfrau.conversion` states.

A kernel handles `GROUP_LENGTH` pixels at once. Each gain stage has a *table*, which holds for each group its pedestals
and then its gains in ADU per photon, as `F32`. The three tables follow each other. Those of G1 and G2 are read only for
a group that has a pixel outside G0, so a pixel usually costs 10 bytes of memory traffic.
"""

from llvmlite import ir

from wedgeline.formats.kernels.builder import F32, I16, I32, I64, FunctionBuilder, Value
from wedgeline.formats.kernels.chunks import encode_block, get_workspace_size
from wedgeline.jungfrau.detector import (
    ADC_BIT_COUNT,
    GAIN_CODES,
    INVALID_COUNT,
    MAX_ADC_VALUE,
    PADDING_VALUE,
    SATURATED_COUNT,
    SATURATED_VALUES,
)

GROUP_LENGTH = 32
PIXEL_SIZE = 2  # Bytes of a raw value, and of a count.
TABLE_SCALE = 4  # A table has this many bytes for each byte of raw values.
SUM_COUNT = 3
_PIXELS, _INTEGERS, _SUMS, _FLOATS = (ir.VectorType(element, GROUP_LENGTH) for element in (I16, I32, I64, F32))
# The last bit of a float of this size has the value 1. So adding it rounds, and leaves the integer in the low bits.
_ROUNDING_OFFSET = 3 << 22


def convert_pixels(code: FunctionBuilder, raw: Value, tables: Value, output: Value, size: Value) -> Value:
    """Write the counts of `size` bytes of raw values, which are whole groups, to `output`."""
    _convert_groups(code, raw, tables, size * TABLE_SCALE, output, size)
    return size


def encode_counts(
    code: FunctionBuilder, block_size: int, raw: Value, tables: Value, output: Value, size: Value
) -> Value:
    """Do `convert_pixels` and `chunks.encode_blocks` for one block after the other, so the counts stay in the cache.

    `output` and the result are those of `chunks.encode_blocks`.
    """
    counts = code.allocate_memory(block_size + get_workspace_size(block_size))
    code.return_if(counts == 0, -1)
    target = code.create_variable(output)
    with code.loop_range(0, size, block_size) as offset:
        current_size = code.select_minimum(size - offset, block_size)
        _convert_groups(code, raw + offset, tables + offset * TABLE_SCALE, size * TABLE_SCALE, counts, current_size)
        next_raw = raw + offset + block_size

        def prefetch_input(next_offset: Value) -> None:
            code.prefetch(next_raw + next_offset)

        encode_block(code, PIXEL_SIZE, counts, current_size, target, counts + block_size, prefetch_input)
    code.free_memory(counts)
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
    code: FunctionBuilder, raw: Value, tables: Value, table_size: Value, output: Value, size: Value
) -> None:
    with code.loop_range(0, size, GROUP_LENGTH * PIXEL_SIZE) as offset:
        values, entry = code.load(raw + offset, _PIXELS), tables + offset * TABLE_SCALE
        # Flipping the sign bit makes the comparison unsigned.
        is_special = values ^ 0x8000 >= SATURATED_VALUES[0] - 0x8000
        with code.branch_if_else(is_special.pack_bits() == 0, is_likely=True) as (if_plain, if_special):
            with if_plain:
                code.store(output + offset, _compute_counts(code, values, *_load_entry(code, entry)))
            with if_special:
                code.store(output + offset, _convert_any_values(code, values, entry, table_size))


def _load_entry(code: FunctionBuilder, entry: Value) -> tuple[Value, Value]:
    """Return the pedestals and the gains of one group."""
    return code.load(entry, _FLOATS), code.load(entry + 4 * GROUP_LENGTH, _FLOATS)


def _convert_any_values(code: FunctionBuilder, values: Value, entry: Value, table_size: Value) -> Value:
    gain_codes = values >> ADC_BIT_COUNT
    pedestals, gains = _load_entry(code, entry)
    is_valid, is_saturated = gain_codes == GAIN_CODES[0], values == SATURATED_VALUES[0]
    for stage in (1, 2):
        is_in_stage = gain_codes == GAIN_CODES[stage]
        stage_pedestals, stage_gains = _load_entry(code, entry + table_size * stage)
        pedestals = code.select(is_in_stage, stage_pedestals, pedestals)
        gains = code.select(is_in_stage, stage_gains, gains)
        is_valid |= is_in_stage
        is_saturated |= values == SATURATED_VALUES[stage]
    counts = _compute_counts(code, values & MAX_ADC_VALUE, pedestals, gains)
    counts = code.select(is_saturated, SATURATED_COUNT, counts)
    is_valid &= (values != PADDING_VALUE) & (pedestals == pedestals)
    return code.select(is_valid, counts, INVALID_COUNT)


def _compute_counts(code: FunctionBuilder, adc_values: Value, pedestals: Value, gains: Value) -> Value:
    """A pedestal of NaN gives `INVALID_COUNT`, because its comparison with that lower limit is false."""
    photons = (adc_values.extend(_INTEGERS).convert(_FLOATS) - pedestals) / gains
    photons = code.select_maximum(photons, INVALID_COUNT)
    photons = code.select_minimum(photons, SATURATED_COUNT)
    return (photons + _ROUNDING_OFFSET).reinterpret(_INTEGERS).truncate(_PIXELS)
