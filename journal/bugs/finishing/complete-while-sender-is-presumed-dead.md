# A run read as complete while its sender was only presumed dead

**Found by** the author of the finishing rules (a model), while listing their limits.

**Symptom.** A sender was paused across a takeover, or cut off. After 10 s without a connection `finish` fixed the count at its last
report, and the run was complete until the sender returned with higher frames.

**Cause.** A timeout and the exit of the process gave the same state of the sender.

**The conflict.** No timeout may end the wait for frames that may exist, but the short last wedge of a crashed sender needs a frame count.
A dead host and a partition look the same, so no rule waits for one and not for the other. The count is therefore fixed, and only completeness waits.

**Fix.** The session records whether its sender was given up without a FIN or RST on a direct connection. A derived count is then uncertain,
unless it reaches `expected_frame_count`. Every saved wedge is processed, and `run finish --frame-count` confirms the count.

**Cost.** One confirmation after a sender's host has failed, or after a crash that the active coordinator did not see: during a takeover,
before a restore, or behind a relay. The frames of a returning sender past the count are still refused, with an error.

**Left open then.** A firewall or proxy that resets the connection of a live sender, and also keeps it from every receiver, causes the same events as
a crash. That run is complete [until the sender returns](../archive/refused-frames-of-returned-sender.md). The only remedy is a confirmation after
every crash, which would break programs that finish such a run and wait for it.

**Tests.** `test_run_is_complete_only_if_no_timeout_has_given_up_its_sender`, `test_run_is_not_complete_after_a_sender_presumed_dead_returns_with_refused_frames`.
`test_run_is_not_complete_while_a_sender_is_cut_off_by_connection_resets` is expected to fail.

**Later.** Fixed: [only a declared count is final](../../decisions/declared-counts.md) now, and `test_run_is_not_complete_while_a_sender_is_cut_off_by_connection_resets` passes.
