# A slow `verify` cleared a newer loss report

**Found by** a developer (a model), by reading, and reproduced by a test. A `verify` read an archive file. The file was then lost, and another
read reported that. The late report of the first `verify` made status show no loss.

**Cause.** The registry applied `ReportFiles` in the order of arrival, and not in that of the reads.

**Fix.** The report names the registry position from before its read. It does not clear frames or objects whose loss was reported later.
The first version ordered only the reports of readers, so it still cleared a loss that an archiver's job had recorded. Those now count too.

**Cost.** One optional field. The last 1,024 loss reports are only in memory, so a `verify` that spans a takeover or more reports than that clears
nothing, and must be repeated.

**Tests.** `test_slow_verify_clears_no_newer_loss`, `test_slow_verify_clears_no_loss_that_a_job_has_recorded`.
