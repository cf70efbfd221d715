# A run whose leases all expired was never critical

**Found by** an independent tester (a model). Workers took 1.5 s for a wedge under a lease of 1 s. No result was accepted, and health stayed a warning.

**Cause.** "Processor failing" needed an error that a worker had reported, so that the pre-emption of a few workers would not raise it.

**Fix.** Expiries and disconnections count too, once a wedge has failed three times.

**Test.** `test_run_whose_leases_all_expire_is_critical`.
