# A transform turned the invalid pixels of a second channel into photons

**Found by** an independent tester (a model). The mean of two thresholds gave an accepted result with 32,783 photons instead of 15.

**Cause.** Only the values of the first channel were checked for markers and saturation.

**Fix.** The frame records the channels that the function reads with `to_array`, and each of those is checked too. A function that parses
the payload itself must mask such pixels. Checking every channel would discard valid pixels for a channel that the function ignores.

**Cost.** Each further channel that the function reads is decoded twice.

The first version made the frame unhashable, so a function with `functools.lru_cache` failed every wedge. A second tester (a model) found that.

**Test.** `test_transform_keeps_the_invalid_pixels_of_each_channel_that_it_reads`.
