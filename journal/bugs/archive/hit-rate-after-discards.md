# The hit rate read 100% for wedges that were processed after their non-hits were discarded

**Found by** a developer (a model): after a registry restore under `--keep hits`, a run showed 255 hits in 255 frames, not in 600.
A run that is reprocessed after the release showed the same.

**Cause.** Discarded frames are excluded from a wedge that is processed again, and rates counted only the frames of results.

**Fix.** Status counts those frames as `omitted_non_hit_count`, and the run's hit rate includes them. Their groups are in the
metadata of the archive, which neither the registry nor a worker without the mount can read. So the groups of such a run show no
hit rate, and say why. Reading the archive from each worker was rejected: a wedge would then wait for a mount.

**Test.** `tests/unit/registry/test_groups.py::test_discarded_non_hits_count_in_the_hit_rate_of_the_run_and_of_no_group`.
