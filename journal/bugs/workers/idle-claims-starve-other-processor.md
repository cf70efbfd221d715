# Expiring claims of one processor starved the claims of another

**Found by** an independent tester (a model). With 1,500 undrained runs and 400 idle claims of one processor, a parked claim of another
waited up to 14 s for a ready wedge, or raised `UnavailableError`.

**Cause.** [The limit on parked claims](../registry/parked-claims-in-one-turn.md) is shared, and processors are visited in sorted order. Claims that
expired without work used all of it in each turn.

**Fix.** Between two runs of the timers, the first answer to a parked claim of each processor is exempt from the limit.

**Cost.** A turn can exceed the limit by one claim for each processor. Under such a load, a later processor gets one parked claim answered a turn.

**Test.** `test_expiring_claims_do_not_starve_another_processor` in `tests/unit/registry/test_claim_bursts.py`.
