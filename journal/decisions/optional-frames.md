# Gaps are made optional, and only a result excludes them

## The problem

An exclusion of a gap was permanent, and was copied to each stage and reprocessed run. A copy that was made too early cost a
frame, so the registry tried to tell when a frame had *finally* become a gap: whether its sender was idle or closed, whether
that sender's process had been seen to exit, and whether it might reconnect after a takeover. Exclusions were pending, overdue
or inherited, and a timer examined them again. Four known issues remained, in both directions: a frame that a live sender saved
later stayed excluded, or a reprocessed run waited for a frame that nobody would send.

## Options

| Option | Result |
|---|---|
| Keep copying, with better evidence of a sender's exit | A takeover or a relay hides the exit, so the evidence does not exist |
| Store the omitted frames in each result | Every status, and each export of gaps, would have to read packed results |
| Exclude at the grant | A second grant, after a failure, would omit a frame that has been saved since, or exclusions would have to be undone |
| **Look up optional gaps, store the omitted frames in the lease, and exclude them at the commit** | Chosen |

A statement that a gap is optional is stored once, for the run that it names. Every other run looks it up. Reported gaps under
`on_gap="exclude"` need no record at all. Being wrong about a sender now costs nothing until a grant, and at most the frames of that grant.

Three cases still write exclusions outside a commit:

- **A skipped wedge.** The watermark passes it, so its frames must not return. Processing such a wedge later was rejected, because a reader
  who follows the watermark would miss its result.
- **The deletion of a run** hands its statements to the runs that looked them up.
- **A withdrawn declared count** excludes the rest of a last wedge that was already granted.

A wedge that has been granted once waits for no frame again. Otherwise a failing wedge would leave its retry queue and its backoff when a sender opens.

## What cannot be known

An operator makes frame 20 optional while its sender is idle and has no registry connection. In one history that sender has
exited. In the other it saves frame 20 after the wedge has a result. The registry receives the same messages until then. If the wedge
waited, it would wait for ever in the first history, against the operator's statement. So it is granted. In the second history the
frame is saved, archived and listed as late, with a warning that names `run reprocess`
(`test_frame_that_an_idle_sender_saves_after_the_result_of_a_reprocessed_run_is_late`).

## Cost

Microseconds of CPU for one call, through the unit tests' harness, which includes the encoding and an in-memory store. Runs of 3,000
wedges of 100 frames, with one report for each wedge, measured once on a loaded 32-core machine. Two runs of the plain case differed by up to 20%.

| Run | Report, 0.3.3 | Report, now | Commit, 0.3.3 | Commit, now |
|---|---|---|---|---|
| No gaps | 334 | 335 | 119 | 113 |
| A reported gap in every second wedge | 872 | 661 | 131 | 256 |
| Count declared before the first frame | 351 | 444 | 120 | 123 |
| Both, with 13,200 wedges | 963 | 1,009 | 134 | 298 |
| With a stage | 337 | 437 | 308 | 356 |

The write of an exclusion has moved from the report to the commit.
