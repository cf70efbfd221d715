# Giving up the last copy

## The problem

Version 0.2.0 released a frame only when every run had its result, and never released results. An unattended shift on
receivers of 100 MB stopped in four ways, and each time status advised the command that was already running. It also
deleted too easily, through three code paths with three ideas of what is safe.

| Case, on real processes | 0.2.0 | Now |
|---|---|---|
| No workers, 3,000 frames | about 1,340 saved | 3,000 |
| One reported gap in 100 frames, 6 runs | the third stalls | 6 |
| A gateway series with gaps, larger than the receivers | deadlock | 3,070 of 3,070 images |
| Results of 30% of the frames' size, 20 runs | about the 14th stalls | 20 |
| `run delete` after a restore, with one of two receivers down | 200 frames erased | refused |
| `run delete` after `--keep hits` and `--forget` | 990 frames erased | refused |
| A threshold that marks no hit | the run is destroyed | archived whole, with a warning |
| Repeats of released frames | acknowledged, then dropped | readable |

## One decision

`LastCopyGuard.select_removable_records` takes what was just read from files, and returns what may go. Its refusals have a
scope. The first draft refused everything while any frame of the run awaited adoption, or any receiver was down. Both
deadlock: adoption needs a second copy, which needs space, which needs a release. So a release is refused only for the
wedge concerned, and a dead receiver refuses only a deletion, which also removes what the registry has never heard of.

## The order of releases

| Option | Verdict |
|---|---|
| Oldest first, processed or not | Simple, but one old run with a gap or a pause makes workers need the archive while processed wedges stay |
| Unprocessed wedges only above 75% | No state. But a worker outage then eats half of the space that is meant for a lost receiver |
| Unprocessed wedges above 50% when nothing else was releasable for 2 s, and always above 75% | **Chosen.** The 2 s cover the delay until receivers report freed space. Without it, idle slots run through the backlog too |
| Unprocessed wedges newest first | Not built. It spares the wedges that workers take next, but a paused old run would go last |

Results and attachments are released only while they take over 5% of a receiver. A hit list of a few bytes frees nothing, and
its release would stop every laptop without the mount from reading it.

The plan is made ten times a second, from bitmaps of frames. With one gap in each of 13,200 wedges, the loop that found their
wedges took 70 ms for each call, and the bitmap algebra that replaced it takes 0.24 ms (40 and 1.4 ms for 5% random hits).

## Repeats

A sender that sends a released frame again in the same session writes to the same address, which had the target none. The old
fix, a bitmap for each session of the frames released before it opened, missed that case and was lost in a restore.

| Option | Verdict |
|---|---|
| The sender announces repeats, or opens a new session for them | Not built. A restore forgets the announcement |
| Verify the file again before dropping any late copy | Not built. A discarded frame has no file to verify |
| Drop once what was listed at the release, and save any other copy again | **Chosen.** It persists nothing, so nothing can be forgotten |

The price is that some stale copies count as repeats: those of a receiver that is down across a takeover, and of a takeover in the
0.2 s between a release and its drop. They are archived again, non-hits too. To keep that rare, a session that has given its final
report keeps the plain target none, since each of its repeats was reported.

A copy that is not in the inventories yet, and a repair that ends after the release, look like repeats, and are told apart. So is a
report that is sent again after a lost receipt. The first answer was not to release the frames of a sender's last report. The simulation
broke that in 2 of 3,000 seeds: a paused sender reported a repeat that had been stored before the discard, and the frame counted
as lost. Now a report of released frames waits for fresh inventories, and only frames with a copy become required. It also found
that a quarantined copy of a released frame was neither a repeat nor droppable, and stayed for ever (2 of 600 seeds).

## Workers without the archive

| Option | Verdict |
|---|---|
| Let the attempt fail | Promise 3 holds by retries, but the wedges show as failing, and the worker backs off from wedges that it could do |
| A worker option that states the mount | It is wrong as soon as the mount goes |
| The client probes at the first grant that needs the archive, and names the run in later claims | **Chosen.** It is for each run, because old runs can be in another archive directory. The probe runs on a thread, since a mount can hang |

## Bookkeeping that grew

Tombstones are removed after 10 minutes, once every receiver is up and holds nothing of the collection. The latest 1,000 epoch
records are kept. A run that trickles got a summary and a part at every pause. Merging parts would rewrite objects that readers
hold, so the idle delay doubles instead with each small part from the fourth on. A closed run is still packed after the plain delay.

## A shift with everything at once

Ten runs of 500 images went through three receivers of 100 MB, with gaps, no workers at first, then a worker without the mount, two killed
receivers, a takeover, a restore and a reprocess. One run came back from the restore with 384 of its 495 frames. The archiver had
returned it from its directory after sealing had looked at the receivers' copies, and found no frame set for them. The guard refused its
deletion, but nothing adopted the frames. Sealing now keeps the series of a forgotten frame set under examination.
