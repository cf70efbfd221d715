# Rebuilding the archive: identity, files and generations

## The problem

Fault tests of 0.2.0 found that the archive, which takes the only copy of the frames, lost data under a green status.

| Fault | What happened |
|---|---|
| One start before the mount left an empty marker under the mount point | 1,000 frames were later released onto the wrong file system |
| `registry restore` of a dump from before a release | 0 of 1,000 archived frames were readable |
| The original of a reprocessed run was deleted, and its name used again | The master file followed its symbolic links, and returned another run's pixels |
| A takeover during the last wedge job | The repeated job found its file up to date and reported no write, so the master never got the wedge |
| A paused archiver woke | It put an older master over the final one |
| A released file was removed | Reads failed, and health stayed "ok" |

They have three causes: the destination had no identity, the registry was believed over the files, and derived files
followed events. [retention.md](retention.md) has the rest: what may be released.

## Identity

| Option | Verdict |
|---|---|
| Compare device numbers, or require a mount point | Not built. Device numbers differ between hosts and change at a remount, and an archive is usually a subdirectory |
| The registry issues the id, and the winner writes the marker | Not built. A crash between the two leaves an id that no directory has |
| The archiver writes a random id, and the first that is offered for a path wins | **Chosen.** A loser's marker is harmless, because its id is never accepted for that path |

A path keeps its id until `--forget`, also after the archive has changed to another directory. Otherwise a start on the
old, unmounted path would replace an archive that still holds released frames.

No protocol can tell, at the very first start, an empty archive from an empty mount point. If the host without the mount
wins that race, frames go to its local disk, where they stay readable, and every other archiver fails with an error that status
shows. Blocking releases while archivers disagree was considered. One misconfigured host would then stop acquisition.

An export needs no marker. Its `RUN_run.json` identifies the directory, and nothing is released because of an export.

## A run's directory

Results name the files of the *original* run, in its wedge size, and that is documented. So the pixel files keep those
names for good, also after the original is deleted. 0.2.0 wrote later hits under the name of the surviving run, where no result looked.

| Option for a reprocessed run | Verdict |
|---|---|
| Write its own wedge files | Not built: 12 TB for each corrected distance |
| Hard links under its own name | Not built. They have the old geometry, and not the names that results use |
| Hard links under the original's name, and small files with its own name and geometry | **Chosen** |

The small files use HDF5 external links, and not virtual datasets, because HDF5 1.x returns the fill value for an absent source
([export.md](export.md)). On four modelled stills whose original distance was 30% too long, `dials.stills_process` integrated
4 from the small file and 0 from the file that it links to, after the original's directory had been removed.

Links are made in two places. A wedge job links the file that it has just verified into every run's directory, so that a
release leaves no directory behind. A run job links absent files in bulk without reading them, so that a reprocess does not
make the archivers read 12 TB again. A linked frame counts as verified only if its source does.

## Generations

0.2.0 invalidated the master file when a job *said* that it had written a wedge. Now the commit of a run job stores the
state that the files show, and they are due while the present state differs.

- Counts alone were the first idea. One frame lost and another added leave them equal. The state therefore has a checksum of the frames
  that the master lists, which is compared with that of the verified frames. That one comparison also finds removed files, and files that the registry has forgotten.
- The checksum covers the bounds of the ranges, because two equal roaring bitmaps can serialize differently.
- A stored set of "frames to verify" was planned, and turned out to be unnecessary: after a takeover the version still differs,
  and the next run job finds those frames again.
- Comparing generation numbers in the files would stop all writes for good if a restored registry ever issued lower ids.
  A writer instead renews its lease *after* it has fenced the others. If that succeeds, no later job exists yet, and any later one fences it.

`is_archived` needs a finished run, and not a drained one: with no worker, every file can still be current.

## Losses

A reader reports a loss only if it sees the right marker and may read the path. A report releases nothing, and archivers check
it again with a backoff, so a wrong one costs a warning. Exports do not count against a loss, because nothing can confirm
that one has gone. The archiver does copy from them.

The scrub adds one job now and then to the ordinary queue, and has no code of its own in the archiver. A run job whose generation equals
that of the files only verifies them, so it changes no modification time.

## Adoption

The wedge files already had each frame's checksum. They now also name the cluster and frame set, and `RUN_run.json` has the whole
run, so even a run from after the dump returns. Only what no receiver holds is marked as released.

Forgotten results are computed again, and the old file is kept beside the new. Adopting them would need their
commit order and counters, and would race with workers that have claimed those wedges since.

Two mistakes, both found by tests:

- A run without attachments got a placeholder with a fresh id from the receivers' inventories, so the adopted run appeared beside it.
- When the scan came before the last inventory, the frames that only the receivers held were never adopted. The ten-run
  shift failed in 6 of 6 runs on a busy machine, and passed once when it ran alone.

## The metadata of non-hits

A wedge file has a *stub* for each discarded frame: its row and its metadata. The columns alone could not be carried into a rewritten
file, because they omit values past their limits. The cost is that `--keep hits` now fetches every frame, and not only the hits.
Reading only the head of a frame would save that, but the checksum covers the whole frame, so it could not be verified.

## One scheduler

An export claims the same jobs. Its own queue, polling loop and process pool are gone. Opening an export clears the verified frames
of its partition, which makes "repeat the command to verify everything" the same subtraction as any other work.

1,000 wedges of one 16 x 16 image, four slots, both versions at once on a machine with a load average of 40 to 80. Two runs each:

| | 0.2.0 | First version | Final |
|---|---|---|---|
| Export, time over that of 0.2.0 | 1 | 1.41, 1.43 | 1.13, 1.14 |
| Export, CPU seconds | 32 to 35 | 37, 37 | 36, 37 |
| Archive, time over that of 0.2.0 | 1 | 1.15, 0.99 | 0.94, 0.92 |

The first version opened each new file once more for its summary, and fetched the frame table twice. Both were removed in one step. An export
still makes one more call to the registry for each wedge than before. Large wedges were not measured.

The hope was that one scheduler would leave less code. The export lost about 100 lines, but identity, links, stubs, loss
reports, the scrub, adoption and the migration are new, and the total grew by about 1,400.

## Not done

- The results file is written again whole for each generation. The pause between two run jobs, ten times their duration, bounds that cost.
- The scrub starts from the oldest run after each takeover.
- A worker with the archive mounted could write the wedge file. A wedge job already only verifies a file that is up to date, so the registry needs no change for it.
