# `run delete` refused an intact export of results

**Found by** an independent tester (a model), who checked [the earlier fix](corrupt-result-index-is-accepted.md).

**Symptom.** Unsent last frames were excluded during `export results --follow`, and the finish shortened the last wedge. The deletion called the export damaged.

**Cause.** After the finish, the registry omits excluded frames past the frame count. The index entry still listed them.

**Fix.** The deletion compares only the excluded frames below the frame count.

**Test.** `test_result_export_with_exclusions_past_the_frame_count_permits_the_deletion`.
