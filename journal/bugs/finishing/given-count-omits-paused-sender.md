# A finish with a frame count stopped waiting for a paused sender

**Found by** an independent tester (a model).

**Symptom.** `run finish --frame-count 100` succeeded 10 s after a sender was paused with 150 further frames in its buffer. They were refused,
and the run stayed complete.

**Cause.** Only a derived count waited for the sender of a sealed session, and only senders that were given up could make a count uncertain.

**Fix.** A given count waits for each awaited sender that has fallen silent. One that is not silent yet is not asked, but it makes the count
uncertain if it returns with higher frames.

**Cost.** Such a finish needs the sender to resume or end, or `--force`, as a plain one does.

**Tests.** `test_given_frame_count_waits_for_a_paused_sender`, `test_count_is_uncertain_if_a_sender_that_the_finish_did_not_ask_has_higher_frames`.
