# A worker ran old bytecode under the digest of the edited source

An independent tester (a model) suspected this from the code. After an edit that kept a module's size and the second of its modification time,
`--processor` and a Python `--command` returned the old code's results under the new fingerprint. A host without that cache would mix in the new code's.

**Cause.** The digest covers the source. Python validates a `.pyc` file only by those two values.

**Fix.** When a worker hashes a source file, it removes each of its cache files that was not written at least 2 s after the source's `st_ctime`.
If one cannot be removed, and the worker's interpreter would accept it although it has other code, the worker refuses to start.
A private `PYTHONPYCACHEPREFIX` was rejected, because every slot would compile all libraries again.

**Limits.** Files in `site-packages` are left to their installer. Another Python version's cache file in a read-only directory cannot be compared, and is trusted.

**Tests.** `test_bytecode_from_before_an_edit_is_not_executed` and `test_read_only_bytecode_is_refused_only_if_python_would_execute_earlier_code`.
