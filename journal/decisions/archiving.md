# Archiving, release and retention of hits

## The problem

Space returned only when a person deleted a run. With small disks, the fourth series lost 587 of 630 frames while two
finished, exported runs held the space.

## Handing out the work

| Option | Verdict |
|---|---|
| A hidden run with the processor "archive" over each frame set | Not built. It would reuse the scheduler whole, but a result is final, and a wedge file is not: a gap is filled, a new run marks another hit, a release needs a second verification. Wedges with gaps would never be granted |
| `export --follow --partition` under a supervisor | Not built. A dead partition stops, and nobody takes it over |
| Jobs derived from bitmaps: saved, less archived, discarded and released | **Chosen.** Every one of those cases is the same subtraction |

Leases are not persisted. Files are protected by their own fencing ([verified-deletion.md](verified-deletion.md)), so a lease
is needed only to avoid double work and to bound the age of a verification. A takeover costs one read of each file in progress.

One bitmap for each run, rewritten at each commit, would be 165 kB for 1.32 M frames with random hits, three times, at 11
commits a second. So bitmaps are stored in blocks of 65,536 frames.

## When a frame may go

Releasing on the strength of the first verification is free, but the file can be hours old and since unmounted or damaged.
So a release is the ending of an ordinary wedge job, granted while space is needed. A damaged file is simply written again
from the receivers. The price is a second read of each byte in the steady state. An archiver that lags verifies only once.

Space is needed above half full. The free half has to take a lost receiver's copies (a fifth more for each of five) and
an outage of the archive or the workers. A threshold in seconds of ingest was considered; the rate is zero between runs,
which is the best time to make room.

An unmounted directory looks like an empty one, and the archiver would fill the root disk, verify, and release. A marker
file tells them apart. It is created only for a directory that the registry does not know yet, hence `--forget`.

The first version went on releasing verified wedges while the archive was full. That is safe, but gives up the fast copies
just when the archive is suspect. Stopping at any failure would let one bad file stop ingest. Releases now stop once two new
wedges have failed since the last write.

A discard is provisional until the release, because a second run may mark other hits. After it, a new run excludes those
frames by itself; otherwise each of its wedges would fail for ever.

## What the checks found

The simulation checks each release when it becomes durable. Its first 300 seeds passed; 3,000 more found two bugs:

- Frames that were adopted after a seal, and filled no wedge, notified nobody and were never archived.
- A packed frame set took its saved frames from its required ones, so released frames were added to them at a takeover.
  That included a gap filled *after* the packing, whose row in the log was then skipped as a repeat: its checksum was lost.
  Summaries now store their own frames.

8,000 further seeds showed a hit being discarded because its run was deleted while the wedge waited for a second run. The
exported results still name that frame, so such wedges are now kept whole, unless the deletion was forced.

A reader with a table from before a release would have waited 30 s and failed. It now asks again after one pass over the receivers.

## Measurements

`benchmarks/shift.py`, with runs of 7 s at 44 MB/s, leaves the free half of the receivers under 2 s of stream, less than a
killed archiver needs to start again. Three shifts at load averages of 22, 30 and 65 had no gap, and the fullest receiver
reached 71%, 85% and 99%. That rate is far below the disk's roofline: it tests the control loop, not bandwidth.

`benchmarks/export.py` first showed 12 core-s/GB, against 3.4 before. The guess was the new fencing. A profile of one warm
process gave 1.5 core-s/GB, and the rest was the start of eight processes for only 1.4 GB: importing NumPy took 2.2 CPU
seconds, and 0.4 without OpenBLAS's threads. The commands now switch those off. With them off for both versions, alternately,
1.8 GB in 8 wedges at a load average of 32:

| Version | Verified copy, GB/s | Export | core-s/GB | Archive |
|---|---|---|---|---|
| Locks | 1.47, 1.52 | 0.73, 0.83 | 5.9, 4.5 | |
| Fencing | 1.21, 2.09 | 0.66, 0.81 | 7.1, 5.7 | 1.00, 1.30 |

The aim for the archive was 90% of the verified copy. **It was missed: 53% to 82% in five runs.** Each slot did one wedge, so
its first page faults count in full. The higher CPU cost of the export is not explained.

## Known limits

- A file that is damaged after its release is found only by a read, `verify` or an export. Nothing scrubs the archive.
- Only a sender that opens after the release can repair such a file by sending its frames again.
- The results file is rewritten whole, at most a tenth of one slot's time for each run.
