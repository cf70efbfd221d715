# A takeover lost the exclusion that a sender's close had asked for

**Found by** the author of [that exclusion](unsent-frames-after-early-finish.md) (a model), while listing its limits.

**Symptom.** With `on_gap="exclude"`, a sender closed after the finish, and the coordinator changed while its session was being sealed.
Its unsent frames stayed gaps, and their wedges got no result until `finish` was repeated.

**Cause.** The pending exclusion was only in memory.

**Fix.** It is a flag in the session's record, set before the reply and cleared after the exclusion. A successor first waits for the
inventories, so that it excludes no frame of which a receiver has a copy.

**Cost.** One more write of the record.

**Test.** `test_exclusion_after_a_close_survives_a_takeover_during_sealing`.
