# `merge --follow` omitted the later results of a drained run

**Found by** an independent tester (a model). During `merge A B --follow`, A was finished with gaps, which were then excluded.
The final report had 70 of 115 crystals, without a warning.

**Cause.** A run was not polled again once it was drained.

**Fix.** Each poll reads the status of every run. A merge of several runs ends only after a further poll has found them all drained
and unchanged, because one can get work while the results of another are read. A drained run can still be deleted meanwhile.

**Cost.** One status call for each drained run and poll.

**Test.** `test_merge_includes_later_results_of_a_drained_run` in `tests/integration/test_merge.py`.
