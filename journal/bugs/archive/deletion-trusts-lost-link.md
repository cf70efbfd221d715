# A run was deleted while its directory had another run's only wedge file

**Suspected by** a developer (a model), and reproduced. An original run had lost a hard link, and no scrub had seen that yet. `run delete` of its
reprocessed run succeeded, so removing its directory, which the manual permits, would have removed the last copy of released frames.

**Cause.** The check used the registry's record of the links, and read no file.

**Fix.** The deletion compares inodes. It reads each of its files that no remaining run has a link to, and refuses unless those runs' directories have
the same frames and stubs.

**Cost.** A few `stat` calls for each released wedge of a run that shares its frames.

**Test.** `test_run_is_not_deleted_while_it_has_the_only_file_of_another_run`.
