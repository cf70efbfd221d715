# An earlier archive that hangs during a read holds a slot (open)

**Found by** the developer (a model) of the probe in [bug-hung-earlier-archive.md](bug-hung-earlier-archive.md).

**Symptom.** If the mount answers the probe and hangs afterwards, each slot that is reading it stays blocked until the mount answers or the archiver is
restarted. Nothing is lost. Other slots probe again within 2 s and avoid the mount.

**Cause.** The read has no timeout.

**Not fixed.** A reader thread is no remedy, because h5py holds one lock for all calls, so the blocked thread would block the slot's other files too.
The read needs a process of its own, or the pool needs a watchdog that replaces a slot. Neither was built.

**Test.** `test_earlier_archive_that_hangs_during_a_read_frees_the_slot` in tests/faults/test_earlier_archives.py, which is expected to fail.
