"""Forces writes into a sealed session. Among random faults, about one seed in 700 shows their acknowledgment."""

from functools import partial

from tests.simulation.races import RaceInjector
from wedgeline.registry.frame_sets.sealing import SECOND_COPY_TIMEOUT
from wedgeline.registry.frame_sets.sessions import SENDER_SILENCE_TIMEOUT

SEALING_SEEDS = range(600_000_000, 700_000_000)  # These have no other race, and no random faults.
WRITE_DURATION = 5.0


class SealingRaceInjector(RaceInjector):
    def __init__(self, world):
        super().__init__(world)
        self._races = [("sender: frame acknowledged", 1.0, self._write_after_seal)]
        self._remaining_count, self.scheduler.is_faulty = 0, False

    def _write_after_seal(self, sender):
        self._races = []
        return [partial(self._pause_until_sealed, sender)]

    def _pause_until_sealed(self, sender):
        """`sender` resumes without a coordinator, so only the receivers can tell it that its session has ended."""
        links = [(sender.name, name) for name in self.world.coordinator_names]
        self.record_event("fault: one client cut off", links)
        self.world.network.block_links(links)
        sender.is_paused = True
        yield SENDER_SILENCE_TIMEOUT + SECOND_COPY_TIMEOUT
        sender.resume()
        yield WRITE_DURATION
        self.world.network.unblock_links(links)
