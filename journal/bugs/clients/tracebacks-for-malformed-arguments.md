# Three malformed arguments gave a traceback

**Found by** an independent tester (a model): `--attach a=~nouser/x`, a worker's `--name` or `--processor` that is not UTF-8, and a NumPy
array as `metadata`.

**Cause.** `Path.expanduser` raises `RuntimeError` for an unknown user. The worker encoded its names without a check. `metadata or {}` took
the truth value of the argument before its type was checked.

**Fix.** An unknown `~USER` stays text, as in a shell, so the error names the missing file. The others raise `InvalidRequestError`, as does
an array for `attachments`.

**Cost.** `metadata` and `attachments` must be a mapping or None. An empty list, and a list of pairs as the metadata of `create_run`, used to pass.

**Tests.** `test_attachment_path_is_expanded_as_by_the_shell`, `test_invalid_option_is_a_usage_error` and `test_array_is_refused_as_a_mapping`.
