# Two versions of a package or program mixed unnoticed, and two kinds of program were refused for ever

**Found by** independent testers (models).

**Symptom.** A package in `site-packages` or a program on `PATH` was upgraded during a run, or differed between two workers. The run was complete and ok, with results of both versions.
A program whose alternative steps had modules of one name was refused for good, and so was one that had generated 4,000 scripts with random names.

**Cause.** A digest could only refuse a commit. Hosts differ in their installed code, so that code had no digest at all, and whatever had one blocked wedges when the worker could not tell a difference from an edit.

**Fix.** A second class of digests is only observed. The run keeps the first digest of each name, and the names and wedges that had another. Status, the manifest and `merge` carry that text.

| Code | Digest | Rejected |
|---|---|---|
| A package | All its Python files and native libraries, read once by each slot. A process reports only the signature of each file that it loads | The loaded modules alone: lazy imports would make equal installations differ. A name for each module: DIALS would fill the run's record. The installer's `RECORD`: it misses edits, and Debian's packages lack it |
| A program | Each executable that a word of a started command or of its shell scripts names. An audit hook sees the commands. The executables of a running `--command` are also sampled every 0.1 s, for wrappers with `module load` | The tracer's `exec` events: `--format` and the subprocesses of a Python processor run without a tracer |
| A module that a subprocess takes from a directory of its own choice | It refuses under a name with that directory, and is observed without it | Refusing as before. A switch from `v1/` to `v2/` has the same records as two alternative steps, so it now marks the run too |

A run that has no room for further names accepts the result, and says that those names are not compared.

**Cost.** Each commit carries about 30 bytes for each package and program. DIALS 3.26 has 59 such names, of 1.9 kB. They took the first attempt of a slot 0.3 to 0.4 s more CPU time, and later ones no time that three attempts at a load of 200 could show.
Hosts with different versions of `sh` mark a run whose command uses it.

**Tests.** `tests/unit/test_installed_code.py`, `tests/unit/registry/test_code_digests.py`, `test_alternative_steps_may_have_modules_of_one_name`,
`test_program_on_path_that_is_replaced_during_a_run_marks_it` and `test_merge_of_a_cluster_and_of_an_export_names_differing_code`.
