# An import said nothing of what a migration could not know

**Found by** an independent tester (a model).

**Symptom.** A late frame of a migrated export of 0.3.3 stayed excluded without a word. Files that the migration could not verify were imported silently.

**Cause.** Those versions did not record why a saved frame was excluded, and the migration printed its doubts once and stored none.

**Fix.** An exclusion with the registry's own reason for an unsent frame becomes a late frame. For a reason that an operator gave, the files of 0.3.3 are the same for a late frame and a
rejected one, so the import keeps the exclusion and lists the frames. The manifest stores the migration's warnings, and the import repeats them.
The first attempt stored the count of unverified wedge files, which an interrupted migration no longer knows.

**Cost.** None.

**Tests.** `test_import_says_what_its_directory_could_not_know`.
