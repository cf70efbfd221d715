# A file that is put back into an earlier archive hides newer frames (open)

**Found by** an independent tester (a model). After a change of `DIR`, a lost file was put back over its successor. None of the 50 newer frames
was readable, although `*.h5.rewritten` had them.

**Cause.** Only wedge jobs of the present archive merge [that copy](bug-returned-file-erases-resent-wedge.md).

**Not tried.** A repair job would have to merge the copies of earlier archives too, after a probe of their mounts.

**Test.** `test_frames_stay_readable_after_a_file_returns_to_an_earlier_archive`, expected to fail.
