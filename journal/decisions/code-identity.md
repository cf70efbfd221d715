# Code identity from what was really loaded

## The problem

Version 0.3.3 put one digest into the fingerprint, before any code ran. To do that it predicted the inputs: 570 lines parsed Python of any version, evaluated `sys.path`
expressions, and guessed what `cd`, `cp` and interpreter options do. Each fix opened the next case. A computed import or a script after an unknown launcher was missed, so results mixed. An unused copy of a
module stopped a run. A worker on a new host needed a dry run to create a missing file.

## The design

The fingerprint is only the name, the options and the version. A commit carries digests by name, and the first commit with a name pins it. One digest for everything is impossible here, because a
module that is imported for only some wedges would change it.

- **Modules** are hashed inside the loader, from the bytes that are compiled. Hashing `sys.modules` at the end was the first idea, and is wrong: a file edited after its import would give old code the new digest,
  and a process that ends with `os._exit` would report nothing. Only hash-checked bytecode is used, which replaces the removal of stale `.pyc` files.
- **Subprocesses** append to a file in the scratch directory. An inherited descriptor does not survive `subprocess`, which closes it. A path below `/proc` would name another process on another host.
- **Named files** keep their signature throughout the attempt, or the attempt fails.
- **A refused digest** goes with the slot's claims, until its file changes. Otherwise an edited worker would compute and lose every wedge of the old run, for ever.
- **Each digest is sent once** for each run and slot, and the run's record is written only for a new name.

## What the first design got wrong

Independent testers found six wrong answers and four false refusals in it. Each came from a place where the code discarded a recorded fact, or replaced it with a guess.

| The first design | What happened | The rule now |
|---|---|---|
| An argument that is written during an attempt has the digest "written", because it may be a log | One save of `params.json` during the first attempts had both versions accepted. "written" was then pinned, and no later attempt could match it | Any named file that is written fails the attempt |
| The first load of a path decides, and the file is compared at the end | A module that was edited and restored gave a mixed result, although the report had both digests | Two contents of one path fail the attempt |
| A later load of a name replaces the earlier one | Two processes of a pool held two versions, and only one was reported | A load counts while its process lives. Only the same process replaces it |
| A module whose file is gone was temporary, and does not count | Code that was copied to `{scratch}` had no digest | Every load counts |
| A directory's digest has the base names of its files | A move from `enabled/` to `disabled/` kept it | It has their relative paths |
| Only a word with a known suffix counts in the directories that the command names | `env -C analysis ... params.json` had no digest | Every named file does |
| Each of those directories gives a name of its own | With `cd /ABSOLUTE`, a worker in another directory was refused for a file that nothing read | One name, with the distinct contents, and one for each working directory, with every candidate |
| All files of one module name share a digest | An optional second step with its own `utils.py` made the digest depend on the data | They are numbered in the order of their first loads |
| A script counts by its base name, whatever the command says | A generated `work/{wedge}/job.py` blocked the run | A path that the command names with `{wedge}` or `{first_frame}` is left out |
| A recorded load is in memory | A failed import blocked the slot after its file was corrected | What a failed attempt has loaded must keep its content, or the slot restarts |

### Logs

| Rule for an argument that has no known suffix | Verdict |
|---|---|
| Never hash it, as 0.3.3 did | An edit of `settings.json` or of a script without a suffix mixes results |
| Leave it out of an attempt during which it changes | That attempt may have read the edited content |
| Its digest is "written" | Built first, so that `--log FILE` would keep working. Its proof said that an edit conflicts with the pinned content, and forgot that the first commit has nothing to conflict with |
| Accept "written" after two consecutive attempts | Two saves defeat it |
| Fail the attempt | Built second, and it deletes code. But every attempt of a program with `--log run.log` or a pid file then failed, which had worked in 0.3.3 |
| Fail the attempt, but leave out names that end in `.log`, `.err` or `.pid` | **Chosen.** The name decides, before anything runs, so no edit can change a file's class. An input with such a name needs `--dependency`. Any other output needs `{wedge}` or `{scratch}`, which the error says |

### The name of a module

A name must be equal for a copy of the code in another directory, or two checkouts are never compared. It should also differ for two files of one program. These options were reasoned through, and only the last was built.

| Name | Verdict |
|---|---|
| The path, absolute or relative to the working directory | Workers with `PYTHONPATH=v1` and `PYTHONPATH=v2` share no name, so their results mix |
| The module and the script that imports it | A script with a new name for each wedge gives its imports new names, so an edit of them is missed |
| The module, with a set of digests that may grow | After `{A, B}` is pinned, both versions pass, even if B came from a switched link or an edit has copied B over A |
| The module, and a number for each further file | **Chosen.** The first file of a name is always compared. Its error is a refusal: steps whose order varies are refused if their modules share a name |

That refusal [became a mark](../bugs/workers/packages-and-programs-mixed-results.md), with which packages and programs are compared too.

## What the second review found

| The design | What happened | The rule now |
|---|---|---|
| A subprocess's modules have names of their own, and contents are compared within a name | A `spawn` pool loaded the edited module while the slot held the old one. Both were pinned, so results mixed and no new worker could join | A module has one name in every process, and one path has one content under all names. The processor's installed package counts in subprocesses too |
| Only a successful load is recorded | Creating an optional `local_settings.py` in mid-run mixed results | A last entry of `sys.meta_path` records the absence of a module that recorded code imports |
| The digest for one working directory has an entry for every candidate | A new output directory added an empty candidate, and unchanged code was refused for good | It has the path and content of each candidate that exists |
| Only system executables and Python are installed programs | A console script has its environment's path in its first line, so two equal checkouts conflicted | Executables in `bin` next to `pyvenv.cfg` or `conda-meta` are installed |

An absence does not always count, because ordinary programs would then be refused. Any load of the name overrides it, since a program may extend `sys.path` or build the module and import it again.
The imports of installed packages are left out, like those packages. So is an absence in a failed attempt, after which the user supplies the module.
The first exception leaves a case open: a module that is created between the imports of two processes (`test_optional_module_that_only_a_later_process_finds_is_reported`).

A named file that is created and removed within one attempt is also open (`test_named_file_that_is_created_and_removed_within_the_attempt_fails_it`). These options were reasoned through, and none was built.

| Option | Verdict |
|---|---|
| The signature of the parent directory | Every argument names a possibly absent file, so any new file in the working directory would fail the attempt |
| inotify for the absent names | It misses other hosts on a shared file system. Its events do not name the writer, so a program that creates and removes its own named temporary file would fail every attempt |

An input that always exists, even empty, has a signature, and so every write to it is seen.

## What cannot be known

**Who wrote a file.** Let a program read file F and, in one case, write it too; in the other, a second process writes the same bytes at the same moments. The worker sees the same signatures, output and status.
So it must treat both alike, and it refuses both if the file exists at the start or the end of the attempt.

**Whether temporary code is a copy or was generated.** Two attempts load `{scratch}/a.py` with different contents. In one case the program wrote the wedge's number into it, and in the other it copied a file that the user
edited. The records are the same, so both are refused. `{wedge}` in the command's path declares the first case, and a copy to such a path then needs `--dependency` for its original.

**Whether a second file of a name is another step or another version.** An attempt that loads `hits/utils.py` and then `index/utils.py` gives the records of one during which a link is switched from `v1` to `v2`. The first is an ordinary
program, so both can be accepted. They are refused if the link is part of a named file's path, or if both loads have one path, as with a link on `PYTHONPATH`. This is a choice, since the worker could record the resolved links. A later attempt that starts with `v2` is refused. With the link as a `--dependency`, the attempt of the switch fails too.

## What the worker does not observe

These are choices, and not impossible for local processes. Stopping at each `open` with seccomp and ptrace would show what a program reads and writes, but not for `srun` or a container, and needs a round trip
to the tracer for every open. It was not built. The remedy is the user's declaration, `--dependency`.

**What a program reads.** Two programs with the same command, modules and output, of which only one opens `gains.npy`, give the same records. Hashing every file would refuse the other after any unrelated edit. The same holds for installed packages,
programs on `PATH`, and a word inside `sh -c` that is neither an executable nor has a listed suffix. [The manual](../../docs/workers.md#change-the-program) has the whole list.

**In which directory it reads a named file.** Workers with different working directories compare only the distinct contents of the candidates, so they agree if one has a content in another candidate than the other.
That digest alone would also have missed a move on one host, which the first design saw. So a second name, which includes the working directory, records each candidate that exists. It is present only while the command names an existing directory.

## Cost

`python -m experiments.code_identity_cost`: the CPU time of a worker and its descendants for one wedge of 100 frames of 5 kB, the worker's start included, in three alternating runs on 32 shared cores.

The load was about 50, so the rows of the programs are noisy.

| Processor | Default | `--no-hash-code` | `--no-trace-signals` |
|---|---|---|---|
| A function | 6.0, 5.8, 6.1 ms | 5.8, 5.8, 5.9 ms | 5.6, 5.7, 5.7 ms |
| A Python program with 5 modules of its own | 163, 172, 176 ms | 154, 163, 132 ms | |
| The same with 500 | 600, 723, 593 ms | 644, 427, 642 ms | |

Measured alone, the digests of the example command for DIALS take 0.24 ms a wedge. The hook takes a Python subprocess from 16 to 30 ms at its start, and from 269 to 311 ms with 500 modules (medians of 15 alternating
runs). DIALS 3.26 from conda-forge reports no module, because all are installed. With `PYTHONDONTWRITEBYTECODE` and no bytecode, a first attempt at this measurement did not finish the case of 500 modules in time: each process
compiles them all, with or without the hook.

## Upgrade

The old digest cannot be split by name. The conversion of the registry removes it from the run's fingerprint, so the same command continues the run, and its next results pin the code again. An edit made
between the last result of 0.3.3 and the first of the new version is not detected.
