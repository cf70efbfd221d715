# A `--geometry` file that lacked modules or chips was accepted

**Found by** an independent tester (a model). A file was truncated during a scan. The next runs got a geometry without the other panels,
the `resolution` of one frame changed from 3.43 to 3.05 Å, and status was ok. A deleted file gave an error in the log only.

**Cause.** The file was parsed without the detector's shape, so it had as many modules as it described. The later check against the shape
refused only panels outside the image.

**Fix.** Every chip needs a panel. The gateway checks that when it loads the file, against the calibration at its start, and against each
acquisition. A run for which the file is unusable has no geometry, the metadata `geometry_error`, and the warning "No geometry".
The check is by chip and not by pixel, so that panels may omit edge pixels. A file that is cut within the last number of its last panel is still valid.

**Tests.** `tests/integration/test_gateway_sls.py::test_geometry_that_lacks_chips_is_not_used_and_status_warns` and
`tests/integration/test_gateway_sls.py::test_geometry_that_lacks_chips_is_refused_at_the_start`.
