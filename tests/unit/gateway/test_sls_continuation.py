"""Which of the earlier runs an acquisition continues, during which a gateway has started."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from tests.unit.gateway.sls_simulation import Simulation
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.sls import continuation
from wedgeline.gateway.sls.doubts import OTHER_PARAMETERS_REASON
from wedgeline.gateway.sls.messages import EarlierClocks
from wedgeline.gateway.sls.service import SlsGateway

ENDPOINTS = ["tcp://receiver:30001"]


def create_run(run_id, first_frame_number, is_finished=False, **metadata):
    """It has ten frames."""
    counts = {"saved_frame_count": 10, "missing_frame_count": 0, "gaps": []}
    status = SimpleNamespace(is_finished=is_finished, is_frame_count_provisional=False, pause_reason=None, **counts)
    metadata |= {"source": "sls", "endpoints": ENDPOINTS, "series_id": first_frame_number}
    info = SimpleNamespace(run_id=run_id, frame_set_id=run_id + 1, expected_frame_count=None)
    return SimpleNamespace(info=info, metadata=metadata, get_status=lambda *_: status, read_frame=lambda *_: None)


@pytest.mark.parametrize(
    ("origin", "first_image_id", "is_late", "expected_run_ids"),
    [
        (1, 12, False, [9, 6]),
        (5000, 12, False, [8]),  # A module with its own numbering has this run.
        (4000, 12, False, []),
        (1, 5, False, []),
        (1, 5, True, [9, 6]),  # The predecessor has saved frames that the readers have had too.
    ],
)
def test_acquisition_continues_the_undeclared_runs_with_its_numbers(
    monkeypatch, origin, first_image_id, is_late, expected_run_ids
):
    runs = [create_run(4, 1), create_run(5, 4000, is_finished=True), create_run(6, 1)]
    runs += [create_run(7, 1, is_finished=True, first_received_image_id=3), create_run(8, 5000), create_run(9, 1)]
    monkeypatch.setattr(continuation, "list_gateway_runs", lambda _: runs)
    lookup = continuation.EarlierRunLookup(Mock(), GatewaySettings(endpoints=ENDPOINTS, processor="p"))
    lookup.is_late = is_late
    lookup.run()
    member = SimpleNamespace(start=SimpleNamespace(first_frame_number=origin + first_image_id))
    acquisition = SimpleNamespace(first_frame_number=origin, members={"port": member})
    assert list(lookup.find_continued_runs(acquisition)) == expected_run_ids
    assert (lookup.earlier_run_id, lookup.is_complete) == (0 if is_late else 9, True)


def test_gateway_that_stops_between_two_acquisitions_asks_for_its_successor():
    """The next acquisition can begin while the readers drain their sockets."""
    gateway = MagicMock()
    gateway._tracker = tracker = Simulation(2).tracker
    gateway.backlog_keeper.has_connected_peer.return_value = True
    SlsGateway._drain_sources(gateway, deadline=0)
    assert tracker.has_successor


@pytest.mark.parametrize("point", ["0", "1"])
def test_acquisition_with_other_parameters_inherits_nothing_and_is_paused(monkeypatch, point):
    run = create_run(1, 1, user_data={"point": "0"})
    run.get_status().pause_reason = "missed trigger"
    monkeypatch.setattr(continuation, "list_gateway_runs", lambda _: [run])
    monkeypatch.setattr(continuation, "read_clocks", lambda *_: EarlierClocks(shifted_ports=(1,)))
    (lookup := continuation.EarlierRunLookup(Mock(), GatewaySettings(endpoints=ENDPOINTS, processor="p"))).run()
    start = SimpleNamespace(first_frame_number=13, bunch_id=0, armed_counts=None, timestamp=5)
    pause = SimpleNamespace(fixed_reason=None, unchecked_start=None)
    acquisition = Mock(first_frame_number=1, members={"port": SimpleNamespace(start=start)})
    acquisition.doubts.pause, acquisition.layout.image_shape = pause, (2, 512, 1024)
    clocks = continuation.continue_acquisition(acquisition, {"point": point}, lookup.acquisitions[1], True)
    if point == "0":
        assert (clocks.shifted_ports, pause.fixed_reason, pause.unchecked_start) == ((1,), "missed trigger", None)
    else:
        assert (clocks, pause.fixed_reason, pause.unchecked_start) == (None, None, (12, OTHER_PARAMETERS_REASON))
