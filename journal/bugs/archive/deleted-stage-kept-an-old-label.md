# A corrected label did not reach the directory of a deleted stage

**Found by** an independent tester (a model). After `run delete RUN.index` and a correction of the parent's sample, `merge --archive --where` merged the stage's crystals under the old sample, without a warning.

**Cause.** A reader took a run's labels from its own manifest alone, and no archiver writes to the directory of a deleted run.

**Fix.** A reader applies the later changes in the manifests of the run's sources, by the rule of `export cluster`. It finds those by the parent's name and the name of the wedge files, and reads the other manifests only if that fails.

**Not changed.** The master file of the deleted run keeps the old label.

**Tests.** `test_corrected_label_reaches_the_directories_of_deleted_runs_that_inherit_it`, with and without the records that manifests have since 0.4.3.
