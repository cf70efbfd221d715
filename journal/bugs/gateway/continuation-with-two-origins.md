# A continuation had files with two time origins after the upgrade

**Found by** an independent tester (a model).

**Symptom.** 0.2.0 had written the first wedge files with the time and angles of image 0 of the series. The later files and the master
file had those of `first_image_id`, and `run delete` accepted the mixture.

**Cause.** Only a wedge job rewrites such a file. A whole export has one for each wedge, but an archiver has them only from the scrub,
which can take months. The check before a deletion accepts each file by the rules of its own version.

**Fix.** A run job reports the old image files of a continuation in `outdated_frames`, and the registry grants a wedge job for each. A deletion
refuses a directory with files of both kinds. One that only 0.2.0 wrote is consistent, and is still accepted.

A second tester (a model) found `is_archived` true during the conversion, and a deletion accepted through a reprocessed run's hard links, after
which no job converted the files. A run job with outdated files now records no current version, and the original run's deletion checks every directory.

The test of that fix failed in 1 of 20 runs under load. A wedge job rewrites the original's file before it replaces the other run's link, and
a deletion in between stopped at the first whole directory. It now checks the directories of all runs of the frame set in that archive. If the
archiver dies in between and the job is forgotten, the deletion is refused until the scrub reaches the file.

**Rejected.** Leaving the old files out of the master file, or failing them in the audit: their released frames would be listed as lost.

**Cost.** One optional field of `CommitArchiveJob`, and one rewrite of each such file. The deletion of a continuation reads the metadata of
its files again.

**Tests.** tests/compatibility/test_continuation_origin.py, and `test_run_is_not_archived_until_a_run_job_finds_no_outdated_file`.
