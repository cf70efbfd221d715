# `merge` of a stage did not warn that its parent had mixed code

**Found by** an independent tester (a model). It was a lead from reading the code, and a test confirmed it on a cluster and on an archive. `merge --where` takes a run's stages in its place, so a hit finder that changed during the run appeared in no report.

**Cause.** The merge read only the status of the runs that it merges, although the parent decides which frames those get.

**Fix.** The merge also asks for the `code_difference` of a stage's parent, warns, and reports it as `parent_code_difference`. Putting it into the stage's own status was rejected: status would then advise reprocessing the stage, which keeps the same hits.

**Cost.** One more request for each stage in a cluster, at each poll until that stage is drained. The mark is the parent's, so a merge that starts after the parent's deletion sees it only in an archive.

**Tests.** `test_merge_of_a_stage_warns_of_the_mixed_code_of_its_parent`, in `tests/integration/test_merge.py` and `tests/unit/archive/test_open_archive.py`.
