# A disk that had left long before blocked seals, deletions and adoption

**Found by** an independent tester (a model). It was a regression of [an earlier fix](../finishing/absent-disk-counts-as-listed.md).

**Symptom.** One directory was removed from a receiver, and status was healthy. After a later power failure, new senders and `finish`
waited. After a restore, no archived frame returned and status named no remedy, and a forgotten open run got a new id. With two such disks,
`run delete` was refused.

**Cause.** A known disk counted as a possible holder of every record until `accept-disks`, also of records written after it had left.

**Fix.** `AbsentDisks` abandons the absent disks once no record depends on them, and stores that in the optional field
`MembershipRecord.abandoned_disk_ids`. A forgotten run keeps its id while only one domain lacks a disk. "Awaiting the archive" names the disk.

**Failed attempt.** Abandoning only while a single domain lacks a disk: two disks that left together then blocked each other for ever.

**Cost.** A later loss is final although an abandoned disk may have an old copy, as with a drained receiver. A restore takes the state of
the disks from its dump: it waits for a disk that left after the dump, and not for one that was abandoned then, returned and left again.
A result that is stored but not yet committed does not delay the abandonment. While a record is lost, only `accept-disks` abandons a disk.

**Tests.** `test_disks_removed_earlier_delay_no_finish_or_deletion_after_a_power_failure`,
`test_adoption_waits_only_for_a_disk_that_left_after_the_dump`, `test_forgotten_run_keeps_its_id_with_one_absent_disk`.
