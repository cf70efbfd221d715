# An older state replaced a newer manifest

**Found by** an independent tester (a model).

**Symptom.** The count, the labels and the exclusions of a run went back in time: after a paused archiver continued across a reset, after an old backup was copied over an export,
and after an export during an outage overlapped the registry's return.

**Cause.** The highest generation counted, but only a registry can issue generations, and `export cluster` has none. An archiver did not check its lease before it published a
manifest. The export read the manifest at the start of a run, and replaced it at the end.

**Fix.** [Recovered manifests are merged](../../decisions/recovered-manifests.md). An archiver validates its lease once it has fenced the other writers. The export reads and replaces
the manifest in one fenced step, and stops if the registry returns.

A second tester (a model) showed that an older dump still made a count final that the registry had since withdrawn. The registry positions of the sources now order
their counts (`test_newer_source_says_whether_the_count_is_final`).

**Cost.** One more call to the registry for each manifest. A reader opens every manifest of a directory, which is normally one.

**Tests.** `test_backup_and_export_erase_no_fact_of_each_other`, `test_only_a_writer_with_a_valid_lease_replaces_a_recovered_manifest`, `test_export_in_an_outage_keeps_what_is_published_meanwhile_and_ends_at_the_return`.
