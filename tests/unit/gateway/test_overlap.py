"""A predecessor that is too slow for its successor's wait."""

from datetime import datetime
from types import SimpleNamespace
from unittest.mock import Mock

from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.overlap import PredecessorRuns
from wedgeline.gateway.series import SeriesStart
from wedgeline.protocol import control


def create_run(run_id, first_frame_number, unique_id):
    return Mock(info=Mock(run_id=run_id), metadata={"series_id": first_frame_number, "series_unique_id": unique_id})


def test_run_that_a_predecessor_creates_after_the_wait_is_paused_once():
    predecessor_runs, client, runs = PredecessorRuns(Mock(protocol="sls")), Mock(), []
    predecessor_runs._list_runs = lambda _: runs
    entries = [control.EarlierBacklog(1, control.GatewayBacklog(), True, "predecessor")]
    predecessor_runs.update_runs(client, entries)
    start = SeriesStart(SimpleNamespace(series=SeriesKey("own", 500), fields={}), b"", "", {"acquisition_time": "noon"})
    assert predecessor_runs.wait_for_run(start, datetime.now(), may_wait=lambda: False) is None
    runs += [create_run(7, 500, "own"), create_run(8, 500, "duplicate"), create_run(9, 502, "later")]
    for next_number in (502, 504):
        backlog = control.GatewayBacklog(next_number=next_number)
        predecessor_runs.update_runs(client, [control.EarlierBacklog(1, backlog, True, "predecessor")])
    ((request,),) = (call.args for call in client.registry.start_call.call_args_list)
    assert (request.run_id, request.is_paused) == (8, True) and "acquisition_time noon" in request.reason
