# A finish during the seal of a closed sender excluded nothing

**Found by** an independent tester (a model). With `on_gap="exclude"`, a `close` timed out, so its session was sealed. A finish in the
last 40 ms of that seal left the unsent frames as gaps for good.

**Cause.** The count is fixed once every frame is listed, which can precede the end of the seal. The frames were then still pending,
and the close, which preceded the finish, had scheduled no exclusion.

**Fix.** The transaction that fixes the count schedules the exclusion for each closed sender whose session is still being sealed.

**Limit.** The gaps of a crashed sender whose seal has not ended need a repeated finish with `stopped_early`:
`test_stopped_early_during_the_seal_of_a_crashed_sender_excludes_its_unsent_frames` (xfail).

**Test.** `test_finish_during_the_seal_of_a_closed_sender_excludes_its_unsent_frames`.

**Later.** Fixed: [gaps are now optional](../../decisions/optional-frames.md) in place of being excluded by the finish, and `test_stopped_early_during_the_seal_of_a_crashed_sender_excludes_its_unsent_frames` passes.
