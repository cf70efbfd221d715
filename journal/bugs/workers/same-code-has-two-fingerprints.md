# Workers with the same code had different fingerprints

**Found by** an independent tester (a model). A second worker with the same absolute command and `PYTHONPATH` got no wedge if it started in
another directory, or reached its module through a symbolic link.

**Cause.** A search directory was hashed if it lay below the working directory. A directory with two spellings was hashed twice.

**Fix.** The working directory counts only for relative search paths, and `python -m` starts from the directory of its module.
Search directories are compared by their real paths.

**Limit.** An absolute search directory outside the parent of the script's directory is not hashed.

**Tests.** `test_digest_of_absolute_paths_is_independent_of_the_working_directory` and
`test_digest_of_a_module_is_independent_of_a_symbolic_link_on_the_search_path`.
