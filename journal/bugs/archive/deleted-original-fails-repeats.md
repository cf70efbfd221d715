# Deleting a reprocessed original failed the repeats of its open sender

**Found by** an independent tester (a model). The sender still saved new frames, but 100 of 100 repeats failed with "run was deleted".

**Cause.** Only the request for the next session went to the surviving run. The request for a repeat's checksum did not.

**Fix.** `redirect_sender_request` addresses both to that run.

**Test.** `test_sender_repeats_frames_after_its_reprocessed_original_is_deleted`.
