# The archive's master file mapped a corrupt released frame, and was rewritten every 10 s

**Found by** a developer (a model), from a tester's lead. Status listed the frame as lost, but HDF5 returned its wrong pixels through the master
file, whichever version had written it. The archiver also rewrote the master and results files every 10 s.

**Cause.** A run job listed the frames in the indexes of the wedge files, and the registry records only verified frames.
So the frame stayed mapped, and the checksums of the two sets never matched.

**Fix.** A run job reads the files that list a lost frame. It masks those that fail their checksum, and names them in its commit, so the files count
as current. Each run job still schedules the wedge job that notices a restored file. The search ends at the first file whose lost frames are all intact,
so one slot does not read a whole run that was put back.

**Rejected.** Masking all that the registry calls lost. After a restore, or when a directory returns, that would hide intact frames until all are verified.

**Cost.** Each run job reads the wedge files that have a corrupt frame.

**Still open.** Until a read, `verify` or the scrub has found the damage, HDF5 returns the pixels, and it always does from the wedge file itself. It knows
nothing of the frames' checksums. Only a Fletcher-32 filter on each chunk would stop that, which changes the format and cannot protect existing files.

**Tests.** `test_master_file_is_not_rewritten_while_a_released_frame_is_corrupt` and `test_master_file_masks_a_corrupt_released_frame_until_it_is_restored`.
`test_master_file_returns_no_wrong_pixels_before_a_verification` is expected to fail.
