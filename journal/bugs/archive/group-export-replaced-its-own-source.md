# `export results --archive --group` overwrote the last copy of the results

**Found by** independent testers (models).

**Symptom.** A group was exported from a directory to the name of the stream that held all results. The other groups' crystals were in no file afterwards.

**Cause.** The export asked the directory whether it could supply the old file's results, and the directory read them from that file.

**Fix.** It asks which results the directory has outside that file. The write-once versions of a group's file now also tell two `--group-by` apart.

**Cost.** None.

**Test.** `test_group_export_from_a_directory_does_not_replace_the_last_copy_of_its_results`.
