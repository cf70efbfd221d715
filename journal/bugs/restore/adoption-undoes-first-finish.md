# The adoption of a master file made the given count of a first finish uncertain

**Found by** an independent tester (a model). An open run was restored, its archive forgotten, and the run finished with
`--frame-count`. When the archive was opened again, "Last frames may be lost" returned.

**Cause.** [The earlier fix](adoption-undoes-confirmed-count.md) omitted the branch of `finish_run` that fixes the count at once.

**Fix.** That branch records `confirmed_epoch` too.

**Test.** `test_adoption_does_not_undo_a_first_finish_after_the_restore`.
