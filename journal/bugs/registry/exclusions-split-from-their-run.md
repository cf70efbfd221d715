# A takeover could start a reprocessed run without its non-hits

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** With both `--exclude` and `--hits-only`, the exclusions by number ended the group of writes that held the run's record. The non-hits could be in the next transaction. After a takeover between the two, a wedge could be granted before the client repeated its request.

**Fix.** Such a run is stored as paused, with a reason, and the pause ends after the non-hits. The repeated request completes both. If the client has gone, the run stays paused and status says why. One group was not an option, because both sets together can exceed a transaction.

**Test.** `test_no_prefix_of_the_writes_of_a_reprocessed_run_lets_it_start_without_its_exclusions`.
