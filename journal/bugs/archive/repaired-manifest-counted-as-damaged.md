# A manifest that the scrub had written again still counted as damaged

**Found by** an independent tester (a model). After the repair of a flipped bit, `run import` exited with 1 in 10 of 14 trials, although nothing was lacking.

**Cause.** The repaired manifest has the same generation and a random suffix. Only the first file by name was checked.

**Fix.** A manifest counts as damaged only if no intact one has its generation.

**Tests.** `test_damaged_manifest_that_was_written_again_with_its_generation_does_not_count`, with both orders of the names.
