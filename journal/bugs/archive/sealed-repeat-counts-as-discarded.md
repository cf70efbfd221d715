# A repeat counted as discarded after its session had ended

**Found by** an independent tester (a model). A sender and one of two receivers died just after 9 discarded frames were acknowledged again.
`iter_frames` omitted all 9, and `reprocess` excluded them for good.

**Cause.** Both waited only for active sessions, but a repeat is saved only once it has two readable copies, which can be after the seal.

**Fix.** They also wait while a receiver lists such a repeat, or two failure domains are absent and a session has reported unconfirmed repeats.

**Cost.** These calls wait for the absent receiver or for repair, up to their timeout.

**Test.** `test_repeat_on_absent_receivers_does_not_count_as_discarded`.
