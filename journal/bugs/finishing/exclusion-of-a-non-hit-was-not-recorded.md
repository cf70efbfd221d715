# The exclusion of a non-hit was not recorded

**Found by** an independent tester (a model). An operator excluded ten frames of a `--hits-only` run. The run that reprocessed it omitted the two hits, and had crystals in the other eight.

**Cause.** A frame kept its first reason, so the call changed nothing for a non-hit, and non-hits are not inherited.

**Fix.** The operator's reason replaces that of a non-hit. Only the new reason's record is written, and it takes precedence at a load, so the many small records of a stage's non-hits need no rewrite. The version of a directory counts these frames, so that the archive gets a new manifest.

**Three faults of the first fix,** from a second independent tester (a model). A stage whose non-hits were all excluded again showed a hit rate of 100%, so the table now remembers them. The deletion of a parent did not pass the new reason to its stage. And an older dump gave them their first reason back in `export cluster`, which now has the registry's precedence.

**Tests.** `test_exclusion_of_a_non_hit_reaches_the_archive_and_the_reprocessed_run`, for a reprocessed run and a stage, across a takeover.
