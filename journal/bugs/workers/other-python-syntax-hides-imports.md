# A script with the syntax of another Python hid its imports from the digest

**Found by** an independent tester (a model). A worker on Python 3.11 ran a script with a 3.12 f-string under the script's own interpreter.
Its helper module was edited, and the run got results of both versions.

**Cause.** A file that the worker's Python could not parse counted as importing nothing.

**Fix.** If its suffix or first line shows that it is Python, each statement is parsed alone. A second tester found that workers on 3.11 and 3.12
then hashed the same files in different orders. The statements are now sorted by the depth that their indentation implies, as a full parse orders them.

**Cost.** The fingerprint of such a script changes with the upgrade, if it imports a local module. A line of a docstring can count as an import,
and an unindented one can change the order. Workers on different Python versions then refuse each other's runs.

**Tests.** `test_digest_is_independent_of_the_syntax_that_the_worker_supports` and
`test_digest_covers_the_imports_of_a_script_with_the_syntax_of_another_python`.
