# Adding a growing timing file again and again caused takeovers

**Found by** an independent tester (a model): 21 takeovers in 269 calls.

**Cause.** For each new chunk, the tally decoded and compared every earlier chunk of its block, in one step, and charged a constant for each.

**Fix.** The tally joins one chunk at a time, is charged for its values, resumes in the next tick, and keeps the joined block for the next chunk.

**Cost.** The coordinator keeps the last joined blocks of 32 idle runs.

**Test.** `test_chunks_that_repeat_values_are_each_joined_once_and_within_the_budget`.
