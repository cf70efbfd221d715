# `wait` called a point complete whose saved frames were excluded

**Found by** an independent tester (a model). After `run exclude` of 12 of 20 saved frames, `wait` gave `is_complete` true with 8 processed frames.

**Cause.** An earlier fix had listed two kinds of unprocessed frames, missing and late ones, in place of the rule. It also looked at no stage.

**Fix.** `wait` makes `is_complete` false for every exclusion but that of non-hits, in the run and in each stage, and for a stage that is not complete. It costs nothing.

**Tests.** `test_wait_does_not_call_a_run_complete_whose_saved_frame_is_excluded`.
