# A read error stopped a run's jobs, or masked its frames, for good

**Found by** an independent tester (a model).

**Symptom.** A bad sector in an attachment, or in the last block of a wedge file, failed every job of its run, although the receivers had the data.
After a transient error, a stage's master file masked ten intact images for good. `Run.delete` raised a bare `OSError`.

**Cause.** Jobs repaired a wrong checksum, but let `EIO` end them. The scan of wedge files cached "no intact file" until the file changed.

**Fix.** One function retries a read, and then treats `EIO` like a wrong checksum: for the stamp of a link file, attachments, calibrations, batches, added metadata and
derived files. An unreadable manifest counts as damaged only for a writer that has a registry, because a reader would take an outdated one for the truth.
A scan without an intact file is not cached. A run job is incomplete if its derived files lack a result or a chunk, whatever its earlier reads found.
The test of every call then found one more fault: an error in the directory of a stage or a reprocessed run was only logged, so that run was never
archived and status had no error. The commit now carries that error.
A shift with random errors in HDF5's own reads found another: a failed read of a file's stubs counted as "no stubs", so an update could remove their only copy.

**Cost.** An unreadable record file stays beside its replacement, until a successor is known to hold all that it may have.

**Tests.** `tests/unit/archive/test_disk_errors.py`, and `test_scan_finds_a_file_again_after_a_transient_read_error`.
