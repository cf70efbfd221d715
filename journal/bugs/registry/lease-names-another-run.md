# A lease had the name of another run after a restore

**Found by** an independent tester (a model). A restore renamed a run to `RUN+`. A client that had claimed from it before gave its
leases the `run_name` `RUN`, which now was another run.

**Cause.** The client cached each run's description by id for its whole life.

**Fix.** The cache is keyed by the epoch of the grant's token too. A restore always starts a new epoch.

**Cost.** One request for each client and run after a takeover.

**Test.** `test_lease_has_the_name_that_a_restore_gave_its_run`.
