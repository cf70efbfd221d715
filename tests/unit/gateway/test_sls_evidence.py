"""What the gateway of a JUNGFRAU concludes from timestamps, bunch ids, armed counts and the order of each port."""

import itertools
import weakref
from datetime import datetime

import numpy as np
import pytest

from tests.unit.gateway.sls_simulation import Simulation, TrueAcquisition
from tests.unit.gateway.test_sls_schedules import (
    assert_every_piece_is_stored,
    assert_nothing_is_lost,
    assert_nothing_is_mixed,
    assert_one_run_for_each_acquisition,
    list_stored_pieces,
    run_schedule,
)
from wedgeline.gateway.series import FrameCount
from wedgeline.gateway.sls.detector_files import DetectorFiles, FileSnapshot
from wedgeline.gateway.sls.doubts import SHIFT_REASON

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
def test_pieces_whose_timestamps_prove_another_exposure_are_not_granted(first_index, assembler_count):
    acquisition = TrueAcquisition(1000, 300, period=0.01, armed_count=300)
    for index in (first_index, first_index + 1):
        changes = {"frame_number": 1010 + index, "frame_index": 10 + index, "progress": (index + 11) / 3}
        acquisition.header_changes[1, index] = changes
    simulation = Simulation(3, assembler_count)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([acquisition])
    run = simulation.run()[0]
    assert len(simulation.side_pieces) >= 1 and not run.mixed_ids & run.unpaused_ids
    assert_every_piece_is_stored(simulation)


def test_pieces_after_a_loss_are_kept_despite_unsynchronized_clocks():
    dropped = {(1, index) for index in [3, *range(20, 2500)]} | {(2, 2600)}
    simulation = Simulation(3, assembler_count=3)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([TrueAcquisition(1, 2700, period=0.0005, dropped=dropped)])
    simulation.run()
    assert set(list_stored_pieces(simulation.runs)) == simulation.delivered


@pytest.mark.parametrize("missed_index", [1, 10, 19])
@pytest.mark.parametrize("assembler_count", [1, 3])
def test_missed_trigger_pauses_the_run_before_any_frame_of_two_exposures(missed_index, assembler_count):
    """After 2,000 frames, the drift that the clocks may have since the missed trigger exceeds half a period."""
    simulation = Simulation(3, assembler_count)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([TrueAcquisition(1, 2500, period=0.001, missed_triggers={1: missed_index})])
    (run,) = simulation.run()
    assert run.series.pause.reason == SHIFT_REASON.format(1) and not run.mixed_ids & run.unpaused_ids
    assert run.mixed_ids == run.shifted_ids and len(simulation.side_pieces) <= assembler_count
    assert_every_piece_is_stored(simulation)


@pytest.mark.parametrize("timestamp", [5, 10**12])
@pytest.mark.parametrize("frame_index", [1, 9, 14])
def test_one_wrong_timestamp_costs_only_its_piece(frame_index, timestamp):
    simulation = Simulation(3)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    changes = {(1, frame_index): {"timestamp": timestamp}}
    simulation.add_acquisitions([TrueAcquisition(1, 40, period=0.02, header_changes=changes)])
    (run,) = simulation.run()
    assert simulation.side_pieces == [(1, "changed", 1 + frame_index)] and not run.is_paused


@pytest.mark.parametrize(
    ("fields", "clocks", "is_paused_at_first", "is_paused"),
    [
        ({"number_offsets": {1: 1}}, None, True, True),
        ({"number_offsets": {1: 1}, "omitted": {(1, 29)}}, None, True, True),
        ({"number_offsets": {1: -1}, "has_timestamps": False}, None, True, True),
        ({"omitted": {(1, 0)}}, UNSYNCHRONIZED_CLOCKS, True, False),
        ({"omitted": {(1, 0)}, "armed_count": 40}, UNSYNCHRONIZED_CLOCKS, True, True),  # It is stopped early.
        ({"omitted": {(1, 0)}}, None, False, False),
        ({"omitted": {(1, 0)}, "first_bunch_id": 70}, UNSYNCHRONIZED_CLOCKS, False, False),
    ],
)
def test_port_with_another_first_number_pauses_the_run_until_it_is_known_to_count_alike(
    fields, clocks, is_paused_at_first, is_paused
):
    simulation = Simulation(3)
    simulation.clocks = clocks or [(1000, 1.0)] * 3
    simulation.add_acquisitions([TrueAcquisition(1000, 30, period=0.02, **{"armed_count": 30} | fields)])
    (run,) = simulation.run()
    assert (15 not in run.unpaused_ids, run.is_paused) == (is_paused_at_first, is_paused)
    assert not run.mixed_ids & run.unpaused_ids


@pytest.mark.parametrize("first_number", [501, 300_000_000])
def test_rebooted_module_costs_only_its_own_rows(first_number):
    first, second = TrueAcquisition(first_number - 100, 100), TrueAcquisition(first_number, 900, 3, period=0.001)
    second.number_offsets = {2: 1 - first_number}
    simulation = Simulation(3)
    simulation.add_acquisitions([first, second])
    runs = sorted(simulation.run(), key=lambda run: run.first_frame_number)
    assert [(sorted(run.frames[0]), len(run.frames), run.series.extent) for run in runs] == [
        ([2], 900, 900),
        ([0, 1, 2], 100, 100),
        ([0, 1], 900, 900),
    ]
    assert [run.series.is_fragment for run in runs] == [True, False, False]
    assert not any(run.is_paused for run in runs) and not any(simulation.skipped_numbers.values())


def test_one_restart_of_the_numbering_pauses_no_later_run():
    simulation = run_schedule(2, [TrueAcquisition(number, 10) for number in (1, 11, 21, 1, 11, 21, 31)])
    assert not any(run.is_paused for run in simulation.runs)


@pytest.mark.parametrize("losses", ["dropped", "padded"])
def test_burst_of_losses_on_one_port_costs_only_those_pieces_despite_restarted_numbers(losses):
    acquisitions = [TrueAcquisition(1, 300, 2, sample=str(index)) for index in range(4)]
    for index, acquisition in enumerate(acquisitions):
        setattr(acquisition, losses, {(1, 100 + 7 * index + offset) for offset in range(12 + 30 * index)})
    assert_one_run_for_each_acquisition(run_schedule(2, acquisitions, max_lag=0.05))


@pytest.mark.parametrize("first_number", [1, 5001])
def test_piece_that_is_lost_at_the_end_of_a_start_detaches_no_port(first_number):
    acquisition = TrueAcquisition(first_number, 200, period=0.02, armed_count=50, start_frame_count=50)
    acquisition.omitted = {(1, 49)}
    simulation = run_schedule(4, [acquisition])
    assert [(len(list_stored_pieces([run])), run.is_paused) for run in simulation.runs] == [(799, False)]


@pytest.mark.parametrize(("lost_pieces", "skipped_numbers"), [({(1, 9)}, range(0)), (set(), range(11, 12))])
def test_one_skipped_number_is_no_loss_if_the_modules_have_stopped_at_different_numbers(lost_pieces, skipped_numbers):
    simulation = run_schedule(2, [TrueAcquisition(1, 10, omitted=lost_pieces), TrueAcquisition(12, 10)])
    assert simulation.skipped_numbers[12] == skipped_numbers


def test_pieces_of_a_port_that_pauses_go_to_a_side_run():
    simulation = Simulation(3)
    simulation.pause = 1.0, 4.0
    simulation.add_acquisitions([TrueAcquisition(101, 600, period=0.01)])
    (run,) = simulation.run()
    assert_every_piece_is_stored(simulation)
    assert 150 < len(simulation.side_pieces) < 250 and len(run.frames[599]) == 3 and not run.is_paused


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


@pytest.mark.parametrize("lags", [[0, 0.01], [0.3, 0]])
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
    """The last port lags, and misses `missed_index`."""
    simulation = Simulation(3)
    simulation.lags[2] = lag
    acquisitions = [
        TrueAcquisition(1, 5, 0.2, first_bunch_id=9000 + 100 * (index % bunch_id_period))
        for index in range(acquisition_count)
    ]
    acquisitions[7].omitted = {(1, 0)}
    if missed_index is not None:
        omit_port(acquisitions[missed_index], 2)
    simulation.add_acquisitions(acquisitions)
    simulation.run()
    assert_nothing_is_mixed(simulation, skips_paused_runs=bunch_id_period == 1)
    assert_nothing_is_lost(simulation)
    return simulation


@pytest.mark.parametrize("missed_index", [None, 0, 3])
@pytest.mark.parametrize("lag", [0, 0.3, 0.7])
def test_scan_with_increasing_bunch_ids_is_not_split(lag, missed_index):
    simulation = run_scan(lag, missed_index)
    assert_one_run_for_each_acquisition(simulation)
    assert list_announced_indexes(simulation) == list(range(40))


@pytest.mark.parametrize("bunch_id_period", [1, 2])
def test_bunch_ids_that_repeat_pause_the_runs(bunch_id_period):
    simulation = run_scan(0.05, 3, bunch_id_period)
    assert all(run.is_paused for run in simulation.runs)


@pytest.mark.parametrize("restarts_numbering", [False, True])
@pytest.mark.parametrize("lag", [1.5, 2.1, 3.3, 4.6, 5])
def test_port_that_starts_a_scan_late_loses_no_piece(lag, restarts_numbering):
    simulation = Simulation(3)
    simulation.lags[2] = lag
    first_numbers = [1 if restarts_numbering else 1 + 5 * index for index in range(10)]
    simulation.add_acquisitions([TrueAcquisition(number, 5, 0.35, period=0.03) for number in first_numbers])
    simulation.run(duration=20)
    assert_nothing_is_mixed(simulation, skips_paused_runs=restarts_numbering and lag > 2)
    assert_every_piece_is_stored(simulation)
    assert {port for port, _, _ in simulation.side_pieces} <= ({2} if lag > 2 else set())


def test_frames_that_no_port_has_delivered_are_counted_as_lost():
    """The gateway starts at frame 10 of the first acquisition, so the earlier ones may be saved."""
    first, second = (
        TrueAcquisition(number, 50, dropped={(port, index) for port in range(2) for index in indexes})
        for number, indexes in ((101, [*range(10), *range(20, 35)]), (151, range(3)))
    )
    tracker = run_schedule(2, [first, second]).tracker
    assert [list(ids) for ids in tracker.unreported_lost_ids.values()] == [list(range(20, 35)), [0, 1, 2]]
    assert tracker.lost_frame_count == 18


def test_skip_on_every_port_that_the_timestamps_explain_splits_no_run():
    dropped = {(port, index) for port in range(2) for index in range(20, 35)}
    simulation = run_schedule(2, [TrueAcquisition(1, 5), TrueAcquisition(1, 50, 3, dropped=dropped)])
    assert (len(simulation.runs), simulation.tracker.lost_frame_count) == (2, 15)


@pytest.mark.parametrize("difference", ["parameters", "armed count", "none"])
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
    runs = simulation.run()
    assert_every_piece_is_stored(simulation)
    assert_nothing_is_mixed(simulation)
    assert {run.is_paused for run in runs} == {difference == "none"}
    assert not any(run.mixed_ids & run.unpaused_ids for run in runs)


@pytest.mark.parametrize("first_number", [1, 5001])
@pytest.mark.parametrize("has_end", [False, True])
def test_port_whose_receiver_is_started_again_rejoins_the_running_acquisition(first_number, has_end):
    """Its `frameIndex` then counts from the first frame after the restart."""
    acquisition = TrueAcquisition(first_number, 400, period=0.01, dropped={(1, index) for index in range(100, 250)})
    acquisition.header_changes = {(1, index): {"frame_index": index - 250} for index in range(250, 400)}
    simulation = Simulation(3)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([acquisition])
    if has_end:
        simulation.schedule(1.2, simulation.insert_end, 1)
    (run,) = simulation.run()
    assert [len(run.frames[image_id]) for image_id in (99, 100, 249, 260, 399)] == [3, 2, 2, 3, 3]
    assert not run.is_paused
    assert_every_piece_is_stored(simulation)


def test_trigger_that_a_module_misses_while_its_reader_restarts_pauses_the_run():
    simulation = Simulation(3)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    simulation.add_acquisitions([TrueAcquisition(101, 300, period=0.01, missed_triggers={1: 120})])
    simulation.schedule(1.0, simulation.kill_reader, 1)
    (run,) = simulation.run()
    assert run.is_paused and run.mixed_ids and not run.mixed_ids & run.unpaused_ids


def test_closed_acquisitions_keep_no_calibration_in_memory():
    simulation, references = Simulation(2), []

    def load_files():
        references.append(weakref.ref(calibration := np.zeros(1)))
        return DetectorFiles(FileSnapshot(calibration))

    simulation.tracker.matcher.get_files = load_files
    simulation.add_acquisitions([TrueAcquisition(1 + 5 * index, 5) for index in range(4)])
    simulation.run()
    assert [reference() for reference in references] == [None] * 8


@pytest.mark.parametrize("missed_index", [0, 2])
def test_module_that_has_missed_all_triggers_of_a_point_pauses_the_runs_with_conflicting_parameters(missed_index):
    acquisitions = [TrueAcquisition(501 + 4 * index, 4, 0.3, sample=str(index)) for index in range(5)]
    omit_port(acquisitions[missed_index], 1)
    for acquisition in acquisitions[missed_index + 1 :]:
        acquisition.number_offsets = {1: -4}
    runs = run_schedule(2, acquisitions, skips_paused_runs=True).runs
    assert [run.is_paused for run in runs] == [missed_index <= index < 4 for index in range(5)]


def test_parameter_that_names_each_module_pauses_no_run():
    acquisitions = [TrueAcquisition(501 + 4 * index, 4, 2) for index in range(3)]
    for index, acquisition in enumerate(acquisitions):
        for port, frame_index in itertools.product(range(2), range(4)):
            acquisition.header_changes[port, frame_index] = {"add_json_header": {"module": port, "point": index}}
    simulation = Simulation(2)
    simulation.add_acquisitions(acquisitions)
    assert [(len(run.frames[0]), run.is_paused) for run in simulation.run()] == [(2, False)] * 3


@pytest.mark.parametrize("missed_triggers", [{}, {1: 10_000}])
def test_drift_during_a_long_outage_is_told_from_a_missed_trigger(missed_triggers):
    dropped = set(itertools.product(range(3), range(200, 20_000)))
    simulation = Simulation(3)
    simulation.clocks = UNSYNCHRONIZED_CLOCKS
    acquisition = TrueAcquisition(501, 20_100, period=0.0002, dropped=dropped, missed_triggers=missed_triggers)
    simulation.add_acquisitions([acquisition])
    (run,) = simulation.run()
    assert run.is_paused == bool(missed_triggers) == bool(simulation.side_pieces)


def test_late_pieces_of_most_ports_open_no_second_run():
    simulation = Simulation(3)
    simulation.lags = [0, 4, 4]
    simulation.add_acquisitions([TrueAcquisition(501, 10)])
    assert len(simulation.run()) == 1 and len(simulation.side_pieces) == 20


def test_trigger_that_is_missed_while_the_modules_lose_frames_in_turn_pauses_the_run():
    """Each of the two modules has two ports. The second misses exposure 12, and its later numbers are one lower."""
    dropped = {(2, 0), (3, 0), (2, 11), (3, 11), (0, 12), (1, 12)}
    simulation = Simulation(4, assembler_count=1)
    acquisition = TrueAcquisition(101, 30, period=0.2, dropped=dropped, missed_triggers={2: 12, 3: 12})
    simulation.add_acquisitions([acquisition])
    (run,) = simulation.run()
    assert run.mixed_ids == run.shifted_ids == set(range(14, 29)) and not run.mixed_ids & run.unpaused_ids


@pytest.mark.parametrize(
    ("fields", "unchecked_ids", "other_check"),
    [
        ({}, [0], "timestamp"),
        ({"first_bunch_id": 70}, [0], "bunch_id"),
        ({"has_timestamps": False}, range(30), None),
        ({"start_frame_count": 10}, [0, 10, 20], "timestamp"),
        ({"omitted": {(1, 0)}}, range(30), None),
        ({"missed_triggers": {1: 20}}, [0, *range(21, 29)], "timestamp"),
        (
            {"header_changes": {(p, i): {"timestamp": i * 10**6 + 10**10} for p in range(3) for i in range(20, 30)}},
            [0, 20],
            "timestamp",
        ),
    ],
)
def test_each_frame_records_what_was_checked(fields, unchecked_ids, other_check):
    simulation = Simulation(3, assembler_count=1)
    simulation.clocks = [(1000, 1.0)] * 3
    simulation.add_acquisitions([TrueAcquisition(101, 30, period=0.1, **fields)])
    (run,) = simulation.run()
    checks = [run.metadata[image_id]["exposure_check"] for image_id in range(30)]
    assert checks == ["none" if image_id in unchecked_ids else other_check for image_id in range(30)]


def test_trigger_that_a_module_misses_while_the_only_assembler_restarts_pauses_the_run():
    """After 2,000 frames, the drift since the start may exceed half a period."""
    simulation = Simulation(2, assembler_count=1)
    simulation.clocks = [(1000, 1.0), (30_000, 1.0)]
    simulation.add_acquisitions([TrueAcquisition(101, 2600, period=0.001, missed_triggers={1: 2490})])
    simulation.schedule(2.59, simulation.kill_assembler)
    (run,) = simulation.run()
    assert run.mixed_ids and run.mixed_ids <= run.shifted_ids - run.unpaused_ids


def test_trigger_that_is_missed_long_before_a_restarted_assembler_has_every_port_pauses_the_run():
    """The killed assembler holds 400 pieces of port 0, which await those of port 1."""
    simulation = Simulation(2, assembler_count=1)
    simulation.clocks, simulation.lags = [(1000, 1.0), (30_000, 1.0)], [0, 0.4]
    simulation.add_acquisitions([TrueAcquisition(101, 2700, period=0.001, missed_triggers={1: 2200})])
    simulation.schedule(2.65, simulation.kill_assembler)
    (run,) = simulation.run()
    assert run.mixed_ids and run.mixed_ids <= run.shifted_ids - run.unpaused_ids


@pytest.mark.parametrize("missed_triggers", [{}, {1: 2200}])
@pytest.mark.parametrize(("assembler_count", "lag", "stall"), [(1, 0, (0.5, 1.42)), (2, 0.9, (0, 0))])
def test_drift_of_thousands_of_unchecked_frames_is_told_from_a_missed_trigger(
    assembler_count, lag, stall, missed_triggers
):
    """Every assembler is killed while the frames from about 2,000 to 6,500 await one port."""
    simulation = Simulation(2, assembler_count)
    simulation.clocks, simulation.lags, simulation.stall = UNSYNCHRONIZED_CLOCKS[1:], [0, lag], stall
    simulation.add_acquisitions([TrueAcquisition(101, 7000, period=0.0002, missed_triggers=missed_triggers)])
    for _ in range(assembler_count):
        simulation.schedule(1.41, simulation.kill_assembler)
    (run,) = simulation.run()
    assert run.is_paused == bool(run.mixed_ids) == bool(missed_triggers)
    assert run.mixed_ids <= run.shifted_ids - run.unpaused_ids


def test_assembler_that_joins_long_after_a_missed_trigger_names_the_port():
    simulation = Simulation(2)
    simulation.add_acquisitions([TrueAcquisition(101, 4000, period=0.0005, missed_triggers={1: 50})])
    simulation.schedule(0.5, simulation.kill_assembler)
    (run,) = simulation.run()
    assert len({simulation.assembler_names[image_id] for image_id in range(3900, 3990)}) == 2
    assert run.mixed_ids == run.shifted_ids


def test_assembler_that_joins_before_a_long_pause_of_the_triggers_pauses_no_run():
    """During the pause of 100 s, one clock becomes ten periods faster than its measured drift explains."""
    acquisition = TrueAcquisition(101, 4000, period=0.0005)
    acquisition.header_changes = {
        (port, index): {"timestamp": 10**9 + 5000 * (index + 10 * port)}
        for port, index in itertools.product(range(2), range(2800, 4000))
    }
    simulation = Simulation(2)
    simulation.add_acquisitions([acquisition])
    simulation.schedule(0.5, simulation.kill_assembler)
    (run,) = simulation.run()
    assert len({simulation.assembler_names[image_id] for image_id in range(3900, 3990)}) == 2
    assert not run.is_paused and not simulation.side_pieces


@pytest.mark.parametrize("has_missed_acquisition", [False, True])
def test_module_whose_counter_is_behind_mixes_no_frame_of_an_unpaused_run(has_missed_acquisition):
    if has_missed_acquisition:
        acquisitions = [TrueAcquisition(501, 4), TrueAcquisition(505, 4, number_offsets={1: -4})]
        omit_port(acquisitions[0], 1)
    else:
        acquisitions = [TrueAcquisition(1000, 30, number_offsets={1: -1}, omitted={(1, 0)})]
    simulation = Simulation(2)
    simulation.add_acquisitions(acquisitions)
    assert [run.mixed_ids for run in simulation.run() if run.mixed_ids and not run.is_paused] == []
