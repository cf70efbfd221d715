# Lost last frames left no gap

**Found by** an independent tester (a model).

**Symptom.** With the registry down, 100 frames were acknowledged. The sender died, and both receivers returned on older disks.
The run was "Complete" with 100 of 200 frames.

**Cause.** The frame count came from the highest surviving frame, and no surviving byte shows that the others existed.

**Fix.** If two failure domains restarted while a session had unreported frames, a derived count is uncertain until somebody
confirms it, and status says so. See [exclusion.md](../../decisions/exclusion.md#last-frames-that-leave-no-gap) and
[bug-lost-data-called-complete.md](lost-data-called-complete.md).

**Cost.** A false warning after a power loss that also kills the sender, unless the run has its expected count.

**Test.** `tests/unit/registry/test_gap_exclusion.py::test_frame_count_is_uncertain_if_the_last_frames_may_have_lost_both_copies`
