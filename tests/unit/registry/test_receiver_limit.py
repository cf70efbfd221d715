import pytest

from tests.unit.registry.harness import ModelReceiver
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo


def test_receiver_513_is_refused_and_the_others_stay_registered(harness, admin):
    infos = [ReceiverInfo(f"receiver-{index}", "host", 1 + index, f"domain-{index}") for index in range(3, 513)]
    for info in infos[:-1]:
        ModelReceiver(harness, info).sync()
    health = admin.get_cluster_status().receivers[0].health
    with pytest.raises(InvalidRequestError, match="receiver count is 513, expected 1 to 512"):
        admin.call(control.SyncReceiver(infos[-1], "stream", 0, [], [], True, Position(), health, []))
    harness.restart_coordinator()
    assert {receiver.name for receiver in admin.get_cluster_status().receivers} == {
        f"receiver-{index}" for index in range(512)
    }
