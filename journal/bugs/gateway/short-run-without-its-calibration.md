# The directory of a short JUNGFRAU run lacked its calibration

**Symptom.** The short runs of a scan name a `calibration_run` in place of an attachment. Their exports and archive directories had only that name, and the named run could be deleted at any time.

**Rule broken.** Records describe themselves: a run's directory must be whole without the cluster and without its neighbors. Conversion is lossy, so the calibration is the only record of what the counts mean.

| Option | Verdict |
|---|---|
| Attach it to every run | The least code, but 79 MB for a 4M in up to five failure domains, five times a second |
| An attachment whose pointer names another run's object | Descriptors, releases, orphans and deletion all assume that a run owns its objects, and the archive would still write each copy |
| **Each writer of a directory follows the name** | Chosen. The run's metadata already has the checksum, so no stored format changes |

**Fix.** Exports, archivers and `export cluster` write the file under the attachment's path, or report it as a lost attachment. One process hard-links it between neighboring directories, after verifying the source,
so a scan takes one copy for each archiver process. `run import` makes it an ordinary attachment. The registry refuses to delete the calibration's run without `--force` while a run names it.

The archive does not list the file among the run's records. So an archiver that cannot read the calibration's run writes the directory without it, and tries again only in that run's next job.

**Tests.** `tests/integration/test_gateway_sls.py::test_export_of_a_short_run_has_its_calibration`, `tests/faults/test_scan_calibration.py::test_each_directory_of_a_scan_has_the_calibration` and
`tests/unit/archive/test_shared_calibration.py::test_directories_share_one_file_and_a_damaged_one_is_replaced`.
