# A run stayed complete while its last copies were on a disk that answered no read

**Found by** an independent tester (a model). With one such disk and another receiver dead, 19 of 120 frames were unreadable, yet the
run was `is_complete`, `gaps` exited with 0, and health was only a warning.

**Cause.** A copy on a hung disk did not count as a second copy, but did count as a readable one. The registry could not tell a disk
that blocks reads from a frozen one, which serves them.

**Fix.** A receiver reports whether a read hangs. Its copies [on that disk](../archive/hung-disk-blocks-export.md) then do not count as
readable, so a record without another is listed as lost.
As with a receiver that is down, that loss is not final, and nothing is given up for it. The receiver stays a source of repair.

**Cost.** One field in `SyncReceiver`.

**Tests.** `test_last_copy_is_unreachable_while_reads_hang_and_its_loss_is_not_final` in `tests/unit/registry/test_repair_progress.py`,
and `test_other_disk_serves_reads_while_a_hung_read_holds_the_oversize_buffer` in `tests/faults/test_hung_disk.py`.
