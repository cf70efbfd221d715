"""`registry restore` and `registry recover` probe each node with the timeout of `cluster check`."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from wedgeline.cluster import probes, recovery
from wedgeline.errors import UnavailableError


@pytest.fixture
def config():
    node = SimpleNamespace(name="registry-0", host="127.0.0.1", port=7300, guard_port=7301)
    receiver = SimpleNamespace(name="receiver-0", domain="a")
    return SimpleNamespace(registry_nodes=[node], receivers=[receiver], load_credential=Mock())


@pytest.fixture
def probe_timeouts(monkeypatch):
    """The timeout of each connection attempt. Every attempt fails without opening a socket."""
    timeouts = []

    def open_connection(node, credential, timeout):
        timeouts.append(timeout)
        raise TimeoutError

    monkeypatch.setattr(probes.Connection, "open", open_connection)
    return timeouts


def test_recover_probes_with_the_command_timeout(monkeypatch, config, probe_timeouts):
    monkeypatch.setattr(recovery, "EtcdMember", Mock())
    monkeypatch.setattr(recovery, "_wait_for_quorum", AsyncMock(return_value=False))
    with pytest.raises(UnavailableError, match="no running node"):
        recovery.recover_registry(config, None)
    assert probe_timeouts == [5.0] * 3  # The receiver, the coordinator and the guard.


def test_guard_requests_connect_with_the_command_timeout(config, probe_timeouts):
    with pytest.raises(TimeoutError):
        probes.permit_bootstrap(config.registry_nodes[0], None, b"head")
    with pytest.raises(TimeoutError):
        probes.request_quorum_rebuild(config.registry_nodes[0], None, seen_epoch=1)
    assert probe_timeouts == [5.0] * 2
