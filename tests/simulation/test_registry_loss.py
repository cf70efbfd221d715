from collections import Counter

import pytest

from tests.simulation.registry_loss import ResetWorld, RollbackWorld
from tests.simulation.world import SimulationError
from wedgeline.registry.core import CoordinatorCore, Phase
from wedgeline.registry.history import History

SEEDS = range(30)


def run_worlds(world_type):
    coverage = Counter()
    for seed in SEEDS:
        coverage.update(world_type(seed).run())
    return coverage


@pytest.mark.starts_first
def test_rollback_halts_the_registry_and_the_promises_hold_after_the_newest_disks_return():
    coverage = run_worlds(RollbackWorld)
    assert coverage["registry: halted"] >= len(SEEDS) // 2
    assert coverage["registry: answer of a rolled-back registry dropped"]


@pytest.mark.starts_first
def test_promises_hold_after_a_reset_although_old_coordinators_and_clients_keep_running():
    assert run_worlds(ResetWorld)["registry: call of the earlier registry refused"] >= len(SEEDS)


def test_registry_that_accepts_every_position_is_caught(monkeypatch):
    monkeypatch.setattr(History, "has_position", lambda *_: True)
    with pytest.raises(SimulationError, match="rollback: a client that has seen"):
        run_worlds(RollbackWorld)


def test_coordinator_that_keeps_a_position_of_the_halted_registry_is_caught(monkeypatch):
    def enter_halt(core, reason):
        core.phase, core.halt_reason = Phase.HALTED, reason

    monkeypatch.setattr(CoordinatorCore, "_enter_halt", enter_halt)
    with pytest.raises(SimulationError, match="the store lost nothing"):
        run_worlds(RollbackWorld)
