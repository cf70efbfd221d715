# A hung earlier archive occupied every slot of the new one

**Found by** an independent tester (a model). After a change of `DIR` because the old mount hung, nothing was archived, and the sender blocked.

**Cause.** Jobs copy the released frames of an unfinished run, and read the earlier archive without a timeout.

**Fix.** A job leaves out each other mount whose probe does not return within 5 s, and is repeated later.

**Cost.** One blocked thread for each slot and hung mount. A mount that starts to hang in the middle of a read still holds that slot until the
archiver is restarted.

**Tests.** `tests/faults/test_earlier_archives.py`.
