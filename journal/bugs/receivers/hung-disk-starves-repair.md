# Records on a hung disk stalled the repair of the receiver's other disks

**Found by** an independent tester (a model). With one disk that answered no read and the other holder dead, repair copied 195 of the
465 intact last copies on the receiver's healthy disk.

**Cause.** Each task took the lowest numbers that the source held. Unreadable ones failed, so each retry took them again.

**Fix.** A task omits the records that its source [has reported as unreadable](../archive/hung-disk-blocks-export.md).

**Cost.** None.

**Test.** `test_repair_plans_no_copy_of_an_unreadable_record` in `tests/unit/registry/test_repair_progress.py`.
