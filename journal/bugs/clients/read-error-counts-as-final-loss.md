# A passing read error counted as a final loss

**Found by** an independent tester (a model). While both copies were unreadable for a few seconds, a frame's added value could be changed, a `Run` object kept `(no value)` for good, and a reader that resumed at its cursor never got one result.

**Cause.** A loss was final once no receiver was down. But a quarantined copy stays on disk, and returns when a retry verifies it. The reader of added metadata never listed a lost chunk again. A writer took an archive that it could not read for one without the chunk.

**Fix.** The registry says which lost results and chunks have a quarantined copy.

- `iter_results` stops at such a result, and the error names the cursor that skips it. A time after which the loss counts as final was the other option. It only moves the fault to longer read errors.
- A writer is refused while a chunk over its frames may return, from quarantine or from a directory that it cannot read. A chunk with the same checksum as one of the call's own cannot contradict it, so a lost call can always be repeated.
- A reader waits while the receivers' first retries last, and lists a lost chunk again at each read.

**Cost.** After a lasting corruption of every copy, a program must pass `after` to get the later results, and other keys cannot be added to those frames until the lost call is repeated. Exports and merges go on as before.

**Tests.** `test_read_error_neither_changes_nor_hides_a_value` and `test_writer_that_cannot_read_the_archive_stores_nothing_over_a_lost_chunk`. Two tests in `test_lost_records.py` expected the later results before the error. They now expect the error first, and the same results after its cursor.
