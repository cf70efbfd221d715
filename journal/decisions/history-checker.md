# The history checker

## Problem

The five promises have to be checked from outside, on histories of 1.32 M frames and 200 worker processes, recorded on
hosts whose clocks differ and whose processes are killed at any instruction. The checks were derived from the promises
and the public interface, not from the implementation.

## Decisions

**A final read-back instead of a linearizability search.** A frame and a result are each written once. So the read-back
gives the one value that every earlier answer must agree with, and what remains is order in time: watermarks, counts and
tokens. That is a sort and a sweep. A general search was not built.

**Results are random bytes.** With a deterministic result, a stale attempt and the winning attempt are equal, and a
commit that overwrote the winner could not be seen. Each attempt therefore returns random bytes, and records their digest
with a digest of the frames that it was given. The worker's log ties that digest to a token.

**A pause does not prove that a lease expired.** Expiry is frozen while the registry is unavailable, so "paused for
longer than the lease, therefore refused" is not a promise. A token counts as stale once a release returned, a renewal
or a commit was refused, the wedge's history shows a revocation, or a greater token was granted. These rules need no
clock. A registry that never expired a lease would pass them, so a history without a refused commit after a pause fails.

**Roles coordinate through the cluster.** Empty runs serve as markers, so hosts need no other channel, and a killed role
resumes from what the cluster holds. Killing both `record` commands of a five-run scenario twice with SIGKILL gave a
history with all 3,025 frames read back and no violated promise. It failed its coverage check, correctly: the restarted
lease clients never reached the `fail` behavior.

**Packed arrays, one event per batch.** A frame costs a number and a 32-bit digest when sent, an index and a 16-bit
latency when it completes, and a number and a digest when read back.

| History | Size | With gzip | Check |
|---|---|---|---|
| 1.32 M frames at 11,000/s, 200 workers | 45 MB | 19 MB | 3.3 s, 362 MB of memory |
| 99,037 frames at 1,100/s, 200 workers | 5.7 MB | 1.9 MB | |
| `random-faults`, 2 min | 2.6 MB | 0.84 MB | |

Extrapolated from the last two rows, `full-run` and `random-faults-hour` each compress to about 25 MB.

## Does it detect anything?

The unit tests corrupt one correct history in 43 ways, and each must be reported under its promise. Four bugs were also
planted in a copy of the product, and each failed its scenario on the first run:

| Planted bug | Reported as |
|---|---|
| The registry answers "accepted" to a stale commit | token was accepted, but the final result is another |
| The watermark is the number of results | a reader found no result for wedge 3 after the watermark was 4 |
| The sender ignores conflicts | frames were acknowledged with other bytes than were read back |
| The sender does not report one acknowledged frame | acknowledged frame 500 is lost |

## Mistakes

- The driver first finished a run without a sender that had not ended by the timeout. With gaps allowed, a sender that
  hung for ever would have passed. It was noticed only because such a hang happened (bugs-found-by-checks.md).
- The table first showed "ok" for promises whose run was never read back. It now shows "incomplete".
- The read-back first fetched wedge histories on four threads. Each call waits for an etcd transaction, and 13,200
  wedges made the read-back take about two minutes. With 64 threads it takes about 35 s.
- On two cores the demo rounded its wedge size down to one frame, doubled its wedges and took 84 s. Rounding up gave 69 s.

## Outcomes

One 32-core VM that other jobs kept at a load average of 30 to 55, so the latencies are not benchmarks.

| Scenario | Outcome |
|---|---|
| `three-failures` | Passed. 99,037 frames at 1,099.5/s with `on_overflow = "refuse"` and no gap; 991 results from 995 grants. The worker process that was paused for 40 s committed and was refused, as were 6 stale commits of the lease client. The backlog peaked at 400 wedges. Emission to acknowledgment: median 14 ms, p99 134 ms, maximum 195 ms |
| `full-run` at ten times the rate, with 500-byte frames | Passed. 1,320,000 frames with no gap; 13,200 results from 13,204 grants |
| `cluster-restart` | Passed, with no gap |
| `random-faults` | Seeds 1, 2, 4, 5, 6, 8 and 9 passed, with 60 to 70 faults each. Seeds 3 and 7 hung a sender in `close` (bugs-found-by-checks.md) |

## Filling gaps hid lost frames

A sender fills the gaps of its run with the same bytes. If the product had lost an acknowledged frame and listed it as a gap,
the filling restored it, and the read-back passed. An independent review showed this with the `skip-adoption` mutation, which
passed once the last frames of a run were filled too (802fe7c). Runs with `fill_gaps = "never"`, and every second run under
`"alternate"`, were not affected.

The history already tells the cases apart: a sender sends a frame that an earlier sender had acknowledged only if status called
it a gap. The checker now reports that, so earlier records can be judged again. The mutation
`skip-adoption-before-gaps-are-filled` fails with "acknowledged frames 302-399 are lost, and were sent again".

## Release times

The checker first knew only the final set of released frames, and later also the cancellations. A review by a model that wrote
none of it built five synthetic histories, and the checker passed each:

| History | Why it passed |
|---|---|
| A drop, then the release, then its cancellation | A cancellation excused every earlier drop |
| A drop, then a release that lasts | Frames in the final set were not checked at all |
| A drop of a required frame after the read-back | Later releases were unknown, so the replay stopped there |
| A new run excludes a frame, which is then discarded and restored | The run existed at the cancellation |
| A new run excludes a frame, which is then discarded for good | It was in the final set. The exclusion itself makes it a non-hit |

Coordinators now record each release and cancellation (`ReleaseChanged`), and the replay excuses a drop only while a release is in
effect. The hook sees memory, not etcd, so a takeover can undo a change. Each takeover therefore records the whole set, and later
events of an older epoch are ignored. The whole set at every change would be simpler, but grows with the square of the run's length.

Each event lists the runs over the frames, which orders it against the creation of a run exactly. The driver's clock around
`reprocess` was the other option, but that interval lasts seconds during a takeover, long enough for a result and a discard.

A real history of `dense-faults` with 2,596 changes in 25 epochs passes. With each change recorded 1 s later it has 3,481 violations,
and without the discards 22 wrong exclusions.

Not detected: a repeat that is acknowledged during a release and never cancels it. A script found none among the 309 such repeats of
three histories. Nor is a drop between a release and the etcd transaction that stores it. On an existing cluster there are no hooks, so
exclusions are still compared with the final set.
