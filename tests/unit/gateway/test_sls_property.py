"""The promises of a JUNGFRAU's gateway under seeded schedules, on its real readers, matching and assembly.

A frame that reaches its writer while the run is not paused counts as granted at once.
"""

import functools
import itertools
import math
import os
import random

import pytest

from tests.unit.gateway.sls_simulation import Simulation, TrueAcquisition
from tests.unit.gateway.test_sls_schedules import (
    assert_every_frame_is_accounted_for,
    assert_every_piece_is_stored,
    list_stored_pieces,
)
from wedgeline.gateway.series import FrameCount

SEED_COUNT = int(os.environ.get("WEDGELINE_SLS_SEED_COUNT", "150"))
NAMINGS = ("continuing numbers", "parameters", "bunch ids", "equal headers")  # The last three set the numbers back.
FAULTS = ("losses", "lag", "missed trigger", "missed acquisition", "offset", "reboot", "wrong header", "late gateway")


def create_simulation(generator, seed):
    """The modules start up to 30 ms apart, and their oscillators differ by up to 200 ppm."""
    port_count = generator.choice([2, 3, 4])
    simulation = Simulation(port_count, generator.randint(1, 3), seed, generator.choice([0.001, 0.05, 0.3]))
    max_offset = generator.choice([0, 300_000])
    simulation.clocks = [
        (1000 + generator.randint(0, max_offset), 1 + generator.uniform(-1e-4, 1e-4)) for _ in range(port_count)
    ]
    return simulation, port_count


def create_acquisitions(generator, port_count, naming):
    acquisitions, next_number = [], generator.choice([1, 4000])
    frame_count, start_count = generator.choice([6, 25, 80]), generator.choice([1, 1, 3])
    for index in range(generator.randint(2, 5)):
        acquisitions.append(
            TrueAcquisition(
                next_number if naming == "continuing numbers" else 1,
                frame_count * start_count,
                pause=generator.choice([0.1, 0.3, 3]),
                period=generator.choice([0.001, 0.01]),
                armed_count=frame_count,
                sample=str(index) if naming == "parameters" else "",
                first_bunch_id=9000 + 1000 * index if naming == "bunch ids" else 0,
                start_frame_count=frame_count,
                start_offsets={
                    (port, start): generator.randint(0, 30_000) for port in range(port_count) for start in (1, 2)
                },
            )
        )
        next_number += frame_count * start_count
    return acquisitions


def inject_fault(generator, simulation, acquisitions, port, fault):
    """Each fault keeps within the limits that docs/guarantees.md names."""
    acquisition = generator.choice(acquisitions)
    count = acquisition.frame_count
    if fault == "losses":
        for each in acquisitions:
            for losses in (each.omitted, each.dropped, each.padded):
                first_index, lossy_port = generator.randrange(count + 1), generator.randrange(len(simulation.lags))
                stop_index = min(first_index + generator.choice([1, 2, 12]), first_index + count // 4)
                losses |= {(lossy_port, index) for index in range(first_index, stop_index)}
            each.end_counts[port] = generator.choice([0, 1, 1, 2])
    elif fault == "lag":
        simulation.lags[port] = generator.uniform(0.5, 6)
    elif fault == "missed trigger":
        acquisition.missed_triggers[port] = generator.randrange(1, acquisition.start_frame_count)
    elif fault == "missed acquisition":
        acquisition.omitted |= {(port, index) for index in range(count)}
        acquisition.end_counts[port] = generator.choice([0, 1])
    elif fault == "offset":
        acquisition.number_offsets[port] = generator.choice([1, 2])
    elif fault == "reboot":
        for each in acquisitions:
            each.first_frame_number += 10**6
        for each in acquisitions[acquisitions.index(acquisition) :]:
            each.number_offsets[port] = 1 - acquisition.first_frame_number
    elif fault == "wrong header":
        index = generator.randrange(count)
        number = acquisition.first_frame_number + index + 9000
        acquisition.header_changes[port, index] = generator.choice(
            [{"frame_number": number}, {"frame_number": number, "frame_index": index + 9000}, {"timestamp": 10**12}]
        )
    elif fault == "late gateway":
        first_index = generator.randrange(count)
        acquisitions[0].dropped |= {
            (each, index) for each in range(len(simulation.lags)) for index in range(first_index)
        }


@pytest.mark.parametrize("naming", NAMINGS)
def test_stream_without_faults_gives_whole_runs_that_only_equal_headers_pause(naming):
    for seed in range(SEED_COUNT // 3):
        print("seed", seed)
        simulation, port_count = create_simulation(generator := random.Random(seed), seed)
        simulation.add_acquisitions(acquisitions := create_acquisitions(generator, port_count, naming))
        runs = simulation.run()
        assert [run.acquisition_indexes for run in runs] == [{index} for index in range(len(acquisitions))]
        assert len(list_stored_pieces(runs)) == port_count * sum(each.frame_count for each in acquisitions)
        assert not any(run.mixed_ids or run.series.skipped_ids for run in runs)
        assert {run.series.finish.frame_count for run in runs} == {FrameCount.RECEIVED}
        if naming != "equal headers":
            assert all(run.unpaused_ids == run.frames.keys() and not run.is_paused for run in runs)
        else:
            assert all(run.is_paused for run in runs) and not any(run.unpaused_ids for run in runs[1:])


def run_faulty_schedule(seed, naming):
    simulation, port_count = create_simulation(generator := random.Random(seed), seed)
    acquisitions = create_acquisitions(generator, port_count, naming)
    faults = generator.sample(FAULTS, generator.randint(1, 2))
    if "missed trigger" in faults and naming != "bunch ids":
        # The clocks need a frame before the missed trigger and one after it, within one start of the detector.
        has_several_starts = acquisitions[0].start_frame_count < acquisitions[0].frame_count
        hiding_faults = ("late gateway", "losses", "wrong header") if has_several_starts else ("late gateway",)
        faults = [fault for fault in faults if fault not in hiding_faults]
    for fault in faults:
        inject_fault(generator, simulation, acquisitions, generator.randrange(port_count), fault)
    print("seed", seed, faults)
    simulation.add_acquisitions(acquisitions)
    simulation.run(duration=20)
    return simulation


@pytest.mark.parametrize("naming", NAMINGS)
def test_every_piece_is_stored_once_and_no_frame_of_two_exposures_is_granted(naming):
    for seed in range(SEED_COUNT):
        check_schedule(run_faulty_schedule(seed, naming), naming)


def has_two_exposures(truths):
    """A piece with a wrong header has "changed" in place of the index of its acquisition."""
    indexes, numbers = map(set, zip(*truths, strict=True))
    return len(numbers) > 1 or len(indexes - {"changed"}) > 1


def check_schedule(simulation, naming):
    assert_every_frame_is_accounted_for(simulation)
    assert_every_piece_is_stored(simulation)
    assert len(list_stored_pieces(simulation.runs)) + len(simulation.side_pieces) == len(simulation.delivered)
    for run in simulation.runs:
        mixed_ids = {image_id for image_id in run.mixed_ids if has_two_exposures(run.frames[image_id].values())}
        assert run.is_paused or not mixed_ids
        assert not mixed_ids & run.unpaused_ids


def run_two_gateways(seed, create_schedule, stop_time, start_time, is_lookup_complete=True):
    """Return a gateway that is stopped at `stop_time`, and its successor, which subscribes at `start_time`."""
    first, lookup_state, second = (create_schedule(random.Random(seed)) for _ in range(3))
    for (simulation, acquisitions), subscription in zip(
        (first, lookup_state, second),
        ((0, stop_time), (0, min(stop_time, start_time)), (start_time, math.inf)),
        strict=True,
    ):
        simulation.subscription = subscription
        simulation.add_acquisitions(acquisitions)
    first[0].stop_gateway(has_successor=start_time < stop_time)
    lookup_state[0].stop_gateway(has_successor=start_time < stop_time)
    if is_lookup_complete and lookup_state[0].runs:
        second[0].earlier_acquisition = lookup_state[0].runs[-1].describe_for_successor()
    second[0].is_lookup_complete = is_lookup_complete
    second[0].run(duration=20)
    return first[0], second[0]


def create_long_schedule(generator, seed, misses_trigger):
    """The acquisition lasts from 0.1 s to 3.1 s. The trigger is missed after a frame that the first gateway has."""
    simulation, port_count = create_simulation(generator, seed)
    frame_count = generator.choice([60, 300])
    acquisition = TrueAcquisition(generator.choice([1, 4000]), frame_count, period=3 / frame_count)
    acquisition.armed_count = generator.choice([None, frame_count])
    if misses_trigger:
        acquisition.missed_triggers[generator.randrange(port_count)] = generator.randrange(1, frame_count)
    return simulation, [acquisition]


def test_trigger_that_is_missed_before_or_during_a_restart_marks_every_later_frame():
    for seed in (*range(SEED_COUNT), 336, 2864):  # The last two have found faults.
        print("seed", seed)
        generator = random.Random(-seed)
        stop_time, is_lookup_complete = generator.uniform(0.7, 2), generator.random() < 0.8
        start_time, misses_trigger = max(stop_time + generator.uniform(-0.5, 0.8), 0.7), generator.random() < 0.7
        create_schedule = functools.partial(create_long_schedule, seed=seed, misses_trigger=misses_trigger)
        for simulation in run_two_gateways(seed, create_schedule, stop_time, start_time, is_lookup_complete):
            assert_every_piece_is_stored(simulation)
            (run,) = simulation.runs
            assert not run.mixed_ids & run.unpaused_ids
            if is_lookup_complete:
                assert run.mixed_ids <= run.shifted_ids and (misses_trigger or not run.is_paused)


def test_trigger_that_is_missed_soon_after_the_ports_have_subscribed_marks_every_later_frame():
    """Each port begins at another frame, and an assembler's first frame can follow the missed trigger."""
    for seed in range(SEED_COUNT):
        print("seed", seed)
        simulation, port_count = create_simulation(generator := random.Random(seed), seed)
        first_indexes = [generator.randrange(generator.choice([3, 100])) for _ in range(port_count)]
        dropped = {(port, index) for port, first_index in enumerate(first_indexes) for index in range(first_index)}
        missed_triggers = {generator.randrange(port_count): max(first_indexes) + generator.randint(3, 30)}
        acquisition = TrueAcquisition(4000, 170, period=0.002, dropped=dropped, missed_triggers=missed_triggers)
        simulation.add_acquisitions([acquisition])
        (run,) = simulation.run()
        assert run.mixed_ids and run.mixed_ids <= run.shifted_ids - run.unpaused_ids


def test_hand_over_leaves_each_frame_whole_in_one_of_the_two_gateways():
    """A run keeps the first gateway's frame, and takes only those from the successor that it lacks."""
    for seed in range(SEED_COUNT):
        print("seed", seed)
        create_schedule = functools.partial(create_long_schedule, seed=seed, misses_trigger=False)
        first, second = run_two_gateways(seed, create_schedule, random.Random(-seed).uniform(0.1, 3.5), start_time=0)
        assert_every_piece_is_stored(first)
        assert not first.tracker.lost_frame_count
        frames = second.runs[0].frames
        for run in first.runs:
            assert not run.series.queue.missing_frames and not run.series.skipped_ids
            assert run.frames == {image_id: frames[image_id] for image_id in range(len(run.frames))}
            assert run.series.finish is None or len(run.frames) == len(frames)


def test_leading_port_that_loses_the_first_boundary_of_a_scan_mixes_no_frame_before_the_pause():
    """The lead and the loss keep within the limits that docs/guarantees.md names."""
    for seed in range(SEED_COUNT):
        print("seed", seed)
        generator = random.Random(seed)
        port_count, pause = generator.choice([2, 3, 4]), generator.choice([0.1, 0.3, 1, 3])
        simulation = Simulation(port_count, generator.randint(1, 3), seed)
        leading_ports = generator.sample(range(port_count), generator.randint(1, port_count - 1))
        lead = generator.uniform(0, min(pause / 2, 0.35))
        simulation.lags = [0 if port in leading_ports else lead for port in range(port_count)]
        first_number, count, period = map(generator.choice, ([1, 5001], [1, 20, 80], [0.001, 0.01, 0.05]))
        first, second = (TrueAcquisition(first_number, count, pause, period) for _ in range(2))
        first_lost_index, next_index = (generator.choice([0, generator.randrange(count)]) for _ in range(2))
        next_index = 0 if next_index == first_lost_index else next_index  # The numbers would show no loss.
        first.dropped = set(itertools.product(leading_ports, range(first_lost_index, count)))
        first.end_counts = {port: port not in leading_ports and generator.randint(0, 1) for port in range(port_count)}
        second.dropped = set(itertools.product(leading_ports, range(next_index)))
        simulation.add_acquisitions([first, second])
        simulation.run(duration=20)
        check_schedule(simulation, "equal headers")
