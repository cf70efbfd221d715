# `--command` kept the backslash of `\$` in double quotes

**Found by** an independent tester (a model). `sh -c "for n in 1 2; do echo \$n; done"` gave the accepted result `$n` twice.

**Cause.** In double quotes, `shlex` removes a backslash only before a quote or a backslash. A shell also does before `$` and a backtick.

**Fix.** `split_command` removes those two as well.

**Cost.** Such a command gets other arguments after the upgrade, under the same fingerprint.

**Test.** `test_escape_is_removed_as_by_the_shell`.
