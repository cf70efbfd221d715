# Finishing, and reads of frames that are not reported yet

## The problem

Receivers acknowledge a frame, and the sender reports it up to 20 ms later, or much later if it is paused. The registry
answered as if it knew everything:

- 199 of 200 reads that followed an acknowledgment said "not saved".
- `finish()` fixed the frame count at the highest reported frame. Frames still in the sender's buffer were refused, and so
  was the tail of every other partition. With 400 of 1,000 expected frames it said "no gaps".
- Any run over the frames could finish them, so finishing a trial reprocessing ended the live acquisition.

## How a call learns what a sender knows

| Option | Verdict |
|---|---|
| Resolve a frame's future only after its report | Rejected on paper: ingest would stop with the registry |
| The reader asks the receivers | Rejected on paper. A receiver's copy may never have been acknowledged, and a later session may save other bytes under that number. It also cannot show a sender's buffer to `finish` |
| Wait for fresh inventories | The same objections, and it must wait for all failure domains but one |
| Wait for two further reports | A wrong first guess. A report is repeated after a lost answer, so two arrivals can be one old report |
| Each report returns the position of the last receipt | Built. One comparison of positions shows that the report was built after the call arrived. The call keeps no state |

A read of a reported frame never waits. A read of an unreported one ends with the report that holds it. Only a read of a
frame that really is not saved waits for the sender, for up to one keepalive interval if it is idle.

Status must answer while a sender is paused. Its only wrong statement was a *failed* frame that had been sent again, so it
waits only if there are failed or lost frames in an open partition, and after 1.5 s of silence lists them as pending.
Listing them as pending always was rejected: a live run that refuses frames would look healthy.

## What `finish` does with an open sender

| Option | Verdict |
|---|---|
| Block until every sender has closed | Deadlocks `finish()` inside the `with` block, which the manual allowed |
| Store every request, and apply it at the last close | A controller that finishes while the acquisition process keeps an idle sender open would wait for ever |
| The client flushes its own senders first | Does nothing for the senders of other processes |
| A whole-run sender is sealed after a fresh report, which names its highest buffered frame. A request is stored if the senders are partitioned | Built |

A stored request without a count also waits for partitions that never started, because a fast process can be done before a
slow one has connected, and for sealed ones, which may only be paused. The price is that a run with a crashed partition
stays open until somebody gives the count or says `stopped_early`.

Refusing a finish below the expected count was rejected: every partitioned sender but the last would get the error. The
rest become gaps, which can be sent or excluded.

The run that may finish is the oldest over the frame set. That needs no stored field, is right for the data of 0.1.0, and
passes to the next run when the first is deleted.
