# A second recovery or restore reuses an epoch

**Found by** an independent tester (a model).

**Symptom.** A registry was recovered or restored, saved a run, and lost its disks again. The second recovery, from the same old
log or dump, chose the same epoch. A new run got the ids of the forgotten one and was credited with its frames.

**Cause.** Both add `EPOCH_MARGIN` to the same old epoch, so only the receivers can tell them apart. `registry recover` did not
require any receiver to answer. `registry restore` did, but accepted the answer of a receiver on an empty mount point.

**Fix.** Both commands use `collect_conclusive_evidence`, which refuses while receivers of two failure domains are silent or have
no registry id. The launch guard uses the same definition of silence.

**Rejected without a trial.** An epoch from the wall clock needs no receiver, but makes uniqueness depend on the clocks of the hosts.

**Cost.** A recovery needs the receivers. Those that are retired, new or lost must be omitted from the command's cluster file if
they span two failure domains. The error says so.

**Test.** `test_epoch_is_not_chosen_without_the_disks_of_two_domains`.
