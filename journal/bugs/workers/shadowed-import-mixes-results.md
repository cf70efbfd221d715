# An edit of an imported module mixed the results of two programs

**Found by** an independent tester (a model). `stable/peaks.py` and `dev/peaks.py` were both on a search path. The script imported the second.
After its edit, one run had results of the old and the new code.

**Cause.** The scan left out a module that an earlier directory had, but its order of directories was not Python's. A command's `PYTHONPATH`
replaces the worker's, each script has its own `sys.path`, and only one branch of an `if` is executed.

**Fix.** The shadowing rule is removed. Every copy on an evaluated search path is hashed.

**Cost.** An edit of a shadowed copy [changes the fingerprint](digest-covers-unimported-copies.md), and stops the run until it is undone.

**Test.** `test_digest_covers_an_imported_module_that_another_search_directory_also_has`.
