# A run that was reprocessed after the dump was recovered without its exclusions

**Found by** an independent tester (a model). Its import processed the frames that an operator had excluded from the source or named with `--exclude`, and the non-hits of `--hits-only`, after a general warning.

**Cause.** Only the registry had those exclusions.

**Fix.** The creator asks the registry what the new runs will exclude (`PlanExclusions`), and stores that in their descriptors, which are durable before the runs exist. It needs no dump. That costs one request for each reprocessing.

| Option | Verdict |
|---|---|
| Store only `keeps_exclusions`, and take the source's exclusions | Not built. It misses `--exclude` and `--hits-only`, and adds exclusions that the source got later |
| Let the coordinator store the descriptor again after the creation | Not built. That is not durable when the call returns, and a retry could give one address two contents |

**What remains.** If every copy of the descriptor is lost, the coordinator's replacement lacks the exclusions. So does an exclusion of the source that races with the creation. The import warns as before.

**Tests.** `test_run_that_was_reprocessed_after_the_dump_keeps_its_first_exclusions`, and `test_each_run_has_the_newest_state_of_any_source`.
