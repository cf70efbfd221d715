# A result stayed lost after a backup replaced its corrupt file without the index

**Found by** an independent tester (a model), in a test of [an earlier fix](returned-results-file-stays-lost.md).

**Cause.** The corrupt file and the old index counted as a pair, because their sizes matched. The backup was paired only with lone indexes.

**Fix.** A file without its own index is tried with every other index. Each part is still checked against the registry.

**Test.** `test_results_return_with_a_backup_of_the_corrupt_file_alone`.
