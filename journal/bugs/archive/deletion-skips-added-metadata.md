# `run delete` did not read back the added metadata of a run with a stage

**Found by** an independent tester (a model).

**Symptom.** With a record file of added metadata removed from a run's directory, the run and then its stage were deleted without `--force`. That directory lacked the values for good.

**Cause.** The audit accepted the values in the directory of any run over the frames. But a reader uses
a run's own directory, which no job repairs after that run's deletion. Labels already had the right rule.

**Fix.** If a run has directories, one of them must hold every chunk. Values that are added after the deletion reach only the stage's directory, so the frame table
takes them from whichever of the run and its stages has the most chunks.

**Cost.** One more registry request for the deletion of a run that has a directory, and one more read of its added metadata.

**Test.** `test_deletion_needs_the_values_in_a_directory_of_the_run_although_another_run_has_them` in `tests/integration/test_added_metadata.py`.
