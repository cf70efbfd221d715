# A restore took refused mount points for evidence, and reused ids

**Found by** an independent tester (a model). Two receivers had once started before their mounts. Later the same dump was restored twice, the
second time with late mounts again. A new run then got the id and the 100 frames of a forgotten one.

**Cause.** A refused mount point stores the registry id and the epoch of that moment. A restore counted every receiver with a registry id
as a witness of all epochs in which it had saved a record.

**Fix.** That directory also stores the disks that the registry knows, and its own is not among them. A receiver reports this as
`has_only_refused_disks`, and then counts like one with empty directories, until its disks are mounted or accepted.
A second tester (a model) showed that a refused copy of a disk still counted, because it has a known id. Its mount point is now compared too.

**Cost.** One optional field in `ReceiverReport`. After the restore of a dump from before two disk replacements, the next restore needs
`accept-disks` first, as that tester showed. The error now says so. Counting a refused disk that has segments would also count the outdated files below a mount.

**Left open then.** A mount point that 0.3.1 or earlier wrote last has no list of known disks, and still counts.
So does a directory that was a known disk at its last use, before a mount covered it. With the registry's disks lost, such files equal those of a cluster that
stopped when they were written, so refusing them would refuse that cluster's restore too. The later epoch is stored only on the registry's disks, which are lost, and on the
unmounted disks. A receiver cannot write it below a mount, and a dump can predate it. Taking the epoch from the clock would need no evidence, but was not tried:
a count of seconds puts ids above 2^53, which JSON readers round, a coarser unit can fall behind takeovers and `EPOCH_MARGIN`, and a wrong clock reuses ids too.
Those two cases of `test_outdated_files_below_mount_points_are_no_evidence` are expected to fail.

**Test.** `test_refused_mount_points_are_no_evidence_until_they_are_accepted`.

**Later.** These cases are gone, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md), and a reset starts a registry with a new id.
