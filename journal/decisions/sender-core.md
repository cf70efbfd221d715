# The sender as a state machine

## The problem

Nine files shared one lock and called each other through two callback interfaces. The simulation could not run them, so it ran
a rewrite, which had the same faults or other ones. Each sender had about 40 threads and 18 connections. Three faults lost data:
a repeat of a lost frame was acknowledged without a write, `close` gave up the buffer 30 s into an outage, and frames that timed
out but reached the receivers were never adopted after `close`.

## The design

Callers add frames to batches in `Intake`. One thread for each client gives batches and replies to each `SenderCore`, and performs
the actions. The simulation runs the real intake and core.

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Who refuses a frame? | The caller's thread, from counters that the driver copies from the core | A round trip to the core: it stalls the detector's thread, and deadlocks in a callback. Running the core on the caller's thread: Ctrl-C could land anywhere in it |
| Futures | A view of its batch's outcome. `__getattr__` initializes the base class when `concurrent.futures.wait` first touches it | One future for a whole batch: callers use futures as dictionary keys. Overriding `_state` and `_condition`, as before |
| The result of `send_frames` | A `UserList` that creates its futures on first use | A read-only sequence: programs append to the result |

## Repeats

| Design | Verdict |
|---|---|
| Trust the registry's list of lost frames, or of frames with two copies | Always stale: by the life of the sender, or at best by the time to notice a dead receiver |
| Ask the receivers whether they still hold the row | Needs a new request, and the copy that answers may be surplus and about to be dropped, or corrupt and unread |
| Store every repeat again | Chosen. One path, and an acknowledgment always means the same |

The price: a repeat costs bandwidth, and disk space until the old copies are dropped. It fails on full disks. It also keeps its
bytes while it waits for the registry's checksum, which [an earlier design](frames-that-wait-for-the-registry.md) avoided. Repeats
therefore have a buffer of their own, and the sender caches the rows of its last half million frames, so that most need no registry.

## Frames that timed out

The first fix marked the session as sealed at its final report. Adoption then raced with `finish`. Full sealing would block `finish`
on a dead receiver for no reason, since every acknowledgment is reported. Such a seal now waits for 2 s at most.

The real core then failed a liveness check in one seed of a sweep, which the rewrite could not have shown: it never timed out suspended
frames. Two receivers had restarted and an unacknowledged frame was corrupt, so the seal could not tell what had been acknowledged, and a
live sender waited for ever. But that sender knows. Its request for the next session now lists its unreported acknowledgments.

## The stripe size

Ingest may not wait for the registry, and no size is known before the first frame. So the sender chooses from its first frame, and the
registry keeps the first choice that is reported. If that frame is atypical, batches are still cut at 16 MiB, tiny frames still share a batch
across stripes, and a backlog still moves to other receivers.
