# The code digest missed files that appeared, disappeared or had a space in their path

**Found by** an independent tester (a model). One run accepted results from different geometry files if the file was written after the
worker had started, if `{run}.geom` was added or removed during the run, or if it was named as `--geometry=PATH` with a space in the path.

**Cause.** The command line was scanned once, and split at every space. A missing file gave no digest, and no digest matches every other.

**Fix.**
- Arguments are also split as a shell does, and into an option's name and value.
- The named files, and the modules that a script would import, are looked up before and after each execution. A new file that the execution
  left unchanged may be an input: the result is discarded, and the slot restarts with the file in its fingerprint. If it changed, the program
  runs again, and a file that changes again is an output. A new `{run}` file is hashed, and the program runs again.
- Each commit of a command has a digest for the run. It covers the `{run}` files, even none, and [how many other files exist](rewritten-file-refuses-commits.md).

**Rejected.** A fingerprint digest for missing files locks out the next worker if the program generates its cell file. Restarting an idle slot
for a new file takes another slot's output for an input. Guessing outputs from option names such as `-o` hides real inputs.

**Cost.** A few `stat` calls for each attempt, and one discarded attempt in each slot after a file appears. `--try` no longer hashes code, because
it has no second attempt. A named file that the program first writes after the run's first result, and not on every wedge, stops the run with an error.

**Left open then.** Nothing tells an unprivileged worker which process wrote a file. So a new file that another process edits during every execution counts
as an output, and an output that exists at a worker's start counts as an input. Expected to fail:
`test_new_file_that_another_process_edits_during_every_execution_is_pinned` and `test_output_with_the_suffix_of_a_parameter_file_stops_no_later_worker`.

**Tests.** `tests/unit/test_command_files.py`, and in `tests/faults/test_worker_evidence.py`: `test_file_that_is_missing_at_the_start_of_the_worker_is_pinned`,
`test_file_that_appears_during_an_attempt_reaches_no_result_of_an_older_run` and `test_edited_file_with_a_space_in_the_value_of_an_option_stops_the_run`.
The opposite error: `test_file_that_the_program_creates_blocks_no_run_even_with_a_new_worker` and `test_output_with_the_suffix_of_a_parameter_file_fails_no_attempt`.

**Later.** Now [a write to a named file fails the attempt](../../decisions/code-identity.md), whoever made it, so `test_new_file_that_another_process_edits_during_every_execution_is_pinned` passes, and the refusal of a program's own output is [a stated limit](../../../docs/guarantees.md#programs).
