"""What a gateway concludes from the records of the other gateways of its endpoints."""

import threading
from types import SimpleNamespace
from unittest.mock import Mock

from wedgeline.gateway.backlog_keeper import BacklogKeeper
from wedgeline.gateway.earlier_runs import list_gateway_runs
from wedgeline.gateway.ledger import SeriesLedger
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol import control


def create_keeper():
    index, settings = Mock(ledger=SeriesLedger()), GatewaySettings(endpoints=["tcp://detector:31001"], processor="p")
    return BacklogKeeper(index, settings, Mock(), lambda: None, list, threading.Lock())


def create_run(run_id, frame_set_id, series_id):
    info = SimpleNamespace(run_id=run_id, frame_set_id=frame_set_id)
    return SimpleNamespace(info=info, metadata={"source": "stream-v2", "series_id": series_id})


# The first series was reprocessed after the last one, and its original was deleted.
RUNS = [create_run(20, 21, 1), create_run(30, 31, 2), create_run(40, 11, 500)]


def test_run_that_stands_for_a_deleted_original_has_the_position_of_its_series():
    runs = list_gateway_runs(Mock(list_runs=lambda _: RUNS))
    assert [run.metadata["series_id"] for run in runs] == [500, 1, 2]


def test_run_that_stands_for_a_deleted_original_is_no_later_series_of_the_predecessor():
    keeper, backlog = create_keeper(), control.GatewayBacklog(earlier_run_id=30, next_number=3)
    assert keeper._adopt_backlog(Mock(backlog=backlog), RUNS) == 3
    assert keeper._ledger.take_lost_ids() == []


def test_peer_that_was_connected_before_an_outage_of_the_registry_is_not_confirmed():
    keeper, client = create_keeper(), Mock()
    client.registry.call.return_value.backlogs = [Mock(is_connected=True)]
    keeper._update_record(client)
    assert keeper._awaits_predecessor
    assert not keeper.has_connected_peer(timeout=0)
