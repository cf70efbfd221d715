# The registry records what a later gateway must know

[Series by ids](series-by-ids.md) left three defects. Each broke one rule, and the fix is for the rule. The rejected options were rejected on paper.

## A fact about a run must outlive the process that learned it

A run is unordered if only their ids have assigned images to it. It must be flagged when those ids are proved to repeat. The gateway kept the unordered runs in a
set in memory, and after a restart it inferred from its own number of connections whether the latest run was one. So with one connection, a run that had been
resumed, and also one whose connection had been interrupted, could hold two series without a flag.

| Option | Verdict |
|---|---|
| Flag every earlier run when the proof follows a restart | It pauses correct runs of one connection after each restart |
| Infer a resumption from the run's sessions or its finish reason | A guess: an idle writer also opens a new session, and an interruption opens none |
| Store it in the metadata | Metadata is immutable, and the fact arises after the creation |
| `MarkUnordered` sets `has_unordered_frames` in the record of the frame set, before the next image is sent | Built. The set and the inference are deleted |

The mark belongs to the frame set, because a reprocessed run takes the place of a deleted original. It is never cleared. Only the first proof reads the marks: after it,
the metadata has `are_ids_repeated`, and each writer flags its own run. So a run that a user has checked and resumed is not paused again by each further series,
and the lookup needs no status call for each earlier run.

The price is one registry call for each unordered run. With several connections it follows the creation, which needs the registry anyway. A series on one connection
that becomes unordered during an outage of the registry keeps its images in the buffer until the registry returns. To send them first would lose the fact in a kill.
Runs of version 0.3.3 have no mark, and get one only if a gateway resumes them.

## A finish after silence describes only that silence

The registry applies a stored finish again whenever the last session ends. That is right for a user's finish: a sender that returns gets its short last wedge processed.
The gateway's finish states only that no image had arrived for a time, which the next image refutes. Applied again, it released a short wedge whenever the
gateway's session ended in that series: at SIGTERM, at SIGKILL, and when an idle writer gave up its thread.

| Option | Verdict |
|---|---|
| Every new session deletes an undeclared finish | The close of a missing sender would no longer declare the count, which the manual promises |
| A new session deletes a finish with `may_lack_last_frames` | An import and users' programs pass it too, and the last wedge of their further senders would wait for ever |
| The gateway's close says that the series continues | A killed gateway sends no close |
| The request states `until_next_sender`, and the session that opens the run again deletes it | Built. A request without it, before or after, keeps the stored finish |

A writer also opens a session only to report gaps, which used to rely on the repetition. It now repeats its finish after each sender
(`test_gap_report_after_an_undeclared_finish_leaves_the_run_finished`). The schedules had missed the defect because their cluster in memory never repeated a finish.

## Only an image that a run gains can make it ambiguous

A duplicate after the declaration opens a series without a start message, which is unordered, and resumes the run. With repeated ids that flagged the run, although
it gained nothing. A duplicate after `end`, in a series that was still open, did the same. Now neither counts while every such image has an id that the run already has.
No guess is involved: if the bytes differ, the sender's comparison flags the run, and a new id flags it before that image is sent.

## Results

The same 6,000 schedules, before and after the three changes together:

| Schedules | Before | After |
|---|---|---|
| A correct run of one connection is flagged (seed 3363) | 1 | 0 |
| An image overtakes its start message, which is a stated limit (seed 3292) | 1 | 1 |
| Two series share a run within the other stated limits | 2 | 2 |
| Any run is flagged | 2,028 | 2,026 |

The first two defects occur in no count above, so scripted tests cover them, in memory and with real processes.
