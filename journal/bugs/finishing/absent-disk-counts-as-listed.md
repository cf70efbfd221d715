# A receiver without one of its known disks counted as having listed all that it holds

**Found by** two independent testers (models).

**Symptom.** Two receivers restarted before their mounts.

- A plain `finish` fixed the count at 100 of 200 acknowledged frames of a dead sender, and the rest were never adopted.
- `run delete` without `--force` erased about 30 of 120 acknowledged frames, also after a registry restore.
- After `registry recover`, adoption marked such frames as released. With `--keep hits` and no `--release`, the non-hits were lost.
- `iter_results` took their results for lost, so a consumer that resumed at its cursor got 175 of 300.

**Cause.** `list_absent_receivers`, and with it `is_loss_final`, asked only whether a receiver is up. So did the seal.

**Fix.** `Receiver.has_listed_all_disks` is the one predicate. A seal waits only for a disk that left while the session could have
unreported frames on it. `accept-disks` also gives up a disk that has no replacement, and the replacement of one disk no longer gives up
another absent one. Status and errors name that remedy.

**Rejected.** Counting such a receiver as unanswered in every seal: one disk that failed weeks ago would then block a finish after any
restart of another receiver, and `--force`, which waits for receivers that are up, would never end. For the same reason one absent disk
blocks a deletion only after a restore.

**Cost.** If a sender dies, one disk fails or stays unmounted, and another failure domain restarts, all before the sender's next report,
`finish` and new senders wait for the disk, `accept-disks` or `--force`, as they do for a receiver that is down. The registry cannot tell
that restart from a lost disk. Until an absent disk is [abandoned](../receivers/old-absent-disk-blocks.md), no loss is final and tombstones stay.

**Test.** `tests/unit/registry/test_absent_disks.py`.
