from datetime import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.gateway import create_series
from wedgeline.errors import ProtocolError
from wedgeline.formats.stream_v2 import SeriesKey, parse_image, parse_message, parse_start
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer
from wedgeline.gateway.layout import create_layout
from wedgeline.gateway.series import END_REASON, MAX_OPEN_SERIES_COUNT, SeriesTracker
from wedgeline.gateway.settings import GatewaySettings, format_run_name
from wedgeline.protocol.limits import validate_name

SERIES = create_series(10, channels=("a", "b"))
START = parse_start(SERIES.encode_start())
KEY = START.series


def create_tracker(capacity=1 << 30):
    ready_series, buffer = [], ImageBuffer(capacity, lambda _: 0)
    options = GatewaySettings(
        endpoints=["a", "b"], processor="p", wedge_size=200, reorder_timeout=1, silence_timeout=10
    )
    return SeriesTracker(options, buffer, ready_series.append), ready_series, buffer


def add_image(tracker, endpoint, key, image_id, payload, now):
    tracker.add_images(endpoint, key, ImageBatch([image_id], [payload]), now)


def list_images(series):
    return ImageBuffer(1, int).list_images(series.queue)


def find_image_id(payload):
    return next(iter(LAYOUT.find_image_ids([payload], 0)), None)


def test_repeated_image_id_within_one_batch_is_kept_in_a_separate_series():
    tracker, ready_series, _ = create_tracker()
    tracker.add_start("a", START, b"start", 0)
    tracker.add_images("a", KEY, ImageBatch([0, 0, 1], [b"first", b"repeated", b"second"]), 0)
    tracker.close_all()
    assert list(map(list_images, ready_series)) == [[(0, b"first"), (1, b"second")], [(0, b"repeated")]]


def test_armed_series_waits_for_its_first_image_without_a_timeout():
    tracker, ready_series, _ = create_tracker()
    tracker.add_start("a", START, b"start", 0)
    tracker.expire_timers(5000)
    add_image(tracker, "a", KEY, 0, b"image", 5000)
    tracker.expire_timers(5009)
    assert [series.close_reason for series in ready_series] == [None]
    tracker.expire_timers(5010)
    assert ready_series[0].close_reason == "no message arrived for 10 s"


def test_split_series_stays_open_until_every_endpoint_has_ended():
    tracker, ready_series, _ = create_tracker()
    for endpoint in "ab":
        tracker.add_start(endpoint, START, b"start", 0)
    tracker.add_end("a", KEY, 0)
    tracker.expire_timers(5)
    add_image(tracker, "b", KEY, 0, b"image", 5)
    tracker.add_end("b", KEY, 5)
    tracker.expire_timers(6)
    assert [(series.close_reason, list(series.received_ids)) for series in ready_series] == [(END_REASON, [0])]


def test_two_detectors_with_the_same_ids_are_not_mixed():
    tracker, ready_series, _ = create_tracker()
    tracker.add_start("a", START, b"start", 0)
    tracker.add_start("b", parse_start(SERIES.encode_start(detector_serial_number="other")), b"start", 0)
    for endpoint, image_id in [("b", 0), ("a", 1), ("a", 0)]:
        add_image(tracker, endpoint, KEY, image_id, endpoint.encode(), 0)
    assert [list_images(series) for series in ready_series] == [[(1, b"a"), (0, b"a")], [(0, b"b")]]


def test_repeated_image_id_is_kept_in_a_separate_series():
    tracker, ready_series, _ = create_tracker()
    tracker.add_start("a", START, b"start", 0)
    for image_id, payload in [(0, b"first"), (0, b"repeated"), (1, b"second")]:
        add_image(tracker, "a", KEY, image_id, payload, 0)
    tracker.close_all()
    assert [list_images(series) for series in ready_series] == [[(0, b"first"), (1, b"second")], [(0, b"repeated")]]
    assert ready_series[1].is_independent


def test_overflow_leaves_space_for_the_next_start_message():
    tracker, ready_series, buffer = create_tracker(capacity=1 << 20)
    tracker.add_start("a", START, b"start", 0)
    for image_id in range(200):
        add_image(tracker, "a", KEY, image_id, bytes(10_000), 0)
    tracker.add_start("a", parse_start(create_series(1).encode_start()), bytes(50_000), 0)
    assert buffer.used_bytes <= 1 << 20
    assert list(ready_series[0].queue.dropped_ids) == list(range(len(list_images(ready_series[0])), 200))
    assert ready_series[1].start is not None
    with pytest.raises(ProtocolError, match="raise --buffer"):
        tracker.add_start("a", parse_start(create_series(1).encode_start()), bytes(50_000), 0)
    assert ready_series[2].start is None


def test_series_count_is_bounded():
    tracker, _, _ = create_tracker()
    for series_id in range(MAX_OPEN_SERIES_COUNT):
        add_image(tracker, "a", SeriesKey("id", series_id), 0, b"image", 0)
    with pytest.raises(ProtocolError, match="which is the limit"):
        add_image(tracker, "a", KEY, 0, b"image", 0)


def test_closed_series_do_not_count_against_the_limit_on_open_series():
    tracker, ready_series, _ = create_tracker()
    for series_id in range(4 * MAX_OPEN_SERIES_COUNT):
        add_image(tracker, "a", SeriesKey("id", series_id), 0, b"image", series_id)
        tracker.add_end("a", SeriesKey("id", series_id), series_id)
        tracker.expire_timers(series_id + 1)
    assert sum(len(list_images(series)) for series in ready_series) == 4 * MAX_OPEN_SERIES_COUNT


STARTS = [parse_start(create_series(3, series_id=index, series_unique_id="id").encode_start()) for index in range(2)]
EVENTS = st.tuples(
    st.sampled_from(["start", "image", "image", "end", "tick"]),
    st.sampled_from("ab"),
    st.sampled_from(STARTS),
    st.integers(0, 3),
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(EVENTS, max_size=40))
def test_every_image_ends_in_exactly_one_series_of_its_own_key(events):
    tracker, ready_series, _ = create_tracker()
    now, expected_images = 0, []
    for index, (kind, endpoint, start, number) in enumerate(events):
        if kind == "start":
            tracker.add_start(endpoint, start, b"start", now)
        elif kind == "end":
            tracker.add_end(endpoint, start.series, now)
        elif kind == "image":
            expected_images.append((start.series, number, bytes([index])))
            add_image(tracker, endpoint, *expected_images[-1], now)
        else:
            now += number**3 / 2
            tracker.expire_timers(now)
    tracker.close_all()
    assert sorted((series.key, *image) for series in ready_series for image in list_images(series)) == sorted(
        expected_images
    )
    assert all(series.close_reason and len(list_images(series)) == len(series.received_ids) for series in ready_series)


@settings(derandomize=True, deadline=None)
@given(st.text(max_size=300), st.sampled_from(["{user_data}", "run-{series_unique_id}-{date}-{time}-{detector}"]))
def test_any_text_from_the_detector_gives_a_valid_run_name(text, template):
    start = parse_start(SERIES.encode_start(user_data=text, series_unique_id=text))
    name = format_run_name(template, start.series, start, datetime(2024, 1, 2))
    validate_name("run name", f"{name}-part1000.1000")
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
    for image_id in range(30):
        assert not ready_series or image_id > 26
        add_image(tracker, "a", KEY, image_id, bytes(10_000), 0)
        tracker.expire_timers(0)
    assert len(ready_series) == 1 and not ready_series[0].queue.dropped_ids
