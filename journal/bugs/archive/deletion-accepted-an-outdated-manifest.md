# `run delete` lost a label or a frame count that the files lacked

**Found by** independent testers (models).

**Symptom.** A label that was corrected while `run delete` read the results was lost. An export from before `finish --stopped-early` was accepted,
and listed 50 frames as missing for good.

**Cause.** Only the client compared the manifest with the run, early in its verification. It accepted any higher frame count, and ignored a pause.

**Fix.** The first plan has a checksum of the labels, count, exclusions, pause and added metadata. The client returns it, and the registry compares it in the
step that deletes. The client compares the count for equality, and the pause too.

**Cost.** Such a change during the verification makes the user repeat the deletion.

**Tests.** `test_change_of_the_manifest_during_the_verification_blocks_the_deletion`, and `test_export_from_before_a_lower_frame_count_blocks_the_deletion`.
