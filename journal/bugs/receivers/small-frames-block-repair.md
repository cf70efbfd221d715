# An open run of small frames stopped repair on nearly empty disks

**Found by** an independent tester (a model). A run that expected 1,000,000 frames of 256 B reserved 4.7 GB of each 4 GB receiver.
A drain was refused, nothing was repaired, and a second failure lost 71 of 200 saved frames.

**Cause.** [An earlier fix](../clients/repair-takes-space-of-senders.md) assumed an entry, with up to 4 KiB of padding, for each expected frame.
Small frames are sent in batches, which share an entry.

**Fix.** Receivers report the overhead that the batches of each recent frame set have had, and the estimate uses its mean. The first
batches may be smaller than later ones, so if the estimate exceeds the free space by more than 1% of a receiver, a second copy yields
only to the payloads.

**Cost.** One field in `SyncReceiver`. A sender whose batches shrink, or whose frames would not all have fitted, can be refused earlier.
The measurement is in the receivers' memory: if all of them restart, only payloads count until the next batch.

**Tests.** `test_repair_leaves_only_measured_entry_overhead_that_fits` in `tests/unit/registry/test_repair_progress.py`, and
`test_drain_leaves_the_measured_entry_overhead_of_an_open_sender` in `tests/faults/test_replica_targets.py`.
