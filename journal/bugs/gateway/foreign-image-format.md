# A foreign `image_format` in a start message lost its series

**Found by** an independent tester (a model). With a `geometry` setting, the writer retried a `TypeError` for good, and no image was saved. Status was ok.

**Cause.** `ImageFormat.from_start` took any map under that key for its own, and `apply_geometry` caught only the project's errors.

**Fix.** Only a map with the stored format's keys counts. Any other error in applying a geometry gives a run with `geometry_error`.

**Tests.** `test_foreign_image_format_does_not_block_a_geometry_setting` in `tests/integration/test_series_accounting.py`.
