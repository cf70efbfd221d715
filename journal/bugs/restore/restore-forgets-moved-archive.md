# A restore forgot the move of an earlier archive

**Found by** an independent tester (a model). After a dump, the archive was moved and `DIR` was changed. After the restore, 160 released frames were unreadable,
and status named the old path.

**Cause.** The receivers store only the path of the present archive. `RUN_earlier.json` had the new path, but was used only for forgotten frames.

**Fix.** A run job reports each path in that file which the registry lacks and which has the archive's marker, and the registry adds it to that archive.

**Cost.** If the moved archive is not mounted during the adoption, its path returns only with a later run job, such as the scrub's.

**Test.** `test_restored_registry_learns_the_move_of_an_earlier_archive`.
