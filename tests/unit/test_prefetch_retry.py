"""A prefetch that times out while its consumer is busy, on a mock clock."""

from types import SimpleNamespace
from unittest import mock

import pytest

from wedgeline import UnavailableError
from wedgeline.client import prefetch_retry
from wedgeline.client.lease import iter_table_frames
from wedgeline.protocol import control
from wedgeline.protocol.records import pack_rows, unpack_rows

TIMEOUT = 30
RUN = control.RunInfo(1, 1, "run", "processor", 4, [], b"{}", {})
GRANT = control.Grant(1, 0, 1, 0, pack_rows((number, 1, 0) for number in range(4)))


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(prefetch_retry, "time", clock)
    return clock


def read_frames(clock, numbers, frame_seconds, lost_number=None):
    """Every fetch of a table has one deadline, as when all of it is prefetched."""

    def iter_records(collection_id, origin, table, *options):
        deadline = clock.now + TIMEOUT
        for number, _, _ in unpack_rows(table):
            if clock.now > deadline or number == lost_number:
                clock.now = max(clock.now, deadline)
                raise UnavailableError(f"frame {number}")
            yield number, b"x"

    for frame in iter_table_frames(mock.Mock(iter_records=iter_records), RUN, GRANT, 0, TIMEOUT):
        numbers.append(frame.number)
        clock.now += frame_seconds


@pytest.mark.parametrize("frame_seconds", [11, 35])
def test_slow_consumer_gets_each_frame_once(clock, frame_seconds):
    read_frames(clock, numbers := [], frame_seconds)
    assert numbers == [0, 1, 2, 3]


@pytest.mark.parametrize("frame_seconds", [0, 35])
def test_lost_frame_fails_after_one_timeout_of_waiting(clock, frame_seconds):
    with pytest.raises(UnavailableError, match="frame 2"):
        read_frames(clock, numbers := [], frame_seconds, lost_number=2)
    assert (numbers, clock.now) == ([0, 1], 2 * frame_seconds + TIMEOUT)
