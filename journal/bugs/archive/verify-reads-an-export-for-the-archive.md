# An export hid a corrupt archive file from `verify`

**Found by** an independent tester (a model). After `export frames`, `verify` exited with 0 although a released frame was corrupt in the archive.
Nothing repaired the file, and the frame was lost when the export was removed.

**Cause.** `verify` read each released frame, stub and attachment from the newest location that had it. An export also stood in for a lost results file.

**Fix.** It reads the archive's directories first. A record that only an export has makes it fail. A frame is also reported, so an archiver repairs it from the export.

**Cost.** An optional field in `ExportList`. `verify` now fails on a host that has an export but not the archive.

**Test.** `test_export_does_not_hide_a_corrupt_archive_file_from_verify`.
