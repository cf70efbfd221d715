# An edited input file mixed two results without a mark

**Found by** a reviewer (a model), who rejected it as a limit. Independent testers (models) found the preloaded packages and the running scripts below.

**Cause.** The worker compared modules, programs, and the files that an option or an argument names. It did not see a file that the code opens, or a data file inside `sh -c`.

**Fix.** The audit hook of each recorded Python process now also reports each `open`, and the existing files that the words of a started command name. `input_files.py` gives them digests that only mark the run. It never refuses, because the worker cannot know whether a file affects the result, and a refusal would block wedges.

Each of these would have marked a healthy run:

| Case | Rule |
|---|---|
| A counter or a cache that the processor rewrites | A write, a rename or a redirection makes the path an output |
| The output of a native program at a fixed path | A file that is newer than the attempt is no input, unless it was one before |
| The fonts or compiled kernels of a host | Hidden paths, paths with `cache` and system directories are left out. This is a guess, and it errs towards the earlier behavior |
| A traceback reads the edited source of a module in memory, or wedgeline reads a growing archive | The first caller outside the standard library decides whose read it is |
| One file for each of 13,200 wedges would exceed the run's 256 KiB of names, which marks it | A slot compares 64 inputs of a run, and the registry keeps 256 without a mark |
| A file is edited between two runs, and only some wedges read it | Only the reads of the import outlast their attempt |

A package that the worker had loaded before the processor passed no loader. It now counts if a line of a recorded module imports it. Counting all of them would mark runs for a package that no processor uses.

A running shell script was missed after `bash -o pipefail`, or behind a symbolic link with another name. Each argument of the shell is now matched with its open files, and the script has the argument's name, so a switched link differs too.

**Regressions.** An independent tester (a model) found these in the first version:

| Case | Correction |
|---|---|
| A checkpoint that only some wedges write, or a list that `tee -a` extends only for hits, marked a healthy run | One slot cannot know that another writes a file. So a writer reports an empty digest, and the registry ends that comparison and removes its mark. In return, an edit of a merely named file during an attempt looks like an output |
| On a file system with whole seconds, an output looked older than its attempt. A file from the future was never an input | A named file is an output if its signature changes, which needs no clock. For other files, a whole second counts to its end, and a time over a minute ahead is not the attempt's |
| The sampler hashed a shell's data file of 1 GiB at each sample | It reads the first line |
| `open` of a NumPy integer raised in the hook | Only paths are examined |
| The reads of a failed attempt, with `r+`, in a thread of the standard library, or through `link/..` were missed | They count. A quoted path with a space and a path after `cd`, inside a script, are still missed |

An output that no command names, on a file server whose clock is behind, can still mark a run.

**What remains.** The reads of native code. These were considered, and not built:

- Tracing system calls would stop the program at each one, or need a seccomp filter that breaks programs whenever the tracer ends.
- Sampling `/proc/PID/fd` every 0.1 s misses a parameter file, which is open for microseconds.
- inotify does not say who has read a file, so each `tail -f` would make a log an input.
- Comparing a named `.log` file, or each word of a script file, would mark every run whose error log is written in only some attempts.

**Cost.** Each `open` of an input takes 11 to 13 microseconds more, and an attempt with one input 20 to 45, in three alternating runs on a loaded host. An attempt of a `--command` took 15 ms of the slot's CPU time before and after. Each input adds about 50 bytes to a commit.

**Tests.** `test_edit_of_an_input_that_no_rule_names_refuses_or_marks_the_result`, of whose cases two are expected to fail, and the tests after it; `test_input_files_of_single_wedges_neither_mark_the_run_nor_displace_other_names`, `test_package_that_the_worker_has_loaded_before_the_processor_has_a_digest` and `test_running_shell_script_differs_after_its_symbolic_link_is_switched`.

**Two later finds** of an independent tester (a model). A slot remembered its outputs across runs, so one edit of a mask during an attempt ended that file's comparison in every later run. Outputs are now kept for each run (`test_output_of_one_run_is_an_input_of_the_next`). And a checkpoint that the processor renamed or removed before it wrote it again marked a healthy run, because only a write to an existing file counted. A write to a path that the process has read now counts too (`test_file_that_only_some_wedges_write_is_reported_as_an_output`).
