import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from wedgeline.gateway.buffer import MESSAGE_OVERHEAD, START_SHARE, ImageBatch, ImageBuffer, create_image_queue
from wedgeline.sender.pool import FramePool

PAYLOAD = bytes(10_000 - MESSAGE_OVERHEAD)


def create_buffer(image_count, shed_sender_frames=lambda _: False):
    return ImageBuffer(int(image_count * 10_000 / (1 - START_SHARE)) + 1, shed_sender_frames)


def add_images(buffer, queue, image_ids):
    buffer.add_images(queue, ImageBatch(list(image_ids), [PAYLOAD] * len(image_ids)))


@pytest.mark.parametrize("series_size", [100, 100_000])
@pytest.mark.parametrize(("load_percent", "min_whole_share"), [(110, 0.89), (200, 0.49)])
def test_overload_breaks_few_wedges(load_percent, min_whole_share, series_size):
    buffer, queues, credit = create_buffer(400), [], 0
    for index in range(100_000):
        if index % series_size == 0:
            queues.append(create_image_queue(100))
        add_images(buffer, queues[-1], [index % series_size])
        if (credit := credit + 100) >= load_percent:
            credit -= load_percent
            queue = next(
                (queue for queue in queues[-20:] if queue.frame_count > queue.sheddable_frame_count), queues[-1]
            )
            buffer.release_messages(buffer.take_batch(queue).payloads)
    broken_count = sum(len({image_id // 100 for image_id in queue.missing_frames}) for queue in queues)
    assert 1 - broken_count / 1000 >= min_whole_share


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(-1, 12), max_size=60))
def test_each_image_is_taken_or_dropped_once_and_none_is_dropped_while_it_fits(steps):
    buffer, queue, next_id, taken_ids = create_buffer(12), create_image_queue(5), 0, []
    for count in [*steps, *[0] * 12]:
        if count > 0:
            dropped_count = buffer.dropped_frame_count
            add_images(buffer, queue, range(next_id, next_id := next_id + count))
            assert buffer.used_bytes == 120_000 or buffer.dropped_frame_count == dropped_count
            assert buffer.get_occupancy() == pytest.approx(len(buffer.list_images(queue)) / 12, abs=0.001)
        elif batch := buffer.take_batch(queue):
            taken_ids += batch.numbers
            buffer.release_messages(batch.payloads)
    assert sorted([*taken_ids, *queue.missing_frames]) == list(range(next_id))
    assert (buffer.used_bytes, buffer.dropped_frame_count) == (0, len(queue.missing_frames))


def test_batch_that_a_sender_sheds_makes_space_for_as_many_images():
    def shed_batch(_):
        if not queue.missing_frames:
            return False
        buffer.drop_batch(queue, sender_batches.pop())
        return True

    buffer, queue = create_buffer(24, shed_batch), create_image_queue(100)
    for first_id in range(0, 32, 8):
        add_images(buffer, queue, range(first_id, first_id + 8))
    sender_batches = [buffer.take_batch(queue) for _ in range(3)]
    add_images(buffer, queue, range(100, 108))
    assert (list(queue.missing_frames), buffer.used_bytes) == (list(range(16, 32)), 24 * 10_000)


def test_empty_messages_are_bounded_in_count():
    buffer, queue = ImageBuffer(1 << 20, lambda _: False), create_image_queue(100)
    buffer.add_images(queue, ImageBatch(list(range(1000)), [b""] * 1000))
    assert len(buffer.list_images(queue)) < (1 << 20) // MESSAGE_OVERHEAD


def test_pooled_image_counts_with_its_whole_buffer():
    buffer = create_buffer(100)
    buffer.add_images(create_image_queue(100), ImageBatch([0], [FramePool().allocate_buffer((512 << 10) + 1)]))
    assert buffer.used_bytes == (640 << 10) + MESSAGE_OVERHEAD
