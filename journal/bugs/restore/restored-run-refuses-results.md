# A deleted run that a restore brought back never completed

Found by an independent tester (a model). Each commit was refused as stale, because a receiver remembered every deleted collection until
its restart, although the restore had removed the tombstone.

A receiver now forgets them when the registry's recovery epoch changes. It keeps those whose files it is still deleting, since a
write acknowledged then would be deleted with them.

Tests: `test_deleted_run_that_a_restore_brings_back_completes`, `test_admission.py`.
