# Exports omitted readable records of a receiver with a hung read

**Found by** an independent tester (a model). One disk of a receiver hung, and the other holder was down. Exports refused a run on the
receiver's healthy disk, and `--allow-incomplete` wrote 0 of 40 frames and 0 of 4 results, all of them readable.

**Cause.** [An earlier fix](../finishing/hung-reads-count-as-copies.md) listed every last copy of such a receiver as lost, because inventories
do not name disks. Exports skip listed records without a read.

**Fix.** While a read hangs, the receiver scans its index and reports the records of that disk. Only those that its cache cannot serve
are listed as lost, and that loss is not final. A last copy in the cache, or any last copy on the receiver before its first scan has
ended, is not lost, but counts in `hung_record_count`, so its run is not complete.

**Cost.** One field in `RunStatus`. During the hang the scan repeats, in steps of 50 ms between messages, so the lists lag by one scan.

**Tests.** `test_readable_last_copies_are_exported_while_a_read_hangs` in `tests/faults/test_hung_disk.py`, and
`test_only_unreadable_records_of_a_receiver_with_a_hung_read_are_lost` in `tests/unit/registry/test_repair_progress.py`.
