"""One step of the coordinator assesses a bounded number of copies, so that no standby takes it for dead."""

from unittest import mock

import pytest
from pyroaring import BitMap

from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.protocol.records import ID_COUNTER_BITS, Series
from wedgeline.registry.model.inventory import ASSESSMENT_BUDGET, Liveness, Locations, Receiver

FRAME_SET_ID = 1
RECEIVER_COUNT = 192
SENDER_COUNT = 16


def create_locations():
    """Return `Locations` in which each receiver holds two frames of each sender, and each frame has two copies."""
    locations = Locations(set())
    for index in range(RECEIVER_COUNT):
        info = ReceiverInfo(f"receiver-{index}", "127.0.0.1", 1, f"rack-{index % 6}")
        locations.receivers[info.name] = Receiver(info, liveness=Liveness.UP)
    for sender_index in range(SENDER_COUNT):
        series = Series(FRAME_SET_ID, (1 << ID_COUNTER_BITS) + sender_index)
        numbers = range(sender_index, RECEIVER_COUNT * SENDER_COUNT, SENDER_COUNT)
        locations.require_records(series, BitMap(numbers), len(numbers), Position())
        for index, receiver in enumerate(locations.receivers.values()):
            receiver.inventory[series] = BitMap([numbers[index - 1], numbers[index]])
    locations.settle_records()
    return locations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A request assesses every series of its run at once")
def test_request_after_the_loss_of_a_receiver_stays_within_the_assessment_budget():
    locations = create_locations()
    lost_receiver = locations.receivers["receiver-0"]
    lost_receiver.liveness = Liveness.DOWN
    locations.mark_receiver_dirty(lost_receiver)
    with mock.patch.object(locations, "_assess_records", wraps=locations._assess_records) as assess_records:
        locations.find_lost_frames(FRAME_SET_ID)
    assert assess_records.call_count * RECEIVER_COUNT <= ASSESSMENT_BUDGET
