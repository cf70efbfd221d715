# Expiring claims of one fingerprint starved the claims of another

**Found by** an independent tester (a model). With 500 open runs and 150 idle claim loops of an old fingerprint, the parked claim of the right one raised `UnavailableError`.

**Cause.** [The earlier fix](idle-claims-starve-other-processor.md) exempted one claim of each processor from the limit, but claims are parked by topic, which includes the fingerprint.

**Fix.** One claim of each topic is exempt.

**Cost.** A turn can exceed the limit by one claim for each topic.

**Test.** `test_expiring_claims_do_not_starve_another_fingerprint`.
