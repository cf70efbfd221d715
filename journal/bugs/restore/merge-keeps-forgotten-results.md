# `merge --follow` ended with results that a restore had forgotten

**Found by** an independent tester (a model). A restore forgot four merged results. Two wedges were then excluded, and three new
results drained the run. The command exited with 0 and 32 crystals, while the accepted results had 3.

**Cause.** The follower listed its last result again, and noticed a restore only if another result had that position. It also listed
nothing for a drained run with an unchanged count, so a merge of several runs missed a run that had drained again between two polls.

**Fix.** Every poll lists each run with the token of its last result, which the registry validates as it does for
[`iter_results`](cursor-after-restore.md). The follower cannot decide that from an absent entry, whose packed table may be lost.

**Cost.** One more call for each drained run and poll.

**Test.** `test_merge_stops_only_if_a_restore_forgot_a_merged_result` in `tests/faults/test_restored_decisions.py`. Its case
`replaced result` supersedes a test that imitated the restore with a patched listing.
