# Status called an intact earlier archive unreadable

**Found by** an independent tester (a model). It followed a change of `DIR` together with `--keep hits --release`.

**Cause.** The scrub required the verified frames to equal its sample, but a file can hold more. Discarded frames also counted as only copies.

**Fix.** The verified frames must contain the sample, and discarded frames raise no warning.

**Test.** `test_earlier_archive_with_more_frames_than_the_sample_is_readable`.
