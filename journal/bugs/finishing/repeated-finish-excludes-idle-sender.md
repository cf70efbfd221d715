# A repeated finish excluded the later frames of an idle sender

**Found by** an independent tester (a model), without any fault.

**Symptom.** With `on_gap="exclude"`, a sender was idle for 2 s after a finish, and the finish was repeated. Of 300 saved frames, 240 were excluded for good.

**Cause.** After a finish, an idle sender ends its session with a final report. The registry took every final report for a close.

**Fix.** A session that is reopened after the finish is marked in its record. Its sender counts as closed only after `has_sent_all` or `CloseSender`.
That also holds for `exclude_gaps` on a partition.

**Cost.** A repeated finish does not exclude the unsent frames of a gateway's sender whose last session was such a one. `exclude_gaps` does.

**Test.** `test_repeated_finish_excludes_nothing_of_an_idle_sender`.
