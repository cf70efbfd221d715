# An earlier archive that hangs during a read held a slot for ever

**Found by** the developer (a model) of the probe in [bug-hung-earlier-archive.md](hung-earlier-archive.md).

**Symptom.** If the mount answers the probe and hangs afterwards, each slot that is reading it stays blocked until the mount answers or the archiver is
restarted. Nothing is lost. Other slots probe again within 2 s and avoid the mount.

**Cause.** The read has no timeout.

**Fix.** A slot whose job has probed another mount, and then gets no CPU time for 60 s, fails the job and exits. The archiver replaces it, and the new
slot takes new wedges first. Other stalled jobs only lose their lease, because on a slow archive they can still finish their file.

**Rejected.** A reader thread is no remedy, because h5py holds one lock for all calls, so the blocked thread would block the slot's other files too.
A timeout of a few seconds would end every attempt on an archive that is merely slow.

**Still open.** Archiving can pause for those 60 s, and repeatedly if the marker answers while a file hangs. A read that no signal ends still holds its slot.

**Test.** `test_earlier_archive_that_hangs_during_a_read_frees_the_slot` in tests/faults/test_earlier_archives.py. Its case of 20 s is expected to fail.

**Later.** Fixed: [no job reads an earlier archive](../../decisions/write-once-archive.md#one-archive-for-each-job) any more, and `test_no_job_reads_an_earlier_archive` has replaced that test.
