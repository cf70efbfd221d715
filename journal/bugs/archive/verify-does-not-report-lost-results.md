# Status stayed complete after `verify` missed released results

**Found by** an independent tester (a model), who removed `RUN_results.bin` while no archiver ran. `verify` failed, but status said "Complete; archived".

**Cause.** `count_lost_objects` sent no `ReportFiles`.

**Fix.** It reports a result or attachment that no file has, under the same conditions as a reader.

**Test.** `test_verify_reports_a_lost_object_to_the_registry`.
