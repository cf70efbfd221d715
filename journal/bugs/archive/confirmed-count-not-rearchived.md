# A confirmed frame count did not reach the archive until the scrub

**Found by** an independent tester (a model). After `finish(count)` confirmed an uncertain count, an archived run lost `is_archived`
for up to 110 s, with an idle archiver.

**Cause.** A regression of [bug-import-drops-uncertain-count.md](import-drops-uncertain-count.md): the file version includes
`is_frame_count_uncertain`, but `finish_run` cleared it without adding the runs to `changed_run_ids`.

**Fix.** It adds them, at the cost of one planning pass.

**Test.** `test_run_is_archived_again_after_the_uncertainty_changes`. Its case of a count that becomes uncertain passed before.
