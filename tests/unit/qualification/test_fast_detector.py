"""The detector of fast trials, with a sender whose futures the test resolves."""

import math
from concurrent.futures import Future
from unittest import mock

from wedgeline.errors import UnavailableError
from wedgeline.protocol.records import compute_checksum
from wedgeline.qualification.capacity.fast_detector import BatchingDetector, RepeatingFrameSource
from wedgeline.sender.futures import FutureList
from wedgeline.synthetic.frames import FrameSettings

SOURCE = RepeatingFrameSource(FrameSettings(frame_size=100))


def send_batch(frame_count):
    detector, futures = BatchingDetector(SOURCE, frame_count, 1e5), [Future() for _ in range(frame_count)]
    detector.start_time = 0.0
    detector._send_batch(mock.Mock(**{"send_frames.return_value": FutureList(futures)}), 0, 512)
    return detector, futures


def test_frames_and_checksums_agree_beyond_the_cycle():
    numbers = range(49_000, 52_000)
    frames = SOURCE.list_frames(numbers)
    assert len(set(frames)) == len(numbers)
    assert frames == [SOURCE.get_frame(number) for number in numbers]
    assert list(map(compute_checksum, frames)) == list(map(SOURCE.get_checksum, numbers))


def test_batch_is_acknowledged_only_with_its_slowest_frame():
    detector, futures = send_batch(3)
    for future in (futures[2], futures[0]):
        future.set_result(None)
    assert detector.acknowledged_frame_count == 0 and all(map(math.isnan, detector.latencies))
    futures[1].set_result(None)
    assert detector.acknowledged_frame_count == 3 and not any(map(math.isnan, detector.latencies))


def test_refused_frame_within_a_batch_is_a_gap():
    detector, futures = send_batch(3)
    futures[0].set_result(None)
    futures[1].set_exception(UnavailableError("refused"))
    futures[2].set_result(None)
    assert list(detector.failed_frames) == [1] and detector.acknowledged_frame_count == 2
