# `merge --where ... --exclude RUN` merged that run's stage

**Found by** an independent tester (a model). Every crystal of the excluded run was in the figures and the MTZ file.

**Cause.** The patterns were compared with each matching run's own name, but a run's stages are merged in its place.

**Fix.** A pattern also omits the stages of the runs that it names, even if the parent is deleted or has other labels. A pattern that omits nothing gets a warning, because a misspelled name had the same effect.

**Tests.** `test_excluded_run_takes_its_stages_with_it`.
