# All parked claims were answered in one turn of the event loop

**Found by** the author of [the limit on a connection's turn](claims-depose-coordinator.md) (a model).

**Symptom.** Claims that became servable or expired together were all answered before the next heartbeat. A claim is linear in the
undrained runs, so the same load that deposed a coordinator through one connection could do so here. The test shows the single turn, not a takeover.

**Cause.** The time limit covered only new calls.

**Fix.** The state machine has no clock, so it counts: a parked claim costs 20 plus the undrained runs, and it answers up to a cost of 5,000
between two runs of its timers. The others keep their order. A claim that stays parked costs nothing, and
[each processor's first claim](../workers/idle-claims-starve-other-processor.md) is exempt from the limit.

**Cost.** About 240 parked claims in 40 ms with few runs, and 3 with 2,000. A new claim can overtake the rest.

**Test.** `tests/unit/registry/test_claim_bursts.py`.
