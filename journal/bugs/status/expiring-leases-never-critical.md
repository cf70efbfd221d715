# A run whose leases all expired was never critical

**Found by** an independent tester (a model). Workers took 1.5 s for a wedge under a lease of 1 s. No result was accepted, and health stayed a warning.

**Cause.** "Processor failing" needed an error that a worker had reported, so that the pre-emption of a few workers would not raise it.

**Fix.** Expiries count too, once three leases of one wedge have expired. A failing wedge's status has the new field `expiry_count`.

**Failed attempt.** Disconnections counted as well. A second tester killed three workers in turn, and the run was critical while a healthy
worker held every wedge.

**Tests.** `test_run_whose_leases_all_expire_is_critical` and `test_repeated_preemption_is_not_critical`.
