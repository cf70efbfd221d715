"""The failover policy among modelled hosts that are paused in bursts. The clock is virtual."""

import dataclasses

import pytest

from benchmarks.failover_model import SHAPES, Model

# Each receiver has the load that it has among 192, and seldom two batches of one sender.
SPARSE_SHAPE = dataclasses.replace(
    SHAPES["many-busy"], sender_count=4, receiver_count=48, frame_rate=275, stripe_size=4
)


@pytest.mark.parametrize("median_pause_seconds", [0.015, 0.04])
def test_busy_hosts_cost_less_than_two_percent_of_resent_bytes(median_pause_seconds):
    figures = Model(dataclasses.replace(SPARSE_SHAPE, median_pause_seconds=median_pause_seconds)).measure_figures()
    assert figures["gaps"] == 0
    assert figures["extra_sent_share"] < 0.02


@pytest.mark.parametrize("fault", ["kill", "hang", "slow"])
def test_fault_at_ninety_percent_of_the_remaining_links_causes_no_gap(fault):
    figures = Model(dataclasses.replace(SHAPES["six-busy"], fault=fault, fault_seconds=5, seconds=10)).measure_figures()
    assert figures["gaps"] == 0
    assert figures["extra_sent_share"] < 0.02


def test_bursts_of_uneven_frames_cost_less_than_two_percent_of_resent_bytes():
    shape = dataclasses.replace(
        SHAPES["many-busy"],
        sender_count=2,
        receiver_count=24,
        frame_rate=137.5,
        frame_size=2_900_000,
        size_sigma=1.3,
        burst_size=275,
        stripe_size=1,
        buffer_seconds=5.0,
        sender_link_rate=0.45e9,
        seconds=20.0,
    )
    assert Model(shape).measure_figures()["extra_sent_share"] < 0.02
