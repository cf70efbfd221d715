from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from wedgeline.protocol.placement import Partition
from wedgeline.registry.bitmaps import find_overlapping_blocks, select_partition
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
