# `export cluster` failed for good, and could export a refused call

**Found by** an independent tester and a reviewer (models).

**Symptom.** With a dump from before a retirement or a deletion, every export exited with 1. After an incomplete export had written a refused call of `add_frame_metadata`, the next one
raised an error and exported no later run. Of a refused call over several blocks, only the contradicting block was omitted.

**Cause.** Permanent omissions were reported as read errors. A directory counted as confirming whatever an export had written into it. A chunk did not show its call. Only two kinds
of error were caught for each run.

**Fix.** The receivers' stored list shows a retirement. Lost and contradictory values are listed by frame, with exit status 3. The manifest records which chunks are confirmed,
and masks one that turns out to be refused. The registry skips an id after each call, so consecutive ids are one call, with no change to the chunk format. Any error ends only its own run.

**Cost.** In chunks of 0.4.1, an adjacent call in the next block can be omitted together with a refused one. It stays in `unassigned-*.tar`.

**Tests.** `test_lost_added_metadata_is_listed_and_is_no_error`, `test_dump_decides_between_two_calls_after_an_export_without_it`, `test_refused_call_that_an_incomplete_export_has_written_is_masked`, `test_cluster_export_omits_every_chunk_of_a_refused_call`, `test_error_of_one_run_stops_no_other`.
