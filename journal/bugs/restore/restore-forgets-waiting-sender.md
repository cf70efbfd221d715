# `finish` omitted the buffer of a sender whose session a restore had forgotten

**Suspected by** an independent tester (a model), and reproduced with a dump from before the sender opened, and one receiver down. The
sender was killed while it waited for its next session. The run read as complete with 100 of 300 frames. A finish that was already
waiting also omitted the buffer of a live sender.

**Cause.** The extent and the state of a sender are stored in its session, so a sender without one was neither awaited nor presumed dead.

**Fix.** When such a request has to wait, the registry records the forgotten session as sealed. The count covers the request's
extent, a finish awaits the sender, and [its crash makes the count uncertain](../registry/quota-forgets-buffered-frames.md).

**Limits.** Frames that a crashed sender accepted during the wait are not gaps: the count is only uncertain. A sender that dies before
the restored registry has its run and can record its request leaves no trace of its buffer, so [the count is uncertain](../finishing/count-omits-unreported-extent.md).

**Rejected on paper.** Refusing a waiting request, so that each repetition has a new extent. That delays every slow reopening, and a
crash between two repetitions would give a certain count with an old extent.

**Test.** `test_count_covers_the_buffer_of_a_waiting_sender_whose_session_a_restore_forgot`.
