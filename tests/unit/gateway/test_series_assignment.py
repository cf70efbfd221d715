"""Which series a message belongs to, and when a series closes, while one connection lags behind another."""

import random
from datetime import UTC, datetime, timedelta

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.gateway import create_series
from tests.unit.gateway.test_series import KEY, START, add_images, create_tracker, list_images, run_timers
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.stream_v2 import SeriesKey, parse_start
from wedgeline.gateway.buffer import ImageBatch
from wedgeline.gateway.messages import MessageParser
from wedgeline.gateway.series import END_REASON, LAGGING_START_TIMEOUT, MAX_OPEN_SERIES_COUNT
from wedgeline.gateway.settings import GatewaySettings, format_run_name

DATE = datetime(2026, 2, 10, tzinfo=UTC)


def create_starts(image_count, unique_ids, interval=timedelta(minutes=1)):
    return [
        parse_start(create_series(image_count, series_unique_id=unique_id, date=DATE + index * interval).encode_start())
        for index, unique_id in enumerate(unique_ids)
    ]


def deliver_message(tracker, connection, start, message, now, has_dates=True):
    """The payload of an image is the `arm_date` of its series."""
    date = start.arm_date.isoformat()
    if message == "start":
        tracker.add_start(connection, start, b"start", now)
    elif message == "end":
        tracker.add_end(connection, start.series, now)
    else:
        tracker.add_images(connection, start.series, ImageBatch([message], [date]), now, date if has_dates else None)


def deliver_in_any_order(tracker, queues, generator, has_dates=True):
    now = 0
    while any(queues):
        connection = generator.choice([index for index, queue in enumerate(queues) if queue])
        for _ in range(min(generator.choice([1, 1, 4, 30]), len(queues[connection]))):
            deliver_message(tracker, connection, *queues[connection].pop(0), now, has_dates)
        if now < LAGGING_START_TIMEOUT - 3:
            run_timers(tracker, now, now := now + generator.choice([0, 0, 3]))
    run_timers(tracker, now, now + 3)


def assert_whole_series(ready_series, starts, image_count):
    contents = [(series.start and series.start.arm_date, sorted(list_images(series))) for series in ready_series]
    assert sorted(contents, key=lambda content: str(content[0])) == [
        (start.arm_date, [(image_id, start.arm_date.isoformat()) for image_id in range(image_count)])
        for start in starts
    ]
    assert [(series.close_reason, list(series.skipped_ids)) for series in ready_series] == [(END_REASON, [])] * len(
        starts
    )


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.integers(2, 3), st.sampled_from(["xxx", "xyz"]), st.booleans(), st.booleans(), st.randoms(use_true_random=False)
)
def test_endpoints_with_any_delays_give_whole_series(endpoint_count, unique_ids, has_dates, has_blocks, generator):
    tracker, ready_series, _ = create_tracker(endpoints="abc"[:endpoint_count], silence_timeout=1000)
    starts, queues = create_starts(12, unique_ids), []
    for index in range(endpoint_count):
        share = 12 // endpoint_count
        image_ids = range(index * share, (index + 1) * share) if has_blocks else range(index, 12, endpoint_count)
        queues.append([(start, message) for start in starts for message in ("start", *image_ids, "end")])
    deliver_in_any_order(tracker, queues, generator, has_dates)
    assert_whole_series(ready_series, starts, 12)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(2, 3), st.sampled_from([1, 2, 11, 12]), st.randoms(use_true_random=False))
def test_round_robin_with_any_delays_gives_whole_series(connection_count, image_count, generator):
    tracker, ready_series, _ = create_tracker(endpoints="a" * connection_count, silence_timeout=1000)
    starts = create_starts(image_count, "xyz")
    messages = [(start, message) for start in starts for message in ("start", *range(image_count), "end")]
    deliver_in_any_order(tracker, [messages[index::connection_count] for index in range(connection_count)], generator)
    assert_whole_series(ready_series, starts, image_count)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(2, 3), st.sampled_from([11, 12, 13]), st.randoms(use_true_random=False))
def test_round_robin_with_repeated_ids_and_any_delays_gives_whole_series(connection_count, image_count, generator):
    tracker, ready_series, _ = create_tracker(endpoints="a" * connection_count, silence_timeout=1000)
    starts = create_starts(image_count, "xxx")
    messages = [(start, message) for start in starts for message in ("start", *range(image_count), "end")]
    deliver_in_any_order(tracker, [messages[index::connection_count] for index in range(connection_count)], generator)
    assert_whole_series(ready_series, starts, image_count)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(2, 3), st.sampled_from([9, 10, 11]), st.randoms(use_true_random=False))
def test_series_within_one_second_keep_their_start_messages(connection_count, image_count, generator):
    tracker, ready_series, _ = create_tracker(endpoints="a" * connection_count, silence_timeout=1000)
    starts = create_starts(image_count, "xxx", timedelta(seconds=0.2))
    messages = [(start, message) for start in starts for message in ("start", *range(image_count), "end")]
    deliver_in_any_order(tracker, [messages[index::connection_count] for index in range(connection_count)], generator)
    assert_whole_series(ready_series, starts, image_count)


@pytest.mark.parametrize("first_image_count", [9, 5])
def test_series_whose_ids_begin_to_repeat_keep_their_start_messages(first_image_count):
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    earlier_start, *starts = create_starts(9, "yxx", timedelta(seconds=0.4))
    for index, message in enumerate(("start", *range(9), "end")):
        deliver_message(tracker, index % 2, earlier_start, message, 0)
    counts = dict(zip((start.arm_date for start in starts), (first_image_count, 9), strict=True))
    messages = [(start, message) for start in starts for message in ("start", *range(counts[start.arm_date]), "end")]
    for connection in (1, 0):
        for start, message in messages[connection::2]:
            deliver_message(tracker, connection, start, message, 0)
    tracker.close_all()
    assert {series.start.arm_date: sorted(list_images(series)) for series in ready_series[1:]} == {
        date: [(image_id, date.isoformat()) for image_id in range(count)] for date, count in counts.items()
    }


@pytest.mark.parametrize(
    ("has_earlier_series", "early_ids"), [(False, [0, 2]), (True, [0, 2]), (True, [0, 2, 4, 6, 8])]
)
def test_reordered_start_with_an_approximate_arm_date_joins_its_series(has_earlier_series, early_ids):
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    earlier_start, start = create_starts(10, "xy")
    if has_earlier_series:
        for index, message in enumerate(("start", *range(10), "end")):
            deliver_message(tracker, index % 2, earlier_start, message, 0)
    date = (start.arm_date - timedelta(seconds=0.2)).isoformat()
    for image_id in early_ids:
        tracker.add_images(0, start.series, ImageBatch([image_id], [b"image"]), 0, date)
    tracker.add_start(0, start, b"start", 0)
    for image_id in sorted(set(range(10)) - set(early_ids)):
        tracker.add_images(image_id % 2, start.series, ImageBatch([image_id], [b"image"]), 0, date)
    tracker.close_all()
    contents = [(series.start, list(series.received_ids)) for series in ready_series if series.key == start.series]
    assert contents == [(start, list(range(10)))]


def create_ambiguous_start(capacity=1 << 30, payload=b"start"):
    """Connection 0 has delivered images 0 and 2, and then a start message that is dated 0.2 s after them."""
    tracker, ready_series, _ = create_tracker(capacity, endpoints="aa")
    image_source, start = create_starts(6, "xx", timedelta(seconds=0.2))
    for image_id in (0, 2):
        deliver_message(tracker, 0, image_source, image_id, 0)
    tracker.add_start(0, start, payload, 0)
    return tracker, ready_series, image_source, start


@pytest.mark.parametrize("end_connection", [0, 1])
@pytest.mark.parametrize("lag", [0, int(LAGGING_START_TIMEOUT) - 1])
def test_reordered_start_waits_for_a_lagging_connection(end_connection, lag):
    tracker, ready_series, image_source, start = create_ambiguous_start()
    for connection, image_ids, now in ((0, [4], 0), (1, [1, 3, 5], lag)):
        run_timers(tracker, 0, now)
        for message in image_ids + ["end"] * (connection == end_connection):
            deliver_message(tracker, connection, image_source, message, now)
    run_timers(tracker, lag, lag + 3)
    assert [(series.start, list(series.received_ids), series.close_reason) for series in ready_series] == [
        (start, list(range(6)), END_REASON)
    ]


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lagging connection may hold the real start message")
def test_reordered_start_joins_its_series_although_a_connection_lags_past_the_timeout():
    tracker, ready_series, image_source, start = create_ambiguous_start()
    run_timers(tracker, 0, now := int(LAGGING_START_TIMEOUT) + 2)
    deliver_message(tracker, 1, image_source, 1, now)
    tracker.close_all()
    assert [series.start for series in ready_series] == [start]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_series_whose_start_message_is_lost_does_not_get_a_deferred_one(is_interrupted):
    tracker, ready_series, image_source, start = create_ambiguous_start()
    if is_interrupted:
        tracker.record_interruption(1, 0)
    deliver_message(tracker, 1, image_source, 1, 0)
    if not is_interrupted:
        deliver_message(tracker, 0, start, 1, 0)
    tracker.close_all()
    assert [list(series.received_ids) for series in ready_series if series.start is None] == [[0, 1, 2]]


def test_start_that_overtakes_the_last_image_of_the_previous_series_joins_its_own():
    tracker, ready_series, first_start, second_start = create_ambiguous_start()
    for connection, start, messages in (
        (0, first_start, [4]),
        (0, second_start, [1, 3, 5]),
        (1, first_start, ["start", 1, 3, 5, "end"]),
        (1, second_start, [0, 2, 4, "end"]),
    ):
        for message in messages:
            deliver_message(tracker, connection, start, message, 0)
    run_timers(tracker, 0, 3)
    assert_whole_series(ready_series, [first_start, second_start], 6)


def test_deferred_start_joins_the_next_image_of_its_connection_that_is_dated_just_after_it():
    tracker, ready_series, image_source, start = create_ambiguous_start()
    deliver_message(tracker, 1, image_source, 1, 0)
    date = (start.arm_date + timedelta(seconds=0.5)).isoformat()
    tracker.add_images(0, start.series, ImageBatch([1], [b"image"]), 0, date)
    assert [(series.start, list(series.received_ids)) for series in ready_series] == [(start, [1])]


def test_deferred_start_that_does_not_fit_is_reported_and_costs_no_image():
    tracker, _, _, start = create_ambiguous_start(capacity=1 << 20, payload=bytes(2 << 20))
    deliver_message(tracker, 0, start, 1, 0)
    assert [(connection, "does not fit" in error) for connection, error in tracker.deferred_errors] == [(0, True)]
    assert tracker.received_frame_count == 3


def run_schedule(schedule, image_count, endpoints="aa", unique_ids="xxx", interval=timedelta(minutes=1)):
    """Return, for each ready series, its start message and images as text such as "As A0 A1".

    The step `1:B3` delivers image 3 of series B on connection 1. `s` is a start message, `e` an end message and `x` a
    malformed message. `wait` runs the timers for 3 s.
    """
    tracker, ready_series, _ = create_tracker(endpoints=endpoints, silence_timeout=300)
    starts, now = dict(zip("ABC", create_starts(image_count, unique_ids, interval), strict=True)), 0
    for step in [*schedule.split(), "wait"]:
        if step == "wait":
            run_timers(tracker, now, now := now + 3)
        elif step[3] == "x":
            tracker.record_interruption(int(step[0]), now)
        else:
            message = {"s": "start", "e": "end"}.get(step[3]) or int(step[3:])
            deliver_message(tracker, int(step[0]), starts[step[2]], message, now)
    labels = {start.arm_date.isoformat(): label for label, start in starts.items()}
    return sorted(
        " ".join(
            ([f"{labels[series.start.arm_date.isoformat()]}s"] if series.start else [])
            + [f"{labels[date]}{image_id}" for image_id, date in sorted(list_images(series))]
        )
        for series in ready_series
    )


@pytest.mark.parametrize(
    ("schedule", "expected_images"),
    [
        ("0:A1 0:A3 0:Bs 1:A2 1:Ae", "A1 A2 A3"),
        ("0:A1 0:A3 0:Bs 1:A0 1:A2 1:Ae", "A0 A1 A2 A3"),
        ("0:A1 0:A3 0:Bs 1:A0 1:A2 1:Ax", "A0 A1 A2 A3"),
        ("1:A2 1:Ae 0:A1 0:A3 0:Bs", "A1 A2 A3"),
        ("0:A1 0:A2 0:Bs 1:A3 1:Ae", "A1 A2 A3"),
    ],
)
def test_deferred_start_does_not_join_a_series_that_began_before_the_gateway(schedule, expected_images):
    contents = run_schedule(f"{schedule} wait 1:B0 0:B1 1:B2 0:B3 1:Be", 4, interval=timedelta(seconds=0.5))
    assert contents == [expected_images, "Bs B0 B1 B2 B3"]
    assert run_schedule(schedule + " wait" * 11, 4, interval=timedelta(seconds=0.5)) == [expected_images, "Bs"]


def test_deferred_start_joins_the_series_of_its_copy_from_another_endpoint():
    contents = run_schedule("1:A1 2:A2 2:Bs 2:A5 1:Bs 1:Be 1:C1", 6, "abc", "xxy", interval=timedelta(seconds=0.2))
    assert contents == ["Bs A1 A2 A5"]


def test_deferral_ends_when_the_lagging_connection_has_delivered_the_end_message():
    """`Bs` is the start message of the images, with an approximate `arm_date`."""
    assert run_schedule("1:A0 1:A2 1:Bs 0:A1 0:A3 0:Ae", 4, interval=timedelta(seconds=0.2)) == ["Bs A0 A1 A2 A3"]


@pytest.mark.parametrize(
    "schedule",
    [
        "0:A2 1:A3 0:Ae 0:Bs 1:Ae",
        "0:A2 1:A3 0:Ae 0:Bs 1:Ae wait",
        "0:A2 1:A3 0:Ae 0:Bs wait 1:Ae wait",
        "0:A2 0:A3 0:Ae 0:Bs 1:Ae",
    ],
)
def test_end_message_of_a_series_without_start_does_not_end_the_next_series(schedule):
    schedule += " 1:Bs 0:B0 1:B1 0:B2 0:Be 0:Cs 0:C0 0:C2 wait 1:B3 1:Be 1:Cs 1:C1 1:C3 0:Ce 1:Ce"
    assert run_schedule(schedule, 4, "ab") == ["A2 A3", "Bs B0 B1 B2 B3", "Cs C0 C1 C2 C3"]


@pytest.mark.parametrize(("endpoints", "unique_ids"), [("aa", "xxx"), ("ab", "xyz")])
def test_malformed_image_does_not_close_a_series_before_another_connection_has_delivered(endpoints, unique_ids):
    schedule = "0:As 1:A0 0:A1 1:A2 0:Ax 0:Ae 0:B0 0:B2 wait 1:A4 wait 1:Bs 1:B1 1:B3 0:B4 1:Be"
    assert run_schedule(schedule, 5, endpoints, unique_ids) == ["As A0 A1 A2 A4", "Bs B0 B1 B2 B3 B4"]


@pytest.mark.parametrize("early_image_count", [0, 1, 2])
def test_image_of_a_closed_series_does_not_join_a_series_with_another_date(early_image_count):
    steps = ["0:B0", "0:B2"]
    steps.insert(early_image_count, "wait 1:A3")
    schedule = f"0:As 0:A0 1:A1 0:A2 1:Ax 0:Ae 0:Bs {' '.join(steps)} 1:B1 1:B3 0:Be"
    assert run_schedule(f"{schedule} 0:Cs" + " wait" * 11, 4) == ["A3", "As A0 A1 A2", "Bs B0 B1 B2 B3", "Cs"]


@pytest.mark.parametrize("interval", [timedelta(0), timedelta(minutes=1)])
@pytest.mark.parametrize("date", [DATE, DATE - timedelta(days=1)])
def test_series_with_the_same_ids_and_series_date_are_whole(interval, date):
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    for index, start in enumerate(starts := create_starts(2, "xxx", interval)):
        tracker.add_start(0, start, b"start", now := index * 3)
        tracker.add_images(1, start.series, ImageBatch([0, 1], [b"image"] * 2), now, date.isoformat())
        tracker.add_end(0, start.series, now)
        run_timers(tracker, now, now + 3)
    assert [(series.start, list(series.received_ids)) for series in ready_series] == [
        (start, [0, 1]) for start in starts
    ]


def test_start_is_awaited_from_a_second_address_that_is_still_in_a_closed_series():
    schedule = "0:As 0:A0 1:A1 0:A2 1:Ax 0:Ae 0:B0 0:B2 wait 1:A3 wait 1:Bs 1:B1 1:B3 0:Be"
    assert "Bs B0 B1 B2 B3" in run_schedule(schedule, 4, "ab", "xyz")


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one image does not show that `series_date` is constant")
def test_single_image_after_a_restart_stays_out_of_the_next_series():
    assert run_schedule("1:A3 1:Ae 1:B0 1:B2 1:Be 0:A2 0:A4 0:Bs 0:B1 0:B3", 5) == ["A2 A3 A4", "Bs B0 B1 B2 B3"]


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the positions are taken for a strict round robin")
def test_last_images_join_their_series_after_a_full_queue_was_skipped():
    schedule = "0:As 1:A0 0:A1 1:A2 1:A3 1:A4 0:Ae wait 1:A5"
    assert run_schedule(schedule + " wait" * 11, 6, unique_ids="xyz") == ["As A0 A1 A2 A3 A4 A5"]


def deliver_aborted_series(tracker, connection, series_id, now):
    start = parse_start(create_series(10, series_id=series_id).encode_start())
    for message in ("start", 0, "end"):
        deliver_message(tracker, connection, start, message, now)


def test_series_that_wait_for_an_idle_endpoint_do_not_displace_new_ones():
    tracker, ready_series, _ = create_tracker(silence_timeout=300)
    for series_id in range(MAX_OPEN_SERIES_COUNT + 5):
        deliver_aborted_series(tracker, 0, series_id, series_id / 10)
    assert [len(list_images(series)) for series in ready_series] == [1] * (MAX_OPEN_SERIES_COUNT + 5)
    closed_series = [series for series in ready_series if series.close_reason]
    assert closed_series == ready_series[:5]
    assert all(series.may_continue and not series.skipped_ids for series in closed_series)


def test_idle_endpoint_is_awaited_again_after_its_first_message():
    tracker, ready_series, _ = create_tracker()
    deliver_aborted_series(tracker, 0, 1, 0)
    run_timers(tracker, 0, 10)
    deliver_aborted_series(tracker, 0, 2, 10)
    run_timers(tracker, 10, 11)
    assert [series.close_reason for series in ready_series] == [END_REASON] * 2
    deliver_message(tracker, 0, START, "start", 11)
    deliver_message(tracker, 1, START, "start", 11)
    deliver_message(tracker, 0, START, "end", 11)
    run_timers(tracker, 11, 15)
    assert ready_series[2].close_reason is None


def test_date_of_each_image_does_not_split_a_series():
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    tracker.add_start(0, START, b"start", 0)
    for image_id in (0, 1, 2, 5, 3, 4, 6):
        tracker.add_images(image_id % 2, KEY, ImageBatch([image_id], [b"image"]), 0, f"second {image_id // 2}")
    tracker.close_all()
    assert [list(series.received_ids) for series in ready_series] == [list(range(7))]


def test_parser_separates_the_images_of_different_dates():
    first, second = (create_series(3, series_unique_id="x", date=DATE + timedelta(days=days)) for days in (0, 1))
    events = MessageParser().parse_messages([series.encode_image(n) for series in (first, second) for n in range(3)])
    assert [(event.batch.numbers, datetime.fromisoformat(event.series_date)) for event in events] == [
        ([0, 1, 2], first.date),
        ([0, 1, 2], second.date),
    ]


def send_all_but_last_image(tracker):
    """Connection 1 has yet to deliver image 9, which the detector dealt just before the end message."""
    tracker.add_start(1, START, b"start", 0)
    add_images(tracker, 0, range(0, 10, 2), 0)
    add_images(tracker, 1, range(1, 9, 2), 0)
    tracker.add_end(0, KEY, 0)
    run_timers(tracker, 0, 5)


def test_last_image_that_is_lost_after_a_stall_is_skipped():
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    send_all_but_last_image(tracker)
    tracker.record_interruption(1, 5)
    run_timers(tracker, 5, 7)
    assert (list(ready_series[0].skipped_ids), ready_series[0].is_truncated) == ([9], True)


def test_interruption_between_two_triggers_skips_no_image():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    tracker.add_start(0, START, b"start", 0)
    add_images(tracker, 0, range(3), 0)
    tracker.record_interruption(0, 0)
    run_timers(tracker, 0, 11)
    (series,) = ready_series
    assert series.close_reason and series.may_continue
    assert (series.is_truncated, list(series.skipped_ids)) == (False, [])


def test_stall_past_the_silence_timeout_leaves_the_count_uncertain():
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    send_all_but_last_image(tracker)
    run_timers(tracker, 5, 10)
    assert ready_series[0].close_reason and ready_series[0].may_continue and not ready_series[0].skipped_ids


@pytest.mark.parametrize("connection_count", [1, 2, 3])
@pytest.mark.parametrize("image_count", [1, 2, 3, 7])
def test_aborted_series_closes_after_the_reorder_timeout(connection_count, image_count):
    tracker, ready_series, _ = create_tracker(endpoints="a" * connection_count)
    for index, message in enumerate(["start", *range(image_count), "end"]):
        deliver_message(tracker, index % connection_count, START, message, 0)
    run_timers(tracker, 0, 1)
    assert [(series.close_reason, series.may_continue) for series in ready_series] == [(END_REASON, False)]


def test_backlog_may_follow_the_first_heartbeat_of_a_silent_reader():
    tracker, ready_series, _ = create_tracker(endpoints="ab")
    tracker.add_start(0, START, b"start", 0)
    add_images(tracker, 1, [0], 0)
    tracker.add_end(0, KEY, 0)
    tracker.expire_timers(4, [1])
    tracker.expire_timers(4.5)
    assert ready_series[0].close_reason is None


def test_malformed_last_image_is_skipped():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    tracker.add_start(0, START, b"start", 0)
    add_images(tracker, 0, range(9), 0)
    tracker.record_interruption(0, 0)
    tracker.add_end(0, KEY, 0)
    run_timers(tracker, 0, 1)
    assert list(ready_series[0].skipped_ids) == [9]


def test_early_images_wait_for_their_start_message_while_they_fit():
    tracker, ready_series, _ = create_tracker(capacity=1 << 20, endpoints="a")
    tracker.add_images(0, KEY, ImageBatch(list(range(5)), [bytes(100_000)] * 5), 0)
    tracker.expire_timers(0.5)
    assert not ready_series
    tracker.add_start(0, START, b"start", 0.5)
    assert [(series.start, list(series.received_ids)) for series in ready_series] == [(START, list(range(5)))]


@pytest.mark.parametrize(("first_image_id", "expected_starts"), [(0, [START]), (7, [None, START])])
def test_lagging_start_message_joins_a_series_that_began_in_this_gateway(first_image_id, expected_starts):
    tracker, ready_series, _ = create_tracker(endpoints="aa", silence_timeout=300)
    add_images(tracker, 0, [first_image_id], 0)
    run_timers(tracker, 0, 60)
    assert [series.start for series in ready_series] == [None]
    tracker.add_start(1, START, b"start", 60)
    assert [series.start for series in ready_series] == expected_starts


@pytest.mark.parametrize(
    ("format_spec", "series_id", "expected_name"),
    [("04", 1, "0001"), ("04d", 10, "0010"), ("0>4", 12, "0012"), (".2", 123, "12"), ("04d", None, "unknown")],
)
def test_series_id_is_formatted_as_an_integer(format_spec, series_id, expected_name):
    template = GatewaySettings(
        endpoints=["a"], processor="p", name_template=f"{{series_id:{format_spec}}}"
    ).name_template
    assert format_run_name(template, SeriesKey("id", series_id), None, DATE) == expected_name


def test_invalid_format_of_the_series_id_is_refused():
    with pytest.raises(InvalidRequestError, match="name template"):
        GatewaySettings(endpoints=["a"], processor="p", name_template="{series_id:q}")


@pytest.mark.timeout(120)
@pytest.mark.xfail(strict=True, reason="without dates, no field of an image tells two series with the same ids apart")
def test_round_robin_with_repeated_ids_and_no_dates_gives_whole_series():
    for seed in range(50):
        tracker, ready_series, _ = create_tracker(endpoints="aaa", silence_timeout=1000)
        starts = create_starts(12, "xxx")
        messages = [(start, message) for start in starts for message in ("start", *range(12), "end")]
        deliver_in_any_order(tracker, [messages[index::3] for index in range(3)], random.Random(seed), has_dates=False)
        assert_whole_series(ready_series, starts, 12)
