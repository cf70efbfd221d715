# `run delete` and `verify` passed without reading the run's own directory

**Found by** an independent tester (a model), by reading. We reproduced both on a cluster.

| Case | Cause | Fix |
|---|---|---|
| On a host without the archive's mount, an export was enough to delete a run whose archive directory had an outdated label. No job corrects it afterwards | A directory that could not be read was treated like one that does not exist | The deletion refuses until the archive is mounted or forgotten |
| `verify` passed although the run's directory had lost a released wedge file | It took the first directory that had the frames, also that of a stage or a reprocessed run | Once the run's directory has had a master file, another run's directory in that archive counts like an export: the frames are not lost, but the verification fails, and an archiver links them again |

**Cost.** A host without the archive can no longer delete an archived run without `--force`.

**Tests.** `test_deletion_needs_the_mount_of_the_present_archive` and `test_verify_fails_while_only_the_directory_of_another_run_has_a_file`.

A later tester (a model) listed three smaller omissions, which we reproduced. `run delete` accepted an absent or damaged `RUN_run.json`, and an absent link file of a wedge whose frames are all discarded. `migrate` checked only that an attachment exists, and not its checksum. Each is now read. `test_no_other_copy_is_a_substitute_for_a_record_file` and `test_migrate_names_the_damage_of_a_present_directory` have the cases.
