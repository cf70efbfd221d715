# A receiver finalizes the segments of another cluster's directory

**Found by** an independent reviewer (a model), by reading.

**Symptom.** A receiver that starts on another cluster's directory stores and deletes no record there, but it first does what that
directory's own receiver would do after a crash: it finalizes open segments and creates the filler file.

**Cause.** Recovery runs before the first contact with the registry, whose id is the only identity of a cluster.

**Not fixed.** Waiting for the registry would stop reads from a receiver that restarts in an outage. The other way is to recover
without writing, and to recover the open segments again after the first directive. That changes every restart, for a fault that
loses nothing, and was not attempted. It would have to defer the trailers, the filler file, the repair of the metadata, the lists of
dropped and quarantined records, and the removal of duplicates. Asking the registry once before recovery is smaller, but misses a
receiver that starts with its cluster, and delays each restart during an outage.

**Also rejected without a trial.** A digest of the cluster secret in `metadata`, or a read-only start after the registry has named another id. After the loss
of the registry's hosts, a receiver's own directory can fail both checks until the restore, which needs that receiver's answer.

**Test.** `tests/faults/test_foreign_directory.py`, expected to fail.

**Later.** Fixed: `test_receiver_changes_no_byte_of_a_directory_of_another_cluster` passes, and only another cluster with the same secret is still [a known issue](../../../docs/known-issues.md).
