# Archivers wrote to two copies of one archive

**Found by** an independent tester (a model).

**Symptom.** A second host had a `cp -a` copy of the archive at the same path. Both archivers released frames, and neither directory had the run.

**Cause.** The inode numbers of the markers were compared only if the paths differed, and only when an archiver started.

**Fix.** They are compared at any path, and each job checks that its marker still has the accepted inode. If not, the archiver opens the archive again.
It changes no setting, and waits while another archiver has the old marker, because a restored marker reaches the hosts one by one.
A move to a copy at the same path has every run's files verified again, like a move to another path.

**Cost.** A mount that invents inode numbers on each host now counts as a copy. A block-level copy keeps the number, and is not recognized.

**Tests.** `test_copy_at_the_same_path_waits_for_the_other_archivers_and_is_then_verified`, and `test_job_notices_that_the_path_leads_to_a_copy`.
