# The close of a sender that opened after the finish excluded nothing

**Found by** an independent tester (a model). With `on_gap="exclude"`, after `finish(200)` and then a sender that omitted frame 7, wedge 0 got no grant.

**Cause.** The final report carried `has_sent_all` only in a session that had been reopened.

**Fix.** It is also set if the run was finished when the sender opened, and its partition had no saved frame.

**Rejected.** Setting it for every late sender would let one that fills a single gap exclude, for good, all others that a crashed sender left.
Those still need a repeated `finish` or `exclude_gaps`.

**Test.** `test_close_of_the_first_sender_excludes_its_unsent_frames_if_it_opened_after_the_finish`.
