# A brief unmount ended the warning that an archive may be unmounted

**Found by** a run of CI at a load of 230. `test_unmounted_or_damaged_archive_loses_no_frame` waited in vain for status to have no warning about the archive.

**Cause.** Its archive begins in an empty directory, so that warning was right. The test had passed only through a bug: a slot that looked for `.wedgeline-unconfirmed` while the archive was absent took the file for removed, and never looked again. In the failing run, one slot had made no claim during the absence.

**Fix.** The file counts as removed only if the marker is beside it, and both are read through one descriptor. The test now expects the warning to last, and removes the file.

**Tests.** That test, and `test_new_archive_in_a_local_directory_is_unconfirmed`.
