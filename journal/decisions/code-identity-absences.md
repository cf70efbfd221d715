# Files and modules that are absent for part of an attempt

[Code identity](code-identity.md) left two wrong answers and two false refusals open. The wrong answers are fixed. The refusals cannot be fixed without accepting a wrong answer, or without a registry that grows with each wedge.

## A named file that exists only within an attempt

Signatures are read before and after an attempt, and an absent file has none. So a result could use `override.txt`, and carry the digest of its absence. A link or directory that was replaced and restored was missed in the same way.

| Option | Verdict |
|---|---|
| The ctime of the parent directory alone | Every argument names a possibly absent file, so any output in the working directory would fail the attempt |
| inotify on the parent directory | It misses a parent that does not exist yet, a dangling link, and a swapped directory |
| inotify on each directory in which a component is looked up, with links followed | **Chosen.** A path can only come to lead to another file through a new entry in one of them |
| fanotify, which names the writing process | Without privileges it gives no pid of another process. Not tried |

The earlier entry rejected inotify because a program that creates and removes its own named temporary file then fails every attempt. That is now accepted: a write to an existing named file already fails it,
the writer is unknown in both cases, and two slots would overwrite each other's file anyway. The error says to use `{scratch}`.

[The limits of inotify once failed correct attempts](../bugs/workers/inotify-limits-fail-attempts.md), so the design allows for missing events. A slot takes one instance, and only if it has named files. A thread empties the queue every 0.1 s
while events arrive, because the outputs of many slots in one directory can exceed its 16,384 events during a long attempt. Without an instance or a watch, and after an overflow, the directory's ctime decides:
if it is unchanged, nothing was created, and otherwise the attempt fails with an error that names the limits. Before Linux 6.13 a ctime has the resolution of a clock tick, like the signatures.

A new directory fails the attempt only if a named path continues below it. So `--hit-directory hits` may be created at the first hit. As a consequence, a directory that one word names and that exists only within an attempt is not searched
for the files that other words name, as in `env -C override program params.json`. That is a choice: refusing it would fail the attempts of every program that creates its output directory. `--dependency override` covers it.

### Limit: another host on a network file system

Host B creates an entry in a shared directory and removes it again, during an attempt on host A. In one case the entry is the named `override.txt`, and in the other it is a temporary output of B's own worker.
inotify on A reports neither, since they do not pass through A's kernel. The directory has the same entries afterwards, and the same new ctime. So the worker must treat both alike. Polling only shortens the interval that is missed,
and tracing the program's system calls [was not built](code-identity.md#what-the-worker-does-not-observe). Refusing both would fail nearly every attempt of workers that share a working directory and write to it, so both are accepted.
An input that always exists, even empty, has a signature, which shows another host's writes. This was reasoned through, and not tested on NFS.

## An optional module that appears between two imports

Any load of a name used to hide its absence, because a program may extend `sys.path` and import again. The missing fact was where the import had searched. An absence now records the searched directories and the interpreter's module suffixes.

| Records of one attempt | Rule |
|---|---|
| A load from a directory in which an import has missed that module | The path had two contents, one of them absence. The attempt fails, in either order and in any process |
| The same process loads the name from elsewhere | The absence does not count, as before |
| Another process loads the name from elsewhere | The absence counts as the last file of that name. Before, a copy of the other step's file into the first step's directory changed no digest |
| An absence in a failed attempt, in a process that still lives | The next attempt that succeeds is discarded and the slot restarts, unless it records that absence too. Before, a module in memory could keep its defaults without any digest |

The expected-to-fail test asked only for a conflict between the mixed attempt and the next one. That would have accepted the mixed result as the run's first, and then refused all others, so the test now requires the failure.
A program that builds a module after a failed import now loses that one attempt, like one that creates a named file once. The suffixes keep an extension module that was built for only one of two interpreters from looking newly created.

Numbering an absence in the order of the loads was considered. With two steps that both miss a module, the records are `[absent]` before and `[absent, file]` after it is created for the second step, and those do not conflict. As the last file, it gives `[file, absent]`.

## Why alternative steps with one module name stay refused

Take these two scripts, where each directory has its own `main.py`:

```sh
if [ -e hit ]; then cd index; else cd hits; fi; python -m main    # Two steps of one program.
if [ -e new ]; then cd v2; else cd v1; fi; python -m main         # The user switches to another version.
```

They are one program up to the names of files. Every fact that a worker can record, even each system call, is equal up to those names: one attempt loads `main` from one directory, and the next from the other.
The difference is whether the flag stands for the data or for the user's decision, which no record shows.
A rule that accepts the first therefore accepts the second, and mixes two versions. `test_switch_to_another_version_between_attempts_conflicts` is the twin of the expected-to-fail test.

Using the directory in the name only if the command or a `--dependency` names it fails too. With `PYTHONPATH=override:base`, a new `override/main.py` would get a name of its own, and be accepted beside `base/main.py`.
Only the user knows which case it is, and `python -E` with `--dependency` already says so.

## Why generated scripts with random names stay limited

`python $(mktemp)` adds a name to the run for each wedge, until the run's 256 KiB are full.

| Option | Wrong answer |
|---|---|
| Leave out a file that the attempt has created or removed, or one in a temporary directory | Code that is copied to `{scratch}` has no digest, which was an earlier bug |
| Leave out a name that looks random | A guess. `fit_a8Xk2q.py` can be a user's script |
| Pin a name only when it is seen again, or evict names that were seen once | A module that only rare wedges load is seen once, edited, and seen again, perhaps by another worker |

At its first load, nothing shows whether a name will recur. After n attempts with n distinct names, the next attempt may load any one of them, with its old content or another. Telling those cases apart for every name needs the
n digests, so no record of bounded size is exact. An unbounded one would be: it needs a key in etcd for each name, a new registry format, and memory in the coordinator for each wedge. That was not built, since
`{wedge}` in the script's path or `python -E` avoids the names altogether.
