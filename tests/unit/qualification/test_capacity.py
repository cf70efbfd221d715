"""The verdict, the search and the diagnosis of `qualify capacity`, on modelled queues and samples."""

import math

import numpy as np
import pytest

from wedgeline.cli.qualify_capacity import format_report
from wedgeline.protocol.data import ResourceUsage
from wedgeline.qualification.capacity import bisection, verdict
from wedgeline.qualification.capacity.diagnosis import SENDER, Consumers, find_limit
from wedgeline.qualification.capacity.search import CapacityReport
from wedgeline.qualification.capacity.verdict import Limit, Resource, Stage, Trial

DURATION = 20.0
DUE_TIMES = np.arange(2000) / 100
MIN_RATE, MAX_RATE = 0.1, 10_000
CAPACITIES = [0.7, 30, 111, 1100, 20_000]
RECEIVERS = ["r0", "r1", "r2"]


def serve_queue(due_times, service_seconds, slot_count=1, stall=(0, 0)):
    free_times, done_times = [0.0] * slot_count, []
    for index, due_time in enumerate(due_times):
        start_time = max(due_time, free_times[index % slot_count])
        free_times[index % slot_count] = (
            stall[1] if stall[0] <= start_time < stall[1] else start_time
        ) + service_seconds
        done_times.append(free_times[index % slot_count])
    return np.array(done_times)


def is_lagging(done_times, stage=Stage.INGEST):
    return verdict.find_lagging_stage({stage: verdict.compute_lag_growth(DUE_TIMES, done_times, DURATION)}) is not None


@pytest.mark.parametrize(("load", "expected"), [(0.5, False), (0.999, False), (1.01, True), (3, True)])
def test_one_percent_of_overload_is_detected(load, expected):
    assert is_lagging(serve_queue(DUE_TIMES, load / 100)) == expected


@pytest.mark.parametrize(("load", "expected"), [(0.98, False), (1.05, True)])
def test_idle_slots_do_not_hide_slow_workers(load, expected):
    assert is_lagging(serve_queue(DUE_TIMES, 4 * load, slot_count=400), Stage.WORKERS) == expected


@pytest.mark.parametrize(("stall", "expected"), [((0, 2), False), ((11, 13), False), ((0, 20), True), ((15, 20), True)])
def test_stall_counts_only_if_the_stream_ends_before_the_recovery(stall, expected):
    assert is_lagging(serve_queue(DUE_TIMES, 0.001, stall=stall)) == expected


def test_one_slow_receiver_or_one_unfinished_frame_is_detected():
    done_times = DUE_TIMES + 0.01
    done_times[::6] = serve_queue(DUE_TIMES[::6], 0.063)
    assert is_lagging(done_times)
    assert is_lagging(np.where(np.arange(2000) == 1500, math.inf, DUE_TIMES))


@pytest.mark.parametrize(
    ("service_seconds", "slot_count", "stall", "expected"),
    [
        (0.001, 1, (11, 13), (11, 2)),
        (0.001, 1, (15, 30), (15, 5)),
        (3, 400, (11, 13), (14, 2)),
        (0.001, 1, (11, 11.3), None),
        (0.001, 1, (0, 4), None),
        (0.02, 1, (11, 13), None),
        (math.inf, 1, (0, 0), None),
    ],
)
def test_stall_is_a_pause_of_a_stage_that_had_kept_up(service_seconds, slot_count, stall, expected):
    found = verdict.find_stall(
        Stage.INGEST, DUE_TIMES, serve_queue(DUE_TIMES, service_seconds, slot_count, stall), DURATION
    )
    assert (found and (round(found.start_time), round(found.seconds))) == expected


def test_stall_is_found_while_the_lag_from_the_start_still_drains():
    done_times = serve_queue(DUE_TIMES, 0.0095, stall=(0, 2))
    done_times[done_times > 12] += 3
    stall = verdict.find_stall(Stage.INGEST, DUE_TIMES, done_times, DURATION)
    assert (round(stall.start_time), round(stall.seconds)) == (12, 3)
    assert verdict.is_explained_by_stall(stall, verdict.compute_lag_growth(DUE_TIMES, done_times, DURATION), DURATION)


def test_late_first_result_of_an_overloaded_stage_is_no_stall():
    done_times = np.where(DUE_TIMES < 0.05, 9, math.inf)
    assert verdict.find_stall(Stage.WORKERS, DUE_TIMES, done_times, DURATION) is None


def test_stall_that_was_recovered_from_does_not_explain_a_slight_overload():
    done_times = DUE_TIMES * 1.02
    done_times[(done_times > 11) & (done_times < 13)] = 13
    stall = verdict.find_stall(Stage.INGEST, DUE_TIMES, done_times, DURATION)
    assert not verdict.is_explained_by_stall(
        stall, verdict.compute_lag_growth(DUE_TIMES, done_times, DURATION), DURATION
    )


def test_growing_batches_of_an_overloaded_disk_are_no_stall():
    batch_end_times = 0.1 * 1.5 ** np.arange(20)
    done_times = batch_end_times[np.searchsorted(batch_end_times, DUE_TIMES) + 1]
    assert verdict.find_stall(Stage.INGEST, DUE_TIMES, done_times, DURATION) is None


def search_model(capacity, achieved_share=1, stalled_indexes=(), stall_resource=Resource.STALLS, short_capacity=None):
    """Return the confirmed rate, its limiting resource and the trials. A stalled trial achieves nothing."""
    trials = []

    def run_trial(rate, is_full):
        is_stalled = len(trials) in stalled_indexes
        holds = rate <= (capacity if is_full else short_capacity or capacity) and not is_stalled
        limit = None if holds else Limit(stall_resource if is_stalled else Resource.RECEIVER_DISK, "")
        achieved_rate = 0 if is_stalled else capacity * achieved_share
        trials.append(Trial(rate=rate, holds=holds, is_full=is_full, limit=limit, achieved_rate=achieved_rate))
        return trials[-1]

    rate = bisection.search_rate(run_trial, 111.0, MIN_RATE, MAX_RATE)
    limit = bisection.select_limit(trials, rate)
    return rate, limit and limit.resource, trials


@pytest.mark.parametrize("capacity", CAPACITIES)
@pytest.mark.parametrize("achieved_share", [0, 0.5, 1, 2])
def test_search_ends_just_below_the_capacity(capacity, achieved_share):
    rate, _, trials = search_model(capacity, achieved_share)
    expected = min(capacity, MAX_RATE)
    assert expected / 1.051 <= rate <= expected
    assert len(trials) <= 17 and [trial.rate for trial in trials if trial.is_full] == [rate]


@pytest.mark.parametrize("capacity", CAPACITIES)
@pytest.mark.parametrize("achieved_share", [0, 0.5, 1, 2])
@pytest.mark.parametrize("stall_resource", [Resource.STALLS, Resource.UNKNOWN])
def test_one_stall_in_any_trial_does_not_cap_the_search(capacity, achieved_share, stall_resource):
    expected = min(capacity, MAX_RATE)
    for index in range(len(search_model(capacity, achieved_share)[2])):
        rate, resource, _ = search_model(capacity, achieved_share, [index], stall_resource)
        assert expected / 1.103 <= rate <= expected
        assert resource == Resource.RECEIVER_DISK or capacity > MAX_RATE


@pytest.mark.parametrize("short_capacity", [1150, 1500, 20_000])
def test_rate_that_holds_only_in_short_trials_is_not_reported(short_capacity):
    assert 1100 / 1.051 <= search_model(1100, short_capacity=short_capacity)[0] <= 1100


def test_stalls_that_recur_are_the_limit():
    rate, resource, _ = search_model(1100, stalled_indexes={index for index in range(100) if index % 3})
    assert rate < 1100 / 2 and resource == Resource.STALLS
    assert search_model(1100, stalled_indexes=range(100))[:2] == (0, Resource.STALLS)


@pytest.mark.parametrize("stall_resource", [Resource.STALLS, Resource.UNKNOWN])
@pytest.mark.parametrize("stall_share", [0.1, 0.3, 0.6])
def test_confirmed_rate_outvotes_at_most_one_failure_with_two_full_trials(stall_resource, stall_share):
    for seed in range(200):
        stalled_indexes = np.flatnonzero(np.random.default_rng(seed).random(50) < stall_share)
        rate, _, trials = search_model(1100, 1, stalled_indexes, stall_resource, short_capacity=1200)
        failure_count = sum(not trial.holds and trial.rate <= rate for trial in trials)
        confirmation_count = sum(trial.holds and trial.is_full and trial.rate >= rate for trial in trials)
        assert rate <= 1100 and failure_count <= 1 and (confirmation_count > failure_count or rate == 0)


@pytest.mark.parametrize(("lag_growth", "expected"), [(0.03, Resource.SENDER_LINK), (0.99, Resource.STALLS)])
def test_two_trials_that_achieve_nothing_near_a_rate_that_holds_are_stalls(lag_growth, expected):
    fields = {"holds": False, "limit": Limit(Resource.SENDER_LINK, ""), "lag_growth": {Stage.INGEST: lag_growth}}
    trials = [Trial(rate=rate, **fields) for rate in (800, 80, 46, 25.7, 10.9)]
    assert bisection.select_limit(trials, 25).resource == expected


def test_report_names_the_stalls_and_the_failure_that_was_not_reproduced():
    trials = [
        Trial(rate=10, holds=False, failure="3 frames in gaps", stall=verdict.Stall(Stage.INGEST, 4, 2)),
        Trial(rate=10, holds=True, stall=verdict.Stall(Stage.WORKERS, 4, 1)),
        Trial(rate=10, holds=True),
        Trial(rate=10.5, holds=False, failure="an overload"),
    ]
    sizes = {"bytes_per_second": 10, "frame_size": 1, "buffer_bytes": 1, "worker_slot_count": 1}
    report = CapacityReport(holds=True, rate=10, limit=None, has_archive=False, trials=trials, **sizes)
    assert format_report(report).splitlines()[1:3] == [
        "Stalls: in 2 of 4 trials, the longest 2 s in ingest",
        "Not reproduced: at 10.0 frames/s, 10 B/s, 3 frames in gaps",
    ]


def test_limit_is_that_of_most_failures_near_the_capacity():
    resources = [
        Resource.UNKNOWN,
        Resource.SENDER_CPU,
        Resource.WORKERS,
        Resource.WORKERS,
        *[Resource.RECEIVER_DISK] * 3,
    ]
    rates = [10, 11, 12, 15, 30, 90, 270]
    trials = [Trial(rate=rate, holds=False, limit=Limit(name, "")) for rate, name in zip(rates, resources, strict=True)]
    assert bisection.select_limit(trials, 9).resource == Resource.WORKERS


def diagnose(
    stage=Stage.INGEST, queues=None, cores=None, waits=None, pending=(), worker_busy_share=0.1, has_gil=True, **slots
):
    """Each node's address is its name."""
    samples = {
        name: [
            ResourceUsage(
                monotonic_time=second,
                cpu_seconds=second * (cores or {}).get(name, 0.2),
                cpu_wait_seconds=second * (waits or {}).get(name, 0),
                has_gil=has_gil or name == SENDER,
                pending_write_bytes=int(name in pending),
                addresses=[name],
                queued_peers=(queues or {}).get(name, []),
            )
            for second in range(8)
        ]
        for name in (SENDER, *RECEIVERS)
    }
    return find_limit(stage, samples, Consumers(4, worker_busy_share, 1, None, **slots))


QUEUE = {"stage": Stage.WORKERS, "has_wedge_queue": True}


@pytest.mark.parametrize(
    ("situation", "resource", "name"),
    [
        ({"queues": {SENDER: RECEIVERS}}, Resource.SENDER_LINK, SENDER),
        ({"queues": {SENDER: RECEIVERS, "r0": ["r1"], "r2": ["r1"]}}, Resource.RECEIVER_LINK, "r1"),
        ({"stage": Stage.WORKERS, "queues": {name: ["w"] for name in RECEIVERS}}, Resource.WORKER_LINK, "w"),
        ({"queues": {SENDER: ["r1"]}, "cores": {"r1": 1}}, Resource.RECEIVER_CPU, "r1"),
        ({"pending": ["r2"], "cores": {SENDER: 2}}, Resource.RECEIVER_DISK, "r2"),
        ({"pending": ["r2"], "waits": {"r2": 3}}, Resource.RECEIVER_CPU, "r2"),
        ({"cores": {SENDER: 2, "r0": 1}}, Resource.SENDER_CPU, SENDER),
        ({"cores": {SENDER: 1, "r0": 3}, "has_gil": False}, Resource.SENDER_CPU, SENDER),
        ({"cores": {SENDER: 1, "r0": 3}, "waits": {"r0": 1}, "has_gil": False}, Resource.RECEIVER_CPU, "r0"),
        ({**QUEUE, "worker_read_share": 0.8, "cores": {SENDER: 2, "r0": 1}}, Resource.RECEIVER_CPU, "r0"),
        ({**QUEUE, "worker_read_share": 0.8, "pending": ["r2"]}, Resource.RECEIVER_DISK, "r2"),
        ({**QUEUE, "worker_read_share": 0.8}, Resource.WORKER_READS, "frames for 80%"),
        ({**QUEUE, "worker_busy_share": 0.4, "worker_read_share": 0.3}, Resource.WORKERS, "computed for 40%"),
        ({**QUEUE, "supervisor_core_counts": {"a": 0.1, "b": 0.9}}, Resource.SUPERVISOR_CPU, "of b used 0.9"),
        ({**QUEUE, "supervisor_core_counts": {"a": 0.5}, "pending": ["r2"]}, Resource.REGISTRY, "wedges for 90%"),
        ({"stage": Stage.WORKERS, "cores": {SENDER: 2, "r0": 1}}, Resource.SENDER_CPU, SENDER),
        ({"stage": Stage.WORKERS, "worker_busy_share": 0.9, "pending": ["r2"]}, Resource.WORKERS, "4 slots"),
        ({"stage": Stage.ARCHIVE}, Resource.ARCHIVE, "1 slots"),
        ({}, Resource.UNKNOWN, "ingest"),
    ],
)
def test_saturated_resource_is_named(situation, resource, name):
    limit = diagnose(**situation)
    assert limit.resource == resource and name in limit.evidence
