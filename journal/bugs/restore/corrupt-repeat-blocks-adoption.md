# One corrupt forgotten repeat blocked the adoption of its run

**Found by** an independent tester (a model), as a regression of [an earlier fix](forgotten-repeats-count-as-discarded.md). Under `--keep hits`,
a restore forgot repeats, and one had a flipped bit. The adoption never ended, so `iter_frames` and `reprocess` failed for the whole run.

**Cause.** The adoption waits while a file lists a discarded frame as whole. Only a verification cancelled the discard.

**Fix.** A wedge job reports the listed frames that it could not verify. During an adoption, their discards are cancelled too. Such a frame is then
lost, as it would be without the restore, and returns with an intact file.

**Cost.** None.

**Test.** `test_corrupt_forgotten_repeat_is_lost_and_ends_the_adoption`.
