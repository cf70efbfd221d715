# A following export listed intact records as lost

**Found by** an independent tester (a model). After a 15 s restart of the receivers, `export results --follow` had 0 of 30 results, and `export frames
--follow` skipped wedges. It also omitted late frames and exited with 0.

**Cause.** Records whose receivers were down counted as lost. The rebuilt job scheduler had already cured both cases for the frames of an open run,
but not for a finished run, for attachments or for results.

**Fix.** `LostRecordList.is_final` says whether a receiver can return. Until then a follower retries and logs why. It lists the results again at the
end, so a restore cannot leave outdated ones. An export of a finished run makes another pass if a saved frame of its partition is in no file, and
fails if that does not help.

**Cost.** A follower waits for as long as a needed receiver is down. An export without `--follow` takes what exists.

**Tests.** `tests/faults/test_following_exports.py`.
