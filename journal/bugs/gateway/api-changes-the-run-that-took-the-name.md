# After a name collision, a scan's calls changed the other run

**Found by** an independent tester (a model). It was suspected from the code, together with a race of two new APIs for one token file.

**Cause.** Only `wait` checked whether the scan's series had become `NAME.2`. So the scan's frame metadata, which can never change, went to the run that had taken `NAME`. Each new API renamed its own token into place, so the first one could serve a token that the file no longer had.

**Fix.** Each call that changes a run makes the same check, which costs one lookup. The token file is created by a hard link, which fails if the file exists.

**Tests.** `test_name_that_is_taken_after_the_request_fails_the_wait` in `tests/integration/test_next_run.py`, and `test_api_keeps_the_token_that_another_creates_at_the_same_time` in `tests/integration/test_api.py`.
