# A full gateway dropped more images than necessary

**Found by** an independent tester (a model). A test exempted small images from its exact count. A reader without a receiver was also
suspected of filling the buffer.

**Cause.** A sender shed whole batches to make space for one image. The images of a reader that cannot send them stayed in the shared buffer
without a limit, until those of every connection were dropped.

**Fix.** The sender splits the batch first. Readers that cannot send get at most 15/16 of the space.

**Cost.** In an outage of all receivers, a leader with under 1/16 of the images leaves up to that share unused.

**Tests.** `tests/faults/test_gateway_faults.py::test_overflow_gives_up_a_broken_wedge_to_keep_the_next_one_whole` and
`tests/unit/gateway/test_buffer_share.py`.
