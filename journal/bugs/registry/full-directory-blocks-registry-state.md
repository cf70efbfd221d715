# One full directory kept the registry's state from a receiver's other directories

**Found by** a model that read the code, and reproduced on a real cluster with a file system that another program had filled.

**Symptom.** After a restore, no directory of the receiver stored the new epoch, although the others took frames. A later restore could then reuse ids.
With a directory added to gain space, the receiver exited at its start.

**Cause.** `save_registry_state` raised at the first directory without space for the new `metadata`, and skipped those after it.
The start also rewrote every directory when one was added.

**Fix.** Every directory is tried before the error is raised, and the start writes only to the added ones. A full directory truncates its filler file to store
a changed list of known disks, because a restore would otherwise not await an added disk that is unmounted.

**Rejected.** Using the filler file for every periodic save: each would give another writer a chance to take the space that a drop needs.

**Tests.** `test_full_directory_does_not_keep_the_registry_state_from_the_others` and `test_full_directory_permits_an_added_one_and_stores_its_id`.
