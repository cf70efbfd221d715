# The cost of code identity for each attempt

A wedge should cost a worker well under 1 ms of CPU time. [The first measurement](code-identity.md#cost) could not resolve the share of code identity in a wedge of 6 ms. Measured alone, it was up to 3 ms for a function,
because each attempt rebuilt every digest from all recorded loads, and expanded every pattern twice.

## Figures

`python -m experiments.code_identity_attempt_cost` gives the median CPU time of 500 empty attempts in the slot's process. The three versions ran alternately, three times, on tmpfs, with a load of 20 to 38 on 32 shared cores.

| Processor | 0.4.0 | With [the watch of paths](code-identity-absences.md) | Now |
|---|---|---|---|
| A function with 5 modules | 64, 59, 60 µs | 70, 66, 68 µs | 4, 4, 5 µs |
| A function with 500 modules | 2,982, 2,659, 1,450 µs | 2,864, 2,193, 1,586 µs | 10, 7, 10 µs |
| A function with a dependency of 20 files | 1,005, 1,040, 613 µs | 1,416, 879, 1,319 µs | 220, 262, 268 µs |
| A command with 2 files | 208, 285, 166 µs | 302, 234, 337 µs | 44, 43, 39 µs |
| The same with `{run}`, for 2 alternating runs | 227, 183, 131 µs | 272, 193, 245 µs | 27, 26, 35 µs |
| A shell command for DIALS | 1,256, 1,145, 697 µs | 1,264, 786, 1,268 µs | 160, 115, 107 µs |
| A Python program with 5 modules | 432, 466, 400 µs | 568, 476, 337 µs | 88, 60, 64 µs |
| A Python program with 500 modules | 19.0, 15.2, 11.7 ms | 19.1, 12.3, 14.4 ms | 3.0, 2.2, 2.6 ms |

The supervisor's share, with the encoding of the message, is unchanged: 4 to 9 µs, and 0.3 to 0.9 µs for each of 500 modules.

| Added to the start of a Python program, which takes 17 or about 55 ms | 0.4.0 | Now |
|---|---|---|
| With 5 modules | 13.3, 11.9, 11.5 ms | 1.9, 1.7, 1.6 ms |
| With 500 modules | 31, 25, 26 ms | 11, 10, 12 ms |

## What each change gains

- **The digests of modules are kept** until a module is loaded or a process exits. This alone gives the first two rows. What remains is one `access` for the report of subprocesses, and the copy of a dictionary.
- **A snapshot of the named files is kept** while its probes give the same answers. This gives the next four rows. What remains is system calls, twice for each attempt: an `open`, `fstat` and `close` for each file, and one to three for each other path.
- **A subprocess's module is verified by its path**, without `glob`. This gives most of the last two rows.
- **The hook imports neither `importlib` nor `hashlib`**, which took 5.8 and 4.4 ms. It takes the loaders from `_frozen_importlib_external`, and uses Python's own SHA-256 for the first 512 KiB. That needs 5.9 ms for each MiB against 0.9 ms with OpenSSL,
  so loading OpenSSL pays from about there. The records were checked by running the hook in Python 3.7 to 3.13.

## What failed, or was left

| Option | Verdict |
|---|---|
| One snapshot for the slot | Built first. With `{run}` and alternating runs, each attempt computed it twice: 387 µs, which is worse than 0.4.0. Each of the last 16 runs now has its own |
| Trust inotify, and probe nothing without an event | It would cost a few µs, but miss every edit by another host |
| Probe only the ctime of each directory for absent names | An output in the working directory would invalidate the snapshot in each attempt, and a ctime can be equal before and after a change within one clock tick |
| `stat` instead of `open` and `fstat` | An NFS client answers `stat` from its cache for up to a minute |
| Probe only after the attempt | It halves the cost of files. But an edit between two attempts would then waste a whole attempt |

`test_reused_snapshot_equals_a_new_one_without_any_event` compares kept and new snapshots after 1,000 random changes, with inotify switched off.
