"""A coordinator that is only busy keeps its epoch. One that is also killed, paused, partitioned or stuck loses it."""

import pytest

from tests.simulation.coordinator import Coordinator
from tests.simulation.scripted_world import Script, ScriptedWorld
from tests.simulation.store import STORE_NAME
from tests.simulation.world import SimulationError
from wedgeline.registry import election

SEED_COUNT = 10
# The product polls every 0.1 s, so its 8 reads take 0.8 s. The simulation's ticks are twice as far apart.
TAKEOVER_TIMEOUT = 3.0


class BusyScript(Script):
    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        sender = self.start_sender(run, range(9))
        yield from self.wait_until(lambda: sender.acknowledged_rows, "the first acknowledgment")
        coordinators = [self.scheduler.processes[name] for name in self.world.coordinator_names]
        if len(coordinators) > 1:
            self.coordinator = next(each for each in coordinators if each.core.is_active)
            self.is_process_running, self.epoch = True, self.get_epoch()
            yield from self.run_busy_step()
        yield from self.wait_until(lambda: not sender.is_alive, "the close of the sender")
        yield from self.user.request_finish(run)

    def get_epoch(self):
        return election.decode_head(self.world.store.data.revisions[-1][0]).position.epoch

    def start_step(self):
        self.coordinator.is_paused = True
        self.start_task(self._run_toucher(self.coordinator))

    def _run_toucher(self, coordinator):
        while coordinator.is_paused:
            yield election.TOUCH_INTERVAL
            heads = self.is_process_running and coordinator.core.busy_monitor.select_heads(
                coordinator.get_time(), self.measure_cpu_seconds()
            )
            if heads:
                self.world.network.send_datagram(coordinator, self.world.store, self.world.store.touch_head, heads)

    def measure_cpu_seconds(self):
        return self.scheduler.now

    def expect_epoch(self, seconds, takeover_count, description):
        yield seconds
        assert self.get_epoch() == self.epoch + takeover_count, f"election: {description}"


class LongStep(BusyScript):
    def run_busy_step(self):
        self.start_step()
        yield from self.expect_epoch(election.BUSY_TIMEOUT - 1, 0, "a busy coordinator was replaced")
        self.coordinator.resume()
        yield from self.expect_epoch(TAKEOVER_TIMEOUT, 0, "a busy coordinator was replaced")
        assert self.coordinator.core.is_active


class EndlessStep(BusyScript):
    def run_busy_step(self):
        self.start_step()
        yield from self.expect_epoch(election.BUSY_TIMEOUT + TAKEOVER_TIMEOUT, 1, "a stuck coordinator was kept")
        self.coordinator.resume()


class BlockedStep(BusyScript):
    def measure_cpu_seconds(self):
        return 0.0

    def run_busy_step(self):
        self.start_step()
        yield from self.expect_epoch(TAKEOVER_TIMEOUT, 1, "a blocked coordinator was kept")
        self.coordinator.resume()


class PauseDuringStep(BusyScript):
    def run_busy_step(self):
        self.start_step()
        yield from self.expect_epoch(3, 0, "a busy coordinator was replaced")
        self.is_process_running = False
        yield from self.expect_epoch(TAKEOVER_TIMEOUT, 1, "a paused coordinator was kept")
        self.is_process_running = True  # Its touches now compare a head that has been replaced.
        yield 1
        self.coordinator.resume()
        yield from self.expect_epoch(TAKEOVER_TIMEOUT, 1, "a deposed coordinator has returned")


class KillDuringStep(BusyScript):
    def run_busy_step(self):
        self.start_step()
        yield 3
        self.coordinator.crash()
        yield from self.expect_epoch(TAKEOVER_TIMEOUT, 1, "a dead coordinator was kept")
        Coordinator(self.world, self.coordinator.name)


class PartitionDuringStep(BusyScript):
    def run_busy_step(self):
        self.start_step()
        yield 3
        self.world.network.block_links(links := [(self.coordinator.name, STORE_NAME)])
        yield from self.expect_epoch(TAKEOVER_TIMEOUT, 1, "a partitioned coordinator was kept")
        self.world.network.unblock_links(links)
        self.coordinator.resume()


def run_seeds(script_type):
    for seed in range(SEED_COUNT):
        assert ScriptedWorld(seed, script_type).run()["script: race completed"]


@pytest.mark.parametrize(
    "script_type", [LongStep, EndlessStep, BlockedStep, PauseDuringStep, KillDuringStep, PartitionDuringStep]
)
def test_only_a_busy_coordinator_keeps_its_epoch(script_type):
    run_seeds(script_type)


def test_mutation_that_ignores_touches_is_caught(monkeypatch):
    observe_head = election.FailureDetector.observe_head
    monkeypatch.setattr(
        election.FailureDetector, "observe_head", lambda self, head, _, now: observe_head(self, head, 0, now)
    )
    with pytest.raises(SimulationError, match="a busy coordinator was replaced"):
        run_seeds(LongStep)


def test_mutation_that_touches_for_ever_is_caught(monkeypatch):
    monkeypatch.setattr(election.BusyMonitor, "select_heads", lambda self, *_: self._heads)
    with pytest.raises(SimulationError, match="a stuck coordinator was kept"):
        run_seeds(EndlessStep)
