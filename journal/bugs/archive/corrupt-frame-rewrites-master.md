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
nothing of the frames' checksums. Only a filter on each chunk would stop that, and none can protect existing files.

**Failed attempt: Fletcher-32.** Wedge files of three images, with bslz4 and uncompressed, were rewritten with the filter and 4 more bytes in each chunk.

| Reader | Without the filter | With it |
|---|---|---|
| h5py, and dxtbx | Right pixels | Right pixels |
| h5py, after a flipped bit | Wrong pixels | An error, as intended |
| h5py, after an uncompressed chunk is zeroed | Zeros | Zeros, whose checksum is 0 |
| `iter_intact_frames` of 0.2.0 and 0.3.1 | 3 frames | No frame, and no error |
| The dataset reader of Neggia, DECTRIS's XDS plugin (a81bdf8) | Right pixels | Aborts: it accepts one filter at most, and not this one |

`iter_intact_frames` is the documented way to read a file, and the way in which 0.3.1 reads and verifies released frames. It copies each raw chunk into the
message, so any further byte fails the frame's checksum. An installed 0.3.1, which speaks the same protocol, would take every new file for damaged.
Durin, by its source, would give up its direct chunk reads. The whole Neggia plugin was not run: it needs `detectorSpecific`, which exports lack.
So the filter needs a new file format version, whose readers are released before its writers.

**Tests.** `test_master_file_is_not_rewritten_while_a_released_frame_is_corrupt` and `test_master_file_masks_a_corrupt_released_frame_until_it_is_restored`.
`test_master_file_returns_no_wrong_pixels_before_a_verification` is expected to fail.

**Later.** Fixed: wedge files of format 2 have [a checksum that HDF5 verifies](../../decisions/pixel-checksums.md), and `test_master_file_returns_no_wrong_pixels_before_a_verification` passes.
