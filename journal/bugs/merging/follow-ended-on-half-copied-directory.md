# A following merge ended on a copy that was still arriving

**Found by** an independent tester (a model). A named run was followed in one directory, and a newer copy arrived in another, with its manifests before its results. The merge dropped its 20 crystals, called the results lost, and exited with 3. This was a regression of the change that follows the newest copy.

**Cause.** Only a selection by labels expected directories that are still being copied.

**Fix.** A merge that has changed to another copy expects that too. It warns of the absent results, and goes on following until they arrive.

**Tests.** `test_following_merge_changes_to_a_newer_copy`.
