# A restore omitted the frames of a damaged or absent wedge file

**Found by** an independent tester (a model). One bit of a wedge file's metadata was changed, and a restore had forgotten its 20 released frames. They were
intact, but became gaps, `read_frame` returned None, and nothing named the file.

**Cause.** A run job reported only the frames of readable files, which ended the adoption, and it replaced the master file that listed the others.

**Fix.** During an adoption, a run job first compares the master file with the wedge files. A damaged file whose intact frames match the master file's
`wedge_checksums` is written again, and adopted. If the master file lists other forgotten frames that no readable file has, the job fails and names their file.

**Rejected.** Saving such frames without a checksum: the damage can include a frame's number, so a read could return another frame's bytes.

**Failed attempt.** At first the frames found in a damaged file also blocked the adoption, and status advised moving that file and the master file away.
An independent tester (a model) showed that a stage or a reprocessed run links the file back, so the adoption never ended, and that the advice could name
an intact file with the only copy of other frames. That part is reverted: only the master file's list counts, and status advises no move.

**Cost.** The whole run awaits adoption until the operator puts the file back or gives it up.

**Left open then.** Of an absent or damaged file, only the whole frames that an intact master file lists are noticed. The others become gaps
(`test_adoption_awaits_a_damaged_file_if_the_master_file_is_damaged_too`).

**Tests.** `tests/faults/test_forgotten_files.py`.

**Later.** This case is gone, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md) and the adoption.
