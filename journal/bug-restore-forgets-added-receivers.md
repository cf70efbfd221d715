# A restore forgot the receivers that were added after the dump

**Found by** an independent tester (a model).

**Symptom.** Two receivers were added after a dump, and were down during its restore. Status named neither, a finish omitted their
frames, and `run delete` without `--force` erased about 22 of 120 acknowledged frames.

**Cause.** A recovered registry awaited only the receivers of the dump and of the coordinator's cluster file. Adding a receiver
updates neither.

**Fix.** Each receiver stores the receivers that are not retired in its `metadata`, and sends them in the first message of an
inventory stream. A recovered registry awaits those that it does not know. `registry restore` and `registry recover` also ask them
for their epochs.

**Rejected without a trial.** Refusing the restore while such a receiver is silent: one that is lost for good could then be
neither retired, which needs a registry, nor omitted from the cluster file.

**Cost.** One optional field in `metadata`, `SyncReceiver` and `ReceiverReport`, of about 100 bytes for each receiver.

**Still open.** If every running receiver was down from before the addition until the registry was lost, no running node knows the
added ones. With one other known failure domain down, a finish does not wait. Waiting for any one absent receiver would cover that,
but would block the finish after every recovery with one receiver down. Restarting the registry nodes with the present cluster file avoids it.

**Tests.** `test_restore_awaits_receivers_that_were_added_after_the_dump`, `test_evidence_includes_receivers_that_the_cluster_file_omits`,
and, expected to fail, `test_restore_awaits_added_receivers_that_no_running_receiver_knows`.

**Members that never started.** A second tester (a model) showed that a finish now also waits for two receivers that were renamed before their first
start. The wait stays, because the registry may have forgotten their first sync. The error names `drain --dead`.
