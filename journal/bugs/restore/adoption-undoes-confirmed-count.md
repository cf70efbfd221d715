# The adoption of a master file undid the confirmation of a frame count

**Found by** an independent tester (a model). After a restore, `run finish --frame-count` exited with 0. An archiver then started,
and "Last frames may be lost" returned.

**Cause.** A regression of [bug-restore-forgets-uncertain-count.md](restore-forgets-uncertain-count.md), which respected only
confirmations in the dump.

**Fix.** A finish that gives the count of a finished run, or that is stored for partitions, records the recovery epoch. The uncertainty
in a master file of an earlier epoch is then ignored. A wedge file with frames past the count still makes it uncertain.

**Cost.** The optional field `confirmed_epoch` in the record of a frame set.

**Test.** `test_adoption_does_not_undo_a_confirmation_after_the_restore`.
