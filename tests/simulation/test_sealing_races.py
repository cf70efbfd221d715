"""The seeds that catch `accept_sealed_sessions` pass without that mutation."""

import pytest

from tests.simulation.sealing_races import SEALING_SEEDS
from tests.simulation.world import World


@pytest.mark.starts_first
def test_write_after_a_seal_breaks_no_promise():
    assert sum(World(seed).run()["sender: session found sealed"] for seed in SEALING_SEEDS[:30])
