# A run with lost frames was complete, as was one without any copy just after a takeover

**Found by** an independent tester (a model). With 256 of 600 frames lost, `is_complete` was true and `gaps` exited with 0. For 3 s
after a takeover, `wait_until_complete` returned for a run whose receivers were all down.

**Cause.** Completeness ignored lost frames, and took records that no inventory had covered yet for intact.

**Fix.** One function, `has_unreadable_data`, serves `is_complete` and the exit statuses. It covers lost frames and results, lost
archive files, an uncertain frame count, and the time until a new coordinator has counted the copies. `wait_until_complete` raises for
the first three and waits for the last.

**Rejected.** Requiring `uncounted_record_count == 0`: each commit is uncounted for a moment, although its writer has just had two
acknowledgments, so `is_complete` would lag every last commit.

**Cost.** The status of a finished run waits up to 3.5 s after a takeover, so that it seldom has to answer "unknown".

**Tests.** `tests/unit/registry/test_finish_evidence.py` ("Completeness and health"), `test_wait_until_complete_raises_for_lost_frames`,
and rule 3 of `tests/simulation/finishing.py` with the mutations `ignore_lost_frames` and `trust_uncounted_copies`.
