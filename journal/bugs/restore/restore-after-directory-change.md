# A restore soon after a change of `DIR` omitted what the old archive held

**Found by** an independent tester (a model). The archiver on the new directory was killed before its first run job, and an earlier dump was restored. A run
did not return, 180 released frames were gaps, and nothing named the old archive.

**Cause.** The receivers stored the new registration at once, and only that archive is adopted. The only pointer to the old one is `RUN_earlier.json`, which each
run's first run job writes.

**Fix.** `ArchiveRecord.awaits_run_jobs` keeps the new registration from the receivers until each run with released records has had a run job there. Nothing is
released meanwhile, so the new archive has no only copy. A restore in that time makes the old archive the present one, and an archiver on the new one, running or
not, is refused until the old one is adopted.

An independent tester (a model) then showed that the pause after a slow run job in the old archive, ten times its duration, delayed that run's first job
in the new one, and with it every release. A change of the archive now ends those pauses.

**Rejected.** Scanning earlier archives: the dump can lack them, one can hang, and released results and attachments would need a second path.

**Cost.** After a change of `DIR`, releases pause for one run job of each such run. One optional field in the `destination` record.

**Left open then.** If those run jobs fail, as they do when the old archive hangs, releases resume so that acquisition continues. A restore then omits the runs whose jobs failed.

**Tests.** `tests/unit/registry/test_adoption.py`.

**Later.** This case is gone, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md) and the adoption.
