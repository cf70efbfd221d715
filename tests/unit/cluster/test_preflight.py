from importlib.metadata import version
from types import SimpleNamespace

import pytest

from wedgeline.cluster import preflight
from wedgeline.config import NodeConfig
from wedgeline.protocol.placement import ReceiverState


@pytest.mark.parametrize(
    ("problem", "is_error"), [("receiver-0 is draining", False), ("/data has failed; receiver-0 is draining", True)]
)
def test_drain_alone_is_no_error(monkeypatch, problem, is_error):
    health = SimpleNamespace(problem=problem)
    report = SimpleNamespace(version=version("wedgeline"), is_serving=True, is_free_threaded=True, health=health)
    monkeypatch.setattr(preflight.probes, "get_receiver_report", lambda *_, **__: report)
    node = NodeConfig(name="receiver-0", host="127.0.0.1", port=7400)
    (finding,) = preflight._check_receiver(node, None, ReceiverState.DRAINING)
    assert finding == preflight.Finding("receiver-0", *(("error", problem) if is_error else ("ok", "draining")))
