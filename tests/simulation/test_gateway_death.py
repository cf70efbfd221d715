"""A gateway dies at each step of a series that starts from a grant. The oracles and the audit are the usual ones."""

import re
from collections import Counter

import pytest

from tests.simulation import coordinator
from tests.simulation.gateway import FAULTS, STEP_COUNTS, STEPS, GatewayWorld, Plan
from tests.simulation.world import SimulationError
from wedgeline.gateway.grant_stock import GrantStock
from wedgeline.registry.model.grants import GrantTable
from wedgeline.registry.runs.grant_recovery import GrantRecovery


def run_steps(fault, is_pause, first_seed=0):
    coverage = Counter()
    for seed, step in enumerate(STEPS, first_seed):
        coverage += GatewayWorld(seed, Plan(fault, step, is_pause)).run()
    return coverage


@pytest.mark.parametrize("is_pause", [False, True], ids=["kill", "pause"])
@pytest.mark.parametrize("fault", FAULTS)
def test_death_at_any_step_breaks_no_promise(fault, is_pause):
    coverage = run_steps(fault, is_pause, first_seed=100 * (2 * FAULTS.index(fault) + is_pause))
    assert coverage["script: race completed"] == len(STEPS)
    death_counts = {event: coverage[f"script: death after {event}"] for event in STEP_COUNTS.keys() - {"never"}}
    assert all(death_counts.values())
    if "outage" in fault or fault == "cut off":  # Otherwise the gateway stores no finish.
        assert death_counts["gateway: object stored"] == STEP_COUNTS["gateway: object stored"]
        assert coverage["script: stored finish applied"]


def collect_granted_objects_as_orphans(monkeypatch):
    def restore_record_without_ids(self, record):
        self.records[record.frame_set_id] = record

    monkeypatch.setattr(GrantTable, "restore_record", restore_record_without_ids)


def delete_revoked_grants_without_inventories(monkeypatch):
    monkeypatch.setattr(GrantRecovery, "_are_inventories_complete", lambda *_: True)


def ignore_stored_descriptors(monkeypatch):
    monkeypatch.setattr(GrantRecovery, "_is_listed", lambda *_: False)


def ignore_late_finishes(monkeypatch):
    monkeypatch.setattr(GrantRecovery, "_apply_late_finish", lambda *_: None)


def return_taken_grants(monkeypatch):
    take_grant = GrantStock.take_grant

    def take_and_return_grant(self):
        self._returned_ids.add((grant := take_grant(self)).frame_set_id)
        return grant

    monkeypatch.setattr(GrantStock, "take_grant", take_and_return_grant)


@pytest.mark.parametrize(
    ("apply_mutation", "fault", "expected_message"),
    [
        (collect_granted_objects_as_orphans, "slow gateway", "grant: an object of a valid grant is deleted"),
        (delete_revoked_grants_without_inventories, "outage, late inventories", "promise 1"),
        (ignore_stored_descriptors, "outage", "promise 1"),
        (ignore_late_finishes, "cut off", "grant: the stored finish is not applied"),
        (return_taken_grants, "slow gateway", "grant: an object of a valid grant is deleted"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_mutation_is_caught(monkeypatch, apply_mutation, fault, expected_message):
    monkeypatch.setattr(coordinator, "check_invariants", lambda *_: None)
    apply_mutation(monkeypatch)
    errors = []
    for seed, step in enumerate(reversed(STEPS)):
        try:
            GatewayWorld(seed, Plan(fault, step)).run()
        except SimulationError as error:
            if re.search(expected_message, str(error)):
                return
            errors.append(f"{error!s:.200}")
    pytest.fail(f"no step failed with {expected_message!r}; other failures: {errors[:3]}")
