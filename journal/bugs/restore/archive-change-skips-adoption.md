# A change of `DIR` after a restore dropped released frames

**Found by** an independent tester (a model).

**Symptom.** An archiver started on another `DIR` before one had read the old archive. "Awaiting the archive" ended, `read_frame` returned
None for 20 released frames, `run finish` cut the run to 10, and a forgotten run never returned.

**Cause.** Adoption reads only the present archive, and nothing stopped its replacement.

**Fix.** `OpenArchive` refuses another archive until the present one is scanned and no run awaits adoption. The first one after a restore
also waits for the receivers, which may know an archive that the dump lacks.

**Cost.** An archive that cannot be adopted, because it is full or gone, must first be moved with its marker, or given up with `--forget`.

**Test.** `test_archive_is_not_changed_until_it_is_adopted` in tests/unit/registry/test_archive_files.py.
