from collections import deque

from wedgeline.gateway.buffer import MESSAGE_OVERHEAD, HeldImage, ImageBatch, ImageBuffer, create_image_queue

IMAGE_SIZE = 1 << 18


class Holder:
    is_available = False


def test_reader_that_reaches_no_receiver_leaves_space_for_other_connections():
    buffer, queue, holder = (
        ImageBuffer(256 * (IMAGE_SIZE + MESSAGE_OVERHEAD), lambda _: False),
        create_image_queue(1),
        Holder(),
    )

    def add_held_images(image_ids):
        for image_id in image_ids:
            image = HeldImage(holder, image_id, IMAGE_SIZE, 0, IMAGE_SIZE, 0, deque())
            buffer.add_images(queue, ImageBatch([image_id], [image]))

    add_held_images(range(300))
    buffer.add_images(queue, ImageBatch(list(range(300, 315)), [bytes(IMAGE_SIZE)] * 15))
    assert list(queue.missing_frames) == list(range(225, 300))  # Of the space for 240 images, it gets 15/16.
    while batch := buffer.take_batch(queue):
        buffer.release_messages(batch.payloads)
    add_held_images(range(400, 625))
    holder.is_available = True
    add_held_images(range(625, 640))
    assert buffer.dropped_frame_count == 75
