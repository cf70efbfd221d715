"""Races of an exclusion with a grant. Random schedules take hundreds of seeds to show the mutations of these rules."""

import pytest

from tests.simulation import mutations, operator_mutations
from tests.simulation.scripted_world import Script, ScriptedWorld
from tests.simulation.world import SimulationError
from wedgeline.protocol import control


class OptionalGapIsFilledBeforeItsGrant(Script):
    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        yield from self.user.registry.call_until_answered(control.SetPaused(run.run_id, True))
        yield from self.send_frames(run, [0, 2])
        yield from self.user.request_finish(run)
        yield from self.user.exclude_frames(run, None)
        yield from self.send_frames(run, [1])
        yield 5  # A claim that has begun before the frame was saved may go without it.
        yield from self.user.registry.call_until_answered(control.SetPaused(run.run_id, False))


class FrameIsExcludedDuringItsLease(Script):
    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        self.start_sender(run, range(3))
        yield from self.wait_for_event("worker: result stored")
        links = [("worker-0", name) for name in self.world.coordinator_names]
        self.world.network.block_links(links)
        yield 0
        yield from self.user.exclude_frames(run, [1])
        self.world.network.unblock_links(links)
        yield from self.user.request_finish(run)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("script_type", "apply_mutation", "expected_message"),
    [
        (
            OptionalGapIsFilledBeforeItsGrant,
            operator_mutations.copy_optional_frames,
            "grant: .* goes without the saved frames",
        ),
        (FrameIsExcludedDuringItsLease, mutations.exclude_without_revoking, "promise 2"),
    ],
)
def test_race_passes_and_catches_its_mutation(monkeypatch, seed, script_type, apply_mutation, expected_message):
    ScriptedWorld(seed, script_type).run()
    monkeypatch.setattr("tests.simulation.coordinator.check_invariants", lambda *_: None)
    apply_mutation(monkeypatch)
    with pytest.raises(SimulationError, match=expected_message):
        ScriptedWorld(seed, script_type).run()
