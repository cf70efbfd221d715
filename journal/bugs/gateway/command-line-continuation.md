# A line continuation in `--command` became an argument

**Found by** an independent tester (a model). A script stopped reading options at the extra argument, and a result with its default
threshold was accepted.

**Cause.** `shlex.split` keeps the newline after a backslash, and a shell removes both.

**Fix.** `split_command` removes them first, except inside single quotes.

**Test.** `test_line_continuation_is_split_as_by_the_shell` compares the arguments with those of `sh`.
