# Labels: inherited by lookup, versioned for the archive, and listed from a cache

## The problem

A run's metadata is immutable, and a gateway gives every run the same. Scientists kept the sample of each run in a file of their own, and corrected it there.

## What stages and reprocessed runs show

| Option | Outcome |
|---|---|
| Copy the labels at creation | A correction of the sample misses the stage, which has the crystals that `merge` reads |
| One set of labels for each frame set | Nothing could say `geometry=refined` about one reprocessed run |
| **Look them up along parent and source, with the run's own on top** | Chosen. A change writes one record. A deletion first folds the run's own labels into its dependents |

## How a change reaches the archive

The manifest is write-once and the highest generation counts, so it has the labels, and the master file is derived from it. Wedge files never change, so they have none.

The first idea was a checksum of the labels in `FileVersion`. That is wrong: the version is taken at the grant of a job, and the labels are read later. After a change from A to B
and back, the files could show B under the version of A. The version is therefore an id that the registry allocates at each change. It also tells `export cluster` whether a dump
or a manifest is newer.

The descriptor has the initial labels, because the registry can create a gateway's run from it alone. It is not rewritten at a change: its object number is the coordinator's epoch,
and one address never has two contents. A later change is thus as durable as an exclusion or a frame count: it is in the registry, a dump and the archive.

## Listing 10,000 runs

The coordinator cached only the rows of `run list`, and `run list --json` computed every status. It now caches the status, from which a row is derived. That needed three more
conditions: the rates have fallen to 0, the groups are counted, and every record is counted. The worker count is filled in at each use. The tests compare each cached status
with a new one, in every field.

Measured on the cluster of `python -m benchmarks.run_count 10000`, alternately, at a load average of 230 to 290 on 32 cores, while that benchmark ran its later phases:

| Seconds | 1 | 2 | 3 |
|---|---|---|---|
| All statuses without the cache (`gap_limit` 11), from a connected client | 7.9 | 13.2 | 10.5 |
| All statuses from the cache | 0.88 | 2.7 | 1.5 |
| `list_runs(where=...)`, 1,000 matches | 0.46 | 0.33 | 0.25 |
| `wedgeline run list --json` | 3.4 | 4.2 | 4.7 |
| `wedgeline run list` | 1.8 | 1.9 | 2.4 |
| `wedgeline run list --where`, 1,000 matches | 3.8 | 1.8 | 2.2 |
| The same without a match, which is mostly the start of the command | 3.2 | 2.5 | 2.6 |

The aim of 1 s for `run list --json` was not measured on an idle machine. The coordinator had 412 MB, against 376 MB in the earlier measurement without labels.
A selection compares the labels of every run. It has no index, which would have to follow inheritance.
