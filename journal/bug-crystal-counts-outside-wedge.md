# `crystal_counts` accepted a frame outside the wedge

**Found by** a developer (a model), from a lead. A commit or a `{report}` named frame 4 for the frames 0 to 3, and was accepted.

**Cause.** Only the collector of groups validated `crystal_counts` and `indexed_frames`, and a run without `group_by` has none.
Such a run stores neither value, so no count was wrong, but the program's error showed only in its first run with groups.

**Fix.** Workers and `Lease.commit` validate both values in every run.

**Cost.** A program that reports such frames now fails in runs without groups too.

**Tests.** `test_lease_of_a_run_without_groups_refuses_a_frame_outside_the_wedge` and
`test_report_in_a_run_without_groups_fails_for_a_frame_outside_the_wedge`.
