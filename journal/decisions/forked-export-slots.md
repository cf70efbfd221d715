# The processes of an export are forked from one

## The problem

`export frames` of 20,000 frames of 20 kB took 13 CPU seconds, where `iter_frames` takes 0.2 and `--jobs 1` takes 5.3. Each of the 16 processes imported the library, NumPy and h5py by itself, which costs as much as 25 wedge files.
Version 0.4.1 had the same cost. The CPU times of the other interfaces (status, claims, commits, `iter_results`, `export results`, `iter_frames`, `verify`) had not risen since that version.

## The options

| Option | Outcome |
|---|---|
| Start fewer processes for a small run | Not built. It needs an estimate of the work, and an idle machine would be slower |
| `multiprocessing`'s fork server | Not built. Its list of preloaded modules is global to the calling program, and it needs a socket in the temporary directory |
| Spawn one process, which does the imports and forks the slots | Chosen. It has no client yet, and so no thread |

An archiver starts its slots once and replaces each by itself, so it still spawns them.

## The result

Three alternating runs on 16 shared cores at a load average of 70, with the files on tmpfs:

| | CPU seconds | Seconds |
|---|---|---|
| Spawned | 17.7; 20.0; 19.4 | 5.7; 7.5; 13.8 |
| Forked | 6.8; 7.6; 5.5 | 4.4; 5.7; 6.3 |

## What remains

A wedge file of 2 MB costs about 20 ms. Half of that is its creation through h5py, and a quarter the read-back, and no single function has more than a tenth. So an export of small frames still takes
about 20 times the CPU time of `iter_frames`, in parallel. The export and the archive of a run with 50,000 scattered gaps have the same flat profile: 1,000 such files, and a link file for each. Their gap lists take under a fifth.

**Tests.** `tests/unit/archive/test_slot_group.py`.
