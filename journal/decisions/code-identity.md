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

## A wrong guess: every argument is an input

The first version failed any attempt during which a file named by an argument changed. An existing pre-emption test then never completed, because its program takes the path of a pid file. `--log FILE` is the same, and common.

| Rule for an argument that has no known suffix | Verdict |
|---|---|
| Never hash it, as 0.3.3 did | An edit of `settings.json` or of a script without a suffix mixes results |
| Leave it out of an attempt during which it changes | That attempt may have read the edited content |
| Its digest is "written" | **Chosen.** A log has that digest in every attempt. An edit conflicts with the content that the run has pinned |

A file that is *created* during an attempt still fails it. The retry shows whether it is a cache, which stays, or a log.

## What cannot be known

**Who wrote a file.** Let a program read file F and, in one case, write it too; in the other, a second process writes the same bytes at the same moments. The worker sees the same signatures, output and status.
So it must treat both alike. For a script, a parameter file, an executable or a dependency it refuses both. For another argument it accepts both only if *every* attempt of the run is like that; `--dependency` makes it refuse.

**What a program reads.** Two programs with the same command, modules and output, of which only one opens `gains.npy`, look the same to the worker. Hashing every file would refuse the other after any unrelated edit. So such a file
is the user's declaration, `--dependency`. Stopping at each `open` with seccomp and ptrace would show both facts for local processes, but not for `srun` or a container, and needs a round trip to the tracer for every open. It was not built.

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
