# `--transform` dropped the times of images, and the manual did not say which frame a time belongs to

**Found by** an independent tester (a model), whose program read `frames/start_time[i]` for image `i` of a wedge file. It got NaN under `--transform`,
and another frame's time after a gap or in a stage. It also took `omega_start` for the angle of the file's first image.

**Cause.** The transform encoded each result without the time fields. The times have one row for each row of `frames/index`, and the angle is that of the
run's frame 0, but the manual said neither.

**Fix.** A transformed image keeps its times. The manual names the rows and the angle.

**Not changed.** The rows and the angle have had this meaning in every release. A program that pairs the times with `frames/index`, or computes
`omega_start + number * omega_increment`, is right today, and would silently be wrong for new files. One directory can also hold files of several versions.

**Test.** `test_transformed_images_keep_their_times_in_the_rows_of_the_index`.
