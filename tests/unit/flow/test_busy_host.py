"""Frames have a long and varying delay that no other traffic causes, and the sender has a buffer of 9 s."""

import pytest

from tests.unit.flow.model import CACHE_READ, DISK, REPAIR_READ, REPAIR_WRITE, Model
from wedgeline.flow.scheduler import TrafficClass


def start_model(*greedy_traffic, load, sync_seconds=0.2):
    options = {"sync_seconds": sync_seconds, "sync_sigma": 0.5, "has_live_workers": True, "is_fifo": True}
    model = Model(rate=45e6, frame_seconds=0.036, load=load, buffer_seconds=9, **options)
    model.run(20)
    model.greedy_traffic = greedy_traffic
    return model


@pytest.mark.parametrize("load", [0.4, 0.85])
def test_repair_takes_the_spare_link_and_adds_little_latency(load):
    model = start_model(REPAIR_READ, REPAIR_WRITE, load=load)
    rates = model.run(60)
    assert rates[REPAIR_WRITE] > 0.8 * (1 - load)
    assert rates[CACHE_READ] > 0.98 * load / 2
    assert model.peak_delay < 1.6  # It is 0.9 s without repair.


@pytest.mark.parametrize("sync_seconds", [0.2, 0.35])
def test_backlog_takes_the_spare_link(sync_seconds):
    assert start_model(CACHE_READ, load=0.4, sync_seconds=sync_seconds).run(40)[CACHE_READ] > 0.2 + 0.9 * 0.6


def test_delay_that_a_backlog_causes_does_not_become_the_unloaded_delay():
    model = start_model(CACHE_READ, load=0.85, sync_seconds=0.01)
    model.run(120)
    model.run(30)
    assert model.peak_delay < 0.5


def test_delay_that_begins_during_a_run_is_learned():
    model = start_model(load=0.4, sync_seconds=0.01)
    model.sync_seconds = 0.3
    model.run(40)
    model.greedy_traffic = [CACHE_READ]
    assert model.run(20)[CACHE_READ] > 0.2 + 0.9 * 0.6


def test_delay_is_learned_while_the_scrub_waits_for_it_to_fall():
    model = Model(rate=45e6, frame_seconds=0.036, load=0.4, buffer_seconds=9, sync_seconds=0.3)
    model.greedy_traffic = [(TrafficClass.SCRUB, (DISK,))]
    model.run(10)
    assert model.scheduler.ingest._queue_delay.unloaded_delay > 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no ingest moves away from a saturated source of repair")
@pytest.mark.parametrize("bottleneck", ["link", "cpu"])
def test_saturated_receiver_gives_repair_a_fifth_of_its_rate(bottleneck):
    model = Model(rate=80e6, load=1, bottleneck=bottleneck, has_live_workers=True, greedy_traffic=(REPAIR_READ,))
    assert model.run(10)[REPAIR_READ] > 0.2
