# `run import` gave other frames or another count than the run had, and exited with 0

**Found by** independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| Released frames in an earlier archive became gaps | The master file lists them as not exported, and only exported frames were missed | They are named, with `RUN_earlier.json`, and the exit status is 1. So are those of an absent partition |
| An open run with 40 of 100 expected frames was complete after `run finish` | The exported extent replaced `expected_frame_count` | The extent does so only for a finished run, or if it is larger |
| Files of an earlier run of the same name were imported | No file's origin was compared with the description | Such a file is left out and named |
| Such a file of 0.2.0 was imported | It has no origin | The master file has a checksum of each wedge file's frames, which a file without an origin must match. An outdated copy of the run's own file is refused too |
| A directory that two runs share could not be imported | Exactly one description was required | `--name` selects one, and its master file names the wedge files |

**Left open then.** Beside a master file of 0.3.1 or earlier, or one that does not list it, a foreign file of 0.2.0 is recognized only if it has frames past the end of a finished run. No other file of the
directory has the checksums of the frames. A comparison with the start message would miss runs without one, and omit intact frames of a file with damaged metadata.

No check can cover existing directories. Take two runs of 0.2.0 with one name and equal settings, whose frames are not images and differ only in their bytes.
Nothing outside a wedge file depends on those bytes, and nothing in it names its run's id. So the first directory with a file of the second is exactly the
valid export of a third run. The same holds after 0.3.0 or 0.3.1 has updated the directory, since they keep intact wedge files. A refusal would apply to
every intact file of 0.2.0, and those must open whole.

**Tests.** `test_import_of_an_open_run_keeps_its_expected_frame_count` and the three after it in tests/compatibility/test_import.py.
`test_import_omits_a_foreign_wedge_file_of_0_2_within_the_run` covers the checksums.
`test_import_omits_a_foreign_wedge_file_of_0_2_beside_a_master_file_of_0_3` is expected to fail.

**Later.** This became [a stated limit](../../../docs/guarantees.md#files), and [the migration](../../decisions/migration.md) reports such a file as unverified (`test_file_of_0_2_beside_a_master_file_without_checksums_is_reported_as_unverified`).
