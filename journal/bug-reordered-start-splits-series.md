# A reordered start message splits a series with unique ids

**Open.** Found by an independent tester (a model). With two connections, a start message that follows its first images, and an `arm_date`
just after `series_date`, the series becomes two runs, one of them without geometry. No image is lost.

**Cause.** The fix for [swapped start messages](bug-swapped-start-messages.md) takes away the tolerance between the two dates for every
detector, although only one that repeats ids can swap them.

**Failed attempt.** The tolerance was withdrawn only if the endpoint's previous start message had the same ids. That
[swapped start messages again](bug-swapped-starts-when-ids-begin-to-repeat.md), and was undone.

**Test.** `test_reordered_start_with_an_approximate_arm_date_joins_its_series`, expected to fail.
