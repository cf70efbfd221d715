"""What it would cost the coordinator to name the holders of a wedge's frames in each grant.

This builds the inventories of the main job, and times only the lookup. See journal/decisions/finding-a-copy.md.
"""

import time

from pyroaring import BitMap

RECEIVER_COUNT, SENDER_COUNT, FRAME_COUNT, STRIPE_SIZE, WEDGE_SIZE = 192, 16, 1_320_000, 10, 100

inventories = [[BitMap() for _ in range(SENDER_COUNT)] for _ in range(RECEIVER_COUNT)]
for number in range(FRAME_COUNT):
    for copy_index in range(2):
        inventories[(number // STRIPE_SIZE + copy_index) % RECEIVER_COUNT][number % SENDER_COUNT].add(number)
first_frames, start_time = range(0, FRAME_COUNT, 10 * WEDGE_SIZE), time.process_time()
for first_frame in first_frames:
    frames = BitMap(range(first_frame, first_frame + WEDGE_SIZE))
    held = [frames & numbers for inventory in inventories for numbers in inventory if frames.intersect(numbers)]
    assert sum(map(len, held)) == 2 * WEDGE_SIZE
print(f"{(time.process_time() - start_time) / len(first_frames) * 1e3:.2f} CPU ms for each grant")
