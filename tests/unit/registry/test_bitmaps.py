import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from wedgeline.protocol.placement import Partition
from wedgeline.registry.bitmaps import expand_blocks, find_full_blocks, find_overlapping_blocks, select_partition
from wedgeline.registry.clock import RateMeter
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.schema import FrameSetRecord


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 300_000)), st.integers(0, 7), st.integers(1, 8), st.integers(1, 100_000))
def test_partition_mask_matches_membership(numbers, index, count, block_size):
    partition = Partition(index % count, count, block_size)
    assert set(select_partition(BitMap(numbers), partition)) == {number for number in numbers if number in partition}


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 60), st.sets(st.integers(0, 60), max_size=8), st.integers(1, 12), st.booleans())
def test_full_wedges_match_their_definition(frame_count, missing, wedge_size, is_finished):
    frame_set = FrameSet(FrameSetRecord(1, [], frame_count if is_finished else None), None, None)
    frame_set.saved = BitMap(set(range(frame_count)) - missing)
    expected = []
    for first in range(0, frame_count, wedge_size):
        stop = min(first + wedge_size, frame_count) if is_finished else first + wedge_size
        if all(number in frame_set.saved for number in range(first, stop)):
            expected.append(first // wedge_size)
    assert list(frame_set.find_covered_wedges(frame_set.saved, wedge_size)) == expected
    assert set(find_overlapping_blocks(BitMap(missing), wedge_size)) == {number // wedge_size for number in missing}


def test_rate_follows_a_steady_stream_and_falls_to_zero():
    meter = RateMeter()
    for step in range(300):
        meter.add_amount(step / 10, 10)
        if step >= 20:
            assert 90 < meter.get_rate(step / 10) < 110
    assert meter.get_rate(45) == 0


@pytest.mark.parametrize("block_size", [1, 2, 3, 100, 4096, 70_000])
@pytest.mark.parametrize("seed", range(4))
def test_many_ranges_of_blocks_match_their_definition(block_size, seed):
    generator = random.Random(seed)
    first_index, density = generator.choice([0, 65_535 // block_size]), generator.choice([0.05, 0.5, 0.95])
    index_count = min(generator.choice([9000, 150_000]), (1 << 28) // block_size)
    indexes = BitMap(first_index + index for index in range(index_count) if generator.random() < density)
    expected = BitMap()
    for index in indexes:
        expected.add_range(index * block_size, (index + 1) * block_size)
    numbers = expand_blocks(indexes, block_size)
    assert numbers == expected == BitMap.deserialize(numbers.serialize())
    assert len(numbers) == len(indexes) * block_size
    assert find_full_blocks(numbers, block_size) == find_overlapping_blocks(numbers, block_size) == indexes
