# Archive files are written once

## The problem

A name identified a wedge, and a wedge that grew was replaced under that name. After a release that file was the last copy, so
an older backup erased frames. Versions 0.3.1 to 0.3.3 made a second copy of a file that "was written again after a loss", and needed
two marker files, a loss bitmap in the registry and three kinds of kept file to guess which those were. Testers (models) still found
seven ways past the guess: a filled gap, an export that hid the loss, a file linked again from another run, and so on. The results file
had the same fault, and its own machinery of superseded copies and re-paired indexes.

## Options

| Option | Verdict |
|---|---|
| Copy every file that grows | Doubles the space of every wedge with a gap, and the copy has the same fault one level down |
| Put every wedge below `data/`, and make every `RUN_data_N.h5` a link file | Safe with no memory at all, and the simplest. But every user who copies `*.h5` gets dangling links, and a reader needs two descriptors for each wedge |
| A hard or symbolic link as `RUN_data_N.h5` | `cp` writes through both into the last copy |
| A whole first file keeps its name; all others get unique names, and `RUN_data_N.h5` becomes a file of HDF5 external links | Chosen. The usual directory looks as before |

A link file is one external link, `/entry`, so it does not repeat the pixel mask. It ends in a stamp, which tells it from a file with
frames without HDF5, also when the rest of it is damaged. DIALS 3.26 and CrystFEL 0.13 return the same pixels and peaks through it,
through the master file, and through the two levels of links of a reprocessed run (`tests/integration/test_real_readers.py`).

## Why a backup is a set union

A backup replaces a name's content with an earlier content of that name. Names below `data/`, batches and manifests have only ever had
one content, and an attachment only the bytes of its checksum. Derived files hold nothing. That leaves `RUN_data_N.h5`. It holds a last copy
only if it has never been anything else, so a backup has either the same frames there or no such name.

**The first guess was that the listing shows whether a file is the first.** It does not. A wedge with a gap gets a link file, a backup takes
it, the directory is lost, the wedge is sent again whole and looks like a first file, it is released, and the backup puts the link file
over it. So the registry records each wedge before its first link file is published, in one bitmap for all directories of the
frames. One for each export's path was built first, and a reviewer (a model) showed that it forgets an export that is moved.

**The second guess was one bitmap for archives and one for exports,** so that `--keep hits` would not turn later exports into link files. A tester
(a model) lost frames with it: `export frames RUN DIR/RUN` before the first archiver is an export, and the same path is later a directory of the
archive. The kind of a directory is not a property of its path, and the reverse order loses frames too. There is now one bitmap. Its cost is that
an export has a link file for each wedge that has one in the archive, and the reverse.

**The third guess was that the upgrade need only mark the wedges that the old registry records in an archive.** The tester lost frames with the backup of an
export of 0.3.3. Marking the recorded exports too would not be enough: earlier versions published a file before they recorded it, and a repeated export cleared the record.
The upgrade now marks every wedge that has a frame, so a run from before 0.4.0 is always exported with link files.

A whole file that a backup brings back to such a name is copied below `data/` by the next job.

The same argument applies to a run's directory: its name could pass to a new run once the old directory was removed. The first fix kept
the names of deleted runs in the registry, and failed the test that deleted runs leave nothing there. They are now files in
`DIR/.wedgeline-names/`, which also survive a reset and need no registry.

A backup from the middle of a job has half a file under its staged name, and could overwrite that file between its verification and its
publication. So the file first moves to a random name, and its inode, size and time are compared there.

HDF5 also searches the working directory for a link's target. A master file that was opened through a symbolic link could thus return the pixels of another
run of the same name. Links to primary paths now lead through a group that is named after the origin of the frames, so such a read fails.

## Publishing

`RENAME_NOREPLACE` is missing on NFS and on most parallel file systems, so `link` publishes. The staged file is in a subdirectory, and
some file systems link only within a directory, hence the hidden name beside the final one. Sharing between runs copies where it cannot link.
Writers of one wedge still fence each other, because two of them could otherwise each remove the file that the other keeps.

A reviewer (a model) also found that regenerating `RUN_results.bin` could replace a user's export of more results. A file that lists a result which no batch has is now kept.

## A write-once entry held a value that changes

The first design took a result's index entry for immutable. Its `excluded_frames` are not: they are derived from the run's exclusions, and grow when a
provisionally finished run resumes after its short last wedge has a result. The joined index then showed unprocessed frames as non-hits, and `run delete`
called the file damaged. Writing a second batch for that result was rejected, because readers would need a rule for choosing between two entries with one token.
The manifest already has the exclusions, and has generations, so the joined index takes them from there. It does so only for the manifest's `accepted_wedges`:
the first attempt used all wedges, and would have copied an optional gap into a result that came after the gap was filled. `export results --follow` had the
same fault, and now compares the exclusions before it ends.

## The output of `export results` is a last copy too

The first design gave batches only to the archive, and took `FILE` of `export results` for the user's own file. But the manual writes it into the export's
directory, `run delete` accepts it as the last copy, and each export replaces it under one name. A tester (a model) copied an older backup over it, and 1 of 3 results remained.

| Option | Verdict |
|---|---|
| Add batches to the export | A stage's results are usually written into its parent's directory, which has no manifest of the stage. `FILE` would also stay outdated |
| A hard link under a unique name | `cp` writes through it |
| Refuse to replace `FILE` | Breaks `--follow` and every repeated export |
| A read-only copy under a unique name in `FILE.versions/`, from which `FILE` is restored | Chosen. It doubles the space of the results, as in the archive |

Only a file directly in a run's directory gets versions, since only those directories promise that a backup erases nothing. An export that is killed between its
last write and its copy has no current version, so `run delete` reads the version back too.

`export results` of 100 results of 2 MiB took 2.8, 3.5 and 3.1 s with a version, and 2.5, 2.8 and 3.0 s without one, alternately, on tmpfs of a loaded 32-core VM.
A disk has not been measured; it gets a second write of the results, and two more reads.

## One archive for each job

A job used to copy released frames from an earlier archive, after a probe, and a slot that hung in spite of the probe was replaced after
60 s. Now it reads nothing outside the present archive, and the probe and the replacement are gone. That first dropped the repair of a lost
file from an export too. Users rely on that, so a separate process does it, which adds only record files.

## Cost

Results are stored twice, in batches and in the joined file. A wedge that is not a whole first file costs one more small file, a directory and
one registry write.

Measured through the commands, with two slots, on a 32-core VM at a load average of 50 to 90, alternately, three times each. Both versions have
Fletcher-32. The figures are CPU seconds of the command's processes. Elapsed times varied threefold with the other load, in both versions.

| Case | Before | After |
|---|---|---|
| `export frames`, 200 images of 9 MB in 4 wedges | 8.0, 7.5, 7.2 | 7.0, 8.5, 7.4 |
| `archive`, the same | 6.8, 8.2, 7.7 | 7.7, 8.2, 7.8 |
| `export frames`, 4,000 images of 8 kB in 400 wedges | 13.7, 13.9, 15.6 | 11.8, 14.3, 15.1 |
| `archive`, the same | 15.1, 15.4, 15.8 | 13.3, 15.1, 17.4 |
| `archive --keep hits`, 300 wedges, each with a link file | 11.4, 12.8, 14.4 | 13.3, 13.6, 12.8 |

## Tests

`tests/unit/archive/test_backups.py` copies random snapshots over real directories. Its first version drew each step independently, and the
mutation that ignores the registry's bitmap survived 12 seeds of 40 steps, twice: the loss, the whole wedge and the old snapshot must follow each other
with no job between them. It now draws short sequences. `test_random_schedules.py` runs the real slots against the real coordinator core, one file
operation at a time; 120 seeds found no fault, and it catches a mutation that reuses names.

## Limits

- **Two backups in a row.** If a wedge is lost, one backup brings back its whole file, and an older or newer one with a link file is copied before any job has
  run, the frames are again only in the first backup. Nothing of ours runs between two `cp` commands, so only the rejected second option avoids it.
- **Backups of something else.** The argument covers backups of the same directory. It does not cover another directory that is copied over it, which can have a link
  file that is younger than this directory's whole file, or another run that once had an export's path.
- **An interrupted `cp` as root** truncates the file that it was rewriting. Mode 0444 stops every other account.
- **Derived files from a backup show an earlier state** until the scrub, an export or `wedgeline migrate` reaches them. They mask later frames, and never show wrong pixels.
