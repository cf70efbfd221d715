"""Frames that a reader can compare byte by byte, and the processor that does so. It imports as little as a worker."""

import functools
import random

OFFSET_COUNT = 65_521  # Frames are slices of one random buffer, at this many different offsets.


@functools.cache
def create_content(frame_size):
    return random.Random(0).randbytes(frame_size + OFFSET_COUNT)


def create_frames(numbers, frame_size):
    view = memoryview(create_content(frame_size))
    return [view[(offset := number % OFFSET_COUNT) : offset + frame_size] for number in numbers]


def verify_frames(frames, frame_size):
    """Compare each pair of number and payload, and return their count."""
    content, frame_count = create_content(frame_size), 0
    for number, payload in frames:
        is_equal = len(payload) == frame_size and content.startswith(payload, number % OFFSET_COUNT)
        assert is_equal, f"frame {number} differs"
        frame_count += 1
    return frame_count


def verify_wedge(wedge):
    frames = ((frame.number, frame.payload) for frame in wedge.iter_frames())
    wedge.counters["verified_frames"] = verify_frames(frames, wedge.metadata["frame_size"])
    return b"verified"
