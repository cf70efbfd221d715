# An export from outdated files on every receiver omitted runs without a word

**Found by** a second reader (a model). Every receiver's files had been copied to a disk that is mounted over them. After a reset, all started without that mount. `export cluster` wrote the runs from before the copy, and exited with 0.

**Cause.** The receivers are each other's only witnesses, and the export took their agreement for evidence. The fact itself cannot be known: the outdated files are, byte for byte, a healthy cluster that was lost on the day of the copy, and an empty registry adds nothing.

**Fix.** The export says what it rests on. It always names the newest run that it has found, with its time, which the operator can compare with the logbook. Unless a dump has that run, it also warns that nothing confirms the disks, and names the file systems that it has read. A dump that is newer than the copy lists the later runs as missing, with the exit status 3.

**What remains.** A dump from between the last run of the outdated files and the first later one cannot be told from a final dump, so there is no warning then, only the newest run. The exit status stays 0, because it would otherwise be an error for every export without a dump. The purge frees only what it has read, so the hidden disks keep their records.

**Tests.** `test_export_from_outdated_files_on_every_receiver_says_that_later_runs_can_be_lacking`. It replaces an expected failure that asked the new registry to notice, which the argument above rules out.
