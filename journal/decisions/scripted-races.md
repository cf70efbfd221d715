# Scripts in place of pinned simulation seeds

## The problem

Each rare failure of the simulation had been kept as its seed. A seed is a whole schedule, so one more registry write moved it
off its race. The tests had decayed in four ways: two seeds ran only with prompt repair disabled, two ran with patches that restored
old schedules, four searched up to 100 reseeded continuations for their event, and some asserted nothing, or only an event that most seeds have.

## Options

| Option | Result |
|---|---|
| Search for new seeds after each change | A race shows about once in 100,000 seeds, and the next change loses it again |
| Raise the probability of each race among random faults | Does not show that the race occurred |
| Unit tests of the state machine alone | They lack the oracles on disks and files, which found these faults |
| **A script in the same world, without random faults** | Chosen |

A script waits for an event, acts within it, and fails if a step does not occur. The seed still varies latencies, intervals and the number of
coordinators. Each of the ten scripts runs on the unchanged product, with all oracles and the final audit.

| Script | Replaces the seeds |
|---|---|
| `GapThatOnlyTheStageExcludes` | 1000000160 |
| `CommitInTheTransactionThatDeletesTheParent` | 1001015776 |
| `DeletionDuringAWedgeJob` | 1149, 7041046 |
| `OldestFileLacksAReleasedFrame`, `OldestFileLacksAStoredFrame` | 7093923, 1661 |
| `QuarantinedRepeatOfADiscardedFrame` | 2980 |
| `RepairOfARepeatWhoseSourceIsThenQuarantined` | 9160737 |
| `LateReportWhileTwoDomainsAreDown` | 15016043 |
| `DrainDuringAStalledDrop` | 1991 |
| `CorruptLastCopyOfAnUnacknowledgedFrame` | 13142664, 13172203. The corruption and the loss of the other copy are simultaneous, so prompt repair stays enabled |

Two first attempts failed for reasons of the model: the user drew `on_gap="exclude"`, which removed the gap, and 18 frames overflowed the buffer of a sender in 3 of 40 seeds.
