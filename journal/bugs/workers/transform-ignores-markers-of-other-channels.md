# A transform turned the invalid pixels of a second channel into photons

**Found by** an independent tester (a model). The mean of two thresholds gave an accepted result with 32,783 photons instead of 15.

**Cause.** Only the values of the first channel were checked for markers and saturation.

**Fix.** The frame records the channels that the function reads with `to_array`, and each of those is checked too.
Checking every channel would discard valid pixels for a channel that the function ignores.

**Cost.** Each further channel that the function reads is decoded twice.

The first version made the frame unhashable, so a function with `functools.lru_cache` failed every wedge. A second tester (a model) found that.

A third tester (a model) got the wrong count again with a process pool, a deep copy and a cache, whose reads the argument does not see.
The argument also differed from its equal in `wedge.iter_frames()`. It now compares equal, and every channel counts if it is pickled or
deep-copied, or if no channel has been read in the wedge. Such a function loses the pixels that are invalid only in a channel which it ignores.
The frames of `wedge.iter_frames()` record reads too, and a call without any takes the channels of the earlier calls.

**Left open then.** A function that reads one channel from its argument and another from a cache or the payload must mask the second
itself. Recording reads for the whole slot would make a result depend on the wedges that the slot processed earlier.

**Tests.** `test_transform_keeps_the_invalid_pixels_of_each_channel_that_it_reads`, `test_argument_of_a_transform_equals_the_frame_of_its_wedge`,
and `test_transform_keeps_the_invalid_pixels_that_it_reads_from_a_copy`, whose case `partly tracked` is expected to fail.

**Later.** Fixed: a pixel is now invalid if it is invalid in any channel, whichever the function reads (`test_transform_keeps_the_invalid_pixels_of_every_channel`).
