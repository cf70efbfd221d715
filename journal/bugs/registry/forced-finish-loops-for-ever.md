# A forced finish could keep the coordinator in one step for ever

**Found by** the simulation's long sweep. Seed 1700200418 never ended. The trigger is `finish --force` while the seal of a dead sender is blocked and less than 10 s old, for a run whose finish has taken effect or waits for partitions. A client repeats its call to each successor.

**Cause.** The call waits until the abandoned session has ended. Each time it ran again, it stored the finish again, which notified the topic that it was waiting on.

**Fix.** A forced finish that is still waiting stores nothing. And no step runs more than 16 rounds of notifications, so that another such cycle would cost time, and not the registry.

**A wrong guess.** The same loop had made `test_mutation_is_caught[delete_before_adoption]` time out an hour earlier, after a change of schedules. That was put down to a rare seed, because the mutation had needed
seed 845 before, although the traceback was in this handler. The mutation now has a scripted race, `test_deletion_before_adoption_is_caught`, which takes 2 s in place of 122.
The sweep had no limit on a seed's CPU time, so it stalled without a message. It has one now, and lifts the limit on rounds.

**Tests.** `tests/unit/registry/test_parked_calls.py`.
