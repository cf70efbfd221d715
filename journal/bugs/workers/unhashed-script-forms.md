# Three ways to name code were missing from the digest

**Found by** an independent tester (a model). With `python -um MODULE`, `bash -e WRAPPER` and `from package import *`, a run got results
of two versions of an edited file.

**Cause.** Only `-m` by itself named a module, a script without a suffix had to follow its interpreter directly, and `*` counted as a module's name.

**Fix.** `-m` may end a group of Python's options, the known options of an interpreter that starts a command are skipped,
and `*` stands for the names in the package's `__all__`.

A third tester found that `/usr/bin/env` and `env -C DIRECTORY` still hid the script. Both now count as launchers.

**Failed attempt.** Skipping every option after every word such as `python` hashed the system program in `sh -c 'PROGRAM ...'`, and the log
in `--backend python --log run.log`. Such runs were not served. A second tester found both.

**Limit.** A script with neither a known suffix nor `#!` is still missed after an unknown option, or after options under an unknown launcher
such as `conda run`. So are a computed `__all__`, the matches of `*.phil` and the imports of `python -c`.
No fix was tried for these: each changes the digest of commands that work today, and a pattern can match outputs.
`test_digest_covers_a_file_that_a_command_names_indirectly` is expected to fail.

**Cost.** The fingerprint of such a command changes with the upgrade.

**Tests.** `test_digest_covers_the_files_that_a_command_reads`, `test_digest_omits_python_and_system_programs`
and `test_digest_covers_the_modules_of_a_wildcard_import`.

**Later.** Fixed: [digests now come from what a program loads](../../decisions/code-identity.md) and from every file that its command names, so nothing parses a launcher's options. `test_edit_conflicts_only_if_the_processor_uses_the_file` has replaced these tests.
