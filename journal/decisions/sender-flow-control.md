# Slow receivers, and overload

## The problem

On capped links a cut receiver cost 17% in resent bytes, and gaps. The old rule stalled a *route* that was silent for four times the
median latency. A receiver has six inbound routes, and TCP shares a full link unevenly, so busy routes were taken for dead. The
resent bytes then caused the overload. A slow receiver was first given a full window and then stalled. At 110% load, refusals
scattered over nine wedges in ten.

## What changed

- **Silence is judged for a receiver, not a route**, against the longest recent pause between any two answers of a typical receiver.
  Latency grows with the queue, and a pause does not, so a dead receiver is found as fast at saturation as when idle. The minimum
  fell from 0.2 to 0.125 s.
- **A receiver that is behind is passed over**: if its oldest copy is three median latencies old, or it owes half as much again as the
  least loaded one. That resends nothing. If the primary is passed over, the secondary takes its place, which is where readers ask next.
- **A wedge with a refused frame is broken.** Its unsent frames go last, and give way to frames of intact wedges.
- **In overload, half of a full buffer stays unsent.** The receivers' credit exceeds a 1 s buffer on such links, so otherwise every
  frame would be in a socket, and none could be shed.
- **Partitions share their gaps** through the receipts of reports. Eight senders that each shed 9% of the wedges independently would leave
  47% whole. That figure is computed, and the remedy is tested only in unit tests.

Windows of rate times a target delay were considered and not built. A fixed delay collapses on a disk whose sync takes longer, and a
measured minimum drifts upward under saturation. Comparing receivers with each other needs neither.

Shedding first took the newest sheddable frames. The oldest then lingered: the worst acknowledgment took 5.2 s at 110% load.

## Measured

`python -m benchmarks.scale_model --receiver-rate 40e6 --frame-size 550000 --seconds 20 --fault-seconds 6 --wedge-seconds 2
--buffer-pool 512MiB --data-directory /dev/shm` on one busy machine, one run each. The changes were measured together, not each by itself.

| Case | Before | After |
|---|---|---|
| `--fault cut-receiver` | 141 gaps, 17% resent (a 30 s run) | No gap, 1.3% resent, worst acknowledgment 0.77 s |
| `--fault slow-link` | 9 to 16% resent (separate machines) | No gap, 0.6% resent, worst 1.4 s |
| `--load 1.1` | 7 to 13% of wedges whole (separate machines) | 44 of 48 |
| `--load 1.1`, again, at a load average of 100 | | 40 of 48 |
| `--load 2`, at a load average of 60 | 1 to 2% (separate machines) | 40 of 87 |

## The outbound link

The policy balanced only the inbound side, and counted a late forwarded copy against its target. A primary sends each frame out twice, so its
outbound link fills as soon as it gets 11% more than its share at 90% load. Its forwarded copies were then late on every other receiver, all of
those were passed over, and it got still more.

- Only a receiver's direct copies now make it behind by their age. A late forwarded copy excludes that pair of receivers.
- A receiver that has half as many copies again to forward as the mean is passed over as a primary, and still takes second copies.

The two rules were measured together: 87.3% of the wedges whole at 110% load instead of 82.9%, and 207 to 211 MB/s of reads and repair at 90% instead of
159 to 213. [scheduler.md](scheduler.md#repair-overload-and-the-outbound-link) has the trials.

## Open: latency at 97% of a link

With 4.5 MB frames, a 3 s buffer and workers, there was no gap, but the median acknowledgment took 0.8 s and the worst 2.3 s. The guess was
that three parallel streams delay each other on a slow link. One stream to each receiver gave 1.1 and 3.0 s, in one run, so it was not kept.
It has not been measured since the outbound link is balanced too.
