# An adoption from the archive never completed

Found by an existing test, once reads waited for the adoption. A run job left the adoption incomplete, because a wedge job had yet to
compare withheld frames with their file. That job changed no file, so the run's files were current, no further run job was due,
and a finish waited for the next scrub of that run.

Each wedge job during an adoption now marks the run's files as outdated. The cost is one more run job.

Test: `test_adoption_completes_after_a_wedge_job_that_changes_no_file`.
