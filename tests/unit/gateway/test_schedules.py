"""The runs that a gateway leaves, for seeded random schedules and for one scripted schedule of each known race."""

import pytest

from tests.unit.gateway.fake_cluster import FakeClient, FakeRun
from tests.unit.gateway.schedules import FAULTS, UNKNOWABLE, create_scenario, list_violations
from tests.unit.gateway.simulation import Scenario, Simulation, get_start_label, list_images
from wedgeline.errors import UnavailableError
from wedgeline.gateway.buffer import ImageBuffer
from wedgeline.gateway.writer import SeriesWriter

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


def test_only_connection_is_trusted_to_deliver_no_image_before_its_start_message():
    """This is the limit in docs/guarantees.md: image 0 could as well be the first series' own."""
    assert describe_runs("0:As 0:B0 0:Bs 0:B1", 2, has_repeated_ids=True) == ["As B0 of 2", "Bs B1 of 2"]


@pytest.mark.parametrize("ending", ["wait=3 0:B0 0:Be", "0:Be 0:B0", "0:Be stop 0:B0"])
def test_late_duplicate_does_not_flag_the_run_of_one_connection(ending):
    schedule = f"0:As 0:A0 0:Ae 0:Bs 0:B0 {ending}"
    assert describe_runs(schedule, 1, has_repeated_ids=True) == ["As A0 of 1", "Bs B0 of 1"]


@pytest.mark.parametrize("event", ["0:Be", "stop"])
def test_new_image_after_a_late_duplicate_flags_the_run(event):
    schedule = f"0:As 0:A0 0:Ae 0:Bs 0:B0 {event} 0:B0 wait=0.5 0:C1"
    assert describe_runs(schedule, 2, has_repeated_ids=True, date_kind="none")[1] == "Bs B0 C1 of 2 flagged"


def test_refusal_run_of_an_ambiguous_series_is_flagged():
    schedule = "0:As 0:Ae wait=3 0:?Bs 0:B1 0:B2 wait=1 0:C0 wait=1"
    assert describe_runs(schedule, 3, has_repeated_ids=True)[1] == "C0 B1 B2 of 3 stored flagged"


def test_first_repeat_without_any_evidence_gives_the_messages_of_one_series():
    """This is a known issue of the README: both schedules deliver a start message, image 0, image 1 and an end."""
    schedule = "0:As 0:A0 wait=1 kill 0:?Ae 0:?Bs 0:?B0 0:B1 0:Be"
    options = {"has_repeated_ids": True, "date_kind": "none"}
    assert describe_runs(schedule, 2, **options) == ["As A0 B1 of 2"]
    assert describe_runs("0:As 0:A0 wait=1 kill 0:A1 0:Ae", 2, **options) == ["As A0 A1 of 2"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A series_unique_id is trusted to be unique")
def test_series_that_repeats_a_unique_id_after_its_lost_start_joins_no_unflagged_run():
    schedule = "0:As 0:A0 wait=1 kill 0:?Ae 0:?Bs 0:?B0 0:B1 0:Be"
    assert "As A0 B1 of 2" not in describe_runs(schedule, 2, has_repeated_ids=True, date_kind="none")


@pytest.mark.parametrize(("ending", "count"), [("leave=A", 4), ("crash=A", 4), ("sigterm leave=A stop", "?")])
def test_last_images_in_transit_to_a_reader_that_ends_are_not_declared_absent(ending, count):
    schedule = f"0:As 1:A0 0:A1 1:?A2 1:?A3 0:Ae wait=3 {ending}"
    assert describe_runs(schedule, 4, "aA", joined_endpoints="A") == [f"As A0 A1 of {count}"]


@pytest.mark.parametrize(
    ("schedule", "count"),
    [
        ("0:As 1:A0 0:A1 0:Ae wait=12 leave=A", "?"),
        ("0:As 1:A0 0:A1 0:Ae wait=100 leave=A", "?"),
        ("0:As 1:A0 leave=A wait=12 0:A1 0:Ae", "?"),
        ("leave=A wait=12 0:As 0:A0 0:A1 0:Ae", "?"),
        ("leave=A wait=40 0:As 0:A0 0:A1 0:Ae", 2),
        ("0:As 1:A0 0:A1 1:?A2 leave=A wait=1 0:Ae", 4),
        ("0:As 1:A0 0:A1 0:Ae wait=12 crash=A", 4),
        ("0:As 1:A0 0:A1 0:Ae wait=12 1:!A2 leave=A", 4),
    ],
)
def test_reader_that_is_drained_long_before_or_after_an_early_stop_causes_no_gap(schedule, count):
    assert describe_runs(schedule, 4, "aA", joined_endpoints="A") == [f"As A0 A1 of {count}"]


@pytest.mark.parametrize("restart", ["", "stop"])
def test_later_series_declares_no_count_that_a_drained_reader_has_left_undeclared(restart):
    schedule = f"0:As 1:A0 0:A1 0:Ae wait=12 leave=A wait=3 {restart} 0:Bs 1:B0 0:B1 1:B2 0:B3 1:Be wait=3"
    assert describe_runs(schedule, 4, "aA", joined_endpoints="A") == ["As A0 A1 of ?", "Bs B0 B1 B2 B3 of 4"]


MISSED_START = "0:?Bs 0:?B0 0:?B1 0:?B2 0:B3 0:B4 0:B5 0:Be"


def test_other_series_date_keeps_a_restarted_gateway_from_resuming_the_run():
    descriptions = describe_runs(f"0:As 0:A0 0:A1 0:A2 wait=1 kill 0:?Ae {MISSED_START}", 6, has_repeated_ids=True)
    assert descriptions == ["As A0 A1 A2 of ?", "B3 B4 B5 of 6 stored flagged"]


@pytest.mark.parametrize("event", ["0:A2 wait=1 0:!Ae", "wait=1 kill 0:A2 wait=3 0:?Ae"])
@pytest.mark.parametrize(("date_kind", "suffix"), [("series", " flagged"), ("image", "")])
def test_change_of_a_constant_series_date_flags_the_run(event, date_kind, suffix):
    descriptions = describe_runs(
        f"0:As 0:A0 0:A1 {event} {MISSED_START}", 6, has_repeated_ids=True, date_kind=date_kind
    )
    assert descriptions == [f"As A0 A1 A2 B3 B4 B5 of 6{suffix}"]


def raise_read_timeout(*_):
    raise UnavailableError("no receiver answered within the timeout")


@pytest.mark.parametrize("read_frame", [raise_read_timeout, lambda *_: None], ids=["timeout", "not-saved"])
@pytest.mark.parametrize("date_kind", ["series", "image"])
@pytest.mark.parametrize("first_images", ["0:A0 0:A1", "0:A0 wait=1 kill 0:A1", "0:A0 stop 0:A1 0:A2"])
def test_restart_does_not_flag_a_correct_run_whose_images_are_unreadable(
    monkeypatch, read_frame, date_kind, first_images
):
    monkeypatch.setattr(FakeRun, "read_frame", read_frame)
    schedule = f"0:As {first_images} wait=1 kill 0:A2 0:A3 0:Ae"
    assert describe_runs(schedule, 4, date_kind=date_kind) == ["As A0 A1 A2 A3 of 4"]


@pytest.mark.parametrize("is_recorded", [True, False])
def test_recorded_or_readable_series_date_separates_two_series(monkeypatch, is_recorded):
    if is_recorded:
        monkeypatch.setattr(FakeRun, "read_frame", raise_read_timeout)
    else:
        monkeypatch.setattr(FakeClient, "start_call", lambda *_: None)
    descriptions = describe_runs(f"0:As 0:A0 0:A1 0:A2 wait=1 kill 0:?Ae {MISSED_START}", 6, has_repeated_ids=True)
    assert descriptions == ["As A0 A1 A2 of ?", "B3 B4 B5 of 6 stored flagged"]


@pytest.mark.parametrize("read_frame", [raise_read_timeout, lambda *_: None], ids=["timeout", "not-saved"])
@pytest.mark.parametrize("delay", ["", "0:Ae wait=3"], ids=["image-first", "end-first"])
def test_resumed_run_is_flagged_if_its_series_date_is_neither_recorded_nor_readable(monkeypatch, read_frame, delay):
    monkeypatch.setattr(FakeClient, "start_call", lambda *_: None)
    monkeypatch.setattr(FakeRun, "read_frame", read_frame)
    schedule = f"0:As 0:A0 0:A1 0:A2 wait=1 kill {delay} {MISSED_START}"
    run = Simulation(Scenario(schedule, {"A": 6}, has_repeated_ids=True)).run_schedule().runs[0]
    assert list(list_images(run).values()) == ["A0", "A1", "A2", "B3", "B4", "B5"]
    assert "could not be read" in (run.pause_reason or "")


@pytest.mark.parametrize(
    ("messages", "date_kind", "expected_description"),
    [("0:A2 0:Ae", "none", "As A0 A1 A2 of 3"), ("0:A1 0:Ae", "series", "As A0 A1 of 2")],
)
def test_unreadable_image_does_not_flag_a_run_that_gains_no_image_with_a_date(
    monkeypatch, messages, date_kind, expected_description
):
    monkeypatch.setattr(FakeClient, "start_call", lambda *_: None)
    monkeypatch.setattr(FakeRun, "read_frame", raise_read_timeout)
    assert describe_runs(f"0:As 0:A0 0:A1 stop {messages}", 3, date_kind=date_kind) == [expected_description]


@pytest.mark.parametrize(("date_kind", "suffix"), [("series", " flagged"), ("image", "")])
def test_change_of_a_constant_series_date_flags_the_run_of_an_ordered_connection(date_kind, suffix):
    schedule = f"0:As 0:A0 0:A1 0:A2 wait=1 0:?Ae {MISSED_START}"
    descriptions = describe_runs(schedule, 6, has_repeated_ids=True, date_kind=date_kind)
    assert descriptions == [f"As A0 A1 A2 B3 B4 B5 of 6{suffix}"]


def test_resumed_run_is_flagged_if_its_ids_repeat_after_a_further_restart():
    schedule = f"0:As 0:A0 0:A1 0:A2 wait=1 kill 0:?Ae {MISSED_START} wait=5 stop 0:Cs 0:C0 0:Ce"
    assert describe_runs(schedule, 6, has_repeated_ids=True, date_kind="none")[0].endswith("flagged")


def test_interrupted_run_is_flagged_if_its_ids_repeat_after_a_restart():
    schedule = f"0:As 0:A0 0:A1 0:A2 0:!Ae {MISSED_START} wait=5 kill 0:Cs 0:C0 0:Ce"
    assert describe_runs(schedule, 6, has_repeated_ids=True, date_kind="none")[0].endswith("flagged")


@pytest.mark.parametrize(("occupancy", "expected_frame_counts"), [(0.1, [1, 1]), (0.6, [2, 2])])
def test_images_wait_for_the_unordered_mark_only_while_the_buffer_has_room(
    monkeypatch, occupancy, expected_frame_counts
):
    """The first request times out. `frame_counts` has the number of saved frames at each request."""
    frame_counts, answer_request, close_senders = [], FakeClient.call, SeriesWriter._close_senders

    def close_senders_at_finish(writer):
        if writer.series.finish:
            close_senders(writer)

    def call_registry(client, request, *_):
        frame_counts.append(len(client.runs[0].frame_set.frames))
        if len(frame_counts) == 1:
            raise UnavailableError("the registry is down")
        answer_request(client, request)

    monkeypatch.setattr(FakeClient, "call", call_registry)
    monkeypatch.setattr(ImageBuffer, "get_occupancy", lambda _: occupancy)
    # The simulation closes the sender of an idle writer, but a real writer keeps it.
    monkeypatch.setattr(SeriesWriter, "_close_senders", close_senders_at_finish)
    (run,) = Simulation(Scenario("0:As 0:A0 wait=1 0:!A1 0:A2 wait=1 0:Ae", {"A": 3})).run_schedule().runs
    assert (frame_counts, run.frame_set.has_unordered_frames) == (expected_frame_counts, True)


def test_unordered_mark_outlives_a_gateway_that_is_killed_with_a_full_buffer(monkeypatch):
    monkeypatch.setattr(ImageBuffer, "get_occupancy", lambda _: 0.6)
    monkeypatch.setattr(SeriesWriter, "_close_senders", lambda _: None)  # A real writer keeps its sender while idle.
    (run,) = Simulation(Scenario("0:As 0:A0 wait=1 0:!A1 0:A2 wait=1 kill", {"A": 9})).run_schedule().runs
    assert len(run.frame_set.frames) == 2 and run.frame_set.has_unordered_frames


def test_ordered_run_is_not_flagged_if_its_ids_repeat_after_a_restart():
    descriptions = describe_runs("0:As 0:A0 0:Ae stop 0:Bs 0:B0 0:Be", 1, has_repeated_ids=True)
    assert descriptions == ["As A0 of 1", "Bs B0 of 1"]


@pytest.mark.parametrize(
    ("schedule", "endpoints"),
    [
        ("0:As 0:A0 stop wait=3 0:A1 0:A2 0:Ae", "a"),
        ("0:As 1:A0 0:A1 0:Ae wait=30 1:A2", "aa"),
        ("0:As 1:As 0:A0 0:A1 0:Ae stop wait=3 1:A2 1:Ae", "ab"),
        ("0:As 1:A0 0:A1 wait=1 kill 0:Bs wait=30 1:A2 1:Ae", "aa"),
    ],
)
def test_only_silence_releases_the_last_wedge_before_its_images_have_arrived(schedule, endpoints):
    frame_set = Simulation(Scenario(schedule, {"A": 3, "B": 3}, endpoints)).run_schedule().runs[0].frame_set
    assert (len(frame_set.frames), frame_set.final_count) == (3, 3)
    assert not frame_set.withdrawn_reasons and not frame_set.reported_gaps


@pytest.mark.parametrize(
    "schedule",
    [
        "0:As 1:As 0:A0 1:A1 leave=b stop 0:A2 0:Ae wait=30 1:A3 1:Ae",
        "0:As 1:As 0:A0 1:A1 leave=b 0:A2 0:Ae wait=200 1:A3 1:Ae",
        "0:Bs 1:Bs 0:Be 1:Be wait=3 stop 0:As 0:A0 wait=1 kill 0:A2 0:Ae wait=30 1:As 1:A1 1:A3 1:Ae",
        "0:Bs 1:Bs 0:Be 1:Be wait=3 kill down 0:As 0:A0 0:A2 0:Ae wait=30 up wait=3 1:As 1:A1 1:A3 1:Ae",
    ],
)
def test_count_is_not_declared_before_an_absent_reader_has_delivered_its_end(schedule):
    descriptions = describe_runs(schedule, 4, "ab", joined_endpoints="b")
    assert [text for text in descriptions if not text.startswith("Bs")] == ["As A0 A1 A2 A3 of 4"]


def test_start_message_of_a_lagging_endpoint_does_not_hide_the_images_of_a_killed_gateway():
    schedule = "down 0:As 0:A1 0:Ae kill 1:As 1:A0 1:Ae 0:Bs 1:Bs"
    assert describe_runs(schedule, 2, "ab")[0] == "As A0 of 2"


def test_last_images_of_an_endpoint_without_a_reader_are_gaps():
    schedule = "0:As 1:As 0:A0 leave=b 1:?A1 0:Ae wait=3 1:Ae"
    assert describe_runs(schedule, 2, "ab", joined_endpoints="b") == ["As A0 of 2"]


def test_endpoint_that_no_reader_has_announced_looks_like_an_early_stop():
    """This is the limit in docs/guarantees.md: the leader gets the same messages until the other host joins."""
    assert describe_runs("0:As 0:A0 0:Ae wait=3", 2) == ["As A0 of 1"]
    descriptions = describe_runs("kill 0:As 0:A0 0:Ae wait=3 1:A1", 2, "ab", joined_endpoints="b")
    assert descriptions == ["As A0 of 1", "A1 of 2 stored"]


def test_resumed_series_is_declared_by_its_armed_count_without_an_end_on_every_connection():
    schedule = "0:As 1:A0 0:A1 stop 1:A2 0:Ae wait=3 kill"
    (run,) = Simulation(Scenario(schedule, {"A": 3}, "aa")).run_schedule().runs
    assert run.frame_set.finish_reason == "the detector sent the end message; saved 3 of 3 expected frames"


@pytest.mark.parametrize("event", ["stop", "wait=1 kill", "wait=200 stop"])
def test_next_series_declares_the_run_that_an_earlier_gateway_left_undeclared(event):
    assert describe_runs(f"0:As 0:A0 {event} 0:Bs", 3)[0] == "As A0 of 3"


def test_next_series_on_only_one_connection_does_not_declare_the_run_of_an_earlier_gateway():
    assert describe_runs("0:As 1:A0 wait=1 kill 0:Bs wait=30", 3, "aa")[0] == "As A0 of ?"


@pytest.mark.parametrize("event", ["stop", "wait=200 stop"])
def test_restart_invents_no_gap_for_a_series_whose_end_message_arrived(event):
    assert describe_runs(f"0:As 1:A0 0:Ae {event} 0:Bs 1:B0", 3, "aa")[0] == "As A0 of ?"


@pytest.mark.parametrize("first_series", ["0:As 1:A0 0:A1 1:Ae", "1:A0 1:Ae 0:As 0:A1"])
def test_interruption_does_not_truncate_a_series_after_the_next_one(first_series):
    schedule = f"0:!Cs 1:!Cs {first_series} wait=3 0:Bs 1:Be wait=3 0:Cs 1:C0"
    assert describe_runs(schedule, 2, "aa")[1] == "Bs of 0"


def test_images_of_a_later_series_declare_a_short_one_that_its_start_message_did_not_follow():
    assert describe_runs("0:As 1:A0 2:Ae wait=3 3:Bs 0:B0 1:B1 2:B2", 3, "aaaa")[0] == "As A0 of 1"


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


def test_gap_report_after_an_undeclared_finish_leaves_the_run_finished():
    """Image 1 is awaited until `silence_timeout` after its reader has left, which is after the finish."""
    scenario = Scenario("0:As 1:As 0:A0 0:A2 wait=30 leave=b", {"A": 5}, "ab", joined_endpoints="b")
    frame_set = Simulation(scenario).run_schedule().runs[0].frame_set
    assert (frame_set.reported_gaps, frame_set.is_finished) == ({1}, True)
