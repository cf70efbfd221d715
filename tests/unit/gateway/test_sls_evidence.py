"""What the gateway of a JUNGFRAU concludes from timestamps, bunch ids, armed counts and the order of each port."""

from datetime import datetime

import pytest

from tests.unit.gateway.sls_simulation import Simulation, TrueAcquisition
from tests.unit.gateway.test_sls_schedules import (
    assert_nothing_is_lost,
    assert_nothing_is_mixed,
    assert_one_run_for_each_acquisition,
    list_stored_pieces,
    run_schedule,
)
from wedgeline.gateway.series import FrameCount

# The modules start 3 and 70 ms apart, and their oscillators differ by 100 ppm.
UNSYNCHRONIZED_CLOCKS = [(1, 1.0), (30_000, 1.0001), (700_000, 0.9999)]


def omit_port(acquisition, port):
    acquisition.omitted = {(port, index) for index in range(acquisition.frame_count)}
    acquisition.end_counts = {port: 0}


def list_announced_indexes(simulation):
    return [index for run in simulation.announced_runs for index in run.acquisition_indexes]


def test_acquisition_that_awaits_a_port_is_announced_before_the_later_ones():
    acquisitions = [TrueAcquisition(1 + 10 * index, 10) for index in range(5)]
    omit_port(acquisitions[1], 2)
    simulation = run_schedule(3, acquisitions)
    assert [index for run in simulation.runs for index in run.acquisition_indexes] == [0, 2, 3, 4, 1]
    assert list_announced_indexes(simulation) == [0, 1, 2, 3, 4]
    arrival_times = [run.series.arrival_time for run in simulation.announced_runs]
    assert max(arrival_times) <= datetime.now()


def test_order_of_a_lagging_port_decides_about_an_acquisition_that_the_others_have_missed():
    simulation = Simulation(2)
    simulation.lags[1] = 0.5
    acquisitions = [TrueAcquisition(1 + 10 * index, 10) for index in range(4)]
    omit_port(acquisitions[2], 0)
    simulation.add_acquisitions(acquisitions)
    simulation.run()
    assert list_announced_indexes(simulation) == [0, 1, 2, 3]


@pytest.mark.parametrize("first_index", [5, 200])
@pytest.mark.parametrize("assembler_count", [1, 3])
def test_pieces_whose_timestamps_prove_another_exposure_are_masked(first_index, assembler_count):
    acquisition = TrueAcquisition(1000, 300, period=0.01, armed_count=300)
    for index in (first_index, first_index + 1):
        changes = {"frame_number": 1010 + index, "frame_index": 10 + index, "progress": (index + 11) / 3}
        acquisition.header_changes[1, index] = changes
    simulation = Simulation(3, assembler_count)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([acquisition])
    run = simulation.run()[0]
    assert [sorted(run.frames[first_index + offset]) for offset in (10, 11)] == [[0, 2], [0, 2]]
    assert all(len({index for index, _ in pieces.values()}) == 1 for pieces in run.frames.values())


def test_pieces_after_a_loss_are_kept_despite_unsynchronized_clocks():
    dropped = {(1, index) for index in [3, *range(20, 2500)]} | {(2, 2600)}
    simulation = Simulation(3, assembler_count=3)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([TrueAcquisition(1, 2700, period=0.0005, dropped=dropped)])
    simulation.run()
    assert set(list_stored_pieces(simulation.runs)) == simulation.delivered


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Timestamps are compared only after a skip.")
def test_pieces_of_a_module_that_has_missed_a_trigger_are_masked():
    acquisition = TrueAcquisition(1, 30, period=0.01, armed_count=30)
    for index in range(10, 30):
        acquisition.header_changes[1, index] = {"timestamp": (index + 1) * 100_000}
    simulation = Simulation(3)
    simulation.add_acquisitions([acquisition])
    assert sorted(simulation.run()[0].frames[20]) == [0, 2]


@pytest.mark.parametrize(
    ("frame_index", "changes", "armed_count", "cause"),
    [
        (11, {"frame_number": 6011}, None, "only some of these fields"),
        (11, {"frame_number": 6011, "frame_index": 5011}, None, "timestamp is one frame period after"),
        (11, {"frame_number": 6011, "frame_index": 5011, "timestamp": 5011 * 20_000}, 12, "armed count of 12"),
        (11, {"row": 0}, None, "0 has that position"),
        (11, {"file_index": 7}, None, "only some of these fields"),
    ],
)
@pytest.mark.parametrize("first_numbers", [(1000, 1012, 1024), (1000, 1000, 1000)])
def test_wrong_last_header_costs_only_its_own_piece(first_numbers, frame_index, changes, armed_count, cause):
    acquisitions = [TrueAcquisition(number, 12, pause=2, armed_count=armed_count) for number in first_numbers]
    acquisitions[0].header_changes[1, frame_index] = changes
    simulation = Simulation(2)
    simulation.lags[0] = 0.01
    simulation.add_acquisitions(acquisitions)
    runs = simulation.run()
    assert [(run.acquisition_indexes, len(run.frames)) for run in runs] == [({0}, 12), ({1}, 12), ({2}, 12)]
    assert [(run.series.finish.frame_count, len(run.series.skipped_ids)) for run in runs] == [
        (FrameCount.RECEIVED, 0)
    ] * 3
    assert len(list_stored_pieces(runs)) == 71 and not any(simulation.skipped_numbers.values())
    ((port, error),) = simulation.rejections
    assert port == 1 and cause in error


@pytest.mark.parametrize(
    "lags",
    [
        [0, 0.01],
        pytest.param(
            [0.3, 0],
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="The other port comes too late."),
        ),
    ],
)
def test_wrong_position_in_the_only_header_of_an_acquisition_is_rejected(lags):
    acquisitions = [TrueAcquisition(number, 1, pause=2) for number in (10, 11, 12)]
    acquisitions[1].header_changes[1, 0] = {"row": 0}
    simulation = Simulation(2)
    simulation.lags = lags
    simulation.add_acquisitions(acquisitions)
    assert [sorted(run.frames[0]) for run in simulation.run()] == [[0, 1], [0], [0, 1]]


def test_last_image_after_a_loss_past_the_armed_count_is_kept_if_another_port_has_it():
    dropped = {(1, index) for index in range(5, 23)}
    simulation = Simulation(2)
    simulation.lags[1] = 0.2
    simulation.add_acquisitions([TrueAcquisition(1, 24, armed_count=12, dropped=dropped)])
    simulation.run()
    assert set(list_stored_pieces(simulation.runs)) == simulation.delivered


def run_scan(lag, missed_index=None, bunch_id_period=1000, acquisition_count=40):
    """The readers have no space to wait for the end of the scan. The last port lags, and misses `missed_index`."""
    simulation = Simulation(3)
    simulation.lags[2], simulation.tracker.matcher.max_waiting_bytes = lag, 0
    acquisitions = [
        TrueAcquisition(1, 5, 0.2, first_bunch_id=9000 + 100 * (index % bunch_id_period))
        for index in range(acquisition_count)
    ]
    acquisitions[7].omitted = {(1, 0)}
    if missed_index is not None:
        omit_port(acquisitions[missed_index], 2)
    simulation.add_acquisitions(acquisitions)
    simulation.run()
    assert_nothing_is_mixed(simulation)
    assert_nothing_is_lost(simulation)
    return simulation


@pytest.mark.parametrize("missed_index", [None, 0, 3])
@pytest.mark.parametrize("lag", [0, 0.3, 0.7])
def test_scan_with_increasing_bunch_ids_is_not_split(lag, missed_index):
    simulation = run_scan(lag, missed_index)
    assert_one_run_for_each_acquisition(simulation)
    assert list_announced_indexes(simulation) == list(range(40))


@pytest.mark.parametrize("bunch_id_period", [1, 2])
def test_bunch_ids_that_repeat_join_no_acquisitions(bunch_id_period):
    simulation = run_scan(0.05, 3, bunch_id_period)
    assert len(simulation.runs) > 40


@pytest.mark.parametrize("restarts_numbering", [False, True])
@pytest.mark.parametrize("lag", [1.5, 2.1, 3.3, 4.6, 5])
def test_port_that_starts_a_scan_late_loses_no_piece(lag, restarts_numbering):
    simulation = Simulation(3)
    simulation.lags[2] = lag
    first_numbers = [1 if restarts_numbering else 1 + 5 * index for index in range(10)]
    simulation.add_acquisitions([TrueAcquisition(number, 5, 0.35, period=0.03) for number in first_numbers])
    simulation.run(duration=20)
    assert_nothing_is_mixed(simulation)
    assert set(list_stored_pieces(simulation.runs)) == simulation.delivered


def test_frames_that_no_port_has_delivered_are_counted_as_lost():
    """The gateway starts at frame 10 of the first acquisition, so the earlier ones may be saved."""
    first, second = (
        TrueAcquisition(number, 50, dropped={(port, index) for port in range(2) for index in indexes})
        for number, indexes in ((101, [*range(10), *range(20, 35)]), (151, range(3)))
    )
    tracker = run_schedule(2, [first, second]).tracker
    assert [list(ids) for ids in tracker.unreported_lost_ids.values()] == [list(range(20, 35)), [0, 1, 2]]
    assert tracker.lost_frame_count == 18


def test_frames_of_the_first_part_of_a_split_acquisition_are_not_counted_as_lost():
    dropped = {(port, index) for port in range(2) for index in range(20, 35)}
    simulation = run_schedule(2, [TrueAcquisition(1, 5), TrueAcquisition(1, 50, 3, dropped=dropped)])
    assert (len(simulation.runs), simulation.tracker.lost_frame_count) == (3, 15)


EQUAL_HEADERS_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Each burst has one start of each port"
)


@pytest.mark.parametrize("difference", ["parameters", "armed count", pytest.param("none", marks=EQUAL_HEADERS_MARK)])
def test_port_that_lags_by_a_whole_acquisition_is_not_joined_to_the_next(difference):
    simulation, acquisitions = Simulation(3), []
    simulation.lags[2] = 2.0
    for index in range(6):
        frame_count = 10 + index * (difference == "armed count")
        acquisition = TrueAcquisition(
            1, frame_count, pause=2 - frame_count / 500, period=0.002, armed_count=frame_count
        )
        acquisition.sample = f"point-{index}" * (difference == "parameters")
        acquisitions.append(acquisition)
    simulation.add_acquisitions(acquisitions)
    frames = [pieces for run in simulation.run() for pieces in run.frames.values()]
    assert sum(map(len, frames)) == len(simulation.delivered)
    assert all(len({index for index, _ in pieces.values()}) == 1 for pieces in frames)
