# Putting back a lost wedge file erased a wedge that was sent again

**Found by** an independent tester (a model). Under `--keep hits --release`, a file without hits was lost. Its whole wedge was sent again to fill
a gap, and released. The old file was then put back over the new one, and 50 of 50 frames of the gap were lost. Sending the gap twice had the
same effect, and so had `--keep all`.

**Cause.** A release waits only while a released frame or stub is missing. Repeats end that, although the lost file can still return.

**Fix.** A wedge job is told what its file has ever held. If the file was lost, and now has more, the job copies it to `*.h5.rewritten` before
its commit. Later jobs merge that copy. The registry stores the frames that each directory has lost, and a job that finds a loss itself
writes `.*.h5.lost` before it hides it.

**Failed attempt.** Waiting whenever a stub is missing [stopped acquisition](lost-stubs-block-release.md) after a permanent loss.
Any wait for the lost file has that fault.

**Cost.** Such a wedge takes twice its space. One more bitmap for each directory with a loss. A loss that an earlier version recorded, or that a restore has forgotten, may get no copy.

**Test.** `test_returned_file_erases_no_frame_that_was_released_into_its_successor` puts real files back, with `mv` and `cp`.
It reads the newer frames while no archiver runs, since [readers use the copy](returned-file-in-earlier-archive.md), and again after the merge.
That replaces a test on a model without copies, which demanded the wait of the failed attempt.
