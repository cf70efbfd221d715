# A shell script that no word names could differ without a mark

**Found by** an independent tester (a model). A wrapper started its helper as `"$(dirname "$0")/helper"`, or through a variable. Two versions of the helper gave results of one run, and status did not warn.

**Cause.** The sample of the running processes took their executables, and skipped shells.

**Fix.** For a shell, the sample takes the open file that its first argument names.

**Not changed.** The packages that the worker has loaded before a Python processor are not compared. Whether the processor uses them is unknown, and each difference between two hosts would mark every run.

**Tests.** `test_running_shell_script_differs_although_no_word_names_it`.
