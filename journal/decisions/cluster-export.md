# Exporting and purging the records of a lost registry

## The problem

After a reset, the receivers hold records that no registry knows. The export must return every acknowledged frame without guessing, and the purge must free all the space
without losing anything, because status stays critical until it has.

## What cannot be known, and what the export does instead

| Unknown | Why | The export |
|---|---|---|
| The frame count | A run whose last frames were never sent leaves the same records as one whose last frames were lost | Marks the count as uncertain, unless a dump or a manifest has a declared count and no frame lies beyond it |
| Which frames were acknowledged | Only the sender knew | Takes every stored frame, also one with a single copy |
| Which of two versions was saved | Both orders of two senders' reports leave the same records. The lower session id was the first idea, but a session whose report never arrived loses to a later one | Keeps the version that a dump or an archive file lists. Otherwise the run has a gap, and each version goes to a `RUN.version-N` directory |
| Why a frame is absent | A frame that was never sent, released, or discarded leaves no record | Says all three, unless a dump or a manifest knows. Any gap gives the exit status 3 |
| Which results were accepted | The result of a stale token is stored like any other | Takes only those that a dump lists |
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
  incomplete export had taken for the only one outranked the dump. The dump now wins. Without a dump that version stays, because the directory does not record who wrote a file and removes none that is not
  superseded. The export reports the frame as unconfirmed, but the manifest does not: this is open.
- A thread that read 32 MiB ahead of the writer gained nothing: 1.29 times the time of `export frames` without it, and 1.33 with it. Eight processes already overlap reads and writes. It was removed.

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
