# A file that is put back into an earlier archive hid newer frames

**Found by** an independent tester (a model). After a change of `DIR`, a lost file was put back over its successor. None of the 50 newer frames
was readable, although `*.h5.rewritten` had them.

**Cause.** Only wedge jobs of the present archive merge [that copy](bug-returned-file-erases-resent-wedge.md).

**Fix.** Readers fall back to the copy, in any archive. So do jobs that fetch stubs or forgotten frames from an earlier archive.

**Cost.** A read that the copy satisfies reports no loss, so the wedge file lacks the frames until the scrub or `verify` notices.

**Test.** `test_frames_stay_readable_after_a_file_returns_to_an_earlier_archive`.
