# Verified deletion, and fenced file replacement

## The problem

`run delete` trusted one bitmap of exported frames. Two scripts lost data through it: one truncated half of the wedge
files and let the repeated export fail on a full disk (500 of 1,000 frames had no copy afterwards), and one removed the
directory. Results and a reprocessed run's attachments were not considered at all.

## Who checks, and how deeply

| Option | Verdict |
|---|---|
| Clear the record when an export finds damage | Done, so that status is right, but not enough: nobody has to repeat the export |
| The registry checks the files | No. Registry hosts need not mount the file system, and the state machine does no I/O |
| The client compares size and modification time | Not built. Fast, but misses a flipped bit, and `cp -p` of another file |
| The client reads everything back against the pinned checksums | **Chosen.** It costs one read of the run, on 8 processes above 1 GiB |

The client asks what the deletion would remove, and sends back what it found. The registry compares that with the state
at the moment of deletion, which covers a late frame, a late result, and two runs that each leave the frames to the other.
A location is therefore only a hint, and the worker credential may record one for results. A record of version 0.1.0 has no
location: status still shows it, and it permits nothing.

A CrystFEL stream counts as a copy of the results although it drops the repeated headers, because it is the form in which
people keep them. Its parts are checked against checksums in the index; raw parts against the registry's.

A reprocessed run's corrected geometry could only be saved by exporting every frame again. Writing attachments beside each
result file would also copy a start message of up to 100 MB each time, so there is `export attachments` instead.

## Replacing a file

Refusing every existing result file of another run would break `export results "$RUN" latest.jsonl`. The rule is instead
that a replacement may remove only results that the cluster can supply again. Lost results of the same run are carried over.

One hole was found by reading: the wedge reader treats any `OSError` as corruption, so one transient EIO during a repeated
export would have replaced a file that held the last copy of a lost frame. Such a file now keeps a hard link.

## Locks replaced by fencing

Exports took a POSIX lock for each wedge. A paused process keeps its lock, so with pre-emptable archivers one SIGSTOP would
block a wedge for ever. Checking a lease just before the rename leaves a window. Putting the token in the file name would
change the layout that CrystFEL streams refer to.

Chosen: each writer stages in a directory of its own and removes those of all others before it reads the old file
(`storage/fenced_file.py` has the argument). The first idea, unlinking the other writer's temporary *file*, is wrong: h5py
opens by name with `O_CREAT`, so a writer that wakes before its open creates the file again and renames it.

## Lost records

Lost frames were skipped, but a lost result or attachment cost a 30 s timeout and then failed the export. All three now go
through one function, which asks the registry what is lost, and asks again after 2 s and 6 s of a failing read.
