"""What the gateway of a JUNGFRAU concludes from a module that lacks the last frames, or the last acquisitions."""

import random

import pytest

from tests.unit.gateway.sls_simulation import Simulation, TrueAcquisition
from tests.unit.gateway.test_sls_evidence import omit_port
from tests.unit.gateway.test_sls_property import create_simulation
from wedgeline.gateway.sls.doubts import BEHIND_REASON, TRAILING_REASON
from wedgeline.protocol.status import UNVERIFIED_EXPOSURE_REASON

PERIOD_TICKS = 20_000
BEHIND_FIELDS = {"number_offsets": {1: -3}, "omitted": {(1, 0), (1, 1), (1, 2)}}
NO_END_FIELDS = {"end_counts": dict.fromkeys(range(3), 0)}
LOST_FIELDS = {"omitted": {(1, 27), (1, 28), (1, 29)}}


def is_unverified(run):
    return UNVERIFIED_EXPOSURE_REASON in run.series.finish.reason


@pytest.mark.parametrize(
    ("fields", "start_offset", "expected_outcome"),
    [
        (BEHIND_FIELDS, 0, "paused"),
        (BEHIND_FIELDS, 0.3, "paused"),
        ({"missed_triggers": {1: 0}}, 0, "paused"),
        (BEHIND_FIELDS, 5, "unverified"),
        (BEHIND_FIELDS | {"has_timestamps": False}, 0, "unverified"),
        (BEHIND_FIELDS | {"armed_count": 40}, 0, "unverified"),
        ({"missed_triggers": {1: 10}, "has_timestamps": False}, 0, "unverified"),
        (LOST_FIELDS, 5, "unverified"),
        (LOST_FIELDS, 0, None),
        (LOST_FIELDS | {"first_bunch_id": 70}, 3, None),
        (LOST_FIELDS | {"armed_count": 40}, 5, None),
        (LOST_FIELDS | {"armed_count": 10**9}, 5, None),
        (LOST_FIELDS | {"armed_count": 10**9}, 3, "unverified"),
        (BEHIND_FIELDS | NO_END_FIELDS, 0, "paused"),
        (BEHIND_FIELDS | NO_END_FIELDS, 5, "unverified"),
        ({}, 3, None),
    ],
)
def test_module_that_lacks_the_last_frames_is_judged_by_its_timestamps(fields, start_offset, expected_outcome):
    """Module 1 has started `start_offset` periods earlier. With over 30 armed frames, the detector is stopped early."""
    simulation = Simulation(3)
    simulation.clocks = [(1000, 1.0), (1000 + round(start_offset * PERIOD_TICKS), 1.0), (1000, 1.0)]
    simulation.add_acquisitions([TrueAcquisition(1000, 30, **{"armed_count": 30} | fields)])
    (run,) = simulation.run()
    assert run.series.pause.reason == (BEHIND_REASON.format(1) if expected_outcome == "paused" else None)
    assert is_unverified(run) == (expected_outcome == "unverified")


def test_trigger_that_is_missed_after_a_long_pause_leaves_the_run_unverified():
    acquisition = TrueAcquisition(1000, 30, armed_count=30, missed_triggers={1: 20})
    acquisition.header_changes = {
        (port, index): {"timestamp": 10**9 + PERIOD_TICKS * index} for port in range(2) for index in range(20, 30)
    }
    simulation = Simulation(2)
    simulation.add_acquisitions([acquisition])
    (run,) = simulation.run()
    assert is_unverified(run) and run.metadata[20]["exposure_check"] == "none"


@pytest.mark.parametrize("further_count", [1, 3])
def test_further_triggers_do_not_withdraw_the_pause_for_a_module_that_is_behind(further_count):
    """Module 1 misses the first 3 triggers, and gets `further_count` more about 4 s after module 0 has had its last."""
    further_indexes = range(30, 30 + further_count)
    acquisition = TrueAcquisition(1000, further_indexes.stop, armed_count=30, number_offsets={1: -3}, end_counts={0: 0})
    acquisition.omitted = BEHIND_FIELDS["omitted"] | {(0, index) for index in further_indexes}
    acquisition.header_changes = {(1, index): {"timestamp": PERIOD_TICKS * (2000 + index)} for index in further_indexes}
    simulation = Simulation(2)
    simulation.clocks = [(1000, 1.0), (1037, 1.0)]
    simulation.pause = acquisition.pause + 29.5 * acquisition.period, 4
    simulation.add_acquisitions([acquisition])
    (run,) = simulation.run(15)
    assert run.mixed_ids and run.series.pause.reason == BEHIND_REASON.format(1)


def create_shifted_scan(point_count, missed_indexes, frame_count, pause, port=0):
    """The module of `port` misses the consecutive acquisitions `missed_indexes`."""
    acquisitions = [TrueAcquisition(501 + frame_count * index, frame_count, pause) for index in range(point_count)]
    for index in missed_indexes:
        omit_port(acquisitions[index], port)
    for acquisition in acquisitions[missed_indexes.stop :]:
        acquisition.number_offsets = {port: -frame_count * len(missed_indexes)}
    return acquisitions


@pytest.mark.parametrize("pause", [0.05, 0.6, 3])
@pytest.mark.parametrize("missed_count", [1, 2])
@pytest.mark.parametrize("frame_count", [1, 4])
def test_module_that_has_missed_whole_acquisitions_pauses_exactly_the_mixed_runs(frame_count, missed_count, pause):
    simulation = Simulation(3, max_lag=0.01)
    simulation.add_acquisitions(create_shifted_scan(9, range(2, 2 + missed_count), frame_count, pause))
    runs = simulation.run()
    assert sum(bool(run.mixed_ids) for run in runs) == (7 - missed_count if pause < 1 else 0)
    expected_reasons = [TRAILING_REASON.format(0) if run.mixed_ids else None for run in runs]
    assert [run.series.pause.reason for run in runs] == expected_reasons


@pytest.mark.parametrize("pause", [0.04, 0.15, 0.5])
@pytest.mark.parametrize("delay", [0.1, 0.7, 1.4])
def test_delay_of_a_healthy_port_clears_no_mixed_run(delay, pause):
    simulation = Simulation(2, max_lag=0.01)
    simulation.pause = 12 * pause, 12 * pause + delay
    simulation.add_acquisitions(create_shifted_scan(20 + round(delay / pause), range(2, 3), 3, pause))
    mixed_runs = [run for run in simulation.run() if run.mixed_ids]
    assert len(mixed_runs) > 10 and all(run.is_paused for run in mixed_runs)


def test_port_that_lags_by_an_acquisition_and_then_stalls_pauses_no_run():
    simulation = Simulation(2)
    simulation.lags[1], simulation.pause = 0.3, (6.2, 9.2)
    simulation.add_acquisitions([TrueAcquisition(501 + 3 * index, 3, 0.294) for index in range(45)])
    assert not any(run.is_paused for run in simulation.run()) and simulation.side_pieces


def test_aligned_acquisitions_clear_those_in_which_a_port_has_trailed():
    simulation = Simulation(2)
    simulation.pause = 0.55, 1.2
    simulation.add_acquisitions(create_shifted_scan(16, range(10, 11), 3, 0.3, port=1))
    assert [run.is_paused for run in simulation.run()] == [10 <= index < 15 for index in range(16)]


@pytest.mark.parametrize(("lag", "lost_indexes"), [(0, [8]), (0, [4]), (0.3, []), (0.3, [4]), (0.9, [8])])
def test_port_that_lags_or_loses_an_acquisition_pauses_no_run(lag, lost_indexes):
    """An acquisition begins every 0.3 s."""
    acquisitions = [TrueAcquisition(501 + 4 * index, 4, 0.292) for index in range(9)]
    for index in lost_indexes:
        omit_port(acquisitions[index], 1)
    simulation = Simulation(3)
    simulation.lags[1] = lag
    simulation.add_acquisitions(acquisitions)
    assert [(run.is_paused, is_unverified(run)) for run in simulation.run()] == [(False, False)] * 9


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "late"])
@pytest.mark.parametrize(
    ("interval", "delayed_indexes", "lags"),
    [(0.1, range(0, 20, 4), [0, 0]), (0.2, [2], [0, 0, 0.13])],
    ids=["repeated delays", "one delay and a lagging port"],
)
def test_port_with_earlier_delays_that_lacks_the_last_acquisition_pauses_no_run(
    interval, delayed_indexes, lags, is_lost
):
    acquisitions = [TrueAcquisition(501 + 2 * index, 2, interval - 0.004) for index in range(20)]
    for index in delayed_indexes:
        acquisitions[index].delays[1] = 0.8 * interval
    if is_lost:
        omit_port(acquisitions[-1], 1)
    else:
        acquisitions[-1].delays[1] = 3
    simulation = Simulation(len(lags))
    simulation.lags = lags
    simulation.add_acquisitions(acquisitions)
    assert [run.is_paused for run in simulation.run()] == [False] * 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Delays of the other port can hide a real shift as often")
def test_port_that_trails_in_its_latest_acquisition_pauses_no_run_from_before_an_aligned_one():
    acquisitions = [TrueAcquisition(501 + 2 * index, 2, 0.096) for index in range(20)]
    for acquisition in acquisitions[2::4]:
        acquisition.delays[1] = 0.08
    omit_port(acquisitions[-1], 1)
    simulation = Simulation(2)
    simulation.add_acquisitions(acquisitions)
    assert [run.is_paused for run in simulation.run()[:18]] == [False] * 18


@pytest.mark.parametrize("missed_index", [2, 24])
@pytest.mark.parametrize(("interval", "delay"), [(0.04, 0.04), (0.04, 0.11), (0.1, 0.1), (0.2, 0.2)])
def test_short_delay_of_a_healthy_port_in_the_last_acquisitions_clears_no_mixed_run(interval, delay, missed_index):
    acquisitions = create_shifted_scan(30, range(missed_index, missed_index + 1), 2, interval - 0.004)
    for acquisition in acquisitions[-2:]:
        acquisition.delays[1] = delay
    simulation = Simulation(2)
    simulation.add_acquisitions(acquisitions)
    mixed_runs = [run for run in simulation.run() if run.mixed_ids]
    assert len(mixed_runs) == 29 - missed_index and all(run.is_paused for run in mixed_runs)


def test_run_with_mixed_frames_is_paused_or_unverified_unless_the_start_offset_hides_the_shift():
    for seed in range(100):
        print("seed", seed)
        simulation, port_count = create_simulation(generator := random.Random(seed), seed)
        port, count, period = generator.randrange(port_count), generator.randint(1, 3), generator.choice([0.001, 0.01])
        acquisition = TrueAcquisition(1000, 25, period=period, armed_count=25, has_timestamps=generator.random() < 0.8)
        acquisition.number_offsets, acquisition.omitted = {port: -count}, {(port, index) for index in range(count)}
        simulation.add_acquisitions([acquisition])
        (run,) = simulation.run()
        offsets = [(simulation.clocks[port][0] - offset) / 1e7 / period for offset, _ in simulation.clocks]
        is_hidden = any(abs(offset + count) < 0.51 for offset in offsets)
        assert run.mixed_ids and (run.is_paused or is_unverified(run) or is_hidden)


@pytest.mark.parametrize(("fields", "is_paused"), [({"omitted": {(1, 1)}}, False), ({"missed_triggers": {1: 0}}, True)])
def test_only_whole_frame_of_an_acquisition_is_judged_by_the_period_of_the_other_ports(fields, is_paused):
    simulation = Simulation(2)
    simulation.clocks = [(1000, 1.0), (1037, 1.0)]
    simulation.add_acquisitions([TrueAcquisition(1000, 2, armed_count=2, **fields)])
    (run,) = simulation.run()
    assert (run.is_paused, is_unverified(run)) == (is_paused, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a module that has only lost some frames")
@pytest.mark.parametrize("is_scan", [False, True], ids=["later start", "counters set equal"])
def test_run_is_marked_although_only_a_loss_shows_that_a_counter_is_behind(is_scan):
    simulation = Simulation(3)
    if is_scan:
        acquisitions = create_shifted_scan(9, range(2, 3), 4, 0.3)
        for acquisition in acquisitions[5:]:
            acquisition.number_offsets = {}
    else:
        simulation.clocks = [(1000 + period_count * PERIOD_TICKS, 1.0) for period_count in (3, 0, 3)]
        acquisitions = [TrueAcquisition(1000, 30, armed_count=30, **BEHIND_FIELDS)]
    simulation.add_acquisitions(acquisitions)
    assert all(run.is_paused or is_unverified(run) for run in simulation.run() if run.mixed_ids)
