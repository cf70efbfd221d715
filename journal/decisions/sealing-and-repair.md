# Sealing and repair

## The problem

The registry learns of a frame from its sender, and of its copies from the receivers, by separate paths with different
delays. It must say when a frame has too few copies without false alarms, and must recover the frames that a dead sender
had acknowledged but not reported.

## Counting copies

An address (collection, origin, number) fixes a record's content, so `required & inventory` is exact. Copies are two
bitmaps per series, "in one failure domain" and "in two", computed only over the numbers that changed.

A report arrives before the inventories that mention its frames. A fixed delay before judging them would be wrong under
overload, so positions are used: a record is judged once every live receiver has sent a complete inventory after applying
a directive from the batch of the report or later. The cost is that zero under-replicated frames can also mean "not
counted yet". Status therefore has `uncounted_record_count`.

Measured on the state machine alone, with 48 receivers and 1,000 packed runs of 1.32 M frames, on a busy shared machine,
one run of each version:

| | First version | Now |
|---|---|---|
| Apply 48 full inventories after a takeover | 2.6 s | 1.4 s |
| Cluster status just after a receiver is lost | 1,388 ms | 109 ms |
| Longest timer step during repair | 314 ms | 86 ms |
| Processor time per second, when nothing changes | 0.03 s | 0.04 s |

The first version recounted everything inside the status call, which blocked the loop for longer than a standby waits
before it takes over. Counting is now done in bounded steps, and a receiver that comes or goes flags its series without
copying bitmaps. At this size the cluster totals converge over a few seconds; the status of one run is exact at once.

The next limit is planning. With every task failing, it used a whole core at this size (before series with nothing
left to assign were skipped; not measured since).

## Sealing

The argument is at the top of `registry/sealing.py`. These cases shaped it; each is a test in `test_sealing.py`.

- A directive built just before the seal can be confirmed in the same batch. A receiver has answered only if its applied
  position is strictly after the batch of the seal.
- "All domains but one" fails if a second domain lost its copy. Sessions therefore record, durably, the domains that
  lost a disk. A changed disk id is not the only sign: a rolled-back disk keeps its id, and `drain --dead` has none.
  All three count. A rollback is seen only by a coordinator that had the earlier inventory.
- That mark would block sealing for the rest of a long session, so it is cleared after 10 reports over 10 s. This is a
  heuristic: it assumes that a sender which reports that often has reported its earlier acknowledgments.
- With full disks, a frame with one copy never gets a second, and would block `finish` for ever. If every domain has
  answered and none lost a disk, the frame cannot have been acknowledged, so sealing ends without it after 10 s.
- A receiver that returns late may hold other bytes for a frame number that a newer session is writing. Nothing is
  adopted into a held partition.

## Repair

Tasks are given to a target when it syncs: up to 16 of at most 48 MB, each from the least busy source. Fast targets take
more, with no global plan to keep current. A failed task backs off that pair of source and target. No other planner was
built.

A drain also moves frames that are acknowledged but not yet reported, and results that are stored but not yet committed.
Otherwise it could retire a receiver just before one of its records became required. [replica-reconciler.md](replica-reconciler.md)
continues from here.

## The fall from 71% to 62% of the raw write rate

The manual gave 1.40 GB/s (71%) for `python -m benchmarks.suite repair` at 360814c, and 1.25 GB/s (62%) at b585ec3. Each was a single
run, in which repair lasted about 2 s, so one sync interval of 0.2 s is as large as the difference. No commit between them touched the
planner or the copy path. 360814c and 0490d7a were then run alternately on an idle 32-core VM:

| | 360814c | 0490d7a |
|---|---|---|
| Idle repair, GB/s | 0.42, 0.43, 0.42, 0.48 | 0.42, 0.42, 0.42, 0.44 |
| Raw write rate, GB/s | 5.3, 5.1, 4.4, 4.4 | 5.4, 4.5, 4.1, 4.2 |

The code had not become slower. The ratio moved by a third within these eight runs, because the write rate drifted while repair did
not follow it. That suggests that repair is bound by reads on this disk, for which the write rate is the wrong reference.

0490d7a and the reconciler were compared only on a heavily loaded machine, with 0.7 GB to repair, in nine alternating pairs: medians of
1.08 GB/s (0.73 to 1.33) and 0.99 GB/s (0.49 to 1.33). That does not exclude a small loss.
