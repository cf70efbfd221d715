# A healthy, growing archive reported lost frames

**Found by** two independent testers (models).

**Symptom.** While an archiver was writing, 29 of 169 calls of `get_frame_table` told the user to restore a wedge file from a backup, and `lost_frames` listed its frames.

**Cause.** A manifest lists the frames that the cluster has saved, and can precede their wedge files. The reader inferred from "saved and in no file" that a frame was lost.

The same order had a worse effect, which reading the code revealed. A result can precede both its wedge file and the manifest. With `--group-by` of other keys than the
run's, its frames were then in no group, and that was cached.

| Option | Outcome |
|---|---|
| Call an absent frame pending while the run is open | A guess. With a backlog, a finished manifest precedes wedge files too, and a live run can lose a file |
| Let the registry send the archived frames with the job | It needs a wire change, and a stage's first job links files that the registry does not know yet |
| The job records `pending_frames`: the saved frames that the directory has never had | Chosen |

**Fix.** The manifest has `pending_frames`. They have their own state in the table, and keep the run from being drained. `merge` defers a result whose groups need them.
If other slots write the last wedge files between a job's manifest and its master file, no further job follows, so that job writes the manifest again.

**Cost.** A run job reads the index of each wedge file that is new since the last manifest. A manifest without pending frames has the same bytes as before.

**Not changed.** While no reachable receiver has an accepted result, the archiver cannot write it, and both the cluster and the directory call it lost.
The error now says to start the receivers.

**Tests.** `test_pending_frames_are_not_lost` and `test_groups_of_a_result_wait_for_its_wedge_file` in `tests/unit/archive/test_open_archive.py`, and
`test_manifest_lists_as_pending_only_the_frames_that_the_directory_has_never_had` in `tests/integration/test_analysis.py`.
