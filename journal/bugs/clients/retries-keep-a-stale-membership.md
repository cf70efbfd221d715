# A client that retried a write never learned of new receivers

**Found by** an independent tester (a model). After `registry reset` in mid-series, the gateway saved no further image, and lost its buffer at its next restart.

**Cause.** A client learns of a change of the membership only from the replies of the registry. A new registry has no receivers until they register. The gateway's new
client cached that empty list, and then retried the write of an attachment without a timeout and without any call to the registry. Any write or read that needed a
receiver which had joined or moved in the meantime had the same defect, up to its timeout.

**Fix.** Before each retry of a write or a read, the client asks the registry for the membership. It does not wait for the reply, so an outage of the registry delays
no retry, and at most one such request is unanswered. After a further reset the retry raises `RegistryResetError`.

**Tests.** `tests/faults/test_membership_refresh.py`, for the write.
