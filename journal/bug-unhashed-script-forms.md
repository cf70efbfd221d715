# Three ways to name code were missing from the digest

**Found by** an independent tester (a model). With `python -um MODULE`, `bash -e WRAPPER` and `from package import *`, a run got results
of two versions of an edited file.

**Cause.** Only `-m` by itself named a module, a script without a suffix had to follow its interpreter directly, and `*` counted as a module's name.

**Fix.** `-m` may end a group of options, an interpreter's options are skipped, and `*` stands for the names in the package's `__all__`.

**Limit.** A script without a suffix is still missed after an option that has a separate value other than `pipefail`, as is a computed `__all__`.

**Cost.** The fingerprint of such a command changes with the upgrade.

**Tests.** `test_digest_covers_the_files_that_a_command_reads` and `test_digest_covers_the_modules_of_a_wildcard_import`.
