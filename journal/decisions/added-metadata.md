# Metadata from the timing system

A pump-probe group could split light from dark only if the detector's own messages carried the laser state. At most facilities a separate timing
system has it, often only after the run. The values must be as durable as frames, must never contradict each other, and must reach groups that
were counted before they came.

## Where the values are stored

| Option | Outcome |
|---|---|
| In etcd | Not built. A column of floats takes 12 MB for 1.32 M frames |
| As attachments | Not built. Those belong to one run, are fixed by its descriptor, and can be released |
| The coordinator takes the values in the request, checks them and writes a part | Not built. A call of 1.32 M frames can exceed the 32 MB of a message, and must still be refused whole. The comparison would also run in the coordinator's one thread |
| The client writes chunks to the frame set's collection, and commits their pointers | Chosen. Repair, `verify` and the replica target of packed parts apply unchanged, and stages and reprocessed runs share the values without a copy |

The commit is a compare-and-swap on the number of chunks, limited to the frames that it covers. A first sketch ended the reservation when a commit was outdated, so the
client would have written its chunks again. A call of a second's duration would then have starved behind a caller that adds another key each second. Now the client keeps its
objects, and compares only the chunks that are new.

One key in etcd for each call would have been 1,320 keys for a run. Pages of 128 pointers make that 13, with about 70 kB in all (computed). Merging small chunks was not built: it
would make chunks replaceable, which readers, the archive and the tally could then no longer rule out. The price is the limit of 200,000 chunks.

A column is a MessagePack array. A dictionary encoding with NumPy was considered, and would be up to four times smaller for delays, but larger for pulse ids, and needs a rule for
columns whose type changes between calls. The arrays of a full run with three keys take 25 MB, beside terabytes of frames.

## Who joins values and results

| Option | Outcome |
|---|---|
| The worker reads the values and commits the groups | Not built. It cannot help a result that precedes its values, and a result would depend on timing |
| Results are rewritten when values come | Not built. Packed parts and archived batches are immutable |
| The client of each status call joins everything | Not built. Metrics and the page come from the coordinator's status, each second |
| The coordinator joins in memory, on demand | Not built. After a takeover, a list of all runs would read every part and chunk |
| Readers join at read time, and the coordinator stores a tally of the same join | Chosen |

For that, a commit now names the crystals of each indexed frame, in place of two sums for each group. A result from before has only the sums, so status leaves its frames where they are:
moving its frames and hits without their crystals would show an indexing rate of 0.

Joint names that lack a value have their own limit of 64. Otherwise a key that arrives before the other would use up the names with groups that end up empty.

## A key that the detector has too

Refusing the call would need a read of every frame, and could not cover frames that come later. Letting either source win would hide an offset between the two numberings, which
is the likeliest mistake. So a frame whose two values differ is in a group of its own, and status warns.

## CSV

A first reader typed each cell by itself. On 65 variants of a sample file it stored `(12.25)`, `12.25-`, `#DIV/0!` and `about 0.5` as text in a column of delays, without an error.
A value is permanent, so a column that mixes text and numbers is now refused, unless `--text` declares it.

## Measurements

`python -m benchmarks.added_metadata`, with 1.32 M processed frames, three keys and 24 groups, on a 32-core VM that other jobs shared. Each figure is one run.

| Step | First version, load average 110 to 180 | Final |
|---|---|---|
| One call | 1.71 s | 1.34 s |
| Until the groups are current | 5.24 s | 4.95 s |
| The same call again | 4.49 s | 1.74 s |
| 1,320 calls of 1,000 frames: median of the first and the last tenth, and maximum | Without a pause: 54 ms, 35 ms, 0.30 s | One a second: 89 ms, 44 ms, 0.79 s |
| Then status with current groups | 81 ms, 69 ms, 3.54 s | 81 ms, 81 ms, 3.42 s |
| The command | 29.2 s | 9.1 s |
| Reading all values | 0.76 s | 0.70 s |

The repeat compared each value in a Python loop, and now first compares whole lists: 0.14 CPU seconds. Parsing the file takes 4.1 CPU seconds, so most of the
command's difference is probably the load. The tally's time is set by its budget for each tick, which keeps the coordinator answering.
The maximum for status is presumably the first call, which starts the tally and so joins every result once; the benchmark does not record which call it was.

Each run job derives `RUN_frame_metadata.csv` again to compare it with the file, which takes 1.5 CPU seconds for a full run with three keys.
