"""The frames that a JUNGFRAU gateway loses when some of its readers are slower than the detector."""

from collections import deque

import pytest

from tests.unit.gateway.sls_simulation import Simulation, TrueAcquisition
from wedgeline.gateway.sls.tracker import is_shedding_needed

PERIOD = 0.002
HIGH_WATER_MARK = 100
READER_SIZE_LIMIT = 40  # This is 20 images, because `pixels` is a pair in the simulation.


class OverloadSimulation(Simulation):
    """`capacities` has each reader's highest rate, as a fraction of the frame rate.

    Like a PUB socket, a port's queue drops images from when it is full until it is half empty.
    """

    def __init__(self, capacities):
        super().__init__(len(capacities))
        self._backlogs, self._full_ports = [deque() for _ in capacities], set()
        for port, capacity in enumerate(capacities):
            self._readers[port].size_limit = READER_SIZE_LIMIT
            self.schedule(0, self._encode_image, port, PERIOD / capacity)

    def _receive_message(self, port, index, header):
        if len(backlog := self._backlogs[port]) >= HIGH_WATER_MARK:
            self._full_ports.add(port)
        elif 2 * len(backlog) <= HIGH_WATER_MARK:
            self._full_ports.discard(port)
        if header is None or port not in self._full_ports:
            backlog.append((index, header))

    def _send_pieces(self, port, reader):
        """Only `_encode_image` takes images, at the reader's rate."""

    def _encode_image(self, port, interval):
        reader, backlog = self._readers[port], self._backlogs[port]
        while backlog and reader.waiting_bytes <= reader.size_limit:
            super()._receive_message(port, *backlog.popleft())
        if image := reader.take_image():
            self._route_piece(port, reader, image)
        if self.now <= self.end_time + 1 or backlog or reader.has_images:
            self.schedule(self.now + interval, self._encode_image, port, interval)

    def _tick(self):
        super()._tick()
        if is_shedding_needed([reader.is_overloaded for reader in self._readers.values()]):
            self.shed_frames()


def count_frames(capacities, frame_count):
    """Return the numbers of whole frames and of incomplete ones."""
    simulation = OverloadSimulation(capacities)
    simulation.add_acquisitions([TrueAcquisition(1, frame_count, period=PERIOD)])
    (run,) = simulation.run()
    whole_count = sum(len(pieces) == len(capacities) for pieces in run.frames.values())
    return whole_count, len(run.frames) - whole_count


def test_readers_that_are_faster_than_the_detector_lose_no_frame():
    assert count_frames([1.05] * 6, 1000) == (1000, 0)


def test_one_slow_reader_costs_only_its_own_pieces():
    whole_count, incomplete_count = count_frames([0.8, 1.05, 1.05], 2000)
    assert whole_count + incomplete_count == 2000
    assert 0 < incomplete_count <= 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="shedding starts only when most ports have overflowed")
def test_slight_overload_of_half_the_ports_costs_about_its_share_of_the_frames():
    whole_count, _ = count_frames([0.94, 0.95, 0.96, 1.05, 1.05, 1.05], 10_000)
    assert whole_count >= 9100  # The slowest reader can take 9,400.
