"""`registry recover`, `registry reset` and `export cluster` probe each node with the timeout of `cluster check`."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from wedgeline.cluster import probes, recovery, reset
from wedgeline.cluster_export import export
from wedgeline.errors import PreconditionError, UnavailableError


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
    monkeypatch.setattr(recovery, "_wait_for_quorum", Mock(return_value=False))
    with pytest.raises(PreconditionError, match="no registry node answers"):
        recovery.recover_registry(config)
    assert probe_timeouts == [5.0] * 2  # The receiver and the guard.


def test_reset_probes_with_the_command_timeout(config, probe_timeouts):
    with pytest.raises(UnavailableError, match="no registry node answers, and nothing was changed"):
        reset.reset_registry(config)
    assert probe_timeouts == [5.0] * 2


def test_guard_requests_connect_with_the_command_timeout(config, probe_timeouts):
    with pytest.raises(TimeoutError):
        probes.end_log(config.registry_nodes[0], None, generation=1)
    with pytest.raises(TimeoutError):
        probes.declare_members_lost(config.registry_nodes[0], None, [])
    assert probe_timeouts == [5.0] * 2


def test_export_probes_with_the_command_timeout(config, probe_timeouts):
    assert export._find_running_registries(config) == set()
    assert probe_timeouts == [5.0]
