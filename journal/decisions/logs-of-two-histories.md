# The guards compare histories, not only Raft positions

## The problem

`test_rollback_halts_until_the_newest_disks_return[late receivers]` failed once on a machine with a load average of 45 to 70: 60 s after a rollback, some etcd member still ran.
The nodes' logs were not kept, so the exact schedule is unknown. The code assumed that every member receives the halt. Raft promises that only of a majority, and each
guard stopped its member 1 to 2 s after reading the halt there. Three scripted races, each of which fails on version 0.4.0:

| Race | On 0.4.0 | Test |
|---|---|---|
| A member lags when the halt is written | It runs for ever without a quorum. That is the symptom of the failure | `test_member_that_misses_the_halt_is_stopped_and_rejoins_the_newest_disks` |
| One guard stops its member up to 1 s before the others | It finds their quorum, and rejoins it with an empty log. If they stop before it has caught up, it is a lagging member | `test_guard_that_stops_first_does_not_rejoin_the_halted_quorum` |
| A node is down during the halt, and the newest disks return to the other two | **A wrong answer.** Its log has no halt and a higher term, so it was ranked first. One newest disk was started as its follower, and `list_runs` returned no run, although one was confirmed | `test_rolled_back_log_without_a_halt_does_not_outrank_the_newest_disks` |

In the third race the check against the receivers passed too. It compared positions by their order, and the rolled-back log had begun a later epoch.

The broken rule is that a term and an index order only the logs of one history. A rollback creates a second history.

## Options

| Option | Verdict |
|---|---|
| Wait longer before stopping a halted member | Rejected. A node that is down misses any wait |
| Write the halt to a file on each node | Rejected. It has the same gap, and the file would outlive a log that the operator replaces |
| Require the newest disks on every node | Rejected. Nothing would enforce it, and one disk may be lost |
| Compare the terms of both logs at one index | Rejected. Both histories elect a leader after the same copy, so they use the same term |
| Compare the registry's positions, whose epochs have a random first batch | **Chosen** |

## The rules

- The summary of a log has the last confirmed head of each epoch in its last 5,000 transactions. So it can prove that it lacks a position, also one of an earlier epoch.
  The check against the receivers uses that too.
- Within one history, a log that is at least as advanced as another has every write that the other shows as confirmed. Two logs that break this *conflict*. A log may start only
  if it has fewer conflicts than each log that it conflicts with. Two conflicting logs cannot both meet that, so the logs that start have one history. Any other log counts as an empty
  disk, and is never deleted. Two newest disks therefore outvote one rolled-back log, and one against one starts nothing.
- A log counts as halted if a halted log continues it in the same epoch. Its guard sets it aside, because the halted logs are gone once the newest disks are back.
- While no quorum runs, the guard of a running member reads the logs each second. It stops the member if they show a rollback that forbids its launch.
- No guard rejoins a halted quorum.

A node that was down throughout then waits beside the true quorum, because its log has confirmed writes that the quorum lacks. They may be only a takeover, or may be results.
The guard keeps them, and names the directory to move.

The comparison exposed a defect of the log reader. After a snapshot from the leader, the longest chain of transactions could be the one before the snapshot, so the
log reported an outdated head. That would now be a false conflict. The reader discards those transactions (`test_transactions_before_a_snapshot_from_the_leader_do_not_count`).

## Wrong guesses

- **The rolled-back registry overtakes the receivers' position before they speak.** A new coordinator starts a new epoch with a random first batch, and records where the
  previous epoch ended. The lost position is in neither range, however long it runs.
- **So overtaking is impossible.** It is possible if the coordinator does not restart. See below.

## A snapshot that includes the coordinator's memory

That coordinator continues its epoch, and writes about ten heartbeats a second. If no witness reached it until it had written as many batches as were lost, every lost position
was inside its range, and nothing halted.

| Option | Verdict |
|---|---|
| End the epoch when a receiver falls silent | It detects the rollback, but each lost receiver would cost a takeover |
| Remember the last position sent to each receiver, and halt for a higher one | It must follow disks across restarts and names, a takeover forgets it, and a mistake is a false halt, which needs a reset |
| A random nonce for each batch, inside the proof of a position | Memory grows with the epoch. A takeover forgets the nonces, and a restarted receiver has no proof |
| Skip a pseudorandom range of batch numbers whenever a receiver goes up or down, and store that range | **Chosen** (`registry/history.py`). It survives takeovers and restarts, and cannot halt falsely, because a skipped position is never issued |

The first idea skipped only when a receiver went down. That misses a receiver that was down in the snapshot and came up in the lost history. A skip of a fixed length fails too, because both histories
would then land in the same range. The length is a hash of the position, since a random generator is reverted with the memory.

A second reading found that the skips had blinded the guards, which still took an epoch for one range. After a skip, a reverted log seemed to contain the position of the newest disks.
So a guard with a newest disk deleted it to rejoin the reverted quorum, or set it aside as a log that had missed the halt, and the check against the receivers passed.
The summary of a log now has the skips among its transactions, and a rejoining guard reads the quorum's skip records
(`test_log_at_a_position_that_the_quorum_has_skipped_is_not_contained`, `test_newest_disks_start_beside_a_log_that_has_skipped_their_position_in_the_same_epoch`).

## What remains

The first two cases now halt too, unless the coordinator changes before the witness calls: see [the nonces](../bugs/registry/reverted-coordinator-accepts-every-witness.md).

**A snapshot that also includes the memory of every receiver that was up.** Their connections survive, so nothing is skipped. A worker or a sender that saw a lost position halts the registry only if it
calls before the reverted coordinator has issued as many batches as were lost.

**A lost period shorter than the timeout of a receiver.** A reverted coordinator issues positions until it finds its receivers' connections dead, within a few seconds. A snapshot that is reverted
within that many batches of being taken is covered by those positions. So are two histories that skip after exactly the same batch.

**A fork that precedes the last 5,000 transactions of the more advanced log**, if the other log ends in an earlier epoch. The summary then proves no conflict. A rolled-back registry must have served
that long without meeting a witness, which is about 8 minutes when it is idle. The coordinator still halts at the first witness, and the manual says to keep the originals of the newest disks.

**A coordinator that has read the rolled-back history, but not its halt,** halts the newest disks when they return. The manual has every node stopped first.

## A learner without a log hid the halt

The same test failed again at a load average of 200, and this time the logs were kept. One node had read the head just before the halt, and joined the others as a learner just before they stopped.
Its new log had no entry, so it was neither halted nor in conflict, and became the most advanced usable log. Every guard then reported "no registry node has a log" instead of the rollback.
Nothing started, so only the diagnosis was wrong. That the learner's log was empty is inferred from that message, because the test had deleted the data directories; a unit test with such a log gives the same message.
A log without a history now counts as no log when the reason is chosen.
