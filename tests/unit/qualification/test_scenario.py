import itertools
import random

import pytest

from wedgeline.errors import ConfigurationError
from wedgeline.qualification.actions import flip_bits
from wedgeline.qualification.demo import fit_scenario
from wedgeline.qualification.faults import draw_faults
from wedgeline.qualification.scenario import Action, list_scenarios, load_scenario

MINIMAL = """
[load]
frame_count = 10
frame_rate = 10
frame_size = "1kB"
[[workers]]
count = 1
"""


@pytest.mark.parametrize("name", list_scenarios())
def test_shipped_scenario_survives_formatting(name, tmp_path):
    scenario = load_scenario(name)
    (tmp_path / "copy.toml").write_text(scenario.format_toml())
    assert load_scenario(tmp_path / "copy.toml") == scenario


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('[[faults]]\nat = 1\naction = "empty-disk"\ntarget = "worker"', "does not apply to worker"),
        ('[[faults]]\nat = 1\naction = "empty-disk"\ntarget = "receiver"\nnode = "all"', "outside the fault model"),
        ('[[faults]]\nat = 1\naction = "kill"\ntarget = "receiver"\nnode = 6', "expected 0 to 5"),
        ('[[faults]]\nat = 1\naction = "kill"\ntarget = "receiver"\nnode = "leader"', "has no leader"),
        ('[[faults]]\nat = "soon"\naction = "kill"\ntarget = "receiver"', "not a duration"),
        ('[[workers]]\ncount = 1\nstart = "5s"\nstop = "2s"', "expected after start"),
        ('[[faults]]\nat = 1\naction = "kill"\ntarget = "sender"\npeers = "all"', "peers applies only to partition"),
        ("[archivers]\ncount = 1\nrelease = true", "release needs cluster.capacity"),
        ('[archivers]\ncount = 1\nkeep = "hits"', "needs processing.hit_fraction"),
        ("[senders]\ncuont = 2", "unknown field `cuont`"),
    ],
)
def test_invalid_scenario_is_refused(text, message, tmp_path):
    (tmp_path / "bad.toml").write_text(MINIMAL + text)
    with pytest.raises(ConfigurationError, match=message):
        load_scenario(tmp_path / "bad.toml")


def test_random_faults_repeat_and_do_not_overlap_within_a_sequence():
    scenario = load_scenario("random-faults-hour")
    faults = draw_faults(scenario, 0)
    assert faults == draw_faults(scenario, 0)
    assert {fault.action for fault in faults} == set(Action) - {Action.DOUBLE_LOSS}
    assert all(first.at + first.duration < second.at for first, second in itertools.pairwise(faults))
    assert faults[-1].at < scenario.load_seconds


def test_flip_bits_changes_only_written_bytes(tmp_path):
    content = b"\xff" * 100_000 + bytes(100_000)
    (tmp_path / "segment").write_bytes(content)
    flip_count = flip_bits(tmp_path, random.Random(0))
    changed = (tmp_path / "segment").read_bytes()
    assert (int.from_bytes(content) ^ int.from_bytes(changed)).bit_count() == flip_count > 0
    assert not any(changed[100_000:])


def test_demo_fits_the_machine():
    large, small = fit_scenario(64, 1 << 38, 1 << 40), fit_scenario(2, 3 << 30, 4 << 30)
    assert large == load_scenario("demo")
    assert large.load.frame_count * 9e6 * 2.5 < 10e9
    assert small.load.frame_count * 9e6 * 2.5 < 3 << 30
    assert small.load.run_seconds == pytest.approx(large.load.run_seconds)
    assert len(small.list_workers()) < len(large.list_workers())
    assert (small.load.frame_size, small.cluster.receiver_count) == (9_000_000, 6)
    with pytest.raises(ConfigurationError, match="pass --directory"):
        fit_scenario(2, 3 << 30, 1 << 30)
