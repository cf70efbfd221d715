# A disk that failed during an export or a purge counted as empty

**Found by** an independent tester (a model).

**Symptom.** Both disks failed during `export cluster`, or both receivers restarted without them. The command exited with 0 and lacked 3,500 of 4,000 frames.
The purge exited with 0 while a failed or hung disk kept its records.

**Cause.** The disks were checked once, at the start. Later listings suppressed each `OSError`, skipped hung disks, and used `lexists`, which is false for any
error. The client reconnected to a restarted receiver without a word.

**Fix.** Each listing names the directories that it could not read, and a segment is absent only if every directory has shown that. Each request names the disks
that the receiver had at the start, and is refused on others. Both commands ask again at their end, and the purge succeeds only if each receiver says that nothing is left.

**Cost.** Two more `stat` calls for each request and directory.

**Test.** `test_disk_that_goes_away_during_the_command_is_named`.
