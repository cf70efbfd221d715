# An idle client kept an outdated list of receivers after a restore

**Found by** an independent tester (a model). The client could not read the frames of two added receivers, while status said "Healthy".

**Cause.** The restored registry issued a membership version again that the client had cached with other receivers.

**Fix.** New versions continue from the recovery's epoch, as ids do.

**Changed test.** With the new versions, seed 1001039653 of the simulation keeps every promise, but no longer reaches its race. Its test now keeps
that seed until the restore, and runs seeded continuations until one reaches the race.

**Test.** `test_restore_reuses_no_membership_version`.
