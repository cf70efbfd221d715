# The code digest missed modules on `sys.path` and `PYTHONPATH`

**Found by** an independent tester (a model). An edit of `lib/peaks.py`, which a script imported after `sys.path.insert(0, "lib")` or
with `PYTHONPATH=.`, gave one run with results of two programs.

**Cause.** Each imported name was looked up only beside the script.

**Fix.** Names are also looked up in the directories of `PYTHONPATH`, from the environment or the command line. In a file that uses `sys.path`,
the strings of each statement are tried as a directory, relative to the working directory, the file's directory and its parent. Only directories
below the working directory or that parent count, and no `site-packages`, because installed software may differ between hosts.

**Rejected.** A walk of the working directory can meet millions of data files, and would hash unrelated copies of a module.

**Cost and limit.** More `stat` calls at a slot's start. A directory that the script computes from other data, or that a wrapper script
exports, is not found.

**Tests.** `test_digest_covers_imports_from_an_added_search_directory` and `test_digest_omits_installed_packages_on_the_search_path`.
