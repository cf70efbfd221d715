# The digest missed `python DIRECTORY` and parameter files in two notations

**Found by** an independent tester (a model), who listed the files of the digest for `python DIRECTORY`, `@a.phil` and `a.phil,b.phil`.
An edit of those files left the fingerprint unchanged.

**Cause.** Only a word that is the path of a file counted.

**Fix.** The operand of an interpreter also names its `__main__.py`. A word also names its parts between commas, without a leading `@`.
These files follow the others in the digest, so the fingerprint of any other command is unchanged.

**Limit.** A pattern that the shell expands, such as `*.phil`, and the imports of `python -c` are still missed.

**Cost.** The fingerprint of such a command changes with the upgrade.

**Test.** `test_digest_covers_the_files_that_a_command_reads`.
