# One hung disk of a receiver with two stopped an open sender

**Found by** an independent tester (a model), with `fsfreeze` and two receivers. The open sender got no further
acknowledgment, while a new one did. Status advised deleting a run.

**Cause.** The watchdog kept new appends from the hung directory, but never answered the pending ones. A sender gives a
stalled receiver nothing until it has answered, and a retry would have waited for the hung write's claim on its records.

**Fix.** If another directory takes writes, the pending appends of a hung one fail, which ends their claims. A write that
is in progress retains its buffer until the disk responds, and is then not indexed: like a write before a crash, it
reappears at the next start, as a duplicate. A repeated write does not count a copy on a hung disk. Status names the hung
disk as the first remedy. The sender is unchanged: ending its wait there would only have queued retries behind the claim.

**Cost.** Three uncontended locks for each group. With two failure domains, frames still wait for the watchdog's 20 s.
The retained buffers [no longer block their pool](../receivers/hung-disk-holds-buffer-pool.md).

**Tests.** `test_open_sender_continues_on_the_other_disk_of_a_required_receiver` in `tests/faults/test_hung_disk.py`, and
`tests/unit/storage/test_hung_disk.py`.
