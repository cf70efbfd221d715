# The first run of a scan with equal headers got mixed frames before it was paused

**Found by** the seeded schedules, after the matching had been replaced. It was a regression.

**Cause.** A run was paused when the acquisition that repeats it was *opened*. That waits for every port, or for `--reorder-timeout`. A port that had lost the boundary, or all of the first acquisition, never started the second one,
so it delayed the pause by that timeout while its pieces joined the first run at once.

**Fix.** Only a port's first image, or one after a skip, can cross a boundary unnoticed. Before such a segment is assigned, its acquisition is paused if another port has begun a later one that the segment fits too. If another port had already ended when the segment arrived,
the segment first waits up to 0.5 s for that port's next acquisition.

**A wrong guess.** The first version compared only the next acquisition of each port. Seed 110 of the random schedules has a port that misses two acquisitions, and then joins the first with a piece whose armed count is unknown.

**Cost.** An acquisition without bunch ids that starts at number 1 or after a restart, and is shorter than the lag between its ports, can be stored 0.5 s later.

**Not chosen.** A hold of every such acquisition for a second would also cover a port that is ahead of all others by more than the time between two acquisitions. It would delay every run that starts at 1, and a reader cannot hold a second of images.
In that case the run is still paused, within the lag of the other ports.

**Tests.** `test_port_that_loses_part_of_the_first_two_acquisitions_of_a_scan_mixes_no_frame_before_the_pause`. The property test had an exemption for this case, which is gone, and `assert_nothing_is_mixed` now checks paused runs too.
