"""The frames that a JUNGFRAU gateway loses when some of its readers are slower than the detector."""

from collections import deque

import pytest

from tests.support.sls import encode_header
from tests.unit.gateway.sls_simulation import Simulation, TrueAcquisition
from wedgeline.gateway.series import FrameCount
from wedgeline.gateway.sls.header import ImageReceived, Layout, parse_header
from wedgeline.gateway.sls.lag import LagMeter
from wedgeline.gateway.sls.messages import AcquisitionInfo, AssignSegment, PortEnded, ReaderOverloaded, StartShedding
from wedgeline.gateway.sls.port import PortState
from wedgeline.gateway.sls.shedding import RECOVERY_SECONDS, LoadShedder, compute_period_size

PERIOD = 0.002
HIGH_WATER_MARK = 100
READER_SIZE_LIMIT = 40  # This is 20 images, because `pixels` is a pair in the simulation.


class OverloadSimulation(Simulation):
    """`capacities` has each reader's highest rate, as a fraction of the frame rate.

    A port's queue drops images from when it is full until it is half empty, unless `use_batched_credit` was called.
    """

    def __init__(self, capacities, high_water_mark=HIGH_WATER_MARK, reader_size_limit=READER_SIZE_LIMIT, **options):
        super().__init__(len(capacities), **options)
        self._high_water_mark, self.shed_counts = high_water_mark, [0] * len(capacities)
        self._disconnected_ports = set()
        self.stalls = {}  # The reader of each of these ports encodes nothing between two times.
        self._backlogs, self._full_ports = [deque() for _ in capacities], set()
        self._uncredited_counts = None
        for port, capacity in enumerate(capacities):
            self._readers[port].size_limit = reader_size_limit
            self.schedule(0, self._encode_image, port, PERIOD / capacity)

    def use_batched_credit(self, high_water_mark):
        """As in slsReceiver, a queue then regains the space of the images that were read only once per half of it."""
        self._high_water_mark, port_count = high_water_mark, len(self._backlogs)
        # After an earlier overload, the ports have read unequal numbers of images. That is the worst case.
        self._uncredited_counts = [port * (high_water_mark // 2 // port_count) for port in range(port_count)]
        for port, count in enumerate(self._uncredited_counts):
            self._readers[port].shedder.message_count = count
        return self

    def disconnect_port(self, port):
        self._disconnected_ports.add(port)
        self._readers[port].add_disconnection()

    def _receive_message(self, port, index, header):
        if port in self._disconnected_ports or (header and self._readers[port].shedder.is_suspended(self.now)):
            return
        backlog, counts = self._backlogs[port], self._uncredited_counts
        if len(backlog) + (counts[port] if counts else 0) >= self._high_water_mark:
            self._full_ports.add(port)
        elif counts or 2 * len(backlog) <= self._high_water_mark:
            self._full_ports.discard(port)
        if header is None or port not in self._full_ports:
            backlog.append((index, header))

    def _send_pieces(self, port, reader):
        """Only `_encode_image` takes images, at the reader's rate."""

    def _read_message(self, port):
        index, header = self._backlogs[port].popleft()
        if counts := self._uncredited_counts:
            counts[port] = (counts[port] + 1) % (self._high_water_mark // 2)
        if header:
            self._readers[port].shedder.lag_meter.record_arrival(header, self.now)
        super()._receive_message(port, index, header)

    def _encode_image(self, port, interval):
        reader, backlog = self._readers[port], self._backlogs[port]
        while backlog and reader.waiting_bytes <= reader.size_limit:
            self._read_message(port)
        start_time, stop_time = self.stalls.get(port, (0, 0))
        if not start_time <= self.now < stop_time and (image := reader.take_image()):
            self._route_piece(port, reader, image)
        if self.now <= self.end_time + 1 or backlog or reader.has_images:
            self.schedule(self.now + interval, self._encode_image, port, interval)

    def _tick(self):
        super()._tick()
        for collector in self._collectors.values():
            while collector.late_ports:
                port = collector.late_ports.pop()
                self._send(("leader", port), self._readers[port].shedder.record_late_pieces)
        for port, reader in self._readers.items():
            for message in reader.shedder.collect_messages(reader.occupancy, self.now):
                if isinstance(message, StartShedding):
                    for other_port, other in self._readers.items():
                        arguments = self.now, message.queue_capacity
                        self._send(("leader", other_port), other.shedder.start_shedding, *arguments)
                else:
                    self.shed_counts[port] += message.shed_count

    def count_frames(self, frame_count):
        """Run one acquisition. Return the numbers of whole frames and of incomplete ones."""
        self.add_acquisitions([TrueAcquisition(1, frame_count, period=PERIOD)])
        (run,) = self.run()
        whole_count = sum(len(pieces) == len(self._readers) for pieces in run.frames.values())
        return whole_count, len(run.frames) - whole_count


class SlowReceiveSimulation(OverloadSimulation):
    """A reader encodes each image before it reads the next one, so its backlog is in slsReceiver, and not in its queue.

    A piece that is shed takes `receive_share` of the time of an encoded one.
    """

    def __init__(self, capacities, receive_share):
        super().__init__(capacities, high_water_mark=500, reader_size_limit=1000)
        self._receive_share = receive_share

    def _encode_image(self, port, interval):
        reader, backlog = self._readers[port], self._backlogs[port]
        if backlog:
            self._read_message(port)
        images = list(iter(reader.take_image, None))
        for image in images:
            self._route_piece(port, reader, image)
        if self.now <= self.end_time + 1 or backlog or reader.has_images:
            delay = interval if images else interval * self._receive_share
            self.schedule(self.now + delay, self._encode_image, port, interval)


def count_frames(capacities, frame_count):
    return OverloadSimulation(capacities).count_frames(frame_count)


def test_readers_that_are_faster_than_the_detector_lose_no_frame():
    assert count_frames([1.05] * 6, 1000) == (1000, 0)


def test_one_slow_reader_costs_only_its_own_pieces():
    whole_count, incomplete_count = count_frames([0.8, 1.05, 1.05], 2000)
    assert whole_count + incomplete_count == 2000
    assert 0 < incomplete_count <= 400


def test_slight_overload_of_half_the_ports_costs_about_its_share_of_the_frames():
    whole_count, _ = count_frames([0.94, 0.95, 0.96, 1.05, 1.05, 1.05], 10_000)
    assert whole_count >= 9100  # The slowest reader can take 9,400.


@pytest.mark.parametrize("slowest_capacity", [0.7, 0.94])
def test_overload_of_every_port_costs_about_the_share_of_the_slowest_reader(slowest_capacity):
    capacities = [slowest_capacity + 0.01 * index for index in range(4)]
    whole_count, incomplete_count = OverloadSimulation(capacities, high_water_mark=200).count_frames(10_000)
    assert whole_count >= 10_000 * (slowest_capacity - 0.04)
    assert incomplete_count < 1000  # The other frames are gaps.


def test_lag_without_a_full_queue_starts_shedding():
    whole_count, _ = SlowReceiveSimulation([0.85, 0.87, 0.89, 1.05], receive_share=0.3).count_frames(15_000)
    assert whole_count >= 11_000  # The slowest reader can receive every image, and encode 11,780.


def test_one_reader_with_a_slow_network_costs_only_its_share_of_the_frames():
    simulation = SlowReceiveSimulation([0.8, 1.05], receive_share=1)
    whole_count, _ = simulation.count_frames(10_000)
    assert whole_count >= 8065  # A reader that sheds only one prefix saves this many.
    assert simulation.shed_counts[1] == 0


def test_slow_network_costs_about_its_share_of_the_frames():
    simulation = SlowReceiveSimulation([0.8, 0.82, 1.05], receive_share=1)
    whole_count, incomplete_count = simulation.count_frames(10_000)
    assert whole_count >= 7500  # The slowest reader can take 8,000. Overflows alone leave 6,850.
    assert (whole_count + incomplete_count, simulation.shed_counts[2]) == (10_000, 0)
    assert simulation.runs[0].series.finish.frame_count is FrameCount.RECEIVED


class SuspendingPort:
    """A shedding reader of 1,000 frames/s, whose image 200 has arrived when the detector took image 500."""

    def __init__(self, armed_count=None):
        self.events, self._armed_count = [], armed_count
        self.state = PortState(self.events.append)
        self.shedder = self.state.shedder
        self.add_image(0, now=0.0)
        self.state.assign_segment(AssignSegment(0, AcquisitionInfo(0, 1, Layout(1, 1, 512))))
        self.shedder.start_shedding(0.0)
        for image_id in range(1, 200):
            self.add_image(image_id, now=image_id / 1000)
        self.add_image(200, now=0.5)

    def add_image(self, image_id, now):
        timestamp = (image_id + 1) * 10_000
        header = parse_header(
            encode_header(Layout(1, 1, 512), 0, image_id + 1, 1, self._armed_count, timestamp=timestamp)
        )
        self.shedder.lag_meter.record_arrival(header, now)
        self.state.add_image(ImageReceived(header, b""))


@pytest.mark.parametrize(("armed_count", "suspended_count"), [(None, 100), (650, 50), (550, 0)])
def test_suspension_covers_half_of_the_excess_backlog_and_spares_the_last_frames(armed_count, suspended_count):
    shedder = SuspendingPort(armed_count).shedder
    assert sum(shedder.is_suspended(0.5005 + index / 1000) for index in range(500)) == suspended_count


@pytest.mark.parametrize(("last_image_id", "is_tail_known"), [(499, False), (900, True)])
def test_end_message_shows_the_last_frame_only_after_an_image_that_follows_the_suspension(last_image_id, is_tail_known):
    port = SuspendingPort()
    port.add_image(last_image_id, now=1.0)
    port.state.add_end()
    assert port.events[-1] == PortEnded(follows_image=is_tail_known)


def test_lag_without_a_backlog_causes_only_one_suspension():
    """The timestamps have fallen behind by themselves, so the suspended reader gets no image."""
    port = SuspendingPort()
    port.add_image(201, now=1.0)
    assert port.shedder.is_suspended(1.25)
    port.shedder.collect_messages(0.0, now=1.2)
    assert not port.shedder.is_suspended(1.2)
    for image_id in range(202, 1500):
        port.add_image(image_id, now := 1.0 + image_id / 1000)
        assert not port.shedder.is_suspended(now)


@pytest.mark.parametrize(
    ("timestamps", "origins", "expected_lag"),
    [((0, 1, 2), (1, 1, 1), 100), ((0, 0, 0), (1, 1, 1), 0), ((5, 6, 0), (1, 1, 1), 0), ((0, 1, 2), (1, 1, 3), 0)],
)
def test_lag_needs_timestamps_that_advance_within_one_acquisition(timestamps, origins, expected_lag):
    meter = LagMeter()
    for number, timestamp, origin, now in zip((1, 2, 3), timestamps, origins, (7.0, 7.01, 8.02), strict=True):
        header = encode_header(Layout(1, 1, 512), 0, number, origin, timestamp=timestamp * 100_000)
        meter.record_arrival(parse_header(header), now)
    assert meter.lag == pytest.approx(expected_lag, abs=0.01)


def test_lag_that_makes_an_assembler_evict_frames_starts_shedding():
    """No queue of slsReceiver overflows. Without shedding, every piece of a slow port is late from frame 1,600 on."""
    simulation = OverloadSimulation([0.94, 0.95, 1.05, 1.05], high_water_mark=1000, assembler_piece_limit=150)
    whole_count, _ = simulation.count_frames(6000)
    assert whole_count >= 5200  # The slowest reader can take 5,640.
    assert simulation.shed_counts[2:] == [0, 0]


def test_one_stall_of_every_reader_starts_no_shedding():
    simulation = OverloadSimulation([1.05] * 3)
    simulation.stalls = dict.fromkeys(range(3), (0.5, 0.9))
    whole_count, _ = simulation.count_frames(2000)
    assert whole_count < 2000
    assert simulation.shed_counts == [0, 0, 0]


@pytest.mark.parametrize("fault", ["dead", "hung"])
def test_dead_or_hung_port_makes_no_other_port_shed(fault):
    """The other readers have a backlog at the start of a period, which they can encode without a loss."""
    simulation = OverloadSimulation([1.05] * 3, assembler_piece_limit=150)
    simulation.stalls = dict.fromkeys((1, 2), (2.0, 2.15))
    if fault == "hung":
        simulation.stalls[0] = 0.5, 5.0  # This is past the end of the acquisition.
    else:
        simulation.schedule(0.5, simulation.disconnect_port, 0)
    simulation.count_frames(2000)
    assert simulation.shed_counts[1:] == [0, 0]
    assert sum({1, 2} <= pieces.keys() for pieces in simulation.runs[0].frames.values()) == 2000


def test_reader_stops_shedding_once_it_has_not_been_behind_for_the_recovery_time():
    shedder = LoadShedder()
    shedder.start_shedding(0.0)
    assert shedder.collect_messages(0.5, RECOVERY_SECONDS) == []
    assert shedder.collect_messages(0.0, 1.5 * RECOVERY_SECONDS) == []
    decisions = [shedder.shed_piece(0, image_id, occupancy) for image_id, occupancy in enumerate([1, 0.3, 0.2, 1])]
    assert decisions == [True, True, False, False]
    assert shedder.collect_messages(0.0, 2 * RECOVERY_SECONDS) == [ReaderOverloaded(shed_count=2)]
    assert not shedder.shed_piece(0, shedder.period_size, 1)


@pytest.mark.parametrize(("wedge_size", "period_size"), [(1, 500), (100, 500), (300, 300), (1000, 500)])
def test_period_starts_with_a_wedge(wedge_size, period_size):
    assert compute_period_size(wedge_size) == period_size


def test_shortage_of_cpu_time_costs_about_its_share_of_the_frames():
    whole_count, _ = SlowReceiveSimulation([0.85] * 4, receive_share=0.7).count_frames(15_000)
    assert whole_count >= 12_000  # Readers that did not receive the shed pieces could take 12,750.


def test_brief_overload_costs_only_its_share_of_the_frames():
    whole_count, _ = SlowReceiveSimulation([0.8, 0.84, 0.88], receive_share=1).count_frames(6000)
    assert whole_count >= 4800


def create_simulation(bottleneck, capacities):
    if bottleneck == "network":
        return SlowReceiveSimulation(capacities, receive_share=1)
    return OverloadSimulation(capacities, reader_size_limit=256)


@pytest.mark.parametrize("bottleneck", ["network", "encoders"])
@pytest.mark.parametrize(("high_water_mark", "frame_count"), [(1000, 4000), (2000, 7000)])
def test_backlog_that_stays_queued_offsets_the_overflows_before_the_shedding(bottleneck, high_water_mark, frame_count):
    simulation = create_simulation(bottleneck, [0.7, 0.71, 0.72]).use_batched_credit(high_water_mark)
    whole_count, _ = simulation.count_frames(frame_count)
    assert whole_count >= 0.7 * frame_count - 200  # Without that backlog, 320 to 430 of the share are lost.


def test_severe_overload_costs_about_its_share_of_the_frames():
    whole_count, _ = create_simulation("network", [0.4, 0.41, 0.42]).use_batched_credit(1000).count_frames(10_000)
    assert whole_count >= 3400  # The slowest reader can take 4,000. Further overflows leave 2,645.


@pytest.mark.parametrize("bottleneck", ["network", "encoders"])
def test_overload_that_the_queues_absorb_loses_no_frame(bottleneck):
    simulation = create_simulation(bottleneck, [0.6, 0.7]).use_batched_credit(4000)
    assert simulation.count_frames(3000) == (3000, 0)


def test_overflow_during_a_stall_starts_no_shedding_if_the_readers_are_fast_enough():
    simulation = create_simulation("encoders", [1.05] * 2).use_batched_credit(1000)
    simulation.stalls = dict.fromkeys(range(2), (0.5, 3.5))
    whole_count, _ = simulation.count_frames(4000)
    assert whole_count < 4000
    assert simulation.shed_counts == [0, 0]


def test_late_pieces_make_the_readers_give_up_the_backlog_that_they_keep():
    shedder = LoadShedder()
    shedder.start_shedding(0.0, queue_capacity=2000)
    shedder.record_late_pieces()
    assert shedder.collect_messages(0.5, 0.1) == [StartShedding(queue_capacity=0)]
    shedder.record_late_pieces()
    assert shedder.collect_messages(0.5, 0.2) == []


@pytest.mark.parametrize(
    ("earlier_count", "gap_index", "gap_length", "is_overflow"),
    [(0, 1000, 5, True), (134, 1365, 5, True), (0, 1001, 5, False), (0, 1200, 12, False), (0, 500, 12, False)],
)
def test_gap_starts_shedding_only_after_a_whole_number_of_batches(earlier_count, gap_index, gap_length, is_overflow):
    """The reader is 1% slower than the detector, and its lag is 500 frames from its second image on."""
    port = PortState(lambda event: None)
    for number in range(1, earlier_count + 1):
        header = encode_header(Layout(1, 1, 512), 0, number, 1, packetNumber=128 * (number % 2))
        port.add_image(ImageReceived(parse_header(header), b""))
    if earlier_count:
        port.add_end()
    for index in range(gap_index + 1):
        number = 1001 + index + gap_length * (index == gap_index)
        header = parse_header(encode_header(Layout(1, 1, 512), 0, number, 1001, timestamp=(number - 1001) * 10_000))
        port.shedder.lag_meter.record_arrival(header, now := 0.5 + index * 0.00101 if index else 0.0)
        port.add_image(ImageReceived(header, b""))
    assert (StartShedding(queue_capacity=500) in port.shedder.collect_messages(0.0, now)) == is_overflow


def test_lost_packets_during_an_overload_that_the_queues_absorb_start_no_shedding():
    simulation = create_simulation("network", [0.4, 0.4]).use_batched_credit(4000)
    simulation.add_acquisitions([TrueAcquisition(1, 2400, period=PERIOD, omitted={(1, i) for i in range(500, 512)})])
    (run,) = simulation.run()
    assert sum(len(pieces) == 2 for pieces in run.frames.values()) == 2388
