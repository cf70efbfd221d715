# A deletion removed the only copy of results or metadata, or left a stale master file

**Found by** an independent tester (a model). `run delete` and an `export results` of another run to the same file both succeeded, and 5 of 5 results
were gone. A reprocessed run's metadata was in no file. After an interrupted export the master file had 100 of 400 images for good.

**Cause.** Each command relied on the copy that the other removed. The audit covered neither `RUN_run.json` nor the master file.

**Fix.** An export keeps the replaced file under a second name until `WithdrawResultExport` succeeds. That request fails if the deletion came first,
and otherwise invalidates the `verification_id` that the deletion must present. Metadata needs a verified copy unless it is empty or another run over
the frames has the same. A frame counts only in a directory whose master file has a valid checksum and lists it, with the run's frame count and
exclusions. Two suspicions were confirmed by tests: a results file without a valid index was overwritten, and is now kept; and a CrystFEL stream,
which the worker credential can record, was checked only against its own index, and is now compared with the results.

**Rejected.** Removing the file from the recorded locations: two hosts can spell its path differently. Hiding the file before asking the registry:
both commands can still pass their checks.

**Cost.** One more registry call for each deletion and each replacement. A takeover while the results are read back refuses the deletion once. A
master file of 0.2.0 has no checksum, so its export must be repeated before a deletion.

**Tests.** `tests/integration/test_deletion_evidence.py`.
