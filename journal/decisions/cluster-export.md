# Exporting and purging the records of a lost registry

## The problem

After a reset, the receivers hold records that no registry knows. The export must return every acknowledged frame without guessing, and the purge must free all the space
without losing anything, because status stays critical until it has.

## What cannot be known, and what the export does instead

| Unknown | Why | The export |
|---|---|---|
| The frame count | A run whose last frames were never sent leaves the same records as one whose last frames were lost | Marks the count as uncertain, unless a dump or a manifest has a declared count and no frame lies beyond it |
| Which frames were acknowledged | Only the sender knew | Takes every stored frame, also one with a single copy |
| Which of two versions was saved | Both orders of two senders' reports leave the same records. The lower session id was the first idea, but a session whose report never arrived loses to a later one | Keeps the version that a dump lists, or that an archiver or `export frames` has written. Otherwise the run has a gap, and each version goes to a `RUN.version-N` directory |
| Why a frame is absent | A frame that was never sent, released, or discarded leaves no record | Says all three, unless a dump or a manifest knows. Any gap gives the exit status 3 |
| Which results were accepted | The result of a stale token is stored like any other | Takes only those that a dump lists |
| Whether a run was deleted | A receiver that has missed the deletion holds the same records as if there had been none, and the others hold nothing in either case | Marks it as deleted if a dump has its tombstone, or a later run has had its name. Otherwise exports it like any run |
| Whether a run was paused for a check | A pause changes no record on a receiver | Keeps the reason if a dump or a manifest has it, even if the other source has none |
| Whether an expected count was withdrawn after a dump | The withdrawal changes no record on a receiver | Lists those frames as missing, unless a manifest has another declared count |
| The attachments of 0.3.3 data | Only the order of ids links them to frames, and concurrent creations interleave | Assigns none without a dump |
| A corrupt last entry of an open segment | It looks like a torn write | Does not see it. The other copy supplies the frame |

The first plan called unaccepted results worthless, since workers can compute them again. That is false once non-hits are discarded, and a dump can turn up after the purge.
So every object without a known meaning goes into a tar file, and the purge needs no list of what is worthless but two entries: corrupt copies of a record that it has read
back, and the packed checksums of frames that are gone. A record without any intact copy needs `--drop-corrupt`, because the read error may pass.

## Mistakes on the way

- A dump and a manifest list an optional gap as excluded. Copying that would have excluded a frame that was saved later. Such an exclusion now ends when the frame is found.
- A receiver that had started on an empty mount point answered normally, so the export reported no problem. It is now named until its disks are accepted.
- The processes opened a directory by its manifest. In a migrated directory of 0.2.0 that manifest has no ids, so they read the wrong collection, and reported frames as unreadable.
- The purge first sent its deletions for each 65,536 copies. Each request made the receiver punch holes around every remaining record: 500,000 frames of 100 bytes took 68 s.
  With one request for each segment, which deletes the file, they take 5.9 s.
- A review found three more. Outside an archive, whole wedges went to their primary path, where the link file in a backup of an earlier, incomplete export could overwrite them. Every
  wedge file of this export now gets a name below `data/`. A purge beside an absent receiver deleted the descriptors of that receiver's frames, and now keeps them. And a version that an
  incomplete export had taken for the only one outranked the dump. The dump now wins. Without a dump, see below.
- A thread that read 32 MiB ahead of the writer gained nothing: 1.29 times the time of `export frames` without it, and 1.33 with it. Eight processes already overlap reads and writes. It was removed.

## What the first design got wrong

Independent testers found eight more bugs, and one was known. Most came from a fact that was assumed where it could have been recorded or asked for.

| The first design assumed | Counterexample | Now |
|---|---|---|
| A frame in the directory is the saved version | An export beside absent receivers saw only the unsaved one | The manifest lists the `confirmed_frames`: what the directory had before the first `export cluster`, written before that adds a frame, and what a dump has confirmed. Any other frame with two versions goes to `conflicting_frames`, and is masked |
| The largest declared count is the newest | `finish --stopped-early` lowers a count of 100 to 50 | The registry withdraws only a count that equals the expected one, and does so at most once, so any other declared count is newer. The smallest count would be wrong too: the run can reopen, and be declared higher |
| A count is certain unless the manifest says otherwise | The manifest that only claims a directory has the count 0 and no flag. An import made 120 of 2,000 frames a complete run | Only a finished manifest has a declared count. A manifest that is only a claim also fails the import, since it lacks the exclusions |
| If there is an earlier registry, the receivers' present one is running | Two losses without a purge: the second registry was skipped, with exit status 0 | The shortcut is removed, and the coordinators are always asked |
| The oldest run of a name is the one that users mean | It is the one that was deleted | A deleted run gets `RUN@deleted-ID`. A later descriptor alone proves no deletion, because a refused `create_run` has stored one too |
| Frames, exclusions and the count are all that an import needs | The gateway had paused the run, because it may hold two series | The manifest has the pause reason |
| An import that stops can log a warning | SIGKILL. Status advised a resume, which granted excluded frames | The registry gets the reason of the pause and the exclusions before the first frame |
| A loss that the manifest lists needs no report | The import exited with 0, and the new run said that no sender had saved those frames | The import names every saved frame that it lacks, unless it was discarded |
| A coordinator knows the receivers | It read its cluster file before they were added, so a reset forgot those that were down | The reset stores the membership in its first transaction |

Removing a conflicting version from the wedge file was considered first. A backup would bring it back, and after a purge that file can be its only copy. The manifest with the
highest generation survives a backup, so the mask is there. Masking every frame with two versions would need no `confirmed_frames`, but would turn correct archived frames into gaps.

## Speed

`python -m benchmarks.cluster_export DIRECTORY SIZE COUNT [RUNS]`: three local receivers and the export on one ext4 disk, eight jobs, random bytes, three alternating runs. Other work kept the load
average of the 32-core machine near 60. `export frames` still had the writer of 0.3.3, and `export cluster` wrote no link file for a whole wedge, which it now does.

| Frames | `export frames` | `export cluster` | Repeated | `cluster purge` |
|---|---|---|---|---|
| 200,000 of 5 kB | 15.1, 14.9, 12.6 s | 14.3, 8.5, 8.5 s | 3.7 s | 8.4 s |
| 800 of 4 MB | 5.6, 6.7, 7.5 s | 7.9, 10.0, 8.0 s | 2.9 s | 4.5 s |
| 100 runs with 100 of 5 kB | 1.2, 1.0, 1.1 s for one run | 10.1, 8.7, 10.7 s for all | 5.3 s | 6.7 s |

The CPU time is equal for large frames (13.3 to 13.9 core-s). The export starts writing 0.5 s later, and the receivers read 3.29 GB from disk for it, against 2.71 GB for `export frames`, which
gets the newest frames from their caches. After a reset those caches are empty. Frame sets are exported one after another, at about 0.1 s each, so 10,000 tiny runs would take 17 minutes (extrapolated).

With the final writers of both commands, at a load average of 45 to 70: 50,000 frames of 5 kB took 5.1, 4.8 and 5.1 s with `export frames`, and 5.3, 4.2 and 4.5 s with `export cluster`.
800 frames of 2 MB took 4.1, 3.8 and 3.9 s, against 5.3, 5.0 and 5.1 s.

A listing has 47 bytes for each copy, and a segment has frames of any wedge. So the listing is sorted into blocks of 65,536 frame numbers through a temporary file. The largest process took 160 MiB
for 500,000 frames and 179 MiB for 2,000,000, and that of the purge 200 and 215 MiB. The listing of a run's results and the index of each wedge file stay in memory, as in `export frames`.

## The property test

`tests/faults/test_reset_property.py` resets a real cluster at a seeded moment of a seeded workload, with frames in flight and an archiver that releases. It runs 6 seeds; 60 further seeds passed once.
