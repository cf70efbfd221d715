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

**Second fix.** If every running receiver was down from before the addition until the restore, none knows the added ones. The restore
now adds to the dump's membership the receivers of the registry that it replaces, with their known disks, and those of its own cluster file.
It writes that record in its first transaction, so the repetition of an interrupted restore still finds it. The cost is that a
receiver which only that cluster file names is awaited too, even if it never started.

**Still open.** If the registry's disks are lost as well, and the restore and the registry nodes have an old cluster file, nothing that is
asked knows the added receivers. Waiting for any one absent receiver would cover the tested case, but would block the finish after every
recovery with one receiver down. It would still miss two receivers that were added while all the others were down.
The evidence is in four places: the registry's disks, which are lost; the present cluster file, which is not used; and the `metadata` of the added receivers and of
those that have synced since the addition, which are all down. All that can be read equals a cluster to which no receiver was added.

**Tests.** `test_restore_awaits_receivers_that_were_added_after_the_dump`, `test_evidence_includes_receivers_that_the_cluster_file_omits`,
`test_restore_awaits_added_receivers_that_no_running_receiver_knows` and `test_restore_on_empty_disks_awaits_added_receivers`, whose case
`old cluster file` is expected to fail.

**Members that never started (open).** A second tester (a model) showed that a finish now also waits for two receivers that were renamed before their first
start. The error names `drain --dead`. The wait stays, because no source proves that a receiver never synced: the dump and the other
receivers may predate its first sync, and the replaced registry may have been rolled back. Ending the wait on their word would bring the loss above back.
`test_finish_after_a_restore_ignores_receivers_that_never_started` is expected to fail.

**Later.** These cases are gone with their tests, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md).
