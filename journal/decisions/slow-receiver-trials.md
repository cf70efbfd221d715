# Beside a slow receiver, the others yield in trials

## The problem

One receiver delays its batches by nearly the sender's whole buffer. Each other receiver shares some batches with it, so the
lowest time to overflow that it hears is short, although its lowest delay is normal. Its reads then yield, to no avail.
[An audit](../bugs/receivers/starved-reads.md) found this in a unit test, which was marked as expected to fail.

## Why a receiver cannot know that yielding is useless

Take four receivers A to D and one sender, and compare two situations.

1. The disk of A is slow. Every batch with a copy on A takes 0.98 s, and every other batch takes 0.05 s.
2. Every disk is fast. Workers on the host of A process what they read from B, C and D, and leave A too little CPU time. Every
   batch with a copy on A takes 0.98 s, and every other batch takes 0.05 s.

The same workers make the same reads in both, and the kernel of their host acknowledges the replies as quickly. The sender measures
the same delay for each batch, so it sends the same reports. B therefore observes the same in both, and any rule makes it act alike.
In the second situation the reads are the cause, and frames are refused at the next small burst unless the reads yield. In the first,
yielding gains nothing. A refused frame is irreplaceable and a late read is not, so B must yield in both until it observes a
difference. The effect of the yielding is that difference: the delay falls only in the second situation.

## What it costs

`DelayGate` already treats each closure as a trial, and ends it after 3 s without a falling delay. The old test observed only
the first 1.9 s. Over 600 s of the same reports, with a buffer of 1 s:

| Delay of A, s | Reads of B beyond the reservations wait | All reads of B wait |
|---|---|---|
| 0.5 | never | never |
| 0.8, 0.85, 0.9 | 3.4% of the time | never |
| 0.95, 0.98 | 3.4% of the time | 3.4% of the time |

The trials last 2.9 s, and the pauses between them 15, 30, 60 and then 120 s. These are figures of the monitor on a virtual clock,
with constant delays; no trial on real links was made.

## Options

| Option | Verdict |
|---|---|
| Derive the time to overflow from the lowest buffer depth and the lowest delay | Rejected earlier: reads no longer yield to a second sender that is 0.03 s from refusing frames |
| The same for each sender apart | It has no such defect, but it does not yield in the second situation above |
| Keep the trials, and state them as a limit | Chosen |

`tests/unit/flow/test_slow_receiver.py` checks the length of the trials and of the pauses.
