import math
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from tests.simulation.finishing import FINISH_SEEDS
from tests.simulation.scheduler import Process
from tests.simulation.stages import FIRST_STAGE_SEED
from tests.simulation.world import World
from wedgeline.registry.frame_sets import report_barrier
from wedgeline.registry.replicas import unreported
from wedgeline.sender.ledger import FrameLedger

SEEDS_PER_TEST = 100
EXPECTED_EVENTS = [
    "archiver: commit from another file system",
    "archiver: commit refused",
    "check: archived run",
    "check: frames of an open sender released without a worker",
    "check: frames read from the archive",
    "check: reload",
    "check: result with excluded frames",
    "check: run with gaps",
    "check: skipped wedge",
    "fault: archive file damaged",
    "fault: archive unmounted",
    "fault: archiver paused",
    "fault: empty disk",
    "fault: old disk",
    "fault: partition, one-way",
    "fault: power loss everywhere",
    "fault: transaction delayed past its timeout",
    "fault: double loss",
    "receiver: copy dropped",
    "receiver: record quarantined",
    "receiver: record readable again",
    "receiver: records repaired",
    "receiver: write refused after its sync",
    "registry: archive read",
    "registry: collection deleted",
    "registry: coordinator deposed",
    "registry: frame discarded",
    "registry: frame released",
    "registry: frames adopted",
    "registry: lease expired",
    "registry: object released",
    "registry: packed",
    "registry: receiver retired",
    "registry: session sealed",
    "registry: takeover",
    "sender: conflicting frame refused",
    "sender: frame resent",
    "sender: session reopened",
    "user: finish pending",
    "user: drain cancelled",
    "worker: commit refused",
    "worker: commit repeated",
]
EXPECTED_STAGE_EVENTS = [
    "check: non-hit of a stage's parent discarded",
    "check: stage audited",
    "check: stage grant",
    "registry: collection deleted",
    "registry: takeover",
]


def restore_original_schedule(monkeypatch):
    """Disable the write for `buffered_frame_count` alone, and the announcement of repeats. Both change schedules."""

    def set_frame_count(_state, record, frame_count):
        record.buffered_frame_count = frame_count

    monkeypatch.setattr(report_barrier, "_store_buffered_frame_count", set_frame_count)
    monkeypatch.setattr(FrameLedger, "is_saved_in_session", lambda *_: False)


def run_with_original_batches(seed):
    """Check `seed` on the unchanged product, and return the coverage of a second run that reaches the seed's race."""
    World(seed).run()
    with pytest.MonkeyPatch.context() as monkeypatch:
        restore_original_schedule(monkeypatch)
        return World(seed).run()


def create_continuation(seed, reseed_time, continuation_seed):
    world = World(seed)
    Process(world, "reseeder").call_later(reseed_time, world.scheduler.random.seed, continuation_seed)
    return world


@pytest.mark.parametrize("first_seed", range(0, 300, SEEDS_PER_TEST))
def test_promises_hold_and_rare_transitions_are_covered(first_seed):
    coverage = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        coverage.update(World(seed).run())
    assert [event for event in EXPECTED_EVENTS if not coverage[event]] == []


def test_stages_keep_the_promises_and_their_rules_are_covered():
    coverage = Counter()
    for seed in range(FIRST_STAGE_SEED, FIRST_STAGE_SEED + 60):
        coverage.update(World(seed).run())
    assert [event for event in EXPECTED_STAGE_EVENTS if not coverage[event]] == []


def test_runs_end_only_on_evidence():
    coverage = Counter()
    for seed in FINISH_SEEDS[:60]:
        coverage.update(World(seed).run())
    assert coverage["fault: race, lose record of complete run"]
    assert coverage["fault: race, pause senders"]
    assert coverage["fault: race, quarantine unreported frame"]


def test_stage_drains_although_a_gap_that_only_it_excludes_blocks_its_parent():
    assert "check: stage blocked by its parent" in World(FIRST_STAGE_SEED + 160).run()


def test_link_replaces_no_last_copy_of_a_released_frame():
    assert "archiver: files merged" in run_with_original_batches(7093923)


def test_link_replaces_no_last_copy_if_the_patches_end_before_the_race(monkeypatch):
    def run_continuation(continuation_seed):
        restore_original_schedule(monkeypatch)
        world = create_continuation(7093923, 6.0, continuation_seed)
        Process(world, "patch remover").call_later(6.0, monkeypatch.undo)
        return world.run()

    assert any("archiver: files merged" in run_continuation(seed) for seed in range(100))


@pytest.mark.parametrize(
    ("seed", "reseed_time", "expected_events"),
    [
        (1661, 2.0, {"archiver: files merged"}),
        (2980, 2.3, {"sender: released frame repeated"}),
    ],
    ids=["files merged", "released frame repeated"],
)
def test_continuation_reaches_a_rare_event_on_the_unchanged_product(seed, reseed_time, expected_events):
    assert any(expected_events <= create_continuation(seed, reseed_time, index).run().keys() for index in range(100))


def test_run_is_archived_if_its_wedge_file_has_more_frames_than_that_of_the_oldest_run():
    assert "archiver: files merged" in World(1661).run()


@pytest.mark.parametrize(("seed", "continuation_count"), [(1149, 100), (7041046, 0)], ids=["1149", "7041046"])
def test_job_of_a_deleted_run_loses_its_lease_before_it_links(seed, continuation_count):
    def is_job_refused(continuation_seed):
        """Seed 1149 deletes its run after 7.9 s. About one continuation in seven then reaches the race."""
        details = []
        world = World(seed, write_trace=lambda _time, _name, _event, detail: details.append(str(detail)))
        if continuation_seed is not None:
            Process(world, "reseeder").call_later(7.9, world.scheduler.random.seed, continuation_seed)
        world.run()
        return any("its run no longer owns the wedge" in detail for detail in details)

    assert any(map(is_job_refused, [None, *range(continuation_count)]))


def test_repair_whose_source_is_quarantined_drops_no_repeat():
    World(9160737).run()


def test_pending_drop_relies_on_the_copy_that_a_drain_has_made():
    assert "fault: race, stall drop" in World(1991).run()


@pytest.mark.parametrize("seed", [13142664, 13172203])
def test_operator_gives_up_the_corrupt_last_copy_of_an_unacknowledged_frame(seed, monkeypatch):
    monkeypatch.setattr(unreported, "SUSPECT_REPAIR_DELAY", math.inf)  # A prompt repair would precede the corruption.
    assert "user: last unreadable copy given up" in World(seed).run()


def test_quarantined_repeat_of_a_discarded_frame_is_kept():
    assert "sender: released frame repeated" in run_with_original_batches(2980)


def test_late_report_while_two_domains_are_down_cancels_no_discard():
    assert "fault: call duplicated" in World(15016043).run()


def test_stage_keeps_the_non_hits_of_a_result_committed_in_the_transaction_that_deletes_its_parent():
    assert "check: stage grant" in World(1001015776).run()


def replay_seed(seed, hash_seed):
    return subprocess.check_output(
        [sys.executable, "-m", "tests.simulation", "--trace", str(seed)],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": str(hash_seed)},
        text=True,
    )


@pytest.mark.parametrize("seed", [109, 129])
def test_trace_depends_only_on_the_seed(seed):
    trace = replay_seed(seed, hash_seed=1)
    assert "faults: healed" in trace
    assert trace == replay_seed(seed, hash_seed=2)
