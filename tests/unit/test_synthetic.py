import json
import math
import statistics
import threading
import time
import zlib
from concurrent.futures import Future

import pytest

from wedgeline import Frame, FrameRefusedError, InvalidRequestError
from wedgeline.protocol.records import compute_checksum
from wedgeline.synthetic.detector import Detector, Schedule
from wedgeline.synthetic.frames import OFFSET_BITS, FrameSettings, FrameSource
from wedgeline.synthetic.integration import IntegrationSettings, compute_result, integrate_wedge
from wedgeline.worker.wedge import Wedge


@pytest.fixture(scope="module")
def source():
    return FrameSource(FrameSettings(frame_size=64))


def create_wedge(payloads, metadata):
    return Wedge(
        run_name="run",
        wedge_index=0,
        frame_numbers=range(len(payloads)),
        iter_frames=lambda: (Frame(number, payload) for number, payload in enumerate(payloads)),
        metadata=metadata,
    )


class MockSender:
    def __init__(self, resolve_future):
        self.resolve_future = resolve_future
        self.send_times = {}

    def send_frame(self, number, payload):
        self.send_times[number] = time.monotonic()
        future = Future()
        self.resolve_future(number, future)
        return future


@pytest.mark.parametrize("frame_size", [1, 2, 15, 16])
def test_frames_are_as_distinct_as_their_size_allows(frame_size):
    source = FrameSource(FrameSettings(frame_size=frame_size))
    frames = {bytes(source.get_frame(number)) for number in range(100_000)}
    assert len(frames) == min(256**frame_size, 100_000)
    assert {len(frame) for frame in frames} == {frame_size}


def test_frames_do_not_repeat_when_the_offsets_do(source):
    assert source.get_frame(5) != source.get_frame(5 + 2**OFFSET_BITS)


def test_frames_are_incompressible_views_that_the_metadata_reproduces():
    settings = FrameSettings(frame_size=100_000, seed=7)
    frame = FrameSource(settings).get_frame(3)
    assert type(frame.obj) is bytes
    assert len(zlib.compress(frame)) >= len(frame)
    assert frame == FrameSource(FrameSettings.from_metadata(json.loads(json.dumps(settings.to_metadata())))).get_frame(
        3
    )
    assert frame != FrameSource(FrameSettings(frame_size=100_000, seed=8)).get_frame(3)


def test_variable_sizes_are_log_uniform():
    source = FrameSource(FrameSettings(frame_size=2000, max_frame_size=36_000_000))
    sizes = [len(source.get_frame(number)) for number in range(10_000)]
    assert 2000 <= min(sizes) < 2100 and 35_000_000 < max(sizes) <= 36_000_000
    assert statistics.median(sizes) == pytest.approx(math.sqrt(2000 * 36_000_000), rel=0.05)


def test_hits_have_the_stated_rate_and_a_heavy_tail(source):
    settings = IntegrationSettings(hit_rate=0.2, frame_seconds=0, hit_seconds=1)
    costs = [settings.compute_cpu_seconds(compute_checksum(source.get_frame(number))) for number in range(20_000)]
    hit_costs = [cost for cost in costs if cost]
    assert len(hit_costs) == pytest.approx(4000, rel=0.05)
    assert min(hit_costs) >= 1 and 20 * statistics.median(hit_costs) < max(hit_costs) <= 100


def test_integration_accepts_any_frames_and_depends_on_every_byte_and_the_order():
    result = integrate_wedge(create_wedge([b"a", b"bc"], {}))
    assert result == compute_result([(0, b"a"), (1, b"bc")], {})
    for payloads in ([b"a", b"bd"], [b"bc", b"a"], [b"ab", b"c"]):
        assert integrate_wedge(create_wedge(payloads, {})) != result


def test_integration_consumes_cpu_time_and_counts_hits():
    wedge = create_wedge([b"a", b"b"], IntegrationSettings(hit_rate=1, frame_seconds=0.02).to_metadata())
    start_time = time.thread_time()
    result = integrate_wedge(wedge)
    assert time.thread_time() - start_time >= 0.04
    assert wedge.counters["hits"] == json.loads(result)["hit_count"] == 2


def test_invalid_integration_metadata_is_named():
    with pytest.raises(InvalidRequestError, match=r"synthetic_integration.*hit_rate"):
        integrate_wedge(create_wedge([b"a"], {"synthetic_integration": {"hit_rate": 3}}))


def test_schedule_emits_whole_bursts_at_the_mean_rate():
    schedule = Schedule(rate=3520, burst_size=352)
    assert [schedule.get_emission_seconds(index) for index in (0, 351, 352, 704)] == [0, 0, 0.1, 0.2]
    assert [schedule.count_due_frames(seconds) for seconds in (-0.01, 0, 0.099, 0.101)] == [0, 352, 352, 704]


def test_detector_emits_no_frame_early_and_does_not_wait_for_acknowledgments(source):
    futures = []

    def acknowledge_after_last_frame(number, future):
        futures.append(future)
        if number == 98:
            threading.Timer(0.05, lambda: [future.set_result(None) for future in futures]).start()

    sender = MockSender(acknowledge_after_last_frame)
    detector = Detector(source, range(0, 100, 2), Schedule(rate=500))
    summary = detector.stream_frames(sender)
    assert all(sender.send_times[2 * index] - detector.start_time >= index / 500 - 1e-6 for index in range(50))
    assert (summary.acknowledged_frame_count, summary.acknowledged_bytes) == (50, 50 * 64)
    assert detector.latencies[0] >= 0.14 and detector.latencies[49] >= 0.05


def test_latency_includes_the_time_behind_a_blocked_sender_and_excludes_refused_frames(source):
    def block_then_refuse(number, future):
        time.sleep(0.2 if number == 0 else 0)
        future.set_exception(FrameRefusedError()) if number in (3, 4) else future.set_result(None)

    detector = Detector(source, range(10), Schedule(rate=1000))
    summary = detector.stream_frames(MockSender(block_then_refuse))
    assert list(detector.failed_frames) == [3, 4] and summary.failed_frame_count == 2
    assert [math.isnan(latency) for latency in detector.latencies] == [number in (3, 4) for number in range(10)]
    assert summary.latency_p50_seconds >= 0.19 and summary.max_emission_delay_seconds >= 0.19


def test_stop_ends_the_stream_during_a_long_sleep(source):
    detector = Detector(source, range(10), Schedule(rate=0.0001))

    def acknowledge_and_stop(number, future):
        future.set_result(None)
        threading.Timer(0.05, detector.stop).start()

    assert detector.stream_frames(MockSender(acknowledge_and_stop)).sent_frame_count == 1
