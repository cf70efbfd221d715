# A hung disk stayed "Healthy", and kept its repair tasks

**Found by** an independent tester (a model), with `fsfreeze`.

**Symptom.** Status was "ok" with a frozen disk. 160 records that were assigned to it still had one copy after 75 s, and a
second death then lost frames. The receiver's other disk stopped deleting runs.

**Cause.** Only an error failed a directory, and nothing measured the age of an operation. A `Copy` had no deadline. One
thread and one lock served the metadata and the deletions of all disks.

**Fix.**
- A directory is *hung* while a read or write of it is older than 20 s (`storage/watchdog.py`). The metadata write every 5 s
  probes an idle disk. A hung directory takes no appends, and status names it. Once a read hangs, later ones fail at once.
- Each directory has its own threads for metadata and for segments, and nobody waits for a hung one.
- The copies on a receiver with a hung disk are sources and not replicas, so repair makes two elsewhere.
- A target that neither stores a byte nor ends a task for 30 s loses its tasks. A source may queue a repair read for 20 s.

Failing the directory until a restart, and quarantining its records, was rejected: a stall of shared storage would then list
intact records as lost, and a timeout proves no loss.

**Cost.** Two threads for each directory. The records on the receiver's healthy disks are copied too, and trimmed afterwards.

**Tests.** `tests/faults/test_hung_disk.py`, `tests/unit/storage/test_hung_disk.py` and
`tests/unit/registry/test_repair_progress.py`.
