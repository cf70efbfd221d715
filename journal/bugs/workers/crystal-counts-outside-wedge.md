# `crystal_counts` accepts a frame outside the wedge

**Found by** a developer (a model), from a lead. A commit or a `{report}` named frame 4 for the frames 0 to 3, and was accepted.

**Cause.** Only the collector of groups validates `crystal_counts` and `indexed_frames`, and a run without `group_by` has none.
Such a run stores neither value, so no count is wrong, but the program's error shows only in its first run with groups.

**Failed attempt.** Workers and `Lease.commit` validated both values in every run. An independent tester (a model) showed that a program
which reports a count of 0 for the masked image of an excluded frame then failed its wedge at every attempt. The change was reverted.

**Tests.** `test_lease_of_a_run_without_groups_refuses_a_frame_outside_the_wedge` and
`test_report_in_a_run_without_groups_fails_for_a_frame_outside_the_wedge`, which are expected to fail.

**Later.** Fixed: a run without groups refuses a frame outside the wedge too, and neither test is expected to fail.
