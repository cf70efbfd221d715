# Four slow readers held a receiver's read pool

**Found by** an independent tester (a model), after a note in this journal.

**Symptom.** Beside four readers at 1.5 MB/s, another client needed about 50 s instead of 4 for 20 frames.

**Cause.** A reply kept its pooled buffer, and one of the 32 slots of its class and its share of the link's window, until its last byte was sent.

**Fix.** A reply that is sent at less than 20 MB/s while others wait for the pool, or that makes no progress for 0.5 s, releases
its buffer. The rest is read again in pieces of 512 KiB, at the reader's pace; the reader verifies every record anyway. An
operation stops counting towards the 32 slots after 1 s, and towards the link's window while it mostly waits for its reader's
TCP window. With checks every 0.25 s instead of 0.05 s, the other client still needed 75 s. Disconnecting slow readers was rejected: a worker on a slow link would
never finish a wedge.

**Cost.** The remainder of such a reply is read from disk twice, the second time outside the scheduler.

A second tester then showed that one worker behind a 2 MB/s link shrank and filled that window: another needed 25 to 56 s for a
wedge instead of 0.1 s. Its queue looks like one on the receiver's own link. So the 16 oldest replies that have run for over 1 s
do not count either. If the receiver's own link is that slow, it carries up to 16 more replies at once.

**Tests.** `tests/unit/receiver/test_slow_readers.py`, and `test_scheduling.py` beside it.
