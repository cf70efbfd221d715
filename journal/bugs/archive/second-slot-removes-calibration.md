# A second archiver slot removed an intact calibration for a moment

**Found by** a run of CI on the unchanged 0.4.1: `test_each_directory_of_a_scan_has_the_calibration` listed an archived `jungfrau.calibration`, and could not open it.

**Cause.** The race was the product's. A wedge job and a run job of one short run start together in two slots. Both saw that the file was absent, and both went on to write it.
The check was made before the writer had fenced the other, so the second one removed the first one's intact file before it published its own. A reader or a backup in
between found no calibration, and a kill in between left none until the next job.

**Fix.** The writer checks the file again inside the fenced update, as the writer of attachments already did. Only a damaged file is removed. The other callers of
`Staging.remove_file` remove a file that is damaged, superseded or derived.

**Test.** `test_file_that_another_slot_has_published_meanwhile_stays`.
