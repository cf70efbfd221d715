# The import of an archive of hits had a hit rate of 100%

**Found by** an independent tester (a model). A run with 10% hits showed 100% after `archive --keep hits` and `run import`, as did each run that reprocessed it.

**Cause.** The import made the discarded frames plain gaps, and so lost the fact that they are non-hits.

**Fix.** It excludes them with the reason of a discard, which every rate already counts. A reprocessed run takes over those that are still not saved. The run also no longer waits for `run exclude --gaps`.

**Tests.** `test_discarded_frames_stay_non_hits_in_an_import_and_in_its_reprocessed_run`.
