import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from tests.simulation.batching_worker import BATCH_SEEDS
from tests.simulation.finishing import FINISH_SEEDS, OPERATOR_SEEDS
from tests.simulation.stages import FIRST_STAGE_SEED
from tests.simulation.world import World
from wedgeline.registry import machine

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
EXPECTED_OPERATOR_EVENTS = [
    "check: late frame",
    "check: provisional count",
    "operator: advised to exclude --gaps",
    "operator: advised to finish --frame-count N",
    "operator: advised to finish --stopped-early",
    "operator: count refused",
    "operator: sender interrupted",
    "operator: sender killed",
    "sender: frame refused by a finished run",
]
EXPECTED_BATCH_EVENTS = [
    "check: unstarted lease returned",
    "registry: packed",
    "registry: takeover",
    "worker: commit refused",
    "worker: inline result accepted",
    "worker: inline result refused",
    "worker: several wedges granted",
]
EXPECTED_STAGE_EVENTS = [
    "check: non-hit of a stage's parent discarded",
    "check: stage audited",
    "check: stage grant",
    "registry: collection deleted",
    "registry: takeover",
]


pytestmark = pytest.mark.starts_first


@pytest.fixture(autouse=True)
def remove_notification_limit(monkeypatch):
    """`MAX_NOTIFICATION_ROUND_COUNT` would hide a cycle of notifications, which must fail at the test's timeout."""
    monkeypatch.setattr(machine, "MAX_NOTIFICATION_ROUND_COUNT", sys.maxsize)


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


@pytest.mark.parametrize("first_seed", [BATCH_SEEDS.start, FIRST_STAGE_SEED + BATCH_SEEDS.start])
def test_batched_leases_and_inline_results_keep_the_promises(first_seed):
    """About one seed in 20 abandons an unstarted lease, so further seeds follow the first 50 until one has."""
    coverage = Counter()
    for seed in range(first_seed, first_seed + 200):
        if seed >= first_seed + 50 and all(coverage[event] for event in EXPECTED_BATCH_EVENTS):
            break
        coverage.update(World(seed).run())
    assert [event for event in EXPECTED_BATCH_EVENTS if not coverage[event]] == []


def test_inline_parts_keep_the_promises():
    coverage = Counter()
    for seed in range(BATCH_SEEDS.start + 500, BATCH_SEEDS.start + 520):
        world = World(seed)
        assert world.registry_settings.max_inline_part_size
        coverage.update(world.run())
    assert coverage["registry: packed"] and coverage["check: reload"]


@pytest.mark.parametrize("seed", [500300514, 500300728])
def test_loss_is_listed_again_after_a_receiver_has_returned_with_a_corrupt_copy(seed):
    """The audit at the end of the seed requires that status counts the lost result."""
    World(seed).run()


def test_runs_end_only_on_evidence():
    coverage = Counter()
    for seed in FINISH_SEEDS[:60]:
        coverage.update(World(seed).run())
    assert coverage["fault: race, lose record of complete run"]
    assert coverage["fault: race, pause senders"]
    assert coverage["fault: race, quarantine unreported frame"]


@pytest.mark.parametrize("first_seed", [OPERATOR_SEEDS.start, FIRST_STAGE_SEED + OPERATOR_SEEDS.start])
def test_advice_of_status_completes_the_runs_of_a_disorderly_operator(first_seed):
    coverage = Counter()
    for seed in range(first_seed, first_seed + 60):
        coverage.update(World(seed).run())
    assert [event for event in EXPECTED_OPERATOR_EVENTS if not coverage[event]] == []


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
