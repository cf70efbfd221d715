# After a restore, status called a user's directory of links a forgotten run

**Found by** an independent tester (a model), in a test of [an earlier fix](restore-skips-damaged-description.md).

**Cause.** The scan reported each directory with wedge files and no description.

**Fix.** It must also have a file that is named after it, as a run's directory has. So a directory that is both renamed and without its description is not reported.
A first fix took any file with that prefix, which the links to run `lyso_001` in `lyso/` also have.

**Test.** `test_forgotten_run_with_a_damaged_description_is_reported`.
