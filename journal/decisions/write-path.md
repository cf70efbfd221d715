# The write path

## The problem

A frame must be synced on two receivers at 9.9 GB/s, from Python, and a dead or hung receiver must cost no frame.

## The roofline

| Resource | Cost of one acknowledged byte or frame | Limit on the 32-core VM |
|---|---|---|
| Disk | 2 bytes written | 2.0 to 3.6 GB/s raw, so 1.0 to 1.8 acknowledged |
| Loopback TCP | 2 hops | 28 to 29 GB/s raw, so 14 |
| Memory | 3 checksum passes, 4 kernel copies (3 with vmsplice), 2 DMA reads: 13 bytes of traffic, or 11 | Raw TCP moves about 115 GB/s of traffic, so 9 to 10 GB/s if caches absorb no more of ours than of its. An estimate |
| System calls | For a 9 MB frame: 1 send, then on each receiver a poll, 3 receives, a write, a sync and a reply | Negligible at 1,100 frames/s |
| Syncs | One for each group of up to 16 MiB | At most 370 a second on each receiver at the full rate |
| GIL | About 15 µs for each frame in the sender, whatever its size | 65,000 frames/s; 0.9 ms are available for a 9 MB frame |

So the disk limits large frames here, memory limits them without a disk, and the sender's GIL limits small ones.

## Decisions made by reasoning

**The sender is the only one that fails over.** The first design had the primary retry its secondary. That is a second copy of
the policy, on a node that cannot tell its own broken link from a dead peer. Now the primary forwards once and reports each
copy separately, and the sender counts copies. Fan-out is then the same code with no `forward_to`, and a broken link between
two receivers makes just that pair fan out.

**Store, then forward.** Forwarding while receiving would save about one transfer of latency (4 ms for 9 MB, below). But a
sender that pauses in the middle of a frame would leave the stream to the peer in the middle of a message, and that stream
carries other senders' batches. Not built.

**An address fixes its content.** A record is (collection, session, number). A bitmap for each session is then an exact
inventory, even when an unacknowledged frame and its replacement have the same number, and repair needs no checksums.

**The stripe size follows from the frame's size**, which the registry pins with the checksum. A per-run stripe size would have
needed a size hint before the first frame, and would be wrong for runs of mixed sizes. It costs 4 bytes a frame.

**Seals are not stored on receivers.** A receiver takes no write until it has had one directive, which lists the open sessions.
The cost: a receiver that restarts during a registry outage serves only reads.

## Forwarding against fan-out

`python -m experiments.data_path forwarding`, discarding store, three alternating runs. The first predates vmsplice.

| | Forward | Fan out |
|---|---|---|
| Peak, GB/s | 9.7, 8.7, 10.9 | 9.1, 6.9, 9.5 |
| With the sender's link capped at 1.25 GB/s (in user space) | 1.24 each | 0.62 each |
| Sender core-s/GB | 0.47 to 0.52 | 0.83 to 0.95 |
| Receiver core-s/GB | 0.97 to 1.16 | 0.63 to 0.74 |
| Median latency at 20 frames/s, ms | 11.0 to 13.5 | 8.4 to 8.9 |

Forwarding stays. Fan-out is 3 to 5 ms quicker and halves what the detector's link can carry. It remains available as
`FailoverSettings.is_forwarding`.

## Fixed against adaptive timeouts

`python -m experiments.data_path timeouts`, three alternating runs. In the overload, all receivers also pause together for up
to 0.6 s, as on a shared disk. The adaptive timeout is four times the median latency of the other receivers, and at least 0.2 s.

| Timeout | Worst latency when one receiver hangs, s | Bytes resent in overload | Overload, GB/s |
|---|---|---|---|
| Adaptive | 0.31, 0.27, 0.30 | 0 | 0.73, 0.71, 0.72 |
| Fixed 0.2 s | 0.30, 0.26, 0.25 | 16%, 15%, 15% | 0.74, 0.66, 0.71 |
| Fixed 1 s | 1.15, 1.12, 1.23 | 0 | 0.73, 0.64, 0.75 |

Adaptive has the short stall of one and the waste of the other. The waste did not lower the rate here, because the disk was
idle during the pauses. A heartbeat for each stream was considered as a second detector and dropped: silence on a route with
work outstanding covers hangs, partitions and stuck disks alike. On hosts whose speeds differ by a factor of two, a saturating
sender still resends 4 to 33% ([scale.md](../measurements/scale.md)). That is open.

## Wrong guesses

- **Stalls of 5 to 20 s in several benchmarks were not ours.** The raw disk of the VM falls from 2.5 to 0.5 GB/s after about
  25 GB, and recovers when the files are deleted. The benchmarks now write about 20 GB each, and the sustained measurements
  take their roofline over the same volume.
- **Deleting a run stalled a live one for 2 s.** The file system is mounted with `discard`, which is the likely cause. Pacing
  the deletion was rejected: a user who deletes to make room needs it to outrun ingest. The operations page advises against
  that mount option.
- **More credit did not help.** 300 MiB for each receiver gave 7.6 and 7.5 GB/s, against 8.4 and 8.6 with 107.
