"""The scheduler in a model of one receiver. Rates are shares of the bottleneck's capacity."""

import pytest

from tests.unit.flow.model import ARCHIVE_READ, BULK_READ, CACHE_READ, DISK, DISK_READ, REPAIR_READ, REPAIR_WRITE, Model
from wedgeline.flow.window import Window

SCALES = {"20MB": (20e6, 0.028), "80MB": (80e6, 0.014), "10GB": (10e9, 0.004)}


@pytest.fixture(params=SCALES.values(), ids=SCALES)
def start_model(request):
    def start_model(*greedy_traffic, **options):
        rate, frame_seconds = request.param
        model = Model(rate=rate, frame_seconds=frame_seconds, **{"has_live_workers": True} | options)
        model.run(5)
        model.greedy_traffic = greedy_traffic
        return model

    return start_model


@pytest.mark.parametrize("is_fifo", [False, True])
@pytest.mark.parametrize("load", [0.3, 0.7, 0.9])
def test_backlog_takes_the_spare_link_and_leaves_half_of_the_buffer(start_model, load, is_fifo):
    model = start_model(CACHE_READ, load=load, is_fifo=is_fifo)
    assert model.run(20)[CACHE_READ] > load / 2 + 0.85 * (1 - load)
    assert model.peak_delay < 0.5


@pytest.mark.parametrize("load", [0.3, 0.7, 0.9])
def test_repair_precedes_a_backlog_on_the_spare_disk(start_model, load):
    model = start_model(DISK_READ, REPAIR_READ, load=load, bottleneck="disk")
    rates = model.run(20)
    assert rates[REPAIR_READ] + rates[DISK_READ] > 0.85 * (1 - load)
    assert rates[REPAIR_READ] > 4 * rates[DISK_READ] > 0
    assert rates[CACHE_READ] > 0.97 * load / 2
    assert model.peak_delay < 0.5


def test_repair_takes_the_spare_link_while_workers_keep_up(start_model):
    model = start_model(REPAIR_READ, REPAIR_WRITE, load=0.9)
    rates = model.run(30)
    assert rates[REPAIR_WRITE] > 0.08
    assert rates[CACHE_READ] > 0.44
    assert not model.refused_count


def test_repair_takes_a_spare_link_whose_round_trip_keeps_the_windows_closed(monkeypatch):
    monkeypatch.setattr(Window, "is_full", property(lambda window: window is not model.scheduler.windows[DISK]))
    model = Model(rate=80e6, load=0.9, has_live_workers=True, greedy_traffic=(REPAIR_READ, REPAIR_WRITE))
    rates = model.run(30)
    assert min(rates[REPAIR_READ], rates[REPAIR_WRITE]) > 0.08
    assert rates[CACHE_READ] > 0.97 * 0.45
    assert not model.refused_count


def test_workers_keep_up_from_an_idle_disk_while_repair_fills_the_link(start_model):
    model = start_model(DISK_READ, REPAIR_WRITE, load=0.9, has_live_workers=False)
    assert model.run(30)[DISK_READ] > 0.44
    assert not model.refused_count


def test_bursts_do_not_slow_repair(start_model):
    steady, bursty = (start_model(REPAIR_WRITE, load=0.2, burst_frame_count=count).run(20) for count in (1, 2))
    assert bursty[REPAIR_WRITE] > 0.9 * steady[REPAIR_WRITE] > 0.55


@pytest.mark.parametrize(("bottleneck", "expected_ingest"), [("disk", 0.98), ("link", 0.93)])
def test_workers_keep_up_in_overload(start_model, bottleneck, expected_ingest):
    rates = start_model(load=1.1, bottleneck=bottleneck).run(60)
    assert rates["frames"] > expected_ingest
    assert rates[CACHE_READ] > 0.9 * rates["frames"] / 2


def test_blocking_sender_slows_to_the_rate_of_the_workers(start_model):
    rates = start_model(load=2, bottleneck="cpu", is_blocking=True).run(30)
    assert rates["frames"] > 0.97 * 2.5 / 3  # A frame uses the processor six times, for two copies.
    assert rates[CACHE_READ] > 0.97 * rates["frames"] / 2


def test_workers_yield_to_a_refusing_sender_only_as_far_as_it_needs(start_model):
    assert start_model(load=0.8, bottleneck="cpu").run(20)[CACHE_READ] > 0.39
    model = start_model(load=0.92, bottleneck="cpu")
    assert model.run(30)[CACHE_READ] > 0.9 * (2.5 - 2.5 * 0.92)
    assert not model.refused_count


def test_slow_sync_is_no_queue(start_model):
    model = start_model(CACHE_READ, load=0.5, sync_seconds=0.25)
    assert model.run(30)[CACHE_READ] > 0.5
    assert not model.refused_count


def test_slow_readers_together_fill_the_link(start_model):
    model = start_model(CACHE_READ, load=0)
    model.reader_rate = model.rate / 20
    model.run(3)
    assert model.run(20)[CACHE_READ] > 0.95


def test_large_buffer_does_not_become_latency(start_model):
    model = start_model(DISK_READ, load=0.7, bottleneck="disk", buffer_seconds=60)
    assert model.run(60)[DISK_READ] > 0.25
    assert model.peak_delay < 0.5


def test_reads_fill_an_idle_link_without_a_long_queue_and_no_class_starves(start_model):
    model = start_model(DISK_READ, BULK_READ, load=0, is_fifo=True)
    rates = model.run(10)
    assert rates[DISK_READ] + rates[BULK_READ] > 0.97
    assert rates[BULK_READ] > 0.05
    assert model.scheduler.windows[0].size < 0.05 * model.rate


def test_archiver_precedes_the_workers_when_the_disks_fill(start_model):
    model = start_model(ARCHIVE_READ, CACHE_READ, load=0.7)
    assert model.run(10)[CACHE_READ] > 0.35
    model.scheduler.used_disk_share = 0.8
    assert model.run(10)[ARCHIVE_READ] > 0.35
    assert not model.refused_count


@pytest.mark.parametrize("bottleneck", ["link", "disk"])
def test_reads_recover_after_an_overload(start_model, bottleneck):
    model = start_model(DISK_READ, load=1.1, bottleneck=bottleneck, has_live_workers=False)
    assert model.run(15)[DISK_READ] > 0.02
    model.load = 0.5
    model.run(10)
    assert model.run(5)[DISK_READ] > 0.4


def test_every_class_advances_and_no_frame_is_refused_at_a_high_load(start_model):
    traffic = DISK_READ, ARCHIVE_READ, BULK_READ, REPAIR_READ, REPAIR_WRITE
    model = start_model(*traffic, load=0.93, has_live_workers=False)
    rates = model.run(30)
    assert min(rates[kind] for kind in traffic) > 0
    assert (model.refused_count, model.peak_delay < 0.7) == (0, True)


@pytest.mark.parametrize("free_seconds", [0, 5])
def test_reads_that_free_space_do_not_yield_when_the_disks_are_about_to_be_full(start_model, free_seconds):
    model = start_model(ARCHIVE_READ, load=0.96, bottleneck="cpu", has_live_workers=False)
    model.scheduler.used_disk_share = 0.9
    assert model.run(10)[ARCHIVE_READ] < 0.2
    model.scheduler.free_disk_bytes = free_seconds * model.rate
    rates = model.run(10)
    assert rates[ARCHIVE_READ] > rates["frames"] / 2
