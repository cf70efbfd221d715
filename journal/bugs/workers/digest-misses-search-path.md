# The code digest missed modules on `sys.path` and `PYTHONPATH`

**Found by** an independent tester (a model). An edit of `lib/peaks.py`, which a script imported after `sys.path.insert(0, "lib")` or
with `PYTHONPATH=.`, gave one run with results of two programs.

**Cause.** Each imported name was looked up only beside the script.

**Fix.** Names are also looked up in the directories of `PYTHONPATH`, from the environment or the command line. The same holds for those that a file
adds to `sys.path`. Installed software may differ between hosts, so only directories near the script count, and no `site-packages`.
The first version [guessed these directories](digest-covers-unimported-copies.md), and
[depended on the working directory](same-code-has-two-fingerprints.md).

**Rejected.** A walk of the working directory can meet millions of data files, and would hash unrelated copies of a module.

**Cost and limit.** More `stat` calls at a slot's start. A directory that the script computes from other data, or that a wrapper script
exports, is not found.

**Tests.** `test_digest_covers_imports_from_an_added_search_directory` and `test_digest_omits_installed_packages_on_the_search_path`.
For a computed directory, `test_digest_covers_imports_from_a_computed_search_directory` is expected to fail.

**Later.** Fixed: [digests now come from what a program loads](../../decisions/code-identity.md), wherever it finds that. `test_edit_conflicts_only_if_the_processor_uses_the_file` has replaced these tests.
