"""The work of a drain in one step does not depend on the number of runs."""

from unittest import mock

import pytest

from wedgeline.protocol import control
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import Series
from wedgeline.registry.replicas import draining

RUN_COUNT = 40
SERIES_SCAN_BUDGET = 4


@pytest.fixture
def series_list(harness, admin, monkeypatch):
    monkeypatch.setattr(draining, "SERIES_SCAN_BUDGET", SERIES_SCAN_BUDGET, raising=False)
    runs = [admin.create_run(f"run-{index}") for index in range(RUN_COUNT)]
    series_list = [Series(run.frame_set_id, admin.save_frames(run, range(10))) for run in runs]
    harness.advance_time(1)
    return series_list


def is_retired(harness):
    return harness.active_node.core.machine.reconciler._locations.receivers["receiver-0"].is_retired


def test_drain_of_many_runs_counts_the_copies_of_few_series_in_each_step(harness, admin, series_list):
    call_counts = []

    def record_step():
        call_counts.append(find_copies.call_count)
        find_copies.reset_mock()
        return is_retired(harness)

    with mock.patch.object(draining, "find_copies", wraps=draining.find_copies) as find_copies:
        admin.call(control.DrainReceiver("receiver-0", is_dead=False))
        harness.wait_until(record_step)
    assert max(call_counts) <= 6 * SERIES_SCAN_BUDGET < RUN_COUNT
    assert all(harness.list_holders(series, 9) == [0, 1, 2] for series in series_list)


def test_drain_examines_a_run_again_after_the_loss_of_a_verified_copy(harness, admin, series_list):
    for receiver in harness.receivers[1:]:
        receiver.accepts_repair = False
    for series in series_list[:-1]:
        harness.receivers[2].store_rows(series, harness.receivers[1].rows[series].values())
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(5)
    harness.receivers[2].store_rows(series_list[-1], harness.receivers[1].rows[series_list[-1]].values())
    del harness.receivers[2].rows[series_list[0]]
    harness.advance_time(5)
    assert admin.get_cluster_status().receivers[0].state == ReceiverState.DRAINING
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: is_retired(harness))
    assert harness.list_holders(series_list[0], 9) == [0, 1, 2]


def test_start_of_a_drain_examines_few_series(harness, admin, series_list):
    locations = harness.active_node.core.machine.state.locations
    with mock.patch.object(locations, "get_mean_size", wraps=locations.get_mean_size) as get_mean_size:
        admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    assert get_mean_size.call_count < RUN_COUNT
