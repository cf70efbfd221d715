# Status stayed green after whole JUNGFRAU acquisitions were lost

**Found by** an independent tester (a model). Every port lost 8 of 10 short acquisitions, and `status --strict` exited with 0.

**Cause.** Frames between two acquisitions belong to no run, so they are no gap. The gateway recorded them as `skipped_frame_numbers` in the
next run's metadata, which no health rule read.

**Fix.** That run has the warning "Earlier frames lost", with the numbers. The coordinator decodes a run's metadata once, when it first describes
the run, so there is no new stored field and no pass over all runs. It is a warning and not critical, because `nextframenumber` can skip numbers on purpose.
Like a gap, it counts for the cluster until the run is drained and another is the current one.

**Tests.** `tests/unit/health/test_acquisition_facts.py::test_skipped_frame_numbers_are_a_warning`.
