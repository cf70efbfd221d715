# An imported JUNGFRAU run had no incomplete frames

**Found by** an independent tester (a model). All 20 frames of a run lacked a port, and its import had an `incomplete_frame_count` of 0 and no warning.

**Cause.** Only the gateway reported that count, and only the registry stored it.

**Fix.** The import of a run whose `source` is `sls` counts the frames that have a `missing_row_count` while it sends them, and reports the count.
A field in the manifest would have changed a stored format, and would be wrong for an import that lacks files.

**Tests.** `tests/integration/test_gateway_sls.py::test_import_counts_the_incomplete_frames`.
