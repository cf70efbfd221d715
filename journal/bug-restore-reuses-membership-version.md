# An idle client kept an outdated list of receivers after a restore

**Found by** an independent tester (a model). The client could not read the frames of two added receivers, while status said "Healthy".

**Cause.** The restored registry issued a membership version again that the client had cached with other receivers.

**Fix.** Versions continue from the recovery's epoch, as ids do. Each load derives that version, so it needs no write.

**Test.** `test_restore_reuses_no_membership_version`.
