# Packing

## The problem

A run of 1.32 M frames and 13,200 wedges takes 23.8 MB of keys and values in etcd, and 0.39 s of Python to load. A
thousand would take 24 GB and minutes per takeover.

## Options

**Pack, and unpack on a change.** Rejected on paper. Writing 24 MB back takes many transactions, so the state needs a
"half unpacked" form that is consistent after each, and every other reply waits behind them.

**A summary, immutable parts, and ordinary keys on top.** Built. The summary holds the bitmaps, so status, gaps,
scheduling and repair never read a part. A saved frame's row and a completed wedge's record never change, so a later key
never overlaps a part. Filling a gap writes the same keys as in a live run, and the next packing appends parts without
reading the old ones. Reprocessing only reads. There is no unpacking code.

## Figures

State machine against an in-memory store, one run each. One run was really packed, and its keys were cloned 999 times.

| | Unpacked | Packed |
|---|---|---|
| One run: keys and values | 23.8 MB | 7 kB with the membership of 48 receivers; 23.2 MB in 18 objects |
| 1,000 runs: keys and values | 24 GB (extrapolated) | 2.95 MB in 5,002 keys |
| 1,000 runs: load, without etcd's time | 390 s (extrapolated) | 0.45 and 0.49 s |

## Limits

- A summary grows with the irregularity of its bitmaps. Senders with interleaved partitions cost one bit per frame of the
  run for each session: 165 kB a session at 1.32 M frames.
- A live run is not packed, so its takeover time grows with its length: 4.3 s of Python at 24 M frames. The format would
  allow packing the old part of a live run.
- Parts of an abandoned packing stay on the receivers until the run is deleted.
