# A release destroyed the repeats of a crashed sender

**Found by** an independent tester (a model). A sender was killed after 20 discarded, unreleased frames were acknowledged again.
A release 15 s later removed all 20.

**Cause.** Sealing adopted unsaved frames and restored released ones. It ignored the repeat of a frame that was saved and not released,
and a trim or the release then dropped its copies.

**Fix.** Sealing protects each such frame that a receiver lists in the sealed session, and cancels its discard. That precedes any trim.

**Cost.** A repeat that was stored but never acknowledged is archived whole too.

**Test.** `test_repeat_of_a_crashed_sender_is_archived_whole_after_its_trim`.
