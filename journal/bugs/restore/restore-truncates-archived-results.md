# After a restore, the results file of a deleted run lost most of its results

**Found by** an independent tester (a model). The restore brought the run back, and workers computed 2 of 12 wedges again. `RUN_results.bin` then had only those.
The whole file survived as `*.superseded-*`.

**Cause.** The packed table of the other results went with the deletion, and a replacement wrote only the results that the registry can list.

**Fix.** The archive copies unlisted results from the old file, checked against its index. They still count as lost, and justify no release.

**Test.** `test_replacement_keeps_the_results_of_a_lost_packed_table`.
