"""The assembly of a JUNGFRAU's frames and acquisitions, under named and under seeded random schedules."""

import os
import random

import pytest

from tests.unit.gateway.sls_simulation import TIMEOUT, Simulation, TrueAcquisition
from wedgeline.gateway.series import FrameCount

SEED_COUNT = int(os.environ.get("WEDGELINE_SLS_SEED_COUNT", 100))


def list_stored_pieces(runs):
    return [(port, *truth) for run in runs for pieces in run.frames.values() for port, truth in pieces.items()]


def assert_nothing_is_mixed(simulation):
    for run in simulation.runs:
        assert len(run.acquisition_indexes) <= 1
        for image_id, pieces in run.frames.items():
            assert {number for _, number in pieces.values()} == {run.first_frame_number + image_id}
    pieces = list_stored_pieces(simulation.runs)
    assert len(pieces) == len(set(pieces))


def assert_every_frame_is_accounted_for(simulation):
    assert not simulation.tracker.matcher.pending
    for run in simulation.runs:
        series = run.series
        assert series.finish is not None
        known_ids = series.received_ids | series.skipped_ids
        assert len(known_ids) == known_ids.max() + 1


def assert_nothing_is_lost(simulation):
    """A port that lags far behind may have had frames before frame 0. Their pieces are discarded, and counted."""
    first_numbers = {index: run.first_frame_number for run in simulation.runs for index in run.acquisition_indexes}
    lost_pieces = simulation.delivered.difference(list_stored_pieces(simulation.runs))
    assert all(number < first_numbers[index] for _, index, number in lost_pieces)
    assert len(lost_pieces) == simulation.discarded_count


def assert_one_run_for_each_acquisition(simulation):
    indexes = sorted(index for run in simulation.runs for index in run.acquisition_indexes)
    assert indexes == sorted({index for _, index, _ in simulation.delivered})
    assert not any(run.series.skipped_ids & run.series.received_ids for run in simulation.runs)


def run_schedule(port_count, acquisitions, **options):
    simulation = Simulation(port_count, **options)
    simulation.add_acquisitions(acquisitions)
    simulation.run()
    assert_nothing_is_mixed(simulation)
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
    assert_nothing_is_mixed(simulation)
    assert_every_frame_is_accounted_for(simulation)
    return simulation, failing_port


@pytest.mark.parametrize("restarts_numbering", [False, True])
def test_random_losses_and_lags_leave_every_piece_in_the_run_of_its_acquisition(restarts_numbering):
    for seed in range(SEED_COUNT):
        print("seed", seed)
        simulation, failing_port = run_random_schedule(seed, restarts_numbering)
        assert_nothing_is_lost(simulation)
        if failing_port is None or not restarts_numbering:
            assert_one_run_for_each_acquisition(simulation)


@pytest.mark.parametrize("restarts_numbering", [False, True])
def test_random_kills_mix_nothing_and_leave_no_frame_unaccounted_for(restarts_numbering):
    for seed in range(SEED_COUNT):
        print("seed", seed)
        run_random_schedule(seed, restarts_numbering, kills_processes=True)
