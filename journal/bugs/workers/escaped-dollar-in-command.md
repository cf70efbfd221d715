# `--command` kept the backslash of `\$` in double quotes

**Found by** an independent tester (a model). `sh -c "for n in 1 2; do echo \$n; done"` gave the accepted result `$n` twice.

**Cause.** In double quotes, `shlex` removes a backslash only before a quote or a backslash. A shell also does before `$` and a backtick.

**Fix.** The worker refuses those two escapes in double quotes, and names the spelling of each meaning.

**Failed attempt.** Removing the backslash changed the arguments but not the fingerprint, which has the command's text. A second tester
upgraded a worker during a run of `sed "s/\$/USD/"`, and the results of both meanings mixed.

**Cost.** Such a command must be rewritten, which changes its fingerprint.

**Tests.** `test_escaped_expansion_in_double_quotes_is_refused` and `test_escape_is_removed_as_by_the_shell`.
