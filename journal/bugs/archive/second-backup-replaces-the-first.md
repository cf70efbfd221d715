# A second backup can replace what the first has brought back

**Found by** an independent tester (a model), by reading. It remains a limit, but status no longer hides it.

**Symptom.** A wedge's whole first file is released and then lost. Some frames are sent again, so the wedge gets a link file. One backup has the whole
file, and a later one has the link file under the same name. If both are copied back before a job runs, the second replaces the first.
Worse, `verify` between the two copies cleared the loss, so status was ok while the frames were gone again.

**Cause.** `RUN_data_N.h5` has had two contents, and nothing of ours runs between two copies.

| Option | Verdict |
|---|---|
| Never give that name a second content | Results name it, so it must lead to the frames that were sent again |
| Also give each first file a unique name below `data/`, by a hard link | `cp` as root writes the link file through it, and destroys both. A backup without `-H` doubles in size |
| Make every `RUN_data_N.h5` a link file | It closes the window, but breaks each user who copies `*.h5`, and doubles the descriptors of a reader ([the decision](../../decisions/write-once-archive.md)) |
| Clear the loss only once no backup can replace the file | Chosen |

**Fix.** A reader's report omits the frames of a record file at a name that may have been a link file. An archiver's job copies them below `data/`, and only
that clears the loss. So the frames are listed as lost for the whole window, and the first backup still has them. The second copy destroys no last copy.

**Cost.** Such a loss needs an archiver to clear it. The options were judged by reasoning, and only the chosen one was built.

**Second reading.** Another reader (a model) checked the argument against the test, and agrees: only a job clears the loss, and by then the frames have a name that no backup has.

**Test.** `test_frames_that_another_backup_can_replace_stay_listed_as_lost`.
