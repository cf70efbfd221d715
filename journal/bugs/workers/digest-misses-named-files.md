# The code digest missed files that a command names

**Found by** an independent tester (a model). An edit mixed two programs' results in one run for the imports of a Python script without `.py`,
a script after `cd` in `sh -c`, and `{run}.geom`. Two files could also swap their contents unseen.

**Cause.** Imports were parsed only for the suffix, each word was looked up only in the worker's directory at its start, and the digests were sorted.

**Fix.** Any script is tried as Python. Paths follow `cd`, `~` and variables, and the digests keep their order. A path with `{run}` is hashed for each
attempt, and its digest goes with the commit. The registry pins the first one in the run's record and refuses any other.

**Rejected.** Hashing `*.geom` for the fingerprint would stop every run whenever the file of a new run appears.

**Cost.** A field in the commit and in the run's record. The claim does not know the run, so a wedge of a run with an edited file is computed
before it is refused, and retried with backoff.

**Tests.** `tests/unit/test_command_files.py`, and
`tests/faults/test_worker_evidence.py::test_edited_file_of_one_run_stops_only_that_run_even_with_a_new_worker`.
