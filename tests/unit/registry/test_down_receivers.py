"""Each answer tells its client which receivers are down."""

import asyncio
import contextlib

import pytest

from tests.unit.registry.harness import REPAIR_DELAY
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry.coordinator import Coordinator


@pytest.fixture
def list_down_names(admin):
    answers, receive_answer = [], admin.receive_answer
    admin.receive_answer = lambda answer: answers.append(answer) or receive_answer(answer)

    def list_down_names():
        receivers = admin.call(control.GetMembership()).membership.receivers
        encoded = answers[-1].down_receivers
        return [receivers[index].name for index in (decode_bitmap(encoded) if encoded else ())]

    return list_down_names


@pytest.mark.parametrize("is_silent", [False, True])
def test_receiver_is_reported_until_it_returns(harness, list_down_names, is_silent):
    assert list_down_names() == []
    receiver = harness.receivers[1]
    receiver.is_running = False
    if is_silent:
        harness.advance_time(2.5)
    else:
        receiver.stop()
    assert list_down_names() == ["receiver-1"]
    receiver.start()
    harness.advance_time(1)
    assert list_down_names() == []


def test_successor_reports_the_receiver_that_was_down_and_not_those_that_it_awaits(harness, list_down_names):
    harness.receivers[2].stop()
    harness.advance_time(REPAIR_DELAY + 1)
    for receiver in harness.receivers:
        receiver.stop()
    harness.restart_coordinator()
    assert list_down_names() == ["receiver-2"]


def test_coordinator_tries_a_down_receiver_last_for_its_own_parts(harness, tmp_path):
    async def sort_receivers():
        coordinator = Coordinator(LocalCluster.create(tmp_path).config, "registry-0")
        coordinator._core = harness.active_node.core
        with contextlib.closing(coordinator._records) as records:
            await coordinator._store.close()
            return records._health.sort_receivers(receiver.info for receiver in harness.receivers)

    harness.receivers[0].stop()
    assert [receiver.name for receiver in asyncio.run(sort_receivers())] == ["receiver-1", "receiver-2", "receiver-0"]
