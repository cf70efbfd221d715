"""The read-back of frames while their discards are cancelled."""

from pyroaring import BitMap

from wedgeline.qualification.audit import read_pages


def test_only_a_skipped_frame_that_was_restored_is_read_again():
    """Frames 1 to 3 are discarded. 2 is restored before the read and 1 after it. The read wrongly omits frame 4."""
    removed_sets = iter([(BitMap([1, 2, 3]), BitMap([1, 2, 3])), (BitMap([3]), BitMap([3]))])
    readable_numbers = {range(5): [0, 2], range(1, 2): [1]}

    def read_frames(numbers):
        return [(number, 100 + number, 10) for number in readable_numbers.pop(numbers)]

    expected_frames = [(0, 100, 10), (1, 101, 10), (2, 102, 10)]
    assert read_pages([range(5)], read_frames, removed_sets.__next__) == (expected_frames, BitMap([3]), BitMap([3]))
