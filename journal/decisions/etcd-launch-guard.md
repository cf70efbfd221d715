# The etcd launch guard

All figures are for etcd 3.4.16. Those from one machine were taken on 32 cores under other load (load average 40 to 90).

## The problem

Raft assumes that a disk never forgets. `test_unguarded_etcd_erases_acknowledged_writes` shows what happens otherwise:

1. Write 20 keys, kill member 2, and write 50 more. Members 0 and 1 hold all 70.
2. Kill members 0 and 1, and empty member 1's directory.
3. Start members 2 and 1. They form a quorum, which has 20 keys.

An old copy of a directory looks like a clean restart, so no check of a member's own disk can help.

## Options

| Option | Outcome |
|---|---|
| Refuse to start on an empty directory | Not built: it misses an old directory |
| After an outage, `--force-new-cluster` on the best log | Kept for the operator only. It discards entries past the stored commit index, and leaves one copy until the others join |
| Let every member start once all are present | Not built: two old logs can elect a leader without the newest |
| Rejoin as a learner if a quorum runs; otherwise start the newest log and only as many others as a majority needs | Chosen |

The guard stores nothing of its own. It reads the position and the voters from the WAL and the snapshot (0.2 s for
11,000 entries), because etcd answers no client before it has a quorum. `test_launch_policy.py` enumerates log positions
and running members for three and five voters, and checks that every possible first majority includes the newest log.

The costs: each restart copies the database, and between the removal and the promotion there are two voters. With one
node down, a second that restarts waits for it or for an operator.

## What went wrong on the way

**A learner stayed unpromoted for 6 s on separate machines, but not in the first local runs.** The first version asked
the learner for its index. etcd serves clients only after its request to publish its own attributes has been answered.
In a local reproduction with 11,000 entries, which makes the leader send a snapshot, that request timed out after 6 s
and was repeated. The guard now reads the learner's WAL instead. Launch to promotion: 6.5 s before, 0.39 s after. The
member still answers no client for those 6 s.

**Bootstrap took either 0.7 s or about 2.7 s.** A new member first asks each peer whether it is a member already. Our
reading is that peers that start together have bound their ports but do not answer yet, and each costs a 1 s timeout.
Members now start in turn. Five starts of a cluster with three receivers: 2.1, 4.4, 4.1, 4.1 and 3.8 s before; 2.6, 2.1,
1.7, 1.7 and 2.1 s after.

**The stored commit index trails the acknowledged writes.** After a kill, all three members had entry 11,025 and commit
index 11,024. `restartAsStandaloneNode` drops entries past that index, so plain `--force-new-cluster` would lose the last
acknowledged write. Recovery first appends a Raft state that commits the whole log. That state also raises the term by
a million, so a lost member that returns with a longer log does not outrank the recovered one.

**A halted coordinator took etcd down with it.** A coordinator exits when it detects a rollback, and `registry serve`
ended with it, but clearing the halt needs etcd. The guard now keeps running.

**The first unguarded test failed for the wrong reason.** Member 2 was killed right after its start, and the empty member
then refused to join it as "incompatible with current running cluster". The test now writes 20 keys first.

**A lost snapshot file could stop every guard.** A comparison of the log reader with etcd's `wal` and `snap` packages
found four differences, each then reproduced in `test_etcd_log.py`:

| Damage or entry | etcd | The reader, before |
|---|---|---|
| No snapshot for a log that starts after index 1 | Cannot start | Reported the last position, with wrong voters or none. With none, `decide_launch` raised `ValueError` for every guard that ranked this log first |
| A corrupt snapshot | Uses an older one | Ignored the CRC, so it reported a wrong peer URL or no log |
| A WAL file is missing between two others | Fails on the CRC chain | Read on, and reported a position that etcd cannot reach |
| A member update | Changes the peer URL | Ignored it |

The reader now reports no log in the first case, and ends the log at the missing file in the third.

## Other decisions

- Recovery works on a copy and on private ports, and raises the epoch there. On the real ports a coordinator could take
  over first and issue tokens from an epoch that a lost member had used.
- The bootstrap marker alone permits nothing: every node must also be present, and no log may have seen an election.
  A replacement host that gets the original directory again, marker included, therefore joins as a learner.
- With a majority of empty disks the guard waits, because a write may have been on exactly those.
- `--strict-reconfig-check` is off. The guard removes only a member that is down, and adds only learners.

## On separate machines

Three registry hosts, three receivers and one client, installed offline by `docs/deployment.md`, before the fixes above.

| Fault | Result |
|---|---|
| Power loss on all seven hosts | `cluster check` passed 2 s after the restart; `verify` found two copies of all 1,000 frames |
| Power loss on the three registry hosts during ingest | All three started from disk, and were voters 0.4 s later |
| A registry host destroyed and replaced | A voter 2.1 s after its command started |
| A registry node moved to another host name | Joined with a reissued certificate; showed the slow promotion |
| One host destroyed, power loss on a second | The second waited and named the first; `registry recover` took 7.5 s |

One run of 30,000 frames at 200 a second spanned the last four faults. It finished with no gap and all 300 results, and
its slowest acknowledgment took 96 ms.

## Not covered

- Two or three disks that are all rolled back look consistent. Only the coordinator's rollback detector catches that.
- One rolled-back disk together with a membership change whose commitment no surviving log shows can need three members
  in the first election, two of which could outvote the newest log. The rollback detector is the defence there too.
- Later changes: [logs are compared before a rejoin](../bugs/archive/guard-deletes-intact-log.md), and [the leader's database is verified](../bugs/receivers/corrupt-leader-spreads.md). [Removing a dead voter](../bugs/gateway/restart-with-a-host-down.md) was tried and undone.
- Other versions of etcd: see [etcd-versions.md](etcd-versions.md).
