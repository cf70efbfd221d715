# A restore omitted the frames of a damaged or absent wedge file

**Found by** an independent tester (a model). One bit of a wedge file's metadata was changed, and a restore had forgotten its 20 released frames. They were
intact, but became gaps, `read_frame` returned None, and nothing named the file.

**Cause.** A run job reported only the frames of readable files, which ended the adoption, and it replaced the master file that listed the others.

**Fix.** During an adoption, a run job first compares the master file with the wedge files. A damaged file whose intact frames match the master file's
`wedge_checksums` is written again, and adopted. If another damaged or absent file has forgotten frames, the job fails and names it.

**Rejected.** Saving such frames without a checksum: the damage can include a frame's number, so a read could return another frame's bytes.

**Cost.** The whole run awaits adoption until the operator puts the file back or gives it up.

**Open.** Of an absent file, only the whole frames that the master file lists are noticed.

**Tests.** `tests/faults/test_forgotten_files.py`.
