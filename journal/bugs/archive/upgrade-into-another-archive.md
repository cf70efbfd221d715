# An upgrade into another archive kept symbolic links

**Found by** an independent tester (a model), as a lead.

**Symptom.** If the first archiver after the upgrade from 0.2.0 had another `DIR`, reprocessed runs were `is_archived`
while their only wedge files were symbolic links into the directories of their originals, which a user may then remove.

**Cause.** A run that is whole in an earlier archive stays there, and a migrated directory counted as whole. Archivers
replace symbolic links only in the present archive.

**Fix.** A reprocessed run's directory of format 2 is never whole, so its frames are copied into the present archive.

**Cost.** One copy of the released frames of such runs.

**Test.** `test_reprocessed_runs_become_independent_if_the_first_archiver_has_another_directory` in
`tests/compatibility/test_linked_runs.py`.
