# One flipped bit in a message lost an acknowledged frame

**Found by** an independent tester (a model), with a proxy that flipped one bit behind TCP's checksum.

**Symptom.** A flip in the frame number of a `WriteBatch` stored both copies under another number, and the sender
acknowledged the right one. A flip in the checksum of a report made the registry pin a checksum that no copy had. Either
way 1 of 200 acknowledged frames was unreadable, in the second case under status "ok".

**Cause.** Only payloads had a checksum. The messages that say what a payload is had none.

**Fix.** The framing of every message has an XXH3-64 checksum, and the complement of its length, so that a corrupt length
does not make the reader wait. A mismatch ends the connection, and every caller already repeats its request then.

**Cost.** 12 bytes and two XXH3 calls a message. It is part of protocol 3.

**Tests.** `tests/faults/test_corrupt_messages.py` and `tests/unit/protocol/test_message_checksum.py`.
