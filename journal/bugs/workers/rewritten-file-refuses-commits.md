# A file that the program rewrote on some wedges had the other commits refused

**Found by** an independent tester (a model). A program rewrote its only named `.cell` file, with the same content, on even wedges.
The odd ones failed for ever with "added or removed".

**Cause.** The run's digest said whether there was any named file that this execution had not written, which varied between wedges.

**Fix.** It has the number of files in the fingerprint, or without any the number of those that have appeared since, whoever wrote them.

**Limit.** If a command names no input file, a named output that exists after only some executions changes that number, and those
commits are refused with an error.

**Test.** `test_program_may_rewrite_a_parameter_file_with_the_same_content_on_some_wedges`. For the limit,
`test_output_of_some_executions_does_not_change_the_file_count` is expected to fail.

**Later.** The count of files is gone with both tests: [each named file now has its own digest](../../decisions/code-identity.md), and a write to it fails the attempt.
