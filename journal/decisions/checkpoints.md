# Checkpoints, and lost parts

## The problem

Only a finished, drained run was packed ([packing.md](packing.md)). With 24 M frames in an open run, a takeover took 8 to
12 s, the coordinator held 740 MB and etcd 530 MB. One failing wedge kept a whole run in etcd for ever. And a packed frame
table had two copies, so losing two receivers made frames unreadable that had good copies elsewhere.

## Options for the summary

| Option | Verdict |
|---|---|
| Rewrite the one summary of a collection at each checkpoint | Rejected on paper. Two interleaved senders cost 6 MB of bitmaps at 24 M frames, over the 4 MiB of a transaction's group, and the bytes written grow with the square of the run |
| A snapshot of the whole coordinator on the receivers | Rejected on paper: a takeover would need receivers |
| One immutable summary for each part | Built. The summary of format 1 is simply the first of them, so nothing is migrated |

A job used to be abandoned when its run changed. That was also a bug: an exclusion made a drained run live again without
changing the version that the job compared, and the summary then erased a new result (1 simulation seed in 1,000). A job now
takes a fixed prefix of immutable entries, so nothing can invalidate it. The simulation packs parts of 1 to 6 entries, so
most of its seeds checkpoint while frames and results arrive.

Three things had to change with it. A written part goes into the cache, because workers are seldom far behind. A claim
with no wait now outlasts the read of a part; before, `while lease := claim_wedge(timeout=0)` ended early on a packed
frame set. And the cache fell from 128 to 24 MiB, so a call pins its parts while it waits: frames sent in random order
spread one page over every part, and the reads would otherwise evict each other for ever.

## Figures

`python -m benchmarks.scale.state_machine takeover N`: the real state machine, with no etcd and no inventories, once each,
on a busy machine.

| Frames in the open run | Keys | Their values | CPU time to load | Memory that loading adds | Whole process that served the run |
|---|---|---|---|---|---|
| 24 M | 1,404 | 0.2 MB | 0.04 s | 2 MB | 122 MB |
| 200 M | 4,338 | 1.5 MB | 0.09 s | 6 MB | 128 MB |

## On a real cluster

| Measurement | Machine | Takeover: killed, hung | Coordinator | Last tenth's rate over the first's |
|---|---|---|---|---|
| `24m-frames` | Load average 60 to 170 | 1.28, 1.54 s | 129 MB | 1.48, which is the other jobs' doing. The servers' CPU time for a frame went from 105 to 88 µs |
| `1000-runs` | Load average 130 to 170 | 2.66, 2.87 s | 161 MB | |
| `1000-runs`, two takeovers of each kind | Load average 80 to 100 | 2.82 to 2.96, 2.67 to 3.16 s | 162 MB | |
| The same, with the cheaper loading below; three of each kind | Load average 45 | 2.80 to 2.98, 2.58 to 2.75 s | 164 MB | |

Loading 1,000 runs is 27,003 keys, 22 MB and about 0.8 s of CPU time on the busy machine, of which requiring the 24,000 parts was the
largest share. With one step for each series in a page, loading took 0.89 and 0.95 s instead of 1.22, of which about 0.35 s is the model store.
Replacing the summaries of a finished run by one would leave 5 keys
of 27. It was not built: a merged summary knows only the bounds of each part, and the recovery of a lost part needs its exact numbers.

On idle VMs, `1000-runs` with two takeovers of each kind:

| Source | Takeover: killed, hung | Coordinator | Longest pause in grants after a receiver is lost |
|---|---|---|---|
| Before, one pair profiled | 1.87, 2.07; 1.90, 2.05 s | 160 MB | 0.40 s |
| A long series counts as several in a step of the assessment; another VM, beside three capacity controls | 1.98, 1.96; 1.83, 1.95 s | 160 MB | 0.17 s |

So most of the earlier miss was the busy machine. The failure detector needs about 0.9 s, and loading 0.45 s of CPU time, with no function above a fifth of it.
The assessment after the activation took more than the loading, in steps of 200 series whatever their length. Shorter steps halved the pause after a loss; their gain in the takeover is within the noise.

**The takeover is at its target of 2 s with no margin, and time and memory still grow with the runs kept** (about 80 kB each). Merged summaries would
lower only the slope, since each run also has bitmaps in every inventory. Not built either: a standby could load while its detector counts, which would hide up to 0.6 s.

On an idle VM, `24m-frames` gave 73,400 frames/s in the first tenth, 78,700 in the second and 83,900 in the last: a ratio of 1.14, or 1.07 without the
warm-up. The servers' CPU time for a frame went from 61 to 52 µs. A time limit ended that run after its stream, so it has no takeover and no check of its results.

Two tests count every container that the coordinator and a store's catalog can reach, before and after further runs are deleted and
further frames dropped. Only the part cache and the scheduler's credits grew, and each has a limit.

## A part that cannot be read

| Option | Verdict |
|---|---|
| Rebuild the whole part from the receivers' descriptions, and cache it under the old pointer | Rejected on paper: the result is wrong as soon as a receiver returns |
| Ask receivers for the rows that a call needs, and append them to the frame log like a report | Built. The next checkpoint packs them again |

A frame that is lost together with its row gets a row of size 0, which is never stored. Two first guesses were wrong:

- Such rows were given out only if every receiver was up. One frame on a receiver that was down then failed the read of its
  whole page, and blocked every later grant of its run. Only a sender needs that caution, because it takes size 0 to allow
  any bytes.
- A part was given up when every receiver was up and none listed it. The simulation showed read errors on all copies that
  later ended. It is now given up only when each of its rows is stored again.

The part of a run cannot be rebuilt, because a receiver does not know the wedge of a result. Its wedges are listed as lost
results.

## Limits

- A part has up to five copies of 16 bytes a frame, which matters for frames of under a kilobyte.
- Interleaved partitions cost the coordinator one bit for each frame of the run and each session.
- A takeover still loads a few keys for each run that is kept, and one for each wedge that has failed and has no result.
