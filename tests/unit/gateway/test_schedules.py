"""The runs that a gateway leaves, for seeded random schedules and for one scripted schedule of each known race."""

import pytest

from tests.unit.gateway.schedules import FAULTS, UNKNOWABLE, create_scenario, list_violations
from tests.unit.gateway.simulation import Scenario, Simulation, get_start_label, list_images

SEED_COUNT = 1000


def test_random_schedules_keep_the_invariants():
    covered_faults = set()
    for seed in range(SEED_COUNT):
        scenario, faults = create_scenario(seed)
        covered_faults |= faults
        violations = list_violations(scenario, faults, Simulation(scenario).run_schedule())
        violations = [violation for violation in violations if not violation.startswith(UNKNOWABLE)]
        assert not violations, f"seed {seed}: {'; '.join(violations)}; {scenario}"
    assert covered_faults == set(FAULTS)


def describe_runs(schedule, armed_count, endpoints="a", **options):
    """Return text for each run: its start message, its images, its declared count or "?", and its restrictions."""
    scenario = Scenario(schedule, dict.fromkeys("ABC", armed_count), endpoints, **options)
    descriptions = []
    for run in Simulation(scenario).run_schedule().runs:
        label, count = get_start_label(run), run.frame_set.final_count
        words = [*([f"{label}s"] if label else []), *list_images(run).values(), f"of {'?' if count is None else count}"]
        words += ["stored"] * (run.processor is None) + ["flagged"] * (run.pause_reason is not None)
        descriptions.append(" ".join(words))
    return descriptions


@pytest.mark.parametrize("date_kind", ["series", "image", "none"])
def test_one_connection_separates_series_with_repeated_ids(date_kind):
    schedule = "0:As 0:A0 0:A1 0:Ae 0:Bs 0:B0 0:Cs 0:C0 0:C1 0:C2 0:Ce"
    descriptions = describe_runs(schedule, 3, has_repeated_ids=True, date_kind=date_kind)
    assert descriptions == ["As A0 A1 of 2", "Bs B0 of 3", "Cs C0 C1 C2 of 3"]


def test_repeated_ids_on_a_lagging_connection_are_flagged():
    """Image 1 can be of either series: the other assignment gives the same messages."""
    schedule = "0:As 0:A0 0:Ae wait=3 0:Bs 0:B0 0:Be wait=3 1:B1"
    descriptions = describe_runs(schedule, 2, "aa", has_repeated_ids=True, date_kind="none")
    assert descriptions == ["As A0 B1 of 2 flagged", "Bs B0 of ? stored flagged"]


def test_single_image_after_a_restart_is_flagged_with_the_next_series():
    schedule = "1:A3 1:Ae 1:B0 1:B2 1:Be 0:A2 0:A4 0:Bs 0:B1 0:B3"
    descriptions = describe_runs(schedule, 5, "aa", has_repeated_ids=True)
    assert len(descriptions) > 1 and all(text.endswith("stored flagged") for text in descriptions)


def test_resumed_run_is_flagged_once_its_ids_repeat():
    schedule = "0:As 0:A0 wait=1 kill 0:?Ae 0:?Bs 0:?B0 0:B1 0:Be wait=5 0:Cs 0:C0 0:C1 0:Ce"
    assert describe_runs(schedule, 2, has_repeated_ids=True) == ["As A0 B1 of 2 flagged", "Cs C0 C1 of 2"]


def test_image_with_other_bytes_keeps_a_restarted_gateway_from_resuming_the_run():
    schedule = "0:As 0:A1 wait=1 kill 0:?Ae 0:?Bs 0:B0 0:B1 0:B2 0:Be"
    assert describe_runs(schedule, 3, has_repeated_ids=True) == ["As A1 of ?", "B0 B1 B2 of 3 stored flagged"]


def test_images_past_a_declared_count_are_only_stored():
    schedule = "0:As 0:Ae wait=3 0:?Bs 0:B1 0:B2 0:Be"
    assert describe_runs(schedule, 3, has_repeated_ids=True) == ["As of 0", "B1 B2 of 3 stored"]


def test_first_repeat_without_any_evidence_gives_the_messages_of_one_series():
    """This is the limit in docs/guarantees.md: both schedules deliver a start message, image 0, image 1 and an end."""
    schedule = "0:As 0:A0 wait=1 kill 0:?Ae 0:?Bs 0:?B0 0:B1 0:Be"
    assert describe_runs(schedule, 2, has_repeated_ids=True) == ["As A0 B1 of 2"]
    assert describe_runs("0:As 0:A0 wait=1 kill 0:A1 0:Ae", 2, has_repeated_ids=True) == ["As A0 A1 of 2"]


@pytest.mark.parametrize(
    "schedule",
    ["0:As 1:A0 0:A1 1:A2 1:A3 1:A4 0:Ae wait=3 1:A5", "0:As 1:A0 0:A1 1:A2 0:Ae wait=200 1:A3 1:A4 1:A5"],
)
def test_last_images_join_their_series_after_a_full_queue_was_skipped(schedule):
    assert describe_runs(schedule, 6, "aa") == ["As A0 A1 A2 A3 A4 A5 of 6"]


def test_early_stop_is_declared_only_when_every_connection_has_passed_the_series():
    schedule = "0:As 1:A0 0:A1 1:Ae wait=3"
    assert describe_runs(schedule, 6, "aa") == ["As A0 A1 of ?"]
    assert describe_runs(f"{schedule} 0:Bs", 6, "aa")[0] == "As A0 A1 of 2"


def test_reordered_start_joins_its_series_although_a_connection_lags_past_the_timeout():
    assert describe_runs("0:A0 0:A2 0:As wait=40 1:A1", 3, "aa") == ["As A0 A1 A2 of 3"]


@pytest.mark.parametrize("restart", ["", "stop"])
def test_start_message_after_the_run_was_created_gives_a_run_over_the_same_frames(restart):
    schedule = f"0:A0 wait=40 {restart} 1:As 1:A1"
    assert describe_runs(schedule, 2, "ab") == ["A0 A1 of 2 stored", "As A0 A1 of 2"]


@pytest.mark.parametrize("event", ["stop", "wait=1 kill", "wait=200"])
def test_series_resumes_its_run(event):
    assert describe_runs(f"0:As 0:A0 {event} 0:A1 0:A2 0:Ae", 5) == ["As A0 A1 A2 of 3"]


@pytest.mark.parametrize("loss", ["0:!A1 0:Ae", "wait=1 kill 0:?A1 0:Ae", "0:?A1 0:?Ae 0:Bs"])
def test_last_images_that_may_be_lost_are_gaps(loss):
    assert describe_runs(f"0:As 0:A0 {loss}", 5)[0] == "As A0 of 5"
