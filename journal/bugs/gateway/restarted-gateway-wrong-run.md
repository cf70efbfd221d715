# A restarted gateway stored images without their start message

**Found by** an independent tester (a model). It happened after one repeated image, and after a restart during a receiver outage. An
imported copy or a deleted run's stage could also be taken for the run.

**Cause.** The gateway considered only the newest chain of runs with the series' ids, by metadata that copies inherit. If the old gateway
still held the run after 30 s, it began a new chain at image 0.

**Fix.** A chain without a start message that reaches no further than the one before may consist of repeats, so the earlier one is tried
first. Only the oldest run of each part counts, and no stage. A held run gets a continuation at the first buffered image, and is finished at
that image by whichever gateway finishes it.
If the detectors of several endpoints each have an open run with those ids, the images join one only if they contradict the others.

A second tester deleted the original before the import, which made the import the oldest run: a gateway finished it, or stored another
series with the same ids in it. `run import` now adds `is_imported` to a gateway's metadata, and gateways ignore such runs.

**Cost.** One more listing of the runs at a finish without an end message. Imports by earlier versions lack the key.

**Tests.** `tests/integration/test_gateway_continuations.py::test_series_resumes_in_its_own_run_after_a_repeated_image`,
`test_images_of_a_run_that_another_sender_holds_go_to_a_continuation`, `test_copy_of_a_run_does_not_take_its_images`,
`test_import_of_a_deleted_run_takes_no_images` and
`test_stage_of_a_deleted_run_is_not_continued`.
