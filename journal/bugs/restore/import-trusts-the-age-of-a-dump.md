# An import did not warn of a run that was paused or had frames excluded after the dump

**Found by** a developer (a model) who checked each limit of the guarantees for a mark. If a dump or the archive had the run with its final count, the import said nothing, and processed frames that an operator had excluded since. The export also did not say which frames no source had confirmed.

**Cause.** A final count was taken as a sign that the run would not change again. But pauses, exclusions and labels mostly come after the finish, and they change no record on a receiver, so no source can show that it is current.

**Fix.** That condition is gone: the import warns of every recovered run, also of one without a processor. The export says which changes it can lack, and lists each run's `unconfirmed_frames`.

**The other limits of files.** A backup's old master file was right when it was written, and nothing of ours runs between the copy and another program's read. A mark would therefore have to be in every master file. The manual's steps now include `wedgeline migrate`, which replaces the file. [A second reader](../tests/second-reading-of-later-changes.md#the-limits) has checked this argument.

**Tests.** `test_import_says_what_its_directory_could_not_know`, and `test_export_from_outdated_files_on_every_receiver_says_that_later_runs_can_be_lacking`.
