# Old archives and exports are converted once

## The problem

Until 0.3.3 every reader knew every format. A file of 0.2.0 had no checksum, so each verification tried it in a child process, and compared it with an
outline that reproduced the rules of the old writer. Import, deletion, archivers and the master file each had branches for it. Three open bugs were guesses in
those branches, and the write-once layout would have added a fifth variant to each.

## Options

| Option | Outcome |
|---|---|
| Keep reading the old files | They never get checksummed pixels, and their names stay replaceable |
| Add only a manifest, and leave the wedge files | Fast, but format 1 stays in every reader. A Fletcher-32 cannot be added in place, since each chunk grows by 4 bytes |
| Convert into a new directory | Needs the archive's size again, and the registry's paths change |
| Convert in place, with the new file at the old name | An old backup then overwrites a last copy |
| **Convert in place, below `data/`, with a link file at the old name** | Chosen |

## What makes it safe

- The unit of work is one wedge in all directories that share one of its old files, found by inode. All get their new name before any old name goes.
  If the first directory were finished alone, an interruption would leave nothing that shows the sharing, and the pixels would be stored twice.
- The manifest is written last. Until then the old description and master file are unchanged, so a repetition makes the same plan, and other code refuses the run.
- Other code tells an old file by the version of HDF5's superblock, 0 against 3. That needs 9 bytes and no HDF5, and no single flipped bit confuses the two.
  It raises an error instead of returning "no frames", which would have been reported to the registry as a loss.
- The outline comparison is gone, not moved. It verified the types, geometry and metadata of an old file, all of which are now written again from the frames and the start message.
- A file is removed only if the new one, read back from the disk, has every record that it lists. Any other is renamed, after a text file with the reason is synced.

An archiver migrates its own archive in the background. A blocking migration would stop archiving for as long as a copy of the archive takes, and none at all
would leave an upgraded cluster unable to read its released frames until a person acts. A lock keeps twelve archivers from doing the same work, and lets a
reader wait instead of failing. Nothing else depends on the lock.

## What cannot be known

**The run of a wedge file from before 0.3.0.** It has the run's name, frame numbers and checksums of its own bytes, and nothing else. Take two runs with the same
name, wedge size and frame numbers, and swap one file between their directories. Each directory is then byte for byte one that an intact run with those
frames would have given, because a master file up to 0.3.1 records only frame numbers. No function of the directory can tell the cases apart. The series id in an
image message does not help in general: opaque frames have none, and a program can send any. So the frames are taken, and the migration says so.

**The same beside a master file of 0.3.2, if a row is corrupt.** That master has one checksum over all rows. It differs for a foreign file, for an older
version of the right file, and for the right file with corrupt rows, and zeroed rows cannot be reconstructed. If the file has the listed numbers and all its
frames are intact, it is foreign for certain, and is not taken. Otherwise its intact frames are taken, the file is kept, and the exit status is 3. Refusing them
would make released frames unreadable for a cluster that can check them against its own checksums.

**A value in a description up to 0.3.0** that is changed to other valid JSON. In 0.2.0 only the wedge size has a second copy. In 0.3.0 the name, run id, processor,
wedge size and metadata have one, and the wedge files repeat the other ids. Nothing repeats the rest.

**The ids of a directory of 0.2.0.** It has no registry id, and the command has no cluster to ask. Its descriptor gets an empty id, and the run's creation time,
a float with microseconds, identifies it until an archiver writes the full descriptor.

## Tests, and what they found

- A migration is copied before every call that changes a name, and each copy is migrated again and compared with the uninterrupted outcome. One copy hung:
  a symbolic link had been moved into a staging directory, where the next writer called `stat` on it for ever.
- Copying an old backup over a migrated archive, and then reprocessing a run, made the archiver hard-link a file of format 1 into the new run's `data/`.
- 350 random flipped bits in all kinds of files of five fixtures gave no wrong or silently lost record. One, in an id of a description of 0.3.0, made every wedge
  file look foreign. The wedge files have checksums and the description has none, so the majority of the files now decides.
- Eight parallel migrations that were ended by SIGKILL, SIGTERM or Ctrl-C left no process, and had the same outcome when repeated.

## Speed

docs/upgrading.md has the figures: 1.9 times the time of `cp -a` for incompressible frames and 2.8 times for large images, on a host with a load of 60.
The floor is 1.5 times the disk traffic of a copy, because each new file is read back. For images, about 8 of the 15 ms of CPU go to the decompression with which the
writer validates each one. Files from 0.3.0 on were validated when they were written, so that could be skipped. It was not, because every wedge file pays the same
cost, and a faster validation helps them all. For 5 kB images, two thirds of the time is the writer's own, mostly parsing CBOR, and 8% is the serial completion of the run.
