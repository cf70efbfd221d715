# A following merge ended on a copy that was still arriving

**Found by** an independent tester (a model). A named run was followed in one directory, and a newer copy arrived in another, with its manifests before its results. The merge dropped its 20 crystals, called the results lost, and exited with 3. This was a regression of the change that follows the newest copy.

**Cause.** Only a selection by labels expected directories that are still being copied.

**Fix.** A merge that has changed to another copy expects that too. It warns of the absent results, and goes on following until they arrive.

The first version of that fix waited for the lost results of every run, so a merge of two runs never ended if the other one had a real loss. A second tester found that. Only the runs whose copy has changed are awaited now.

**Tests.** `test_following_merge_changes_to_a_newer_copy` and `test_following_merge_awaits_no_results_of_a_run_whose_copy_is_unchanged`.
