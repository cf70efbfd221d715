# A doubt during an outage of the registry was lost with its gateway

**Found by** a review. The gateway waited 10 s for its pause, and then saved the frames. If it was killed, the registry adopted them, and granted their wedges.

**Cause.** The doubt existed only in the gateway's memory, while the frames were durable.

**Fix.** After 1 s without an answer, the gateway stores a marker on two receivers, and only then sends further frames. The registry pauses the run when a receiver lists it, and adopts no frame of such a gateway while the marker could still be unlisted.
The marker has constant bytes and the id of the frame set, so it needs no new id, and the registry never reads it.

| Option | Verdict |
|---|---|
| Hold the frames until the registry answers | A long outage would lose them |
| Put them into a new run that is created paused | It is atomic, but splits a run for a doubt that its end usually withdraws |
| Pause every run whose frames are adopted | Every killed gateway would pause a healthy run |

**Cost.** The reason after a kill is a general one. With two failure domains uncertain, the unreported frames of a JUNGFRAU's killed gateway are adopted only once one of them has answered, or with `run finish --force`.

**Tests.** `test_jungfrau_run_that_is_doubted_during_an_outage_is_paused_although_its_gateway_is_killed`, and those of the marker in `tests/unit/registry/test_pauses.py`.
