# A job script that a Python processor wrote for each wedge marked every run as mixed code

**Found by** an independent tester (a model). That was a regression of the comparison of programs, with one worker and unchanged code.

**Cause.** Only the generated files of `--command` were exempt. Any other script that a process ran counted as installed.

**Fix.** A shell script whose modification time lies within the attempt is that attempt's output, unless the slot has used its path as an installed program before. The programs that it names still count.

**Limit.** An installed script that is edited during a slot's first use of it is missed for that one result.

**Tests.** `test_script_that_the_attempt_writes_counts_only_with_the_programs_that_it_names`.
