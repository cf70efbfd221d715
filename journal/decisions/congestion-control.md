# Keeping background traffic from refusing frames

[scheduler.md](scheduler.md) describes what replaced these controllers.

On the scale model (six receivers capped at 80 MB/s, frames of 1.1 MB, a buffer of 1 s), failover dropped nothing, but the repair
after it broke up to 47 of 262 wedges at 80% load. The arbiter of [read-path.md](read-path.md) watched the local write latency, which
a full link does not change, and its minimum of five 8 MB operations a second was five times a receiver's spare rate. On one
machine with links of 40 MB/s at 90%, it gave 141 gaps and 13 broken wedges of 57, with 17% of the bytes resent.

Batches now carry the sender's buffer occupancy and queue delay, and the receiver paces everything else by them, reads from its
cache included. All figures below are single runs on separate VMs with capped links, unless stated. Two runs of the same code
differ by a factor of two in the tail latency, so only large differences count.

## A receiver is cut off at 90% of what five can carry

Each row adds one change to the row above.

| Controller | Gaps | Acknowledgment p99 | Workers | Repair |
|---|---|---|---|---|
| Proportional-integral, and cached reads keep half of the ingest rate | 69, 26 | 2.5, 1.7 s | Keep up | 11 MB/s |
| Cached reads keep 15%, and yield at a higher pressure than the rest | 0 | 0.78 s | Get 135 of 180 MB/s | 13 MB/s |
| Repair moves 0.1 s of its rate at a time instead of 8 MB; bursts of 20 ms instead of 100 | 0 | 0.53 s | Keep up | 7 MB/s |
| Repair keeps 4% instead of 2% | 0 | 0.54 s | Fall slightly behind | Not done after 55 s |
| The reply window and the slower integral, below | 0 | 0.48 s | Keep up | Two copies after 57 s |

The first guess was that reads of workers that keep up are part of the roofline, and so need never yield: a link carries one copy
and one read out for each two copies in. That holds on average, but a sender that is behind then has no rate to catch up with.

The other design is an on-off gate (`experiments/gated_receiver.py`, as of c7a183d): no limit below the target pressure, and the minimum above it.
It needs no gain and no state.

| Controller, as of the fourth row | Gaps | Median, p99 | Backlog at the end | Two copies |
|---|---|---|---|---|
| Proportional-integral | 0 | 0.17, 0.54 s | 30 wedges after 65 s | Not after 55 s |
| Gate | 0 | 0.24, 0.75 s | 44 wedges after 50 s | Not after 40 s |

Each opening of the gate overflows the link's queue, so it gives the workers less.

## Workers join a backlog at 90%: the link has a cliff

When the outbound queue fills, it delays and drops the TCP acknowledgments of the incoming frames. Round trips rose from 3 to 65 ms,
and ingest fell from 72 to about 60 MB/s at once. A controller that hears of this 0.1 s later from the sender oscillates, with a
period of about 6 s. The last column is the rate at which the backlog was read, as a share of the spare 48 MB/s.

| Change | p99 | Share of the spare rate | Kept |
|---|---|---|---|
| None | 0.32 s | -1% | |
| A weaker proportional term, and one late frame is not a queue | 0.65 s | -60% | The latter |
| Instead a stronger one above the target, none below it, and an integral that grows slowly after congestion, as in CUBIC | 0.54 s | -67% | Yes |
| With that, a window on the bytes in transit to readers: 8 ms of the ingest rate | 0.23 s | -26%: the link idles | |
| 20 ms | 0.49 s | -26%: the cliff again | |
| 12 ms | 0.24 s | 51% | Yes |

So two rounds of tuning the gains were wasted: the fault was the delay of the signal. The window reads `SIOCOUTQ` of the sockets
that were last written, so it is clocked by the readers' acknowledgments and reacts within 2 ms. A reader that has stopped has no
byte in transit, and a reply counts for 0.1 s at most, so slow readers cannot hold the window. The best width is sharp, and was
found on these links with these frames. Elsewhere the rate controller still protects the sender, and only the workers' share suffers.

Not tried: the round-trip time of the forwarding sockets as a signal, which includes the peer's inbound queue; and a socket priority,
which needs a queueing discipline that we do not control.

## Ten trials, where single runs had looked clean

A receiver is cut off at 90%, with capped links.

| Source | Trials without a gap | Two copies |
|---|---|---|
| 1bf6241 | 7 of 7; the series was stopped early | |
| de3dbc0 | 8 of 10; the others had 137 and 11 gaps | |
| 4de5813, on other VMs | 10 of 10 | 45 to 64 s |

In both failed trials, reads and repair were at their minimum, together 21% of the ingest rate, while the sender's buffer kept
filling. The hosts had probably lost CPU time; that was not measured. The minimum exists so that a blocking sender cannot starve
the workers, and it had also applied to a sender that was about to refuse frames. Since 4de5813 it falls to a fifth once such a sender's
buffer is half full. The VMs changed with the source, so the last row does not isolate this change.

Stripes of four frames made the tail latency worse, and were reverted.

## The cost

A sender whose buffer is always full, such as a blocking one that replays a file, holds the workers to 15% of a receiver's ingest
until it ends. The receiver cannot tell whether a blocked caller loses frames upstream, so it assumes so.
