# A file that is put back into an earlier archive hid newer frames

**Found by** an independent tester (a model). After a change of `DIR`, a lost file was put back over its successor. None of the 50 newer frames
was readable, although `*.h5.rewritten` had them.

**Cause.** Only wedge jobs of the present archive merge [that copy](returned-file-erases-resent-wedge.md).

**Fix.** Readers fall back to the copy, in any archive. So do jobs that fetch stubs or forgotten frames from an earlier archive.

A read from a copy tells the registry. At first it did not, and an independent tester (a model) saw `is_archived` stay true for an overwritten file.

**Cost.** In an earlier archive the wedge file is not repaired, and status and `verify` count its frames as lost although they can be read.

**Tests.** `test_frames_stay_readable_after_a_file_returns_to_an_earlier_archive` and `test_read_from_a_copy_reports_the_overwritten_file`.
