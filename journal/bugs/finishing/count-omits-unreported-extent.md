# A derived frame count omitted frames that a sender could not report

**Found by** an independent tester (a model). With a receiver down and etcd or the coordinator paused for 2 s, a sender buffered 200
frames and was killed. The run was "Complete" with 100 of 300 frames, and the count was not uncertain.

**Cause.** `close_connection` considered parked calls, but not replies that await etcd or requests that a paused coordinator reads late.
A sender that [dies before a restored registry records it](../restore/restore-forgets-waiting-sender.md) leaves no trace either, and a finish
can [precede the close of an aborted sender](frames-after-an-abort-are-no-gaps.md).

**Fix.** The registry cannot learn of those frames, so it marks the count as uncertain:

- A close of a connection no longer proves that the last report was current if etcd is 0.5 s late, or within 0.5 s after such a stall or a
  coordinator pause of 1 s.
- A session that a restore forgot leaves a derived count uncertain, unless a later session covers its last frame or its own sender closes.
- So does an aborted sender that states a higher extent after the finish.

With real processes and etcd paused, the count of 100 is now uncertain. Without the pause it is 300, and certain.

**Regressions and omissions.** Another independent tester (a model) found these in the first version:

- It trusted the extent of a master file, which an open run has too, and the close of another partition. Now only the session's own close counts.
- It discarded the closes just before a stall. That made the count of a flushed sender uncertain, and hid the exit of an idle sender from
  the inheritance of exclusions. Each close is now kept, and marked when it arrives.
- It missed an etcd stall of 0.85 s.

A third independent tester (a model) found two correct counts that were marked as uncertain:

- The extent of a master file includes trailing reported gaps, so it looked like a forgotten sender. Known gaps now explain that extent:
  `test_reported_gaps_in_a_master_file_are_no_forgotten_sender`.
- Open: the close of a forgotten sender is kept only in memory, and names only its last session. A takeover, or an earlier forgotten session, leaves
  the count uncertain: `test_close_of_a_forgotten_sender_survives_a_takeover` (xfail).

**Failed attempt.** Taking the stored `sender_extent` as that close. It also comes from master files and other partitions, so it hid crashes again.

**Rejected on paper.** Distrusting every close while a receipt is pending. A busy sender often has one, so ordinary crashes would be uncertain at random.

**Cost.** After a restore, a run whose sender had closed properly looks the same as one whose sender crashed. `finish(frame_count)` confirms its count.
That includes an archived run, and a sender whose close only an earlier coordinator received.

**Limits.** Frames that a sender accepted in the last 0.5 s before a crash, or during a coordinator pause of under 1 s, can be unreported. Neither they
nor a forgotten sender without any frame on the receivers or in a master file leave a trace.

**Test.** `test_count_covers_an_unreported_extent_or_is_uncertain`. Its instantaneous stall, and its crash in the first 0.5 s of a longer one, are xfail:
to the registry each is an ordinary crash.
Also `test_count_is_certain_if_a_stall_follows_the_exit_of_the_sender`, `test_close_of_one_forgotten_partition_hides_no_crash_of_another`,
`test_extent_of_a_master_file_hides_no_forgotten_crash`, `test_exclusion_is_inherited_if_the_idle_sender_exits_after_a_stall`.

**Later.** Fixed: [only a declared count is final](../../decisions/declared-counts.md) now, so the count after any crash is uncertain. Every case of `test_count_covers_an_unreported_extent_or_is_uncertain` passes, and the tests of forgotten senders went with `registry restore`.
