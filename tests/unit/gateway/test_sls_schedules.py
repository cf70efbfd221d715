"""The assembly of a JUNGFRAU's frames and acquisitions, under named and under seeded random schedules."""

import itertools
import os
import random

import pytest

from tests.unit.gateway.sls_simulation import SILENCE_TIMEOUT, TIMEOUT, Simulation, TrueAcquisition
from wedgeline.gateway.series import FrameCount
from wedgeline.gateway.sls.doubts import REPEAT_REASON, UNEQUAL_COUNTS_REASON
from wedgeline.protocol.limits import MAX_FRAME_SIZE

SEED_COUNT = int(os.environ.get("WEDGELINE_SLS_SEED_COUNT", "200"))


def list_stored_pieces(runs):
    return [(port, *truth) for run in runs for pieces in run.frames.values() for port, truth in pieces.items()]


def assert_nothing_is_mixed(simulation, skips_paused_runs=False):
    """`skips_paused_runs` is for schedules in which the headers do not identify the acquisition of a piece."""
    assert not any(run.mixed_ids & run.unpaused_ids for run in simulation.runs)
    for run in (run for run in simulation.runs if not (skips_paused_runs and run.is_paused)):
        assert len(run.acquisition_indexes) <= 1
        for image_id, pieces in run.frames.items():
            assert {number for _, number in pieces.values()} == {run.first_frame_number + image_id}
    pieces = list_stored_pieces(simulation.runs) + simulation.side_pieces
    assert len(pieces) == len(set(pieces))


def assert_every_frame_is_accounted_for(simulation):
    assert not simulation.tracker.matcher.pending
    for run in simulation.runs:
        series = run.series
        assert series.finish is not None
        known_ids = series.received_ids | series.skipped_ids | series.queue.missing_frames
        assert len(known_ids) == known_ids.max() + 1


def assert_nothing_is_lost(simulation):
    """Only the pieces before frame 0, which a port that lags far behind may have had, are in a side run."""
    first_numbers = {index: run.first_frame_number for run in simulation.runs for index in run.acquisition_indexes}
    assert_every_piece_is_stored(simulation)
    assert all(number < first_numbers[index] for _, index, number in simulation.side_pieces)


def assert_every_piece_is_stored(simulation):
    assert simulation.delivered == {*list_stored_pieces(simulation.runs), *simulation.side_pieces}


def assert_one_run_for_each_acquisition(simulation):
    indexes = sorted(index for run in simulation.runs for index in run.acquisition_indexes)
    assert indexes == sorted({index for _, index, _ in simulation.delivered})
    assert not any(run.series.skipped_ids & run.series.received_ids for run in simulation.runs)
    assert not any(run.series.queue.missing_frames for run in simulation.runs)


def run_schedule(port_count, acquisitions, skips_paused_runs=False, **options):
    simulation = Simulation(port_count, **options)
    simulation.add_acquisitions(acquisitions)
    simulation.run()
    assert_nothing_is_mixed(simulation, skips_paused_runs)
    assert_every_frame_is_accounted_for(simulation)
    assert_nothing_is_lost(simulation)
    return simulation


def list_finishes(simulation):
    return [run.series.finish.frame_count for run in simulation.runs]


def create_random_acquisitions(generator, port_count, restarts_numbering, failing_port):
    """`failing_port` misses whole acquisitions."""
    acquisitions, next_number = [], generator.choice([1, 4000])
    for _ in range(generator.randint(1, 5)):
        frame_count = generator.choice([8, 12, 30, 90])
        acquisition = TrueAcquisition(
            1 if restarts_numbering else next_number,
            frame_count,
            pause=generator.choice([0.1, 0.3, 3]),
            armed_count=generator.choice([None, frame_count, 2 * frame_count]),
        )
        next_number += frame_count
        for port in range(port_count):
            acquisition.end_counts[port] = generator.choice([0, 1, 1, 1, 1, 2])
            for losses in (acquisition.omitted, acquisition.dropped):
                first_index = generator.choice([0, frame_count - 1, generator.randrange(frame_count), frame_count])
                losses |= {(port, index) for index in range(first_index, first_index + generator.randint(1, 2))}
            if port == failing_port and generator.random() < 0.4:
                acquisition.omitted |= {(port, index) for index in range(frame_count)}
        acquisitions.append(acquisition)
    return acquisitions


def run_random_schedule(seed, restarts_numbering, kills_processes=False):
    """With restarted numbering, the schedule keeps within the stated limit: only one port misses whole acquisitions,
    and only while no port lags by a pause."""
    generator = random.Random(seed)
    port_count, max_lag = generator.choice([1, 2, 3, 4, 8]), generator.choice([0.001, 0.05, 0.4])
    failing_port = generator.randrange(port_count) if kills_processes or generator.random() < 0.5 else None
    if restarts_numbering and failing_port is not None:
        max_lag = min(max_lag, 0.05)
    simulation = Simulation(port_count, generator.randint(1, 3), seed, max_lag)
    simulation.add_acquisitions(create_random_acquisitions(generator, port_count, restarts_numbering, failing_port))
    for _ in range(generator.randint(1, 3) * kills_processes):
        port = failing_port if restarts_numbering else generator.randrange(port_count)
        fault = generator.choice([(simulation.kill_assembler,), (simulation.kill_reader, port)])
        simulation.schedule(generator.uniform(0, simulation.end_time), *fault)
    simulation.run()
    assert_nothing_is_mixed(simulation, skips_paused_runs=restarts_numbering and failing_port is not None)
    assert_every_frame_is_accounted_for(simulation)
    return simulation, failing_port


@pytest.mark.parametrize("restarts_numbering", [False, True])
def test_random_losses_and_lags_leave_every_piece_in_the_run_of_its_acquisition(restarts_numbering):
    for seed in (*range(SEED_COUNT), 332, 1462):  # The last two have found faults.
        print("seed", seed)
        simulation, failing_port = run_random_schedule(seed, restarts_numbering)
        assert_every_piece_is_stored(simulation)
        if failing_port is None or not restarts_numbering:
            assert_nothing_is_lost(simulation)
            assert_one_run_for_each_acquisition(simulation)


@pytest.mark.parametrize("restarts_numbering", [False, True])
def test_random_kills_mix_nothing_and_leave_no_frame_unaccounted_for(restarts_numbering):
    for seed in range(SEED_COUNT):
        print("seed", seed)
        run_random_schedule(seed, restarts_numbering, kills_processes=True)


def test_lost_end_messages_are_replaced_by_the_next_origin():
    no_ends = {0: 0, 1: 0}
    acquisitions = [
        TrueAcquisition(1, 10, end_counts=no_ends),
        TrueAcquisition(11, 10, end_counts=no_ends, armed_count=10, dropped={(0, 9), (1, 9)}),
        TrueAcquisition(21, 10, end_counts=no_ends),
    ]
    simulation = run_schedule(2, acquisitions)
    assert list_finishes(simulation) == [FrameCount.RECEIVED, FrameCount.ARMED, FrameCount.UNDECLARED]
    assert [list(run.series.skipped_ids) for run in simulation.runs] == [[], [9], []]


def test_port_that_dies_delays_frames_by_the_timeout_and_the_count_stays_undeclared():
    simulation = Simulation(3)
    lost_pieces = {(2, index) for index in range(100, 300)}
    simulation.add_acquisitions([TrueAcquisition(1, 300, 0, period=0.01, dropped=lost_pieces, end_counts={2: 0})])
    (run,) = simulation.run(duration=0)
    assert 300 - 1.2 * TIMEOUT * 100 <= len(run.frames) < 300
    simulation.run(duration=1.3 * TIMEOUT)
    assert [len(run.frames[image_id]) for image_id in range(300)] == [3] * 100 + [2] * 200
    assert list_finishes(simulation) == [FrameCount.UNDECLARED]


def test_armed_count_is_declared_despite_a_silent_port():
    acquisition = TrueAcquisition(1, 20, armed_count=20, dropped={(1, 19)}, end_counts={1: 0})
    assert list_finishes(run_schedule(2, [acquisition])) == [FrameCount.RECEIVED]


@pytest.mark.parametrize("first_numbers", [(1, 6), (1, 1)])
def test_port_joins_late_between_slow_triggers(first_numbers):
    acquisitions = [TrueAcquisition(number, 5, 3, period=2.5, omitted={(1, 0), (0, 3)}) for number in first_numbers]
    assert_one_run_for_each_acquisition(run_schedule(3, acquisitions))


def test_port_that_misses_an_acquisition_with_equal_headers_pauses_the_scan_without_advising_a_resume():
    missed = TrueAcquisition(1, 8, omitted={(2, index) for index in range(8)}, end_counts={2: 0})
    acquisitions = [TrueAcquisition(1, 8), missed, TrueAcquisition(1, 8), TrueAcquisition(1, 8, 3)]
    simulation = run_schedule(3, acquisitions, skips_paused_runs=True)
    assert [run.series.pause.reason for run in simulation.runs] == [UNEQUAL_COUNTS_REASON] * 4
    assert [bool(run.mixed_ids) for run in simulation.runs] == [False, True, False, False]


@pytest.mark.parametrize("name", ["sample", "first_bunch_id"])
def test_restart_that_a_port_has_lost_with_its_end_message_joins_nothing(name):
    first = TrueAcquisition(1, 20, dropped={(2, index) for index in range(5, 20)}, end_counts={2: 0})
    second = TrueAcquisition(1, 20, dropped={(2, index) for index in range(10)})
    for acquisition, value in zip((first, second), ("ab" if name == "sample" else (100, 200)), strict=True):
        setattr(acquisition, name, value)
    simulation = run_schedule(3, [first, second])
    assert_one_run_for_each_acquisition(simulation)
    assert not any(run.is_paused for run in simulation.runs)


def run_lost_restart_with_equal_headers():
    first = TrueAcquisition(1, 20, dropped={(2, index) for index in range(5, 20)}, end_counts={2: 0})
    second = TrueAcquisition(1, 20, dropped={(2, index) for index in range(10)})
    return run_schedule(3, [first, second], skips_paused_runs=True).runs


def test_restart_with_equal_headers_that_a_port_has_lost_pauses_both_runs():
    assert [run.is_paused for run in run_lost_restart_with_equal_headers()] == [True, True]


def test_restart_with_equal_headers_that_a_port_has_lost_mixes_no_frame_before_the_pause():
    assert not any(run.mixed_ids & run.unpaused_ids for run in run_lost_restart_with_equal_headers())


@pytest.mark.parametrize("lags", [(0, 0, 0), (0, 0, 0.2), (0.08, 0.08, 0), (0.08, 0.3, 0)])
@pytest.mark.parametrize(("first_lost_index", "next_index"), [(0, 0), (0, 10), (5, 10), (5, 19), (19, 0)])
@pytest.mark.parametrize("has_earlier_acquisition", [False, True])
def test_port_that_loses_part_of_the_first_two_acquisitions_of_a_scan_mixes_no_frame_before_the_pause(
    lags, first_lost_index, next_index, has_earlier_acquisition
):
    """The last port loses all messages from `first_lost_index` of the first up to `next_index` of the second."""
    first = TrueAcquisition(1, 20, 3, dropped={(2, index) for index in range(first_lost_index, 20)}, end_counts={2: 0})
    second = TrueAcquisition(1, 20, dropped={(2, index) for index in range(next_index)})
    simulation = Simulation(3)
    simulation.lags = lags
    simulation.add_acquisitions([TrueAcquisition(1, 5, sample="dark")] * has_earlier_acquisition + [first, second])
    runs = simulation.run()[has_earlier_acquisition:]
    assert_every_piece_is_stored(simulation)
    assert all(run.is_paused and not run.mixed_ids & run.unpaused_ids for run in runs)


@pytest.mark.parametrize(("first_number", "end_count"), [(5001, 1), (1, 0)])
def test_first_run_of_a_scan_is_paused_as_soon_as_a_port_begins_the_second(first_number, end_count):
    """Port 1 misses the first acquisition, and is two frames ahead of port 0."""
    dropped = {(1, index) for index in range(20)}
    first = TrueAcquisition(first_number, 20, 3, 0.05, dropped=dropped, end_counts={0: end_count, 1: 0})
    simulation = Simulation(2)
    simulation.lags = [0.1, 0]
    simulation.add_acquisitions([first, TrueAcquisition(first_number, 20, 0.3, 0.05)])
    runs = simulation.run()
    assert_every_piece_is_stored(simulation)
    assert all(run.is_paused for run in runs)
    assert len(runs[0].mixed_ids) == 20 and not runs[0].unpaused_ids


@pytest.mark.parametrize("kills_reader", [False, True])
def test_port_that_begins_after_the_others_have_ended_pauses_nothing_unless_they_repeat(kills_reader):
    simulation = Simulation(3)
    simulation.lags = [0, 0, 0.2]
    simulation.add_acquisitions([TrueAcquisition(1, 20)])
    if kills_reader:
        simulation.schedule(0.5, simulation.kill_reader, 2)
    (run,) = simulation.run()
    assert not run.is_paused and run.series.finish.frame_count is FrameCount.RECEIVED
    assert [len(pieces) for pieces in run.frames.values()] == [3 - kills_reader] * 20


@pytest.mark.parametrize("first_numbers", [(1, 401), (1, 1)])
def test_reader_that_restarts_in_the_next_acquisition_joins_it(first_numbers):
    simulation = Simulation(3)
    simulation.add_acquisitions([TrueAcquisition(number, 400, period=0.01) for number in first_numbers])
    simulation.schedule(1.0, simulation.kill_reader, 0)
    simulation.schedule(3.9, simulation.kill_reader, 1)
    simulation.run()
    assert_nothing_is_mixed(simulation)
    assert_one_run_for_each_acquisition(simulation)
    assert [len(run.frames[image_id]) for run in simulation.runs for image_id in (10, 120, 300)] == [3, 2, 3, 2, 3, 3]


def test_killed_assembler_costs_only_the_frames_under_way():
    simulation = Simulation(2, assembler_count=3)
    simulation.add_acquisitions([TrueAcquisition(1, 400, period=0.01)])
    simulation.schedule(2.045, simulation.kill_assembler, 1)
    (run,) = simulation.run()
    assert run.series.queue.missing_frames and not run.series.skipped_ids  # The detector is not at fault.
    assert_every_frame_is_accounted_for(simulation)
    assert sum(len(pieces) == 2 for pieces in run.frames.values()) >= 390
    assert list_finishes(simulation) == [FrameCount.RECEIVED]


@pytest.mark.parametrize(
    "changes",
    [
        {"frame_number": 10**9},
        {"frame_number": 40, "frame_index": 39, "progress": 10},
        {"frame_number": 9000, "frame_index": 8999},
    ],
)
def test_header_with_a_wrong_or_repeated_number_costs_no_other_piece(changes):
    simulation = Simulation(3)
    simulation.add_acquisitions([TrueAcquisition(1, 400, period=0.01, armed_count=400)])
    simulation.schedule(1.0, simulation.insert_image, 1, changes)
    run = simulation.run()[0]
    assert [len(run.frames[image_id]) for image_id in range(400)] == [3] * 400
    assert (len(run.frames), run.acquisition_indexes, run.series.finish.frame_count) == (400, {0}, FrameCount.RECEIVED)


def test_route_leaves_and_returns_to_an_assembler_without_splitting_a_frame():
    simulation = Simulation(3, max_lag=0.4)
    simulation.add_acquisitions([TrueAcquisition(1, 3000, period=0.001)])
    simulation.schedule(0.8, simulation.set_availability, 0, False)
    simulation.schedule(1.6, simulation.set_availability, 0, True)
    (run,) = simulation.run()
    assert [len(run.frames[image_id]) for image_id in range(3000)] == [3] * 3000
    names = simulation.assembler_names
    assert [len({names[first_id + offset] for offset in range(100)}) for first_id in (1000, 2000, 2900)] == [2, 1, 2]


def test_frames_past_the_armed_count_continue_the_run_after_a_pause():
    simulation = Simulation(2)
    simulation.add_acquisitions([TrueAcquisition(1, 6, 0, period=2, armed_count=2, omitted={(0, 3)})])
    simulation.end_time = 0
    (run,) = simulation.run(duration=3.9)
    assert (len(run.frames), run.series.finish) == (2, None)
    simulation.run(duration=20)
    assert_nothing_is_lost(simulation)
    assert_one_run_for_each_acquisition(simulation)


def test_stray_end_message_splits_no_run():
    simulation = Simulation(3)
    simulation.add_acquisitions([TrueAcquisition(1, 400, period=0.01)])
    simulation.schedule(1.005, simulation.insert_end, 1)
    simulation.run()
    assert_nothing_is_lost(simulation)
    assert_one_run_for_each_acquisition(simulation)


@pytest.mark.parametrize(("first_numbers", "pause"), [([1001], (0, 2.5)), ([1, 1], (6.15, 8.5))])
def test_port_that_is_late_at_the_start_joins_the_running_acquisition(first_numbers, pause):
    simulation = Simulation(3)
    simulation.pause = pause
    simulation.add_acquisitions([TrueAcquisition(number, 600, period=0.01) for number in first_numbers])
    simulation.run()
    assert_nothing_is_mixed(simulation)
    assert_one_run_for_each_acquisition(simulation)
    assert [len(simulation.runs[-1].frames[image_id]) for image_id in (0, 300, 599)] == [2, 3, 3]


def test_backlog_of_an_earlier_acquisition_does_not_join_the_running_one():
    simulation = Simulation(3)
    simulation.pause = 0, 5
    lost_pieces = {(2, index) for index in range(600)}
    first, second = TrueAcquisition(1, 100, end_counts={2: 0}), TrueAcquisition(1, 600, 2, 0.01, dropped=lost_pieces)
    simulation.add_acquisitions([first, second])
    simulation.run()
    assert not any(run.mixed_ids for run in simulation.runs)
    assert_every_piece_is_stored(simulation)
    assert len(simulation.side_pieces) == 100


@pytest.mark.parametrize(("has_seen_restart", "sample"), [(True, ""), (False, "other")])
def test_boundary_that_every_port_has_lost_separates_the_runs(has_seen_restart, sample):
    tail, head = ({(port, index) for port in range(3) for index in indexes} for indexes in (range(30, 99), range(60)))
    first = TrueAcquisition(1, 99, 3, dropped=tail, end_counts=dict.fromkeys(range(3), 0))
    acquisitions = [TrueAcquisition(1, 5)] * has_seen_restart + [
        first,
        TrueAcquisition(1, 99, 2, sample=sample, dropped=head),
    ]
    assert_one_run_for_each_acquisition(run_schedule(3, acquisitions))


def test_overflow_of_each_port_in_turn_keeps_one_run_despite_restarted_numbers():
    dropped = {(port, 100 * port + index) for port in range(3) for index in range(100, 170)}
    acquisitions = [TrueAcquisition(1, 5), TrueAcquisition(1, 600, 3, dropped=dropped)]
    assert_one_run_for_each_acquisition(run_schedule(3, acquisitions))


def test_first_frame_of_slow_triggers_waits_only_for_the_last_port():
    simulation = Simulation(2, max_lag=0.3)
    simulation.add_acquisitions([TrueAcquisition(1, 1, 0, period=5)])
    simulation.end_time = 0
    assert [len(run.frames) for run in simulation.run(duration=0.7)] == [1]


def test_stalled_connection_of_a_live_reader_loses_no_piece():
    simulation = Simulation(3)
    simulation.stall = 1.0, 3.5
    simulation.add_acquisitions([TrueAcquisition(1, 400, period=0.01)])
    simulation.run()
    assert_nothing_is_lost(simulation)


def test_long_scan_with_restarted_numbers_and_a_lagging_port_is_not_split():
    simulation = Simulation(3)
    simulation.lags[2] = 0.3
    simulation.add_acquisitions([TrueAcquisition(1, 10, 0.18) for _ in range(30)])
    simulation.run()
    assert_one_run_for_each_acquisition(simulation)


def run_scan(acquisition_count, lags, missed_index, has_own_parameters):
    """An acquisition of ten frames starts every 0.2 s. The last port misses the one with `missed_index`."""
    simulation = Simulation(3)
    simulation.lags = lags
    acquisitions = [TrueAcquisition(1, 10, 0.18, sample=str(i) * has_own_parameters) for i in range(acquisition_count)]
    if missed_index is not None:
        missed = acquisitions[missed_index]
        missed.omitted, missed.end_counts = {(2, index) for index in range(10)}, {2: 0}
    simulation.add_acquisitions(acquisitions)
    simulation.run()
    assert_nothing_is_mixed(simulation, skips_paused_runs=missed_index is not None and not has_own_parameters)
    assert_every_frame_is_accounted_for(simulation)
    assert_nothing_is_lost(simulation)
    return simulation


@pytest.mark.parametrize(
    ("lag", "missed_index", "reason"), [(0.3, None, REPEAT_REASON), (0.1, 0, UNEQUAL_COUNTS_REASON)]
)
def test_end_of_a_scan_with_equal_headers_shows_whether_a_port_has_missed_an_acquisition(lag, missed_index, reason):
    """The last port delivers the same messages at the same times in both cases, until the scan ends."""
    simulation = run_scan(30, [0, 0, lag], missed_index, has_own_parameters=False)
    assert [run.series.pause.reason for run in simulation.runs] == [reason] * 30


@pytest.mark.parametrize("missed_index", [0, 2, 79])
@pytest.mark.parametrize("lags", [[0.09, 0.09, 0.02], [0, 0, 0.7]])
def test_port_that_has_missed_an_acquisition_with_its_own_parameters_loses_only_that_one(lags, missed_index):
    simulation = run_scan(80, lags, missed_index, has_own_parameters=True)
    assert_one_run_for_each_acquisition(simulation)
    assert not any(run.is_paused for run in simulation.runs)


def test_header_with_an_outlying_number_creates_no_run():
    simulation = Simulation(3)
    simulation.add_acquisitions([TrueAcquisition(1, 400, period=0.01, armed_count=400)])
    simulation.schedule(1.0, simulation.insert_image, 1, {"frame_number": 9000, "frame_index": 8999})
    assert len(simulation.run()) == 1
    ((port, error),) = simulation.rejections
    assert port == 1 and "frameNumber 9000, frameIndex 8999" in error


def list_header_changes(frame_number, frame_index):
    """Return wrong fields for the header that should have `frame_number` and `frame_index`."""
    offsets = [offset for offset in (-3, -1, 1, 2, 5, 9000, 10**8) if frame_index + offset >= 0]
    return [
        *({"frame_number": frame_number + offset, "frame_index": frame_index + offset} for offset in offsets),
        *({"frame_number": frame_number + offset} for offset in offsets),
        *({"frame_index": index} for index in {0, frame_index + 1} - {frame_index} if index <= frame_number),
        {"file_index": 7},
        {"detshape": (1, 60), "row": 59},
    ]


@pytest.mark.parametrize("port_count", [1, 3])
@pytest.mark.parametrize("first_numbers", [(101, 113, 125), (1, 1, 1)])
@pytest.mark.parametrize(("period", "frame_indexes"), [(0.002, (0, 1, 6, 10)), (1.5, (1, 4))])
def test_wrong_header_costs_only_its_own_piece(port_count, first_numbers, period, frame_indexes):
    for frame_index, index in itertools.product(frame_indexes, (0, 1)):
        for seed, changes in enumerate(list_header_changes(first_numbers[index] + frame_index, frame_index)):
            if period > TIMEOUT and changes == {"frame_index": 0}:  # This looks like the start of an acquisition.
                continue
            print(frame_index, index, changes)
            armed_count = [None, 12][(seed + index) % 2]
            acquisitions = [TrueAcquisition(each, 12, period=period, armed_count=armed_count) for each in first_numbers]
            acquisitions[index].header_changes[0, frame_index] = changes
            simulation = Simulation(port_count, seed=seed, max_lag=0.01)
            simulation.add_acquisitions(acquisitions)
            runs = simulation.run()
            assert_nothing_is_mixed(simulation)
            assert_every_frame_is_accounted_for(simulation)
            assert [run.acquisition_indexes for run in runs] == [{0}, {1}, {2}]
            assert (len(list_stored_pieces(runs)), len(simulation.rejections)) == (36 * port_count - 1, 1)
            assert [(run.series.received_ids | run.series.skipped_ids).max() for run in runs] == [11] * 3


@pytest.mark.parametrize("port_count", [1, 3])
@pytest.mark.parametrize("first_numbers", [(101, 401, 701), (1, 1, 1)])
@pytest.mark.parametrize(
    ("frame_indexes", "armed_counts", "index_offsets"), [([299], [None], [9000]), ([100, 101], [None, 300], [0, 9000])]
)
def test_wrong_headers_that_nothing_contradicts_lose_no_piece(
    port_count, first_numbers, frame_indexes, armed_counts, index_offsets
):
    """A last header that is wrong in every field, and two consecutive ones, look like the images after a loss."""
    for armed_count, index_offset in itertools.product(armed_counts, index_offsets):
        acquisitions = [TrueAcquisition(number, 300, period=0.01, armed_count=armed_count) for number in first_numbers]
        for index in frame_indexes:
            changes = {"frame_number": first_numbers[0] + index + 9000, "frame_index": index + index_offset}
            acquisitions[0].header_changes[0, index] = changes | {"timestamp": (index + 9000) * 100_000}
        simulation = Simulation(port_count)
        simulation.add_acquisitions(acquisitions)
        runs = simulation.run()
        assert all(len(run.acquisition_indexes - {"changed"}) <= 1 for run in runs)
        assert_every_piece_is_stored(simulation)
        if port_count > 1:
            assert [(run.series.extent, run.acquisition_indexes) for run in runs] == [(300, {i}) for i in range(3)]
            assert len(simulation.side_pieces) == len(frame_indexes)
        if first_numbers[0] != first_numbers[1]:  # With restarted numbers, the header may count as an acquisition.
            later_runs = [run for run in runs if run.acquisition_indexes & {1, 2}]
            assert [len(list_stored_pieces([run])) for run in later_runs] == [300 * port_count] * 2


def test_image_after_a_loss_is_stored_with_its_frame_before_the_next_trigger():
    simulation = Simulation(3)
    simulation.add_acquisitions([TrueAcquisition(1, 4, 0, period=5, dropped={(0, 1)})])
    simulation.end_time = 0
    (run,) = simulation.run(duration=10 + 2 * TIMEOUT)
    assert [len(run.frames[image_id]) for image_id in range(3)] == [3, 2, 3]


@pytest.mark.parametrize("link_timeout", [2, 3 * SILENCE_TIMEOUT])
def test_pieces_queued_for_a_lost_host_are_stored_before_the_run_is_finished(link_timeout):
    simulation = Simulation(2)
    simulation.add_acquisitions([TrueAcquisition(1, 100, period=0.02, armed_count=100)])
    simulation.schedule(1.5, simulation.lose_assembler_host, link_timeout)
    (run,) = simulation.run(duration=link_timeout - 1)
    assert run.series.finish is None
    simulation.run(duration=link_timeout + 3 * TIMEOUT)
    assert [image_id for image_id in range(80, 100) if image_id not in run.frames] == []
    assert list_finishes(simulation) == [FrameCount.RECEIVED]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the end of its link shows that a host is lost")
def test_pieces_queued_for_a_lost_host_are_stored_within_the_silence_timeout():
    simulation = Simulation(2)
    simulation.add_acquisitions([TrueAcquisition(1, 100, period=0.02, armed_count=100)])
    simulation.schedule(1.5, simulation.lose_assembler_host, 3 * SILENCE_TIMEOUT)
    (run,) = simulation.run(duration=SILENCE_TIMEOUT)
    assert [image_id for image_id in range(80, 100) if image_id not in run.frames] == []


@pytest.mark.parametrize("duration", [SILENCE_TIMEOUT / 4, SILENCE_TIMEOUT * 0.75, SILENCE_TIMEOUT * 1.2])
def test_frames_of_a_paused_assembler_stay_whole(duration):
    """The second port lags, so the assembler has only the first port's pieces of some frames when it is paused."""
    simulation = Simulation(2)
    simulation.lags = [0, 0.1]
    simulation.add_acquisitions([TrueAcquisition(1, 100, period=0.02, armed_count=100)])
    simulation.schedule(0.7, simulation.pause_assembler, duration)
    (run,) = simulation.run()
    assert [image_id for image_id in range(100) if len(run.frames.get(image_id, {})) < 2] == []


def test_skipped_numbers_exclude_the_frames_that_other_ports_have():
    tail = {(0, index) for index in range(30, 100)}
    others = {(port, index) for port in (1, 2) for index in range(10)}
    first = TrueAcquisition(1001, 100, armed_count=100, dropped=tail, end_counts={0: 0})
    simulation = run_schedule(3, [first, TrueAcquisition(1201, 10, omitted=others)])
    assert simulation.skipped_numbers[1201] == range(1101, 1201)


def test_dropped_frames_do_not_count_as_incomplete():
    simulation = Simulation(2)
    simulation.add_acquisitions([TrueAcquisition(1, 1, 0, period=5)])
    simulation.end_time = 0
    simulation.run(duration=0.5)
    simulation.tracker.add_frames(0, [(1, b"image", 4), (2, bytes(MAX_FRAME_SIZE + 1), 4)])
    assert (simulation.tracker.incomplete_frame_count, simulation.tracker.missing_row_count) == (1, 4)


def test_port_that_has_lost_an_end_and_a_first_image_starts_the_next_acquisition_before_a_lagging_one():
    simulation = Simulation(2)
    simulation.lags[1] = 0.1
    simulation.add_acquisitions([TrueAcquisition(1, 30, end_counts={0: 0}), TrueAcquisition(1, 30, dropped={(0, 0)})])
    simulation.run()
    assert_nothing_is_lost(simulation)
    assert_one_run_for_each_acquisition(simulation)
