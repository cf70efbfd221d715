# `run delete` accepted an archive directory with a damaged attachment or result

**Found by** an independent tester (a model). If a stage or an export had another copy, the deletion succeeded. No job repairs the directory afterwards, so its import lacked the start message or the geometry.

**Cause.** The rule that the run's own directory must be intact was checked only for frames and derived files. For everything else, any recorded location counted.

**Fix.** The deletion also reads that directory's attachments, added metadata, results and the metadata of its discarded frames. Its manifest says what it must have, so a current export still permits a deletion while the archiver lags.

**Cost.** If the results have an export too, the archive's copy is read as well.

**Tests.** `test_no_other_copy_is_a_substitute_for_a_record_file`.
