# `export cluster` skipped receivers that its cluster file lacked

**Found by** an independent tester (a model).

**Symptom.** Receivers were added as documented, which leaves every other copy of the cluster file as it was. After a reset, the export asked neither of
them and called their frames "never saved". The purge exited with 0 while their segments remained.

**Cause.** The cluster file was taken for the list of receivers. Only the registry had that list, and it was lost.

**Fix.** [Every receiver stores the registry's list](../../decisions/receivers-store-the-membership.md). Both commands ask the receivers of the file, and then
those that any answer or the dump names. The new registry inherits the list too.

**Cost.** Removing a receiver from the cluster file no longer gives it up, because an outdated file looks the same. That now takes `drain NAME --dead`.

**Tests.** `test_receivers_that_the_cluster_file_lacks_are_read_or_named`, `test_retired_receiver_that_is_stopped_stays_retired_and_fails_no_export`.
