# A restore that forgot a run failed its open sender

**Found by** an independent tester (a model), as a lead.

**Symptom.** A sender had 20 frames acknowledged when `registry restore` put back a dump from before its run. Its next
40 frames failed, and the run, which had returned as `recovered-1-1`, finished as "Complete: 20 frames saved".

**Cause.** The restore seals the session, and the sender requests the next one under its run id. The recovered run has
another id, so `validate_run_id` refused the request, and the sender aborted. With an archiver, it was a race against the
run's return.

**Fix.** `redirect_sender_request` addresses a sender's request for its next session, or for the checksums of repeats, to
the run that has its frame set. While that run may still return, the sender gets `UnavailableError` and keeps its frames.
A new sender, and any other use of the old handle, is refused as before.

**Cost.** If the run never returns, frames fail after `frame_timeout` instead of at once.

**Tests.** `tests/unit/registry/test_restored_senders.py`. On a real cluster the same steps now save 60 of 60 frames.
