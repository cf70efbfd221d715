from datetime import datetime

import cbor2
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.gateway import create_series
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.stream_v2 import SeriesKey, parse_image, parse_message, parse_start
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer
from wedgeline.gateway.layout import create_layout
from wedgeline.gateway.messages import MessageParser, create_series_start
from wedgeline.gateway.series import FrameCount
from wedgeline.gateway.settings import MAX_ENDPOINT_COUNT, GatewaySettings, format_run_name
from wedgeline.gateway.tracker import (
    END_REASON,
    LAGGING_START_TIMEOUT,
    MAX_OPEN_SERIES_COUNT,
    MAX_UNDECLARED_SERIES_COUNT,
    TRUNCATION_REASON,
    SeriesTracker,
)
from wedgeline.protocol.limits import validate_name

SERIES = create_series(10, channels=("a", "b"))
START = parse_start(SERIES.encode_start())
KEY = START.series


def create_tracker(capacity=1 << 30, endpoints="ab", silence_timeout=10):
    ready_series, buffer = [], ImageBuffer(capacity, lambda _: 0)
    options = GatewaySettings(
        endpoints=list(endpoints), processor="p", wedge_size=200, reorder_timeout=1, silence_timeout=silence_timeout
    )
    return SeriesTracker(options, buffer, ready_series.append), ready_series, buffer


def add_start(tracker, connection, message, payload, now):
    tracker.add_start(connection, create_series_start(message, payload), now)


def get_reason(series):
    return series.finish and series.finish.reason


def add_image(tracker, connection, key, image_id, payload, now):
    tracker.add_images(connection, key, ImageBatch([image_id], [payload]), now)


def list_images(series):
    return ImageBuffer(1, int).list_images(series.queue)


def find_image_id(payload):
    return next(iter(LAYOUT.find_image_ids([payload], 0)), None)


def test_repeated_image_id_within_one_batch_is_kept_in_a_separate_series():
    tracker, ready_series, _ = create_tracker()
    add_start(tracker, 0, START, b"start", 0)
    tracker.add_images(0, KEY, ImageBatch([0, 0, 1], [b"first", b"repeated", b"second"]), 0)
    tracker.close_all()
    assert list(map(list_images, ready_series)) == [[(0, b"first")], [(0, b"repeated"), (1, b"second")]]


def test_armed_series_waits_for_its_first_image_without_a_timeout():
    tracker, ready_series, _ = create_tracker()
    add_start(tracker, 0, START, b"start", 0)
    tracker.expire_timers(5000)
    add_image(tracker, 0, KEY, 0, b"image", 5000)
    tracker.expire_timers(5009)
    assert [get_reason(series) for series in ready_series] == [None]
    tracker.expire_timers(5010)
    assert get_reason(ready_series[0]) == "no message arrived for 10 s"


def test_split_series_stays_open_until_every_endpoint_has_ended():
    tracker, ready_series, _ = create_tracker()
    for connection in (0, 1):
        add_start(tracker, connection, START, b"start", 0)
    tracker.add_end(0, KEY, 0)
    tracker.expire_timers(5)
    add_image(tracker, 1, KEY, 0, b"image", 5)
    tracker.add_end(1, KEY, 5)
    tracker.expire_timers(6)
    assert [(get_reason(series), list(series.received_ids)) for series in ready_series] == [(END_REASON, [0])]


def test_two_detectors_with_the_same_ids_are_not_mixed():
    tracker, ready_series, _ = create_tracker()
    add_start(tracker, 0, START, b"start", 0)
    add_start(tracker, 1, parse_start(SERIES.encode_start(detector_serial_number="other")), b"start", 0)
    for connection, image_id in [(1, 0), (0, 1), (0, 0)]:
        add_image(tracker, connection, KEY, image_id, b"ab"[connection : connection + 1], 0)
    assert [list_images(series) for series in ready_series] == [[(1, b"a"), (0, b"a")], [(0, b"b")]]


def test_repeated_image_id_is_kept_in_a_separate_series():
    tracker, ready_series, _ = create_tracker()
    add_start(tracker, 0, START, b"start", 0)
    for image_id, payload in [(0, b"first"), (0, b"repeated"), (1, b"second")]:
        add_image(tracker, 0, KEY, image_id, payload, 0)
    tracker.close_all()
    assert [list_images(series) for series in ready_series] == [[(0, b"first")], [(0, b"repeated"), (1, b"second")]]
    assert [(series.are_ids_repeated, series.is_ordered) for series in ready_series] == [(True, False)] * 2


def add_images(tracker, connection, image_ids, now, key=KEY):
    tracker.add_images(connection, key, ImageBatch(list(image_ids), [b"image"] * len(image_ids)), now)


def run_timers(tracker, start_time, stop_time):
    for step in range(start_time * 4, stop_time * 4 + 1):
        tracker.expire_timers(step / 4)


def test_image_is_skipped_only_after_the_reorder_timeout():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    add_start(tracker, 0, START, b"start", 0)
    run_timers(tracker, 0, 1)
    add_images(tracker, 0, [0, 3, 5], 1.9)
    tracker.expire_timers(2)
    add_images(tracker, 0, [1, 6], 2.8)
    run_timers(tracker, 3, 5)
    assert list(ready_series[0].skipped_ids) == [2, 4] and get_reason(ready_series[0]) is None


def test_one_image_with_a_high_id_does_not_skip_the_others():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    add_start(tracker, 0, START, b"start", 0)
    add_images(tracker, 0, [0, 1_000_000], 0)
    tracker.expire_timers(1)
    add_images(tracker, 0, [1], 1)
    run_timers(tracker, 1, 5)
    assert not ready_series[0].skipped_ids


@pytest.mark.parametrize("endpoints", ["aa", "ab"])
@pytest.mark.parametrize("earlier_series_id", [None, 0, 99])
def test_lagging_connection_keeps_its_images_awaited_and_its_series_open(endpoints, earlier_series_id):
    tracker, ready_series, _ = create_tracker(endpoints=endpoints)
    if earlier_series_id is not None:
        for connection in (0, 1):
            tracker.add_end(connection, SeriesKey("earlier", earlier_series_id), -1)
    add_start(tracker, 0, START, b"start", 0)
    series = ready_series[-1]
    add_images(tracker, 0, [1, 5, 7], 0)
    tracker.add_end(0, KEY, 0)
    run_timers(tracker, 0, 8)
    assert not series.skipped_ids and get_reason(series) is None
    add_images(tracker, 1, [0, 2, 4], 8)
    run_timers(tracker, 8, 11)
    assert list(series.skipped_ids) == [3] and get_reason(series) is None
    add_images(tracker, 1, [6, 8], 11)
    run_timers(tracker, 11, 12)
    assert get_reason(series) is None  # Image 9 is armed.
    add_images(tracker, 1, [9], 12)
    run_timers(tracker, 12, 13)
    assert (list(series.received_ids), get_reason(series)) == ([0, 1, 2, 4, 5, 6, 7, 8, 9], END_REASON)


def test_images_wait_for_the_start_message_on_a_lagging_connection_to_their_endpoint():
    tracker, ready_series, _ = create_tracker(endpoints="aaa")
    start = parse_start(create_series(3, series_unique_id=None).encode_start())
    add_images(tracker, 1, [0], 0, start.series)
    add_images(tracker, 2, [1], 0, start.series)
    run_timers(tracker, 0, 8)
    add_start(tracker, 0, start, b"start", 8)
    tracker.close_all()
    assert [(series.start.message, list(series.received_ids)) for series in ready_series] == [(start, [0, 1])]


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.integers(1, 4), st.sets(st.integers(0, 11)), st.randoms(use_true_random=False))
def test_round_robin_with_any_delays_never_skips_an_image_that_is_sent(connection_count, omitted_ids, generator):
    tracker, ready_series, _ = create_tracker(endpoints="a" * connection_count, silence_timeout=1000)
    sent_ids = sorted(set(range(12)) - omitted_ids)
    messages = [(start, message) for start in STARTS for message in ("start", *sent_ids, "end")]
    queues, now = [messages[connection::connection_count] for connection in range(connection_count)], 0
    while any(queues):
        connection = generator.choice([index for index, queue in enumerate(queues) if queue])
        start, message = queues[connection].pop(0)
        if message == "start":
            add_start(tracker, connection, start, b"start", now)
        elif message == "end":
            tracker.add_end(connection, start.series, now)
        else:
            add_images(tracker, connection, [message], now, start.series)
        run_timers(tracker, now, now := now + generator.choice([0, 0, 3]))
    for start in STARTS:
        series = next(series for series in ready_series if series.key == start.series)
        assert set(series.skipped_ids) <= omitted_ids
        assert list(series.received_ids) == sent_ids[: len(series.received_ids)] or get_reason(series) is None


def test_overflow_leaves_space_for_the_next_start_message():
    tracker, ready_series, buffer = create_tracker(capacity=1 << 20)
    add_start(tracker, 0, START, b"start", 0)
    for image_id in range(200):
        add_image(tracker, 0, KEY, image_id, bytes(10_000), 0)
    add_start(tracker, 0, parse_start(create_series(1).encode_start()), bytes(50_000), 0)
    assert buffer.used_bytes <= 1 << 20
    assert list(ready_series[0].queue.missing_frames) == list(range(len(list_images(ready_series[0])), 200))
    assert ready_series[1].start is not None
    with pytest.raises(ProtocolError, match="raise --buffer"):
        add_start(tracker, 0, parse_start(create_series(1).encode_start()), bytes(50_000), 0)
    assert ready_series[2].start is None


def test_limit_on_open_series_closes_the_oldest_and_costs_no_image():
    tracker, ready_series, _ = create_tracker()
    for series_id in range(MAX_OPEN_SERIES_COUNT + 1):
        add_image(tracker, 0, SeriesKey("id", series_id), 0, b"image", series_id)
    assert [(series.key.series_id, series.finish.frame_count) for series in ready_series] == [
        (0, FrameCount.UNDECLARED)
    ]
    tracker.close_all()
    assert [len(list_images(series)) for series in ready_series] == [1] * (MAX_OPEN_SERIES_COUNT + 1)


def test_images_past_the_limit_on_unsaved_series_are_refused_and_counted(monkeypatch):
    monkeypatch.setattr("wedgeline.gateway.tracker.MAX_UNSAVED_SERIES_COUNT", 1)
    tracker, _, _ = create_tracker()
    with pytest.raises(ProtocolError, match="which is the limit"):
        tracker.add_images(0, KEY, ImageBatch([0, 0, 1], [b"first", b"repeated", b"second"]), 0)
    assert (tracker.received_frame_count, tracker.refused_frame_count) == (1, 2)


def test_series_that_wait_for_an_idle_endpoint_do_not_accumulate():
    tracker, ready_series, _ = create_tracker()
    for series_id in range(100):
        add_start(tracker, 0, start := parse_start(SERIES.encode_start(series_id=series_id)), b"start", 0)
        tracker.add_end(0, start.series, 0)
    tracker.expire_timers(10)
    assert {series.finish.frame_count for series in ready_series} == {FrameCount.UNDECLARED}
    assert tracker.list_open_series() == ready_series[-MAX_UNDECLARED_SERIES_COUNT:]


def test_image_with_the_same_bytes_stays_in_its_series():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    add_start(tracker, 0, START, b"start", 0)
    add_images(tracker, 0, [0, 1, 0, 2], 0)
    assert [(len(list_images(series)), series.is_ordered) for series in ready_series] == [(4, True)]


def test_closed_series_do_not_count_against_the_limit_on_open_series():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    for series_id in range(4 * MAX_OPEN_SERIES_COUNT):
        add_image(tracker, 0, SeriesKey("id", series_id), 0, b"image", series_id)
        tracker.add_end(0, SeriesKey("id", series_id), series_id)
        tracker.expire_timers(series_id + 1)
    assert sum(len(list_images(series)) for series in ready_series) == 4 * MAX_OPEN_SERIES_COUNT


STARTS = [parse_start(create_series(3, series_id=index, series_unique_id="id").encode_start()) for index in range(2)]
EVENTS = st.tuples(
    st.sampled_from(["start", "image", "image", "end", "tick"]),
    st.sampled_from([0, 1]),
    st.sampled_from(STARTS),
    st.integers(0, 3),
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(EVENTS, max_size=40))
def test_every_image_ends_in_exactly_one_series_of_its_own_key(events):
    tracker, ready_series, _ = create_tracker()
    now, expected_images = 0, []
    for index, (kind, connection, start, number) in enumerate(events):
        if kind == "start":
            add_start(tracker, connection, start, b"start", now)
        elif kind == "end":
            tracker.add_end(connection, start.series, now)
        elif kind == "image":
            expected_images.append((start.series, number, bytes([index])))
            add_image(tracker, connection, *expected_images[-1], now)
        else:
            now += number**3 / 2
            tracker.expire_timers(now)
    tracker.close_all()
    assert sorted((series.key, *image) for series in ready_series for image in list_images(series)) == sorted(
        expected_images
    )
    assert all(series.is_closed and len(list_images(series)) == len(series.received_ids) for series in ready_series)


@settings(derandomize=True, deadline=None)
@given(st.text(max_size=300), st.sampled_from(["{user_data}", "run-{series_unique_id}-{date}-{time}-{detector}"]))
def test_any_text_from_the_detector_gives_a_valid_run_name(text, template):
    start = parse_start(SERIES.encode_start(user_data=text, series_unique_id=text))
    name = format_run_name(template, start.series, start, datetime(2024, 1, 2))
    validate_name("run name", f"{name}.100-with-start.100")
    assert "/" not in name


EXAMPLE = SERIES.encode_image(0)
LAYOUT = create_layout(EXAMPLE, parse_image(EXAMPLE))


@pytest.mark.parametrize("image_id", [0, 1, 23, 24, 255, 256, 65_535, 65_536, (1 << 28) - 1])
def test_layout_matches_the_images_of_its_series(image_id):
    assert find_image_id(memoryview(SERIES.encode_image(image_id))) == image_id
    assert find_image_id(SERIES.encode_image(image_id, series_id=2)) is None


def test_layout_matches_images_whose_user_data_varies():
    values = [(0, True, 0.5), (9000, False, -3), (1 << 40, None, 0.1)]
    messages = [SERIES.encode_image(index, user_data={"pulse": value}) for index, value in enumerate(values)]
    assert create_layout(messages[0], parse_image(messages[0])).find_image_ids(messages, 0) == [0, 1, 2]


def test_layout_never_disagrees_with_the_parser():
    message = SERIES.encode_image(300)
    variants = [message[:size] for size in range(len(message))] + [message + b"\0"]
    variants += [
        message[:index] + bytes([value]) + message[index + 1 :] for index in range(300) for value in range(256)
    ]
    matches = [(variant, image_id) for variant in variants if (image_id := find_image_id(variant)) is not None]
    assert matches
    for variant, image_id in matches[::7]:
        image = parse_message(variant)
        assert (image.series, image.image_id) == (KEY, image_id)


def test_image_id_in_user_data_is_not_taken_for_the_real_one():
    message = SERIES.encode_image(5, user_data={"image_id": 9})
    assert create_layout(message, parse_image(message)) is None


def test_series_stops_waiting_for_its_start_message_before_the_buffer_overflows():
    tracker, ready_series, _ = create_tracker(capacity=1 << 20)
    for image_id in range(65):  # 61 images fill three quarters of the buffer.
        assert bool(ready_series) == (image_id > 61)
        add_image(tracker, 0, KEY, image_id, bytes(10_000), 0)
        tracker.expire_timers(0)
    assert len(ready_series) == 1 and not ready_series[0].queue.missing_frames


@pytest.mark.parametrize(("endpoint", "skip_time"), [("a", 3), ("c", 10)])
def test_connection_of_another_host_holds_back_skips_until_its_reader_ends(endpoint, skip_time):
    """An endpoint that has no other connection is awaited for `silence_timeout` more."""
    tracker, ready_series, _ = create_tracker()
    closed_connection = tracker.open_connection(endpoint)
    add_start(tracker, 0, START, b"start", 0)
    for connection, image_id in [(0, 0), (0, 2), (1, 3)]:
        add_image(tracker, connection, KEY, image_id, b"image", 0)
    for now in range(3):
        tracker.expire_timers(now)
    assert not ready_series[0].skipped_ids
    tracker.close_connection(closed_connection, 0)
    for now in range(3, skip_time + 3):
        assert now > skip_time or not ready_series[0].skipped_ids
        add_image(tracker, 1, KEY, 3, b"image", now)
        tracker.expire_timers(now)
    assert list(ready_series[0].skipped_ids) == [1]


def test_connections_past_the_limit_are_refused_until_one_closes():
    tracker, _, _ = create_tracker()
    connections = [tracker.open_connection("a") for _ in range(MAX_ENDPOINT_COUNT - 2)]
    with pytest.raises(ProtocolError, match="has 64 connections"):
        tracker.open_connection("a")
    tracker.close_connection(connections[5], 0)
    assert tracker.open_connection("a") == connections[5]


def start_series_with_reader():
    """Connection 0 gets the start message, image 0 and the end message. The reader has reported image 1."""
    tracker, ready_series, _ = create_tracker(endpoints="a")
    connection = tracker.open_connection("a")
    add_start(tracker, 0, START, b"start", 0)
    add_image(tracker, 0, KEY, 0, b"image", 0)
    add_image(tracker, connection, KEY, 1, b"image", 0)
    tracker.add_end(0, KEY, 0)
    return tracker, ready_series[0], connection


@pytest.mark.parametrize(("is_drained", "expected_ids"), [(False, range(2, 10)), (True, [])])
def test_images_after_the_last_report_of_a_lost_reader_are_skipped(is_drained, expected_ids):
    tracker, series, connection = start_series_with_reader()
    if not is_drained:
        tracker.record_interruption(connection)
    tracker.close_connection(connection, 0)
    tracker.expire_timers(1)
    assert list(series.skipped_ids) == list(expected_ids)
    assert get_reason(series) == (END_REASON if is_drained else f"{END_REASON}; {TRUNCATION_REASON}")


def test_image_from_the_successor_of_a_lost_reader_shows_where_the_series_ends():
    tracker, series, connection = start_series_with_reader()
    tracker.record_interruption(connection)
    tracker.close_connection(connection, 0)
    add_image(tracker, connection := tracker.open_connection("a"), KEY, 2, b"image", 0)
    add_start(tracker, connection, STARTS[0], b"start", 0)
    tracker.expire_timers(1)
    assert (list(series.skipped_ids), get_reason(series)) == ([], END_REASON)


def test_incomplete_series_waits_for_a_silent_reader_and_stays_undeclared():
    tracker, series, _ = start_series_with_reader()
    tracker.expire_timers(9)
    assert series.finish is None
    tracker.expire_timers(10)
    assert (series.finish.frame_count, list(series.skipped_ids)) == (FrameCount.UNDECLARED, [])


@pytest.mark.parametrize(("start_time", "expected_ids"), [(1, range(1, 10)), (LAGGING_START_TIMEOUT, [])])
def test_interruption_truncates_a_series_that_a_lagging_connection_opens_later(start_time, expected_ids):
    tracker, ready_series, _ = create_tracker(endpoints="aa")
    tracker.record_interruption(1)
    tracker.close_connection(1, 0)
    add_start(tracker, 0, START, b"start", start_time)
    add_image(tracker, 0, KEY, 0, b"image", start_time)
    tracker.add_end(0, KEY, start_time)
    tracker.expire_timers(start_time + 1)
    assert list(ready_series[0].skipped_ids) == list(expected_ids)
    assert ready_series[0].finish.frame_count is (FrameCount.ARMED if expected_ids else FrameCount.RECEIVED)


def test_interruption_between_two_series_truncates_neither():
    tracker, ready_series, _ = create_tracker(endpoints="a")
    for series in (SERIES, create_series(10, series_id=KEY.series_id + 1)):
        add_start(tracker, 0, start := parse_start(series.encode_start()), b"start", 0)
        tracker.add_end(0, start.series, 0)
        tracker.record_interruption(0)
    tracker.expire_timers(1)
    assert [get_reason(series) for series in ready_series] == [END_REASON] * 2


def test_stop_does_not_hide_the_images_of_a_silent_connection():
    tracker, series, _ = start_series_with_reader()
    tracker.expire_timers(1)
    tracker.close_all()
    assert series.finish.frame_count is FrameCount.UNDECLARED


@pytest.mark.parametrize(
    ("format_spec", "series_id", "expected_name"),
    [("04", 1, "0001"), ("04d", 10, "0010"), ("0>4", 12, "0012"), (".2", 123, "12"), ("04d", None, "unknown")],
)
def test_series_id_is_formatted_as_an_integer(format_spec, series_id, expected_name):
    template = GatewaySettings(
        endpoints=["a"], processor="p", name_template=f"{{series_id:{format_spec}}}"
    ).name_template
    assert format_run_name(template, SeriesKey("id", series_id), None, datetime(2024, 1, 2)) == expected_name


def test_invalid_format_of_the_series_id_is_refused():
    with pytest.raises(InvalidRequestError, match="name template"):
        GatewaySettings(endpoints=["a"], processor="p", name_template="{series_id:q}")


def test_early_images_wait_for_their_start_message_while_they_fit():
    tracker, ready_series, _ = create_tracker(capacity=1 << 20, endpoints="a")
    tracker.add_images(0, KEY, ImageBatch(list(range(5)), [bytes(100_000)] * 5), 0)
    tracker.expire_timers(0.5)
    assert not ready_series
    add_start(tracker, 0, START, b"start", 0.5)
    assert [(series.start.message, list(series.received_ids)) for series in ready_series] == [(START, list(range(5)))]


@pytest.mark.parametrize("dates", [("2026-02-10T15:49:05Z", "2026-02-10T15:49:06Z"), (1.5, 2.5)])
def test_parser_ends_a_batch_where_the_series_date_changes(dates):
    tags = [cbor2.CBORTag(int(isinstance(date, float)), date) for date in dates]
    payloads = [SERIES.encode_image(image_id, series_date=tags[image_id // 3]) for image_id in range(6)]
    events = [(event.batch.numbers, event.series_date) for event in MessageParser().parse_messages(payloads)]
    assert events == [([0, 1, 2], str(dates[0])), ([3, 4, 5], str(dates[1]))]
