# A release destroyed acknowledged repeats of discarded frames

**Found by** an independent tester (a model). Under `--keep hits --release`, 800 discarded frames were sent again during their release.
`close` succeeded, and 6 to 14 were gone. If they were sent again before their discard, all 800 were gone.

**Cause.** A release drops each copy that the inventories list, also a repeat in an open session whose report is yet to come.
A report protected only frames that were already discarded or released, although the manual says that frames which were sent again are archived whole.

**Fix.** Every reported repeat is protected. Before a wedge job discards or releases a non-hit, it protects each one that a receiver lists
in a second session without a final report. A copy that no inventory lists yet is not dropped by the release, and is restored as before.

**Rejected.** Waiting for a report of each open sender before a release: one paused sender would stop releases, and so acquisition.

**Cost.** A frame that a sender retries in a new session, or reports twice after a lost receipt, cannot be told from a repeat. After such a
fault, the non-hits that were in flight are archived whole. So is a run that a program sends twice.

**Tests.** `test_repeat_before_the_discard_is_archived_whole`, `test_repeat_that_is_reported_after_the_release_job_is_archived_whole`.
