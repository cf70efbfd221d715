# `run delete` and `verify` accepted files that were not the run's, or would not stay

**Found by** independent testers (models).

**Symptom.** A run with a stage was deleted although its own directory lacked a wedge file and the master file. After an incomplete move of the archive,
`verify` passed and the deletion succeeded, because the old path had the file. A reprocessed run's link files and the CSV file were never checked.

**Cause.** The verification took each frame from the first location that had it, and ran only if the deletion removed frames.

**Fix.** In the present archive, only the run's own directory counts. It must have what the registry recorded and intact derived files, even if no frame is
removed. A hard link to a file of a remaining run needs no read. A former path whose marker is another file counts like an export for `verify`, and not at all
for a deletion. The first version checked only the frames that the registry had for the directory, which a refused attempt corrected, so a second attempt passed.
It now needs each frame that the archive has or its master file lists. A repeated export now verifies its link files.

**Cost.** A damaged archive directory must be repaired before the deletion, also if an export is whole.

**Tests.** `tests/faults/test_archived_deletion.py`, and `test_damaged_derived_file_of_a_reprocessed_run_blocks_its_deletion`.
