# A reprocessed run inherited the exclusion of frames that an idle sender then saved

**Found by** an independent tester (a model). The original excluded 200-299 in advance and was reprocessed. After `finish(300)`,
its open sender was idle for 3 s and then saved those frames. The reprocessed run completed without them.

**Cause.** After a finish, an idle sender has no session, so its unsent frames are final gaps. The
[inheritance of pending frames](reprocess-misses-pending-exclusion.md) took that for the end of the sender.

**Fix.** That inheritance omits the unreported gaps of an idle sender until it closes. So do `reprocess` and `exclude_frames`,
while that sender's client is connected. The first version of the fix missed those two. The second omitted that condition in `reprocess`, and an
independent tester (a model) showed that no later run then inherited the exclusion after a restore, or a crash and a takeover.

**Regression.** Another independent tester (a model) killed the idle sender, and the reprocessed run waited forever. An idle sender now
ends when its host has closed its last registry connection and 10 s have passed without a new one.
That tester also closed a reopened sender by an exception, and it stayed idle. A final report with `has_caller_failed` is now a close.

**Limit.** The plain close of a reopened session carries neither flag if its sender opened after the finish. That sender ends with its client.

**Cost.** A coordinator that did not see that close, as after a takeover, a relayed connection or a power loss, cannot tell a crash from
an idle sender. A run that was reprocessed before the exit then waits until the exclusion is repeated.

**Tests.** `test_exclusion_is_not_inherited_while_the_sender_is_idle`,
`test_run_that_is_reprocessed_while_the_sender_is_idle_inherits_no_exclusion`,
`test_exclusion_while_the_sender_is_idle_is_inherited_at_its_close`, `test_exclusion_is_inherited_once_the_idle_sender_has_exited`,
`test_exclusion_is_inherited_when_a_reopened_sender_closes_by_an_exception`,
`test_exclusion_is_inherited_after_an_unobserved_exit_of_the_idle_sender` (xfail for a run that was reprocessed first).

**After a takeover.** Another independent tester (a model) reprocessed a run before its paused idle sender had reconnected, and the new run excluded
frames that the sender then saved. For 10 s after a takeover or restore, `reprocess` now counts an idle sender as connected. If that sender has exited,
the new run waits until the exclusion is repeated. A longer pause still looks like an exit. Awaiting every such sender was the second version, above.
Test: `test_reprocess_before_an_idle_sender_reconnects_inherits_no_exclusion` (xfail for a pause of 15 s).

**Left open then,** as a further tester (a model) showed, and not tried. Nothing inherits when those 10 s end, so the new run can wait where 0.3.2 did not:
`test_reprocess_right_after_a_takeover_inherits_an_exclusion_if_the_idle_sender_never_returns` (xfail). `exclude_frames` lacks the same check:
`test_exclusion_before_an_idle_sender_reconnects_is_not_inherited` (xfail).

**Later.** Fixed: [gaps are optional until a result excludes them](../../decisions/optional-frames.md), so nothing is copied too early or too late (`test_reprocessed_run_processes_an_excluded_frame_that_an_idle_sender_saves_later` and `test_reprocess_right_after_a_takeover_inherits_an_exclusion_if_the_idle_sender_never_returns`).
